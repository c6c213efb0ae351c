//! `baton import`: brings an existing tree in.
//!
//! A copy is made under a temporary name, synced, read back and given its attributes, and only then
//! renamed. So an earlier copy stays until there is a better one, a file that matches is
//! finished, and resuming needs no state of its own. Both trees are walked [by descriptors](Held).

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs,
    io::{
        self,
        ErrorKind::{AlreadyExists, NotFound, StaleNetworkFileHandle},
    },
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use rustix::{
    fs::{AtFlags, CWD, linkat},
    rand::{GetRandomFlags, getrandom},
};

use super::{
    Pass, Progress, copy,
    directory::{limit_depth, split},
    foreign::{NARROWED, Tally},
    held::{Held, Identity},
    is_same, is_within, lock, provenance,
};
use crate::{dev::mounts, typed};

/// A temporary name is this and 32 random hexadecimal digits.
const DRAFT: &str = ".baton-import-";
/// Another import takes our drafts for leftovers, but clears each directory only once.
const DRAFT_TRIES: usize = 8;
const JOBS: usize = 32;

#[derive(clap::Args)]
#[command(after_help = "\
It keeps owners, modes, times, links, holes and extended attributes, and reads every file back.
It says which attributes it has left behind, such as Lustre's layouts. An NFSv4 access control list
becomes a mode that grants nobody more than the list did.

Run it again after an interruption, or to catch up. Files in DEST that differ from SRC's are
replaced, and others are left alone. A file over 64 KiB whose inode number, size and times show no
change is not read, unless you add --verify.

Examples:
  baton import /nfs/shows /mnt/farm/shows
  baton import --check /nfs/shows /mnt/farm/shows     best run on another node")]
pub struct Args {
    /// The tree to copy
    #[arg(value_name = "SRC")]
    source: PathBuf,
    /// The directory, on a BatonFS mount, that becomes a copy of SRC
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// Change nothing, but compare every byte, link, owner, mode, mtime and extended attribute
    #[arg(long)]
    check: bool,
    /// Read every file that has been copied before, and replace those that differ or cannot be read
    #[arg(long, conflicts_with = "check")]
    verify: bool,
    /// Copy from NFSv3 too: its server has no NFSv4 or Windows lists, which NFSv3 would not show
    #[arg(long)]
    no_hidden_acls: bool,
    /// How many files to copy at once
    #[arg(long, short, default_value_t = JOBS)]
    jobs: usize,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let find = |path: &Path| -> Result<(PathBuf, Held)> {
        let open = || path.canonicalize().and_then(|real| Ok((real.clone(), Held::at(&real)?)));
        let (real, held) = open().with_context(|| format!("cannot find {}", path.display()))?;
        ensure!(held.metadata.is_dir(), "{} is not a directory", path.display());
        Ok((real, held))
    };
    let (from, original) = find(&args.source)?;
    let vets_mounts = !args.check && !args.no_hidden_acls;
    if vets_mounts {
        ensure_lists_show(&original)
            .with_context(|| format!("cannot import {}", from.display()))?;
    }
    if let Some(parent) = args.destination.parent() {
        typed::check_path(parent, parent).map_err(anyhow::Error::msg)?;
    }
    typed::check_name_of_copy(&args.source, &args.destination)?;
    let wanted = std::path::absolute(&args.destination)?;
    let missing = wanted.parent().zip(wanted.file_name()).filter(|_| !wanted.exists());
    let (mut to, mut top) = find(missing.map_or(&wanted, |(parent, _)| parent))?;
    to.extend(missing.map(|(_, name)| name));
    ensure!(!is_within(&to, &from) && !is_within(&from, &to), "one tree is inside the other");
    ensure!(
        mounts::is_baton(top.metadata.dev())?,
        "{} is not on a BatonFS mount, so nothing there is in the cluster; check the path, and \
         that this machine's node is running",
        to.display()
    );
    if let Some((_, name)) = missing {
        ensure!(!args.check, "cannot find {}", to.display());
        top = directory_in(&top, name).with_context(|| format!("cannot make {}", to.display()))?;
    }

