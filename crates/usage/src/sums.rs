//! Adds up a tree. A file is nearly always on its directory's shard, so shards send sums, and no names but those of directories.

use std::collections::BTreeMap;

use baton_host::Set;
use baton_wire::{
    Ino,
    audit::{SumDirectory, SumFiles, Summed},
    fs::Name,
    quota::{Amount, add_to},
};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};

use crate::{Accountant, Error};

/// The requests under way for each shard. More would hold up programs, and gain nothing.
const AT_ONCE_PER_SHARD: usize = 4;
const AT_ONCE_MAX: usize = 256;

#[derive(Clone, Debug)]
pub struct Directory {
    pub ino: Ino,
    /// Where its parent is in the list, and its name there.
    pub place: Option<(usize, Name)>,
    /// Of all that is below it.
    pub total: Amount,
    /// It was not looked into.
    pub is_closed: bool,
}

#[derive(Clone, Debug)]
pub struct Sums {
    /// Each comes after its parent.
    pub directories: Vec<Directory>,
    pub owners: BTreeMap<u32, Amount>,
}

impl Directory {
    fn new(ino: Ino, place: Option<(usize, Name)>) -> Self {
        Self { ino, place, total: Amount::default(), is_closed: false }
    }
}

impl Accountant {
    /// It counts an inode once, however many names it has, and looks only into the directories that `may_list` allows.
    pub async fn add_up(
        &self,
        top: Ino,
        may_list: impl AsyncFn(Ino) -> bool,
    ) -> Result<Sums, Error> {
        let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_SHARD * self.fetch_map().await?.shards.len());
        let (mut directories, mut owners) = (vec![Directory::new(top, None)], BTreeMap::new());
        let (mut waiting, mut seen) = (vec![(0, 0)], Set::from_iter([top]));
        let visit = async |at: usize, dir, after| match after > 0 || may_list(dir).await {
            true => self.page(dir, after).await.map(|page| (at, Some(page))),
            false => Ok((at, None)),
        };
        let mut visits = FuturesUnordered::new();
        loop {
            while visits.len() < at_once
                && let Some((at, after)) = waiting.pop()
            {
                visits.push(visit(at, directories[at].ino, after));
            }
            let Some((at, page)) = visits.next().await.transpose()? else { break };
            let Some(page) = page else {
                directories[at].is_closed = true;
                continue;
            };
            let linked = page.linked.into_iter().filter(|(ino, ..)| seen.insert(*ino));
            let linked = linked.map(|(_, owner, amount)| (owner, amount));
            for (owner, amount) in page.owners.into_iter().chain(linked) {
                add_to(&mut owners, owner, amount);
                directories[at].total = directories[at].total + amount;
            }
            if let (Some(owner), Some((parent, _))) = (page.owner, &directories[at].place) {
                let (parent, itself) = (*parent, Amount { bytes: 0, files: 1 });
                add_to(&mut owners, owner, itself);
                directories[parent].total = directories[parent].total + itself;
            }
            for (name, ino) in page.directories.into_iter().filter(|(_, ino)| seen.insert(*ino)) {
                waiting.push((directories.len(), 0));
                directories.push(Directory::new(ino, Some((at, name))));
            }
            waiting.extend(page.next.map(|after| (at, after)));
        }
        for at in (0..directories.len()).rev() {
            if let Directory { place: Some((parent, _)), total, .. } = directories[at] {
                directories[parent].total = directories[parent].total + total;
            }
        }
        Ok(Sums { directories, owners })
    }

    /// With the files that are on other shards.
    async fn page(&self, dir: Ino, after: u64) -> Result<Summed, Error> {
        let mut page = self.ask_leader(dir.shard(), &SumDirectory { dir, after }).await?;
        page.elsewhere.sort_unstable();
        let ask = async |inos: &[Ino]| {
            let shard = inos[0].shard();
            self.ask_leader(shard, &SumFiles { shard, inos: inos.into() }).await
        };
        let asks = page.elsewhere.chunk_by(|one, next| one.shard() == next.shard()).map(ask);
        for part in try_join_all(asks).await? {
            part.owners.into_iter().for_each(|(owner, it)| add_to(&mut page.owners, owner, it));
            page.linked.extend(part.linked);
        }
        Ok(page)
    }
}
