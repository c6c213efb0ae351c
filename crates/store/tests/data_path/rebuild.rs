//! A member that the council calls complete has every acknowledged chunk.

use std::cell::{Cell, RefCell};

use baton_wire::{
    Call, NodeId, TrioId,
    block::make_image,
    store::{Coverage, ListChunks, Ping, PutChunk, ReadBlocks},
};
use baton_world::{DiskFaults, Envelope, Verdict, Weather};
use futures::future::{join, join_all};

use crate::farm::*;

const TRIO: TrioId = TrioId(0);

#[test]
fn chunks_written_while_members_are_swapped_all_end_up_on_the_new_ones() {
    for seed in 0..25 {
        let farm = Farm::new(seed, 6, &[[0, 1, 2]]);
        let (mount, written, is_over) =
            (farm.mount(HEAD), RefCell::new(Vec::new()), Cell::new(false));
        farm.world.set_weather(Weather {
            duplication: 0.05,
            reordering: 0.2,
            ..Weather::default()
        });
        let writer = async |_| {
            while !is_over.get() {
                let chunk = mount.put(KIB).await.unwrap();
                written.borrow_mut().push(chunk);
            }
        };
        let swaps = async {
            for (old, new) in [(0, 3), (1, 4), (2, 5), (3, 0)] {
                farm.world.sleep(ms(100)).await;
                farm.replace(TRIO, old, new);
                while !farm.is_whole() {
                    farm.world.sleep(ms(10)).await;
                }
            }
            is_over.set(true);
        };
        farm.world.block_on(join(join_all((0..3).map(writer)), swaps));
        farm.world.set_weather(Weather::default());
        farm.assert_three_copies(&written.borrow());
    }
}

/// † Chunks are listed only from a member that is durably sealed.
#[test]
fn a_seal_outlasts_a_power_cut() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let old_map = farm.script.map.borrow().clone();
    farm.replace(TRIO, 2, 3);
    assert!(farm.call(0, &ListChunks { trio: TRIO, epoch: Some(2), after: None }).is_some());
    farm.world.power_cut(NodeId(0));
    farm.script.stale.borrow_mut().insert(NodeId(0), old_map);
    farm.start(0);
    farm.world.run_for(secs(1));
    assert!(farm.try_call(0, &Ping).is_err(), "it serves with the map from before its seal");
    farm.script.stale.borrow_mut().clear();
    farm.world.run_for(secs(1));
    assert!(farm.call(0, &Ping));
}

#[test]
fn a_source_that_has_not_heard_of_the_epoch_gives_no_list() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    (0..3).for_each(|node| farm.script.freeze(NodeId(node)));
    farm.script.freeze(HEAD);
    let mount = farm.mount(HEAD);
    farm.replace(TRIO, 2, 3);
    farm.world.run_for(secs(5));
    let late = mount.write(3, KIB);
    assert!(!farm.is_whole());
    farm.script.stale.borrow_mut().clear();
    farm.await_whole();
    farm.assert_three_copies(&late);
}

/// † Chunks are listed only from a member that the council has logged as complete.
#[test]
fn incomplete_members_do_not_complete_each_other_and_former_ones_keep_their_copies() {
    let farm = Farm::new(1, 5, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(5, KIB);
    farm.world.pause(NodeId(0));
    farm.replace(TRIO, 1, 3);
    farm.replace(TRIO, 2, 4);
    farm.world.run_for(secs(60));
    assert!(farm.script.map.borrow().trios[&TRIO].members[1..].iter().all(|m| !m.complete));
    assert_eq!(farm.listed(1, TRIO).len(), 5);
    farm.world.resume(NodeId(0));
    farm.await_whole();
    farm.assert_three_copies(&written);
    farm.world.run_for(secs(10));
    assert_eq!(farm.listed(1, TRIO), []);
}

#[test]
fn a_trio_with_a_leaving_member_takes_no_chunks_and_rebuilds_from_it() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let written = mount.write(5, KIB);
    farm.world.pause(NodeId(2));
    farm.script.edit(|map| map.trios.get_mut(&TRIO).unwrap().leaving.push(NodeId(2)));
    for (old, new) in [(2, 3), (0, 0), (1, 1)] {
        farm.world.wipe(NodeId(new));
        farm.replace(TRIO, old, new);
        farm.start(new);
    }
    farm.world.run_for(secs(1));
    let (mut chunk, data) = written[0].clone();
    chunk.id.seq += 100;
    let request = PutChunk { chunk, epoch: 0, may_overdraw: false };
    let put = farm.admin.call_with(NodeId(0), &request, make_image(chunk, &[data]), secs(1));
    assert!(farm.world.block_on(put).unwrap().0.is_err());
    farm.world.resume(NodeId(2));
    farm.await_whole();
    farm.assert_three_copies(&written);
}

