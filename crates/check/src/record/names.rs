//! Programs that fight over a few names: create, link, rename and remove them, and look at them.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::fs::{AtFlags, Mode, OFlags, RawDir, RenameFlags, StatxFlags};

use super::site::{Site, Step};
use super::{Program, program};
use crate::clock::{SECOND, Time};
use crate::op::{Answer, Arena, Dir, NameOp, Op, Place, RenameMode};

/// More nodes than this in one arena would make its search too wide.
const NODES_PER_ARENA: u32 = 5;
const FIXED: [Dir; 2] = [Dir::Fixed(0), Dir::Fixed(1)];

pub fn programs() -> Vec<Program> {
    let changers = [true, true, false].map(|hot| program(move |site| change(site, hot)));
    let watchers =
        [true, false, false, false, false].map(|hot| program(move |site| watch(site, hot)));
    changers.into_iter().chain(watchers).collect()
}

fn arena_path(arena: Arena) -> String {
    format!("names/{arena:?}")
}

fn parse_arena(name: &str) -> Option<Arena> {
    let [hot, lane, period] = name.split('-').collect::<Vec<_>>()[..] else { return None };
    Some(Arena { hot: hot == "hot", lane: lane.parse().ok()?, period: period.parse().ok()? })
}

/// The arena that is in use now, and when its time is up.
fn enter(site: &Site, hot: bool) -> Step<(Arena, Time)> {
    let length = if hot { 3 * SECOND } else { 20 * SECOND };
    let lanes = site.nodes.div_ceil(NODES_PER_ARENA);
    let arena = Arena { hot, lane: site.node % lanes, period: site.now() / length };
    let path = arena_path(arena);
    site.prepare(&["names".into(), path.clone(), format!("{path}/0"), format!("{path}/1")], &[])?;
    Ok((arena, (arena.period + 1) * length))
}

fn change(site: &mut Site, hot: bool) -> Step {
    let (arena, until) = enter(site, hot)?;
    let mut view = View { arena, subdir: None, file: None };
    while site.now() < until && !site.stopping() {
        if let Err(failure) = view.step(site) {
            // One unanswered change for each thread is all that a search should have to try.
            site.sleep_until(until);
            return Err(failure);
        }
        if hot { site.rest(0.1, 50.0) } else { site.rest(50.0, 3000.0) }
    }
    Ok(())
}

fn watch(site: &mut Site, hot: bool) -> Step {
    let (arena, until) = enter(site, hot)?;
    let view = View { arena, subdir: None, file: None };
    let place = view.some_place(site);
    let op = if site.rng.u8(..4) == 0 { NameOp::List(place.0) } else { NameOp::Lookup(place) };
    site.watch(
        &Op::Name(arena, op),
        until,
        |errno| op.refusal(errno).is_some(),
        || view.perform(site, op),
    )
}

pub fn audit(site: &mut Site) -> Step {
    for name in site.act(Op::Prepare, || site.list("names"))? {
        let Some(arena) = parse_arena(&name) else { continue };
        let view = View { arena, subdir: None, file: None };
        // A crash may have left the arena half made.
        if site.act(Op::Prepare, || site.list(&arena_path(arena)))?.len() == FIXED.len() {
            FIXED.into_iter().try_for_each(|dir| view.call(site, NameOp::List(dir)))?;
        }
    }
    Ok(())
}

/// One thread's hold on an arena. A path with two changing parts would not be resolved atomically
/// even on a local disk, so subdirectories and the sources of links are reached through descriptors.
struct View {
    arena: Arena,
    subdir: Option<(u64, OwnedFd)>,
    file: Option<(u64, OwnedFd)>,
}

impl View {
    fn some_place(&self, site: &mut Site) -> Place {
        let dir = match &self.subdir {
            Some((inode, _)) if site.rng.u8(..4) == 0 => Dir::Inode(*inode),
            _ => FIXED[site.rng.usize(..FIXED.len())],
        };
        let file = Place::FILES[site.rng.usize(..Place::FILES.len())];
        Place(dir, if site.rng.u8(..4) == 0 { Place::SUBDIR } else { file })
    }

    fn some_place_like(&self, site: &mut Site, like: char) -> Place {
        loop {
            let place = self.some_place(site);
            if (place.1 == Place::SUBDIR) == (like == Place::SUBDIR) {
                return place;
            }
        }
    }

    fn step(&mut self, site: &mut Site) -> Step {
        let at = self.some_place(site);
        let op = match (site.rng.u8(..20), &self.file) {
            (0..4, _) => NameOp::Create(at),
            (4..7, _) => NameOp::Remove(at),
            (7..13, _) => {
                let modes = [
                    RenameMode::Replace,
                    RenameMode::Replace,
                    RenameMode::NoReplace,
                    RenameMode::Exchange,
                ];
                let mode = modes[site.rng.usize(..modes.len())];
                NameOp::Rename { from: at, to: self.some_place_like(site, at.1), mode }
            }
            (13, Some((inode, _))) => {
                NameOp::Link { inode: *inode, to: self.some_place_like(site, Place::FILES[0]) }
            }
            (14..16, _) => NameOp::Lookup(at),
            (16, _) => NameOp::List(at.0),
            _ => return self.grab(site, at),
        };
        self.call(site, op)
    }

