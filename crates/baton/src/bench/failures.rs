//! `baton bench failures`: what each fault costs the programs on healthy nodes.
//!
//! Each row gets a fresh `baton dev` cluster. Several of the POSIX workloads run on it side by side, each in a process of
//! its own, and check every answer. The victims do their share of the work, but their waits do not count.

mod fault;

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Deserialize;

use self::fault::Fault;
use crate::dev::Cluster;

/// Each workload, its tasks a second, and its other options.
const WORKLOADS: [(&str, u32, &[&str]); 4] =
    [("shot", 4, &["--fsync"]), ("append", 8, &[]), ("locks", 8, &[]), ("publish", 16, &[])];
/// The cluster has this long to react, before the third figure of each cell.
const SETTLES_WITHIN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(after_help = "\
It needs root, nftables and 10 GB of disk. Each cell has the p99, the longest task, and the longest of those that were due
5 s or more after the fault, in seconds. It exits with 1 after a wrong answer.

Examples:
  baton bench failures /tmp/failures
  baton bench failures /tmp/failures none starved --binary ./baton-0.3.1")]
pub struct Args {
    /// A new directory for the clusters. That of a row with a wrong answer or a failed call is left in it
    dir: PathBuf,
    /// The rows [default: all]
    faults: Vec<Fault>,
    /// How long each fault lasts
    #[arg(long, default_value = "30", value_parser = baton_durations::seconds)]
    seconds: Duration,
    /// Run the nodes with this program [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    ensure!(rustix::process::geteuid().is_root(), "this needs root");
    fs::create_dir(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    let binary = args.binary.clone().map_or_else(env::current_exe, Ok)?;
    let names = WORKLOADS.map(|(name, ..)| name).join(" | ");
    println!("| Fault | {names} | Failed | Wrong |\n{}|", "|---".repeat(WORKLOADS.len() + 3));
    let mut is_right = true;
    for &fault in if args.faults.is_empty() { Fault::value_variants() } else { &args.faults } {
        let name = fault.to_possible_value().expect("none is hidden").get_name().to_owned();
        let dir = args.dir.join(&name);
        let reports = Farm::up(&binary, &dir, fault)
            .and_then(|farm| measure(&farm, fault, args.seconds))
            .with_context(|| format!("cannot measure `{name}`; see {}", dir.display()))?;
        let cells = Vec::from_iter(reports.iter().map(|(report, lead)| report.cell(*lead)));
        let failed: u64 = reports.iter().map(|(it, _)| it.errors).sum();
        let wrong: u64 = reports.iter().map(|(it, _)| it.wrong).sum();
        println!("| {name} | {} | {failed} | {wrong} |", cells.join(" | "));
        is_right &= wrong == 0;
        if wrong + failed == 0 {
            fs::remove_dir_all(&dir)?;
        }
    }
    let _unless_a_cluster_was_left = fs::remove_dir(&args.dir);
    Ok(if is_right { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Gives each workload's report, and how long it had been measuring when the fault came.
fn measure(farm: &Farm, fault: Fault, lasting: Duration) -> Result<Vec<(Report, Duration)>> {
    let victims = fault.victims(farm)?;
    let start =
        |workload| Load::start(farm, workload, if fault.spares_victims() { &[] } else { &victims });
    let mut loads = WORKLOADS.into_iter().map(start).collect::<Result<Vec<_>>>()?;
    while loads.iter().any(|it| it.measuring_since.is_none()) {
        thread::sleep(POLL);
        loads.iter_mut().try_for_each(Load::look)?;
    }
    let began = Instant::now();
    fault.inflict(farm, &victims, began + lasting)?;
    loads.iter().try_for_each(|it| fs::remove_file(&it.marker))?;
    fault.lift(farm, &victims)?;
    let finish =
        |mut load: Load| Ok((load.finish()?, began - load.measuring_since.unwrap_or(began)));
    loads.into_iter().map(finish).collect()
}

/// A cluster that is stopped when this is dropped.
struct Farm<'a> {
    binary: &'a Path,
    dir: &'a Path,
}

impl<'a> Farm<'a> {
    fn up(binary: &'a Path, dir: &'a Path, fault: Fault) -> Result<Self> {
        let farm = Self { binary, dir };
        farm.dev("up", fault.layout())?;
        Ok(farm)
    }

    fn cluster(&self) -> Result<Cluster> {
        Cluster::open(self.dir)
    }

    fn dev(&self, verb: &str, rest: impl IntoIterator<Item: ToString>) -> Result<Vec<u8>> {
        self.run(&["dev", verb], rest)
    }

    /// Runs `baton WORDS DIR REST`, and gives what it prints.
    fn run(&self, words: &[&str], rest: impl IntoIterator<Item: ToString>) -> Result<Vec<u8>> {
        let mut command = Command::new(self.binary);
        command.args(words).arg(self.dir).args(rest.into_iter().map(|it| it.to_string()));
        // As the service does.
        let output = command.env("BATON_SURVIVE_CRASHES", "true").output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`baton {}` failed: {}", words.join(" "), said.trim());
        Ok(output.stdout)
    }
}

impl Drop for Farm<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.dev("down", [""; 0]) {
            eprintln!("baton: {error:#}");
        }
    }
}

/// One workload, which is killed when this is dropped.
struct Load {
    name: &'static str,
    process: Child,
    /// It measures while this exists.
    marker: PathBuf,
    measuring_since: Option<Instant>,
}

impl Load {
    fn start(
        farm: &Farm,
        (name, rate, options): (&'static str, u32, &[&str]),
        victims: &[usize],
    ) -> Result<Self> {
        let (cluster, marker) = (farm.cluster()?, farm.dir.join(format!("{name}.measuring")));
        let mounts = cluster.nodes().take(fault::MOUNTS).map(|node| cluster.mountpoint(node));
        let mut command = Command::new(env::current_exe()?);
        command.args([
            "bench",
            name,
            "--json",
            "--keep",
            "--scale=0.05",
            "--warmup=6",
            "--seconds=3600",
        ]);
        command.args(options).arg(format!("--rate={rate}")).arg("--while-exists").arg(&marker);
        command.args(
            victims.iter().filter(|it| **it < fault::MOUNTS).map(|it| format!("--victim={it}")),
        );
        let log = fs::File::create(farm.dir.join(format!("{name}.log")))?;
        let process = command.args(mounts).stdout(Stdio::piped()).stderr(log).spawn()?;
        Ok(Self { name, process, marker, measuring_since: None })
    }

    fn look(&mut self) -> Result<()> {
        ensure!(self.process.try_wait()?.is_none(), "`{}` ended before the fault", self.name);
        self.measuring_since =
            self.measuring_since.or_else(|| self.marker.exists().then(Instant::now));
        Ok(())
    }

    fn finish(&mut self) -> Result<Report> {
        let output = self.process.stdout.take().expect("it is finished once");
        serde_json::from_reader(output).with_context(|| format!("`{}` gave no report", self.name))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        // One that is stuck on a mount ends only with the cluster, so it is not waited for.
        let _it_may_have_ended = self.process.kill();
    }
}

#[derive(Deserialize)]
struct Report {
    p99_ms: f64,
    max_ms: f64,
    errors: u64,
    wrong: u64,
    timeline: Vec<Second>,
}

#[derive(Deserialize)]
struct Second {
    max_ms: f64,
}

impl Report {
    fn cell(&self, lead: Duration) -> String {
        let later =
            self.timeline.iter().skip((lead + SETTLES_WITHIN).as_secs_f64().ceil() as usize);
        let later = later.map(|it| it.max_ms).fold(0.0, f64::max);
        [self.p99_ms, self.max_ms, later].map(|it| format!("{:.2}", it / 1000.0)).join(" / ")
    }
}
