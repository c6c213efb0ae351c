//! Shows that the checks can fail, by removing one safeguard at a time.
//!
//! A switch exists only at compile time, so none can reach the shipped binary. Each is off because
//! it breaks a promise, and all that it gains is proof that a check notices: at the last count,
//! seeds caught ten of them within 800 seeds each (journal/decisions/testing/simulator.md). Turn them on only through
//! this command, after a change to the simulator or its checks.

use std::{env, process::Command};

use anyhow::{Context, ensure};
use baton_sim::{ABSENCES, ATTRITIONS, BAD_SYNCS, MISHAPS, OPERATIONS};

/// The simulator has a kernel of its own, so only real mounts can miss the real one's invalidation.
const NEEDS_MOUNTS: &str = "kernel-invalidation";
/// No other seeds have the faults that these guard against.
const NEED_MISHAPS: [&str; 3] = ["needed-disk", "probation", "swap-report"];

const EXPECTED_FAILURES: &str = include_str!("../../../../../expected-failures.txt");

/// Each switch, and what it removes.
const SWITCHES: [(&str, &str); 15] = [
    ("fence", "the check that a change's session has not expired"),
    ("recall", "the recall of read tokens before a change"),
    ("promise", "the keeping of promises to withhold things from a mount"),
    ("duplicates", "the table of requests that have been applied"),
    ("third-sync", "the wait for a chunk's third copy"),
    ("hand-over", "the members' proof of their copies before a former holder drops its own"),
    ("absent-disk", "the keeping of the disks of nodes that an operator goes on without"),
    ("vouch", "the stores' doubts about their copies"),
    (
        "late-commits",
        "the adding of a transaction to the snapshots that were taken while it finished",
    ),
    ("old-pages", "the check that a page of the state file is the last that was written"),
    ("page-cache", "the dropping of cached pages before a file is recovered"),
    (NEED_MISHAPS[0], "the refusal to void a disk that a group or a trio needs"),
    (NEED_MISHAPS[1], "a restarted replica's wait for the silent voters"),
    (NEED_MISHAPS[2], "the silence about a group's voters while they are being swapped"),
    (NEEDS_MOUNTS, "the invalidation of the kernel's caches (this one mounts, so it needs root)"),
];

#[derive(clap::Args)]
pub struct Args {
    /// The switches to try [default: all]
    #[arg(value_parser = SWITCHES.map(|(name, _)| name))]
    switches: Vec<String>,
    /// How many seeds may run before a removal counts as missed
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
}

/// True if every removal was caught.
pub fn run(args: &Args) -> anyhow::Result<bool> {
    let mut all_caught = true;
    for (name, safeguard) in SWITCHES {
        if args.switches.is_empty() || args.switches.iter().any(|chosen| chosen == name) {
            eprintln!("building without {safeguard}");
            let caught =
                if name == NEEDS_MOUNTS { failed_test()? } else { failed_seed(name, args)? };
            all_caught &= caught.is_some();
            println!("{name}: {}", caught.map_or("MISSED".into(), |by| format!("caught by {by}")));
        }
    }
    Ok(all_caught)
}

fn failed_seed(switch: &str, args: &Args) -> anyhow::Result<Option<String>> {
    let mut soak = cargo(switch)?;
    let from = match switch {
        "hand-over" => ABSENCES.start,
        "absent-disk" => OPERATIONS.start,
        "old-pages" | "page-cache" => BAD_SYNCS.start,
        "vouch" => ATTRITIONS.start,
        _ if NEED_MISHAPS.contains(&switch) => MISHAPS.start,
        _ => 0,
    };
    soak.args(["run", "--release", "--", "soak", "--failures=1"])
        .arg(format!("--from={from}"))
        .arg(format!("--seeds={}", args.seeds))
        .args(args.jobs.map(|jobs| format!("--jobs={jobs}")));
    let output = output_of(soak, "seeds passed")?;
    Ok(output.lines().find(|line| line.starts_with("seed ")).map(str::to_owned))
}

fn failed_test() -> anyhow::Result<Option<String>> {
    let mut tests = cargo(NEEDS_MOUNTS)?;
    tests.args(["test", "--release", "--package=baton", "--test=coherence"]);
    // The tests of open bugs fail anyway, and so would catch nothing.
    tests.args(["--", "--exact"]);
    for line in EXPECTED_FAILURES.lines().filter(|line| !line.starts_with('#')) {
        tests.args(line.split_whitespace().nth(2).map(|name| format!("--skip={name}")));
    }
    let output = output_of(tests, "test result:")?;
    let failed = output.lines().filter_map(|line| line.strip_suffix(" ... FAILED"));
    let failed: Vec<_> = failed.collect();
    ensure!(output.contains(" ... ok"), "no test passed, so perhaps none could mount:\n{output}");
    Ok((!failed.is_empty()).then(|| failed.join(", ")))
}

fn cargo(switch: &str) -> anyhow::Result<Command> {
    let mut cargo = Command::new("cargo");
    cargo
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .env("RUSTFLAGS", format!("--cfg sabotage=\"{switch}\""))
        // A directory of its own keeps the defect out of the ordinary build.
        .env("CARGO_TARGET_DIR", env::current_exe()?.with_file_name("sabotage"));
    Ok(cargo)
}

/// `sign` shows that the command got as far as running, so that a failed build catches nothing.
fn output_of(mut command: Command, sign: &str) -> anyhow::Result<String> {
    let output = command.output().context("cannot run cargo")?;
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    ensure!(text.contains(sign), "it did not run:\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(text)
}
