//! `baton rm`: removes trees, many directories at a time.

use std::{
    ffi::{OsStr, OsString},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, FileType, unlinkat};

use super::{
    Pass, Progress,
    directory::{Directory, has_slash, limit_depth, split},
};
use crate::dev::mounts;

#[derive(clap::Args)]
#[command(after_help = "\
It acts with your own rights, follows no link, enters no other mount, and asks no question.
Linux removes one name at a time from a directory, so a single flat one is no quicker than with rm.

Example:
  baton rm -r /mnt/farm/shows/kestrel/old-renders")]
pub struct Args {
    /// Files or directories on a BatonFS mount
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Remove directories, and all that is in them
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// Pass over a PATH that does not exist
    #[arg(long, short)]
    force: bool,
    /// How many directories to empty at once
    #[arg(long, short, default_value_t = 64)]
    jobs: usize,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    baton_os::raise_file_limit();
    // A mistake in any path removes nothing.
    let mut targets = Vec::new();
    for path in &args.paths {
        let target = find(args, path).with_context(|| format!("cannot remove {path:?}"))?;
        targets.extend(target.map(|it| (path, it)));
    }
    let pass = Pass::run(Progress::Names, args.jobs, |pass| {
        pass.each(
            &targets,
            |(path, _)| path.to_path_buf(),
            |(path, (dir, kind))| remove(pass, path, dir, split(path).1, *kind),
        );
    })?;
    Ok(pass.summarize("Removed"))
}

fn find(args: &Args, path: &Path) -> Result<Option<(Directory, FileType)>> {
    let (dir, name) = split(path);
    ensure!(name != "." && name != "..", "give the directory by its own name");
    let (kind, dir) = match Directory::at(dir).and_then(|dir| Ok((dir.kind_of(name)?, dir))) {
        Err(error) if args.force && error.kind() == io::ErrorKind::NotFound => {
            return crate::typed::check_absence(path).map(|()| None);
        }
        found => found?,
    };
    ensure!(mounts::is_baton(dir.metadata()?.dev())?, "it is not inside a BatonFS mount");
    ensure!(args.recursive || !kind.is_dir(), "it is a directory; add -r");
    // A shell's completion puts one after a link to a directory too.
    ensure!(!has_slash(path) || path.is_dir(), "it is not a directory");
    Ok(Some((dir, kind)))
}

fn remove(
    pass: &Pass,
    path: &Path,
    dir: &Directory,
    name: &OsStr,
    kind: FileType,
) -> io::Result<()> {
    let attempt = || -> io::Result<()> {
        if kind.is_dir() {
            let rmdir = || unlinkat(dir, name, AtFlags::REMOVEDIR);
            return match empty(pass, path, &dir.child(name)?) {
                Ok(()) => Ok(rmdir()?),
                // One that is empty already need not be readable.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    rmdir().map_err(|_| error)
                }
                Err(error) => Err(error),
            };
        }
        unlinkat(dir, name, AtFlags::empty())?;
        pass.count_file();
        pass.bar.inc(1);
        Ok(())
    };
    match attempt() {
        // Other nodes may be removing the same tree.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn empty(pass: &Pass, path: &Path, dir: &Directory) -> io::Result<()> {
    limit_depth(path)?;
    if dir.is_mount_point()? {
        return Err(io::Error::other("something is mounted here"));
    }
    let (dirs, files): (Vec<_>, Vec<_>) =
        dir.entries()?.into_iter().partition(|(_, kind)| kind.is_dir());
    pass.bar.inc_length(files.len() as u64);
    let remove = |(name, kind): &(OsString, _)| remove(pass, &path.join(name), dir, name, *kind);
    // More threads in one directory would only wait for its lock.
    rayon::join(
        || files.iter().for_each(|file| pass.note(&path.join(&file.0), remove(file))),
        || pass.each(&dirs, |(name, _)| path.join(name), remove),
    );
    Ok(())
}
