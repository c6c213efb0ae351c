//! Background writes to the state file: checkpoints, and the pieces of arriving snapshots.
//!
//! A checkpoint saves every replica as it is at one instant, with its vote and its unapplied
//! entries. So it frees all of the log before that instant, and an idle group pins nothing.

use std::{cell::Cell, rc::Rc};

use super::{
    Store,
    space::COST_PER_BYTE,
    state::{Manifest, TableId},
};
use crate::{
    Error,
    view::{Base, Pair},
};

/// The backlog, in checkpoints, at which new entries are held back.
pub(super) const BACKLOG_MAX: u64 = 8;
/// A state file that is smaller than this many checkpoints is left as it is, however empty.
const SHRINK_ABOVE: u64 = 2;
/// On a disk that is short of room, checkpoints come this many times sooner. So its free space is
/// nearly the truth, and deletions soon add to it.
const TIGHT_HASTE: u32 = 10;

/// A snapshot's table, which checkpoints leave alone for as long as this exists.
pub(crate) struct Arriving {
    store: Rc<Store>,
    pub table: TableId,
    /// The size of its keys and values so far.
    pub bytes: Cell<u64>,
}

/// Why a piece of a snapshot was not stored.
pub(crate) enum Unstored {
    NoRoom,
    DiskFailed,
}

impl Store {
    /// Whether new entries must wait, for a checkpoint or for room.
    pub fn is_congested(&self) -> bool {
        self.backlog() > self.config.checkpoint_bytes * BACKLOG_MAX && !self.is_overdrawn()
            || self.is_starved()
            || self.debt() > self.credit()
    }

    pub fn checkpoint_if_due(self: &Rc<Self>) {
        if self.is_overdrawn() {
            return;
        }
        // Replicas of a group fill up together. Drawing the threshold keeps them from all loading
        // their disks at once, so that a majority stays fast.
        let percent = self.next_checkpoint_percent.get();
        let haste = if self.room.get().is_tight { TIGHT_HASTE } else { 1 };
        let is_full = self.backlog() * 100 * u64::from(haste)
            > self.config.checkpoint_bytes * percent
            || self.debt() > self.credit() / 2
            || self.outgrows_ballast();
        let age = self.host.now() - self.checkpointed_at.get();
        let is_old = age * 100 * haste > self.config.checkpoint_every * percent as u32
            && (self.recorded.get() > self.saved.get() || self.wants_trim());
        if (is_full || is_old || self.has_garbage.get()) && !self.is_checkpointing.replace(true) {
            self.host.spawn(self.clone().checkpoint());
        }
    }

    pub fn begin_arrival(self: &Rc<Self>) -> Arriving {
        let table = TableId(self.host.random());
        self.arriving.borrow_mut().insert(table);
        Arriving { store: self.clone(), table, bytes: Cell::new(0) }
    }

    fn wants_trim(&self) -> bool {
        self.room.get().is_tight
            && (self.trims_owed.get() > 0
                || self.contents.get().have_fallen(self.config.checkpoint_bytes / 8))
    }

    pub(super) fn backlog(&self) -> u64 {
        let recent = self.groups.borrow().values().map(|stored| stored.table.recent_bytes()).sum();
        (self.log_bytes.get() + self.pending_bytes.get()).max(recent)
    }

