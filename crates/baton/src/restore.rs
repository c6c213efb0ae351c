//! `baton restore`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use baton_snapshot::Restored;
use baton_wire::{fs::Name, printable};
use indicatif::{HumanBytes, HumanCount};

use crate::{admin::Target, enquiry, paths::names_of, snapshot, tree, typed};

#[derive(clap::Args)]
#[command(after_help = "\
It overwrites nothing. For root on a storage node it copies no chunk, and keeps every owner. Anyone
else gets a copy of their own, of what they may read. A path that is not on a mount of the tree is
taken to start from the tree's root.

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
    typed::check_name_of_copy(path, to)?;
    let restored = match target.operators_credentials() {
        Ok(_) => target.run(async |admin| {
            let reader = snapshot::reader(&admin).await?;
            let number = snapshot::number_of(from, &reader.map().get())?;
            let ways = [names_of(path)?, names_of(to)?];
            Ok((reader.restore(number, &ways[0], &ways[1]).await?, ways))
        }),
        Err(_) => as_user(target, from, path, to),
    };
    let (restored, ways) =
        restored.with_context(|| format!("cannot restore {}", typed::shown(path)))?;
    let (names, bytes) = (HumanCount(restored.names), HumanBytes(restored.bytes));
    // What was typed may have led through a link, or look like a path of this machine.
    let [path, to] = ways.map(|way| in_tree(&way));
    println!("Restored {path} as {to} (files and directories: {names}; data: {bytes}).");
    Ok(ExitCode::SUCCESS)
}

fn as_user(
    target: &Target,
    from: &str,
    path: &Path,
    to: &Path,
) -> Result<(Restored, [Vec<Name>; 2])> {
    let known = enquiry::ask(target, &snapshot::Snapshots)?;
    ensure!(known.iter().any(|it| it.name == from), snapshot::not_found(from));
    let [tree, snapshots] = enquiry::places(target)?.context(
        "this machine shows no snapshots; an operator can set `snapshots` in its node.toml, or run \
         this as root on a storage node",
    )?;
    let ways = [names_of(path)?, names_of(to)?];
    let source = [&[Name::new(from.as_bytes())?], &ways[0][..]].concat();
    Ok((tree::restore::by_copying((&snapshots, &source), (&tree, &ways[1]))?, ways))
}

fn in_tree(way: &[Name]) -> String {
    way.iter().fold("<tree>".into(), |path, name| format!("{path}/{}", printable(&name.0)))
}
