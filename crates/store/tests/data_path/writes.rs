//! I1 for chunks, and writes that go round whatever is dead or slow.

use std::{cell::RefCell, rc::Rc};

use baton_wire::{
    Call, Errno, Level, NodeId, TrioId,
    fs::CHUNK_MAX,
    store::{Condition, PutChunk, VerifyChunks},
    timing::PATIENCE,
};
use baton_world::{DiskFaults, Verdict, Weather};
use futures::future::{join, join_all};

use crate::farm::*;

#[test]
fn acknowledged_chunks_are_on_three_disks_after_a_power_cut_at_any_point() {
    for seed in 0..60 {
        let farm = Farm::new(seed, 3, &[[0, 1, 2]]);
        let (mount, written) = (farm.mount(HEAD), Rc::new(RefCell::new(Vec::new())));
        farm.world.power_cut_after(NodeId(seed as u32 % 3), seed);
        let writer = async |len| {
            while let Ok(chunk) = mount.put(len).await {
                written.borrow_mut().push(chunk);
            }
        };
        let writers = join_all([1, 5000, 32 * KIB, 33 * KIB, 70 * KIB, 9000].map(writer));
        farm.world.block_on(farm.world.timeout(ms(20), writers));
        (0..3).for_each(|node| farm.world.power_cut(NodeId(node)));
        (0..3).for_each(|node| farm.start(node));
        farm.world.run_for(ms(100));
        // Whatever is listed must be whole, acknowledged or not, or a rebuild could never copy it.
        for node in 0..3 {
            let (chunks, written) = (farm.listed(node, TrioId(0)), written.borrow());
            assert!(written.iter().all(|(chunk, _)| chunks.contains(chunk)), "seed {seed}");
            let found = farm.call(node, &VerifyChunks { chunks });
            assert!(found.iter().all(|c| *c == Condition::Good), "seed {seed}");
        }
    }
}

#[test]
fn two_acknowledgements_are_not_enough() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    farm.world.pause(NodeId(2));
    let times = mount.times(1, |_| assert_eq!(farm.world.block_on(mount.put(KIB)), Err(Errno::IO)));
    assert!(times[0] < PATIENCE + secs(1), "{times:?}");
}

/// † All three acknowledgements must carry the same epoch.
#[test]
fn acknowledgements_of_different_epochs_do_not_count() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    [HEAD, NodeId(2)].into_iter().for_each(|node| farm.script.freeze(node));
    // Node 2 does not know that node 3 has taken its place, and would acknowledge.
    farm.replace(TrioId(0), 2, 3);
    farm.await_whole();
    let write = farm.world.timeout(secs(2), mount.put(KIB));
    if let Some(Ok(written)) = farm.world.block_on(write) {
        farm.assert_three_copies(&[written]);
    }
    farm.script.stale.borrow_mut().clear();
    farm.world.run_for(secs(1));
    farm.assert_three_copies(&mount.write(3, KIB));
}

#[test]
fn a_writer_keeps_one_copy_itself() {
    let farm = Farm::new(1, 6, &all_trios(6));
    for (chunk, _) in farm.mount(NodeId(4)).write(30, KIB) {
        assert!(farm.listed(4, chunk.trio).contains(&chunk));
    }
}

#[test]
fn a_store_that_vanishes_costs_one_short_delay() {
    for seed in 0..10 {
        let farm = Farm::new(seed, 6, &all_trios(6));
        let mount = farm.mount(NodeId(0));
        mount.write(20, 64 * KIB);
        farm.world.power_cut(NodeId(3));
        let times = mount.times(100, |_| drop(mount.write(1, 64 * KIB)));
        assert!(times[0] < ms(50) && times[1] < ms(5), "seed {seed}: {:?}", &times[..3]);
    }
}

/// † The council makes a new trio whenever none is healthy.
#[test]
fn five_nodes_write_with_two_gone() {
    let farm = Farm::new(1, 5, &[[0, 1, 2], [0, 1, 3], [2, 3, 4]]);
    farm.script.makes_trios.set(true);
    let mount = farm.mount(NodeId(0));
    farm.world.power_cut(NodeId(1));
    farm.world.kill(NodeId(2));
    let times = mount.times(20, |_| farm.assert_three_copies(&mount.write(1, KIB)));
    assert!(times[0] < secs(1) && times[1] < ms(10), "{times:?}");
}

#[test]
fn a_slow_disk_is_avoided_though_its_node_answers_pings() {
    let farm = Farm::new(1, 6, &all_trios(6));
    let mount = farm.mount(NodeId(0));
    let faults = DiskFaults { latency: ms(200)..ms(300), ..DiskFaults::default() };
    farm.world.set_disk_faults(NodeId(3), faults);
    let times = mount.times(2000, |_| drop(mount.write(1, KIB)));
    assert!(times[0] < ms(50) && times[20] < ms(5), "{:?}", &times[..21]);
}

#[test]
fn hedging_adds_little_when_every_disk_is_slow() {
    let farm = Farm::new(1, 6, &all_trios(6));
    let mount = farm.mount(NodeId(0));
    let faults = DiskFaults { latency: ms(20)..ms(200), ..DiskFaults::default() };
    (0..6).for_each(|node| farm.world.set_disk_faults(NodeId(node), faults.clone()));
    let writer = async |_| {
        for _ in 0..100 {
            mount.put(KIB).await.unwrap();
        }
    };
    farm.world.block_on(join_all((0..10).map(writer)));
    let sent = farm.world.counters().requests[&PutChunk::METHOD];
    assert!(sent < 3 * 1100, "{sent} images for 1000 chunks");
}