    let options =
        Options { checks: args.check, verifies: args.verify, vets_mounts, jobs: args.jobs };
    let (pass, Totals { left_behind, unread, .. }) = walk((&from, &original), &top, options)?;
    lock(&left_behind).print();
    if !args.check {
        lock(&left_behind).print_acls();
    }
    if let count @ 1.. = unread.into_inner() {
        println!(
            "{} files show no change, and were not read. --verify reads them too.",
            HumanCount(count)
        );
    }
    Ok(pass.summarize(if args.check { "Checked" } else { "Imported" }))
}

/// Fills a new directory. Gives the pass, and how many directories it has copied.
pub(super) fn into_new(source: (&Path, &Held), top: &Held) -> Result<(Pass, u64)> {
    let options = Options { checks: false, verifies: false, vets_mounts: false, jobs: JOBS };
    walk(source, top, options).map(|(pass, totals)| (pass, totals.directories.into_inner()))
}

struct Options {
    checks: bool,
    verifies: bool,
    vets_mounts: bool,
    jobs: usize,
}

#[derive(Default)]
struct Totals {
    left_behind: Mutex<Tally>,
    /// How many earlier copies were judged by their attributes alone.
    unread: AtomicU64,
    directories: AtomicU64,
}

fn walk(
    (from, original): (&Path, &Held),
    top: &Held,
    Options { checks, verifies, vets_mounts, jobs }: Options,
) -> Result<(Pass, Totals)> {
    baton_os::raise_file_limit();
    let totals = Totals::default();
    let pass = Pass::run(Progress::Bytes(&[from.into()]), jobs, |pass| {
        let (first_copies, links, originals) = Default::default();
        let import = Import {
            pass,
            from,
            top,
            verifies,
            clocks: provenance::Clocks::default(),
            vets_mounts,
            totals: &totals,
            first_copies,
            links,
            originals,
        };
        import.account_for(from, original);
        let outcome = top.child(".".as_ref()).and_then(|copy| match checks {
            true => import.check(from, original, &copy),
            false => import.directory(from, original, copy),
        });
        pass.note(from, outcome);
        let mut links = Vec::from_iter(lock(&import.links).drain().filter(|it| it.1.len() > 1));
        links.iter_mut().for_each(|(_, names)| names.sort());
        pass.each(
            &links,
            |(_, names)| names[0].path.clone(),
            |(identity, names)| import.rejoin(original, *identity, names),
        );
    })?;
    Ok((pass, totals))
}

/// The first name of an inode that was copied, its ctime then, and which inode its copy is, unless that failed.
type FirstCopy = Arc<OnceLock<Option<(PathBuf, Ctime, Identity)>>>;
type Ctime = (i64, i64);

fn ctime(Held { metadata, .. }: &Held) -> Ctime {
    (metadata.ctime(), metadata.ctime_nsec())
}

/// One name of a file that has several, with the directories that it and its copy are in.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct LinkName {
    path: PathBuf,
    dirs: [Identity; 2],
}

/// Each `path` below is an entry's in the source. It is for messages, and is never opened.
struct Import<'a> {
    pass: &'a Pass,
    from: &'a Path,
    /// The destination.
    top: &'a Held,
    verifies: bool,
    clocks: provenance::Clocks,
    vets_mounts: bool,
    totals: &'a Totals,
    /// For originals that have several names.
    first_copies: Mutex<HashMap<Identity, FirstCopy>>,
    links: Mutex<HashMap<Identity, Vec<LinkName>>>,
    /// For copies that have several names: the one original that each stands for.
    originals: Mutex<HashMap<Identity, Identity>>,
}

