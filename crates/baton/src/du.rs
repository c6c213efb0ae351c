//! `baton du`: who and what takes the space.

use std::{cell::Cell, cmp::Reverse, os::unix::ffi::OsStrExt, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use baton_usage::{Detail, Directory, Sums};
use baton_wire::{fs::Name, printable, quota::Amount};
use indicatif::{HumanBytes, HumanCount};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    admin::{Admin, Target},
    enquiry::{self, Enquiry},
    leaders::Leaders,
    paths, typed, users,
    viewer::Viewer,
};

/// The node keeps this many names at most for a user's command.
const SHOWN_MAX: usize = 100_000;

#[derive(clap::Args)]
#[command(after_help = "\
It counts as quotas do: one copy of each saved byte, without holes or what only snapshots keep, and
each file or directory once. A path that is not on a mount of the tree is taken to start from the
tree's root.

Examples:
  baton du /mnt/farm
  baton du /mnt/farm/show --depth 3 --json | jq .owners")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A directory
    path: PathBuf,
    /// Show the directories down to this many levels below it
    #[arg(long, short, value_name = "N", default_value_t = 1)]
    depth: usize,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Subtree {
    way: Vec<Name>,
    depth: usize,
}

impl Enquiry for Subtree {
    const NAME: &str = "du";
    /// The command makes the paths, whose total length can grow with the square of the depth.
    type Answer = Sums;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Sums> {
        let (accountant, map) = (admin.accountant(), admin.map().await?);
        let top = accountant.find_directory(&self.way).await?;
        let leaders = Leaders::new(admin, &map);
        let is_visible = *viewer == Viewer::Operator
            || viewer.path_of(&leaders, top, &self.way).await?.is_some();
        ensure!(is_visible, baton_usage::Error::NoDirectory);
        // A directory whose shard is silent must not pass for one that is closed.
        let failure = Cell::new(None);
        let may_list = async |dir| {
            let verdict = viewer.may_list(&leaders, dir).await;
            verdict.map_err(|error| failure.set(Some(error))) == Ok(true)
        };
        let count_max = if *viewer == Viewer::Operator { usize::MAX } else { SHOWN_MAX };
        let detail = Detail { depth: self.depth, count_max };
        let sums = accountant.add_up(top, detail, may_list).await?;
        failure.take().map_or(Ok(()), Err)?;
        Ok(sums)
    }
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let report =
        report(args).with_context(|| format!("cannot add up {}", typed::shown(&args.path)))?;
    println!("{report}");
    Ok(ExitCode::SUCCESS)
}

fn report(args: &Args) -> Result<String> {
    let subtree = Subtree { way: paths::way_to_directory(&args.path)?, depth: args.depth };
    let Sums { directories, owners, closed, .. } = enquiry::ask(&args.target, &subtree)?;
    let mut directories = with_paths(&directories);
    let (names, mut owners) = (users::names(owners.keys().copied()), Vec::from_iter(owners));
    let top = printable(args.path.as_os_str().as_bytes()).to_string();
    for (path, _) in &mut directories {
        path.insert_str(0, if path.is_empty() { &top } else { top.trim_end_matches('/') });
    }
    directories.sort_by(|one, other| (other.1, &one.0).cmp(&(one.1, &other.0)));
    owners.sort_by_key(|(_, amount)| Reverse(*amount));
    if args.json {
        let directory =
            |(path, it): (_, Amount)| json!({"path": path, "bytes": it.bytes, "files": it.files});
        let owner = |(uid, it): (_, Amount)| json!({"uid": uid, "name": names.get(&uid), "bytes": it.bytes, "files": it.files});
        let report = json!({
            "directories": Value::from_iter(directories.into_iter().map(directory)),
            "owners": Value::from_iter(owners.into_iter().map(owner)),
            "unreadable_directories": closed,
        });
        return Ok(format!("{report:#}"));
    }
    let named = |(uid, it): (u32, _)| (names.get(&uid).cloned().unwrap_or(uid.to_string()), it);
    let mut parts =
        vec![table("DIRECTORY", directories), table("OWNER", owners.into_iter().map(named))];
    if closed > 0 {
        parts.push(format!(
            "This leaves out what is in the directories that you may not read: {closed}."
        ));
    }
    Ok(parts.join("\n\n"))
}

/// Each path goes on from the top, with a slash before each name.
fn with_paths(directories: &[Directory]) -> Vec<(String, Amount)> {
    let mut named = Vec::<(String, Amount)>::new();
    for Directory { place, total } in directories {
        let path = place
            .as_ref()
            .map(|(parent, name)| format!("{}/{}", named[*parent].0, printable(&name.0)));
        named.push((path.unwrap_or_default(), *total));
    }
    named
}

fn table(title: &str, rows: impl IntoIterator<Item = (String, Amount)>) -> String {
    let line = |size: &str, files: &str, label: &str| format!("{size:>11} {files:>13}  {label}");
    let rows = rows.into_iter().map(|(label, Amount { bytes, files })| {
        line(&HumanBytes(bytes).to_string(), &HumanCount(files).to_string(), &label)
    });
    Vec::from_iter([line("SIZE", "FILES", title)].into_iter().chain(rows)).join("\n")
}
