//! What `baton fsck --repair` does to one shard.

use baton_wire::{
    Errno, Ino,
    feed::Action,
    fs::{Caller, Entry, Kind, Name, Timestamp},
    quota,
    recovery::Fix,
};
use serde::{Deserialize, Serialize};

use super::{
    draft::{Draft, Footprint, Halt},
    projects, reclaim,
    records::Records,
    steps::{self, Seed, Step},
};

/// What lands in a shelter may have been hidden by the modes of directories that are gone.
const SHELTER_MODE: u16 = 0o700;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mending {
    pub fix: Fix,
    pub now: Timestamp,
    /// What the leader recalled for.
    pub cleared: Footprint,
}

impl Records<'_> {
    /// The root's directory of this name, if nobody but root can enter it.
    pub fn shelter(self, name: &Name) -> Option<Ino> {
        let attr = self.inode(self.entry(Ino::ROOT, name)?.ino)?.attr;
        ((attr.kind, attr.uid, attr.mode) == (Kind::Dir, 0, SHELTER_MODE)).then_some(attr.ino)
    }
}

pub fn apply(draft: &mut Draft, Mending { fix, now, cleared }: &Mending) {
    draft.now = *now;
    if run(draft, fix).is_err() || !cleared.covers(&draft.footprint) {
        draft.discard();
    }
}

pub fn run(draft: &mut Draft, fix: &Fix) -> Result<(), Halt> {
    let steps = match fix.clone() {
        Fix::Bind { dir, name, was, to } => {
            // No fix concerns both a directory and what it names, so a recount brings that into its project.
            if to.is_some() && draft.records.table.level() >= quota::LEVEL {
                projects::begin_recount(draft, dir);
            }
            was.inspect(|entry| draft.note_name(Action::Remove, (dir, &name), *entry));
            to.inspect(|entry| draft.note_name(Action::Link, (dir, &name), *entry));
            vec![Step::Bind { dir, name, was, to, project: draft.load(dir)?.inner_project() }]
        }
        Fix::Recount { ino, version, nlink, place } => {
            if draft.inode(ino)?.attr.version != version || nlink == 0 {
                return Err(Errno::STALE.into());
            }
            draft.modify(ino)?.attr.nlink = nlink;
            reclaim::dequeue_orphan(draft, ino)?;
            vec![Step::Move {
                ino,
                to: place,
                owner: None,
                project: draft.load(ino)?.project,
                from: None,
            }]
        }
        Fix::MakeShelter { name } => {
            let (kind, dir) = (Kind::Dir, Ino::ROOT);
            let (rdev, target, xattrs) = Default::default();
            let project = draft.load(dir)?.inner_project();
            let (mode, owner, place) = (SHELTER_MODE, Caller::default(), (dir, name.cookie()));
            let seed = Seed { kind, mode, owner, rdev, place, target, xattrs, project };
            let to = Some(Entry { ino: draft.new_ino(), kind });
            to.inspect(|entry| draft.note_name(Action::Create, (dir, &name), *entry));
            vec![
                Step::Bear { shard: draft.shard, seed },
                Step::Bind { dir, name, was: None, to, project },
            ]
        }
    };
    steps::run(draft, &steps)??;
    Ok(())
}
