//! Mends names and link counts, which go wrong when a shard is refounded without its last changes.
//!
//! No inode is ever deleted. A name whose inode is gone is [recorded](crate::removals) and dropped, an
//! inode with no name gets one in `lost+found`, and counts follow the names. Every fix is one shard's
//! and may be repeated, so a repair that is cut short leaves only flaws that the next one mends.

use std::collections::BTreeSet;

use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    Ino,
    fs::{Entry, Kind, Name},
    recovery::{Fix, Repaired},
    timing::PATIENCE,
};

use crate::{
    Checker, Error, Options, Problem, Progress,
    namespace::{Flaw, Link, Namespace},
    removals::{Record, shelter_names},
    shards::Shards,
};

/// One round puts directories back, and the next does the rest. More are for a tree that is in use.
const ROUNDS_MAX: usize = 8;

/// Mends what it can, and leaves it to [`check`](crate::check) to say what is left. Each path is told
/// to `affected` before it is touched, and so are those that earlier repairs have left to be restored.
pub async fn repair(
    rpc: &Rpc,
    council: &CouncilLink,
    progress: &dyn Fn(Progress),
    affected: &mut dyn FnMut(Problem),
) -> Result<(), Error> {
    let options = &Options { quick: true, ..Options::default() };
    let (checker, mut told) = (&Checker { rpc, council, options, progress }, BTreeSet::new());
    let mut tell = |problem: Problem| {
        if told.insert(problem.to_string()) {
            affected(problem);
        }
    };
    let map = checker.map().await?;
    let repaired = Repaired(map.unrepaired().collect());
    // The root has no name that would dangle.
    let origin = map.shards.get(&Ino::ROOT.shard()).and_then(|it| it.seats.origin.as_ref());
    let is_root_lost = origin.is_some_and(|it| it.survivors.is_empty() && !it.is_repaired);
    for number in 0..ROUNDS_MAX {
        let mut survey = checker.survey().await?;
        let (shards, tree) = (Shards::new(checker).await?, &survey.namespace);
        let mut round = Round { shards, tree, tell: &mut tell, shelter: None };
        if number == 0 {
            for path in round.shards.not_restored(tree).await? {
                (round.tell)(Problem::NotRestored { path });
            }
        }
        survey.flaws.retain(|flaw| !matches!(flaw, Flaw::StrayExtents { .. }));
        if survey.flaws.is_empty() && !survey.is_unsettled {
            if is_root_lost {
                round.note_lost_root().await?;
            }
            let noted = rpc.host().timeout(PATIENCE, council.call(&repaired)).await;
            return noted.map_err(|_| Error::NoCouncil);
        }
        // A transaction that is held up looks like one whose other half was lost.
        survey.flaws.retain(|flaw| !flaw.rests_on_any(&survey.namespace.pending));
        let is_detached = |flaw: &Flaw| matches!(flaw, Flaw::Detached { .. });
        if survey.flaws.iter().any(is_detached) {
            // Until then, what is below those has no path to be listed by.
            survey.flaws.retain(is_detached);
        }
        for flaw in &survey.flaws {
            round.mend(flaw).await?;
        }
    }
    Ok(())
}

struct Round<'a> {
    shards: Shards<'a>,
    tree: &'a Namespace,
    tell: &'a mut dyn FnMut(Problem),
    shelter: Option<Shelter>,
}

struct Shelter {
    dir: Ino,
    name: String,
    record: Record,
}

impl<'a> Round<'a> {
    async fn note_lost_root(&mut self) -> Result<(), Error> {
        let (shelter, shards) = self.shelter().await?;
        shelter.record.note_root(shards).await?;
        (self.tell)(Problem::LostInode { path: ".".into(), ino: Ino::ROOT, is_directory: true });
        Ok(())
    }

    async fn mend(&mut self, flaw: &Flaw) -> Result<(), Error> {
        let (tree, ino) = (self.tree, flaw.ino());
        match flaw {
            Flaw::DanglingName { dir, name, .. } => {
                for link in
                    tree.links_to(ino).iter().filter(|it| (&it.dir, &it.name) == (dir, name))
                {
                    let (path, is_directory) = (tree.path_in(*dir, name), link.kind == Kind::Dir);
                    let (shelter, shards) = self.shelter().await?;
                    shelter.record.note(shards, *dir, name.clone()).await?;
                    (self.tell)(Problem::LostInode { path, ino, is_directory });
                    self.unbind(ino, link).await?;
                }
                Ok(())
            }
            Flaw::LinkCount { version, .. } | Flaw::Detached { version, .. } => {
                self.recount(ino, *version).await
            }
            Flaw::StrayExtents { .. } => Ok(()),
        }
    }

    /// Leaves a file with at least one name, and a directory with exactly one, outside itself.
    async fn recount(&mut self, ino: Ino, version: u64) -> Result<(), Error> {
        let tree = self.tree;
        let Some((kind, parent)) = tree.kind_and_parent(ino) else { return Ok(()) };
        let mut links =
            Vec::from_iter(tree.links_to(ino).iter().filter(|it| tree.is_sound(ino, it)));
        links.sort_by_key(|link| link.dir == parent);
        let names = links.len().max(1) as u32;
        let place = match links.pop_if(|link| link.dir != parent || !tree.heads_cycle(ino)) {
            Some(link) => {
                (self.tell)(Problem::Recounted { path: tree.path_in(link.dir, &link.name), ino });
                (link.dir, link.name.cookie())
            }
            None if ino == Ino::ROOT => return Ok(()),
            None => self.rescue(Entry { ino, kind }).await?,
        };
        for link in links {
            let path = tree.path_in(link.dir, &link.name);
            if kind == Kind::Dir {
                (self.tell)(Problem::SecondName { path, ino });
                self.unbind(ino, link).await?;
            } else {
                (self.tell)(Problem::Recounted { path, ino });
            }
        }
        let nlink = if kind == Kind::Dir { 2 + tree.subdirectories(ino) } else { names };
        self.shards.log(Fix::Recount { ino, version, nlink, place }).await.map(drop)
    }

    async fn unbind(&mut self, ino: Ino, link: &Link) -> Result<(), Error> {
        let (name, was) = (link.name.clone(), Some(Entry { ino, kind: link.kind }));
        self.shards.log(Fix::Bind { dir: link.dir, name, was, to: None }).await.map(drop)
    }

    /// Names the inode in the shelter, and gives that place.
    async fn rescue(&mut self, entry: Entry) -> Result<(Ino, u64), Error> {
        let ((shelter, _), ino) = (self.shelter().await?, entry.ino);
        let (dir, path) = (shelter.dir, format!("./{}/{ino}", shelter.name));
        (self.tell)(Problem::Rescued { path, ino });
        let name = Name(ino.to_string().into());
        let place = (dir, name.cookie());
        self.shards.log(Fix::Bind { dir, name, was: None, to: Some(entry) }).await.map(|_| place)
    }

    async fn shelter(&mut self) -> Result<(&mut Shelter, &mut Shards<'a>), Error> {
        let shelter = match self.shelter.take() {
            Some(shelter) => shelter,
            None => self.make_shelter().await?,
        };
        Ok((self.shelter.insert(shelter), &mut self.shards))
    }

    async fn make_shelter(&mut self) -> Result<Shelter, Error> {
        for name in shelter_names() {
            let fix = Fix::MakeShelter { name: Name(name.clone().into()) };
            if let Some(dir) = self.shards.log(fix).await? {
                let record = Record::open(&mut self.shards, dir, self.tree).await?;
                return Ok(Shelter { dir, name, record });
            }
        }
        Err(Error::NoShelter)
    }
}
