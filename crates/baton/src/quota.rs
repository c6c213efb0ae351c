//! `baton quota`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use baton_usage::{Listing, Standing};
use baton_wire::{Level, map::Quota, printable, quota::Amount};
use futures::future::try_join_all;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    admin::{Admin, Target},
    enquiry::{self, Enquiry},
    leaders::Leaders,
    paths,
    typed::{self, Limit},
    viewer::Viewer,
};

#[derive(clap::Subcommand)]
#[command(after_help = "\
A change that would take a directory over its quota fails with EDQUOT. Deleting always works. A path
that is not on a mount of the tree is taken to start from the tree's root.

Examples:
  baton quota set /mnt/farm/show --bytes 10T --files 5000000
  baton quota set /mnt/farm/show --files none
  baton quota list")]
pub enum Verb {
    /// Limit all that is below a directory, and wait until what is there has been counted
    Set(SetArgs),
    /// Show each quota, and how much of it is used
    List {
        #[command(flatten)]
        target: Target,
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Lift a directory's quota
    Remove {
        #[command(flatten)]
        target: Target,
        /// The directory
        path: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
pub struct SetArgs {
    #[command(flatten)]
    target: Target,
    /// The directory
    path: PathBuf,
    /// The most data, counting one copy: bytes, a size such as 10G or "10 GiB", or none [default: as it is]
    #[arg(long, value_name = "N", group = "limits", allow_hyphen_values = true, value_parser = Limit::of_bytes)]
    bytes: Option<Limit>,
    /// The most files and directories, or none [default: as it is]
    #[arg(long, value_name = "N", group = "limits", allow_hyphen_values = true, value_parser = Limit::of_files)]
    files: Option<Limit>,
}

pub fn run(verb: &Verb) -> Result<ExitCode> {
    let report = match verb {
        Verb::Set(args) => args.target.run(async |admin| set(&admin, args).await),
        Verb::List { target, json } => enquiry::ask(target, &Quotas).map(|(rows, is_counting)| {
            if is_counting {
                eprintln!("Some directories are still being counted.");
            }
            if *json { format!("{:#}", to_json(&rows)) } else { table(&rows) }
        }),
        Verb::Remove { target, path } => target.run(async |admin| {
            let (accountant, shown) = (admin.accountant(), typed::shown(path));
            let removing = async {
                anyhow::Ok(accountant.remove(paths::directory(&admin, path).await?).await?)
            };
            removing.await.with_context(|| format!("cannot remove the quota of {shown}"))?;
            accountant
                .settle(|_| ())
                .await
                .context("the quota has been removed, but may still be felt")?;
            Ok(format!("Removed the quota of {shown}."))
        }),
    };
    println!("{}", report?);
    Ok(ExitCode::SUCCESS)
}

async fn set(admin: &Admin, SetArgs { path, bytes, files, .. }: &SetArgs) -> Result<String> {
    let (accountant, failure) =
        (admin.accountant(), || format!("cannot set a quota on {}", typed::shown(path)));
    let top = paths::directory(admin, path).await.with_context(failure)?;
    let setting = accountant.set(top, |quota| {
        quota.bytes = bytes.map_or(quota.bytes, |limit| limit.0);
        quota.files = files.map_or(quota.files, |limit| limit.0);
    });
    setting.await.with_context(failure)?;

    let own = |listing: &Listing| listing.quotas.iter().find(|it| it.quota.top == top).copied();
    let spinner = ProgressBar::new_spinner();
    let show = |listing: &Listing| {
        let files = own(listing).map_or(0, |it| it.used.files);
        spinner.set_message(format!("counted {} files", HumanCount(files)));
    };
    let listing = accountant.settle(show).await;
    spinner.finish_and_clear();
    let listing = listing.context("the quota has been set, but its files are yet to be counted")?;
    let standing = own(&listing).context("the directory or its quota was removed meanwhile")?;
    Ok(table(&with_paths(admin, &Viewer::Operator, vec![standing]).await?))
}

#[derive(Serialize, Deserialize)]
pub struct Quotas;

/// A directory's path, its quota and what it takes.
type Row = (String, Quota, Amount);

impl Enquiry for Quotas {
    const NAME: &str = "quotas";
    /// With whether some are still being counted.
    type Answer = (Vec<Row>, bool);

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Self::Answer> {
        ensure!(
            *viewer == Viewer::Operator || admin.map().await?.level >= Level(9),
            "until `baton upgrade finish`, only root on a storage node can list quotas"
        );
        let Listing { quotas, is_counting, .. } = admin.accountant().list().await?;
        Ok((with_paths(admin, viewer, quotas).await?, is_counting))
    }
}

async fn with_paths(admin: &Admin, viewer: &Viewer, quotas: Vec<Standing>) -> Result<Vec<Row>> {
    let map = admin.map().await?;
    let leaders = Leaders::new(admin, &map);
    let with_path = async |Standing { quota, used }| {
        let path = match (viewer, viewer.path_to_list(&leaders, quota.top).await) {
            (_, Ok(Some(path))) => printable(&path),
            (Viewer::Operator, _) => format!("<inode {}>", quota.top),
            // A directory whose shard is silent must not pass for one that is closed.
            (_, hidden) => return hidden.map(|_| None),
        };
        Ok(Some((path, quota, used)))
    };
    let rows = try_join_all(quotas.into_iter().map(with_path)).await?;
    let mut rows = Vec::from_iter(rows.into_iter().flatten());
    rows.sort_by(|one, other| one.0.cmp(&other.0));
    Ok(rows)
}

fn table(rows: &[Row]) -> String {
    if rows.is_empty() {
        return "No directory that you can see has a quota.".into();
    }
    let line = |[used, bytes, count, files, path]: [&str; 5]| {
        format!("{used:>11} {bytes:>11} {count:>13} {files:>13}  {path}")
    };
    let mut lines = vec![line(["USED", "LIMIT", "FILES", "LIMIT", "DIRECTORY"])];
    for (path, quota, used) in rows {
        let is_full = quota.bytes.is_some_and(|it| used.bytes >= it)
            || quota.files.is_some_and(|it| used.files >= it);
        lines.push(line([
            &HumanBytes(used.bytes).to_string(),
            &quota.bytes.map_or("-".into(), |it| HumanBytes(it).to_string()),
            &HumanCount(used.files).to_string(),
            &quota.files.map_or("-".into(), |it| HumanCount(it).to_string()),
            &format!("{path}{}", if is_full { "  (full)" } else { "" }),
        ]));
    }
    lines.join("\n")
}

fn to_json(rows: &[Row]) -> Value {
    let row = |(path, quota, used): &Row| {
        json!({
            "path": path,
            "bytes": used.bytes,
            "bytes_limit": quota.bytes,
            "files": used.files,
            "files_limit": quota.files,
        })
    };
    rows.iter().map(row).collect()
}
