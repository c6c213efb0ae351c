//! A replica that needs a large snapshot while its group is busy.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_consensus::Config;
use baton_wire::NodeId;
use baton_world::Verdict;

use crate::{
    cluster::{Cluster, MS, SECOND, others},
    ledger::{ADD_BULK, Write, count},
};

const WRITERS: u32 = 20;

/// A group with a table of 12 MB, one of whose followers has just returned from far behind.
struct Busy {
    cluster: Cluster,
    leader: u32,
    follower: u32,
    longest_wait: Rc<Cell<Duration>>,
}

impl Busy {
    /// The rates, of the log and of the follower's link, are in kB a second.
    fn new(seed: u64, log_rate: u32, link_rate: u64) -> Self {
        Self::keeping(64 << 10, seed, log_rate, link_rate)
    }

    fn keeping(catch_up_bytes: u64, seed: u64, log_rate: u32, link_rate: u64) -> Self {
        let config = Config { catch_up_bytes, piece_bytes: 64 << 10, ..Config::default() };
        let cluster = Cluster::new(seed, 1, config);
        let leader = cluster.await_leader(0).1;
        let (follower, world) = (others(leader)[0], &cluster.world);
        let bulk = Write { id: ADD_BULK, padding: Vec::new() };
        let adding =
            cluster.as_leader(leader, 0, async move |it, term| it.propose(term, &bulk).await.ok());
        world.block_on(adding).unwrap();
        world.kill(NodeId(follower));
        let longest_wait = Rc::new(Cell::default());
        for _ in 0..WRITERS {
            let (cluster, longest_wait) = (cluster.clone(), longest_wait.clone());
            world.spawn(async move {
                loop {
                    let began = cluster.world.now();
                    let next = cluster.world.sleep(SECOND * WRITERS / log_rate);
                    assert!(cluster.try_write(leader, 0, 1000).await);
                    longest_wait.update(|it: Duration| it.max(cluster.world.now() - began));
                    next.await;
                }
            });
        }
        world.run_for(3 * SECOND);
        world.throttle(NodeId(follower), link_rate * 1000);
        cluster.start(follower);
        Self { cluster, leader, follower, longest_wait }
    }

    fn count(&self, node: u32) -> u64 {
        self.cluster.group(node, 0).map_or(0, |it| count(it.table()))
    }

    /// The table takes 3 s to send.
    fn assert_catches_up_within(self, limit: Duration) {
        self.cluster.world.run_for(limit);
        let goal = self.count(self.leader);
        self.cluster.world.run_for(300 * MS);
        assert!(self.count(self.follower) >= goal, "the replica has not caught up");
        self.cluster.world.shutdown();
    }
}

/// They fit the usual allowance. A follower that is busy, or misses a message, needs them some ticks later.
#[test]
fn the_entries_after_a_snapshot_are_kept_until_its_receiver_has_them() {
    for seed in 0..3 {
        let busy = Busy::keeping(512 << 10, seed, 600, 4000);
        let (world, installed) = (&busy.cluster.world, busy.count(busy.leader) / 2);
        // Only a backlog of entries makes so large a message.
        world.set_filter(|it| {
            if it.packet.head.len() + it.packet.bulk.len() > 200_000 {
                Verdict::Drop
            } else {
                Verdict::Pass
            }
        });
        busy.cluster.await_that("a snapshot", || busy.count(busy.follower) > installed);
        world.run_for(300 * MS);
        world.clear_filter();
        busy.assert_catches_up_within(2 * SECOND);
    }
}

#[test]
fn more_entries_are_kept_for_a_larger_table_and_nobody_waits() {
    let busy = Busy::new(3, 400, 4000);
    let longest_wait = busy.longest_wait.clone();
    busy.assert_catches_up_within(12 * SECOND);
    assert!(longest_wait.get() < 50 * MS, "{longest_wait:?}");
}

#[test]
fn a_load_that_would_waste_every_snapshot_is_slowed_until_one_has_served() {
    (4..7).for_each(|seed| Busy::new(seed, 1500, 4000).assert_catches_up_within(12 * SECOND));
}

#[test]
fn a_follower_that_can_never_keep_up_costs_its_group_little() {
    let busy = Busy::new(7, 400, 100);
    let before = busy.count(busy.leader);
    busy.cluster.world.run_for(120 * SECOND);
    let share = (busy.count(busy.leader) - before) * 100 / (400 * 120);
    assert!(share >= 75, "{share}%");
    busy.cluster.world.shutdown();
}
