//! Fetching in a reader's pauses what it is likely to want next.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_chunks::Config;
use baton_wire::NodeId;
use baton_world::{Verdict, Weather};

use crate::farm::*;

const READER: NodeId = NodeId(3);
const TILE: usize = 64 * KIB;

/// Textures of 1 MiB, a reader that has none of them, and a count of the bytes that it is sent.
fn textures(count: usize, round_trip: Duration) -> (Farm, Mount, Vec<Written>, Rc<Cell<usize>>) {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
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
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, 4));
    farm.world.run_for(secs(1));
    assert_eq!(read_tiles(&farm, &mount, &written, 9), Duration::ZERO);
    assert!(received.get() < 7 * MIB + 4 * KIB, "something was fetched twice");
}

#[test]
fn nothing_extra_is_fetched_while_programs_are_at_work() {
    let (farm, mount, written, received) = textures(4, ms(3));
    read_tiles(&farm, &mount, &written, 5);
    for _ in 0..100 {
        mount.chunks.note_use();
        farm.world.run_for(ms(10));
    }
    assert!(received.get() < 5 * TILE, "{}", received.get());
}

#[test]
fn no_more_is_fetched_than_the_waits_have_paid_for() {
    let (farm, mount, written, received) = textures(40, Duration::from_micros(400));
    let waited = read_tiles(&farm, &mount, &written[..10], 5);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, 1));
    farm.world.run_for(secs(5));
    let paid_for = waited.as_micros() as usize * MIB / 500;
    assert!(
        (MIB..paid_for + 2 * MIB).contains(&received.get()),
        "{} after {waited:?}",
        received.get()
    );
}

#[test]
fn on_a_quick_network_the_reserve_pays_for_more() {
    let (farm, mount, written, _) = textures(40, Duration::from_micros(100));
    read_tiles(&farm, &mount, &written[..10], 5);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, 1));
    farm.world.run_for(secs(5));
    assert_eq!(read_tiles(&farm, &mount, &written, 9), Duration::ZERO);
}

#[test]
fn the_reserve_adds_only_so_much_for_each_miss() {
    const MISSES: usize = 3;
    let (farm, mount, written, received) = textures(40, Duration::from_micros(100));
    let waited = read_tiles(&farm, &mount, &written[..MISSES], 5);
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, 1));
    farm.world.run_for(secs(5));
    let paid_for = waited.as_micros() as usize * MIB / 500 + MISSES * 6 * MIB;
    assert!(received.get() < paid_for + 2 * MIB, "{} after {waited:?}", received.get());
}

#[test]
fn nothing_extra_is_fetched_once_fetches_queue() {
    let (farm, mount, written, received) = textures(30, ms(3));
    read_tiles(&farm, &mount, &written[..10], 5);
    farm.world.set_weather(Weather { delay: ms(8)..ms(9), ..Weather::default() });
    read_tiles(&farm, &mount, &written[10..], 5);
    farm.world.run_for(secs(5));
    // A hedge may repeat a tile, but one piece of warming is four.
    assert!(received.get() < 34 * TILE, "{}", received.get());
}

#[test]
fn what_the_kernel_takes_is_fetched_once_and_kept_here_only_if_it_is_missed_again() {
    let (farm, mount, written, received) = textures(2, ms(3));
    mount.kernel.takes.set(true);
    read_tiles(&farm, &mount, &written, 5);
    farm.world.run_for(secs(1));
    written.iter().for_each(|(chunk, _)| mount.chunks.suggest(*chunk, 4));
    farm.world.run_for(secs(1));
    assert_eq!(mount.kernel.blocks.get(), 60);
    assert!(received.get() < 2 * MIB + 4 * KIB, "something was fetched twice");

    assert!(read_tiles(&farm, &mount, &written, 9) > ms(6));
    farm.world.run_for(secs(1));
    assert_eq!(read_tiles(&farm, &mount, &written, 12), Duration::ZERO);
    assert_eq!(mount.kernel.blocks.get(), 60);
}
