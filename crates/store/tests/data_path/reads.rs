//! Reads fetch what they need, from wherever it is, and know when a chunk is gone.

use baton_chunks::ReadError;
use baton_wire::{
    Call, NodeId, TrioId,
    store::{DeleteChunks, ReadBlocks},
    timing::PATIENCE,
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::farm::*;

#[test]
fn a_tile_costs_only_its_blocks_and_concurrent_readers_share_them() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let (chunk, data) = mount.write(1, 4 * MIB).remove(0);
    farm.world.reset_counters();
    let tiles = (0..8).map(|_| mount.chunks.get(chunk, MIB as u32, 64 * KIB as u32));
    for tile in farm.world.block_on(join_all(tiles)) {
        assert!(tile.unwrap().concat() == data[MIB..][..64 * KIB]);
    }
    let counters = farm.world.counters();
    assert_eq!(counters.requests[&ReadBlocks::METHOD], 1);
    assert!(counters.bytes < 66 * KIB as u64, "{}", counters.bytes);
}

#[test]
fn overlapping_ranges_all_get_their_own_bytes() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let (mount, mut rng) = (farm.mount(NodeId(0)), farm.world.rng());
    let (chunk, data) = mount.write(1, 2 * MIB + 77).remove(0);
    let mut read = || {
        let offset = rng.below(chunk.len.into());
        let len = rng.below(u64::from(chunk.len) - offset + 1) >> rng.below(8);
        let (mount, data) = (&mount, &data);
        async move {
            let pieces = mount.chunks.get(chunk, offset as u32, len as u32).await.unwrap();
            assert!(pieces.concat() == data[offset as usize..][..len as usize]);
        }
    };
    (0..20).for_each(|_| drop(farm.world.block_on(join_all((0..10).map(|_| read())))));
}

#[test]
fn two_vanished_holders_cost_one_short_delay_each() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let written = mount.write(50, 32 * KIB);
    (0..2).for_each(|node| farm.world.power_cut(NodeId(node)));
    let times = mount.times(50, |index| mount.assert_reads(&written[index..=index]));
    assert!(times[0] < ms(70) && times[2] < ms(3), "{:?}", &times[..3]);
}

#[test]
fn a_deleted_chunk_is_missing_even_with_a_holder_dead() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let (chunk, _) = mount.write(1, KIB).remove(0);
    farm.world.power_cut(NodeId(2));
    farm.set_silent(2, true);
    (0..2).for_each(|node| farm.call(node, &DeleteChunks { chunks: vec![(chunk.trio, chunk.id)] }));
    let times = mount.times(1, |_| assert_eq!(mount.read(chunk), Err(ReadError::Missing)));
    assert!(times[0] < ms(200), "{times:?}");
}

/// The first read's last round of requests is lost, and the second read begins after that.
#[test]
fn a_read_does_not_fail_for_an_outage_that_ended_before_it_began() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let (chunk, data) = mount.write(1, KIB).remove(0);
    farm.world.set_filter(|it| match it.request::<ReadBlocks>() {
        Some(_) => Verdict::Drop,
        None => Verdict::Pass,
    });
    let second = async {
        farm.world.sleep(PATIENCE).await;
        farm.world.clear_filter();
        mount.chunks.get(chunk, 0, chunk.len).await
    };
    let (_, second) = farm.world.block_on(join(mount.chunks.get(chunk, 0, chunk.len), second));
    assert!(second.unwrap().concat() == data);
}

#[test]
fn an_incomplete_members_word_proves_nothing() {
    let farm = Farm::new(1, 5, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let written = mount.write(1, KIB);
    farm.world.pause(NodeId(0));
    farm.set_silent(0, true);
    farm.replace(TrioId(0), 1, 3);
    farm.replace(TrioId(0), 2, 4);
    farm.world.run_for(secs(1));
    assert_eq!(mount.read(written[0].0), Err(ReadError::Unavailable));
    farm.world.resume(NodeId(0));
    mount.assert_reads(&written);
}

#[test]
fn a_reader_with_an_old_map_follows_a_trio_that_has_moved() {
    let farm = Farm::new(1, 6, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let written = mount.write(3, KIB);
    farm.script.freeze(HEAD);
    for old in 0..3 {
        farm.replace(TrioId(0), old, old + 3);
        farm.await_whole();
    }
    farm.world.run_for(secs(10));
    assert_eq!(farm.listed(2, TrioId(0)), []);
    mount.assert_reads(&written);
}
