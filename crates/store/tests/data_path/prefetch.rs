//! Fetching what a reader is likely to want next.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_chunks::{Config, Nearness};
use baton_wire::{
    Call, NodeId,
    store::{BorrowBlocks, ReadBlocks},
};
use baton_world::{Verdict, Weather};

use crate::farm::*;

const READER: NodeId = NodeId(3);
const TILE: usize = 64 * KIB;

/// Textures of 1 MiB, a reader that has none of them, and a count of the bytes that it is sent.
fn textures(count: usize, round_trip: Duration) -> (Farm, Mount, Vec<Written>, Rc<Cell<usize>>) {
    let farm = Farm::new(1, 5, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(count, MIB);
    farm.world
        .set_weather(Weather { delay: round_trip / 2..round_trip * 2 / 3, ..Weather::default() });
    let received = Rc::new(Cell::new(0));
    let tally = received.clone();
    farm.world.set_filter(move |envelope| {
        tally.update(|bytes| bytes + envelope.packet.bulk.len());
        Verdict::Pass
    });
    let mount = farm.mount_with(READER, Config::default());
    (farm, mount, written, received)
}

/// How long it takes to read this tile of each texture.
fn read_tiles(farm: &Farm, mount: &Mount, textures: &[Written], tile: usize) -> Duration {
    let started = farm.world.now();
    for (chunk, data) in textures {
        let pieces =
            farm.world.block_on(mount.chunks.get(*chunk, (tile * TILE) as u32, TILE as u32));
        assert!(pieces.unwrap().concat() == data[tile * TILE..][..TILE]);
    }
    farm.world.now() - started
}

#[test]
fn on_a_slow_network_a_pause_brings_the_rest_of_each_texture_and_its_neighbours() {
    let (farm, mount, written, received) = textures(7, ms(3));
    assert!(read_tiles(&farm, &mount, &written[..4], 5) > ms(12));
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Directory));
    farm.world.run_for(secs(1));
    assert_eq!(read_tiles(&farm, &mount, &written, 9), Duration::ZERO);
    assert!(received.get() < 7 * MIB + 4 * KIB, "something was fetched twice");
}

#[test]
fn on_a_quick_network_nothing_extra_is_fetched_while_programs_are_at_work() {
    let (farm, mount, written, received) = textures(4, Duration::from_micros(100));
    read_tiles(&farm, &mount, &written, 5);
    for _ in 0..200 {
        mount.chunks.note_use();
        farm.world.run_for(ms(5));
    }
    assert!(received.get() < 5 * TILE, "{}", received.get());
}

#[test]
fn a_lone_readers_waits_for_distant_stores_are_used_but_the_kernel_is_fed_only_in_a_pause() {
    let (farm, mount, written, received) = textures(10, ms(3));
    mount.kernel.takes.set(true);
    read_tiles(&farm, &mount, &written, 5);
    assert!(received.get() > 3 * MIB, "{}", received.get());
    assert_eq!(mount.kernel.blocks.get(), 0);
}

#[test]
fn nothing_extra_is_fetched_beside_several_readers() {
    let (farm, mount, written, received) = textures(8, ms(3));
    let readers = written.iter().map(async |(chunk, _)| {
        for tile in 0..6 {
            mount.chunks.get(*chunk, tile * TILE as u32, TILE as u32).await.unwrap();
            assert!(tile > 3 || received.get() < 48 * TILE, "{}", received.get());
        }
    });
    farm.world.block_on(futures::future::join_all(readers));
}

#[test]
fn a_set_that_fits_comes_at_once_and_then_costs_nothing() {
    let (farm, mount, written, received) = textures(100, ms(2));
    mount.kernel.takes.set(true);
    for _ in 0..3 {
        written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
        farm.world.run_for(ms(500));
        assert_eq!(mount.kernel.blocks.get(), 100 * 32);
        assert!(received.get() < 101 * MIB, "{}", received.get());
    }
}

#[test]
fn what_was_read_ahead_and_not_read_goes_on_to_the_kernel_with_no_second_fetch() {
    let (farm, mount, written, received) = textures(2, ms(2));
    mount.kernel.takes.set(true);
    written.iter().for_each(|(chunk, _)| _ = mount.chunks.prefetch(*chunk, 0, chunk.len));
    mount.assert_reads(&written[..1]);
    farm.world.run_for(ms(50));
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Directory));
    farm.world.run_for(secs(1));
    assert_eq!(mount.kernel.blocks.get(), 32);
    assert!(received.get() < 2 * MIB + 4 * KIB, "something was fetched twice");
}

