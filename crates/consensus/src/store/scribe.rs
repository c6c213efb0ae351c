//! Syncs the log on another thread, one batch at a time and in order.
//!
//! Records that come during a sync gather where that thread can find them, so it goes straight on to
//! the next. Asking the role's thread for them would leave the disk idle for two wake-ups. For the same
//! reason it sends a batch's acknowledgements itself, and leaves the outcome for the role to find.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Poll, Waker},
};

use baton_host::{Host, Prepared};
use baton_wire::Level;

use super::{recovery::Record, ring::Ring};
use crate::log::Point;

#[derive(Clone)]
pub(super) struct Scribe(Arc<Mutex<Desk>>);

#[derive(Default)]
struct Desk {
    /// Away while a thread is syncing, and for good once a sync has failed.
    ring: Option<Ring>,
    /// What has gathered meanwhile. A store that is congested takes no more entries, which bounds it.
    next: Option<Batch>,
    /// Of all the syncs since it was last taken.
    outcome: Option<io::Result<Synced>>,
    is_awaited: bool,
    listener: Option<Waker>,
}

#[derive(Default)]
pub(super) struct Batch {
    pub records: Vec<(u32, Record)>,
    /// The size of the Raft entries among them.
    pub entry_bytes: u64,
    /// The numbers of the last of them, and of the last record that is in a checkpoint.
    pub last: u64,
    pub saved: u64,
    pub level: Level,
    /// For each group, the one that goes furthest. It stands for the others.
    pub acknowledgements: BTreeMap<u32, (Point, Prepared)>,
}

pub(super) struct Synced {
    pub last: u64,
    pub entry_bytes: u64,
    /// How much of the file the batches took.
    pub log_bytes: u64,
}

impl Batch {
    pub fn acknowledge(&mut self, group: u32, point: Point, packet: Prepared) {
        let is_further =
            |(other, _): &(Point, _)| (other.term, other.index) < (point.term, point.index);
        if self.acknowledgements.get(&group).is_none_or(is_further) {
            self.acknowledgements.insert(group, (point, packet));
        }
    }

    fn absorb(&mut self, later: Self) {
        self.records.extend(later.records);
        self.entry_bytes += later.entry_bytes;
        (self.last, self.saved, self.level) = (later.last, later.saved, later.level);
        for (group, (point, packet)) in later.acknowledgements {
            self.acknowledge(group, point, packet);
        }
    }
}

impl Desk {
    fn has_news(&self) -> bool {
        self.outcome.as_ref().is_some_and(|outcome| self.is_awaited || outcome.is_err())
    }
}

fn wake_if_due(mut desk: MutexGuard<'_, Desk>) {
    let listener = desk.has_news().then(|| desk.listener.take()).flatten();
    drop(desk);
    listener.into_iter().for_each(Waker::wake);
}

impl Scribe {
    pub fn new(ring: Ring) -> Self {
        Self(Arc::new(Mutex::new(Desk { ring: Some(ring), ..Desk::default() })))
    }

    pub fn sync(&self, host: &Host, batch: Batch) {
        let mut desk = self.desk();
        match (desk.ring.take(), &mut desk.next) {
            (None, Some(earlier)) => earlier.absorb(batch),
            (None, next) => *next = Some(batch),
            (Some(ring), _) => {
                drop(desk);
                let (scribe, mut job) = (self.clone(), Some((ring, batch)));
                host.run_blocking_steps(Box::new(move || {
                    job = job.take().and_then(|(ring, batch)| scribe.work(ring, batch));
                    job.is_some()
                }));
            }
        }
    }

    /// Whoever was waiting must ask again, if it still is.
    pub fn take_outcome(&self) -> Option<io::Result<Synced>> {
        let mut desk = self.desk();
        desk.outcome.take().inspect(|_| desk.is_awaited = false)
    }

    pub fn await_outcome(&self) {
        let mut desk = self.desk();
        desk.is_awaited = true;
        wake_if_due(desk);
    }

    /// Ends when there is an outcome that is awaited, or a failure. Only one task may wait here.
    pub async fn until_awaited_outcome(&self) {
        poll_fn(|context| {
            let mut desk = self.desk();
            desk.listener = Some(context.waker().clone());
            if desk.has_news() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Syncs one batch, and gives the next if there is one.
    fn work(&self, mut ring: Ring, batch: Batch) -> Option<(Ring, Batch)> {
        let Batch { records, entry_bytes, last, saved, level, acknowledgements } = batch;
        let log_bytes = match ring.append(&records, saved, level) {
            Ok(bytes) => bytes,
            Err(error) => {
                let mut desk = self.desk();
                desk.outcome = Some(Err(error));
                wake_if_due(desk);
                return None;
            }
        };
        acknowledgements.into_values().for_each(|(_, send)| send());
        let (mut desk, mut synced) = (self.desk(), Synced { last, entry_bytes, log_bytes });
        if let Some(Ok(earlier)) = desk.outcome.take() {
            synced.entry_bytes += earlier.entry_bytes;
            synced.log_bytes += earlier.log_bytes;
        }
        desk.outcome = Some(Ok(synced));
        let next = match desk.next.take() {
            Some(batch) => Some((ring, batch)),
            None => {
                desk.ring = Some(ring);
                None
            }
        };
        wake_if_due(desk);
        next
    }

    fn desk(&self) -> MutexGuard<'_, Desk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use baton_wire::{NodeId, Role};
    use baton_world::{DiskFaults, World};

    use super::*;

    #[test]
    fn batches_gather_behind_a_sync_and_none_is_acknowledged_from_one_that_failed() {
        let world = World::new(0);
        let host = world.host(NodeId(0), Role::Shard);
        let file = host.disk().open("log", true).unwrap();
        Ring::format(&*file).unwrap();
        let scribe = Scribe::new(Ring::open::<()>(file, 1, 0).unwrap().0);
        let (sender, sent) = mpsc::channel();
        let sync = |last, index| {
            let records = vec![(0, Record::Erase { serial: 1 })];
            let mut batch = Batch { records, last, entry_bytes: 1, ..Batch::default() };
            let sender = sender.clone();
            let packet = Box::new(move || sender.send(index).unwrap());
            batch.acknowledge(0, Point { index, term: 1 }, packet);
            scribe.sync(&host, batch);
        };
        let second = Duration::from_secs(1);
        let wakes =
            || world.block_on(world.timeout(second, scribe.until_awaited_outcome())).is_some();

        // The last is the answer to a message that came late.
        [(1, 10), (2, 11), (3, 13), (4, 12)]
            .into_iter()
            .for_each(|(last, index)| sync(last, index));
        assert_eq!(sent.try_iter().count(), 0);
        assert!(!wakes());
        assert_eq!(Vec::from_iter(sent.try_iter()), [10, 13]);
        scribe.await_outcome();
        assert!(wakes());
        let synced = scribe.take_outcome().unwrap().unwrap();
        assert_eq!((synced.last, synced.entry_bytes), (4, 4));

        world.set_disk_faults(NodeId(0), DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
        [(5, 14), (6, 15)].into_iter().for_each(|(last, index)| sync(last, index));
        assert!(wakes());
        assert!(scribe.take_outcome().unwrap().is_err());
        world.set_disk_faults(NodeId(0), DiskFaults::default());
        sync(7, 16);
        scribe.await_outcome();
        assert!(!wakes());
        assert_eq!(sent.try_iter().count(), 0);
    }
}
