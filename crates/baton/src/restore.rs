//! `baton restore`.

use std::{
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Component, Path, PathBuf, absolute},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use baton_wire::{Ino, fs::Name, printable};
use indicatif::{HumanBytes, HumanCount};

use crate::{admin::Target, dev::mounts, snapshot, typed};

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
    #[arg(value_parser = typed::path)]
    path: PathBuf,
    /// The snapshot that has it
    #[arg(long, value_name = "NAME")]
    from: String,
    /// Where to put it, which must not exist [default: where it was]
    #[arg(long, value_name = "PATH", value_parser = typed::path)]
    to: Option<PathBuf>,
}

pub fn run(Args { target, path, from, to }: &Args) -> Result<ExitCode> {
    let to = to.as_ref().unwrap_or(path);
    let restored = target.run(async |admin| {
        let reader = snapshot::reader(&admin).await?;
        let number = snapshot::number_of(from, &reader.map().get())?;
        let ways = [names_of(path)?, names_of(to)?];
        Ok((reader.restore(number, &ways[0], &ways[1]).await?, ways))
    });
    let (restored, ways) =
        restored.with_context(|| format!("cannot restore {}", path.display()))?;
    let (names, bytes) = (HumanCount(restored.names), HumanBytes(restored.bytes));
    // What was typed may have led through a link, or look like a path of this machine.
    let [path, to] = ways.map(|way| in_tree(&way));
    println!("Restored {path} as {to} (files and directories: {names}; data: {bytes}).");
    Ok(ExitCode::SUCCESS)
}

fn in_tree(way: &[Name]) -> String {
    way.iter().fold("<tree>".into(), |path, name| format!("{path}/{}", printable(&name.0)))
}

/// The way from the tree's root.
fn names_of(path: &Path) -> Result<Vec<Name>> {
    let within = within_mount(&absolute(path)?)?.unwrap_or_else(|| path.into());
    let parts =
        within.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
    let names: Result<_, _> = parts.map(|part| Name::new(part.as_os_str().as_bytes())).collect();
    names.with_context(|| format!("{} is no path in the tree", path.display()))
}

/// Links are followed as far as the path still exists, but for its last name.
fn within_mount(path: &Path) -> Result<Option<PathBuf>> {
    let mut ancestors = path.ancestors().skip(usize::from(path.is_symlink()));
    let Some((existing, real)) = ancestors.find_map(|it| Some((it, it.canonicalize().ok()?)))
    else {
        return Ok(None);
    };
    let device = fs::metadata(&real)?.dev();
    ensure!(
        !mounts::is_snapshot(device)?,
        "{} is on a mount of snapshots; give the path in the live tree",
        path.display()
    );
    if !mounts::is_baton(device)? {
        return Ok(None);
    }
    let is_root = |dir: &&Path| {
        fs::metadata(dir).is_ok_and(|it| (it.dev(), it.ino()) == (device, Ino::ROOT.0))
    };
    let root = real.ancestors().find(is_root);
    let root =
        root.context("only a part of the tree is mounted there; use the node's own mount")?;
    Ok(Some(real.strip_prefix(root)?.join(path.strip_prefix(existing)?)))
}
