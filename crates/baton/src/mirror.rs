//! `baton mirror`: its arguments, what it prints, and the pauses between its passes.

mod restore;

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_host::{Either, race};
use baton_mirror::{Destination, Faults, Link, Mirror, Passed, Progress, Source, Transport};
use baton_snapshot::Reader;
use baton_wire::{fs::Name, printable};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    admin::{Admin, Target},
    paths, snapshot, typed,
};

const SHOW_EVERY: Duration = Duration::from_millis(200);
/// Where there is no terminal.
const LOG_EVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "\
The copy is DEST/tree. DEST must be empty or missing at first. Run it as root on a storage node.
Another machine needs only ssh and this program. A pass that is cut short goes on where it was.

Exit status: 0 if the copy has all of a snapshot that was taken after the command began, or all
was restored; otherwise 1.

Examples:
  baton mirror /mnt/farm vault:/backup/farm --every 5m --limit 50M
  baton mirror /mnt/farm/show /mnt/usb/show
  baton mirror /mnt/farm vault:/backup/farm --restore-lost")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A directory on a mount, or its path from the tree's root
    path: PathBuf,
    /// A directory on this machine, or [USER@]HOST:DIR
    #[arg(value_name = "DEST")]
    destination: OsString,
    /// Go on, and begin a pass this often, also after one has failed
    #[arg(long, value_name = "TIME", value_parser = baton_durations::time)]
    every: Option<Duration>,
    /// Send at most this much a second, such as 50M; a bare number is in MiB
    #[arg(long, value_name = "RATE", value_parser = typed::mib_per_second)]
    limit: Option<u64>,
    /// First look at every file of the copy, and send again what has been changed or removed there
    #[arg(long)]
    check: bool,
    /// Start a mirror in an empty DEST, although there has been one in that place
    #[arg(long)]
    new: bool,
    /// Mirror nothing, but bring back from DEST what `baton fsck` lists as lost or removed
    #[arg(long, conflicts_with_all = ["every", "check", "new", "restore_all"])]
    restore_lost: bool,
    /// Mirror nothing, but bring all of DEST back into PATH, which must be empty
    #[arg(long, conflicts_with_all = ["every", "check", "new"])]
    restore_all: bool,
    /// The command that reaches HOST, with its options
    #[arg(
        long,
        value_name = "COMMAND",
        env = "BATON_SSH",
        default_value = "ssh -o ServerAliveInterval=30"
    )]
    ssh: String,
    /// Where this program is on HOST
    #[arg(long, value_name = "COMMAND", default_value = "baton")]
    remote_baton: String,
}

#[derive(clap::Args)]
pub struct ReceiveArgs {
    /// Refuse any destination that is not at or below this directory
    within: Option<PathBuf>,
}

pub fn receive(args: &ReceiveArgs) -> Result<ExitCode> {
    // The standard streams would look for the ends of lines.
    let [from, to] = [io::stdin().as_fd(), io::stdout().as_fd()].map(|it| it.try_clone_to_owned());
    baton_mirror::receive(File::from(from?), File::from(to?), args.within.as_deref())?;
    Ok(ExitCode::SUCCESS)
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let destination = Destination::parse(&args.destination)?;
    let path = &destination.path;
    typed::check_path(path, path).map_err(anyhow::Error::msg)?;
    ensure!(args.every.is_none_or(|it| it >= Duration::from_secs(1)), "--every is at least 1s");
    let (ssh, remote_baton) = (args.ssh.clone(), args.remote_baton.clone());
    let transport = Transport { destination, ssh, remote_baton, limit: args.limit };
    let (path, there) = (typed::shown(&args.path), args.destination.display());
    if args.restore_lost || args.restore_all {
        let restored = restore::run(args, &transport);
        return restored.with_context(|| format!("cannot restore {path} from {there}"));
    }
    let failure = || format!("cannot mirror {path} to {there}");
    let (mount, way) = paths::locate(&args.path, true).with_context(failure)?;
    let is_inside = transport.destination.host.is_none()
        && mount.is_some()
        && paths::leads_into(&transport.destination.path, &args.path);
    ensure!(!is_inside, "{}: the destination is inside that directory", failure());
    let source = source(&args.target, &way)?;
    args.target.run(async |admin| {
        let (reader, mut is_first) = (snapshot::reader(&admin).await?, true);
        loop {
            let start = Instant::now();
            let passed = pass((&admin, &reader), args, &transport, (&source, &way), is_first).await;
            is_first &= passed.is_err();
            let passed = passed.with_context(failure);
            let Some(every) = args.every else { return passed };
            if let Err(error) = passed {
                eprintln!("baton: {error:#}");
            }
            admin.rpc.host().sleep(every.saturating_sub(start.elapsed())).await;
        }
    })
}

