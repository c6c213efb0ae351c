//! Steering the membership, and the snapshots that new members need.

use std::rc::Rc;

use baton_consensus::{Config, Groups};
use baton_rpc::Rpc;
use baton_wire::{NodeId, ReplicaId, Role};
use baton_world::World;

use crate::{
    cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, others},
    ledger::{Checked, Ledger},
};

fn voters(cluster: &Cluster) -> Vec<u32> {
    let leader = cluster.group(cluster.await_leader(0).1, 0).unwrap();
    leader.members().voters.iter().map(|voter| voter.node.0).collect()
}

#[test]
fn a_group_moves_to_five_new_nodes_under_load() {
    let cluster = Cluster::new(1, 1, cramped());
    let wanted = [5, 6, 7, 8, 9];
    cluster.write(0, 300);
    wanted.into_iter().for_each(|node| cluster.start(node));
    for _ in 0..3000 {
        cluster.steer(&wanted);
        assert!(cluster.write(0, 1) < 100 * MS);
        assert!(voters(&cluster).len() >= 5);
    }
    assert_eq!(voters(&cluster), wanted);
    FOUNDERS.into_iter().for_each(|node| cluster.world.wipe(NodeId(node)));
    cluster.settle(&wanted);
}

#[test]
fn a_dead_learner_displaces_nobody_and_blocks_nothing() {
    let cluster = Cluster::new(2, 1, cramped());
    cluster.start(5);
    cluster.steer(&[0, 1, 2, 5, 6]);
    cluster.world.run_for(5 * SECOND);
    assert_eq!(voters(&cluster).len(), 5);
    assert!(voters(&cluster).contains(&5) && !voters(&cluster).contains(&6));
    cluster.start(7);
    cluster.settle(&[0, 1, 2, 5, 7]);
}

#[test]
fn a_group_never_shrinks_below_five() {
    let cluster = Cluster::new(3, 1, cramped());
    cluster.steer(&[0, 1, 2]);
    cluster.world.run_for(5 * SECOND);
    assert_eq!(voters(&cluster), FOUNDERS);
}

#[test]
fn two_lost_disks_are_replaced_at_once() {
    let cluster = Cluster::new(4, 2, cramped());
    cluster.write(0, 200);
    let (_, leader) = cluster.await_leader(0);
    for node in [leader, others(leader)[0]] {
        cluster.replace_disk(node);
        cluster.start(node);
    }
    cluster.settle(&FOUNDERS);
}

/// I8: they would otherwise make a majority with a follower that has missed a commit.
#[test]
fn empty_disks_do_not_vote() {
    let cluster = Cluster::new(5, 1, cramped());
    let (_, leader) = cluster.await_leader(0);
    let [a, b, c, d] = others(leader)[..] else { unreachable!() };
    [c, d].into_iter().for_each(|node| cluster.world.kill(NodeId(node)));
    cluster.write(0, 5);
    cluster.world.kill(NodeId(leader));
    [a, b].into_iter().for_each(|node| cluster.replace_disk(node));
    [a, b, c, d].into_iter().for_each(|node| cluster.start(node));
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.claimants(0), []);
    cluster.start(leader);
    cluster.settle(&FOUNDERS);
}

#[test]
fn a_power_cut_at_any_point_of_a_snapshot_leaves_the_old_table_or_the_new() {
    for operations in (0..400).step_by(3) {
        let cluster = Cluster::new(operations, 1, cramped());
        let follower = others(cluster.await_leader(0).1)[0];
        cluster.write(0, 20);
        cluster.world.kill(NodeId(follower));
        cluster.write(0, 150);
        cluster.world.run_for(200 * MS);
        cluster.start(follower);
        cluster.world.power_cut_after(NodeId(follower), operations);
        cluster.world.run_for(SECOND);
        cluster.world.power_cut(NodeId(follower));
        cluster.start(follower);
        cluster.settle(&FOUNDERS);
        cluster.world.shutdown();
    }
}

/// I8: it has forgotten how it voted and what it acknowledged.
#[test]
fn an_erased_replica_stays_stopped() {
    let world = World::new(6);
    let [old, new] = [1, 2].map(|serial| ReplicaId { node: NodeId(0), serial });
    let founders: Vec<_> = FOUNDERS.map(|node| ReplicaId { node: NodeId(node), ..old }).into();
    let machine = || Rc::new(Checked { group: 0, ledger: Ledger::default() });
    let reopen = || {
        world.run_for(SECOND);
        world.power_cut(NodeId(0));
        let rpc = Rpc::new(world.host(NodeId(0), Role::Shard));
        world.block_on(Groups::open(rpc, "groups", cramped())).unwrap()
    };
    let groups = reopen();
    groups.start(0, old, &founders, machine());
    groups.erase(0);

    let groups = reopen();
    groups.start(0, old, &founders, machine());
    assert_eq!(groups.stored(), []);
    groups.start(0, new, &founders, machine());
    assert_eq!(reopen().stored(), [(0, new)]);
}

#[test]
fn a_leader_with_an_old_wish_does_not_bring_back_a_voter_that_has_left() {
    let (cluster, moved) = (Cluster::new(5, 1, cramped()), [0, 1, 2, 3, 5]);
    cluster.start(5);
    cluster.steer_as_of(1, &moved);
    cluster.world.run_for(3 * SECOND);
    assert_eq!(voters(&cluster), moved);
    cluster.steer_as_of(0, &FOUNDERS);
    cluster.world.run_for(3 * SECOND);
    assert_eq!(voters(&cluster), moved);
}

/// The newcomer's table is from before the swap, and only its log says that the swap is over.
#[test]
fn a_newcomer_and_two_voters_that_never_heard_of_it_recover_from_a_blackout() {
    let cluster = Cluster::new(6, 1, Config::default());
    let (_, leader) = cluster.await_leader(0);
    let [leaving, lost, c, d] = others(leader)[..] else { panic!() };
    let moved = [leader, lost, c, d, 5];
    cluster.world.isolate(&[NodeId(c), NodeId(d)]);
    cluster.start(5);
    cluster.steer(&moved);
    cluster.world.run_for(3 * SECOND);
    cluster.write(0, 3);
    (0..6).for_each(|node| cluster.world.power_cut(NodeId(node)));
    cluster.world.heal();
    [leaving, leader, lost].into_iter().for_each(|node| cluster.replace_disk(node));
    moved.into_iter().for_each(|node| cluster.start(node));
    cluster.settle(&moved);
}
