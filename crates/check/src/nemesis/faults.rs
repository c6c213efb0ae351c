//! How each fault is inflicted on a local cluster, kept up, and lifted.

use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::cluster::Cluster;
use super::disk::Disk;
use super::operator;
use super::scenario::{Blow, LONG_STALL};
use super::syncs;
use crate::episode::{Fault, TOLERATED};

/// Milliseconds for which a flapping link is down, and up.
const FLAP: Rhythm = Rhythm { bad: 500..3_000, good: 1_000..2_000 };
/// Milliseconds for which a slow disk stalls, and works.
const STUTTER: Rhythm = Rhythm { bad: 200..2_500, good: 20..50 };
/// Milliseconds for which a starved daemon is stopped, and runs.
const STARVE: Rhythm = Rhythm { bad: 100..140, good: 15..25 };
/// What a node logs when it gives up on its disk, and when it sets damaged metadata aside.
const OUT_OF_SERVICE: &str = "this node has stopped storing data";
const DAMAGED: &str = "it will be rebuilt once the cluster can do without it";

struct Rhythm {
    bad: std::ops::Range<u64>,
    good: std::ops::Range<u64>,
}

pub fn inflict(cluster: &Cluster, blow: &Blow) -> anyhow::Result<()> {
    let victims = &blow.victims[..];
    let others: Vec<_> = (0..cluster.nodes).filter(|node| !victims.contains(node)).collect();
    let (left, right) = victims.split_at(victims.len() / 2);
    match blow.fault {
        Fault::Kill | Fault::Wipe | Fault::RollBack | Fault::Corrupt => {
            cluster.act("kill", victims)
        }
        Fault::LoseWrites => cluster.act("kill", victims),
        Fault::FailSync => {
            victims.iter().try_for_each(|&node| syncs::fail_and_restart(cluster, node))
        }
        Fault::PowerCut => {
            // Paused first, so that no daemon sees its disk go and tells the others.
            cluster.act("pause", victims)?;
            cluster.on_disks(victims, Disk::cut_power)?;
            cluster.act("kill", victims)?;
            cluster.on_disks(victims, Disk::restore_power)
        }
        Fault::Isolate => cluster.act("isolate", victims),
        Fault::Deafen => cluster.cut(&others, victims, true),
        Fault::Mute => cluster.cut(victims, &others, true),
        Fault::Sever | Fault::Split => cluster.cut(left, right, false),
        Fault::SeverOneWay => cluster.cut(left, right, true),
        Fault::Pause | Fault::Blink => cluster.act("pause", victims),
        Fault::BreakDisk => cluster.on_disks(victims, Disk::fail),
        Fault::HangDisk => cluster.on_disks(victims, |disk| disk.set_frozen(true)),
        Fault::FillDisk => cluster.on_disks(victims, Disk::fill),
        Fault::Crash => victims.iter().try_for_each(|&node| cluster.end(node, Signal::KILL)),
        Fault::Tangle | Fault::Cancel => Ok(()),
        Fault::Stop => victims.iter().try_for_each(|&node| cluster.end(node, Signal::TERM)),
        Fault::Restart => victims.iter().try_for_each(|&node| cluster.end(node, Signal::USR2)),
        Fault::Reload => cluster.act("reload", victims),
        Fault::Evict => cluster.operate(&["evict"], victims),
        Fault::Drain => cluster.operate(&["drain"], victims),
        Fault::DrainDead => {
            cluster.act("kill", victims).and_then(|()| cluster.operate(&["drain"], victims))
        }
        Fault::KnownDeath => cluster
            .act("kill", victims)
            .and_then(|()| cluster.operate(&["evict", "--dead"], victims)),
        Fault::Grow => cluster.grow(),
        Fault::CarryOn => operator::carry_on(cluster, blow),
        Fault::Maintain => {
            cluster.operate(&["maintenance"], victims).and_then(|()| cluster.act("kill", victims))
        }
        Fault::Flap | Fault::SlowDisk | Fault::Saturate | Fault::Starve => Ok(()),
        Fault::ClockJump => anyhow::bail!("nodes on one machine share its clock"),
    }
}

