//! The command line.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use baton_durations::seconds;

use crate::workload::Kind;

const AFTER_HELP: &str = "\
Examples:
  baton bench render --quick /tmp/farm/mnt/*
  baton bench shot --fsync --rate 4 --warmup 10 --seconds 30 /tmp/farm/mnt/*
  baton bench shot --fsync --rate 4 --seconds 65 --victim 3 \\
      --fault 'baton dev kill /tmp/farm 3' --fault-at 5 /tmp/farm/mnt/*
  baton bench shot --rate 90 --meet render01:7450 --machine 17 --machines 400 /mnt/baton

Exit status: 0 clean, 1 a wrong answer (or it could not run), 3 failed calls only.";

/// Measure any file system with a render farm's work, checking every answer.
#[derive(clap::Args, Clone, Debug)]
#[command(after_help = AFTER_HELP, args_override_self = true)]
pub struct Args {
    /// What one task is.
    pub workload: Kind,
    /// The same tree, as each node sees it.
    #[arg(required = true)]
    pub mounts: Vec<PathBuf>,
    /// Threads on each mount.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: u16,
    /// Seconds to measure [default: 10, or 3 with --quick; up to 3600 for tiles, read and write].
    #[arg(long, value_parser = seconds)]
    pub seconds: Option<Duration>,
    /// Seconds to run before measuring [default: 5, or 1 with --quick; 0 for tiles, read and write].
    #[arg(long, value_parser = seconds)]
    pub warmup: Option<Duration>,
    /// Start this many tasks a second in all, and time each from when it was due. Without it, every
    /// thread starts a task as soon as its last one ends.
    #[arg(long, value_parser = positive)]
    pub rate: Option<f64>,
    /// Start no task for this many seconds between the warm-up and the measured time.
    #[arg(long, default_value = "0", value_parser = seconds, requires = "rate")]
    pub idle: Duration,
    /// Set the files up through this further mount, so that the others have never seen them.
    #[arg(long, value_name = "MOUNT")]
    pub set_up_through: Option<PathBuf>,
    /// For `tiles`, `read` and `write`: the size of one call [default: 1024, or 64 for tiles].
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u32).range(1..=1 << 16))]
    pub block_kib: Option<u32>,
    /// For `tiles`, `read` and `write`: open with O_DIRECT.
    #[arg(long)]
    pub direct: bool,
    /// For `textures`, `tiles` and `read`: drop the kernel's pages of each file on opening it, as
    /// if a render had needed the memory.
    #[arg(long)]
    pub evict: bool,
    /// For `write`: hold a flock on the file, as HDF5 does.
    #[arg(long)]
    pub flock: bool,
    /// For `write`: keep an unrelated file mapped for writing on each mount.
    #[arg(long)]
    pub beside_mapping: bool,
    // This makes a comparison fair, and gains no speed. It is off because BatonFS's `close` is
    // durable already; what the extra call costs there was not measured by itself. Turn it on to
    // compare with another file system, as journal/measurements/baseline.md and docs/benchmarks.md do.
    /// Call fsync before closing a written file, for systems whose close is not durable.
    #[arg(long)]
    pub fsync: bool,
    // This measures for 3 s after 1, instead of 10 after 5. It is off because so short a run on so
    // few files is no basis for a published figure; how far the two differ was not measured. Turn
    // it on for a first look, or for a load beside something else (journal/decisions/testing/real-power-cuts.md).
    /// A short run on a twentieth of the files, for a first look.
    #[arg(long)]
    pub quick: bool,
    /// Multiply the number of files to set up by this [default: 1, or 0.05 with --quick].
    #[arg(long, value_parser = positive)]
    pub scale: Option<f64>,
    /// For `cold`: the files in each directory. It makes a million in all, times --scale.
    #[arg(long, default_value = "1000", value_name = "FILES")]
    pub per_dir: NonZeroUsize,
    /// Run the tasks as the user and group of this number, on files that root has set up for all to write.
    /// With 0 they run as the files' owner [default for root: 65534, if that user can reach the mounts].
    #[arg(long, value_name = "UID", value_parser = clap::value_parser!(u32).range(0..u32::MAX.into()))]
    pub user: Option<u32>,
    /// Report the CPU time of the processes that DIR/*.pid name, for the warm-up and the measured time apart.
    #[arg(long, value_name = "DIR")]
    pub pid_dir: Option<PathBuf>,
    /// All content and all choices follow from this.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// A mount (counted from 0 on this machine) that will be made to fail. It does its share of the work and may not
    /// give a wrong answer, but its errors and waits are left out of the figures.
    #[arg(long = "victim", value_name = "MOUNT")]
    pub victims: Vec<usize>,
    /// A shell command to run during the measured time. Figures for the time after it are added.
    #[arg(long, value_name = "COMMAND")]
    pub fault: Option<String>,
    /// Seconds into the measured time at which to run --fault.
    #[arg(long, default_value = "2", value_parser = seconds, requires = "fault")]
    pub fault_at: Duration,
    /// Add figures for the minute that begins this many seconds into the measured time.
    #[arg(long = "mark", value_name = "SECONDS", value_parser = seconds)]
    pub marks: Vec<Duration>,
    /// A shell command that prints lines of `NODE NAME NUMBER`. It runs as the measured time starts
    /// and ends, and each name's growth is reported (or its last value, if it ends in `_now`).
    /// So are the longest waits in lines of `NODE waited MS UNIX_TIME_OF_END INODE WHAT...`.
    #[arg(long, value_name = "COMMAND")]
    pub probe: Option<String>,
    /// For a run on several machines: where machine 0 waits for the others, as HOST:PORT. Give all
    /// the same options but for --machine, --victim and --fault. Machine 0 prints the report.
    #[arg(long, value_name = "ADDRESS", requires = "machines")]
    pub meet: Option<String>,
    /// Which machine this is, counted from 0.
    #[arg(long, default_value_t = 0, requires = "meet")]
    pub machine: usize,
    /// How many machines take part.
    #[arg(long, default_value_t = 1, requires = "meet")]
    pub machines: usize,
    /// Work in this directory of the mounts, and leave it. `cold`, `tiles` and `read` add only the files that it lacks.
    #[arg(long, value_name = "NAME")]
    pub dir: Option<String>,
    /// Create this local file when measuring starts, and stop measuring early if it is removed.
    #[arg(long, value_name = "FILE")]
    pub while_exists: Option<PathBuf>,
    /// Leave the run's directory on the mounts.
    #[arg(long)]
    pub keep: bool,
    /// Print one line of JSON instead of the summary.
    #[arg(long)]
    pub json: bool,
    /// Append that line to a file as well.
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
}

impl Args {
    pub(crate) fn measured(&self) -> Duration {
        let usual = if self.quick { 3 } else { 10 };
        self.seconds.unwrap_or(Duration::from_secs(if self.workload.is_one_pass() {
            3600
        } else {
            usual
        }))
    }

    pub(crate) fn warming(&self) -> Duration {
        let usual = Duration::from_secs(if self.quick { 1 } else { 5 });
        self.warmup.unwrap_or(if self.workload.is_one_pass() { Duration::ZERO } else { usual })
    }

    pub(crate) fn measured_from(&self) -> Duration {
        self.warming() + self.idle
    }

    /// How many files to make where a full-sized run makes `full`.
    pub(crate) fn scaled(&self, full: usize) -> usize {
        let scale = self.scale.unwrap_or(if self.quick { 0.05 } else { 1.0 });
        (full as f64 * scale).ceil() as usize
    }
}

fn positive(text: &str) -> anyhow::Result<f64> {
    let value: f64 = text.parse()?;
    anyhow::ensure!((1e-4..=1e6).contains(&value), "must be between 0.0001 and 1000000");
    Ok(value)
}