fn source(target: &Target, way: &[Name]) -> Result<Source> {
    let (_, credentials) = target.operators_credentials()?;
    let authority = String::from_iter(credentials.authority.split_whitespace());
    let path = Vec::from_iter(way.iter().map(|it| printable(&it.0))).join("/");
    Ok(Source {
        cluster: format!("{:032x}", xxh3_128(authority.as_bytes())),
        path: format!("/{path}"),
    })
}

/// `--new` and `--check` hold until a pass has been finished.
async fn pass(
    (admin, reader): (&Admin, &Reader),
    args: &Args,
    transport: &Transport,
    (source, way): (&Source, &[Name]),
    is_first: bool,
) -> Result<ExitCode> {
    let (start, progress) = (Instant::now(), Progress::default());
    let (link, host) = (Link::connect(transport)?, admin.rpc.host());
    if link.source.is_none() {
        // Or a slip in the path would make DEST the mirror of nothing.
        admin.accountant().find_directory(way).await?;
    }
    let (rpc, council, source) = (&admin.rpc, &admin.council, source.clone());
    let mirror = Mirror { rpc, council, reader, source, way, progress: &progress };
    let mut meter = Meter::new();
    let show = async {
        loop {
            host.sleep(SHOW_EVERY).await;
            let (done, found) = (HumanCount(progress.done.get()), HumanCount(progress.found.get()));
            let sent = progress.bytes.get();
            meter.show(
                &format!("{}: {done} of {found} files and directories", progress.stage.get()),
                sent,
            );
        }
    };
    let passed = match race(
        mirror.update(&link, args.new && is_first, args.check && is_first),
        show,
    )
    .await
    {
        Either::Left(passed) | Either::Right(passed) => passed,
    };
    drop(meter);
    let Passed { time, faults, kept, undressed } = passed?;
    let there = Path::new(&args.destination);
    println!(
        "{} has the tree as of {time}{} (files and directories compared: {}; data sent: {}; {:.1} s).",
        there.join("tree").display(),
        if faults.count > 0 { ", but not all of it" } else { "" },
        HumanCount(progress.done.get()),
        HumanBytes(progress.bytes.get()),
        start.elapsed().as_secs_f64()
    );
    for (count, place) in kept {
        println!(
            "Put {count} aside in {}: the tree may have lost them, or the mirror did not make \
             them. Delete that when you have what you need.",
            there.join(place).display()
        );
    }
    if undressed > 0 {
        println!(
            "The destination did not take the owners or attributes of {undressed}. The mirror's \
             index has them, and a restore brings them back."
        );
    }
    Ok(report(&faults, "Where the copy had an earlier version, it still has that"))
}

fn report(faults: &Faults, advice: &str) -> ExitCode {
    if faults.count == 0 {
        return ExitCode::SUCCESS;
    }
    faults.first.iter().for_each(|fault| eprintln!("baton: {fault}"));
    eprintln!("baton: could not copy {}. {advice}.", faults.count);
    ExitCode::FAILURE
}

/// A line that is kept up to date on a terminal, and is otherwise logged now and then.
struct Meter {
    bar: ProgressBar,
    logged: Instant,
}

impl Meter {
    fn new() -> Self {
        Self { bar: ProgressBar::new_spinner(), logged: Instant::now() }
    }

    fn show(&mut self, what: &str, bytes: u64) {
        let rate = HumanBytes((bytes as f64 / self.bar.elapsed().as_secs_f64()) as u64);
        let line = format!("{what}, {} at {rate}/s", HumanBytes(bytes));
        if self.bar.is_hidden() && self.logged.elapsed() >= LOG_EVERY {
            eprintln!("{line}");
            self.logged = Instant::now();
        }
        self.bar.set_message(line);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
