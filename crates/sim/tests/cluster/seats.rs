//! From level 10 the council's other seats answer a crowd, and the leader talks to them.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_council::Founder;
use baton_sim::{Cluster, Tuning};
use baton_wire::{
    Call, NodeId, Role,
    admin::Evict,
    council::{Announce, Renew},
    fs::SetAttr,
    timing::{LEASE, WINDOW},
};
use baton_world::{Envelope, Verdict, World};
use futures::future::join;

use crate::{
    carriers::{MOUNTS, gather, keep_windows},
    script::*,
    trust::session_of,
};

/// The method by which a seat passes renewals on.
const ROUND: u16 = 128;

/// How many renewals each node gets in two seconds, while the packets that match are lost.
async fn count_renewals(
    s: &Stage,
    is_lost: impl Fn(&Envelope) -> bool + 'static,
) -> BTreeMap<NodeId, u64> {
    let counts = Rc::new(RefCell::new(BTreeMap::from_iter((0..5).map(|it| (NodeId(it), 0)))));
    let tally = counts.clone();
    s.intercept(Verdict::Drop, move |it| {
        if it.method() == Renew::METHOD && !it.is_reply() {
            *tally.borrow_mut().entry(it.to.node).or_default() += 1;
        }
        is_lost(it)
    });
    s.world.sleep(2 * SECOND).await;
    counts.borrow().clone()
}

async fn assert_shared_evenly(s: &Stage) {
    let (leader, mut counts) =
        (s.status().await.council_leader, count_renewals(s, |_| false).await);
    assert_eq!(counts.remove(&leader), Some(0));
    let all = counts.values().sum::<u64>();
    assert!(all >= 5 * MOUNTS && counts.values().all(|count| *count <= all * 3 / 10), "{counts:?}");
}

async fn followers(s: &Stage) -> Vec<NodeId> {
    let leader = s.status().await.council_leader;
    (0..5).map(NodeId).filter(|it| *it != leader).collect()
}

#[test]
fn no_window_lapses_when_a_seat_dies_or_stops_or_all_rounds_are_lost() {
    play_once(0, async |s| {
        let nodes = gather(s).await;
        assert_shared_evenly(s).await;

        s.intercept(Verdict::Drop, |it| it.method() == ROUND);
        keep_windows(s, &nodes, 2 * WINDOW).await;
        s.release();
        keep_windows(s, &nodes, 3 * WINDOW).await;
        let seats = followers(s).await;
        s.world.power_cut(seats[0]);
        s.world.pause(seats[1]);
        keep_windows(s, &nodes, 2 * WINDOW).await;
        s.world.resume(seats[1]);
        s.start(seats[0]);
        keep_windows(s, &nodes, 2 * LEASE).await;
        assert_shared_evenly(s).await;
    });
}

#[test]
fn a_mount_needs_to_reach_only_one_seat_and_a_seat_that_is_cut_off_loses_its_callers() {
    play_once(0, async |s| {
        let nodes = gather(s).await;
        let (leader, seats) = (s.status().await.council_leader, followers(s).await);
        let mut others = seats.clone();
        others[0] = leader;
        s.world.partition(&nodes[..8], &seats);
        s.world.partition(&nodes[8..16], &others);
        keep_windows(s, &nodes[16..], 2 * WINDOW).await;
        keep_windows(s, &nodes, LEASE).await;
        s.world.heal();

        s.world.partition_one_way(&seats[..1], &[leader]);
        s.world.partition(&seats[1..2], &[leader, seats[0], seats[2], seats[3]]);
        keep_windows(s, &nodes, LEASE).await;
    });
}

#[test]
fn callers_stay_through_an_election_and_one_mount_that_is_evicted_holds_up_no_other() {
    play_once(0, async |s| {
        let nodes = gather(s).await;
        s.world.power_cut(s.status().await.council_leader);
        s.world.sleep(3 * SECOND).await;
        keep_windows(s, &nodes, SECOND).await;

        // It never hears of its eviction, and goes on renewing.
        let (session, others) = (session_of(s, nodes[0]).await, &nodes[1..]);
        let is_lost = move |it: &Envelope| it.to.node == session.node && !it.is_reply();
        s.intercept(Verdict::Drop, is_lost);
        let watch = async {
            keep_windows(s, others, 2 * WINDOW).await;
            assert!(s.mount(session.node).client().contact().is_none());
            let leader = s.status().await.council_leader;
            assert_eq!(count_renewals(s, is_lost).await[&leader], 0);
        };
        s.within(3 * LEASE, join(s.ask(Evict { session }), watch)).await.0.unwrap();
    });
}

