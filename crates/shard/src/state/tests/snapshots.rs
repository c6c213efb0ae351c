//! Snapshots of one shard against copies of a model, with the garbage and the space that they leave.

use std::collections::BTreeMap;

use baton_wire::{
    fs::{Entry, Piece},
    snapshot::{Part, Past},
};

use super::*;
use crate::state::{records::Space, steps::Step};

type Bytemap = Vec<Option<u8>>;
type Tree = BTreeMap<Name, Bytemap>;

#[derive(Clone, Debug)]
enum Event {
    /// With `true`, a snapshot is taken while any cut is unfinished.
    Edit(u8, Edit, bool),
    Unlink(u8),
    Reap,
    Take,
    Drop(usize),
    Prune,
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        12 => (0..3u8, edit(), prop::bool::weighted(0.2)).prop_map(|(f, e, t)| Event::Edit(f, e, t)),
        1 => (0..3u8).prop_map(Event::Unlink),
        1 => Just(Event::Reap),
        2 => Just(Event::Take),
        3 => any::<usize>().prop_map(Event::Drop),
        2 => Just(Event::Prune),
    ]
}

impl Shard {
    pub(super) fn take(&mut self) -> u64 {
        let number = self.records().expiries().fenced + 1;
        self.apply(Command::fence(
            number,
            Vec::new(),
            [self.records().snapshots(), vec![number]].concat(),
        ));
        number
    }

    pub(super) fn keep_only(&mut self, snapshots: Vec<u64>) {
        self.apply(Command::fence(self.records().expiries().fenced, Vec::new(), snapshots));
    }

    fn tidy(&mut self) {
        while self.records().needs_pruning()
            || !self.records().orphans((0, Ino(0)), u64::MAX, 1).is_empty()
        {
            self.apply(Command::Prune);
            self.apply(Command::Reap { through: u64::MAX });
        }
    }

    fn pages(&self, snapshot: u64, ino: Ino, part: fn(u64) -> Part) -> Vec<Past> {
        let read = |from| self.records().read_past(snapshot, ino, &part(from)).unwrap();
        std::iter::successors(Some(read(0)), |page| page.next.map(read)).collect()
    }

    /// The root's files. It notes the chunks that they name.
    fn tree_in(&self, snapshot: u64, named: &mut BTreeSet<ChunkId>) -> Tree {
        let children =
            self.pages(snapshot, Ino::ROOT, Part::Children).into_iter().flat_map(|it| it.children);
        let mut read = |ino| {
            let pages = self.pages(snapshot, ino, Part::Content);
            let extents = pages.iter().flat_map(|page| page.extents.clone()).map(Piece::Data);
            let mut bytes = Vec::new();
            for piece in extents.chain(pages[0].cut.clone()) {
                match piece {
                    Piece::Hole(from, to) => {
                        bytes
                            .iter_mut()
                            .take(to as usize)
                            .skip(from as usize)
                            .for_each(|it| *it = None);
                    }
                    Piece::Data(extent) => {
                        named.extend(chunk_of(&extent));
                        lay(&mut bytes, &extent);
                    }
                }
            }
            bytes.resize(pages[0].attr.size as usize, None);
            bytes
        };
        children.map(|child| (child.name, read(child.entry.ino))).collect()
    }

    fn garbage(&self) -> BTreeSet<ChunkId> {
        self.records().garbage(u64::MAX, usize::MAX).iter().map(|it| it.chunk).collect()
    }

    fn assert_keeps_nothing_old(&mut self) {
        self.keep_only(Vec::new());
        self.tidy();
        assert_eq!(self.records().keeping(), Default::default());
        assert!(
            self.table
                .range(Space::Version.key().as_slice(), Space::Dropped.key().end().as_slice(), 1)
                .is_empty()
        );
    }
}

fn chunk_of(extent: &Extent) -> Option<ChunkId> {
    match extent.data {
        Data::Chunk { chunk, .. } => Some(chunk.id),
        Data::Inline(_) => None,
    }
}

