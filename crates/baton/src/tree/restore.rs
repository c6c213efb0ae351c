//! `baton restore` for a user: a copy from the node's mount of snapshots.
//!
//! Sharing chunks takes an operator's key. A copy is made by the user's own system calls, so the kernel checks
//! every right, quotas apply, and the feed says who made it.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt},
    },
    path::Path,
    sync::atomic::Ordering::Relaxed,
};

use anyhow::{Context, Result, bail, ensure};
use baton_snapshot::{HIDDEN_PREFIX, NotRestored, Restored};
use baton_wire::{fs::Name, printable};
use indicatif::ProgressBar;
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
    rand::{GetRandomFlags, getrandom},
};

use super::{copy, held::Held, import};
use crate::dev::mounts;

/// `from` starts at a mount of snapshots, and `to` at one of the tree.
pub fn by_copying(
    (snapshots, from): (&Path, &[Name]),
    (tree, to): (&Path, &[Name]),
) -> Result<Restored> {
    let [past, present] = [snapshots, tree].map(|path| {
        let top = path.canonicalize().and_then(|real| Held::at(&real));
        top.with_context(|| format!("cannot open {}", path.display()))
    });
    let (past, present) = (past?, present?);
    ensure!(
        mounts::is_snapshot(past.metadata.dev())?,
        "the snapshots are not mounted at {}",
        snapshots.display()
    );
    ensure!(
        mounts::is_baton(present.metadata.dev())?,
        "the tree is not mounted at {}",
        tree.display()
    );
    let original =
        find(past, from).context("cannot read it in the snapshot")?.ok_or(NotRestored::NoSource)?;
    let (name, parents) = to.split_last().ok_or(NotRestored::Exists)?;
    let dir = find(present, parents).context("cannot reach the destination")?;
    let dir = dir.filter(|it| it.metadata.is_dir()).ok_or(NotRestored::NoDirectory)?;
    ensure!(dir.child_if_any(os(name))?.is_none(), NotRestored::Exists);

    let mut random = [0; 8];
    getrandom(&mut random, GetRandomFlags::empty())?;
    let hidden = format!("{HIDDEN_PREFIX}{:016x}", u64::from_le_bytes(random));
    let (draft, source) = (
        dir.path().join(&hidden),
        from.iter().fold(snapshots.to_owned(), |path, it| path.join(os(it))),
    );
    let place = |restored| match renameat_with(
        CWD,
        &draft,
        CWD,
        dir.path().join(os(name)),
        RenameFlags::NOREPLACE,
    ) {
        Err(Errno::EXIST) => bail!(NotRestored::Exists),
        outcome => Ok(outcome.map(|()| restored)?),
    };
    copy_to((&source, &original), &draft).and_then(place).map_err(|error| match remove(&draft) {
        Err(left) if left.kind() != io::ErrorKind::NotFound => {
            anyhow::anyhow!(
                "{error:#}. Delete {}, beside the destination",
                printable(hidden.as_bytes())
            )
        }
        _ => error,
    })
}

fn os(name: &Name) -> &OsStr {
    OsStr::from_bytes(&name.0)
}

/// It follows no link, since one in a snapshot may lead out of it.
fn find(mut found: Held, way: &[Name]) -> io::Result<Option<Held>> {
    for name in way {
        let child = if found.metadata.is_dir() { found.child_if_any(os(name))? } else { None };
        let Some(child) = child else { return Ok(None) };
        found = child;
    }
    Ok(Some(found))
}

fn copy_to((source, original): (&Path, &Held), draft: &Path) -> Result<Restored> {
    if !original.metadata.is_dir() {
        let bar = ProgressBar::hidden();
        copy::attributes(original, copy::contents(original, draft, &bar)?)?;
        return Ok(Restored { names: 1, bytes: bar.position() });
    }
    fs::DirBuilder::new().mode(0o700).create(draft)?;
    let (pass, directories) = import::into_new((source, original), &Held::at(draft)?)?;
    let failures = pass.failures.load(Relaxed);
    ensure!(
        failures == 0,
        "{failures} of its parts cannot be copied, so none has been; restore the others, or ask an operator"
    );
    Ok(Restored { names: pass.files.load(Relaxed) + directories, bytes: pass.bar.position() })
}

fn remove(draft: &Path) -> io::Result<()> {
    if fs::symlink_metadata(draft)?.is_dir() {
        fs::remove_dir_all(draft)
    } else {
        fs::remove_file(draft)
    }
}
