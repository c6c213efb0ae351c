//! `baton restore`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use baton_wire::{fs::Name, printable};
use indicatif::{HumanBytes, HumanCount};

use crate::{admin::Target, paths::names_of, snapshot, typed};

#[derive(clap::Args)]
#[command(after_help = "\
It copies no chunk, and overwrites nothing. A path that is not on a mount of the tree is taken to
start from the tree's root.

Examples:
  baton restore /mnt/farm/show/shot12 --from before-cleanup
  baton restore show/scene.usd --from auto-2027-01-08T190505Z --to show/scene-old.usd")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where the file or directory was
    path: PathBuf,
    /// The snapshot that has it
    #[arg(long, value_name = "NAME")]
    from: String,
    /// Where to put it, which must not exist [default: where it was]
    #[arg(long, value_name = "PATH")]
    to: Option<PathBuf>,
}

pub fn run(Args { target, path, from, to }: &Args) -> Result<ExitCode> {
    let to = to.as_ref().unwrap_or(path);
    // Every other name must exist, so only this one could be made by a slip.
    if let Some(new) = to.file_name().filter(|it| Some(*it) != path.file_name()) {
        typed::check_path(new.as_ref(), to).map_err(anyhow::Error::msg)?;
    }
    let restored = target.run(async |admin| {
        let reader = snapshot::reader(&admin).await?;
        let number = snapshot::number_of(from, &reader.map().get())?;
        let ways = [names_of(path)?, names_of(to)?];
        Ok((reader.restore(number, &ways[0], &ways[1]).await?, ways))
    });
    let (restored, ways) =
        restored.with_context(|| format!("cannot restore {}", typed::shown(path)))?;
    let (names, bytes) = (HumanCount(restored.names), HumanBytes(restored.bytes));
    // What was typed may have led through a link, or look like a path of this machine.
    let [path, to] = ways.map(|way| in_tree(&way));
    println!("Restored {path} as {to} (files and directories: {names}; data: {bytes}).");
    Ok(ExitCode::SUCCESS)
}

fn in_tree(way: &[Name]) -> String {
    way.iter().fold("<tree>".into(), |path, name| format!("{path}/{}", printable(&name.0)))
}
