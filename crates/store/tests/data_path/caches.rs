//! The disk cache, and mounts that serve each other.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use baton_chunks::{Config, Nearness};
use baton_wire::{
    Call, NodeId,
    store::{DeleteChunks, ReadBlocks},
};
use baton_world::{DiskFaults, Verdict, Weather};
use futures::future::join_all;

use crate::farm::*;

/// It stores none of the trio's chunks.
const READER: NodeId = NodeId(3);

fn cached(farm: &Farm) -> Vec<(String, u64)> {
    farm.world.files(READER).into_iter().filter(|(path, _)| path.starts_with("cache")).collect()
}

fn store_reads(farm: &Farm) -> u64 {
    farm.world.counters().requests.get(&ReadBlocks::METHOD).copied().unwrap_or(0)
}

/// A farm whose reader has cached some chunks.
fn warmed(seed: u64, config: Config) -> (Farm, Vec<Written>) {
    let farm = Farm::new(seed, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(8, MIB + 5000);
    farm.mount_with(READER, config).assert_reads(&written);
    farm.world.run_for(secs(3));
    (farm, written)
}

fn restart(farm: &Farm) -> Mount {
    farm.world.power_cut(READER);
    farm.start(READER.0);
    let mount = farm.mount_with(READER, Config::default());
    farm.world.run_for(secs(1));
    farm.world.reset_counters();
    mount
}

#[test]
fn the_disk_cache_survives_a_restart_and_serves_any_range() {
    let (farm, written) = warmed(1, Config::default());
    farm.world.disk(READER).sync_dir("cache").unwrap();
    let mount = restart(&farm);
    let (chunk, data) = &written[0];
    let across_runs = farm.world.block_on(mount.chunks.get(*chunk, 900_000, 150_000));
    assert!(across_runs.unwrap().concat() == data[900_000..1_050_000]);
    mount.assert_reads(&written);
    assert_eq!(store_reads(&farm), 0);
}

#[test]
fn rot_in_the_disk_cache_is_only_a_miss() {
    for seed in 0..20 {
        let (farm, written) = warmed(seed, Config::default());
        let mut rng = farm.world.rng();
        for (path, size) in cached(&farm) {
            farm.world.flip_byte(READER, &path, rng.below(size));
            farm.world.flip_byte(READER, &path, rng.below(600));
        }
        restart(&farm).assert_reads(&written);
    }
}

#[test]
fn the_disk_cache_keeps_to_its_size_and_gives_way_as_the_disk_fills() {
    let (farm, _) = warmed(1, Config { disk_bytes: 4 * MIB as u64, ..Config::default() });
    assert!((3 * MIB..6 * MIB).contains(&farm.used(READER.0)), "{:?}", cached(&farm));
    let capacity = 2 * MIB as u64;
    farm.world.set_disk_faults(READER, DiskFaults { capacity, ..DiskFaults::default() });
    farm.world.run_for(secs(2));
    assert!(farm.used(READER.0) < 2 * MIB * 9 / 10, "{:?}", cached(&farm));
}

#[test]
fn the_disk_cache_keeps_all_that_is_read_at_full_speed() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(24, 4 * MIB);
    farm.mount_with(READER, Config::default()).assert_reads(&written);
    farm.world.run_for(secs(3));
    farm.world.disk(READER).sync_dir("cache").unwrap();
    restart(&farm).assert_reads(&written);
    assert_eq!(store_reads(&farm), 0);
}

#[test]
fn tiles_take_only_their_own_space_and_join_up_in_the_disk_cache() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(2, 4 * MIB);
    for half in 0..2 {
        let mount = farm.mount_with(READER, Config { memory_bytes: 0, ..Config::default() });
        for tile in (half..64).step_by(2) {
            for (chunk, _) in &written {
                farm.world.block_on(mount.chunks.get(*chunk, tile << 16, 1 << 16)).unwrap();
            }
        }
        farm.world.run_for(secs(3));
        assert_eq!(farm.used(READER.0) / MIB, 4 + 4 * half as usize);
        farm.world.disk(READER).sync_dir("cache").unwrap();
        farm.world.power_cut(READER);
        farm.start(READER.0);
    }
    restart(&farm).assert_reads(&written);
    assert_eq!(store_reads(&farm), 0);
}

#[test]
fn a_power_cut_amid_the_disk_caches_writes_costs_only_one_more_fetch() {
    for seed in 0..20 {
        let farm = Farm::new(seed, 4, &[[0, 1, 2]]);
        let written = farm.mount(HEAD).write(4, MIB + 5000);
        let mount = farm.mount_with(READER, Config::default());
        mount.assert_reads(&written[..1]);
        farm.world.run_for(secs(3));
        farm.world.disk(READER).sync_dir("cache").unwrap();
        // A real write-back makes nothing durable either.
        let faults =
            DiskFaults { lost_writes: 1.0, bad_syncs_in: "cache", ..DiskFaults::default() };
        farm.world.set_disk_faults(READER, faults);
        mount.assert_reads(&written);
        farm.world.run_for(secs(3));
        farm.world.set_disk_faults(READER, DiskFaults::default());
        restart(&farm).assert_reads(&written);
        assert!(store_reads(&farm) > 0);
        farm.world.run_for(secs(3));
        farm.world.disk(READER).sync_dir("cache").unwrap();
        restart(&farm).assert_reads(&written);
        assert_eq!(store_reads(&farm), 0, "seed {seed}");
    }
}

