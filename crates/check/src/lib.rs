//! `baton check`: a black-box test of the promises in `docs/checker.md`.
//!
//! It was written from the promises alone, and shares no code with the file system. Three parts meet
//! only through [`history`] files: [`record`] runs programs on one mount and writes down what they
//! send and get back, the [`nemesis`] makes nodes fail meanwhile, and [`verify`] judges the record.

pub mod clock;
pub mod content;
pub mod episode;
pub mod history;
pub mod linearize;
pub mod nemesis;
pub mod op;
pub mod record;
pub mod verify;

use std::process::ExitCode;

const AFTER_HELP: &str = "\
Examples:
  baton check run kill-two /tmp/trial
  baton check run random /tmp/soak --rounds 15
  baton check verify /tmp/trial/history

Exit status: 0 every promise was kept, 1 one was not (or the check could not run).";

/// Check the file system's promises against what programs see while nodes fail.
#[derive(clap::Args, Debug)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand, Debug)]
enum Command {
    /// Start a local cluster, put it under load, make nodes fail, and check the record.
    Run(nemesis::Args),
    /// Run test programs on one mount, and write down every call and its answer.
    Record(record::Args),
    /// Check recorded histories against the promises.
    Verify(verify::Args),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let kept = match args.command {
        Command::Run(args) => nemesis::run(&args)?,
        Command::Record(args) => record::run(&args).map(|()| true)?,
        Command::Verify(args) => verify::run(&args)?,
    };
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