#[test]
fn a_file_that_the_kernel_does_not_know_is_introduced_first_or_else_goes_to_the_disk() {
    for (levels, blocks, mib_on_disk) in [(3, 32, 0), (u32::MAX, 0, 1)] {
        let (farm, mount, written, _) = textures(1, ms(2));
        mount.kernel.takes.set(true);
        mount.kernel.unknown_levels.set(levels);
        mount.chunks.suggest(written[0].0, Nearness::Tree);
        farm.world.run_for(secs(3));
        assert_eq!((mount.kernel.blocks.get(), farm.used(READER.0) / MIB), (blocks, mib_on_disk));
    }
}

#[test]
fn beyond_its_burst_prefetch_keeps_to_its_budget() {
    for rate in [0, 16 * KIB] {
        let (farm, _, written, received) = textures(40, ms(1));
        let config = Config { prefetch_bytes_per_second: rate as u64, ..Config::default() };
        let mount = farm.mount_with(NodeId(4), config);
        for seconds in (50..=500).step_by(50) {
            written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
            farm.world.run_for(secs(50));
            let allowed = (512 + seconds) * rate;
            assert!(received.get().abs_diff(allowed) < 300 * KIB, "{}", received.get());
        }
    }
}

#[test]
fn prefetch_slows_to_a_trickle_once_fetches_queue() {
    let (farm, mount, written, received) = textures(60, ms(1));
    read_tiles(&farm, &mount, &written[..10], 5);
    farm.world.run_for(secs(1));
    farm.world.set_weather(Weather { delay: ms(30)..ms(31), ..Weather::default() });
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    farm.world.run_for(secs(2));
    received.set(0);
    farm.world.run_for(secs(2));
    assert!((1..2 * MIB).contains(&received.get()), "{}", received.get());

    received.set(0);
    read_tiles(&farm, &mount, &written[30..], 5);
    assert!(received.get() < 36 * TILE, "{} went beside a reader", received.get());
}

#[test]
fn large_files_are_prefetched_to_the_disk_and_not_by_a_node_that_stores_them() {
    let (farm, mount, written, received) = textures(4, ms(3));
    let holder = farm.mount_with(NodeId(0), Config::default());
    for mount in [&mount, &holder] {
        mount.kernel.takes.set(true);
        mount.kernel.has_large_files.set(true);
        read_tiles(&farm, mount, &written, 5);
    }
    farm.world.run_for(secs(3));
    assert_eq!(mount.kernel.blocks.get(), 0);
    assert!(farm.used(READER.0) > 4 * MIB && received.get() < 4 * MIB + 5 * TILE);
}

#[test]
fn what_the_kernel_takes_is_fetched_once_and_kept_here_only_if_it_is_missed_again() {
    let (farm, mount, written, received) = textures(2, ms(3));
    mount.kernel.takes.set(true);
    read_tiles(&farm, &mount, &written, 5);
    farm.world.run_for(secs(1));
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Directory));
    farm.world.run_for(secs(1));
    assert_eq!(mount.kernel.blocks.get(), 60);
    assert!(received.get() < 2 * MIB + 4 * KIB, "something was fetched twice");

    assert!(read_tiles(&farm, &mount, &written, 9) > ms(6));
    farm.world.run_for(secs(1));
    assert_eq!(read_tiles(&farm, &mount, &written, 12), Duration::ZERO);
    assert_eq!(mount.kernel.blocks.get(), 60);
}

/// The same among so many mounts that each one's advance is 4 MiB. The kernel takes what it is offered.
fn textures_in_a_large_farm(
    count: usize,
    round_trip: Duration,
) -> (Farm, Mount, Vec<Written>, Rc<Cell<usize>>) {
    let (farm, mount, written, received) = textures(count, round_trip);
    let sessions = (1000..1000 + 4096).map(|node| (NodeId(node), Default::default()));
    farm.script.edit(|map| map.sessions.extend(sessions));
    farm.world.run_for(secs(1));
    mount.kernel.takes.set(true);
    (farm, mount, written, received)
}

