//! Compares the copy with the index, after somebody has changed it.
//!
//! What is not as the mirror left it is put aside, and dropped from the index, so that the next pass sends it again.

use std::time::SystemTime;

use anyhow::{Context, Result};
use baton_wire::fs::{Kind, Name};
use rayon::prelude::*;
use rustix::fs::{FileType, OFlags, Stat};

use super::{
    Vault,
    apply::Worker,
    index::{Change, Held, Staged, Stamp},
    plan,
    room::Room,
};
use crate::{
    dir::{below, type_of},
    protocol::Outcome,
    record::{Id, Listing, find},
};

/// As a name for a directory.
pub fn now() -> String {
    let now = jiff::Timestamp::try_from(SystemTime::now()).unwrap_or_default();
    now.strftime("%FT%H%M%SZ").to_string()
}

impl Vault {
    pub(super) fn audit(&self) -> Result<Outcome> {
        self.restart(None)?;
        // If this is cut short, the index has what has been put aside.
        self.index
            .write(|_, progress| Ok(std::mem::replace(&mut progress.state.needs_audit, true)))?;
        let (worker, mut level) = (Worker::new(self, now()), vec![(Vec::new(), Id::TOP)]);
        while !level.is_empty() {
            let next = level.par_iter().map(|(way, id)| self.audit_dir(&worker, way, *id));
            level = next.collect::<Result<Vec<_>>>()?.concat();
        }
        self.checkpoint()?;
        plan::commit(&self.index, None, &[], true, Room::on(&self.claim.own)?.0)?;
        let (mut outcome, applied) = (worker.into_outcome(), self.apply()?);
        outcome.faults.add(applied.faults);
        Ok(outcome)
    }

    /// Gives the directories in it.
    fn audit_dir(&self, worker: &Worker, way: &[Name], id: Id) -> Result<Vec<(Vec<Name>, Id)>> {
        let (view, dir) = (self.index.view()?, self.claim.top.descend(way)?);
        let (wanted, mut sound) = (view.listing(id)?, Listing::new());
        let mut names = dir.names()?;
        names.retain(|it| id != Id::TOP || it.0 == super::TREE);
        for name in names {
            let Some(found) = dir.stat(&name.0)? else { continue };
            let child = find(&wanted, &name);
            let held = child.map(|it| view.held(it)).transpose()?.flatten();
            let done = match child.zip(held) {
                Some((child, held)) if self.is_sound(child, &held, &found) => {
                    sound.push((name.clone(), child));
                    let it = &held.record.attributes;
                    let is_dressed = (found.st_mode & 0o7777, found.st_uid, found.st_gid)
                        == (it.mode.into(), it.uid, it.gid);
                    match is_dressed || type_of(&found) != FileType::RegularFile {
                        true => Ok(()),
                        false => dir
                            .file(&name.0, OFlags::RDONLY)
                            .and_then(|file| worker.dress(&file, Kind::File, it)),
                    }
                }
                _ => worker.put_aside(&dir, way, &name),
            };
            worker.judge(done, || below(way, &name))?;
        }
        sound.sort_unstable();
        let dirs = sound.iter().filter(|it| it.1.is_dir());
        let dirs = dirs.map(|(name, id)| (below(way, name), *id)).collect();
        if id != Id::TOP || sound != wanted {
            // That also gives it its attributes again.
            let held = view.held(id)?.context("the mirror's index is damaged")?;
            self.note(id, &Staged { held, change: Change::Listing(sound) })?;
        }
        Ok(dirs)
    }

    fn is_sound(&self, id: Id, held: &Held, found: &Stat) -> bool {
        let has_runs =
            |name: &String| self.packed.stat(name.as_bytes()).is_ok_and(|it| it.is_some());
        match id.is_dir() {
            true => type_of(found) == FileType::Directory,
            false => Stamp::of(found) == held.stamp && held.packed.as_ref().is_none_or(has_runs),
        }
    }
}
