//! Takes what is staged into the index, and writes down the steps that make the copy match it, in one transaction.
//!
//! The first phase only takes names away, from the deepest directory up, so every path is still as the old index has
//! it. The second only gives names, from the top down, so every path is already as the new one has it. In between,
//! whatever moves waits in its staging slot. So no two moves get in each other's way, and either phase can be repeated.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use baton_wire::fs::Name;
use redb::{ReadableTable, Table};
use serde::{Deserialize, Serialize};

use super::{
    index::{self, Blob, Change, Draft, Index, STAGED, STEPS, Staged, Stamp, View, key},
    room::{Full, Room},
};
use crate::{
    dir::{below, shown},
    protocol::{Faults, Pass, decode, encode},
    record::{Attributes, Id, Listing, Ranges, find},
};

pub const TAKING: u8 = 0;
pub const GIVING: u8 = 1;

/// Some work in one directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub way: Vec<Name>,
    pub actions: Vec<(Name, Action)>,
    /// The directory's own, which it gets afterwards.
    pub attributes: Option<Attributes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Links a file into its slot.
    Hold(Id),
    /// Makes way for another file, or removes the name.
    Vacate {
        stamp: Stamp,
        keeps: bool,
        unlinks: bool,
    },
    /// Moves a directory into its slot.
    Park(Id),
    RemoveDir,
    /// Deletes or keeps the runs of a file that was too long.
    DropPacked {
        packed: String,
        keeps: bool,
    },
    /// Changes the file in its slot, where it has no name in the copy.
    Patch {
        id: Id,
        data: Ranges,
        holes: Ranges,
        size: u64,
        attributes: Attributes,
    },
    MakeDir,
    Unpark(Id),
    /// Names the file in the slot.
    Place {
        id: Id,
        is_only_name: bool,
        replaces: bool,
    },
    Dress(Attributes),
}

/// With no pass, what is staged is what an audit has found. Gives the files that the copy lacks or has too old.
/// It changes nothing, and gives [`Full`], if the steps would make more directories than there is room for.
pub fn commit(
    index: &Index,
    pass: Option<&Pass>,
    failed: &[(Id, String)],
    keeps: bool,
    free: Room,
) -> Result<Faults> {
    let old = index.view()?;
    index.write(|change, progress| {
        let (touched, holds, retry, faults, needs, kept_from) = Default::default();
        let (new, steps) = (Draft::open(change)?, change.open_table(STEPS)?);
        let failed = failed.iter().map(|(id, why)| (*id, &**why)).collect();
        let mut plan = Plan {
            old: &old,
            new,
            steps,
            count: 0,
            keeps,
            doubted: old.doubted()?,
            failed,
            touched,
            holds,
            retry,
            faults,
            needs,
            kept_from,
        };
        let (orphans, lacks) = plan.merge()?;
        plan.collect(orphans)?;
        plan.note_faults(lacks)?;
        plan.write_steps()?;
        ensure!(free.holds(plan.needs), Full);
        change.delete_table(STAGED)?;
        let state = &mut progress.state;
        (state.pending, state.is_partial, state.needs_audit) = (None, pass.is_none(), false);
        if let Some(pass) = pass {
            let base = Pass { keeps: pass.keeps || !plan.doubted.is_empty(), ..pass.clone() };
            (state.base, state.retry) = (Some(base), plan.retry.into_iter().collect());
        }
        let time = pass.map_or_else(super::audit::now, |it| it.time.clone());
        progress.applying = Some((TAKING, time));
        Ok(plan.faults)
    })
}

struct Plan<'a> {
    old: &'a View,
    new: Draft<'a>,
    steps: Table<'a, (u8, u64, u64), Blob>,
    count: u64,
    keeps: bool,
    doubted: BTreeSet<Id>,
    failed: BTreeMap<Id, &'a str>,
    /// The directories in which there is something to do.
    touched: BTreeSet<Id>,
    /// The files of the copy that will get a name, and so must keep one until then.
    holds: BTreeSet<Id>,
    retry: BTreeSet<Id>,
    faults: Faults,
    /// For the directories that the steps make.
    needs: Room,
    /// The directories that will have their like in `kept`.
    kept_from: BTreeSet<Id>,
}

/// A directory, a name in it, and the inode that this should mean, which could not be copied.
type Lack = (Id, Name, Id);

