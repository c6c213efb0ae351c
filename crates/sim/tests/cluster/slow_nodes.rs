//! A daemon that gets very little of a CPU, and still keeps its lease.

use std::{cell::Cell, rc::Rc};

use baton_sim::name;
use baton_wire::{
    Level, NodeId,
    fs::LockMode,
    timing::WINDOW,
    token::{Recall, Refresh},
};
use baton_world::Verdict;

use crate::script::*;

/// The nodes run for 10 ms in each 150, until the result is dropped.
pub fn starve(s: &Stage, nodes: &[NodeId]) -> Rc<()> {
    starve_in_pauses_of(140 * MILLI, s, nodes)
}

fn starve_in_pauses_of(pause: std::time::Duration, s: &Stage, nodes: &[NodeId]) -> Rc<()> {
    let (world, nodes, lasts) = (s.world.clone(), nodes.to_vec(), Rc::new(()));
    let starving = Rc::downgrade(&lasts);
    s.world.spawn(async move {
        while starving.upgrade().is_some() {
            nodes.iter().for_each(|node| world.pause(*node));
            world.sleep(pause).await;
            nodes.iter().for_each(|node| world.resume(*node));
            world.sleep(10 * MILLI).await;
        }
    });
    lasts
}

/// `A` goes on renewing, but no refresh reaches it, directly or through a relay.
fn miss_refreshes(s: &Stage) {
    s.intercept(Verdict::Drop, |it| it.to.node == A && it.request::<Refresh>().is_some());
}

pub async fn slow_nodes(s: &Stage) -> Vec<NodeId> {
    let nodes = s.status().await.nodes.into_iter();
    nodes.filter(|row| row.info.is_slow).map(|row| row.node).collect()
}