#[test]
fn a_scan_does_not_evict_what_is_being_reused_from_the_disk_cache() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(300, 100 * KIB);
    let config = Config { memory_bytes: 0, disk_bytes: 8 * MIB as u64, ..Config::default() };
    let (mount, hot) = (farm.mount_with(READER, config), [1, 7].map(|at| written[at].clone()));
    for scan in written.chunks(20) {
        mount.assert_reads(scan);
        farm.world.run_for(secs(2));
        farm.world.reset_counters();
        mount.assert_reads(&hot);
        assert_eq!(store_reads(&farm), 0);
        assert!(farm.used(READER.0) < 9 * MIB);
    }
}

#[test]
fn by_default_the_disk_cache_takes_most_of_the_free_space() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let faults = DiskFaults { capacity: 32 * MIB as u64, ..DiskFaults::default() };
    farm.world.set_disk_faults(READER, faults);
    let written = farm.mount(HEAD).write(64, MIB);
    farm.mount_with(READER, Config::default()).assert_reads(&written);
    farm.world.run_for(secs(3));
    assert!((24 * MIB..28 * MIB).contains(&farm.used(READER.0)), "{:?}", cached(&farm));
}

#[test]
fn an_older_releases_cache_files_are_deleted() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let disk = farm.world.disk(READER);
    disk.create_dir("cache").unwrap();
    disk.open("cache/000000000007.v1", true).unwrap().write_at(&[1; 100_000], 0).unwrap();
    let _mount = farm.mount_with(READER, Config::default());
    farm.world.run_for(secs(1));
    assert_eq!(cached(&farm), []);
}

#[test]
fn the_disk_cache_lets_go_of_deleted_chunks() {
    let (farm, written) = warmed(1, Config::default());
    farm.world.run_for(secs(130));
    assert_eq!(cached(&farm).len(), 1);
    let request = DeleteChunks { chunks: written.iter().map(|(c, _)| (c.trio, c.id)).collect() };
    (0..3).for_each(|node| farm.call(node, &request));
    farm.world.run_for(secs(70));
    assert_eq!(cached(&farm), []);
}

#[test]
fn a_crowd_gets_a_hot_chunk_mostly_from_itself_even_if_some_of_it_vanishes() {
    let farm = Farm::new(1, 203, &[[0, 1, 2]]);
    let (chunk, data) = farm.mount(HEAD).write(1, 256 * KIB).remove(0);
    let mounts: Vec<_> = (3..203).map(|n| farm.mount_with(NodeId(n), Config::default())).collect();
    let from_stores = Rc::new(Cell::new(0));
    let count = from_stores.clone();
    farm.world.set_filter(move |envelope| {
        count.set(count.get() + usize::from(matches!(envelope.reply::<ReadBlocks>(), Some(Ok(_)))));
        Verdict::Pass
    });
    let read_all = |mounts: &[Mount]| {
        let reads = mounts.iter().map(|mount| mount.chunks.get(chunk, 0, chunk.len));
        for pieces in farm.world.block_on(join_all(reads)) {
            assert!(pieces.unwrap().concat() == data);
        }
    };
    read_all(&mounts[..150]);
    assert!(from_stores.get() <= 30, "{}", from_stores.get());
    (3..53).for_each(|node| farm.world.power_cut(NodeId(node)));
    let times = mounts[199].times(1, |_| read_all(&mounts[150..]));
    assert!(times[0] < ms(400), "{times:?}");
}

#[test]
fn on_crowded_links_the_readers_share_the_sending_of_a_large_scene() {
    let farm = Farm::new(1, 203, &[[0, 1, 2]]);
    let (chunk, data) = farm.mount(HEAD).write(1, MIB).remove(0);
    let mounts: Vec<_> = (3..203).map(|n| farm.mount_with(NodeId(n), Config::default())).collect();
    let sent = Rc::new(RefCell::new(BTreeMap::<NodeId, usize>::new()));
    let read_all = |mounts: &[Mount]| {
        let reads = mounts.iter().map(|mount| mount.chunks.get(chunk, 0, chunk.len));
        for pieces in farm.world.block_on(join_all(reads)) {
            assert!(pieces.unwrap().concat() == data);
        }
    };
    let tally = sent.clone();
    farm.world.set_filter(move |envelope| {
        *tally.borrow_mut().entry(envelope.from.node).or_default() += envelope.packet.bulk.len();
        Verdict::Pass
    });
    farm.world.set_weather(Weather { delay: ms(1)..ms(100), ..Weather::default() });
    read_all(&mounts[..150]);
    let (most, all) =
        (sent.borrow().values().max().copied(), sent.borrow().values().sum::<usize>());
    // A reader that has asked all three stores is named twice by each.
    assert!(most < Some(7 * MIB) && all < 165 * MIB, "{most:?} of {all}");

    // The stores now name only the dead.
    (3..153).for_each(|node| farm.world.power_cut(NodeId(node)));
    let times = mounts[199].times(1, |_| read_all(&mounts[150..]));
    assert!(times[0] < secs(7), "{times:?}");
}