#[test]
fn a_seats_late_answer_opens_no_window_that_a_change_has_not_waited_for() {
    play_once(0, async |s| {
        let reader = gather(s).await[0];
        let file = s.quiet_file("scene", text("old")).await;
        assert_ne!(s.mount(reader).stat(file).await.unwrap().mode, 0o600);
        s.intercept(Verdict::Hold, move |it| it.to.node == reader);
        s.a.set_attr(file, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.unwrap();
        // The later answers are to renewals that were sent after the change.
        let answer = s.world.held().into_iter().find(|it| it.method() == Renew::METHOD);
        s.world.inject(answer.unwrap());
        s.world.sleep(MILLI).await;
        assert!(s.mount(reader).client().contact().is_none());
        s.release();
        assert_eq!(s.mount(reader).stat(file).await.unwrap().mode, 0o600);
    });
}

#[test]
fn a_notice_settles_sooner_than_the_next_renewals_would_bring_it() {
    play_once(0, async |s| {
        let nodes = gather(s).await;
        let (leaver, expiry) = (s.mount(nodes[0]), s.map().await.expiry);
        s.world.sleep(2 * WINDOW).await;
        leaver.stop().await;
        s.world.sleep(200 * MILLI).await;
        assert_eq!(s.map().await.expiry_settled, expiry + 1);
    });
}

/// A seat that did nothing but answer renewals could serve 800 mounts.
#[test]
fn a_crowd_that_joins_slow_seats_costs_no_election_and_no_working_mount_its_session() {
    const CROWD: usize = 1500;
    play_once(0, async |s| {
        for seat in (0..5).map(NodeId) {
            s.world.set_packet_cost(seat, Role::Council, Duration::from_micros(250));
        }
        let leader = s.status().await.council_leader;
        let mut nodes = Vec::new();
        for turn in 0..48 {
            nodes.extend((nodes.len()..CROWD).take(CROWD / 8).map(|_| s.add(None)));
            let name = baton_sim::name(&format!("frame.{turn}"));
            s.within(2 * WINDOW, s.a.put(ROOT, &name, 0, text("x"))).await.unwrap();
            assert_eq!(s.status().await.council_leader, leader);
            s.world.sleep(250 * MILLI).await;
        }
        keep_windows(s, &nodes, WINDOW).await;
        assert_eq!(s.map().await.expiry, 0);
    });
}

#[test]
fn a_new_mount_waits_for_a_shard_for_as_long_as_others_are_getting_leaders() {
    let (world, racks) = (World::new(0), Vec::from_iter((0..5).map(|it| format!("rack-{it}"))));
    let founder = |(node, rack)| Founder { node, endpoint: String::new(), rack };
    let founders = Vec::from_iter((0..).map(NodeId).zip(racks.clone()).map(founder));
    founders
        .iter()
        .for_each(|it| baton_council::found(&*world.disk(it.node), 0, &founders).unwrap());
    // One more shard is heard every 8 s, and the root's last.
    let lowest = Rc::new(Cell::new(5));
    let heard = lowest.clone();
    world.set_filter(move |it| match it.request::<Announce>() {
        Some(announce) if announce.shard.0 < heard.get() => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let cluster = Cluster::resume(world.clone(), 0, racks, Tuning::Shipped);
    let start = async {
        for shard in (0..5).rev() {
            world.sleep(8 * SECOND).await;
            lowest.set(shard);
        }
    };
    let mount = cluster.mount(NodeId(3));
    world.block_on(join(mount.stat(ROOT), start)).0.unwrap();
    world.shutdown();
}

#[test]
fn a_dozen_calls_of_a_mount_that_is_cut_off_from_a_crowd_fail_within_twenty_seconds() {
    play_once(0, async |s| {
        let node = gather(s).await[0];
        s.world.isolate(&[node]);
        let calls = async {
            for _ in 0..12 {
                assert!(s.mount(node).stat(ROOT).await.is_err());
            }
        };
        s.within(20 * SECOND, calls).await;
    });
}