impl Import<'_> {
    fn each_child(
        &self,
        path: &Path,
        original: &Held,
        visit: impl Fn(&Path, &OsStr, &Held) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        limit_depth(path)?;
        self.pass.each(
            &original.names()?,
            |name| path.join(name),
            |name| {
                let device = original.metadata.dev();
                let (path, original) = (path.join(name), original.child(name)?);
                if self.vets_mounts && original.metadata.dev() != device {
                    ensure_lists_show(&original)?;
                }
                self.account_for(&path, &original);
                visit(&path, name, &original)
            },
        );
        Ok(())
    }

    fn account_for(&self, path: &Path, original: &Held) {
        lock(&self.totals.left_behind).add(&original.left_behind);
        lock(&self.totals.left_behind).add_acls(&original.xattrs);
        if original.left_behind.is_narrowed {
            self.pass.tell(path, NARROWED);
        }
    }

    fn directory(&self, path: &Path, original: &Held, copy: Held) -> io::Result<()> {
        self.ensure_in_cluster(&copy)?;
        self.totals.directories.fetch_add(1, Relaxed);
        let names = copy.names()?;
        // A user who may rename a directory of another's can put their own, or a public one, under
        // its name. Its copy must not be opened to them while the other's files are still in it.
        let is_handed_over =
            path != self.from && !names.is_empty() && copy::opens_up(original, &copy);
        if is_handed_over {
            ensure_no_strays(original, &copy, |_, _| true)?;
        }
        copy::narrow(original, &copy)?;
        for name in names.iter().filter(|name| is_draft(name)) {
            if original.child_if_any(name)?.is_none() {
                unless_done(fs::remove_file(copy.path().join(name)), NotFound)?;
            }
        }
        let dirs = [original.identity(), copy.identity()];
        self.each_child(path, original, |path, name, original| {
            self.clocks.see(original);
            if original.metadata.is_dir() {
                self.ensure_apart(original)?;
                return self.directory(path, original, directory_in(&copy, name)?);
            }
            match original.metadata.nlink() {
                1 => self.file(original, &copy, name).map(drop)?,
                _ => {
                    self.hard_link(path, original, &copy, name)?;
                    let name = LinkName { path: path.into(), dirs };
                    lock(&self.links).entry(original.identity()).or_default().push(name);
                }
            }
            self.pass.count_file();
            Ok(())
        })?;
        if is_handed_over {
            ensure_no_strays(original, &copy, |it, copy| !copy::changes_hands(it, copy))?;
        }
        copy::attributes(original, copy).map(drop)
    }

    /// A file that is there already is never changed in place, since it may have other names.
    fn file(&self, original: &Held, dir: &Held, name: &OsStr) -> io::Result<Identity> {
        let compare = |copy: &Held| {
            self.clocks.await_next_tick(original);
            copy::compare_contents(original, copy)
        };
        if let Some(copy) = dir.child_if_any(name)?
            && copy::compare_attributes(original, &copy).is_ok()
            && let is_in_doubt = provenance::is_in_doubt(original, &copy)
            && let reads = (self.verifies || is_in_doubt)
            && (!reads || compare(&copy).is_ok())
            && self.stands_for(&copy, original)
        {
            self.totals.unread.fetch_add((!reads).into(), Relaxed);
            self.count_bytes(original);
            if is_in_doubt {
                provenance::record(original, &copy)?;
            }
            return Ok(copy.identity());
        }
        let copy = replace(dir, name, |draft| {
            self.clocks.await_next_tick(original);
            let copy = copy::contents(original, draft, &self.pass.bar)?;
            copy::compare_contents(original, &copy)?;
            let copy = copy::attributes(original, copy)?;
            provenance::record(original, &copy).map(|()| copy)
        })?;
        Ok(copy.identity())
    }

    fn hard_link(&self, path: &Path, original: &Held, dir: &Held, name: &OsStr) -> io::Result<()> {
        let (first, mut failure) = (self.first_copy(original), None);
        let first = first.get_or_init(|| {
            let copy = self.file(original, dir, name).map_err(|error| failure = Some(error));
            Some((path.into(), ctime(original), copy.ok()?))
        });
        let Some((first, first_ctime, identity)) = first else {
            return Err(failure.unwrap_or_else(|| io::Error::other("its other name failed")));
        };
        if first == path {
            return Ok(());
        }
        // Its number may have gone to another file meanwhile.
        if ctime(original) != *first_ctime {
            let copy = self.below(self.top, first)?;
            copy::compare_attributes(original, &copy)
                .and_then(|()| copy::compare_contents(original, &copy))
                .map_err(|_| io::Error::other("it changed during the import; run that again"))?;
        }
        self.count_bytes(original);
        if dir.child_if_any(name)?.is_some_and(|link| link.identity() == *identity) {
            return Ok(());
        }
        let copy = self.below(self.top, first)?;
        let link = |draft: &Path| {
            linkat(CWD, copy.path(), CWD, draft, AtFlags::SYMLINK_FOLLOW)?;
            Ok(draft.to_owned())
        };
        match (copy.identity() == *identity).then(|| replace(dir, name, link)) {
            // A rename leaves both names if they are links to one file already.
            Some(Ok(draft)) => unless_done(fs::remove_file(draft), NotFound),
            Some(Err(error)) if self.below(self.top, first)?.identity() == *identity => Err(error),
            // Another import has replaced the first copy, which `rejoin` sees to.
            _ => Ok(()),
        }
    }

    /// Two imports at once each make a copy of a file with several names. Both then keep that of its
    /// least name, and each looks again after any change, so the last to finish leaves them whole.
    fn rejoin(&self, source: &Held, identity: Identity, names: &[LinkName]) -> io::Result<()> {
        let copy_of = |it: &LinkName| Some(self.below(self.top, &it.path).ok()?.identity());
        for _ in 0..DRAFT_TRIES {
            let first = copy_of(&names[0]);
            if first.is_some() && names[1..].iter().all(|it| copy_of(it) == first) {
                return Ok(());
            }
            lock(&self.first_copies).remove(&identity);
            for LinkName { path, dirs } in names {
                let (parent, name) = split(path);
                let (from, to) = (self.below(source, parent)?, self.below(self.top, parent)?);
                let original = from.child(name)?;
                if (original.identity(), [from.identity(), to.identity()]) != (identity, *dirs) {
                    return Err(io::Error::other("one of its names was moved meanwhile"));
                }
                self.hard_link(path, &original, &to, name)?;
                copy::times(&from, &to)?;
            }
        }
        Err(io::Error::other("its copies were replaced again and again; run one import at a time"))
    }

    /// What is in the place of `path` in the source or the destination.
    fn below(&self, top: &Held, path: &Path) -> io::Result<Held> {
        let mut steps = path.iter().skip(self.from.iter().count());
        steps.try_fold(top.child(".".as_ref())?, |dir, step| dir.child(step))
    }

    fn check(&self, path: &Path, original: &Held, copy: &Held) -> io::Result<()> {
        self.ensure_in_cluster(copy)?;
        if original.metadata.is_dir() {
            self.each_child(path, original, |path, name, original| {
                let lacks = |error| io::Error::other(format!("its copy: {error}"));
                self.check(path, original, &copy.child(name).map_err(lacks)?)
            })?;
            return copy::compare_attributes(original, copy);
        }
        self.pass.count_file();
        copy::compare_attributes(original, copy)?;
        let is_with_its_links = original.metadata.nlink() == 1 || {
            let first = self.first_copy(original);
            let first = first.get_or_init(|| Some((path.into(), ctime(original), copy.identity())));
            first.as_ref().is_some_and(|(.., identity)| *identity == copy.identity())
        };
        if !is_with_its_links || !self.stands_for(copy, original) {
            return Err(io::Error::other("its copy has other hard links"));
        }
        copy::compare_contents(original, copy)?;
        self.count_bytes(original);
        Ok(())
    }

    /// A bind mount can hide that the destination is inside the source, until the walk gets there.
    fn ensure_apart(&self, original: &Held) -> io::Result<()> {
        let now = |it: &Held| fs::metadata(it.path());
        match original.metadata.ino() == self.top.metadata.ino()
            && is_same(&now(original)?, &now(self.top)?)
        {
            true => Err(io::Error::other("it is the destination: one tree is inside the other")),
            false => Ok(()),
        }
    }

    fn ensure_in_cluster(&self, copy: &Held) -> io::Result<()> {
        match copy.metadata.dev() == self.top.metadata.dev() {
            true => Ok(()),
            false => Err(io::Error::other("something is mounted over its copy; unmount that")),
        }
    }

    fn first_copy(&self, original: &Held) -> FirstCopy {
        lock(&self.first_copies).entry(original.identity()).or_default().clone()
    }

    /// False if the copy is also that of another file, which was once a hard link to this one.
    fn stands_for(&self, copy: &Held, original: &Held) -> bool {
        let wanted = original.identity();
        copy.metadata.nlink() == 1
            || *lock(&self.originals).entry(copy.identity()).or_insert(wanted) == wanted
    }

    fn count_bytes(&self, Held { metadata, .. }: &Held) {
        self.pass.bar.inc(if metadata.is_file() { metadata.len() } else { 0 });
    }
}