/// Suggests them all, and then in each of some tasks opens all that have come. Gives how many MiB that brings.
fn mib_after_tasks(
    round_trip: Duration,
    mut after_open: impl FnMut(&Farm, &Mount, &Written),
) -> usize {
    let (farm, mount, written, _) = textures_in_a_large_farm(60, round_trip);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    for _ in 0..4 {
        farm.world.run_for(secs(2));
        let hits = written.iter().filter(|(chunk, _)| mount.chunks.note_open(*chunk));
        hits.for_each(|texture| after_open(&farm, &mount, texture));
    }
    farm.world.run_for(secs(2));
    mount.kernel.blocks.get() as usize / 32
}

#[test]
fn right_guesses_earn_more_by_the_waits_that_they_save() {
    assert_eq!(mib_after_tasks(ms(3), |_, _, _| {}), 60);
    let on_a_quick_network = mib_after_tasks(Duration::from_micros(100), |_, _, _| {});
    assert!((4..10).contains(&on_a_quick_network), "{on_a_quick_network}");
}

#[test]
fn guesses_that_nobody_opens_earn_nothing() {
    let (farm, mount, written, received) = textures_in_a_large_farm(20, ms(3));
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    farm.world.run_for(secs(10));
    assert!((3 * MIB..6 * MIB).contains(&received.get()), "{}", received.get());
}

#[test]
fn guesses_that_the_kernel_has_lost_earn_nothing() {
    let miss = |farm: &Farm, mount: &Mount, texture: &Written| {
        read_tiles(farm, mount, std::slice::from_ref(texture), 5);
    };
    let mib = mib_after_tasks(ms(3), miss);
    assert!(mib < 10, "{mib}");
}

#[test]
fn a_popular_files_new_chunk_waits_for_no_credit_and_no_other_guess() {
    let (farm, mount, written, _) = textures_in_a_large_farm(20, ms(3));
    let ((successor, _), others) = written.split_last().unwrap();
    others.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Chunk));
    farm.world.run_for(secs(2));
    let before = mount.kernel.blocks.get();
    mount.chunks.suggest(*successor, Nearness::Successor);
    farm.world.run_for(secs(2));
    assert_eq!(mount.kernel.blocks.get(), before + 32);
    assert!(mount.chunks.note_open(*successor));
}

#[test]
fn a_crowd_that_prefetches_a_chunk_gets_it_mostly_from_itself() {
    let farm = Farm::new(1, 203, &[[0, 1, 2]]);
    let (chunk, _) = farm.mount(HEAD).write(1, 256 * KIB).remove(0);
    let mounts: Vec<_> = (3..203).map(|n| farm.mount_with(NodeId(n), Config::default())).collect();
    let from_stores = Rc::new(Cell::new(0));
    let count = from_stores.clone();
    farm.world.set_filter(move |envelope| {
        count.set(count.get() + usize::from(matches!(envelope.reply::<ReadBlocks>(), Some(Ok(_)))));
        Verdict::Pass
    });
    for mount in &mounts {
        mount.kernel.takes.set(true);
        mount.chunks.suggest(chunk, Nearness::Successor);
        farm.world.run_for(ms(5));
    }
    farm.world.run_for(secs(1));
    assert!(mounts.iter().all(|mount| mount.kernel.blocks.get() == 8));
    // Each holder serves eight, and the two that it sends to each of them: those had not heard of a crowd.
    assert!(from_stores.get() <= 3 * 24, "{}", from_stores.get());
}

/// Reads a tile of each texture, with a pause after every fourth.
fn read_in_tasks(farm: &Farm, mount: &Mount, textures: &[Written], tile: usize) {
    for task in textures.chunks(4) {
        read_tiles(farm, mount, task, tile);
        farm.world.run_for(secs(1));
    }
}

#[test]
fn in_a_large_farm_the_first_waits_pay_for_all_of_a_set_that_fits() {
    let (farm, mount, written, received) = textures_in_a_large_farm(60, ms(3));
    mount.chunks.note_working_set(60 << 20, 1 << 30);
    read_in_tasks(&farm, &mount, &written[40..], 5);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    farm.world.run_for(secs(1));
    assert!((60 * MIB..61 * MIB).contains(&received.get()), "{}", received.get());
}

#[test]
fn a_set_that_outgrows_the_caches_or_the_burst_costs_under_two_bytes_for_each_one_read() {
    for (set, room) in [(2 << 30, 1 << 30), (60 << 30, 1 << 40)] {
        let (farm, _, written, received) = textures(100, ms(3));
        let mount = farm.mount_with(NodeId(4), Config { disk_bytes: 0, ..Config::default() });
        mount.kernel.takes.set(true);
        mount.chunks.note_working_set(set, room);
        written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
        read_in_tasks(&farm, &mount, &written, 5);
        assert!(mount.kernel.blocks.get() > 0 && received.get() < 200 * TILE, "{}", received.get());
    }
}

