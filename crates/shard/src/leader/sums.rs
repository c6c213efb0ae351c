//! Adds up files for `baton du`.

use std::rc::Rc;

use baton_wire::{
    Ino,
    audit::{SUM_MAX, SumDirectory, SumFiles, Summed},
    fs::Kind,
    quota::{Amount, add_to},
    shard::Refusal,
};

use super::Leader;

impl Leader {
    pub async fn sum_directory(
        self: Rc<Self>,
        SumDirectory { dir, after }: SumDirectory,
    ) -> Result<Summed, Refusal> {
        self.confirm().await?;
        // A rename into it may have returned already.
        let claimed = self.records().inode(dir).map(|it| it.claimed_names).unwrap_or_default();
        for cookie in claimed {
            while self.records().inode(dir).is_some_and(|it| it.is_name_in_doubt(cookie)) {
                self.await_claims(dir).await;
            }
        }
        let entries = self.records().entries(dir, after, SUM_MAX);
        let next = entries.get(SUM_MAX - 1).map(|(name, _)| name.cookie());
        let (mut directories, mut here, mut elsewhere) = (Vec::new(), Vec::new(), Vec::new());
        for (name, entry) in entries {
            match entry.kind {
                Kind::Dir => directories.push((name, entry.ino)),
                _ if entry.ino.shard() == self.shard => here.push(entry.ino),
                _ => elsewhere.push(entry.ino),
            }
        }
        here.sort_unstable();
        let owner = self.records().inode(dir).filter(|_| after == 0).map(|it| it.attr.uid);
        Ok(Summed { owner, directories, elsewhere, next, ..self.sum(&here) })
    }

    pub async fn sum_files(self: Rc<Self>, ask: SumFiles) -> Result<Summed, Refusal> {
        self.confirm().await?;
        (ask.inos.len() <= SUM_MAX).then(|| self.sum(&ask.inos)).ok_or(Refusal::Unavailable)
    }

    fn sum(&self, inos: &[Ino]) -> Summed {
        let mut summed = Summed::default();
        for attr in inos.iter().filter_map(|ino| Some(self.records().inode(*ino)?.attr)) {
            match attr.nlink {
                0 => {}
                1 => add_to(&mut summed.owners, attr.uid, Amount::of(&attr)),
                _ => summed.linked.push((attr.ino, attr.uid, Amount::of(&attr))),
            }
        }
        summed
    }
}
