//! One entry's work has a bound, however much is left to do.

use super::*;
use crate::state::extents::BYTES_PER_EXTENT;

const RECORD: usize = 16_000;
const RECORDS: u64 = 400;
const LIMIT: usize = 2048;
const STEP: u64 = LIMIT as u64 * BYTES_PER_EXTENT;

fn write(ino: Ino, size: usize) -> Change {
    let extent = |number| Extent {
        offset: number * RECORD as u64 + (RECORD - size) as u64 / 2,
        data: Data::Inline(vec![size as u8; size].into()),
    };
    let (mtime, times, token, release, strip, claim) = Default::default();
    let extents = (0..RECORDS).map(extent).collect();
    Change::Write { ino, extents, mtime, times, token, release, strip, claim }
}

fn with_records_in_a_snapshot() -> (Shard, Ino) {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    shard.change(write(ino, RECORD)).unwrap();
    shard.take();
    (shard, ino)
}

/// Applies the entries that `next` gives, and says by how much one of them changed the old versions at most.
fn largest_step(shard: &mut Shard, mut next: impl FnMut(&Shard) -> Option<Command>) -> u64 {
    let mut largest = 0;
    while let Some(command) = next(shard) {
        let before = shard.records().keeping().bytes;
        shard.apply(command);
        largest = largest.max(shard.records().keeping().bytes.abs_diff(before));
    }
    largest
}

fn change_in_steps(shard: &mut Shard, change: Change) -> u64 {
    let mut order = shard.rehearse(change);
    order.evidence.cut_max = LIMIT;
    let mut first = Some(Command::Change(order));
    largest_step(shard, |shard| {
        let cut = || Some(Command::Cut { ino: shard.records().next_cut(Ino::ROOT)?, limit: LIMIT });
        first.take().or_else(cut)
    })
}

fn assert_is_one_step(bytes: u64) {
    assert!((1..STEP + 3 * RECORD as u64).contains(&bytes), "{bytes}");
}

#[test]
fn a_truncation_and_the_pruning_after_it_go_by_bytes() {
    let (mut shard, ino) = with_records_in_a_snapshot();
    let set = SetAttr { size: Some(0), ..SetAttr::default() };
    assert_is_one_step(change_in_steps(&mut shard, Change::SetAttr { ino, set }));
    assert_eq!(shard.inode(ino).parts, 0);
    shard.keep_only(Vec::new());
    let prune = |shard: &Shard| shard.records().needs_pruning().then_some(Command::Prune);
    assert_is_one_step(largest_step(&mut shard, prune));
    assert_eq!(shard.records().keeping().bytes, 0);
}

#[test]
fn so_do_small_writes_into_large_extents() {
    let (mut shard, ino) = with_records_in_a_snapshot();
    assert_is_one_step(change_in_steps(&mut shard, write(ino, 2)));
    assert_eq!(shard.read(ino).iter().filter(|it| **it == Some(2)).count() as u64, 2 * RECORDS);
}

#[test]
fn so_does_reaping() {
    let (mut shard, ino) = with_records_in_a_snapshot();
    shard.change(unlink("f", ROOT_USER)).unwrap();
    let through = u64::MAX;
    assert_is_one_step(largest_step(&mut shard, |shard| {
        shard.records().orphans((0, Ino(0)), through, 1).pop().map(|_| Command::Reap { through })
    }));
    assert!(shard.records().extents(ino, 0, u64::MAX, 1).is_empty());
}

#[test]
fn an_entry_of_level_9_counts_only_extents() {
    let (shard, ino) = with_records_in_a_snapshot();
    let set = SetAttr { size: Some(0), ..SetAttr::default() };
    let mut order = shard.rehearse(Change::SetAttr { ino, set });
    order.evidence.cut_max = LIMIT;
    let entry = Level(9).encode(&Command::Change(order));
    shard.table.apply(&ShardMachine(ShardId(0)), shard.index + 1, &entry).unwrap();
    assert_eq!(shard.inode(ino).parts, 0);
}

#[test]
fn an_orphans_extents_cost_the_same_under_any_number_of_snapshots() {
    let reads_under = |snapshots| {
        let (mut shard, ino) = with_records_in_a_snapshot();
        shard.change(unlink("f", ROOT_USER)).unwrap();
        (0..snapshots).for_each(|_| _ = shard.take());
        let (set, before) = (SetAttr { size: Some(0), ..SetAttr::default() }, work::done());
        change_in_steps(&mut shard, Change::SetAttr { ino, set });
        assert!(shard.records().keeping().bytes > RECORDS * RECORD as u64);
        work::done() - before
    };
    assert_eq!(reads_under(1000), reads_under(10));
}
