//! `baton fsck`: runs the checks of `baton-fsck`, and says what they found.

use std::{process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use baton_fsck::{Options, Problem, Progress, Removals, Report};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};

use crate::admin::{Admin, Target};

/// The most problems that are printed. `--json` has them all.
const PROBLEMS_SHOWN: usize = 100;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const DAMAGED: u8 = 1;
const UNCHECKED: u8 = 2;

#[derive(clap::Args)]
#[command(after_help = "\
Exit status: 0 if all is well, 1 if anything is wrong or was just mended, 2 if the check could not
be made, or if --lost cannot tell about some files because their nodes do not answer or are still
handing them over. --removed gives 1 until lost+found/to-restore has been deleted.

Examples:
  baton fsck --quick
  baton fsck --repair
  baton fsck --lost > to-restore.txt")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    // This spares reading the data: 18.3 million files on 400 nodes took 37 s. No full check of
    // that tree was timed, so the gain was not measured. It is off because it misses rot that no
    // store has noticed yet. Turn it on for a routine look at a large or busy cluster, but not
    // before removing disks. See journal/measurements/what-grows.md and
    // journal/bugs/storage/c2-status-vouches-for-missing-copies.md.
    /// Trust the stores' lists of chunks instead of reading every copy
    #[arg(long)]
    quick: bool,
    /// While the cluster is healing, keep checking for up to this long until all is well
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = baton_durations::seconds)]
    wait: Duration,
    /// Print only the paths of the files that have lost data
    #[arg(long, conflicts_with = "json")]
    lost: bool,
    /// After `baton recover`: mend names and link counts, and list every file affected
    #[arg(long, conflicts_with = "lost")]
    repair: bool,
    /// Check nothing, and print the paths that repairs have removed, from lost+found/to-restore
    #[arg(long, conflicts_with_all = ["quick", "wait", "lost", "repair", "json"])]
    removed: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    if args.removed {
        return Ok(list_removed(&args.target));
    }
    let mut repaired = Vec::new();
    let mut report = match args.target.run(async |admin| check(&admin, args, &mut repaired).await) {
        Ok(report) => report,
        Err(error) => {
            repaired.iter().filter(|_| args.json).for_each(|problem| eprintln!("{problem}"));
            eprintln!("baton: could not check the cluster: {error:#}");
            return Ok(ExitCode::from(UNCHECKED));
        }
    };
    let is_clean = report.is_clean() && repaired.is_empty();
    if args.json {
        report.problems.splice(..0, repaired);
        let mut json = serde_json::to_value(&report)?;
        json["clean"] = report.is_clean().into();
        println!("{json:#}");
    } else if args.lost {
        for problem in &report.problems {
            if let Problem::LostData { path, .. } | Problem::DanglingName { path, .. } = problem
                // A file that has been deleted is kept for a while, under no name.
                && path.starts_with("./")
            {
                println!("{path}");
            }
        }
        if report.problems.iter().any(|it| matches!(it, Problem::LostFromSnapshots { .. })) {
            eprintln!("baton: some data that only snapshots have is lost; see `baton fsck`.");
        }
        if report.problems.iter().any(|it| matches!(it, Problem::FewCopies { copies: 0, .. })) {
            eprintln!(
                "baton: some files that can still be read are damaged too; see `baton fsck`."
            );
        }
        let is_unknown = |problem: &&Problem| matches!(problem, Problem::UnreachableData { .. });
        if let count @ 1.. = report.problems.iter().filter(is_unknown).count() {
            eprintln!(
                "baton: {count} more files cannot be read, but may be whole on nodes that do not \
                 answer, or are still handing them over. Start those and wait, or if they are gone \
                 for good, run `baton write-off`."
            );
            return Ok(ExitCode::from(UNCHECKED));
        }
    } else {
        print(&report, if args.repair { usize::MAX } else { PROBLEMS_SHOWN });
    }
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::from(DAMAGED) })
}

fn list_removed(target: &Target) -> ExitCode {
    match target.run(async |admin| Ok(baton_fsck::removals(&admin.rpc, &admin.council).await?)) {
        Ok(Removals { records, .. }) if records.is_empty() => ExitCode::SUCCESS,
        Ok(Removals { records, paths }) => {
            paths.iter().for_each(|path| println!("{path}"));
            eprintln!(
                "baton: since a repair, the tree may lack what its backup has. Restore that as the \
                 runbook says, and then delete {}.",
                records.join(" and ")
            );
            ExitCode::from(DAMAGED)
        }
        Err(error) => {
            eprintln!("baton: cannot tell what has been removed: {error:#}");
            ExitCode::from(UNCHECKED)
        }
    }
}

async fn check(admin: &Admin, args: &Args, repaired: &mut Vec<Problem>) -> Result<Report> {
    let style = ProgressStyle::with_template("{msg:20} {wide_bar} {human_pos}/{human_len}")?;
    let bar = ProgressBar::no_length().with_style(style);
    let show = |Progress { stage, done, total }| {
        bar.set_message(stage);
        bar.set_length(total);
        bar.set_position(done);
    };
    let (host, options) = (admin.rpc.host(), Options { quick: args.quick, ..Options::default() });
    if args.repair {
        let mut list = |problem| {
            if !args.json {
                bar.suspend(|| println!("{problem}"));
            }
            repaired.push(problem);
        };
        baton_fsck::repair(&admin.rpc, &admin.council, &show, &mut list).await?;
        let map = admin.map().await?;
        ensure!(
            !map.awaits_repair(),
            "the repair has not finished, since the tree keeps changing; stop the jobs, and run it again"
        );
        // The end of a recovery has every quota counted afresh, and none binds meanwhile.
        if !map.quotas.is_empty() {
            let counted = admin.accountant().settle(|_| ()).await;
            counted.context("the tree has been repaired, but its quotas are yet to be counted")?;
        }
    }
    let deadline = host.now() + args.wait;
    loop {
        let outcome = baton_fsck::check(&admin.rpc, &admin.council, &options, &show).await;
        if outcome.as_ref().is_ok_and(Report::is_clean) || host.now() >= deadline {
            bar.finish_and_clear();
            return Ok(outcome?);
        }
        host.sleep(RETRY_AFTER).await;
    }
}

fn print(report: &Report, shown: usize) {
    let Report { files, directories, orphans, chunks, shards, shards_compared, .. } = *report;
    let [files, directories, orphans, chunks] =
        [files, directories, orphans, chunks].map(HumanCount);
    let [named, pinned, garbage] =
        [report.chunk_bytes, report.snapshot_bytes, report.garbage_bytes].map(HumanBytes);
    println!("namespace  {files} files, {directories} directories, {orphans} unlinked but kept");
    println!("chunks     {chunks} holding {named}; {garbage} of garbage awaits collection");
    println!("snapshots  {pinned} of those chunks are only in snapshots");
    println!("shards     {shards}, of which {shards_compared} had their replicas compared\n");
    for problem in report.problems.iter().take(shown) {
        println!("{problem}");
    }
    if !report.damaged_snapshots.is_empty() {
        println!("\nThese snapshots have that lost data: {}", report.damaged_snapshots.join(" "));
    }
    match report.problems.len() {
        0 => println!("All is well."),
        count => println!(
            "\nProblems found: {count}; --json lists them all. The cluster replaces bad and missing \
             copies by itself, and `baton status` shows how that is going. `--repair` mends names and \
             link counts."
        ),
    }
}