proptest! {
    #[test]
    fn snapshots_keep_their_bytes_and_pin_exactly_their_chunks(events in prop::collection::vec(event(), 1..80)) {
        let (mut shard, mut chunks) = (Shard::new(), Vec::new());
        let (mut tree, mut copies) = (Tree::new(), BTreeMap::new());
        for event in events {
            match event {
                Event::Edit(file, edit, takes) => {
                    let label = file.to_string();
                    let known = shard.records().entry(Ino::ROOT, &name(&label)).map(|it| it.ino);
                    let ino = known.unwrap_or_else(|| shard.make(Ino::ROOT, &label, Kind::File, ROOT_USER));
                    let change = model(tree.entry(name(&label)).or_default(), &mut chunks, ino, edit);
                    shard.apply(Command::Change(shard.rehearse(change)));
                    copies.extend(takes.then(|| (shard.take(), tree.clone())));
                    shard.finish_cuts();
                }
                Event::Unlink(file) => {
                    let outcome = shard.change(unlink(&file.to_string(), ROOT_USER));
                    prop_assert_eq!(outcome.is_ok(), tree.remove(&name(&file.to_string())).is_some());
                }
                Event::Reap => drop(shard.apply(Command::Reap { through: u64::MAX })),
                Event::Take => drop(copies.insert(shard.take(), tree.clone())),
                Event::Drop(which) => {
                    let doomed = copies.keys().copied().nth(which % copies.len().max(1));
                    copies.retain(|number, _| Some(*number) != doomed);
                    shard.keep_only(copies.keys().copied().collect());
                }
                Event::Prune => drop(shard.apply(Command::Prune)),
            }
            let records = shard.records();
            for ino in (1..=shard.index).map(|index| Ino::made_at(ShardId(0), index)) {
                let is_linked = |it: &u64| records.at(*it).inode(ino).is_some_and(|it| it.attr.nlink > 0);
                let last = records.snapshots().into_iter().rfind(is_linked);
                prop_assert_eq!(records.last_reached(ino, 0).map(|it| it.0), last);
            }
        }
        shard.tidy();
        let mut named = BTreeSet::new();
        for (_, entry) in shard.records().entries(Ino::ROOT, 0, usize::MAX) {
            named.extend(shard.records().extents(entry.ino, 0, u64::MAX, usize::MAX).iter().filter_map(chunk_of));
        }
        let unnamed = |named: &BTreeSet<_>| BTreeSet::from_iter(chunks.iter().copied().filter(|it| !named.contains(it)));
        let unnamed_now = unnamed(&named);
        for (snapshot, copy) in &copies {
            prop_assert!(shard.tree_in(*snapshot, &mut named) == *copy, "snapshot {}", snapshot);
        }
        prop_assert_eq!(shard.garbage(), unnamed(&named));
        let first = shard.records().named_after(None, 2);
        let next = |page: &Vec<ChunkRef>| Some(shard.records().named_after(Some(page.last()?.id), 2));
        let listed = std::iter::successors(Some(first), next).flatten().map(|it| it.id);
        prop_assert_eq!(BTreeSet::from_iter(listed), named);
        shard.assert_keeps_nothing_old();
        prop_assert_eq!(shard.garbage(), unnamed_now);
    }
}

#[test]
fn a_snapshot_lists_a_large_directory_whatever_has_come_and_gone_since() {
    let (mut shard, mut listings) = (Shard::new(), Vec::new());
    for round in 0..4 {
        for number in 0..700 {
            shard.make(Ino::ROOT, &format!("{round}-{number}"), Kind::File, ROOT_USER);
            if round > 0 && number % 3 > 0 {
                shard.change(unlink(&format!("{}-{number}", round - 1), ROOT_USER)).unwrap();
            }
        }
        let names = shard.records().entries(Ino::ROOT, 0, usize::MAX).into_iter().map(|it| it.0);
        listings.push((shard.take(), Vec::from_iter(names)));
    }
    listings.remove(1);
    shard.keep_only(listings.iter().map(|it| it.0).collect());
    shard.tidy();
    for (snapshot, names) in listings {
        let children =
            shard.pages(snapshot, Ino::ROOT, Part::Children).into_iter().flat_map(|it| it.children);
        assert_eq!(Vec::from_iter(children.map(|it| it.name)), names);
    }
    shard.assert_keeps_nothing_old();
}

#[test]
fn a_late_commit_is_added_to_just_the_snapshots_that_follow_its_decision() {
    let mut shard = Shard::new();
    let txn = TxnId { coordinator: ShardId(1), term: 1, number: 1 };
    let to = Some(Entry { ino: Ino::made_at(ShardId(1), 9), kind: Kind::Dir });
    let steps = vec![Step::Bind {
        dir: Ino::ROOT,
        name: name("moved"),
        was: None,
        to,
        project: Default::default(),
    }];
    let mut prepare = Prepare {
        txn,
        session: SESSION,
        now: Default::default(),
        steps,
        cleared: Default::default(),
    };
    let mut draft = Draft::new(shard.records(), ShardId(0), shard.index + 1);
    intents::weigh(&mut draft, &prepare).unwrap().unwrap();
    prepare.cleared = draft.footprint;
    shard.apply(Command::Prepare(Box::new(prepare)));
    let commit = Some(shard.index);
    let snapshots = ["a", "b", "c"].map(|other| {
        let snapshot = shard.take();
        shard.make(Ino::ROOT, other, Kind::Dir, ROOT_USER);
        snapshot
    });
    assert_eq!(shard.records().claimed_in(snapshots[0]), [Ino::ROOT]);
    shard.apply(Command::Finish { txn, commit, expiry: snapshots[0] });
    let seen = snapshots.map(|snapshot| {
        let past =
            shard.records().read_past(snapshot, Ino::ROOT, &Part::Child(name("moved"))).unwrap();
        (past.children.len(), past.attr.nlink)
    });
    assert_eq!(seen, [(0, 2), (1, 4), (1, 5)]);
    shard.assert_keeps_nothing_old();
}

#[test]
fn an_old_map_neither_drops_a_later_snapshot_nor_revives_a_dropped_one() {
    let mut shard = Shard::new();
    let [first, second, third] = [(); 3].map(|()| shard.take());
    shard.keep_only(vec![second, third]);
    shard.apply(Command::fence(second, Vec::new(), vec![first, second]));
    assert_eq!(shard.records().snapshots(), [second, third]);
}

#[test]
fn a_write_token_that_comes_and_goes_costs_a_snapshot_nothing() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let snapshot = shard.take();
    let Ok(Detail::Acquired(Some(token))) = shard.change(Change::Acquire { ino }) else { panic!() };
    shard.change(Change::Release { tokens: vec![token], has_lost: false }).unwrap();
    assert_eq!(shard.records().keeping().bytes, 0);
    assert_eq!(shard.records().at(snapshot).inode(ino).unwrap().attr, shard.inode(ino).attr);
}
