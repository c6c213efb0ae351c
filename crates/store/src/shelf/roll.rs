//! Knowing whether chunks were lost while the store was stopped. All of this blocks.
//!
//! The index is made from the segments, so it cannot miss one that has been deleted. The roll can:
//! it is a directory with an empty file for each segment that may hold an acknowledged chunk. One
//! more file says that nothing has been lost, so losing the roll itself counts as a loss.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
};

use baton_host::Disk;

use super::segment::SegmentId;

const DIR: &str = "store/roll";
const INTACT: &str = "intact";
/// The role's directory. If that is deleted, the agent has the disk treated as an empty one.
const PARENT: &str = "store";

/// The segments that should be there. Call it before anything else is made in the directory.
pub fn read(disk: &dyn Disk) -> io::Result<BTreeSet<SegmentId>> {
    let is_new = !disk.list("")?.iter().any(|name| name == PARENT);
    disk.create_dir(DIR)?;
    if is_new {
        note_made_good(disk)?;
    }
    Ok(disk.list(DIR)?.iter().filter_map(|name| SegmentId::parse(name)).collect())
}

/// The segment's own name must be durable first.
pub fn enter(disk: &dyn Disk, segment: SegmentId) -> io::Result<()> {
    add(disk, &segment.name())
}

/// Afterwards the segment may be removed.
pub fn strike(disk: &dyn Disk, segment: SegmentId) -> io::Result<()> {
    remove(disk, &segment.name())
}

pub fn is_intact(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list(DIR)?.iter().any(|name| name == INTACT))
}

/// This comes before the traces of the loss are tidied away, so that a restart cannot forget it.
pub fn note_loss(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, INTACT)
}

pub fn note_made_good(disk: &dyn Disk) -> io::Result<()> {
    add(disk, INTACT)
}

fn add(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.open(&format!("{DIR}/{name}"), true)?;
    disk.sync_dir(DIR)
}

fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(&format!("{DIR}/{name}")) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => disk.sync_dir(DIR),
    }
}