#[test]
fn a_starved_mount_works_uncached_and_keeps_its_lock_until_it_is_quick_again() {
    play(async |s| {
        let (scene, locked) =
            (s.quiet_file("scene", text("0")).await, s.quiet_file("f", text("")).await);
        let holder = s.a.open(locked, true).await.unwrap();
        s.a.lock(holder, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        s.a.get(scene).await.unwrap();
        let starving = starve(s, &[A]);
        s.world.sleep(5 * SECOND).await;
        assert_eq!(slow_nodes(s).await, [A]);
        s.world.sleep(3 * SECOND).await;

        let demands = Rc::new(Cell::new(0));
        let count = demands.clone();
        s.world.set_filter(move |packet| {
            let is_refresh = packet.request::<Refresh>().is_some_and(|it| it.files[0].1 > 0);
            let is_demand = is_refresh || packet.request::<Recall>().is_some();
            count.update(|count| count + u32::from(is_demand && packet.to.node == A));
            Verdict::Pass
        });
        for version in ["1", "2", "3"] {
            s.within(100 * MILLI, async {
                let writer = s.b.open(scene, true).await.unwrap();
                s.b.write(scene, writer, 0, text(version)).await.unwrap();
                s.b.close(writer).await.unwrap();
            })
            .await;
            // Long enough for any other mount to be granted the token.
            s.world.sleep(10 * SECOND).await;
            assert_eq!(s.a.lookup(ROOT, &name("scene")).await, Ok(Some(scene)));
            assert_eq!(s.a.get(scene).await.unwrap(), version.as_bytes());
            s.world.sleep(SECOND).await;
        }
        assert_eq!(demands.get(), 0);
        let rival = s.b.open(locked, true).await.unwrap();
        assert!(s.b.lock(rival, whole_file(2, LockMode::Exclusive), SECOND).await.is_err());
        s.a.write(locked, holder, 0, text("mine")).await.unwrap();
        s.a.close(holder).await.unwrap();

        drop(starving);
        s.world.sleep(15 * SECOND).await;
        assert_eq!((slow_nodes(s).await, s.expiries().await), (Vec::new(), 0));
        s.a.stat(scene).await.unwrap();
        let requests = s.a.client().shard_traffic().requests;
        s.a.stat(scene).await.unwrap();
        assert_eq!(s.a.client().shard_traffic().requests, requests);
    });
}

#[test]
fn a_writer_waits_for_one_window_for_a_slow_mount_that_misses_its_refreshes() {
    play(async |s| {
        let log = s.quiet_file("log", text("")).await;
        s.a.open(log, false).await.unwrap();
        s.a.keep_pages();
        let _starving = starve(s, &[A]);
        s.world.sleep(8 * SECOND).await;
        s.a.stall_refreshes();
        miss_refreshes(s);
        let append = async |mount: &baton_sim::Mount, delay| {
            s.world.sleep(delay).await;
            for _ in 0..5 {
                let writer = mount.open(log, true).await.unwrap();
                mount.append(log, writer, text("x")).await.unwrap();
                s.within(WINDOW + SECOND, mount.close(writer)).await.unwrap();
            }
        };
        futures::future::join(append(&s.b, MILLI), append(&s.c, SECOND)).await;
        assert_eq!(s.expiries().await, 0);
    });
}

#[test]
fn a_slow_mount_that_is_at_work_on_a_refresh_is_not_revoked() {
    play(async |s| {
        let log = s.quiet_file("log", text("")).await;
        s.a.open(log, false).await.unwrap();
        s.a.keep_pages();
        let _starving = starve(s, &[A]);
        s.world.sleep(8 * SECOND).await;
        s.a.stall_refreshes();
        let revocations = s.map().await.sessions[&A].revocations;
        let writer = s.b.open(log, true).await.unwrap();
        s.b.append(log, writer, text("x")).await.unwrap();
        assert_eq!(s.world.timeout(5 * SECOND, s.b.close(writer)).await, None);
        assert_eq!(s.map().await.sessions[&A].revocations, revocations);
    });
}

#[test]
fn a_slow_mount_that_cannot_drop_its_caches_lets_its_window_end_before_others_go_on() {
    play(async |s| {
        let scene = s.quiet_file("scene", text("old")).await;
        s.a.open(scene, false).await.unwrap();
        s.a.keep_pages();
        let starving = starve(s, &[A]);
        s.world.sleep(8 * SECOND).await;
        drop(starving);
        assert!(s.a.client().contact().is_some());
        s.a.stall_recalls();
        s.a.stall_refreshes();
        miss_refreshes(s);
        let lapsed = async {
            while s.a.client().contact().is_some() {
                s.world.sleep(10 * MILLI).await;
            }
        };
        let first = baton_host::race(lapsed, async {
            let writer = s.b.open(scene, true).await.unwrap();
            s.b.write(scene, writer, 0, text("new")).await.unwrap();
            s.b.close(writer).await.unwrap();
        });
        assert!(matches!(first.await, baton_host::Either::Left(())));
    });
}

#[test]
fn a_starved_node_leads_neither_a_shard_nor_the_council() {
    play(async |s| {
        s.world.sleep(15 * SECOND).await;
        for victim in [s.status().await.council_leader, s.leader_of(ROOT).await] {
            let starving = starve(s, &[victim]);
            s.world.sleep(10 * SECOND).await;
            assert_eq!(slow_nodes(s).await, [victim]);
            assert_ne!(s.status().await.council_leader, victim);
            assert!(s.map().await.shards.values().all(|it| it.leader != Some(victim)));
            drop(starving);
            s.world.sleep(MINUTE).await;
        }
        assert_eq!(s.expiries().await, 0);
    });
}

#[test]
fn nobody_is_set_aside_for_a_pause_or_while_all_are_slow() {
    play(async |s| {
        s.world.pause(A);
        s.world.sleep(6 * SECOND).await;
        s.world.resume(A);
        for second in 0..40 {
            let _starving = (second >= 10).then(|| starve(s, &s.nodes()));
            s.world.sleep(1045 * MILLI).await;
            assert_eq!(slow_nodes(s).await, []);
        }
    });
}

#[test]
fn nobody_is_set_aside_at_level_8() {
    play_at(Level(8), async |s| {
        let _starving = starve(s, &[A]);
        s.world.sleep(10 * SECOND).await;
        assert_eq!(slow_nodes(s).await, []);
    });
}

#[test]
fn a_starved_mount_whose_answers_come_late_gives_no_error() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.lock(handle, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        let _starving = starve_in_pauses_of(490 * MILLI, s, &[A]);
        s.world.sleep(5 * SECOND).await;
        // As if they lay in the mount's own queue.
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.is_reply());
        s.world.sleep(10 * SECOND).await;
        let save = async { s.a.write(ino, handle, 0, big(1)).await.and(s.a.sync(handle).await) };
        let catch_up = async {
            s.world.sleep(MINUTE).await;
            s.release();
        };
        assert_eq!(futures::future::join(save, catch_up).await.0, Ok(()));
        assert_eq!(s.expiries().await, 0);
    });
}