#[test]
fn a_rebuild_survives_the_death_of_its_source_and_resumes_after_its_own() {
    for seed in 0..10 {
        let farm = Farm::new(seed, 4, &[[0, 1, 2]]);
        let written = farm.mount(HEAD).write(100, 64 * KIB);
        farm.script.edit(|map| map.rebuild_cap = Some(2 * MIB as u64));
        farm.world.reset_counters();
        farm.replace(TRIO, 2, 3);
        farm.world.run_for(secs(1));
        farm.world.power_cut(NodeId(3));
        farm.start(3);
        farm.world.run_for(secs(1));
        assert!(!farm.is_whole(), "the cap was not obeyed");
        farm.world.power_cut(NodeId(seed as u32 % 2));
        farm.world.run_for(secs(1));
        farm.set_silent(seed as u32 % 2, true);
        assert!(farm.await_whole() < secs(10));
        let copied = farm.world.counters().bytes as usize;
        assert!(copied < 130 * 64 * KIB, "it started over: {copied} bytes");
        farm.start(seed as u32 % 2);
        farm.world.run_for(secs(1));
        farm.assert_three_copies(&written);
    }
}

#[test]
fn an_older_disk_keeps_its_good_chunks_and_gets_the_rest() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let mut written = mount.write(20, 64 * KIB);
    let old = farm.world.snapshot(NodeId(0));
    written.extend(mount.write(5, 64 * KIB));
    farm.world.roll_back(NodeId(0), &old);
    assert!(farm.world.flip_byte(NodeId(0), &farm.segments(0)[0], 20_000));
    farm.replace(TRIO, 0, 0);
    farm.world.reset_counters();
    farm.start(0);
    farm.await_whole();
    assert_eq!(farm.world.counters().requests[&ReadBlocks::METHOD], 6);
    farm.assert_three_copies(&written);
}

#[test]
fn last_copies_go_first() {
    let farm = Farm::new(1, 6, &[[0, 1, 2], [0, 2, 3]]);
    let written = farm.mount(HEAD).write(200, 32 * KIB);
    farm.script.edit(|map| map.rebuild_cap = Some(MIB as u64));
    for dead in [2, 3] {
        farm.world.kill(NodeId(dead));
        farm.set_silent(dead, true);
    }
    farm.replace(TrioId(0), 2, 4);
    farm.replace(TrioId(1), 2, 4);
    while !farm.script.map.borrow().trios[&TrioId(1)].members[1].complete {
        farm.world.run_for(ms(10));
    }
    let routine = written.iter().filter(|(chunk, _)| chunk.trio == TrioId(0)).count();
    assert!(farm.listed(4, TrioId(0)).len() < routine / 2);
}

#[test]
fn a_rebuild_yields_while_a_program_uses_its_sources() {
    let rebuild_time = |is_in_use: bool| {
        let farm = Farm::new(1, 4, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let written = mount.write(1000, KIB);
        farm.world.run_for(secs(5));
        farm.replace(TRIO, 2, 3);
        let started = farm.world.now();
        while !farm.is_whole() {
            mount.assert_reads(&written[..if is_in_use { 10 } else { 0 }]);
            // An idle rebuild takes only about two such rounds, so its end is looked for more often.
            (0..50).take_while(|_| !farm.is_whole()).for_each(|_| farm.world.run_for(ms(1)));
        }
        farm.world.now() - started
    };
    let (idle, in_use) = (rebuild_time(false), rebuild_time(true));
    assert!(in_use > idle * 5 && in_use < secs(20), "{idle:?} against {in_use:?}");
}

#[test]
fn a_rebuild_that_involves_few_of_the_stores_rests_less() {
    let rebuild_time = |nodes: u32| {
        let farm = Farm::new(1, nodes, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let written = mount.write(3000, KIB);
        farm.replace(TRIO, 2, 3);
        let started = farm.world.now();
        while !farm.is_whole() {
            mount.assert_reads(&written[..10]);
            farm.world.run_for(ms(10));
        }
        farm.world.now() - started
    };
    let (small, large) = (rebuild_time(4), rebuild_time(30));
    assert!(large * 3 < small * 2, "{large:?} against {small:?}");
}

/// Ways in which a stopped store's disk loses chunks.
const LOSSES: [fn(&Farm, &str); 4] = [
    |farm, path| farm.world.disk(NodeId(0)).remove(path).unwrap(),
    |farm, path| farm.world.disk(NodeId(0)).open(path, false).unwrap().set_size(100).unwrap(),
    |farm, path| farm.world.disk(NodeId(0)).open(path, false).unwrap().punch(0, 4096).unwrap(),
    |farm, _| {
        let disk = farm.world.disk(NodeId(0));
        let paths = farm.world.files(NodeId(0)).into_iter().map(|(path, _)| path);
        paths.filter(|path| path.starts_with("store/")).for_each(|it| disk.remove(&it).unwrap());
    },
];

#[test]
fn the_list_of_a_holder_that_has_lost_files_does_not_complete_a_new_member() {
    for (lose, is_silent) in LOSSES.iter().flat_map(|lose| [(lose, false), (lose, true)]) {
        let farm = Farm::new(1, 4, &[[0, 1, 2]]);
        let written = farm.mount(HEAD).write(10, KIB);
        (0..3).for_each(|node| farm.world.kill(NodeId(node)));
        farm.set_silent(1, is_silent);
        lose(&farm, &farm.segments(0)[0]);
        farm.replace(TRIO, 2, 3);
        // It must remember the loss through a second start.
        for _ in 0..2 {
            farm.world.kill(NodeId(0));
            farm.start(0);
            farm.world.run_for(secs(120));
            assert!(!farm.is_whole());
        }
        farm.start(1);
        farm.set_silent(1, false);
        assert!(farm.await_whole() < secs(10));
        farm.world.run_for(secs(6));
        farm.assert_three_copies(&written);
    }
}

#[test]
fn a_holder_that_has_lost_nothing_or_made_good_its_loss_is_enough_by_itself() {
    for lose in LOSSES.iter().map(Some).chain([None]) {
        let farm = Farm::new(1, 5, &[[0, 1, 2]]);
        let written = farm.mount(HEAD).write(10, KIB);
        farm.world.kill(NodeId(0));
        lose.inspect(|lose| lose(&farm, &farm.segments(0)[0]));
        farm.start(0);
        farm.world.run_for(secs(1));
        (0..3).for_each(|node| farm.world.kill(NodeId(node)));
        farm.start(0);
        (1..3).for_each(|node| farm.set_silent(node, true));
        farm.replace(TRIO, 2, 3);
        assert!(farm.await_whole() < secs(5));
        farm.replace(TRIO, 1, 4);
        farm.await_whole();
        farm.assert_three_copies(&written);
    }
}

/// A store cannot notice that its files have been put back as they once were.
#[test]
fn a_holder_that_is_only_late_is_waited_for() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let old = farm.world.snapshot(NodeId(0));
    let written = farm.mount(HEAD).write(10, KIB);
    farm.world.roll_back(NodeId(0), &old);
    farm.start(0);
    farm.world.kill(NodeId(1));
    farm.replace(TRIO, 2, 3);
    farm.world.run_for(secs(10));
    farm.start(1);
    farm.await_whole();
    assert_eq!(farm.listed(3, TRIO).len(), written.len());
}

#[test]
fn a_rebuild_keeps_its_least_rate_on_busy_disks_that_programs_are_using() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    let written = mount.write(128, MIB);
    let busy = DiskFaults { latency: ms(20)..ms(40), ..DiskFaults::default() };
    (0..4).for_each(|node| farm.world.set_disk_faults(NodeId(node), busy.clone()));
    farm.replace(TRIO, 2, 3);
    let started = farm.world.now();
    while !farm.is_whole() {
        mount.assert_reads(&written[..3]);
        farm.world.run_for(ms(200));
    }
    // That is 128 MiB at 32 MiB/s, and a moment to begin and to report.
    assert!(farm.world.now() - started < secs(5), "{:?}", farm.world.now() - started);
}

