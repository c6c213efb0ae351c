//! Windows, leases and settling, with no cluster around them.

use baton_wire::map::{MapChange, NodeInfo, SessionInfo};

use super::*;

const A: SessionId = SessionId { node: NodeId(1), incarnation: 1 };
const B: SessionId = SessionId { node: NodeId(2), incarnation: 1 };

fn at(millis: u64) -> Time {
    Time(0) + Duration::from_millis(millis)
}

/// A leader that has been in office since before A and B joined.
fn scene() -> (ClusterMap, Leases) {
    let mut map = ClusterMap::default();
    let leases = Leases::new(&map, &Commits::default(), at(0));
    for session in [A, B] {
        map.apply(MapChange::Session(
            session.node,
            SessionInfo { incarnation: 1, ..Default::default() },
        ));
    }
    (map, leases)
}

fn post_notice(map: &mut ClusterMap) -> u64 {
    map.apply(MapChange::RebuildCap(None));
    map.version
}

fn replace_a(map: &mut ClusterMap) -> SessionId {
    let info = SessionInfo { incarnation: 2, expired_through: 1, expiry: 1, ..Default::default() };
    map.apply(MapChange::Session(A.node, info));
    SessionId { incarnation: 2, ..A }
}

#[test]
fn a_notice_settles_by_acknowledgement_or_when_the_last_older_window_closes() {
    let (mut map, mut leases) = scene();
    assert!(leases.renew(A, at(100), &map) && leases.renew(B, at(500), &map));
    let notice = post_notice(&mut map);
    // B's new window comes with the notice, so it holds nothing up.
    assert!(leases.renew(B, at(900), &map));
    leases.hear(A, notice);
    assert!(leases.has_settled_for(A, notice, at(1000)));
    assert_eq!(leases.holdouts(at(2599)).settled_through(&map), notice - 1);
    assert_eq!(leases.holdouts(at(2600)).settled_through(&map), notice);
}

#[test]
fn a_notice_waits_for_a_node_in_maintenance_only_if_it_has_asked_for_a_window() {
    let (mut map, mut leases) = scene();
    let info = NodeInfo { standing: baton_wire::map::Standing::Maintenance, ..Default::default() };
    map.apply(MapChange::Node(A.node, info));
    assert!(leases.renew(A, at(100), &map));
    assert!(leases.has_settled_for(A, map.version + 1, at(100)));
    leases.open_window(A, at(100), &map);
    let notice = post_notice(&mut map);
    assert!(!leases.has_settled_for(A, notice, at(2199)));
    assert!(leases.has_settled_for(A, notice, at(2200)));
}

#[test]
fn a_renewal_that_is_answered_late_cannot_shorten_a_window() {
    let (mut map, mut leases) = scene();
    assert!(leases.renew(A, at(500), &map) && leases.renew(A, at(100), &map));
    let notice = post_notice(&mut map);
    assert!(!leases.has_settled_for(A, notice, at(2599)));
}

#[test]
fn a_successor_cannot_acknowledge_for_the_session_that_it_replaced() {
    let (mut map, mut leases) = scene();
    assert!(leases.renew(A, at(100), &map));
    let successor = replace_a(&mut map);
    let mut new_leader = Leases::new(&map, &Commits::default(), at(100));
    for leases in [&mut leases, &mut new_leader] {
        assert!(leases.renew(successor, at(200), &map));
        leases.hear(successor, map.version);
        leases.hear(B, map.version);
        leases.tick(&map, at(2199), Duration::ZERO);
        assert!(leases.holdouts(at(2199)).settled_through(&map) < map.version);
        assert_eq!(leases.holdouts(at(2200)).settled_through(&map), map.version);
    }
}

#[test]
fn an_expired_session_is_answered_but_gets_no_window() {
    let (mut map, mut leases) = scene();
    replace_a(&mut map);
    assert!(leases.renew(A, at(100), &map));
    let notice = post_notice(&mut map);
    assert_eq!(leases.holdouts(at(100)).settled_through(&map), notice);
}

#[test]
fn only_time_spent_listening_counts_towards_a_lease() {
    let (map, mut leases) = scene();
    leases.tick(&map, at(60_000), LEASE - Duration::from_millis(1));
    assert_eq!(leases.condemned(&map), []);
    leases.hear(B, 0);
    leases.tick(&map, at(60_001), Duration::from_millis(1));
    assert_eq!(leases.condemned(&map), [A]);
}

#[test]
fn a_lease_is_said_to_run_out_once_and_never_that_of_a_session_that_is_leaving() {
    let (map, mut leases) = scene();
    leases.condemn(A);
    assert_eq!(leases.tick(&map, at(100), Duration::from_millis(100)), []);
    assert_eq!(leases.tick(&map, at(10_100), LEASE), [B]);
    assert_eq!(leases.tick(&map, at(20_100), LEASE), []);
    assert_eq!(leases.condemned(&map), [A, B]);
}

#[test]
fn no_renewal_is_granted_once_an_expiry_is_proposed() {
    let (mut map, mut leases) = scene();
    leases.tick(&map, at(10_000), LEASE);
    leases.hear(A, 0);
    leases.tick(&map, at(10_001), Duration::ZERO);
    assert!(!leases.renew(A, at(10_001), &map));
    replace_a(&mut map);
    assert_eq!(leases.condemned(&map), [B]);
}

#[test]
fn a_new_leader_assumes_that_everyone_has_seen_its_map() {
    let (map, _) = scene();
    assert_eq!(Leases::new(&map, &Commits::default(), at(0)).shown(A.node), map.version);
}
