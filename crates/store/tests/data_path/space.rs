//! Space comes back, and running out of it loses nothing.

use baton_wire::{
    Errno, NodeId, TrioId,
    store::{Condition, DeleteChunks, VerifyChunks},
};
use baton_world::DiskFaults;
use futures::future::join_all;

use crate::farm::*;

fn delete(farm: &Farm, nodes: &[u32], written: &[Written]) {
    let request = DeleteChunks { chunks: written.iter().map(|(c, _)| (c.trio, c.id)).collect() };
    nodes.iter().for_each(|node| farm.call(*node, &request));
}

#[test]
fn deleting_gives_space_back_and_spares_the_neighbours() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(600, 20 * KIB);
    let (kept, deleted): (Vec<_>, Vec<_>) =
        written.into_iter().partition(|(c, _)| c.id.seq % 10 == 0);
    delete(&farm, &[0, 1, 2], &deleted);
    farm.world.run_for(secs(2));
    assert!(farm.used(0) < kept.len() * 26 * KIB, "{}", farm.used(0));
    farm.world.power_cut(NodeId(0));
    farm.start(0);
    farm.world.run_for(secs(1));
    assert_eq!(farm.listed(0, TrioId(0)).len(), kept.len());
    farm.assert_three_copies(&kept);
    delete(&farm, &[0], &kept);
    farm.world.run_for(secs(2));
    assert_eq!(farm.segments(0), [""; 0]);
}

#[test]
fn the_sweep_removes_what_the_shard_condemns_once_it_is_old() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(6, KIB);
    farm.script.garbage.borrow_mut().extend(written[..4].iter().map(|(chunk, _)| chunk.id));
    // Node 2 misses a deletion. Comparing lists must not bring that chunk back to the others.
    delete(&farm, &[0, 1], &written[..1]);
    farm.world.run_for(secs(290));
    assert_eq!([0, 1, 2].map(|node| farm.listed(node, TrioId(0)).len()), [5, 5, 6]);
    farm.world.run_for(secs(100));
    assert_eq!([0, 1, 2].map(|node| farm.listed(node, TrioId(0)).len()), [2, 2, 2]);
    farm.assert_three_copies(&written[4..]);
}

#[test]
fn writes_avoid_a_full_disk_and_a_full_cluster_recovers() {
    let farm = Farm::new(1, 5, &all_trios(5));
    for node in 0..5 {
        let capacity = if node == 0 { MIB } else { 4 * MIB } as u64;
        farm.world.set_disk_faults(NodeId(node), DiskFaults { capacity, ..DiskFaults::default() });
    }
    let (mount, mut written) = (farm.mount(NodeId(0)), Vec::new());
    let error = loop {
        match farm.world.block_on(mount.put(60 * KIB)) {
            Ok(chunk) => written.push(chunk),
            Err(error) => break error,
        }
    };
    assert_eq!(error, Errno::NOSPC);
    assert!(written.len() > 70 && farm.world.now() < secs(5), "{}", written.len());
    farm.assert_three_copies(&written);
    delete(&farm, &[0, 1, 2, 3, 4], &written);
    farm.world.run_for(secs(3));
    mount.assert_reads(&mount.write(50, 60 * KIB));
}

#[test]
fn new_chunks_take_the_places_of_deleted_ones_and_unwanted_places_are_given_back() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let mut written = mount.write(12, 300 * KIB);
    let before = farm.used(0);
    delete(&farm, &[0, 1, 2], &written.split_off(2));
    farm.world.run_for(secs(1));
    written.extend(mount.write(4, 280 * KIB));
    assert_eq!(farm.used(0), before);
    farm.world.kill(NodeId(1));
    farm.start(1);
    farm.world.run_for(secs(12));
    assert!(farm.used(0).max(farm.used(1)) < before * 55 / 100, "{}", farm.used(1));
    farm.assert_three_copies(&written);
}

#[test]
fn space_is_given_back_in_a_lull_or_else_after_two_minutes() {
    for (writing, waiting) in [(30, 4), (125, 0)] {
        let farm = Farm::new(1, 3, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let written = mount.write(20, 300 * KIB);
        let before = farm.used(0);
        delete(&farm, &[0, 1, 2], &written);
        for second in 0..writing {
            assert!(second > 110 || farm.used(0) >= before);
            mount.write(1, KIB);
            farm.world.run_for(secs(1));
        }
        farm.world.run_for(secs(waiting));
        assert!(farm.used(0) < before / 5, "{}", farm.used(0));
    }
}

#[test]
fn a_power_cut_while_places_are_vacated_or_reused_leaves_only_whole_chunks() {
    for seed in 0..60 {
        let farm = Farm::new(seed, 3, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let mut written = mount.write(4, 256 * KIB);
        farm.world.power_cut_after(NodeId(0), seed / 4);
        delete(&farm, &[0, 1, 2], &[written.remove(2), written.remove(0)]);
        farm.world.run_for(secs(1));
        let writes = (0..3).map(|_| farm.world.timeout(ms(20), mount.put(256 * KIB)));
        written.extend(farm.world.block_on(join_all(writes)).into_iter().flatten().flatten());
        farm.world.power_cut(NodeId(0));
        farm.start(0);
        farm.world.run_for(ms(100));
        let chunks = farm.listed(0, TrioId(0));
        assert!(written.iter().all(|(chunk, _)| chunks.contains(chunk)), "seed {seed}");
        let found = farm.call(0, &VerifyChunks { chunks });
        assert!(found.iter().all(|condition| *condition == Condition::Good), "seed {seed}");
    }
}

#[test]
fn a_lone_writer_does_not_fill_its_own_disk_faster_than_the_others() {
    let farm = Farm::new(1, 9, &all_trios(9));
    farm.script.edit(|map| map.nodes.values_mut().for_each(|node| node.capacity = 64 << 20));
    farm.mount(NodeId(0)).write(1500, 16 * KIB);
    let mean = (0..9).map(|node| farm.used(node)).sum::<usize>() / 9;
    assert!(farm.used(0) < mean + mean / 10, "{} against {mean}", farm.used(0));
}

/// On a full disk, a pass over everything takes hours.
#[test]
fn an_orphan_does_not_wait_for_a_pass_over_the_old_chunks() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    mount.write(100, KIB);
    farm.world.run_for(secs(350));
    let (orphan, _) = mount.write(1, KIB).remove(0);
    farm.script.garbage.borrow_mut().insert(orphan.id);
    farm.world.run_for(secs(300));
    farm.script.asked_about.set(0);
    farm.world.run_for(secs(80));
    assert!(!farm.listed(0, orphan.trio).contains(&orphan));
    assert!(farm.script.asked_about.get() <= 3);
}