fn has_compared(farm: &Farm, node: u32) -> bool {
    let list = ListChunks { trio: TRIO, epoch: None, after: None };
    farm.call(node, &list).unwrap().coverage == Coverage::Compared
}

/// Nodes 0 and 1 restart, and have each other's lists but not that of node 2.
fn restart_two_out_of_reach_of_the_third() -> Farm {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    farm.mount(HEAD).write(10, KIB);
    farm.world.partition(&[NodeId(0), NodeId(1)], &[NodeId(2)]);
    (0..2).for_each(|node| farm.world.kill(NodeId(node)));
    (0..2).for_each(|node| farm.start(node));
    farm.world.run_for(secs(8));
    assert!(!has_compared(&farm, 0) && !has_compared(&farm, 1));
    farm
}

#[test]
fn a_store_that_starts_just_before_its_fellows_has_soon_compared() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    // A store that is still opening leaves calls unanswered.
    let is_list = |packet: &Envelope| packet.method() == ListChunks::METHOD;
    farm.world.set_filter(move |it| if is_list(it) { Verdict::Drop } else { Verdict::Pass });
    farm.world.kill(NodeId(0));
    farm.start(0);
    farm.world.run_for(ms(100));
    farm.world.clear_filter();
    farm.world.run_for(secs(1));
    assert!(has_compared(&farm, 0));
}

#[test]
fn a_store_in_doubt_soon_learns_that_a_fellow_has_since_compared() {
    let farm = restart_two_out_of_reach_of_the_third();
    farm.world.heal_between(&[NodeId(1)], &[NodeId(2)]);
    farm.world.run_for(secs(18));
    assert!(has_compared(&farm, 1) && has_compared(&farm, 0));
}

#[test]
fn a_store_in_doubt_soon_compares_with_a_new_member_whose_map_is_late() {
    let farm = restart_two_out_of_reach_of_the_third();
    farm.world.kill(NodeId(2));
    farm.set_silent(2, true);
    farm.world.run_for(secs(40));
    farm.replace(TRIO, 2, 3);
    farm.script.edit(|map| map.trios.get_mut(&TRIO).unwrap().leaving.push(NodeId(2)));
    farm.script.freeze(NodeId(3));
    farm.await_whole();
    farm.world.run_for(ms(300));
    farm.script.stale.borrow_mut().clear();
    farm.world.run_for(secs(1));
    assert!(has_compared(&farm, 0) && has_compared(&farm, 1));
}
