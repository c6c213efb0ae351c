//! All of a role's replicas on disk: one log file and one state file.
//!
//! A change is made in memory at once and noted as a numbered record. One sync at a time writes
//! all the records that have gathered; whoever must not speak before a record is durable compares
//! its number with [`Store::synced`]. A sync wakes the role's thread only if it fails or somebody
//! [awaits](Store::await_sync) it, so that number may lag until the next flush.

mod checkpoint;
#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod golden;
mod heirs;
mod lineage;
mod nodes;
mod pages;
mod recovery;
mod ring;
mod scribe;
mod scrub;
mod space;
mod state;
mod trim;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::{Rc, Weak},
    sync::Arc,
    time::Duration,
};

use baton_host::{Gate, Host, Prepared, Signal, Task, Time};
use baton_wire::ReplicaId;

pub use self::space::Room;
pub(crate) use self::{
    checkpoint::{Arriving, Unstored},
    state::SavedTable,
};
use self::{
    recovery::{Directory, Record},
    scribe::{Batch, Scribe},
    state::{StateFile, TableId},
    trim::Contents,
};
use crate::{
    Config, Error, Table,
    health::Health,
    log::{Applied, Entry, HardState, Log, Point},
    succession::LogEnd,
    view::Base,
};

/// With less than this free or in its ballast, a disk may be unable to save one entry...
const SHORT_BELOW: u64 = 2 << 20;
/// ...and with less than this, to write anything.
const SPENT_BELOW: u64 = 256 << 10;

/// One replica, running or not.
pub(crate) struct Stored {
    pub group: u32,
    pub log: Rc<RefCell<Log>>,
    pub table: Table,
    table_id: Cell<TableId>,
}

pub(crate) struct Store {
    pub config: Config,
    pub health: Health,
    pub room: Cell<Room>,
    /// The disk had next to nothing free when the store was opened.
    began_short: bool,
    starved_ticks: Cell<u32>,
    host: Host,
    groups: RefCell<BTreeMap<u32, Rc<Stored>>>,
    /// For each group, the highest serial that has been erased here.
    erased: RefCell<BTreeMap<u32, u32>>,

    log_id: u64,
    scribe: Scribe,
    /// The records that the scribe has not been given yet.
    pending: RefCell<Batch>,
    /// The size of the entries that are not synced.
    pending_bytes: Cell<u64>,
    /// The size of those that replicas have taken since the last flush, and have yet to record.
    admitted_bytes: Cell<u64>,
    /// What has been synced since the last checkpoint began.
    log_bytes: Cell<u64>,
    /// The numbers of the last record to be made, to be synced, and to be in a checkpoint.
    recorded: Cell<u64>,
    synced: Cell<u64>,
    saved: Cell<u64>,
    sync_finished: Signal,
    pub awaited_sync_finished: Signal,
    _listener: Task,
    /// For how many ticks records have waited with no sync finishing.
    stalled_ticks: Cell<u32>,
    last_sync_ticks: Cell<u32>,

    directory: Directory,
    state: RefCell<Arc<StateFile>>,
    state_writer: Gate,
    arriving: RefCell<BTreeSet<TableId>>,
    has_garbage: Cell<bool>,
    contents: Cell<Contents>,
    is_checkpointing: Cell<bool>,
    pub checkpoint_finished: Rc<Signal>,
    /// How many of the next checkpoints trim a tight disk, although its contents have not fallen.
    trims_owed: Cell<u8>,
    checkpointed_at: Cell<Time>,
    next_checkpoint_percent: Cell<u64>,
}

impl Stored {
    fn new(group: u32, id: TableId, table: Table, log: Log) -> Rc<Self> {
        Rc::new(Self { group, log: Rc::new(RefCell::new(log)), table, table_id: Cell::new(id) })
    }

    pub fn replica(&self) -> ReplicaId {
        self.log.borrow().replica
    }

    /// Whether it has given its table up.
    pub fn is_hollow(&self) -> bool {
        self.table_id.get() == TableId::NONE
    }
}

/// Gives the free pages of a state file that is not open yet back to a disk that has no byte left. A checkpoint that ran
/// out of room still has all that it took, and every role on the disk may need some.
pub async fn give_back_room(host: &Host, dir: &str, config: &Config) {
    // This reads only counts that the kernel has in memory.
    let free = host.disk().space().map_or(u64::MAX, |space| space.free);
    if free < SPENT_BELOW {
        let (directory, marker) =
            (Directory::new(host, dir, config), [host.random(), host.random()]);
        let is_spent =
            move |directory: &Directory| free + directory.disk.held_ballast() < SPENT_BELOW;
        let trimming = host.blocking(move || is_spent(&directory).then(|| directory.trim(marker)));
        if let Some(Err(error)) = trimming.await {
            tracing::debug!(%error, "the state file was not trimmed, and opening it will say why");
        }
    }
}

