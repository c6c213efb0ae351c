//! Many seeds on many cores.

use std::{
    cell::Cell,
    num::NonZero,
    panic,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Instant,
};

use baton_sim::Plan;
use indicatif::ProgressBar;

/// The simulated nodes share one stack with the checkers.
const STACK_BYTES: usize = 16 << 20;
/// The most of a failure's description that is listed.
const SUMMARY_CHARS: usize = 200;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Stop after this many have failed
    #[arg(long, default_value_t = 20)]
    failures: u64,
    /// Stop after this many seconds
    #[arg(long)]
    seconds: Option<u64>,
}

#[derive(Default)]
struct Tally {
    started: AtomicU64,
    passed: AtomicU64,
    failed: AtomicU64,
    calls: AtomicU64,
    faults: AtomicU64,
    virtual_seconds: AtomicU64,
}

thread_local! {
    static LAST_PANIC: Cell<String> = Cell::default();
}

/// True if every seed passed.
pub fn run(args: &Args) -> bool {
    panic::set_hook(Box::new(|info| LAST_PANIC.set(info.to_string().replace('\n', " "))));
    let (tally, bar, began) = (Tally::default(), ProgressBar::new(args.seeds), Instant::now());
    let work = || {
        while tally.failed.load(Relaxed) < args.failures
            && args.seconds.is_none_or(|limit| began.elapsed().as_secs() < limit)
            && let index = tally.started.fetch_add(1, Relaxed)
            && index < args.seeds
        {
            let seed = args.from.wrapping_add(index);
            if let Err(why) = tally.try_seed(seed) {
                let why: String =
                    why.chars().take_while(|c| *c != '\n').take(SUMMARY_CHARS).collect();
                bar.suspend(|| println!("seed {seed} ({:?}): {why}", Plan::new(seed).trouble));
            }
            bar.inc(1);
        }
    };
    let jobs = args.jobs.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    thread::scope(|scope| {
        for _ in 0..jobs {
            let builder = thread::Builder::new().stack_size(STACK_BYTES);
            builder.spawn_scoped(scope, work).expect("a thread for each job");
        }
    });
    bar.finish_and_clear();
    let Tally { passed, failed, calls, faults, virtual_seconds, .. } = &tally;
    let (hours, elapsed) = (virtual_seconds.load(Relaxed) as f64 / 3600.0, began.elapsed());
    println!(
        "{passed:?} seeds passed and {failed:?} failed in {elapsed:.0?}: \
         {calls:?} calls, {faults:?} faults, {hours:.1} simulated hours"
    );
    failed.load(Relaxed) == 0
}

impl Tally {
    fn try_seed(&self, seed: u64) -> Result<(), String> {
        let report = panic::catch_unwind(|| baton_sim::run(&Plan::new(seed)));
        let outcome = report.map_err(|_| LAST_PANIC.take()).and_then(|report| {
            self.calls.fetch_add(report.calls as u64, Relaxed);
            self.faults.fetch_add(report.faults as u64, Relaxed);
            self.virtual_seconds.fetch_add(report.virtual_time.as_secs(), Relaxed);
            report.violations.first().map_or(Ok(()), |violation| Err(violation.to_string()))
        });
        if outcome.is_ok() { &self.passed } else { &self.failed }.fetch_add(1, Relaxed);
        outcome
    }
}
