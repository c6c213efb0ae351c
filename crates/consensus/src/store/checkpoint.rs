//! Background writes to the state file: checkpoints, and the pieces of arriving snapshots.
//!
//! A checkpoint saves every replica as it is at one instant, with its vote and its unapplied
//! entries. So it frees all of the log before that instant, and an idle group pins nothing.

use std::rc::Rc;

use super::{
    Store,
    state::{Manifest, TableId},
};
use crate::{
    Error,
    view::{Base, Pair},
};

/// The backlog, in checkpoints, at which new entries are held back.
const BACKLOG_MAX: u64 = 8;
/// A state file that is smaller than this many checkpoints is left as it is, however empty.
const SHRINK_ABOVE: u64 = 2;
/// On a disk that is short of room, checkpoints come this many times sooner. So its free space is
/// nearly the truth, and deletions soon add to it.
const TIGHT_HASTE: u32 = 10;

/// A snapshot's table, which checkpoints leave alone for as long as this exists.
pub(crate) struct Arriving {
    store: Rc<Store>,
    pub table: TableId,
}

impl Store {
    /// Whether checkpoints have fallen so far behind that new entries must wait.
    pub fn is_congested(&self) -> bool {
        self.backlog() > self.config.checkpoint_bytes * BACKLOG_MAX
    }

    pub fn checkpoint_if_due(self: &Rc<Self>) {
        // Replicas of a group fill up together. Drawing the threshold keeps them from all loading
        // their disks at once, so that a majority stays fast.
        let percent = self.next_checkpoint_percent.get();
        let haste = if self.is_tight.get() { TIGHT_HASTE } else { 1 };
        let is_full =
            self.backlog() * 100 * u64::from(haste) > self.config.checkpoint_bytes * percent;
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
        Arriving { store: self.clone(), table }
    }

    fn wants_trim(&self) -> bool {
        self.is_tight.get() && self.contents.get().have_fallen(self.config.checkpoint_bytes / 8)
    }

    fn backlog(&self) -> u64 {
        let recent = self.groups.borrow().values().map(|stored| stored.table.recent_bytes()).sum();
        (self.log_bytes.get() + self.pending_bytes.get()).max(recent)
    }

    async fn checkpoint(self: Rc<Self>) {
        let _turn = self.state_writer.enter(1).await;
        if self.health.has_failed() {
            // A table may hold half of a command.
            return;
        }
        let groups = self.groups.borrow().clone();
        let (records, log_bytes) = (self.recorded.get(), self.log_bytes.get());
        let erased = self.erased.borrow().clone();
        let mut manifest = Manifest { log_id: self.log_id, records, erased, ..Manifest::default() };
        let mut writes = Vec::new();
        for (group, stored) in &groups {
            let table = stored.table_id.get();
            manifest.groups.insert(*group, (table, stored.log.borrow().unapplied()));
            writes.push((table, stored.table.start_saving()));
        }
        let arriving = self.arriving.borrow().clone();
        self.has_garbage.set(false);

        // Recovery takes a log that ends before its checkpoint for a damaged one.
        self.sync_finished.until(|| self.synced.get() >= records).await;
        let (state, directory) = (self.state.borrow().clone(), self.directory.clone());
        let least_size = self.config.checkpoint_bytes * SHRINK_ABOVE;
        // What the last checkpoint deleted is free only after this one, as its readers have moved on.
        let marker = self.wants_trim().then(|| [self.host.random(), self.host.random()]);
        let saving = self.host.blocking(move || {
            state.checkpoint(&manifest, &writes, &arriving)?;
            let content = state.content_bytes()?;
            let state = directory.shrink(state, &manifest, least_size)?;
            if let Some(marker) = marker {
                state.trim(marker, directory.cache_bytes)?;
            }
            let bases: Result<Vec<_>, _> = writes.iter().map(|(id, _)| state.base(*id)).collect();
            Ok::<_, Error>((bases?, state, writes, content))
        });
        let Some((bases, state, writes, content)) = self.health.check(saving.await) else { return };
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
    }
}

pub(super) fn draw_percent(host: &baton_host::Host) -> u64 {
    50 + host.random_below(51)
}

impl Arriving {
    /// Durably adds the pairs, and gives the table so far. `None` if the disk has failed.
    pub async fn extend(&self, pairs: Vec<Pair>) -> Option<Base> {
        let _turn = self.store.state_writer.enter(1).await;
        let (state, table) = (self.store.state.borrow().clone(), self.table);
        let writing = self.store.host.blocking(move || {
            state.extend(table, &pairs)?;
            state.base(table)
        });
        self.store.health.check(writing.await)
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        self.store.arriving.borrow_mut().remove(&self.table);
        // Either this table was abandoned, or it has replaced another.
        self.store.has_garbage.set(true);
    }
}
