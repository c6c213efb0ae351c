//! The recorder: one process for each mount, whose threads are small programs that note every call.
//!
//! Programs judge nothing. They only provoke, and after a failed call they start afresh, so a recorder
//! outlives its node's crashes and remounts. It starts no child, which would block on a paused mount
//! while closing the descriptors that it inherited.

mod attributes;
mod claims;
mod crowds;
mod files;
mod hoard;
pub mod letting_go;
mod listings;
mod locks;
mod logs;
mod mapping;
mod names;
pub mod saves;
mod site;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::clock::Clock;
use crate::history::{Header, Line, Writer};
use site::{Recorder, Site, Step};

/// Longer than any call may wait.
const GRACE: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_millis(50);

#[derive(clap::Args, Clone, Debug)]
#[group(id = "record")]
pub struct Args {
    /// A directory on the mount, new for this check and the same one on every node.
    pub dir: PathBuf,
    /// A local directory for the history file.
    #[arg(long)]
    pub history: PathBuf,
    /// Which recorder this is, counting from 0.
    #[arg(long)]
    pub node: u32,
    /// How many recorders there are.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub nodes: u32,
    #[arg(long, value_enum, default_value = "mix")]
    pub job: Job,
    /// Stop after this long.
    #[arg(long, default_value_t = 60, value_parser = baton_durations::whole_seconds)]
    pub seconds: u32,
    /// Create this local file once the job is under way, and stop early if it is removed.
    #[arg(long, value_name = "FILE")]
    pub while_exists: Option<PathBuf>,
    /// For separate machines: how far this one's clock may be from the true time, in milliseconds.
    /// Without it, all recorders must be on one machine.
    #[arg(long, value_name = "MS", value_parser = baton_durations::whole_milliseconds)]
    pub clock_error: Option<u32>,
    /// Which share of the files this hoard or raid takes, counting from 0.
    #[arg(long, default_value_t = 0)]
    pub part: u32,
    /// How many shares there are.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub parts: u32,
    /// The programs' choices follow from this and the node.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Job {
    /// Names, locks, rewrites, appends and new files, all at once.
    Mix,
    /// Read everything back. Run it on every node, after all other jobs have ended.
    Audit,
    /// Succeed if this mount can save a file now.
    Probe,
    /// Keep 20,000 files open and dirty until stopped, then close them.
    Hoard,
    /// Rewrite those files.
    Raid,
}

/// One thread's work. It returns when it is done for now, or when a call has failed.
type Program = Box<dyn Fn(&mut Site) -> Step + Send>;

fn program(work: impl Fn(&mut Site) -> Step + Send + 'static) -> Program {
    Box::new(work)
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(args.node < args.nodes, "--node must be less than --nodes");
    if args.job == Job::Mix {
        make_root(&args.dir)?;
    }
    let clock = args
        .clock_error
        .map_or(Clock::Shared, |ms| Clock::Wall { error: u64::from(ms) * 1_000_000 });
    let writer =
        Writer::create(&args.history, &format!("node{}-{:?}", args.node, args.job).to_lowercase())?;
    writer.write(&Line::Header(Header {
        node: args.node,
        clock,
        audit: args.job == Job::Audit,
    }))?;
    let recorder = Arc::new(Recorder::new(args.clone(), clock, writer));
    match args.job {
        Job::Mix => mix(&recorder),
        Job::Audit => once(
            &recorder,
            [
                names::audit,
                attributes::audit,
                listings::audit,
                locks::audit,
                files::audit,
                logs::audit,
                saves::audit,
                claims::audit,
                crowds::audit,
                hoard::audit,
            ],
        ),
        Job::Probe => once(&recorder, [saves::probe]),
        Job::Hoard => once(&recorder, [hoard::hold]),
        Job::Raid => once(&recorder, [hoard::raid]),
    }
}

/// Never makes the parent, which on a node that is not mounted would be a local directory.
fn make_root(dir: &Path) -> anyhow::Result<()> {
    match fs::create_dir(dir) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => {
            Err(error).context(format!("creating {}", dir.display()))
        }
        _ => Ok(()),
    }
}

fn once<const N: usize>(
    recorder: &Recorder,
    programs: [fn(&mut Site) -> Step; N],
) -> anyhow::Result<()> {
    let run =
        |program: fn(&mut Site) -> Step| program(&mut Site::open(recorder, recorder.args.seed)?);
    let results = thread::scope(|scope| {
        programs
            .map(|program| scope.spawn(move || run(program)))
            .map(|thread| thread.join().expect("a bug in a program"))
    });
    results
        .into_iter()
        .collect::<Step>()
        .with_context(|| format!("in {}", recorder.args.dir.display()))
}

fn mix(recorder: &Arc<Recorder>) -> anyhow::Result<()> {
    once(
        recorder,
        [
            attributes::prepare,
            listings::prepare,
            locks::prepare,
            files::prepare,
            logs::prepare,
            saves::prepare,
            claims::prepare,
            crowds::prepare,
        ],
    )?;
    let programs = [
        names::programs(),
        attributes::programs(),
        listings::programs(),
        locks::programs(),
        files::programs(),
        logs::programs(),
        saves::programs(),
        claims::programs(),
        crowds::programs(),
    ];
    let mut seeds =
        fastrand::Rng::with_seed(recorder.args.seed ^ u64::from(recorder.args.node) << 32);
    let start = |program| {
        let (recorder, seeds) = (recorder.clone(), seeds.fork());
        thread::spawn(move || repeat(&recorder, &program, seeds))
    };
    let threads: Vec<_> = programs.into_iter().flatten().map(start).collect();
    recorder.announce()?;
    while recorder.wanted() {
        thread::sleep(TICK);
        recorder.args.while_exists.as_deref().map_or(Ok(()), letting_go::answer_if_done)?;
    }
    recorder.stopping.store(true, SeqCst);
    finish(threads)
}

fn repeat(recorder: &Recorder, program: &Program, mut seeds: fastrand::Rng) {
    while !recorder.stopping.load(SeqCst) {
        if Site::open(recorder, seeds.u64(..)).and_then(|mut site| program(&mut site)).is_err() {
            thread::sleep(4 * TICK);
        }
    }
}

fn finish(threads: Vec<JoinHandle<()>>) -> anyhow::Result<()> {
    let deadline = Instant::now() + GRACE;
    for thread in threads {
        while !thread.is_finished() {
            ensure!(Instant::now() < deadline, "a call is still hanging {GRACE:?} after the end");
            thread::sleep(TICK);
        }
        ensure!(thread.join().is_ok(), "a program panicked");
    }
    Ok(())
}
