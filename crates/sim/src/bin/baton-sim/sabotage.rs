//! Shows that the checks can fail, by removing one safeguard at a time.
//!
//! A switch exists only at compile time, so none can reach the shipped binary.

use std::{env, process::Command};

use anyhow::{Context, ensure};

/// Each switch, and what it removes.
const SWITCHES: [(&str, &str); 5] = [
    ("fence", "the check that a change's session has not expired"),
    ("recall", "the recall of read tokens before a change"),
    ("duplicates", "the table of requests that have been applied"),
    ("third-sync", "the wait for a chunk's third copy"),
    ("kernel-invalidation", "the invalidation of the kernel's caches"),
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
            let caught = first_failure(name, args)?;
            all_caught &= caught.is_some();
            println!("{name}: {}", caught.map_or("MISSED".into(), |by| format!("caught by {by}")));
        }
    }
    Ok(all_caught)
}

fn first_failure(switch: &str, args: &Args) -> anyhow::Result<Option<String>> {
    // A directory of its own keeps the ordinary build free of the defect, and from being redone.
    let target = env::current_exe()?.with_file_name("sabotage");
    let output = Command::new(env!("CARGO"))
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .env("RUSTFLAGS", format!("--cfg sabotage=\"{switch}\""))
        .env("CARGO_TARGET_DIR", target)
        .args(["run", "--quiet", "--release", "--", "soak", "--failures=1"])
        .arg(format!("--seeds={}", args.seeds))
        .args(args.jobs.map(|jobs| format!("--jobs={jobs}")))
        .output()
        .context("cannot run cargo")?;
    let text = String::from_utf8_lossy(&output.stdout);
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(text.contains("seeds passed"), "the soak did not run:\n{errors}");
    Ok(text.lines().find(|line| line.starts_with("seed ")).map(str::to_owned))
}
