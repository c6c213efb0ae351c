//! Programs that use the cluster and write down what happens. They judge nothing.

mod attributes;
mod copies;
mod counters;
mod files;
mod frames;
mod names;
mod queries;

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::{Signal, race};
use baton_wire::{Errno, Ino, NodeId, fs::Kind};
use baton_world::Rng;
use futures::future::LocalBoxFuture;

pub use self::{frames::UNIT as FRAME_UNIT, names::NAMES_MAX};
use crate::{
    Cluster, DISCONNECTED, Mount,
    history::{Event, is_failure},
    name,
};

/// How long a program goes without pausing once a rush begins.
const RUSH_STEPS: u32 = 6;
const RUSH_PAUSE: Duration = Duration::from_micros(500);
/// The least wait after a failure, which keeps operations of unknown outcome few.
const BACK_OFF: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// Creates, links, unlinks, renames and listings that race in a few directories.
    Names,
    /// Buffered writes, truncates, holes and reads of the same files.
    Overwrites,
    /// Appends to one file.
    Appends,
    /// Reads and writes under locks.
    Counters,
    /// Files that are written, published by a rename, read elsewhere and unlinked while open.
    Frames,
    /// Changes of group and of extended attributes.
    Attributes,
    /// As [`Job::Names`], by a user whom `chmod` keeps shutting out. No seed draws it by itself.
    Rights,
    /// New files whose times, group and mode are set before their `close`, while others look. Nor this.
    Copies,
    /// Runs of reads under shared locks, and now and then a write. Nor this.
    Queries,
}

pub trait Workload {
    /// Does one thing. An error makes the program back off.
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>>;
    /// Reads everything that the workload has touched.
    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>>;
}

impl Job {
    pub const ALL: [Self; 6] = [
        Self::Names,
        Self::Overwrites,
        Self::Appends,
        Self::Counters,
        Self::Frames,
        Self::Attributes,
    ];

    pub async fn set_up(self, program: &mut Program) -> Result<Rc<dyn Workload>, Errno> {
        let dir = program.make(Ino::ROOT, &format!("{self:?}"), Kind::Dir).await?;
        Ok(match self {
            Self::Names | Self::Rights => {
                Rc::new(names::Races::new(program, dir, self == Self::Rights).await?)
            }
            Self::Overwrites => Rc::new(files::Sharing::new(program, dir, false).await?),
            Self::Appends => Rc::new(files::Sharing::new(program, dir, true).await?),
            Self::Counters => Rc::new(counters::Counters::new(program, dir).await?),
            Self::Attributes => Rc::new(attributes::Attributes::new(program, dir).await?),
            Self::Copies => Rc::new(copies::Copies::new(dir)),
            Self::Queries => Rc::new(queries::Queries::new(program, dir).await?),
            Self::Frames => Rc::new(frames::Frames::new(program, dir).await?),
        })
    }
}

/// Sets the pace of all programs. They mostly idle, so that caches fill and a long run stays cheap,
/// and rush when a fault is coming, so that it finds operations in flight.
#[derive(Default)]
pub struct Pace {
    pub idle: Duration,
    rushes: Cell<u64>,
    stopped: Cell<bool>,
    changed: Signal,
}

impl Pace {
    pub fn new(idle: Duration) -> Self {
        Self { idle, ..Self::default() }
    }

    pub fn rush(&self) {
        self.rushes.set(self.rushes.get() + 1);
        self.changed.notify();
    }

    pub fn stop(&self) {
        self.stopped.set(true);
        self.changed.notify();
    }
}

/// One single-threaded program on one node.
pub struct Program {
    pub cluster: Cluster,
    pub mount: Mount,
    pub rng: Rng,
    pub only_watches: bool,
    pace: Rc<Pace>,
    rushes_seen: u64,
    rush_left: u32,
}

impl Program {
    pub fn new(cluster: &Cluster, node: NodeId, pace: &Rc<Pace>) -> Self {
        let (mount, rng, pace) = (cluster.mount(node), cluster.world.rng(), pace.clone());
        Self {
            cluster: cluster.clone(),
            mount,
            rng,
            only_watches: false,
            pace,
            rushes_seen: 0,
            rush_left: 0,
        }
    }

    /// It keeps to a dead mount until that fails it, as a program with a working directory does.
    pub async fn run(mut self, workload: Rc<dyn Workload>) {
        while !self.pace.stopped.get() {
            if let Err(error) = workload.step(&mut self).await {
                let wait = self.rng.duration(BACK_OFF..2 * BACK_OFF);
                self.cluster.world.sleep(wait).await;
                if error == DISCONNECTED {
                    self.remount().await;
                }
            }
            self.think().await;
        }
    }

    async fn remount(&mut self) {
        let node = self.mount.actor().node;
        while !self.cluster.world.is_running(node) && !self.pace.stopped.get() {
            self.cluster.world.sleep(BACK_OFF / 4).await;
        }
        self.mount = self.cluster.mount(node);
    }

    pub async fn think(&mut self) {
        if std::mem::replace(&mut self.rushes_seen, self.pace.rushes.get()) < self.rushes_seen {
            self.rush_left = RUSH_STEPS;
        }
        let longest = match self.rush_left {
            0 if self.rng.chance(0.6) => self.pace.idle / if self.only_watches { 3 } else { 1 },
            _ => RUSH_PAUSE,
        };
        self.rush_left = self.rush_left.saturating_sub(1);
        if !self.pace.stopped.get() {
            let pause = self.cluster.world.sleep(self.rng.duration(Duration::ZERO..longest));
            race(pause, self.pace.changed.wait()).await;
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.pace.stopped.get()
    }

    pub fn now(&self) -> Duration {
        self.cluster.world.now()
    }

    pub fn number(&self) -> u32 {
        self.cluster.history.number()
    }

    pub async fn make(&self, dir: Ino, text: &str, kind: Kind) -> Result<Ino, Errno> {
        self.mount.make(dir, &name(text), kind, self.number()).await
    }

    /// An operation that began at `start` and has just returned.
    pub fn event<Op, T>(&self, start: Duration, op: Op, outcome: &Result<T, Errno>) -> Event<Op> {
        let error = outcome.as_ref().err().copied();
        Event { actor: self.mount.actor(), start, end: self.now(), op, error }
    }
}

/// Passes on only the errors that mean trouble, rather than an answer.
fn failure<T>(outcome: Result<T, Errno>) -> Result<(), Errno> {
    outcome.err().filter(|error| is_failure(*error)).map_or(Ok(()), Err)
}
