//! `baton cp`: copies trees as `cp -r` does, many files at a time.

mod overlaps;

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{
        AtFlags, FileType, Mode, OFlags, fchmod, mkdirat, mknodat, openat, readlinkat, statat,
        symlinkat, unlinkat,
    },
    io::Errno,
};

use self::overlaps::Overlaps;
use super::{
    Pass, Progress, copy,
    directory::{Directory, has_slash, limit_depth, split},
    is_same, is_within, lock,
};

#[derive(clap::Args)]
#[command(after_help = "\
As with `cp -r`, it acts with your own rights, and the copies are yours, with new times. Files that
exist are overwritten, but never through a link. Holes of 1 MiB are kept. To keep owners, times, hard
links and extended attributes, use `baton import`.

Example:
  baton cp -r /mnt/farm/shots/0420/v3 /mnt/farm/shots/0420/v4")]
pub struct Args {
    /// The files and directories to copy
    #[arg(value_name = "SRC", required = true, num_args = 1..)]
    sources: Vec<PathBuf>,
    /// The copy, or a directory to put the copies in
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// Copy directories, and copy links as links
    #[arg(long, short, short_alias = 'R')]
    recursive: bool,
    /// How many files to copy at once
    #[arg(long, short, default_value_t = 64)]
    jobs: usize,
}

/// A directory, and a name in it.
type Place<'a> = (&'a Directory, &'a OsStr);

/// One of the command's sources, and its copy.
struct Job<'a> {
    path: &'a Path,
    kind: FileType,
    ends: [(Directory, PathBuf); 2],
}

pub fn run(args: &Args) -> Result<ExitCode> {
    baton_os::raise_file_limit();
    // A mistake in any path copies nothing.
    let (mut jobs, mut copies, mut overlaps) = (Vec::new(), HashSet::new(), Overlaps::default());
    for path in &args.sources {
        let job = plan(args, path).with_context(|| format!("cannot copy {path:?}"))?;
        let to = &job.ends[1].1;
        ensure!(copies.insert(to.clone()), "two sources would both be copied to {to:?}");
        overlaps.add_source(&job.ends[0].1)?;
        jobs.push(job);
    }
    let pass = Pass::run(Progress::Bytes(&args.sources), args.jobs, |pass| {
        // `dir/.` is copied into the same directory as the others, and may have their names in it.
        let is_apart = |job: &Job| split(&job.ends[1].1).1 != ".";
        for jobs in jobs.chunk_by(|one, next| is_apart(one) && is_apart(next)) {
            pass.each(
                jobs,
                |job| job.path.into(),
                |job| {
                    let [from, to] = job.ends.each_ref().map(|(dir, path)| (dir, split(path).1));
                    entry(pass, &overlaps, job.path, job.kind, from, to)
                },
            );
        }
    })?;
    Ok(pass.summarize("Copied"))
}

fn plan<'a>(args: &Args, path: &'a Path) -> Result<Job<'a>> {
    let from = if args.recursive && !has_slash(path) { path.into() } else { path.canonicalize()? };
    let from_dir = Directory::at(split(&from).0)?;
    let kind = from_dir.kind_of(split(&from).1)?;
    ensure!(args.recursive || !kind.is_dir(), "it is a directory; add -r");
    // Here `cp` would read from it.
    ensure!(args.recursive || kind.is_file(), "it is no plain file; -r makes another like it");

    let mut to = args.destination.clone();
    if to.is_dir() {
        to.push(Some(split(path).1).filter(|name| *name != "..").unwrap_or(".".as_ref()));
    } else {
        let is_one_name = args.sources.len() == 1 && (kind.is_dir() || !has_slash(&to));
        ensure!(is_one_name, "{to:?} is not a directory");
        crate::typed::check_name_of_copy(path, &to)?;
    }
    let (parent, name) = split(&to);
    let to_dir = Directory::at(parent).with_context(|| format!("cannot find {parent:?}"))?;
    let real = to.canonicalize().or_else(|_| parent.canonicalize().map(|it| it.join(name)))?;
    ensure!(!kind.is_dir() || !is_within(&real, &from), "its copy would be inside it");
    Ok(Job { path, kind, ends: [(from_dir, from), (to_dir, to)] })
}

