//! A snapshot is a whole tree, never changes, and has each name and file as it was at some moment
//! while the snapshot was being taken.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use baton_wire::{Ino, fs::Kind};

use crate::{
    cells,
    cluster::DARKROOM,
    history::{Actor, Event, FileEvent, FrameOp, History, Photo, is_failure},
    model::{file::FileOp, names::NameOp},
    photographer::{Picture, Pictured},
    workload::{FRAME_UNIT, NAMES_MAX},
};

pub const PHOTOGRAPHER: Actor = Actor { node: DARKROOM, life: 0 };

pub fn are_whole_and_never_change(history: &History) -> Result<(), String> {
    for (snapshot, photo) in history.photos.borrow().iter() {
        let mut first = None;
        for reading in &photo.readings {
            let picture = match reading {
                Ok(picture) => picture,
                Err(error) if is_failure(*error) => continue,
                Err(error) => return Err(format!("snapshot {snapshot}: {error}")),
            };
            is_a_tree(picture).map_err(|why| format!("snapshot {snapshot}: {why}"))?;
            let first = *first.get_or_insert(picture);
            let mut paths = first.keys().chain(picture.keys());
            if let Some(path) = paths.find(|path| first.get(*path) != picture.get(*path)) {
                let [before, after] = [first, picture].map(|it| it.get(path).map(|it| it.attr));
                return Err(format!("snapshot {snapshot}: {path} was {before:?}, then {after:?}"));
            }
        }
    }
    Ok(())
}

pub fn diffs_are_exact(history: &History) -> Result<(), String> {
    let photos = history.photos.borrow();
    for (snapshot, photo) in photos.iter() {
        let Some((old, said)) = &photo.diff else { continue };
        let Some((before, after)) = photos[old].picture().zip(photo.picture()) else { continue };
        // Moving appended bytes into a chunk is no change, and a cut's progress is none either.
        let version = |it: &Pictured| (it.attr.ino, it.attr.version);
        let differs =
            |path: &&String| before.get(*path).map(version) != after.get(*path).map(version);
        let spell = |path: &String| path.strip_prefix('/').unwrap_or(".").as_bytes().to_vec();
        let expected = before.keys().chain(after.keys()).filter(differs).map(spell).collect();
        if let Some(path) = BTreeSet::from_iter(said.clone()).symmetric_difference(&expected).next()
        {
            return Err(format!(
                "that of {old} and {snapshot} is wrong about {}",
                path.escape_ascii()
            ));
        }
    }
    Ok(())
}

/// The last snapshot shows each copy, perhaps long after its own snapshot has gone.
pub fn restores_stay_whole(history: &History) -> Result<(), String> {
    let photos = history.photos.borrow();
    let Some(last) = photos.values().last().and_then(Photo::picture) else { return Ok(()) };
    for (snapshot, photo) in photos.iter() {
        for (dir, copy) in &photo.restores {
            if photo.picture().is_some_and(|then| !subtree(then, dir).eq(subtree(last, copy))) {
                return Err(format!("{copy} differs from {dir} in snapshot {snapshot}"));
            }
        }
    }
    Ok(())
}

/// All that a restore keeps of a directory of the root.
fn subtree<'a>(picture: &'a Picture, dir: &'a str) -> impl Iterator<Item = impl PartialEq> {
    picture.iter().filter_map(move |(path, Pictured { attr, xattrs, bytes })| {
        let rest = path
            .strip_prefix('/')?
            .strip_prefix(dir)
            .filter(|it| it.is_empty() || it.starts_with('/'))?;
        Some((
            rest, attr.kind, attr.mode, attr.uid, attr.gid, attr.nlink, attr.mtime, xattrs, bytes,
        ))
    })
}

/// Half of a rename or of a link would leave a count or a parent wrong.
fn is_a_tree(picture: &Picture) -> Result<(), String> {
    let mut links = BTreeMap::<Ino, u32>::new();
    for (path, Pictured { attr, .. }) in picture {
        let parent = path.rsplit_once('/').map(|(dir, _)| picture[dir].attr.ino);
        *links.entry(attr.ino).or_default() += if attr.kind == Kind::Dir { 2 } else { 1 };
        if let Some(parent) = parent.filter(|_| attr.kind == Kind::Dir) {
            *links.entry(parent).or_default() += 1;
            if attr.parent != parent {
                return Err(format!("{path} has the parent {}", attr.parent));
            }
        }
    }
    match picture.iter().find(|(_, it)| it.attr.nlink != links[&it.attr.ino]) {
        Some((path, it)) => Err(format!("{path} has a link count of {}", it.attr.nlink)),
        None => Ok(()),
    }
}

/// Adds what each snapshot has to the history, as reads that lasted while it was being taken. The
/// other checkers then find whatever it lacks or should not have.
pub fn add_as_reads(history: &History) {
    for photo in history.photos.borrow().values() {
        if let (Some(taking), Some(picture)) = (&photo.taking, photo.picture()) {
            add_files(history, taking, picture);
            add_frames(history, taking, picture);
            add_names(history, taking, picture);
        }
    }
}

fn event<Op>(taking: &Range<Duration>, op: Op) -> Event<Op> {
    Event { actor: PHOTOGRAPHER, start: taking.start, end: taking.end, op, error: None }
}

fn add_files(history: &History, taking: &Range<Duration>, picture: &Picture) {
    for Pictured { attr, bytes, .. } in picture.values() {
        if let Some(unit) = history.units.borrow().get(&attr.ino) {
            let event = event(taking, FileOp::Read(cells::parse(bytes, *unit)));
            // The audit's read must stay the last.
            history
                .files
                .borrow_mut()
                .entry(attr.ino)
                .or_default()
                .insert(0, FileEvent { event, saved: None });
        }
    }
}

fn add_frames(history: &History, taking: &Range<Duration>, picture: &Picture) {
    let fetch = |published: &Event<FrameOp>| {
        let FrameOp::Publish { frame, .. } = published.op else { return None };
        let found = picture.get(&format!("/Frames/out/{frame}.exr"));
        let cells = found.map(|it| cells::parse(&it.bytes, FRAME_UNIT));
        Some(event(taking, FrameOp::Fetch { frame, cells }))
    };
    let fetches = Vec::from_iter(history.frames.borrow().iter().filter_map(fetch));
    history.frames.borrow_mut().extend(fetches);
}

fn add_names(history: &History, taking: &Range<Duration>, picture: &Picture) {
    for (path, root) in
        picture.iter().filter(|(_, it)| history.roots.borrow().contains(&it.attr.ino))
    {
        for name in 0..NAMES_MAX {
            let found = picture.get(&format!("{path}/{name}")).map(|it| history.identify(&it.attr));
            let lookup = NameOp::Lookup { at: (root.attr.ino, name), found };
            history.names.borrow_mut().push(event(taking, lookup));
        }
    }
}