    pub(super) async fn checkpoint(self: Rc<Self>) {
        let _turn = self.state_writer.enter(1).await;
        if self.health.has_failed() {
            // A table may hold half of a command.
            return;
        }
        tracing::debug!(room = ?self.room.get(), debt = self.debt(), credit = self.credit(), "a checkpoint begins");
        let groups = self.groups.borrow().clone();
        let (records, log_bytes) = (self.recorded.get(), self.log_bytes.get());
        let (erased, level) = (self.erased.borrow().clone(), self.host.level().get());
        let mut manifest =
            Manifest { log_id: self.log_id, records, erased, level, ..Manifest::default() };
        let mut writes = Vec::new();
        for (group, stored) in &groups {
            let table = stored.table_id.get();
            manifest.groups.insert(*group, (table, stored.log.borrow().unapplied()));
            writes.push((table, stored.table.start_saving()));
        }
        let arriving = self.arriving.borrow().clone();
        self.has_garbage.set(false);

        // Recovery takes a log that ends before its checkpoint for a damaged one.
        self.until_synced_to(records).await;
        let (state, directory) = (self.state.borrow().clone(), self.directory.clone());
        let least_size = self.config.checkpoint_bytes * SHRINK_ABOVE;
        // What the last checkpoint deleted is free only after this one, as its readers have moved on.
        let marker = self.wants_trim().then(|| [self.host.random(), self.host.random()]);
        self.trims_owed.update(|owed| owed.saturating_sub(1));
        let saving = self.host.blocking(move || {
            state.checkpoint(&manifest, &writes, &arriving)?;
            let content = state.content_bytes()?;
            let state = directory.shrink(state, &manifest, least_size)?;
            if let Some(marker) = marker {
                state.trim(marker, directory.cache_bytes, directory.bytes_ahead())?;
            }
            directory.allocate_ahead();
            let bases: Result<Vec<_>, _> = writes.iter().map(|(id, _)| state.base(*id)).collect();
            Ok::<_, Error>((bases?, state, writes, content, directory.free()))
        });
        let Some((bases, state, writes, content, free)) = self.health.check(saving.await) else {
            return;
        };
        self.note_free(free);
        self.contents.update(|contents| contents.after_checkpoint(content, marker.is_some()));

        // Idle tables move on too: a reader of an old commit keeps redb from reusing pages.
        for ((stored, base), (table, _)) in groups.values().zip(bases).zip(&writes) {
            if stored.table_id.get() == *table {
                stored.table.saved(base);
            }
        }
        // Freeing many small allocations, or a replaced file, is nothing for commits to wait for.
        let spent = (writes, self.state.replace(state));
        self.host.run_blocking(Box::new(move || drop(spent)));
        self.saved.set(records);
        self.log_bytes.update(|bytes| bytes - log_bytes);
        self.checkpointed_at.set(self.host.now());
        self.next_checkpoint_percent.set(draw_percent(&self.host));
        self.is_checkpointing.set(false);
        self.checkpoint_finished.notify();
    }
}

pub(super) fn draw_percent(host: &baton_host::Host) -> u64 {
    50 + host.random_below(51)
}

impl Arriving {
    /// Durably adds the pairs, and gives the table so far. A snapshot may never fit, so it does not
    /// get the floor even on a node that is needed.
    pub async fn extend(&self, pairs: Vec<Pair>) -> Result<Base, Unstored> {
        let (store, table) = (&self.store, self.table);
        let _turn = store.state_writer.enter(1).await;
        let (room, bytes) = (store.room.get(), pairs.iter().map(|(k, v)| k.len() + v.len()));
        if room.floor > 0 && room.free < room.floor + bytes.sum::<usize>() as u64 * COST_PER_BYTE {
            return Err(Unstored::NoRoom);
        }
        let (state, directory) = (store.state.borrow().clone(), store.directory.clone());
        let writing = store.host.blocking(move || {
            state.extend(table, &pairs)?;
            let sizes = (state.table_bytes(table)?, state.content_bytes()?);
            Ok::<_, Error>((state.base(table)?, sizes, directory.free()))
        });
        let (base, (bytes, content), free) =
            store.health.check(writing.await).ok_or(Unstored::DiskFailed)?;
        self.bytes.set(bytes);
        store.contents.update(|contents| contents.after_checkpoint(content, false));
        store.note_free(free);
        Ok(base)
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        self.store.arriving.borrow_mut().remove(&self.table);
        // Either this table was abandoned, or it has replaced another.
        self.store.has_garbage.set(true);
    }
}
