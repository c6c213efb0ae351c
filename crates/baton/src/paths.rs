//! Between the paths that operators type, and the tree's inodes.

use std::{
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Component, Path, PathBuf, absolute},
};

use anyhow::{Context, Result, ensure};
use baton_wire::{Ino, fs::Name};

use crate::{admin::Admin, dev::mounts};

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// It is looked up by name in the cluster itself, since an inode's number may be another cluster's.
pub async fn directory(admin: &Admin, path: &Path) -> Result<Ino> {
    Ok(admin.accountant().find_directory(&way_to_directory(path)?).await?)
}

pub fn way_to_directory(path: &Path) -> Result<Vec<Name>> {
    Ok(locate(path, true)?.1)
}

/// Where the tree is mounted, if the path is on a mount, and the way from the tree's root.
pub fn locate(path: &Path, follows_link: bool) -> Result<(Option<PathBuf>, Vec<Name>)> {
    let is_in_tree = |real: &PathBuf| {
        fs::metadata(real).and_then(|it| mounts::is_baton(it.dev())).unwrap_or(false)
    };
    match path.canonicalize().ok().filter(|real| follows_link && is_in_tree(real)) {
        Some(real) => split(&real),
        None => {
            // Or `.` in the wrong window would mean the whole tree.
            let (mount, way) = split(path)?;
            let is_meant = mount.is_some() || !way.is_empty() || path.has_root();
            ensure!(is_meant, "it is not on a mount of the tree");
            Ok((mount, way))
        }
    }
}

/// Whether the path is at or below this place, though neither need exist and a link on the way may dangle.
pub fn leads_into(path: &Path, place: &Path) -> bool {
    let resolve = |path: &Path| {
        let mut path = absolute(path).ok()?;
        for _ in 0..LINKS_MAX {
            let found = path.ancestors().find(|it| it.is_symlink() || it.exists())?;
            let rest = path.strip_prefix(found).ok()?;
            match found.canonicalize() {
                Ok(real) => return Some(real.join(rest)),
                Err(_) => path = found.parent()?.join(found.read_link().ok()?).join(rest),
            }
        }
        None
    };
    resolve(path).zip(resolve(place)).is_some_and(|(path, place)| path.starts_with(place))
}

/// The way from the tree's root.
pub fn names_of(path: &Path) -> Result<Vec<Name>> {
    Ok(split(path)?.1)
}

fn split(path: &Path) -> Result<(Option<PathBuf>, Vec<Name>)> {
    let (mount, within) = within_mount(&absolute(path)?)?.unzip();
    let parts = within.as_deref().unwrap_or(path).components();
    let parts = parts.filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
    let names: Result<_, _> = parts.map(|part| Name::new(part.as_os_str().as_bytes())).collect();
    Ok((mount, names.with_context(|| format!("{} is no path in the tree", path.display()))?))
}

/// Links are followed as far as the path still exists, but for its last name.
fn within_mount(path: &Path) -> Result<Option<(PathBuf, PathBuf)>> {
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
    Ok(Some((root.into(), real.strip_prefix(root)?.join(path.strip_prefix(existing)?))))
}