fn ensure_lists_show(original: &Held) -> io::Result<()> {
    match mounts::is_nfs3(original.metadata.dev())? {
        true => Err(io::Error::other(
            "NFSv3 hides a server's NFSv4 and Windows access control lists, so the copies may be open \
             to users whom those deny. Mount it with NFSv4, or add --no-hidden-acls if it has none",
        )),
        false => Ok(()),
    }
}

/// Makes it if it is missing.
fn directory_in(parent: &Held, name: &OsStr) -> io::Result<Held> {
    let dir = match parent.child_if_any(name)? {
        Some(dir) => dir,
        None => {
            let made = fs::DirBuilder::new().mode(0o700).create(parent.path().join(name));
            unless_done(made, AlreadyExists)?;
            parent.child(name)?
        }
    };
    match dir.metadata.is_dir() {
        true => Ok(dir),
        false => Err(io::Error::other("what is in its copy's place is no directory; remove that")),
    }
}

/// `done` is the error for a step that another import has taken meanwhile.
fn unless_done(outcome: io::Result<()>, done: io::ErrorKind) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == done { Ok(()) } else { Err(error) })
}

/// Has `make` make something under a temporary name, and gives it `name` if that went well.
fn replace<T>(dir: &Held, name: &OsStr, make: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    for _ in 0..DRAFT_TRIES {
        let mut random = [0; 16];
        getrandom(&mut random, GetRandomFlags::empty())?;
        let draft = dir.path().join(format!("{DRAFT}{:032x}", u128::from_le_bytes(random)));
        let placed =
            make(&draft).and_then(|made| fs::rename(&draft, dir.path().join(name)).map(|()| made));
        let Err(error) = placed else { return placed };
        let is_gone = fs::remove_file(&draft).is_err_and(|it| it.kind() == NotFound);
        if !is_gone || !matches!(error.kind(), NotFound | StaleNetworkFileHandle) {
            return Err(error);
        }
    }
    Err(io::Error::other(
        "its unfinished copy was removed again and again; run one import at a time",
    ))
}

fn is_draft(name: &OsString) -> bool {
    let digits = name.to_str().and_then(|name| name.strip_prefix(DRAFT));
    digits.is_some_and(|it| it.len() == 32 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Fails unless everything below the copy has an original that it `matches`.
fn ensure_no_strays(
    original: &Held,
    copy: &Held,
    matches: fn(&Held, &Held) -> bool,
) -> io::Result<()> {
    for name in copy.names()?.iter().filter(|name| !is_draft(name)) {
        let (child, is_dir) = (copy.child(name)?, |it: &Held| it.metadata.is_dir());
        let its_original = original.child_if_any(name)?;
        match its_original.filter(|it| is_dir(it) == is_dir(&child) && matches(it, &child)) {
            Some(it) if is_dir(&it) => ensure_no_strays(&it, &child, matches)?,
            Some(_) => {}
            None => {
                return Err(io::Error::other(format!(
                    "its copy has another owner or is more private, and holds {name:?}, which did \
                     not come from it; move that away, or give the copy the new owner and \
                     permissions if they may apply to it"
                )));
            }
        }
    }
    Ok(())
}