fn entry(
    pass: &Pass,
    overlaps: &Overlaps,
    path: &Path,
    kind: FileType,
    from: Place,
    to: Place,
) -> io::Result<()> {
    match kind {
        FileType::Directory => return directory(pass, overlaps, path, &from.0.child(from.1)?, to),
        FileType::RegularFile => file(pass, overlaps, from, to)?,
        FileType::Symlink => link(from, to)?,
        _ => {
            let node = statat(from.0, from.1, AtFlags::SYMLINK_NOFOLLOW)?;
            mknodat(to.0, to.1, kind, permissions(node.st_mode), node.st_rdev)?;
        }
    }
    pass.count_file();
    Ok(())
}

fn directory(
    pass: &Pass,
    overlaps: &Overlaps,
    path: &Path,
    from: &Directory,
    (parent, name): Place,
) -> io::Result<()> {
    let (mode, entries) = (permissions(from.metadata()?.mode()), from.entries()?);
    limit_depth(path)?;
    // It must be ours to fill, whatever it is in the end.
    let lent = match mkdirat(parent, name, mode | Mode::RWXU) {
        Ok(()) => Mode::RWXU - mode,
        Err(Errno::EXIST) => Mode::empty(),
        Err(error) => return Err(error.into()),
    };
    let to = parent.child(name)?;
    overlaps.ensure_no_source(&to.metadata()?)?;
    pass.each(
        &entries,
        |(name, _)| path.join(name),
        |(name, kind)| entry(pass, overlaps, &path.join(name), *kind, (from, name), (&to, name)),
    );
    if !lent.is_empty() {
        fchmod(to.reopen()?, Mode::from_raw_mode(to.metadata()?.mode()) - lent)?;
    }
    Ok(())
}

fn file(pass: &Pass, overlaps: &Overlaps, from: Place, to: Place) -> io::Result<()> {
    // Either name may be a pipe's by now.
    let open = |(dir, name): Place, flags, mode| {
        openat(dir, name, flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, mode)
            .map(File::from)
    };
    let source = open(from, OFlags::RDONLY, Mode::empty())?;
    let original = source.metadata()?;
    let create = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
    match open(to, create, permissions(original.mode())) {
        Err(Errno::EXIST) => {}
        made => return copy::bytes(&source, &made?, &pass.bar),
    }
    if !to.0.kind_of(to.1)?.is_file() {
        return Err(io::Error::other("what is in its copy's place is no plain file"));
    }
    let copy = open(to, OFlags::WRONLY, Mode::empty())?;
    let found = copy.metadata()?;
    if is_same(&source.metadata()?, &found) {
        return Err(io::Error::other("it and its copy are the same file"));
    }
    overlaps.ensure_no_source(&found)?;
    let is_overwritten = overlaps.is_overwritten(&found);
    let mut is_overwritten = lock(&is_overwritten);
    if !std::mem::replace(&mut *is_overwritten, true) {
        copy.set_len(0)?;
        return copy::bytes(&source, &copy, &pass.bar);
    }
    match copy::are_equal(&source, &open(to, OFlags::RDONLY, Mode::empty())?)? {
        true => Ok(()),
        false => Err(io::Error::other("its copy is a hard link to a different file's; remove it")),
    }
}

fn link(from: Place, (dir, name): Place) -> io::Result<()> {
    let target = readlinkat(from.0, from.1, Vec::new())?;
    match readlinkat(dir, name, Vec::new()) {
        Ok(found) if found == target => return Ok(()),
        Ok(_) => unlinkat(dir, name, AtFlags::empty())?,
        // Anything else in its place stays, and may be the very file that it leads to.
        Err(_) => {}
    }
    Ok(symlinkat(&target, dir, name)?)
}

/// A copy has another owner, so it must not be set-id.
fn permissions(mode: u32) -> Mode {
    Mode::from_raw_mode(mode) - Mode::SUID - Mode::SGID
}