    fn call(&self, site: &Site, op: NameOp) -> Step {
        note(site, self.arena, op, || self.perform(site, op))
    }

    /// A lookup that keeps what it finds.
    fn grab(&mut self, site: &Site, at: Place) -> Step {
        let mut found = None;
        note(site, self.arena, NameOp::Lookup(at), || {
            let (base, path) = self.locate(site, at);
            let opened = rustix::fs::openat(base, path, OFlags::PATH, Mode::empty())?;
            Ok(Answer::Inode(found.insert((inode_of(&opened)?, opened)).0))
        })?;
        let kept = if at.1 == Place::SUBDIR { &mut self.subdir } else { &mut self.file };
        *kept = found.or(kept.take());
        Ok(())
    }

    fn locate<'a>(&'a self, site: &'a Site, Place(dir, name): Place) -> (BorrowedFd<'a>, String) {
        match dir {
            Dir::Fixed(dir) => {
                (site.root.as_fd(), format!("{}/{dir}/{name}", arena_path(self.arena)))
            }
            Dir::Inode(_) => (
                self.subdir.as_ref().expect("only a held directory is chosen").1.as_fd(),
                name.into(),
            ),
        }
    }

    fn perform(&self, site: &Site, op: NameOp) -> io::Result<Answer> {
        let locate = |place| self.locate(site, place);
        match op {
            NameOp::Create(at) => {
                let (base, path) = locate(at);
                if at.1 != Place::SUBDIR {
                    let flags = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY;
                    let created =
                        rustix::fs::openat(base, path, flags, Mode::from_raw_mode(0o644))?;
                    return Ok(inode_of(&created).map_or(Answer::Done, Answer::Inode));
                }
                rustix::fs::mkdirat(base, path, Mode::from_raw_mode(0o755))?;
            }
            NameOp::Remove(at) => {
                let ((base, path), is_dir) = (locate(at), at.1 == Place::SUBDIR);
                rustix::fs::unlinkat(
                    base,
                    path,
                    if is_dir { AtFlags::REMOVEDIR } else { AtFlags::empty() },
                )?;
            }
            NameOp::Link { to, .. } => {
                let (_, source) = self.file.as_ref().expect("only a held file is linked");
                let ((base, path), source) =
                    (locate(to), format!("/proc/thread-self/fd/{}", source.as_raw_fd()));
                rustix::fs::linkat(rustix::fs::CWD, source, base, path, AtFlags::SYMLINK_FOLLOW)?;
            }
            NameOp::Rename { from, to, mode } => {
                let ((from_base, from), (to_base, to)) = (locate(from), locate(to));
                let flags = match mode {
                    RenameMode::Replace => RenameFlags::empty(),
                    RenameMode::NoReplace => RenameFlags::NOREPLACE,
                    RenameMode::Exchange => RenameFlags::EXCHANGE,
                };
                rustix::fs::renameat_with(from_base, from, to_base, to, flags)?;
            }
            NameOp::Lookup(at) => {
                let (base, path) = locate(at);
                return Ok(Answer::Inode(
                    rustix::fs::statat(base, path, AtFlags::SYMLINK_NOFOLLOW)?.st_ino,
                ));
            }
            NameOp::List(dir) => {
                let (base, path) = locate(Place(dir, '.'));
                return list(rustix::fs::openat(base, path, OFlags::DIRECTORY, Mode::empty())?);
            }
        }
        Ok(Answer::Done)
    }
}

/// Only a failure is an error. A refusal is an answer.
pub fn note(
    site: &Site,
    arena: Arena,
    op: NameOp,
    call: impl FnOnce() -> io::Result<Answer>,
) -> Step {
    match site.call(Op::Name(arena, op), call) {
        Err(error) if error.raw_os_error().and_then(|errno| op.refusal(errno)).is_none() => {
            Err(error)
        }
        _ => Ok(()),
    }
}

/// Asks only the kernel, so that the answer belongs to the call that opened the descriptor.
pub fn inode_of(opened: impl AsFd) -> io::Result<u64> {
    Ok(rustix::fs::statx(
        opened,
        "",
        AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
        StatxFlags::INO,
    )?
    .stx_ino)
}

fn list(dir: OwnedFd) -> io::Result<Answer> {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut entries, mut listing) = (RawDir::new(dir, &mut buffer), Vec::new());
    while let Some(entry) = entries.next() {
        let entry = entry?;
        match entry.file_name().to_bytes() {
            b"." | b".." => {}
            [name] => listing.push((char::from(*name), entry.ino())),
            _ => listing.push((char::REPLACEMENT_CHARACTER, entry.ino())),
        }
    }
    listing.sort_unstable();
    Ok(Answer::Listing(listing))
}
