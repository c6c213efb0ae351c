//! `baton bench`: workloads for any set of mounts of one tree, with every answer checked.
//!
//! This crate makes POSIX calls and knows nothing of the file system under it, so the same command
//! measures BatonFS, its peers and a local directory. A [`workload`] says what one task is, the
//! [`driver`] decides when tasks start, and the [`report`] turns their times into figures. The
//! [`crew`] joins the processes of a run that spans machines.

mod args;
mod content;
mod cpu;
mod crew;
mod driver;
mod farm;
mod flaw;
mod mapping;
mod phases;
mod probe;
mod progress;
mod report;
mod stalls;
mod trigger;
mod user;
mod waits;
mod workload;
mod zipf;

use std::fs::File;
use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;

pub use args::Args;
pub use report::Report;

use farm::Farm;
use probe::Probe;
use report::Results;
use trigger::Trigger;

/// Runs the benchmark and prints its report.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = measure(&args)?;
    if args.machine != 0 {
        return Ok(report.exit_code());
    }
    let line = serde_json::to_string(&report)? + "\n";
    print!("{}", if args.json { line.clone() } else { report.to_string() });
    if let Some(path) = &args.save {
        let file = File::options().create(true).append(true).open(path);
        file.and_then(|mut file| file.write_all(line.as_bytes()))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(report.exit_code())
}

/// Sets up, runs, checks and tidies one benchmark. Machine 0's report covers all the machines.
pub fn measure(args: &Args) -> anyhow::Result<Report> {
    workload::check_options(args)?;
    let trigger = args.fault.as_deref().map(Trigger::arm_aloud).transpose()?;
    let probe = args.probe.as_deref().map(|it| Probe::arm(it, args.machine)).transpose()?;
    let args = &Args { user: user::choose(args)?, ..args.clone() };
    cpu::Reading::of(args.pid_dir.as_deref())?;
    let umask = args.user.map(|_| rustix::process::umask(rustix::fs::Mode::empty()));
    let farm = Arc::new(Farm::create(args)?);
    let workload = workload::prepare(args, &farm)?;
    farm.end_set_up();
    let timings = driver::drive(args, &farm, &workload, trigger, probe)?;
    umask.map(rustix::process::umask);
    workload.audit(&farm);
    let results = farm.crew.gather(Results::new(args, &farm, timings, workload.notes()))?;
    let report = Report::new(args, &farm, results);
    if args.machine == 0 && !args.keep && args.dir.is_none() {
        farm.tidy();
    }
    Ok(report)
}