impl Store {
    pub async fn open(host: Host, dir: &str, config: Config) -> Result<Rc<Self>, Error> {
        let directory = Directory::new(&host, dir, &config);
        // Odd, so that zeros never look like a frame.
        let (place, fresh_id) = (directory.clone(), host.random() | 1);
        let level = host.level().get();
        let found = host.blocking(move || place.recover(fresh_id, level)).await?;
        // Otherwise this replica might lead, and log an entry of a lower level than the one before it.
        host.level().learn(found.level);
        let health = Health::default();
        let groups = found.groups.into_iter().map(|(group, (id, base, log))| {
            (group, Stored::new(group, id, Table::new(base, health.clone(), host.level()), log))
        });
        let groups = RefCell::new(groups.collect());
        let (log_bytes, scribe) = (found.ring.live_bytes(), Scribe::new(found.ring));
        Ok(Rc::new_cyclic(|store| Self {
            _listener: host.spawn_owned(Self::listen(store.clone(), scribe.clone())),
            groups,
            erased: RefCell::new(found.erased),
            log_id: found.log_id,
            log_bytes: Cell::new(log_bytes),
            scribe,
            pending: RefCell::default(),
            pending_bytes: Cell::new(0),
            admitted_bytes: Cell::new(0),
            recorded: Cell::new(found.records),
            synced: Cell::new(found.records),
            saved: Cell::new(found.saved),
            trims_owed: Cell::new(0),
            sync_finished: Signal::default(),
            awaited_sync_finished: Signal::default(),
            stalled_ticks: Cell::new(0),
            last_sync_ticks: Cell::new(0),
            directory,
            state: RefCell::new(found.state),
            state_writer: Gate::new(1),
            arriving: RefCell::default(),
            has_garbage: Cell::new(false),
            contents: Cell::new(Contents::UNKNOWN),
            room: Cell::new(found.room),
            began_short: found.room.free.saturating_add(found.room.ballast) < SHORT_BELOW,
            starved_ticks: Cell::new(0),
            is_checkpointing: Cell::new(false),
            checkpoint_finished: Rc::default(),
            checkpointed_at: Cell::new(host.now()),
            next_checkpoint_percent: Cell::new(checkpoint::draw_percent(&host)),
            config,
            health,
            host,
        }))
    }

    /// Waits for the first failure. Once a read has found damage, redb fails those of other threads
    /// without saying why, and one of them may be reported first.
    pub async fn failed(&self) -> Error {
        match (self.health.failed().await, self.state.borrow().pages.damage()) {
            (Error::Disk(_), Some(damage)) => damage.into(),
            (error, _) => error,
        }
    }

    pub fn replicas(&self) -> Vec<(u32, ReplicaId)> {
        self.groups.borrow().iter().map(|(group, stored)| (*group, stored.replica())).collect()
    }

    /// A founder that has applied nothing yet does not count: nothing is wrong with its disk.
    pub fn has_hollow(&self) -> bool {
        self.groups
            .borrow()
            .values()
            .any(|it| it.is_hollow() && it.log.borrow().applied.checksum != 0)
    }

    /// Whether this replica, or a successor, has been erased here.
    pub fn has_erased(&self, group: u32, me: ReplicaId) -> bool {
        self.erased.borrow().get(&group).is_some_and(|serial| me.serial <= *serial)
    }

    fn empty_table(&self) -> Table {
        Table::new(None, self.health.clone(), self.host.level())
    }

    /// An empty replica that is stored nowhere, for a group that will not run.
    pub fn placeholder(&self, group: u32, me: ReplicaId) -> Rc<Stored> {
        Stored::new(group, TableId::NONE, self.empty_table(), Log::new(me, &[]))
    }

    /// What is stored for this replica, or else a new one in place of any other of its group.
    pub fn resume_or_begin(&self, group: u32, me: ReplicaId, founders: &[ReplicaId]) -> Rc<Stored> {
        if let Some(stored) = self.groups.borrow().get(&group).filter(|it| it.replica() == me) {
            return stored.clone();
        }
        self.begin(group, Log::new(me, founders))
    }

    /// A new replica with an empty table, in place of any other of its group.
    pub fn begin(&self, group: u32, log: Log) -> Rc<Stored> {
        self.begin_on(group, TableId(self.host.random()), log)
    }

    fn begin_on(&self, group: u32, id: TableId, log: Log) -> Rc<Stored> {
        self.erase(group);
        self.record(group, Record::Begin(id, Box::new(log.clone())));
        let stored = Stored::new(group, id, self.empty_table(), log);
        self.groups.borrow_mut().insert(group, stored.clone());
        stored
    }

    pub fn erase(&self, group: u32) {
        if let Some(stored) = self.groups.borrow_mut().remove(&group) {
            let serial = stored.replica().serial;
            // Only a higher serial than the last to be erased is ever begun.
            self.erased.borrow_mut().insert(group, serial);
            self.record(group, Record::Erase { serial });
            self.has_garbage.set(true);
        }
    }

