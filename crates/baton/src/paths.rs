//! Between the paths that operators type, and the tree's inodes.

use std::{
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Component, Path, PathBuf, absolute},
};

use anyhow::{Context, Result, ensure};
use baton_wire::{Ino, fs::Name};

use crate::{admin::Admin, dev::mounts};

/// It is looked up by name in the cluster itself, since an inode's number may be another cluster's.
pub async fn directory(admin: &Admin, path: &Path) -> Result<Ino> {
    Ok(admin.accountant().find_directory(&way_to_directory(path)?).await?)
}

pub fn way_to_directory(path: &Path) -> Result<Vec<Name>> {
    let is_in_tree = |real: &PathBuf| {
        fs::metadata(real).and_then(|it| mounts::is_baton(it.dev())).unwrap_or(false)
    };
    match path.canonicalize().ok().filter(is_in_tree) {
        Some(real) => names_of(&real),
        None => {
            // Or `.` in the wrong window would mean the whole tree.
            let way = names_of(path)?;
            ensure!(!way.is_empty() || path.has_root(), "it is not on a mount of the tree");
            Ok(way)
        }
    }
}

/// The way from the tree's root.
pub fn names_of(path: &Path) -> Result<Vec<Name>> {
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
