//! What was done to the cluster, and when.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, bail};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::clock::{SECOND, Time};

/// The cluster promises to go on with this many nodes gone.
pub const TOLERATED: usize = 2;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// Killed, or its power cut, and later restarted.
    Kill,
    /// Killed, and whatever its disk had not synced is gone.
    PowerCut,
    /// Cut off from the others, with its programs still running.
    Isolate,
    /// What it sends arrives, but nothing reaches it.
    Deafen,
    /// It hears the others, but nothing that it sends arrives.
    Mute,
    /// Two nodes cannot reach each other, but both reach all the rest.
    Sever,
    /// The same in one direction only.
    SeverOneWay,
    /// Two halves cannot reach each other, and one node reaches both.
    Split,
    /// Links are cut at random, in either direction, so that any call may fail.
    Tangle,
    /// Cut off for up to three seconds, again and again.
    Flap,
    /// The daemon stopped for longer than its lease, with its programs still running.
    Pause,
    /// The same for five seconds at most, which may not cost even that node an error.
    Blink,
    /// Killed, and restarted with an empty disk.
    Wipe,
    /// Killed, and restarted with an older copy of its disk.
    RollBack,
    /// Its disk stalls for seconds at a time, and once for longer than a lease.
    SlowDisk,
    /// Its disk gets nothing done until the fault is lifted.
    HangDisk,
    /// Another program takes all the room on its disk.
    FillDisk,
    /// Its disk fails every sync from now on.
    BreakDisk,
    /// Killed, and restarted with a damaged log.
    Corrupt,
    /// Killed, and restarted with parts of its files as they were some time before.
    LoseWrites,
    /// Its disk refuses writes until a sync has failed, and it is restarted.
    FailSync,
    /// Only its daemon is killed, as when memory runs out, and later restarted.
    Crash,
    /// Its programs are killed wherever they are, and started again.
    Cancel,
    /// Asked to stop, and later started.
    Stop,
    /// Its daemon ends and another starts, as with `systemctl restart`. Open files must survive.
    Restart,
    /// The same within one process, as in an upgrade.
    Reload,
    /// Its mount is fenced by an operator.
    Evict,
    /// Everything is moved off it, and it leaves for good. It runs no test programs.
    Drain,
    /// The same, after it has been killed.
    DrainDead,
    /// Put in maintenance and killed, and later restarted and put back into service.
    Maintain,
    /// All are killed. An operator goes on without the first two, which return later.
    CarryOn,
    /// Two nodes join. It has no victims.
    Grow,
    /// Its wall clock is set forwards or back.
    ClockJump,
    /// Every core kept busy by other programs. It has no victims.
    Saturate,
    /// The daemon runs for only a few milliseconds at a time, which may not cost even that node an error.
    Starve,
    /// Killed, declared dead by an operator, and later restarted.
    KnownDeath,
}

impl Fault {
    /// Whether the victims' mounts end, so that they come back with new ones.
    pub fn ends_mounts(self) -> bool {
        use Fault::*;
        matches!(self, Kill | PowerCut | Wipe | RollBack | Corrupt | Crash | Stop)
            || matches!(self, LoseWrites | FailSync | Maintain | CarryOn | KnownDeath)
    }

    /// Whether the victims are out of action. If not, they are healthy and must keep their leases.
    pub fn disables(self) -> bool {
        use Fault::*;
        match self {
            Kill | PowerCut | Isolate | Deafen | Mute | Pause | Wipe | RollBack | Corrupt => true,
            LoseWrites | FailSync | Maintain | CarryOn | KnownDeath => true,
            Tangle | Crash | Cancel | Stop | Evict | DrainDead => true,
            Sever | SeverOneWay | Split | Flap | Blink | Drain | Grow => false,
            SlowDisk | HangDisk | FillDisk | BreakDisk => false,
            ClockJump | Saturate | Starve | Restart | Reload => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    pub fault: Fault,
    pub victims: Vec<u32>,
    pub from: Time,
    /// When the fault was lifted.
    pub lifted: Time,
    /// When the victims were serving again.
    pub until: Time,
    /// When their programs had also closed the descriptors that the fault cost them.
    pub let_go: Time,
}

impl Episode {
    pub fn overlaps(&self, from: Time, until: Time) -> bool {
        self.from <= until && from <= self.until
    }

    /// Whether `node` may lose its lease during this episode.
    pub fn may_expire(&self, node: u32) -> bool {
        self.fault.disables() && (self.victims.contains(&node) || self.victims.len() > TOLERATED)
    }

    /// Whether calls on `node` may fail or hang. In a split, a node may not reach three disks.
    pub fn excuses(&self, node: u32) -> bool {
        self.may_expire(node) || self.fault == Fault::Split
    }
}

impl fmt::Display for Episode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seconds = (self.lifted - self.from) as f64 / SECOND as f64;
        write!(f, "{:?} {:?} for {seconds:.0} s", self.fault, self.victims)
    }
}

/// `FAULT:NODE,NODE:FROM[:LIFTED]:UNTIL`, with Unix times in seconds.
impl FromStr for Episode {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (fault, victims, from, lifted, until) = match text.split(':').collect::<Vec<_>>()[..] {
            [fault, victims, from, until] => (fault, victims, from, until, until),
            [fault, victims, from, lifted, until] => (fault, victims, from, lifted, until),
            _ => bail!("expected FAULT:NODE,NODE:FROM[:LIFTED]:UNTIL"),
        };
        let time =
            |text: &str| text.parse::<f64>().map(|seconds| (seconds * SECOND as f64) as Time);
        let (from, lifted, until) = (time(from)?, time(lifted)?, time(until)?);
        anyhow::ensure!([from, lifted, until].is_sorted(), "it ends before it starts");
        let victims = victims.split_terminator(',').map(str::parse).collect::<Result<_, _>>();
        let fault = Fault::from_str(fault, true).map_err(anyhow::Error::msg)?;
        Ok(Self {
            fault,
            victims: victims.context("reading the nodes")?,
            from,
            lifted,
            until,
            let_go: until,
        })
    }
}
