//! A rebuild uses what is idle, leaves programs what they need, and copies only what files name.

use std::time::Duration;

use baton_wire::{
    Call, NodeId, Role, TrioId,
    block::make_image,
    store::{DeleteChunks, ListChunks, PutChunk, ReadBlocks},
};
use baton_world::DiskFaults;
use futures::future::join_all;

use crate::farm::*;

const TRIO: TrioId = TrioId(0);

fn kill(farm: &Farm, node: u32) {
    farm.world.kill(NodeId(node));
    farm.set_silent(node, true);
}

fn requests(farm: &Farm, method: u16) -> u64 {
    farm.world.counters().requests.get(&method).copied().unwrap_or(0)
}

#[test]
fn a_slow_source_does_not_hold_up_a_quick_one() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    farm.mount(HEAD).write(400, 256 * KIB);
    farm.world.run_for(secs(5));
    kill(&farm, 2);
    farm.world.throttle(NodeId(0), 2 * MIB as u64);
    farm.world.throttle(NodeId(1), 18 * MIB as u64);
    farm.replace(TRIO, 2, 3);
    // Together they need 5 s, and the slow one 2 more for its last orders. Half would take it 25.
    let took = farm.await_whole();
    assert!(took < secs(8), "{took:?}");
}

#[test]
fn a_writer_does_not_queue_behind_last_copies() {
    let farm = Farm::new(1, 6, &[[0, 1, 2]]);
    let (mut chunk, data) = farm.mount(HEAD).write(40, 4 * MIB).remove(0);
    farm.script.edit(|map| add_trio(map, [3, 4, 5].map(NodeId)));
    let slow = DiskFaults { latency: ms(100)..ms(101), ..DiskFaults::default() };
    farm.world.set_disk_faults(NodeId(3), slow);
    chunk.trio = TrioId(1);
    let mut put = || {
        chunk.id.seq += 100;
        let (request, began) =
            (PutChunk { chunk, epoch: 1, may_overdraw: false }, farm.world.now());
        let image = make_image(chunk, std::slice::from_ref(&data));
        farm.world
            .block_on(farm.admin.call_with(NodeId(3), &request, image, secs(9)))
            .unwrap()
            .0
            .unwrap();
        farm.world.now() - began
    };
    let alone = (0..3).map(|_| put()).min().unwrap();
    (1..3).for_each(|node| kill(&farm, node));
    farm.replace(TRIO, 2, 3);
    let mut times = Vec::new();
    while !farm.is_whole() {
        times.push(put());
    }
    assert!(times.len() > 3 && times.iter().all(|it| *it < alone * 5 / 4), "{alone:?}, {times:?}");
}

/// How long node 3, which has as much in another trio, takes to copy 96 MiB from busy disks under load.
fn time_under_load(nodes: u32, is_short_of_copies: bool) -> Duration {
    let farm = Farm::new(1, nodes, &[[0, 1, 2], [0, 1, 3]]);
    farm.config.borrow_mut().rebuild_goal = secs(1);
    farm.world.kill(NodeId(3));
    farm.start(3);
    farm.world.run_for(secs(1));
    let mount = farm.mount(HEAD);
    let written = mount.write(192, MIB);
    let busy = DiskFaults { latency: ms(20)..ms(40), ..DiskFaults::default() };
    (0..4).for_each(|node| farm.world.set_disk_faults(NodeId(node), busy.clone()));
    farm.script.edit(|map| map.trios.get_mut(&TRIO).unwrap().leaving.push(NodeId(2)));
    farm.set_silent(2, is_short_of_copies);
    farm.replace(TRIO, 2, 3);
    let started = farm.world.now();
    while !farm.is_whole() {
        mount.assert_reads(&written[..3]);
        farm.world.run_for(ms(50));
    }
    farm.world.now() - started
}

#[test]
fn large_trios_are_rebuilt_in_time_under_load_but_moved_at_leisure() {
    let (rebuilt, moved) = (time_under_load(8, true), time_under_load(8, false));
    assert!(rebuilt < ms(1600) && moved > ms(2500), "{rebuilt:?} and {moved:?}");
}

/// Among 400 nodes, a full one has 40 such trios.
#[test]
fn a_trio_of_thirty_thousand_chunks_takes_one_request_for_each() {
    const CHUNKS: usize = 30_000;
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    for _ in 0..CHUNKS / 100 {
        let puts = farm.world.block_on(join_all((0..100).map(|_| mount.put(100))));
        assert!(puts.iter().all(Result::is_ok));
    }
    kill(&farm, 2);
    farm.world.run_for(secs(5));
    farm.world.reset_counters();
    farm.replace(TRIO, 2, 3);
    let took = farm.await_whole();
    assert_eq!(requests(&farm, ReadBlocks::METHOD), CHUNKS as u64);
    assert!(requests(&farm, ListChunks::METHOD) < 20 && took < secs(3), "{took:?}");
}

/// Writes 20 chunks, of which nothing names the last 15. Gives the others.
fn write_with_garbage(farm: &Farm) -> Vec<Written> {
    let mut written = farm.mount(HEAD).write(20, KIB);
    farm.script.garbage.borrow_mut().extend(written.drain(5..).map(|it| it.0.id));
    written
}

#[test]
fn a_new_member_does_not_copy_what_a_writer_has_abandoned() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let named = write_with_garbage(&farm);
    kill(&farm, 2);
    farm.world.run_for(secs(60));
    farm.world.reset_counters();
    farm.replace(TRIO, 2, 3);
    farm.await_whole();
    assert_eq!(requests(&farm, ReadBlocks::METHOD), 5);
    farm.assert_three_copies(&named);
}

#[test]
fn a_shard_that_does_not_answer_delays_a_rebuild_but_a_moment() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let named = write_with_garbage(&farm);
    farm.world.run_for(secs(60));
    farm.world.pause_role(HEAD, Role::Shard);
    farm.replace(TRIO, 2, 3);
    assert!(farm.await_whole() < secs(4));
    farm.assert_three_copies(&named);
}

/// The fellows restart, and so forget the deletions. The node comes back as a member, or replaced.
#[test]
fn deletions_that_a_node_has_missed_are_not_copied_back_from_it() {
    for (is_replaced, epoch) in [(false, 1), (false, 2), (true, 2)] {
        let farm = Farm::new(1, 4, &[[0, 1, 2]]);
        let named = write_with_garbage(&farm);
        farm.script.edit(|map| map.trios.get_mut(&TRIO).unwrap().epoch = epoch);
        kill(&farm, 2);
        let chunks = Vec::from_iter(farm.script.garbage.borrow().iter().map(|id| (TRIO, *id)));
        for node in 0..2 {
            farm.call(node, &DeleteChunks { chunks: chunks.clone() });
        }
        for node in 0..2 {
            farm.world.run_for(secs(5));
            farm.world.kill(NodeId(node));
            farm.start(node);
            farm.world.run_for(secs(5));
        }
        if is_replaced {
            farm.replace(TRIO, 2, 3);
            farm.await_whole();
        }
        farm.world.reset_counters();
        farm.start(2);
        farm.set_silent(2, false);
        farm.world.run_for(secs(60));
        assert_eq!(requests(&farm, ReadBlocks::METHOD), 0, "{is_replaced}, {epoch}");
        assert_eq!(farm.listed(2, TRIO).len(), if is_replaced { 0 } else { 5 });
        farm.assert_three_copies(&named);
    }
}