/// Each store has over 20 s of writes in its queue.
#[test]
fn overloaded_disks_cost_time_but_no_error_and_few_repeats() {
    let farm = Farm::new(1, 5, &all_trios(5));
    farm.script.edit(|map| map.level = Level::NEWEST);
    let mounts = [0, 1, 2, 3, 4, HEAD.0].map(|node| farm.mount(NodeId(node)));
    let faults = DiskFaults { latency: secs(4)..secs(5), ..DiskFaults::default() };
    (0..5).for_each(|node| farm.world.set_disk_faults(NodeId(node), faults.clone()));
    let puts = mounts.iter().flat_map(|mount| [CHUNK_MAX; 6].map(|len| mount.put(len)));
    // Later, hedges may rightly go to the stores that have finished.
    let count_images = async {
        farm.world.sleep(PATIENCE).await;
        farm.world.counters().requests[&PutChunk::METHOD]
    };
    let (outcomes, sent) = farm.world.block_on(join(join_all(puts), count_images));
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_err()).count(), 0);
    assert_eq!(sent, 3 * 36);
}

#[test]
fn a_store_that_answers_but_whose_disk_hangs_is_not_waited_for_without_end() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    farm.script.edit(|map| map.level = Level::NEWEST);
    let mount = farm.mount(HEAD);
    let faults = DiskFaults { latency: secs(500)..secs(501), ..DiskFaults::default() };
    farm.world.set_disk_faults(NodeId(2), faults);
    let times = mount.times(1, |_| assert_eq!(farm.world.block_on(mount.put(KIB)), Err(Errno::IO)));
    assert!(times[0] < PATIENCE * 2, "{times:?}");
}

#[test]
fn writes_and_reads_get_through_bad_weather() {
    for seed in 0..10 {
        let farm = Farm::new(seed, 5, &all_trios(5));
        let mount = farm.mount(NodeId(0));
        let (loss, reset, duplication, reordering) = (0.1, 0.3, 0.1, 0.2);
        farm.world.set_weather(Weather {
            loss,
            reset,
            duplication,
            reordering,
            ..Weather::default()
        });
        let written = mount.write(50, 40 * KIB);
        mount.assert_reads(&written);
        farm.world.set_weather(Weather::default());
        farm.world.run_for(secs(1));
        farm.assert_three_copies(&written);
    }
}

#[test]
fn after_a_failed_sync_a_store_acknowledges_nothing() {
    let farm = Farm::new(1, 4, &all_trios(4));
    let mount = farm.mount(NodeId(0));
    let before = mount.write(5, KIB);
    farm.world.set_disk_faults(NodeId(0), DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
    let mut after = mount.write(1, KIB);
    farm.world.set_disk_faults(NodeId(0), DiskFaults::default());
    farm.world.run_for(secs(30));
    after.extend(mount.write(10, KIB));
    assert!(after.iter().all(|(chunk, _)| chunk.trio == TrioId(3)));
    assert!(farm.script.failed_disks.borrow().contains(&NodeId(0)));
    mount.assert_reads(&before);
}

#[test]
fn a_store_that_restarts_after_a_failed_sync_lists_only_what_is_on_the_device() {
    for seed in 0..12 {
        let (farm, node) = (Farm::new(seed, 3, &[[0, 1, 2]]), NodeId(0));
        let mount = farm.mount(HEAD);
        mount.write(1, KIB);
        let faults =
            DiskFaults { sync_errors: 1.0, caches_failed_syncs: true, ..DiskFaults::default() };
        farm.world.set_disk_faults(node, faults);
        farm.world.block_on(farm.world.timeout(ms(50), mount.put(100 * KIB)));
        (0..3).for_each(|node| farm.world.kill(NodeId(node)));
        farm.world.set_disk_faults(node, DiskFaults::default());
        farm.start(0);
        farm.world.run_for(secs(1));
        let chunks = farm.listed(0, TrioId(0));
        let found = farm.call(0, &VerifyChunks { chunks });
        assert!(found.iter().all(|it| *it == Condition::Good), "seed {seed}: {found:?}");
    }
}

#[test]
fn an_image_that_is_damaged_on_the_way_is_refused() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    farm.world.set_filter(|e| e.request::<PutChunk>().map_or(Verdict::Pass, |_| Verdict::Hold));
    let garble = async {
        farm.world.sleep(ms(5)).await;
        farm.world.clear_filter();
        for mut envelope in farm.world.held() {
            envelope.packet.bulk = envelope.packet.bulk.iter().map(|byte| byte ^ 1).collect();
            farm.world.inject(envelope);
        }
    };
    let (written, ()) = farm.world.block_on(join(mount.put(CHUNK_MAX), garble));
    farm.assert_three_copies(&[written.unwrap()]);
}

#[test]
fn writes_that_queue_share_syncs() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    farm.world.reset_counters();
    let written = farm.world.block_on(join_all((0..600).map(|_| mount.put(KIB))));
    assert!(farm.world.syncs(NodeId(0)) < 40, "{}", farm.world.syncs(NodeId(0)));
    farm.assert_three_copies(&written.into_iter().map(Result::unwrap).collect::<Vec<_>>());
}

#[test]
fn a_stall_of_every_disk_has_only_a_few_large_writes_hedged() {
    let farm = Farm::new(1, 8, &all_trios(8));
    let mount = farm.mount(NodeId(0));
    let faults = DiskFaults { latency: ms(100)..ms(200), ..DiskFaults::default() };
    mount.write(10, 2 * MIB);
    (0..8).for_each(|node| farm.world.set_disk_faults(NodeId(node), faults.clone()));
    farm.world.reset_counters();
    for outcome in farm.world.block_on(join_all((0..10).map(|_| mount.put(2 * MIB)))) {
        outcome.unwrap();
    }
    let sent = farm.world.counters().requests[&PutChunk::METHOD];
    assert!(sent <= 45, "{sent} images for 10 chunks");
}
