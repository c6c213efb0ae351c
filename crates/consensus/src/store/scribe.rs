//! Syncs the log on another thread, one batch at a time and in order.
//!
//! Records that come during a sync gather where that thread can find them, so it goes straight on to
//! the next. Asking the role's thread for them would leave the disk idle for two wake-ups.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use baton_host::Host;
use baton_wire::Level;
use futures::channel::oneshot;

use super::{recovery::Record, ring::Ring};

#[derive(Clone)]
pub(super) struct Scribe(Arc<Mutex<Desk>>);

struct Desk {
    /// Away while a thread is syncing, and for good once a sync has failed.
    ring: Option<Ring>,
    /// What has gathered meanwhile. A store that is congested takes no more entries, which bounds it.
    next: Option<(Batch, Reply)>,
}

struct Job {
    ring: Ring,
    batch: Batch,
    reply: Reply,
}

type Reply = oneshot::Sender<io::Result<Synced>>;

#[derive(Default)]
pub(super) struct Batch {
    pub records: Vec<(u32, Record)>,
    /// The size of the Raft entries among them.
    pub entry_bytes: u64,
    /// The numbers of the last of them, and of the last record that is in a checkpoint.
    pub last: u64,
    pub saved: u64,
    pub level: Level,
}

pub(super) struct Synced {
    pub last: u64,
    pub entry_bytes: u64,
    /// How much of the file the batch took.
    pub log_bytes: u64,
}

impl Scribe {
    pub fn new(ring: Ring) -> Self {
        Self(Arc::new(Mutex::new(Desk { ring: Some(ring), next: None })))
    }

    /// Gives nothing if the batch has joined an earlier one, whose outcome will then cover it.
    pub fn sync(&self, host: &Host, batch: Batch) -> Option<oneshot::Receiver<io::Result<Synced>>> {
        let mut desk = self.desk();
        if let Some((earlier, _)) = &mut desk.next {
            earlier.records.extend(batch.records);
            earlier.entry_bytes += batch.entry_bytes;
            (earlier.last, earlier.saved, earlier.level) = (batch.last, batch.saved, batch.level);
            return None;
        }
        let (reply, outcome) = oneshot::channel();
        match desk.ring.take() {
            None => desk.next = Some((batch, reply)),
            Some(ring) => {
                drop(desk);
                let (scribe, mut job) = (self.clone(), Some(Job { ring, batch, reply }));
                host.run_blocking_steps(Box::new(move || {
                    job = job.take().and_then(|job| scribe.work(job));
                    job.is_some()
                }));
            }
        }
        Some(outcome)
    }

    /// Syncs one batch, and gives the next if there is one.
    fn work(&self, Job { mut ring, batch, reply }: Job) -> Option<Job> {
        let Batch { records, entry_bytes, last, saved, level } = batch;
        let outcome = ring.append(&records, saved, level);
        let is_sound = outcome.is_ok();
        let _role_may_have_ended =
            reply.send(outcome.map(|log_bytes| Synced { last, entry_bytes, log_bytes }));
        let mut desk = self.desk();
        match desk.next.take_if(|_| is_sound) {
            Some((batch, reply)) => Some(Job { ring, batch, reply }),
            None => {
                desk.ring = is_sound.then_some(ring);
                None
            }
        }
    }

    fn desk(&self) -> MutexGuard<'_, Desk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_wire::{NodeId, Role};
    use baton_world::{DiskFaults, World};

    use super::*;

    #[test]
    fn batches_gather_behind_a_sync_and_none_follows_one_that_failed() {
        let world = World::new(0);
        let host = world.host(NodeId(0), Role::Shard);
        let file = host.disk().open("log", true).unwrap();
        Ring::format(&*file).unwrap();
        let scribe = Scribe::new(Ring::open::<()>(file, 1, 0).unwrap().0);
        let sync = |last| {
            let records = vec![(0, Record::Erase { serial: 1 })];
            scribe.sync(&host, Batch { records, last, ..Batch::default() })
        };
        let outcome = |syncing: Option<oneshot::Receiver<io::Result<Synced>>>| {
            let outcome = world.block_on(world.timeout(Duration::from_secs(1), syncing.unwrap()));
            outcome.map(|outcome| outcome.unwrap().ok().map(|synced| synced.last))
        };

        let [first, second, third] = [1, 2, 3].map(sync);
        assert!(third.is_none());
        assert_eq!([first, second].map(outcome), [Some(Some(1)), Some(Some(3))]);

        world.set_disk_faults(NodeId(0), DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
        let [failing, behind] = [4, 5].map(sync);
        assert_eq!(outcome(failing), Some(None));
        world.set_disk_faults(NodeId(0), DiskFaults::default());
        assert_eq!(outcome(behind), None);
    }
}