/// Returns when the fault is to be lifted.
pub fn sustain(cluster: &Cluster, blow: &Blow, until: Instant, seed: u64) -> anyhow::Result<()> {
    let victims = &blow.victims[..];
    let freeze = |frozen| cluster.on_disks(victims, |disk| disk.set_frozen(frozen));
    match blow.fault {
        Fault::Wipe => victims.iter().try_for_each(|&node| cluster.wipe(node))?,
        Fault::PowerCut => blow.wiped.iter().try_for_each(|&node| cluster.wipe(node))?,
        Fault::RollBack => victims.iter().try_for_each(|&node| cluster.restore_disk(node))?,
        Fault::Corrupt => victims.iter().try_for_each(|&node| cluster.corrupt_log(node))?,
        Fault::LoseWrites => {
            let rng = &mut fastrand::Rng::with_seed(seed);
            victims.iter().try_for_each(|&node| syncs::lose_writes(cluster, node, rng))?;
        }
        Fault::Kill if blow.copy_disks => {
            victims.iter().try_for_each(|&node| cluster.copy_disk(node))?;
        }
        Fault::Flap => {
            FLAP.play(until, seed, |down| {
                cluster.act(if down { "isolate" } else { "heal" }, victims)
            })?;
        }
        Fault::SlowDisk => {
            STUTTER.play(until - LONG_STALL, seed, freeze)?;
            freeze(true)?;
            thread::sleep(LONG_STALL);
            freeze(false)?;
        }
        Fault::Starve => STARVE.play(until, seed, |is_stopped| {
            let signal = if is_stopped { Signal::STOP } else { Signal::CONT };
            victims.iter().try_for_each(|&node| cluster.signal(node, signal).map(drop))
        })?,
        Fault::Tangle => tangle(cluster, until, seed)?,
        Fault::Saturate => saturate(until),
        _ => {}
    }
    thread::sleep(until.saturating_duration_since(Instant::now()));
    Ok(())
}

pub fn lift(cluster: &Cluster, blow: &Blow) -> anyhow::Result<()> {
    let victims = &blow.victims[..];
    match blow.fault {
        Fault::Kill | Fault::PowerCut | Fault::Wipe | Fault::RollBack => {
            cluster.act("restart", victims)
        }
        Fault::LoseWrites | Fault::FailSync | Fault::KnownDeath => cluster.act("restart", victims),
        Fault::Tangle => cluster.act("heal", victims),
        Fault::CarryOn => cluster.act("restart", &[&victims[..TOLERATED], &blow.wiped].concat()),
        Fault::Maintain => {
            cluster.act("restart", victims)?;
            cluster.operate(&["maintenance", "--end"], victims)
        }
        Fault::Cancel | Fault::Starve => Ok(()),
        Fault::Crash | Fault::Stop | Fault::Restart => cluster.act("restart", victims),
        Fault::Corrupt => {
            cluster.act("restart", victims).and_then(|()| cluster.expect_in_logs(victims, DAMAGED))
        }
        Fault::HangDisk => cluster.on_disks(victims, |disk| disk.set_frozen(false)),
        Fault::FillDisk => cluster.on_disks(victims, Disk::free),
        // The disk stays broken until a later blow replaces it.
        Fault::BreakDisk => cluster.expect_in_logs(victims, OUT_OF_SERVICE),
        Fault::Isolate | Fault::Deafen | Fault::Mute => cluster.act("heal", victims),
        Fault::Sever | Fault::SeverOneWay | Fault::Split => cluster.act("heal", victims),
        Fault::Pause | Fault::Blink => cluster.act("resume", victims),
        Fault::Flap | Fault::SlowDisk | Fault::Saturate | Fault::ClockJump => Ok(()),
        Fault::Evict | Fault::Drain | Fault::DrainDead | Fault::Grow | Fault::Reload => Ok(()),
    }
}

impl Rhythm {
    /// Switches a fault on and off, and leaves it off.
    fn play(
        &self,
        until: Instant,
        seed: u64,
        switch: impl Fn(bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut rng = fastrand::Rng::with_seed(seed);
        while Instant::now() < until {
            for (on, millis) in [(true, &self.bad), (false, &self.good)] {
                switch(on)?;
                thread::sleep(Duration::from_millis(rng.u64(millis.clone())));
            }
        }
        Ok(())
    }
}

/// Cuts more and more links, so that the first stay cut for longer than any call waits.
fn tangle(cluster: &Cluster, until: Instant, seed: u64) -> anyhow::Result<()> {
    let mut rng = fastrand::Rng::with_seed(seed);
    for _ in 0..rng.u32(cluster.nodes / 2..=cluster.nodes) {
        let from = rng.u32(..cluster.nodes);
        let others = (0..cluster.nodes).filter(|&node| node != from);
        let count = rng.usize(1..=2);
        cluster.cut(&[from], &rng.choose_multiple(others, count), rng.bool())?;
        let left = until.saturating_duration_since(Instant::now());
        thread::sleep(left.mul_f64(rng.f64().powi(3) / 4.0));
    }
    Ok(())
}

fn saturate(until: Instant) {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        for _ in 0..cores {
            scope.spawn(|| while Instant::now() < until {});
        }
    });
}
