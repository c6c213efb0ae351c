//! The rows: whom each fault strikes, and how it is inflicted and lifted.

use std::{
    fs::{self, File},
    os::unix::fs::PermissionsExt,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, Uid, kill_process};

use super::Farm;

/// The workloads run on this many nodes.
pub const MOUNTS: usize = 8;
const RACKS: usize = 5;
const RACKED_NODES: usize = 15;
/// For how long a starved daemon is stopped, and runs.
const STARVED: [Duration; 2] = [Duration::from_millis(49), Duration::from_millis(1)];
const FLAPS_EVERY: Duration = Duration::from_secs(3);
/// As with the service's `RestartSec`.
const RESTART_AFTER: Duration = Duration::from_secs(1);
const RUNAWAY_THREADS: usize = 2000;
const RUNAWAY_USER: u32 = 65534;
const RUNAWAY_STACK: usize = 128 * 1024;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    None,
    /// A node's processes are killed
    Killed,
    /// A node loses power, so no packet says that it has gone
    Silent,
    /// The same for the council's leader
    SilentCouncil,
    /// The same for a rack of 3 nodes in 15
    SilentRack,
    /// A node loses power, and `baton evict --dead` follows
    KnownDead,
    /// Only the daemon is killed, and it is started a second later
    Crashed,
    /// A daemon runs for 1 ms in every 50
    Starved,
    /// Packets from one node to another are lost. Both count as healthy
    OneWayLink,
    /// A node is cut off for 3 s in every 6
    Flapping,
    /// Another user's 2,000 threads create files on one node, which counts as healthy
    Runaway,
}

impl Fault {
    /// The options of `baton dev up`.
    pub(super) fn layout(self) -> Vec<String> {
        let (nodes, racks) =
            if self == Self::SilentRack { (RACKED_NODES, RACKS) } else { (MOUNTS, MOUNTS) };
        vec![format!("--nodes={nodes}"), format!("--racks={racks}"), format!("--mounts={MOUNTS}")]
    }

    /// Whether their programs' waits count too.
    pub(super) fn spares_victims(self) -> bool {
        matches!(self, Self::None | Self::OneWayLink | Self::Runaway)
    }

    pub(super) fn victims(self, farm: &Farm) -> Result<Vec<usize>> {
        let status: serde_json::Value =
            serde_json::from_slice(&farm.run(&["status", "-c"], ["--json"])?)?;
        let leader =
            status["council_leader"].as_u64().context("the council has no leader")? as usize;
        let other = (leader + 1) % RACKS;
        Ok(match self {
            Self::SilentCouncil => vec![leader],
            Self::SilentRack => (other..RACKED_NODES).step_by(RACKS).collect(),
            _ => vec![other],
        })
    }

    /// Returns at `until`.
    pub(super) fn inflict(self, farm: &Farm, victims: &[usize], until: Instant) -> Result<()> {
        let (victim, cluster) = (victims[0], farm.cluster()?);
        let daemon = fs::read_to_string(cluster.pid_file(victim))?.trim().parse().ok();
        let daemon = daemon.and_then(Pid::from_raw).context("a bad pid file")?;
        match self {
            Self::None => {}
            Self::Killed => drop(farm.dev("kill", victims)?),
            Self::Silent | Self::SilentCouncil | Self::SilentRack | Self::KnownDead => {
                farm.dev("isolate", victims)?;
                farm.dev("kill", victims)?;
                if self == Self::KnownDead {
                    farm.run(&["evict", "--dead", "-c"], victims)?;
                }
            }
            Self::Crashed => {
                kill_process(daemon, Signal::KILL)?;
                thread::sleep(RESTART_AFTER);
                farm.dev("restart", victims)?;
            }
            Self::Starved => {
                while Instant::now() < until {
                    for (signal, lasting) in [Signal::STOP, Signal::CONT].into_iter().zip(STARVED) {
                        kill_process(daemon, signal)?;
                        thread::sleep(lasting);
                    }
                }
            }
            Self::OneWayLink => {
                let ends = [format!("--from={victim}"), format!("--to={}", victim + 1)];
                farm.dev("cut", ends.into_iter().chain(["--one-way".into()]))?;
            }
            Self::Flapping => {
                for verb in
                    ["isolate", "heal"].iter().cycle().take_while(|_| Instant::now() < until)
                {
                    farm.dev(verb, victims)?;
                    thread::sleep(FLAPS_EVERY);
                }
            }
            Self::Runaway => run_away(&cluster.mountpoint(victim).join("runaway"), until)?,
        }
        thread::sleep(until.saturating_duration_since(Instant::now()));
        Ok(())
    }

    /// The victims' programs can then finish.
    pub(super) fn lift(self, farm: &Farm, victims: &[usize]) -> Result<()> {
        use Fault::{Killed, KnownDead, Silent, SilentCouncil, SilentRack};
        farm.dev("heal", victims)?;
        if matches!(self, Killed | Silent | SilentCouncil | SilentRack | KnownDead) {
            farm.dev("restart", victims)?;
        }
        Ok(())
    }
}

fn run_away(top: &std::path::Path, until: Instant) -> Result<()> {
    fs::create_dir(top)?;
    fs::set_permissions(top, fs::Permissions::from_mode(0o777))?;
    let create = |number: usize| -> std::io::Result<()> {
        rustix::thread::set_thread_uid(Uid::from_raw(RUNAWAY_USER))?;
        let dir = top.join(number.to_string());
        fs::create_dir(&dir)?;
        let mut names = (0_u64..).take_while(|_| Instant::now() < until);
        names.try_for_each(|name| File::create(dir.join(name.to_string())).map(drop))
    };
    thread::scope(|scope| {
        let start = |number| {
            thread::Builder::new()
                .stack_size(RUNAWAY_STACK)
                .spawn_scoped(scope, move || create(number))
        };
        let threads = (0..RUNAWAY_THREADS).map(start).collect::<Result<Vec<_>, _>>()?;
        threads.into_iter().try_for_each(|it| it.join().expect("it only makes calls"))
    })
    .context("the runaway failed")
}
