//! What a mount has been doing, for metrics and the web page, and what it is waiting for.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Ino, Level, call};

/// The time that the first bucket goes up to. Each later one goes twice as far, and the last has
/// no end.
const FIRST_BOUND: Duration = Duration::from_micros(8);
pub const BUCKETS: usize = 23;

/// Only an operator's command, or the node's own web server, is answered with `Some`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetActivity;
call!(710, Mount, GetActivity => Option<Activity>);

/// Whether the mount's node has been told to stop or reload, and so needs the cluster for its last writes. Only a
/// storage node may ask.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsStopping;
call!(719, Mount, IsStopping => bool);

/// Totals since the mount was made. What the kernel answers from its own caches is not seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// The mount's last renewal is no older than a window, whether or not it opened one.
    pub is_renewing: bool,
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// Requests that failed with `EIO`.
    pub failures: u64,
    pub traffic: ShardTraffic,
    /// How many the kernel has cached.
    pub inodes: u64,
    /// Why the mount cannot see bytes vanish that direct I/O puts into a mapping, if it cannot.
    pub why_no_witness: Option<String>,
    /// Indexed by [`Work`].
    pub times: [Times; Work::ALL.len()],
}

impl Activity {
    pub fn requests(&self) -> u64 {
        self.times.iter().flat_map(|times| times.counts).sum()
    }
}

/// From level 9: the jobs that have made the most requests, since the first of these calls in an unbroken run.
/// Only an operator's command is told of any.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetJobs;
call!(717, Mount, GetJobs => Vec<JobActivity>);

impl GetJobs {
    pub const LEVEL: Level = Level(9);
    pub const LISTED_MAX: usize = 64;
}

/// One user's threads in one control group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobActivity {
    pub user: u32,
    /// `None` for threads that had not been looked up yet.
    pub group: Option<String>,
    /// The busiest of its processes, or 0, and that one's name.
    pub process: u32,
    pub program: String,
    pub requests: u64,
}

/// What the mount's caches did not spare the shards.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardTraffic {
    /// Each retry counts.
    pub requests: u64,
    pub recalls: u64,
}

/// Kinds of request whose times are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Lookups, attributes, listings and opens.
    Look,
    Read,
    Write,
    /// Changes to names and attributes.
    Change,
    /// `close` and `fsync`.
    Sync,
}

impl Work {
    pub const ALL: [Self; 5] = [Self::Look, Self::Read, Self::Write, Self::Change, Self::Sync];
}

/// A histogram.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Times {
    pub counts: [u64; BUCKETS],
    pub total: Duration,
}

impl Times {
    /// The time below which requests fall in this bucket or an earlier one.
    pub fn bound(bucket: usize) -> Duration {
        FIRST_BOUND * (1 << bucket)
    }

    pub fn record(&mut self, time: Duration) {
        let steps = time.as_nanos() as u64 / FIRST_BOUND.as_nanos() as u64;
        let bucket = steps.checked_ilog2().map_or(0, |log| log as usize + 1);
        self.counts[bucket.min(BUCKETS - 1)] += 1;
        self.total += time;
    }
}

/// Asks for the waits that have lasted [`LONG_WAIT`], in the order of [`Wait::rank`]. With an inode, those
/// that are known to concern another are left out. Only an operator's command is told of any.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetWaits {
    pub ino: Option<Ino>,
}
call!(713, Mount, GetWaits => Vec<Wait>);

impl GetWaits {
    pub const LEVEL: Level = Level(8);
    pub const LISTED_MAX: usize = 16;
}

pub const LONG_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub cause: Cause,
    /// `None` if it may hold up any file.
    pub ino: Option<Ino>,
    pub lasted: Duration,
}

/// What a mount waits for. Earlier ones can be behind later ones. The numbers are threads of its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// The thread may have the file's old last page.
    Reader(u32),
    /// The thread's change to the file has been answered, and it has yet to tell the kernel.
    Changer(u32),
    /// The thread has yet to act on some other reply.
    Caller(u32),
    /// The kernel has yet to show another node's change, or to give up its pages.
    Kernel,
    /// The mount has yet to answer the thread's call.
    Answer(u32),
}

impl Cause {
    /// The thread that is to blame.
    pub fn culprit(self) -> Option<u32> {
        match self {
            Self::Reader(thread) | Self::Changer(thread) | Self::Caller(thread) => Some(thread),
            Self::Kernel | Self::Answer(_) => None,
        }
    }
}

impl Wait {
    /// Causes come before their effects, and then the longest first.
    pub fn rank(&self) -> impl Ord + use<> {
        let is_effect = matches!(self.cause, Cause::Answer(_));
        (self.cause.culprit().is_none(), is_effect, std::cmp::Reverse(self.lasted))
    }
}

/// A sentence, but for its subject.
impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "has waited {} s ", self.lasted.as_secs())?;
        match self.cause {
            Cause::Reader(it) => {
                write!(f, "for thread {it} to finish a read, before a file can grow")
            }
            Cause::Changer(it) => write!(f, "for thread {it} to finish changing a file"),
            Cause::Caller(it) => {
                write!(f, "for thread {it} to go on with a call that has been answered")
            }
            Cause::Kernel => write!(f, "for its kernel to make way for another node's change"),
            Cause::Answer(it) => write!(f, "to answer a call by thread {it}"),
        }
    }
}
