//! Listings of several pages, each of which the mount asks for ahead of the program.

use std::{collections::BTreeSet, ffi::CString, path::Path};

use baton_wire::shard::PAGE_ENTRIES;
use rustix::fs::{CWD, Dir, FileType, Mode, OFlags, mknodat};

use crate::{common::Cluster, names::directory};

pub fn make(dir: &Path, numbers: std::ops::Range<usize>) {
    for number in numbers {
        let path = dir.join(number.to_string());
        mknodat(CWD, path, FileType::RegularFile, Mode::empty(), 0).unwrap();
    }
}

#[test]
fn a_rewind_shows_new_names_in_the_page_that_was_asked_for_ahead() {
    const OLD: usize = PAGE_ENTRIES + PAGE_ENTRIES / 2;
    const ALL: usize = OLD + 64;
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    make(&there, 0..OLD);
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut listing = Dir::new(rustix::fs::open(&here, flags, Mode::empty()).unwrap()).unwrap();
    listing.next().unwrap().unwrap();
    make(&there, OLD..ALL);
    listing.rewind();
    let names: Vec<CString> = listing.map(|entry| entry.unwrap().file_name().into()).collect();
    assert_eq!(names.len(), ALL + 2);
    assert_eq!(BTreeSet::from_iter(names).len(), ALL + 2);
}
