//! The nemesis: starts a local cluster, puts recorders and a render job on it, and makes nodes fail.
//!
//! It acts only through the `baton` command, and never touches a mount itself, so no fault can block it.

mod cluster;
mod disk;
mod faults;
mod operator;
mod process;
mod scenario;
mod snapshots;
mod syncs;
mod trial;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};

pub use scenario::Scenario;

#[derive(clap::Args, Debug)]
#[group(id = "run")]
pub struct Args {
    pub scenario: Scenario,
    /// A new directory for the cluster and the histories. It is kept if a promise is broken.
    pub dir: PathBuf,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(5..))]
    pub nodes: u32,
    /// Chooses the victims, the random faults and the programs' calls [default: a fresh one].
    #[arg(long)]
    pub seed: Option<u64>,
    /// Make the council's leader the first victim.
    #[arg(long)]
    pub leader: bool,
    /// How long the scenarios without a fixed plan go on, such as `calm` and `random`.
    #[arg(long, default_value_t = 120, value_parser = baton_durations::whole_seconds)]
    pub seconds: u32,
    /// Render tasks a second, over all mounts.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub load: u32,
    /// Repeat on fresh clusters with the following seeds, until a promise is broken.
    #[arg(long, default_value_t = 1)]
    pub rounds: u64,
    /// Keep the directory after a last round that passes, too.
    #[arg(long)]
    pub keep: bool,
}

pub fn run(args: &Args) -> anyhow::Result<bool> {
    let first_seed = args.seed.unwrap_or_else(|| fastrand::u32(..).into());
    for round in 0..args.rounds {
        let seed = first_seed.wrapping_add(round);
        ensure!(!args.dir.exists(), "{} already exists", args.dir.display());
        println!("{:?} on {} nodes, seed {seed}", args.scenario, args.nodes);
        let evidence = || format!("the logs and histories are in {}", args.dir.display());
        let verdict = trial::run(args, seed).with_context(evidence)?;
        print!("{verdict}");
        if !verdict.kept() {
            println!("FAILED: {}", evidence());
            return Ok(false);
        }
        if !(args.keep && round + 1 == args.rounds) {
            fs::remove_dir_all(&args.dir)
                .with_context(|| format!("removing {}", args.dir.display()))?;
        }
    }
    Ok(true)
}