impl Plan<'_> {
    /// Also gives the inodes that have lost a name.
    fn merge(&mut self) -> Result<(Vec<Id>, Vec<Lack>)> {
        let (old, mut orphans, mut lacks) = (self.old, Vec::new(), Vec::new());
        for entry in old.staged.iter()? {
            let (id, staged) = entry?;
            let (id, Staged { held, change }) = (index::id(id.value()), decode(staged.value())?);
            self.new.inodes.insert(key(id), &encode(&held)[..])?;
            let Change::Listing(wanted) = change else { continue };
            let (before, mut listing) = (old.listing(id)?, Listing::new());
            for (name, child) in wanted {
                let had = find(&before, &name);
                if had == Some(child) || old.is_staged(child)? || old.has(child)? {
                    listing.push((name, child));
                    continue;
                }
                // It could not be copied, so the name keeps the last version that could.
                lacks.push((id, name.clone(), child));
                listing.extend(had.filter(|it| !it.is_dir()).map(|it| (name, it)));
            }
            for (name, child) in before.iter().filter(|it| find(&listing, &it.0) != Some(it.1)) {
                self.new.places.remove((key(*child), id.ino, &name.0[..]))?;
                orphans.push(*child);
            }
            for (name, child) in listing.iter().filter(|it| find(&before, &it.0) != Some(it.1)) {
                self.new.places.insert((key(*child), id.ino, &name.0[..]), ())?;
            }
            self.new.listings.insert(key(id), &encode(&listing)[..])?;
            self.touched.insert(id);
        }
        Ok((orphans, lacks))
    }

    /// Drops whatever has no name left.
    fn collect(&mut self, mut orphans: Vec<Id>) -> Result<()> {
        for entry in self.old.staged.iter()? {
            let id = index::id(entry?.0.value());
            if id != Id::TOP && self.new.places(id, 1)?.is_empty() {
                orphans.push(id);
            }
        }
        while let Some(id) = orphans.pop() {
            if !self.new.places(id, 1)?.is_empty() || self.new.inodes.remove(key(id))?.is_none() {
                continue;
            }
            if id.is_dir() {
                for (name, child) in self.new.listing(id)? {
                    self.new.places.remove((key(child), id.ino, &name.0[..]))?;
                    orphans.push(child);
                }
                self.new.listings.remove(key(id))?;
                self.touched.insert(id);
            }
        }
        Ok(())
    }

    /// Until the orphans have been collected, a directory that has left one of them has two paths.
    fn note_faults(&mut self, lacks: Vec<Lack>) -> Result<()> {
        for (dir, name, child) in lacks {
            if self.new.has(dir)? {
                self.retry.extend([dir, child]);
                let why = self.failed.get(&child).unwrap_or(&"it was not sent");
                self.faults
                    .note(format!("{}: {why}", shown(&below(&self.new.way_to(dir)?, &name))));
            }
        }
        for (&id, why) in &self.failed {
            if self.new.has(id)? {
                self.retry.insert(id);
                self.faults.note(format!("{}: {why}", shown(&self.new.way_to(id)?)));
            }
        }
        Ok(())
    }

    fn write_steps(&mut self) -> Result<()> {
        let old = self.old;
        for entry in old.staged.iter()? {
            let (id, staged) = entry?;
            let id = index::id(id.value());
            if id.is_dir() || !old.has(id)? || !self.new.has(id)? {
                continue;
            }
            self.touched.extend(self.new.places(id, usize::MAX)?.into_iter().map(|it| it.0));
            if let Staged { held, change: Change::Patch { data, holes } } = decode(staged.value())?
            {
                let (size, attributes) = (held.record.size, held.record.attributes);
                let mut way = self.new.way_to(id)?;
                let actions = Vec::from_iter(way.pop().zip(Some(Action::Patch {
                    id,
                    data,
                    holes,
                    size,
                    attributes,
                })));
                self.push(GIVING, 0, Step { way, actions, attributes: None })?;
            }
        }
        for dir in std::mem::take(&mut self.touched) {
            self.update(dir)?;
        }
        let mut holds = BTreeMap::<Id, Vec<_>>::new();
        for &id in &self.holds {
            for (dir, name) in old.places(id, 1)? {
                holds.entry(dir).or_default().push((name, Action::Hold(id)));
            }
        }
        for (dir, actions) in holds {
            self.push(TAKING, 0, Step { way: old.way_to(dir)?, actions, attributes: None })?;
        }
        Ok(())
    }

    fn update(&mut self, dir: Id) -> Result<()> {
        let (before, after) = (self.old.listing(dir)?, self.new.listing(dir)?);
        let (mut takes, mut gives, mut replaced) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (name, id) in &before {
            for action in self.take(*id, find(&after, name))? {
                if matches!(action, Action::Vacate { unlinks: false, .. }) {
                    replaced.insert(name);
                }
                if matches!(action, Action::Vacate { keeps: true, .. }) {
                    self.keep_from(dir)?;
                }
                takes.push((name.clone(), action));
            }
        }
        for (name, id) in &after {
            let is_there = find(&before, name) == Some(*id);
            let actions = self.give(*id, is_there, replaced.contains(name))?;
            gives.extend(actions.into_iter().map(|it| (name.clone(), it)));
        }
        if !takes.is_empty() {
            let way = self.old.way_to(dir)?;
            let wave = u64::from(u32::MAX) - way.len() as u64;
            self.push(TAKING, wave, Step { way, actions: takes, attributes: None })?;
        }
        if let Some(held) = self.new.held(dir)? {
            let way = self.new.way_to(dir)?;
            let attributes = (dir != Id::TOP).then_some(held.record.attributes);
            self.push(GIVING, 1 + way.len() as u64, Step { way, actions: gives, attributes })?;
        }
        Ok(())
    }

    fn keep_from(&mut self, mut dir: Id) -> Result<()> {
        while self.kept_from.insert(dir) {
            self.needs.add_dir();
            dir = self.old.places(dir, 1)?.first().map_or(dir, |it| it.0);
        }
        Ok(())
    }

    /// What to do with a name of this inode's, which is to mean `next`.
    fn take(&self, id: Id, next: Option<Id>) -> Result<Vec<Action>> {
        let change = if id.is_dir() { None } else { self.old.staged(id)?.map(|it| it.change) };
        if next == Some(id) && matches!(change, None | Some(Change::Attributes)) {
            return Ok(Vec::new());
        }
        let lives = self.new.has(id)?;
        if id.is_dir() {
            return Ok(vec![if lives { Action::Park(id) } else { Action::RemoveDir }]);
        }
        let held = self.old.held(id)?.context("the mirror's index is damaged")?;
        let ends = !lives || matches!(change, Some(Change::Replace));
        // A file that could not be copied may be its successor, by moves that no one pass sees all of.
        let keeps =
            (self.keeps || self.doubted.contains(&id)) && ends || !lives && !self.retry.is_empty();
        let unlinks = next.is_none_or(Id::is_dir)
            || match change {
                // No name may show a file while it is half patched.
                Some(Change::Patch { .. }) => true,
                // Another file must not overwrite it before its own successor is in place.
                Some(Change::Replace) => lives && next != Some(id),
                _ => false,
            };
        let packed =
            held.packed.filter(|_| ends).map(|packed| Action::DropPacked { packed, keeps });
        Ok([Action::Vacate { stamp: held.stamp, keeps, unlinks }]
            .into_iter()
            .chain(packed)
            .collect())
    }

    fn give(&mut self, id: Id, is_there: bool, replaces: bool) -> Result<Vec<Action>> {
        if id.is_dir() {
            let action = if self.old.has(id)? {
                Action::Unpark(id)
            } else {
                self.needs.add_dir();
                Action::MakeDir
            };
            return Ok(Vec::from_iter((!is_there).then_some(action)));
        }
        let (staged, mut actions) = (self.old.staged(id)?, Vec::new());
        let change = staged.as_ref().map(|it| &it.change);
        if !is_there || matches!(change, Some(Change::Replace | Change::Patch { .. })) {
            if !matches!(change, Some(Change::Replace)) {
                self.holds.insert(id);
            }
            let is_only_name = self.new.places(id, 2)?.len() == 1;
            actions.push(Action::Place { id, is_only_name, replaces });
        }
        if let Some(Staged { held, change: Change::Attributes }) = staged {
            actions.push(Action::Dress(held.record.attributes));
        }
        Ok(actions)
    }

    fn push(&mut self, phase: u8, wave: u64, step: Step) -> Result<()> {
        self.count += 1;
        self.steps.insert((phase, wave, self.count), &encode(&step)[..])?;
        Ok(())
    }
}