    pub fn append(&self, stored: &Stored, hard: HardState, first: u64, entries: Vec<Entry>) {
        if self.health.check(stored.log.borrow_mut().append(hard, first, &entries)).is_some() {
            let size = entries.iter().map(Entry::size).sum::<u64>();
            self.pending_bytes.update(|bytes| bytes + size);
            self.pending.borrow_mut().entry_bytes += size;
            self.record(stored.group, Record::Append { hard, first, entries });
        }
    }

    /// Switches to a snapshot. One record does it, so a crash leaves the old table or the new.
    pub fn restore(&self, stored: &Stored, arrived: &Arriving, base: Base, applied: Applied) {
        stored.table_id.set(arrived.table);
        stored.table.replace(Some(base));
        stored.log.borrow_mut().restore(applied.clone());
        let bytes = arrived.bytes.get();
        self.record(stored.group, Record::Arrived { table: arrived.table, bytes });
        self.record(stored.group, Record::Restore(arrived.table, Box::new(applied)));
    }

    /// Drops the table at the next checkpoint. A crash before that brings it back, which does no harm.
    pub fn shed(&self, stored: &Stored) {
        stored.table_id.set(TableId::NONE);
        stored.table.replace(None);
        self.has_garbage.set(true);
    }

    /// The number of the latest record.
    pub fn recorded(&self) -> u64 {
        self.recorded.get()
    }

    pub fn end(&self) -> LogEnd {
        LogEnd { log_id: self.log_id, records: self.recorded() }
    }

    /// Waits until every record is durable, which is for ever if the disk fails.
    pub async fn until_synced(&self) {
        while self.synced() < self.recorded() {
            self.until_synced_to(self.recorded()).await;
        }
    }

    async fn until_synced_to(&self, record: u64) {
        while self.synced() < record {
            self.await_sync();
            self.sync_finished.wait().await;
        }
    }

    /// The records up to this number are durable.
    pub fn synced(&self) -> u64 {
        self.synced.get()
    }

    /// Ticks are counted rather than time, so that a pause of the process is not held against the disk.
    pub fn note_tick(&self) {
        self.starved_ticks
            .update(|ticks| if self.is_starved() { ticks.saturating_add(1) } else { 0 });
        if self.synced() < self.recorded() {
            self.stalled_ticks.update(|ticks| ticks.saturating_add(1));
        }
    }

    /// How many whole ticks a sync takes at present. On a sound disk that is none.
    pub fn sync_ticks(&self) -> u64 {
        self.last_sync_ticks.get().max(self.stalled_ticks.get()).saturating_sub(1).into()
    }

    pub fn stalled_for(&self) -> Duration {
        self.config.tick * self.stalled_ticks.get()
    }

    /// Whether there are records that the next [`Self::start_sync`] will send to the disk.
    pub fn has_pending(&self) -> bool {
        !self.pending.borrow().records.is_empty()
    }

    /// Sends a follower's acknowledgement once all the records so far are durable. Some must be
    /// [pending](Self::has_pending).
    pub fn acknowledge(&self, group: u32, point: Point, packet: Prepared) {
        self.pending.borrow_mut().acknowledge(group, point, packet);
    }

    /// Sends the pending records on their way to the disk.
    pub fn start_sync(&self) {
        self.admitted_bytes.set(0);
        if self.has_pending() {
            let (last, saved, level) = (self.recorded(), self.saved.get(), self.host.level().get());
            self.scribe.sync(&self.host, Batch { last, saved, level, ..self.pending.take() });
        }
    }

    /// Has the first sync that is not [noted](Self::note_syncs) yet wake the role's thread, and
    /// notify `awaited_sync_finished`.
    pub fn await_sync(&self) {
        self.scribe.await_outcome();
    }

    /// Takes in the syncs that have ended.
    pub fn note_syncs(&self) {
        let Some(outcome) = self.scribe.take_outcome() else { return };
        let Some(synced) = self.health.check(outcome) else { return };
        self.pending_bytes.update(|bytes| bytes - synced.entry_bytes);
        self.log_bytes.update(|bytes| bytes + synced.log_bytes);
        self.synced.set(synced.last);
        self.last_sync_ticks.set(self.stalled_ticks.take());
        self.sync_finished.notify();
    }

    async fn listen(store: Weak<Self>, scribe: Scribe) {
        loop {
            scribe.until_awaited_outcome().await;
            let Some(store) = store.upgrade() else { return };
            store.note_syncs();
            store.awaited_sync_finished.notify();
        }
    }

    fn record(&self, group: u32, record: Record) {
        self.pending.borrow_mut().records.push((group, record));
        self.recorded.update(|number| number + 1);
    }
}