#[test]
fn a_set_that_fits_only_the_disk_goes_there() {
    let (farm, mount, written, _) = textures_in_a_large_farm(3, ms(3));
    mount.chunks.note_working_set(3 << 20, 1 << 20);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    farm.world.run_for(secs(3));
    assert_eq!((mount.kernel.blocks.get(), farm.used(READER.0) / MIB), (0, 3));
}

#[test]
fn a_kernel_that_loses_guesses_gets_no_more_until_that_has_stopped() {
    let (farm, mount, written, _) = textures(20, ms(3));
    mount.kernel.takes.set(true);
    let guess = |textures: &[Written]| {
        mount.kernel.blocks.set(0);
        textures.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
        farm.world.run_for(secs(1));
        mount.kernel.blocks.get() / 32
    };
    assert_eq!(guess(&written[..12]), 12);
    for texture in written[..12].chunks(1) {
        assert!(mount.chunks.note_open(texture[0].0));
        read_tiles(&farm, &mount, texture, 5);
    }
    assert_eq!(guess(&written[12..16]), 0);
    farm.world.run_for(secs(60));
    assert_eq!(guess(&written[16..]), 4);
}

#[test]
fn one_distant_store_in_six_does_not_stop_prefetch() {
    let farm = Farm::new(1, 7, &[[0, 1, 2], [4, 5, 6]]);
    let written = farm.mount(HEAD).write(400, 256 * KIB);
    let mount = farm.mount_with(READER, Config::default());
    mount.kernel.takes.set(true);
    farm.world.set_weather(Weather { delay: ms(1)..ms(1) * 5 / 4, ..Weather::default() });
    farm.world.set_filter(|envelope| match envelope.from.node {
        NodeId(5) => Verdict::Delay(ms(7)),
        _ => Verdict::Pass,
    });
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    let began = farm.world.now();
    while mount.kernel.blocks.get() < 400 * 8 {
        farm.world.run_for(ms(10));
    }
    assert!(farm.world.now() - began < ms(300), "{:?}", farm.world.now() - began);
}

#[test]
fn nor_does_one_store_on_the_readers_own_machine() {
    let farm = Farm::new(1, 13, &[[0, 1, 2], [4, 5, 6], [7, 8, 9], [10, 11, 12]]);
    let written = farm.mount(HEAD).write(400, 256 * KIB);
    let mount = farm.mount_with(READER, Config::default());
    mount.kernel.takes.set(true);
    let delay = Duration::from_micros(100)..Duration::from_micros(150);
    farm.world.set_weather(Weather { delay, ..Weather::default() });
    farm.world.set_filter(|envelope| match envelope.from.node {
        READER | NodeId(5) => Verdict::Pass,
        _ => Verdict::Delay(ms(4)),
    });
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, Nearness::Tree));
    let began = farm.world.now();
    while mount.kernel.blocks.get() < 400 * 8 {
        farm.world.run_for(ms(10));
    }
    assert!(farm.world.now() - began < ms(500), "{:?}", farm.world.now() - began);
}

#[test]
fn a_writers_wait_for_the_stores_is_no_pause() {
    let (farm, mount, written, _) = textures(1, ms(40));
    mount.kernel.takes.set(true);
    mount.chunks.note_use();
    mount.chunks.suggest(written[0].0, Nearness::Tree);
    farm.world.reset_counters();
    mount.write(1, KIB);
    assert!(!farm.world.counters().requests.contains_key(&ReadBlocks::METHOD));
    farm.world.run_for(secs(1));
    assert_eq!(mount.kernel.blocks.get(), 32);
}

#[test]
fn a_tile_that_a_farm_reads_over_seconds_costs_each_mount_one_request() {
    let farm = Farm::new(1, 203, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(1, TILE);
    let mounts: Vec<_> = (3..203).map(|n| farm.mount_with(NodeId(n), Config::default())).collect();
    farm.world.reset_counters();
    for mount in &mounts {
        mount.assert_reads(&written);
        farm.world.run_for(ms(25));
    }
    let loans = farm.world.counters().requests.get(&BorrowBlocks::METHOD).copied().unwrap_or(0);
    assert!(loans < 10, "{loans}");
}