/// A store names readers that may since have dropped the piece, or that other stores have sent
/// elsewhere. Those can be waiting for the very reader that is sent to them.
#[test]
fn readers_that_are_sent_to_each_other_do_not_wait_for_each_other() {
    let farm = Farm::new(1, 33, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(4, 512 * KIB);
    let forgetful = Config { memory_bytes: MIB as u64, disk_bytes: 0, ..Config::default() };
    let mounts: Vec<_> = (3..33).map(|n| farm.mount_with(NodeId(n), forgetful.clone())).collect();
    farm.world.set_weather(Weather { delay: ms(1)..ms(10), ..Weather::default() });
    let readers = mounts.iter().map(async |mount| {
        let mut slowest = ms(0);
        for _ in 0..4 {
            let (chunk, data) = &written[farm.world.rng().below(4) as usize];
            let began = farm.world.now();
            assert!(mount.chunks.get(*chunk, 0, chunk.len).await.unwrap().concat() == *data);
            slowest = slowest.max(farm.world.now() - began);
        }
        slowest
    });
    let slowest = farm.world.block_on(join_all(readers));
    assert!(slowest.iter().all(|took| *took < ms(500)), "{slowest:?}");
}

#[test]
fn among_many_stores_small_files_that_are_read_ahead_keep_to_an_open_connection() {
    let farm = Farm::new(1, 40, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(100, 32 * KIB);
    let (mount, asked) = (farm.mount(NodeId(3)), Rc::<RefCell<BTreeSet<_>>>::default());
    let tally = asked.clone();
    farm.world.set_filter(move |envelope| {
        tally.borrow_mut().extend(envelope.reply::<ReadBlocks>().map(|_| envelope.from.node));
        Verdict::Pass
    });
    mount.assert_reads(&written[..1]);
    assert!(written.iter().all(|(chunk, _)| mount.chunks.prefetch(*chunk, 0, chunk.len)));
    mount.assert_reads(&written);
    assert_eq!(asked.take().len(), 1);
}

/// Every fourth store is 6 ms further away.
#[test]
fn among_many_stores_guesses_keep_to_open_connections_and_teach_readers_which_are_slow() {
    let trios: Vec<_> = (0..60).map(|n| [n, (n + 7) % 60, (n + 23) % 60]).collect();
    let farm = Farm::new(1, 61, &trios);
    let written = farm.mount(HEAD).write(600, 64 * KIB);
    farm.world.set_weather(Weather { delay: ms(1)..ms(1) * 5 / 4, ..Weather::default() });
    let (mount, asked) =
        (farm.mount_with(NodeId(60), Config::default()), Rc::<RefCell<Vec<_>>>::default());
    let (tally, is_slow) = (asked.clone(), |node: NodeId| node.0 % 4 == 1);
    farm.world.set_filter(move |envelope| match envelope.reply::<ReadBlocks>() {
        Some(_) => {
            tally.borrow_mut().push(envelope.from.node);
            if is_slow(envelope.from.node) { Verdict::Delay(ms(6)) } else { Verdict::Pass }
        }
        None => Verdict::Pass,
    });
    written[..400].iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    farm.world.run_for(secs(2));
    let connections = BTreeSet::from_iter(asked.take()).len();
    mount.assert_reads(&written[400..]);
    let slow_reads = asked.take().into_iter().filter(|node| is_slow(*node)).count();
    assert!(connections < 54 && slow_reads < 25, "{connections}, {slow_reads}");
}

#[test]
fn among_many_stores_a_lone_reader_keeps_to_an_open_connection_and_several_use_every_holder() {
    let farm = Farm::new(1, 40, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(60, 64 * KIB);
    let mount = farm.mount(NodeId(3));
    let asked = Rc::new(RefCell::new(BTreeMap::<NodeId, usize>::new()));
    let tally = asked.clone();
    farm.world.set_filter(move |envelope| {
        if envelope.reply::<ReadBlocks>().is_some() {
            *tally.borrow_mut().entry(envelope.from.node).or_default() += 1;
        }
        Verdict::Pass
    });
    mount.assert_reads(&written[..20]);
    assert_eq!(asked.take().len(), 1);
    let reads = written[20..].iter().map(|(chunk, _)| mount.chunks.get(*chunk, 0, chunk.len));
    assert!(farm.world.block_on(join_all(reads)).iter().all(Result::is_ok));
    assert_eq!(asked.take().len(), 3);
}
