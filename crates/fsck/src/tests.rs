//! The rules of the namespace, on hand-made shards.

use baton_host::Set;
use baton_wire::{
    ChunkId, Ino, TrioId,
    audit::Record,
    fs::{Attr, ChunkRef, Entry, Kind, Name, Timestamp},
};

use crate::{scan::Reading, sieve::Roll};

const D: Kind = Kind::Dir;
const F: Kind = Kind::File;

fn inode(ino: u64, kind: Kind, nlink: u32, parent: u64) -> Record {
    let (ino, parent, time) = (Ino(ino), Ino(parent), Timestamp::default());
    let (mode, uid, gid, rdev, size, allocated, has_xattrs) = Default::default();
    Record::Inode(Attr {
        ino,
        kind,
        mode,
        uid,
        gid,
        nlink,
        rdev,
        size,
        allocated,
        atime: time,
        mtime: time,
        ctime: time,
        parent,
        has_xattrs,
        version: 1,
        content_version: 1,
    })
}

fn name(dir: u64, name: &str, ino: u64, kind: Kind) -> Record {
    let (name, entry) = (Name::new(name.as_bytes()).unwrap(), Entry { ino: Ino(ino), kind });
    Record::Name { dir: Ino(dir), name, entry }
}

fn extent(ino: u64) -> Record {
    let id = ChunkId { ino: Ino(ino), ..ChunkId::default() };
    Record::Chunk {
        ino: Ino(ino),
        chunk: ChunkRef { id, trio: TrioId(0), len: 1 },
        skip: 0,
        len: 1,
    }
}

fn read(shards: &[&[Record]], watched: Set<Ino>) -> Reading {
    let mut reading = Reading::watching(watched);
    for records in shards {
        let mut roll = Roll::default();
        reading.add(records.to_vec(), &mut roll);
        reading.sieve.end_shard(roll);
    }
    reading
}

fn problems(shards: &[&[Record]]) -> Vec<String> {
    let namespace = read(shards, read(shards, Set::default()).sieve.suspects()).namespace;
    namespace.flaws().iter().map(|flaw| namespace.describe(flaw).to_string()).collect()
}

#[test]
fn hard_links_and_orphans_are_in_order_and_not_remembered() {
    let here: &[_] = &[
        inode(1, D, 3, 1),
        inode(3, F, 2, 3),
        inode(4, F, 0, 4),
        inode(5, D, 0, 1),
        name(1, "d", 20, D),
        name(1, "f", 3, F),
        extent(4),
    ];
    let there: &[_] = &[inode(20, D, 2, 1), name(20, "g", 3, F)];
    for shards in [[here, there], [there, here]] {
        let Reading { namespace, sieve, .. } = read(&shards, Set::default());
        assert!(sieve.suspects().is_empty() && namespace.flaws().is_empty());
        assert_eq!(namespace.path(Ino(3)), "<inode 3>");
    }
}

#[test]
fn names_and_inodes_must_match() {
    let inodes = [inode(1, D, 2, 1), inode(3, F, 2, 3), inode(4, F, 1, 4)];
    assert_eq!(
        problems(&[&[&inodes[..], &[name(1, "f", 3, F), name(1, "g", 9, F), extent(8)]].concat()]),
        [
            "./g: names inode 9, wrongly",
            "./f: its link count is 2, but should be 1",
            "<inode 4>: its link count is 1, but should be 0",
            "inode 8 is gone, but its extents remain",
        ]
    );
}

#[test]
fn a_name_is_wrong_in_a_dead_directory_with_another_kind_or_in_excess_on_another_shard() {
    let here = [
        inode(1, D, 3, 1),
        inode(2, D, 0, 1),
        inode(3, F, 1, 3),
        inode(4, F, 1, 4),
        inode(5, F, 1, 5),
        name(1, "d", 20, D),
        name(1, "link", 4, Kind::Symlink),
        name(1, "once", 5, F),
        name(2, "buried", 3, F),
    ];
    assert_eq!(
        problems(&[&here, &[inode(20, D, 2, 1), name(20, "twice", 5, F)]]),
        [
            "./link: names inode 4, wrongly",
            "<inode 2>/buried: names inode 3, wrongly",
            "./once: its link count is 1, but should be 2",
        ]
    );
}

#[test]
fn two_directories_inside_each_other_are_detached() {
    let inodes = [inode(1, D, 2, 1), inode(2, D, 3, 3), inode(3, D, 4, 2), inode(4, D, 2, 3)];
    let names = [name(2, "b", 3, D), name(3, "a", 2, D), name(3, "c", 4, D)];
    assert_eq!(
        problems(&[&[&inodes[..], &names].concat()]),
        ["<inode 2>/b/a: is detached from the tree", "<inode 3>/a/b: is detached from the tree"]
    );
}

/// Each survey reads 2 while it is in 4, and 4 while it is below 2. Only 3, between them, stands still.
#[test]
fn surveys_do_not_agree_on_a_loop_whose_members_have_moved_between_them() {
    let survey = |version| {
        let moving = |mut record| {
            if let Record::Inode(attr) = &mut record {
                attr.version = version;
            }
            record
        };
        let (still, moved) =
            (inode(3, D, 3, 2), [inode(2, D, 3, 4), inode(4, D, 3, 3)].map(moving));
        let rest = [inode(1, D, 2, 1), still, name(4, "a", 2, D), name(2, "still", 3, D)];
        let records = [&moved[..], &rest, &[name(3, "b", 4, D)]].concat();
        read(&[&records], Set::default()).namespace.flaws()
    };
    assert_eq!(survey(1).intersection(&survey(1)).count(), 3);
    assert_eq!(survey(1).intersection(&survey(2)).next(), None);
}
