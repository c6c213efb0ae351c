//! A notice settles only when no mount can still trust what it voids (I4).

use baton_wire::{
    NodeId, Role, ShardId,
    council::{Announce, NeedTrio, Renew, Revoke},
};
use baton_world::Verdict;
use futures::future::join_all;

use crate::harness::{Cluster, secs};

const READER: NodeId = NodeId(6);

fn announce(term: u64) -> Announce {
    Announce { shard: ShardId(0), term, index: 0 }
}

#[test]
fn an_announcement_settles_at_once_when_all_mounts_answer() {
    let cluster = Cluster::start(1, 7);
    cluster.link(Role::Shard).suggest(cluster.leader());
    let began = cluster.world.now();
    assert!(cluster.ask(Role::Shard, &announce(5)).is_some());
    assert!(cluster.world.now() - began < secs(0.05));
    assert!(cluster.mounts.values().all(|it| it.map.borrow().shards[&ShardId(0)].term == 5));
    assert!(cluster.ask(Role::Shard, &announce(4)).is_none());
}

#[test]
fn a_dead_mount_delays_a_notice_until_its_window_ends_and_no_longer() {
    let cluster = Cluster::start(2, 7);
    cluster.world.isolate(&[READER]);
    cluster.world.run_for(secs(1.0));
    assert!(cluster.ask(Role::Shard, &announce(5)).is_some());
    let window_end = cluster.mounts[&READER].window_end.get();
    assert!((window_end..window_end + secs(0.2)).contains(&cluster.world.now()));
}

#[test]
fn a_mount_that_never_acknowledges_delays_a_notice_for_one_window() {
    let cluster = Cluster::start(3, 7);
    cluster.mounts[&READER].withholds_acknowledgement.set(true);
    let window_end = cluster.mounts[&READER].window_end.get();
    assert!(cluster.ask(Role::Shard, &announce(5)).is_some());
    assert!((window_end..window_end + secs(0.7)).contains(&cluster.world.now()));
}

#[test]
fn a_new_leader_waits_out_the_windows_that_the_old_one_opened() {
    for seed in 0..10 {
        let cluster = Cluster::start(seed, 7);
        cluster.link(Role::Shard);
        // The reader can go on talking to the old leader, which does not know that it is deposed.
        cluster.world.isolate(&[cluster.leader(), READER]);
        assert!(cluster.ask(Role::Shard, &announce(5)).is_some());
        assert!(!cluster.has_window(READER));
        for _ in 0..50 {
            cluster.world.run_for(secs(0.1));
            assert!(!cluster.has_window(READER), "seed {seed}");
        }
    }
}

#[test]
fn many_shards_share_one_notice_about_a_dead_reader() {
    let cluster = Cluster::start(4, 7);
    let (link, session) = (cluster.link(Role::Shard), cluster.session(READER));
    cluster.world.power_cut(READER);
    let revokes: Vec<_> = (0..100).map(|nonce| Revoke { session, nonce }).collect();
    cluster.world.block_on(join_all(revokes.iter().map(|revoke| link.call(revoke))));
    assert!(!cluster.has_window(READER));
    cluster.ask(Role::Shard, &Revoke { session, nonce: 100 });
    assert_eq!(cluster.map().sessions[&READER].revocations, 1);
    assert!(!cluster.map().has_expired(session));
}

#[test]
fn a_notice_that_the_reader_has_seen_is_not_reused() {
    let cluster = Cluster::start(5, 7);
    let session = cluster.session(READER);
    for nonce in 1..=3 {
        cluster.ask(Role::Shard, &Revoke { session, nonce });
        assert_eq!(cluster.mounts[&READER].map.borrow().sessions[&READER].revocations, nonce);
    }
}

#[test]
fn a_notice_seen_through_a_request_for_a_trio_is_not_reused() {
    let cluster = Cluster::start(6, 7);
    let (session, leader) = (cluster.session(READER), cluster.leader());
    cluster.world.set_filter(|sent| match sent.request::<Renew>() {
        Some(_) if sent.from.node == READER => Verdict::Drop,
        _ => Verdict::Pass,
    });
    cluster.ask(Role::Shard, &Revoke { session, nonce: 1 });
    let rpc = cluster.mounts[&READER].rpc.borrow().clone().unwrap();
    let need = NeedTrio { avoid: Vec::new(), have: 0 };
    cluster.world.block_on(rpc.call(leader, &need, secs(1.0))).unwrap().unwrap();
    cluster.ask(Role::Shard, &Revoke { session, nonce: 2 });
    assert_eq!(cluster.map().sessions[&READER].revocations, 2);
}
