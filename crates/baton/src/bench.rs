//! `baton bench`: the workloads that make POSIX calls, `failures`, which runs some of those beside each fault, and
//! `crowd`, which speaks a mount's protocol instead.

mod crowd;
mod failures;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(disable_help_subcommand = true)]
#[group(skip)]
pub struct Args {
    #[command(subcommand)]
    other: Option<Other>,
    #[command(flatten)]
    posix: Option<baton_bench::Args>,
}

#[derive(clap::Subcommand)]
enum Other {
    /// Load one leader of a `baton dev` cluster as hundreds of mounts would
    Crowd(crowd::Args),
    /// Show what each kind of fault costs the programs on healthy nodes
    Failures(failures::Args),
}

pub fn run(args: Args) -> Result<ExitCode> {
    match (args.other, args.posix) {
        (Some(Other::Crowd(args)), _) => crowd::run(args),
        (Some(Other::Failures(args)), _) => failures::run(&args),
        (None, posix) => baton_bench::run(posix.expect("without a subcommand they are required")),
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, Command};

    #[test]
    fn no_subcommand_hides_a_workload() {
        let bench = super::Args::augment_args(Command::new("bench"));
        let workloads = bench.get_positionals().next().unwrap().get_possible_values();
        assert!(workloads.iter().any(|workload| workload.get_name() == "faults"));
        for name in workloads.iter().flat_map(|workload| workload.get_name_and_aliases()) {
            assert!(bench.find_subcommand(name).is_none(), "{name}");
        }
    }
}
