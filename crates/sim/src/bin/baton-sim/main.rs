//! Replays a seed, soaks many, or shows that the checks catch deliberate defects.

mod sabotage;
mod soak;

use std::process::ExitCode;

use baton_sim::Plan;
use clap::Parser;

/// A fifth of a soak went to the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole BatonFS clusters under simulated faults, and checks every answer
#[derive(Parser)]
#[command(name = "baton-sim")]
enum Command {
    /// Run one seed, with logs
    Replay {
        seed: u64,
        /// What to log; `info,baton_sim=debug` adds every system call
        #[arg(long, default_value = "info")]
        log: String,
    },
    /// Run many seeds on many cores, and list those that fail
    Soak(soak::Args),
    /// Build with each safeguard removed in turn, and show that some seed catches it
    Sabotage(sabotage::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Replay { seed, log } => replay(seed, &log),
        Command::Soak(args) => soak::run(&args),
        Command::Sabotage(args) => sabotage::run(&args)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay(seed: u64, log: &str) -> bool {
    baton_world::show_logs(log);
    let plan = Plan::new(seed);
    println!("{plan:?}");
    let report = baton_sim::run(&plan);
    report.violations.iter().for_each(|violation| println!("{violation}"));
    println!(
        "seed {seed} {}: {} calls and {} faults in {:.1?} of virtual time, trace {:016x}",
        if report.violations.is_empty() { "passed" } else { "FAILED" },
        report.calls,
        report.faults,
        report.virtual_time,
        report.trace
    );
    report.violations.is_empty()
}
