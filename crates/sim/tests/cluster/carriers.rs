//! Renewals that the council's other seats pass on in batches at level 9, where each mount chooses its seat.

use std::time::Duration;

use baton_wire::{
    Call, Level, NodeId,
    admin::Evict,
    council::{Relay, Renew},
    fs::SetAttr,
    timing::{LEASE, WINDOW},
};
use baton_world::Verdict;
use futures::future::join;

use crate::{script::*, trust::session_of};

pub const MOUNTS: u64 = 520;
/// The method by which a seat passes them on.
const FORWARD_ALL: u16 = 126;

pub async fn gather(s: &Stage) -> Vec<NodeId> {
    let nodes = Vec::from_iter((0..MOUNTS).map(|_| s.add(None)));
    s.world.sleep(4 * SECOND).await;
    nodes
}

/// How many went directly in two seconds, and how many through seats.
async fn count_renewals(s: &Stage) -> [u64; 2] {
    s.world.reset_counters();
    s.world.sleep(2 * SECOND).await;
    [Renew::METHOD, Relay::METHOD].map(|it| s.world.counters().requests.get(&it).map_or(0, |n| *n))
}

pub async fn keep_windows(s: &Stage, nodes: &[NodeId], span: Duration) {
    let end = s.world.now() + span;
    while s.world.now() < end {
        assert!(nodes.iter().all(|node| s.mount(*node).client().contact().is_some()));
        s.world.sleep(20 * MILLI).await;
    }
}

#[test]
fn no_window_lapses_when_a_seat_dies_or_stops_or_all_batches_are_lost() {
    play_at(Level(9), async |s| {
        let nodes = gather(s).await;
        let [direct, carried] = count_renewals(s).await;
        assert!(direct < 20 && carried >= 5 * MOUNTS, "{direct}, {carried}");

        s.intercept(Verdict::Drop, |it| it.method() == FORWARD_ALL);
        keep_windows(s, &nodes, 2 * WINDOW).await;
        s.release();
        let leader = s.status().await.council_leader;
        let seats = Vec::from_iter((0..5).map(NodeId).filter(|it| *it != leader));
        s.world.power_cut(seats[0]);
        s.world.pause(seats[1]);
        keep_windows(s, &nodes, 2 * WINDOW).await;
        s.world.resume(seats[1]);
        s.world.sleep(2 * SECOND).await;
        assert!(count_renewals(s).await[0] < MOUNTS / 2);
    });
}

#[test]
fn batches_follow_a_new_leader_and_one_mount_that_is_evicted_holds_up_no_other() {
    play_at(Level(9), async |s| {
        let nodes = gather(s).await;
        s.world.power_cut(s.status().await.council_leader);
        s.world.sleep(3 * SECOND).await;
        keep_windows(s, &nodes, SECOND).await;

        // It never hears of its eviction, and goes on renewing.
        let (session, others) = (session_of(s, nodes[0]).await, &nodes[1..]);
        s.intercept(Verdict::Drop, move |it| it.to.node == session.node && !it.is_reply());
        let watch = async {
            keep_windows(s, others, 2 * WINDOW).await;
            assert!(s.mount(session.node).client().contact().is_none());
            assert!(count_renewals(s).await[0] < MOUNTS / 4);
        };
        s.within(3 * LEASE, join(s.ask(Evict { session }), watch)).await.0.unwrap();
    });
}

#[test]
fn a_batch_that_is_answered_late_opens_no_window_that_a_change_has_not_waited_for() {
    play_at(Level(9), async |s| {
        let reader = gather(s).await[0];
        let file = s.quiet_file("scene", text("old")).await;
        assert_ne!(s.mount(reader).stat(file).await.unwrap().mode, 0o600);
        s.intercept(Verdict::Hold, move |it| it.to.node == reader);
        s.a.set_attr(file, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.unwrap();
        let answers = s.world.held().into_iter().filter(|it| it.method() == Relay::METHOD);
        assert!(answers.map(|it| s.world.inject(it)).count() > 0);
        s.world.sleep(MILLI).await;
        assert!(s.mount(reader).client().contact().is_none());
        s.release();
        assert_eq!(s.mount(reader).stat(file).await.unwrap().mode, 0o600);
    });
}

#[test]
fn at_level_8_every_mount_asks_the_leader() {
    play_at(Level(8), async |s| {
        gather(s).await;
        let [direct, carried] = count_renewals(s).await;
        assert!(direct >= 5 * MOUNTS && carried == 0, "{direct}, {carried}");
    });
}
