//! `baton bench`: workloads for any set of mounts of one tree, with every answer checked.
//!
//! This crate makes POSIX calls and knows nothing of the file system under it, so the same command
//! measures BatonFS, its peers and a local directory. A [`workload`] says what one task is, the
//! [`driver`] decides when tasks start, and the [`report`] turns their times into figures.

mod args;
mod content;
mod driver;
mod farm;
mod flaw;
mod progress;
mod report;
mod trigger;
mod workload;
mod zipf;

use std::process::ExitCode;
use std::sync::Arc;

pub use args::Args;
pub use report::Report;

use farm::Farm;
use trigger::Trigger;

/// Runs the benchmark and prints its report.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = measure(&args)?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(report.exit_code())
}

/// Sets up, runs, checks and tidies one benchmark.
pub fn measure(args: &Args) -> anyhow::Result<Report> {
    let trigger = args.fault.as_deref().map(Trigger::arm).transpose()?;
    let farm = Arc::new(Farm::create(args)?);
    let workload = workload::prepare(args, &farm)?;
    let timings = driver::drive(args, &farm, &workload, trigger)?;
    workload.audit(&farm);
    let report = Report::new(args, &farm, &timings, workload.notes());
    if !args.keep {
        farm.tidy();
    }
    Ok(report)
}
