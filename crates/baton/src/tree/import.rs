//! `baton import`: brings an existing tree in.
//!
//! A copy is given its original's mtime last of all, after it has been synced and read back. So an
//! entry whose type, size, mode and mtime match is finished, and resuming needs no state of its own.

use std::{
    collections::HashMap,
    fs::{self, Metadata},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{Arc, Mutex, OnceLock, PoisonError},
};

use anyhow::{Context, Result, ensure};

use super::{Pass, copy};

#[derive(clap::Args)]
#[command(after_help = "\
It keeps owners, modes, times, links, holes and extended attributes, and reads every file back.
After an interruption, run it again: finished files are skipped. Files in DEST that differ from
SRC's are replaced, and others are left alone.

Examples:
  baton import /nfs/shows /mnt/farm/shows
  baton import --check /nfs/shows /mnt/farm/shows     best run on another node")]
pub struct Args {
    #[arg(value_name = "SRC")]
    source: PathBuf,
    /// The directory that becomes a copy of SRC
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// Change nothing, but compare every byte, mode, owner and time
    #[arg(long)]
    check: bool,
    /// How many files to copy at once
    #[arg(long, short, default_value_t = 32)]
    jobs: usize,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let find = |path: &Path| {
        path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
    };
    let from = find(&args.source)?;
    ensure!(from.is_dir(), "{} is not a directory", from.display());
    let wanted = std::path::absolute(&args.destination)?;
    let to = match (wanted.parent(), wanted.file_name()) {
        (Some(parent), Some(name)) if !wanted.exists() => find(parent)?.join(name),
        _ => find(&wanted)?,
    };
    ensure!(!to.starts_with(&from) && !from.starts_with(&to), "one tree is inside the other");

    let pass = Pass::run(&from, args.jobs, |pass| {
        let import = Import { pass, first_copies: Mutex::default() };
        pass.note(
            &from,
            if args.check { check(pass, &from, &to) } else { import.entry(&from, &to) },
        );
    })?;
    Ok(pass.summarize(if args.check { "Checked" } else { "Imported" }))
}

/// Where an inode was first copied to, unless that failed.
type FirstCopy = Arc<OnceLock<Option<PathBuf>>>;

struct Import<'a> {
    pass: &'a Pass,
    /// By device and inode number, for files that have several names.
    first_copies: Mutex<HashMap<(u64, u64), FirstCopy>>,
}

impl Import<'_> {
    fn entry(&self, from: &Path, to: &Path) -> io::Result<()> {
        let original = fs::symlink_metadata(from)?;
        if original.is_dir() {
            return self.directory(from, to, &original);
        }
        match original.nlink() {
            1 => self.file(from, to, &original)?,
            _ => self.hard_link(from, to, &original)?,
        }
        self.pass.count_file();
        Ok(())
    }

    fn directory(&self, from: &Path, to: &Path, original: &Metadata) -> io::Result<()> {
        if !fs::symlink_metadata(to).is_ok_and(|copy| copy.is_dir()) {
            fs::DirBuilder::new().mode(0o700).create(to)?;
        }
        self.pass
            .each_entry(from, |entry| self.entry(&entry.path(), &to.join(entry.file_name())))?;
        copy::attributes(from, to, original)
    }

    fn file(&self, from: &Path, to: &Path, original: &Metadata) -> io::Result<()> {
        match fs::symlink_metadata(to) {
            Ok(copy) if looks_the_same(original, &copy) => {
                self.skip(original);
                return Ok(());
            }
            Ok(_) => fs::remove_file(to)?,
            Err(_) => {}
        }
        copy::contents(from, to, original, &self.pass.bar)?;
        copy::compare(from, to, original)?;
        copy::attributes(from, to, original)
    }

    fn hard_link(&self, from: &Path, to: &Path, original: &Metadata) -> io::Result<()> {
        let mut first_copies = self.first_copies.lock().unwrap_or_else(PoisonError::into_inner);
        let first = first_copies.entry((original.dev(), original.ino())).or_default().clone();
        drop(first_copies);
        let mut copied_here = None;
        let first = first.get_or_init(|| {
            copied_here.insert(self.file(from, to, original)).is_ok().then(|| to.into())
        });
        if let Some(result) = copied_here {
            return result;
        }
        self.skip(original);
        let first = first.as_ref().ok_or_else(|| io::Error::other("its other name failed"))?;
        match fs::symlink_metadata(to) {
            Ok(link) if link.ino() == fs::symlink_metadata(first)?.ino() => return Ok(()),
            Ok(_) => fs::remove_file(to)?,
            Err(_) => {}
        }
        fs::hard_link(first, to)
    }

    fn skip(&self, original: &Metadata) {
        self.pass.bar.inc(if original.is_file() { original.len() } else { 0 });
    }
}

fn check(pass: &Pass, from: &Path, to: &Path) -> io::Result<()> {
    let original = fs::symlink_metadata(from)?;
    let copy =
        fs::symlink_metadata(to).map_err(|error| io::Error::other(format!("its copy: {error}")))?;
    if original.is_dir() {
        pass.each_entry(from, |entry| check(pass, &entry.path(), &to.join(entry.file_name())))?;
    } else {
        pass.count_file();
    }
    if !looks_the_same(&original, &copy) {
        return Err(io::Error::other("its copy has another type, size, mode, owner or mtime"));
    }
    copy::compare(from, to, &original)?;
    pass.bar.inc(if original.is_file() { original.len() } else { 0 });
    Ok(())
}

fn looks_the_same(original: &Metadata, copy: &Metadata) -> bool {
    let summary = |it: &Metadata| {
        let owner = copy::keeps_owners().then(|| (it.uid(), it.gid()));
        (it.mode(), owner, it.is_file().then_some(it.len()), it.mtime(), it.mtime_nsec())
    };
    summary(original) == summary(copy)
}
