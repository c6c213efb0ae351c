use baton_wire::{
    fs::{Kind, Timestamp},
    shard::Listed,
};

use super::*;

const DIR: Ino = Ino::ROOT;
const FILE: Entry = Entry { ino: Ino(2), kind: Kind::File };

/// An answer that grants the directory at this version.
fn showing(version: u64, names: Vec<Binding>, page: Option<Page>) -> Answer {
    let time = Timestamp::default();
    let attr = Attr {
        ino: DIR,
        kind: Kind::Dir,
        mode: 0o755,
        uid: 0,
        gid: 0,
        nlink: 2,
        rdev: 0,
        size: 0,
        allocated: 0,
        atime: time,
        mtime: time,
        ctime: time,
        parent: DIR,
        has_xattrs: false,
        version,
        content_version: version,
    };
    let view = View {
        attr,
        layout: None,
        granted: true,
        grants_access: false,
        write_floor: 0,
        is_watched: false,
        is_mapped: false,
        has_appender: false,
        is_private: false,
        allowance: Default::default(),
        forfeits: None,
    };
    let facts = Facts { views: vec![view], names, page, ..Facts::default() };
    Answer {
        stamp: Stamp::default(),
        expiry: 0,
        now: Default::default(),
        outcome: Ok(Detail::Done),
        facts,
    }
}

#[test]
fn a_listing_fetched_between_two_overlapping_creates_never_lacks_the_second() {
    let (cache, shard, now) = (RefCell::<Cache>::default(), DIR.shard(), Time(0));
    let [first, second] = [b"a", b"b"].map(|name| Name::new(name).unwrap());
    let touched = [Token::Inode(DIR)];
    (0..2).for_each(|_| cache.borrow_mut().shard(shard).begin_change(&touched));

    let entries = vec![Listed { name: first.clone(), entry: FILE, granted: false }];
    let page = Page { dir: DIR, after: 0, entries, last: true };
    Flight::begin(&cache, shard).learn(&showing(2, Vec::new(), Some(page)), now);
    // Each answer shows the state when it is sent, which by now has both.
    for name in [first, second.clone()] {
        let made = Binding { dir: DIR, name, entry: Some(FILE), granted: false };
        Flight::begin(&cache, shard).learn_own(&showing(3, vec![made], None), &touched, now);
        cache.borrow_mut().shard(shard).end_change(&touched);
    }
    assert_ne!(cache.borrow().listed(DIR, &second, now), Some(None));
}
