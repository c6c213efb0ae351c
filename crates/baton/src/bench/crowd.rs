//! `baton bench crowd`: joins a local cluster with many workstations that have no kernel.
//!
//! Each has its own session, certificate and connections, so a leader cannot tell them from mounts.

mod cpu;
mod kernel;
mod mount;

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_durations::seconds;
use baton_os::Authority;
use tokio::task::LocalSet;

use self::mount::{Crowd, Mount, Phase};
use crate::dev::Cluster;

/// A phase that no mount finishes for this long has met a cluster that is down.
const STUCK_AFTER: Duration = Duration::from_secs(120);

const EXAMPLES: &str = "\
The cluster keeps the files, and goes on listing these workstations, so use one made for the purpose.

Examples:
  baton dev up /tmp/farm --mounts 0
  baton bench crowd create /tmp/farm --entries 50000 --listers 4
  baton bench crowd hold /tmp/farm --size 100 --active 8 --rate 200";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Load {
    /// Look a name up in one shared directory, create it, write and close
    Create,
    /// The same with O_EXCL, which needs no lookup
    Exclusive,
    /// Open one shared file, append and close it
    Append,
    /// Append to it and close a duplicate, keeping it open
    Hold,
    /// The writes of `baton bench render --fsync`: a frame, its rename, a record in the shared file, an unlink
    Render,
}

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// What one task is
    #[arg(ignore_case = true)]
    load: Load,
    /// The directory of a running `baton dev` cluster
    dir: PathBuf,
    /// How many workstations join
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(1..=4000))]
    mounts: u16,
    /// How many of them run tasks [default: all but the listers]
    #[arg(long, value_name = "N")]
    active: Option<NonZeroUsize>,
    /// How many others list the directory, once a second
    #[arg(long, value_name = "N", default_value_t = 0)]
    listers: usize,
    /// Threads to run them on
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    /// Seconds to measure
    #[arg(long, default_value = "4", value_parser = seconds)]
    seconds: Duration,
    /// Seconds to run before measuring
    #[arg(long, default_value = "3", value_parser = seconds)]
    warmup: Duration,
    /// Start this many tasks a second in all [default: flat out]
    #[arg(long)]
    rate: Option<std::num::NonZeroU32>,
    /// The bytes that a task writes
    #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    size: u32,
    /// Write each file under another name, and rename it
    #[arg(long)]
    rename: bool,
    /// Empty files to make in the directory first
    #[arg(long, default_value_t = 0)]
    entries: usize,
}

impl Args {
    fn mounts(&self) -> usize {
        self.mounts.into()
    }

    fn active(&self) -> usize {
        self.active.map_or(self.mounts().saturating_sub(self.listers).max(1), usize::from)
    }

    fn appends(&self) -> bool {
        matches!(self.load, Load::Append | Load::Hold | Load::Render)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let needed = args.active().saturating_add(args.listers);
    ensure!(needed <= args.mounts(), "--active and --listers need --mounts {needed} or more");
    ensure!(!(args.rename && args.appends()), "--rename is for `create` and `exclusive`");
    let cluster = Cluster::open(&args.dir)?;
    let before = cpu::Times::of(&cluster);
    ensure!(before.has_nodes(), "no node is running; `baton dev up` starts them");
    baton_os::raise_file_limit();
    let authority = Arc::new(Authority::load(&cluster.authority_dir())?);
    let (reports, finished) = mpsc::channel();
    let crowd = Arc::new(Crowd::new(args, &cluster, reports));
    for first in 0..crowd.args.threads.get().min(crowd.args.mounts()) {
        let (crowd, authority) = (crowd.clone(), authority.clone());
        let play = move || crowd.report(play_mounts(&crowd, &authority, first));
        thread::Builder::new().name("crowd".into()).spawn(play)?;
    }
    let await_all = |what: &str| {
        (0..crowd.args.mounts()).try_for_each(|_| match finished.recv_timeout(STUCK_AFTER) {
            Ok(outcome) => outcome.with_context(|| format!("a mount could not {what}")),
            Err(_) => bail!("the mounts did not {what}; see `baton status`"),
        })
    };

    await_all("join and set up")?;
    crowd.enter(Phase::Warming);
    thread::sleep(crowd.args.warmup);
    let (before, began) = (cpu::Times::of(&cluster), Instant::now());
    crowd.enter(Phase::Measuring);
    thread::sleep(crowd.args.seconds);
    crowd.enter(Phase::Stopping);
    let (took, spent) = (began.elapsed(), cpu::Times::of(&cluster).since(&before));
    await_all("do its tasks")?;
    crowd.enter(Phase::Auditing);
    await_all("find what was saved")?;
    crowd.enter(Phase::Leaving);
    await_all("leave")?;

    let mut tally = crowd.take_tally();
    ensure!(!tally.times.is_empty(), "no task ended in the measured time");
    tally.times.sort();
    let tasks = tally.times.len() as f64;
    let ms = |share: f64| tally.times[(tasks * share) as usize].as_secs_f64() * 1e3;
    println!(
        "{:.0} tasks/s, p50 {:.1} ms, p99 {:.1} ms, {:.2} requests each",
        tasks / took.as_secs_f64(),
        ms(0.5),
        ms(0.99),
        tally.requests as f64 / tasks,
    );
    println!("{}", spent.describe(tasks, took));
    if let Some((time, names)) = tally.slowest_listing {
        println!("slowest listing: {:.2} s for {names} names", time.as_secs_f64());
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs one thread's share of the mounts until the process ends.
fn play_mounts(crowd: &Arc<Crowd>, authority: &Authority, first: usize) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        for index in (first..crowd.args.mounts()).step_by(crowd.args.threads.get()) {
            Mount::start(crowd.clone(), authority, index)?;
        }
        std::future::pending().await
    })
}
