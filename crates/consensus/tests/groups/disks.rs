//! Disks that fail, rot, lose files or go back in time.

use std::{cell::Cell, rc::Rc};

use baton_consensus::{Config, Error};
use baton_rpc::Rpc;
use baton_wire::{NodeId, Role, council::DiskRolledBack};
use baton_world::{DiskFaults, Snapshot};

use crate::cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, others};

pub const LOG: &str = "groups/log";
pub const STATE: &str = "groups/state";

/// A cluster with a stopped follower that has a checkpoint and a log after it.
fn with_stopped_follower() -> (Cluster, u32, Snapshot) {
    let cluster = Cluster::new(1, 1, cramped());
    let follower = others(cluster.await_leader(0).1)[0];
    cluster.write(0, 300);
    cluster.world.run_for(SECOND);
    // A checkpoint among the last writes would leave less of a log to damage.
    let mut state = Vec::new();
    while state != contents(&cluster, follower, STATE) {
        state = contents(&cluster, follower, STATE);
        cluster.write(0, 5);
        cluster.world.run_for(SECOND);
    }
    cluster.world.kill(NodeId(follower));
    let disk = cluster.world.snapshot(NodeId(follower));
    (cluster, follower, disk)
}

fn size(cluster: &Cluster, node: u32, path: &str) -> u64 {
    cluster.world.files(NodeId(node)).into_iter().find(|(name, _)| name == path).unwrap().1
}

pub fn contents(cluster: &Cluster, node: u32, path: &str) -> Vec<u8> {
    let mut bytes = vec![0; size(cluster, node, path) as usize];
    let file = cluster.world.disk(NodeId(node)).open(path, false).unwrap();
    file.read_at(&mut bytes, 0).unwrap();
    bytes
}

/// Starts a node with no one to catch up from, and gives its whole table's digest or its failure.
pub fn digest_alone(cluster: &Cluster, node: u32) -> Result<(u64, u64), Error> {
    cluster.start(node);
    cluster.world.run_for(10 * MS);
    let digest = cluster.group(node, 0).map(|group| cluster.world.block_on(group.digest()));
    cluster.world.run_for(MS);
    cluster.failure(node).map_or_else(|| Ok(digest.unwrap()), Err)
}

#[test]
fn a_flipped_byte_is_reported_or_harmless() {
    let (cluster, node, disk) = with_stopped_follower();
    let world = &cluster.world;
    FOUNDERS.into_iter().for_each(|node| world.kill(NodeId(node)));
    let intact = digest_alone(&cluster, node).unwrap();
    for (path, stride) in [(LOG, 127), (STATE, 1021)] {
        let (header, mut reported) = (4096..4096 + 320, 0);
        for offset in (0..size(&cluster, node, path)).step_by(stride).chain(header) {
            world.roll_back(NodeId(node), &disk);
            world.flip_byte(NodeId(node), path, offset);
            match digest_alone(&cluster, node) {
                Ok(digest) => assert_eq!(digest, intact, "byte {offset} of {path}"),
                Err(Error::Corrupt(_)) => reported += 1,
                Err(error) => panic!("byte {offset} of {path}: {error}"),
            }
        }
        assert!(reported > 5, "{path}");
    }
}

#[test]
fn a_file_that_is_cut_short_or_missing_is_reported() {
    let (cluster, node, disk) = with_stopped_follower();
    let files = cluster.world.disk(NodeId(node));
    for path in [LOG, STATE] {
        let whole = size(&cluster, node, path);
        for size in [None, Some(0), Some(whole / 2), Some(whole - 4096)] {
            cluster.world.roll_back(NodeId(node), &disk);
            match size {
                Some(size) => files.open(path, false).unwrap().set_size(size).unwrap(),
                None => files.remove(path).unwrap(),
            }
            let outcome = digest_alone(&cluster, node);
            assert!(matches!(outcome, Err(Error::Corrupt(_))), "{path} {size:?}: {outcome:?}");
        }
    }
}

#[test]
fn a_follower_whose_disk_was_rolled_back_says_so() {
    let (cluster, node, disk) = with_stopped_follower();
    cluster.start(node);
    cluster.write(0, 20);
    cluster.settle(&FOUNDERS);
    cluster.world.roll_back(NodeId(node), &disk);
    cluster.start(node);
    let report = Rc::new(Cell::new(None));
    let agent = Rpc::new(cluster.world.host(NodeId(node), Role::Council));
    let heard = report.clone();
    agent.listen(move |_, DiskRolledBack { replica }| heard.set(Some(replica)));
    cluster.await_that("the report", || report.get() == Some(cluster.replica(node)));

    // From then on it neither follows nor votes.
    let (stopped, leader) = (cluster.group(node, 0).unwrap(), cluster.await_leader(0).1);
    let applied = stopped.applied();
    cluster.write(0, 5);
    let accomplice = others(leader).into_iter().find(|other| *other != node).unwrap();
    [leader, accomplice].into_iter().for_each(|node| cluster.world.kill(NodeId(node)));
    cluster.world.run_for(10 * SECOND);
    assert_eq!((cluster.claimants(0), stopped.applied()), (vec![], applied));
}

#[test]
fn a_failed_sync_stops_the_node_and_the_group_goes_on() {
    let cluster = Cluster::new(2, 2, Config::default());
    let (_, leader) = cluster.await_leader(0);
    let other_group = cluster.group(leader, 1).unwrap();
    let stopped = other_group.changed().wait();
    let faults = DiskFaults { sync_errors: 1.0, ..DiskFaults::default() };
    cluster.world.set_disk_faults(NodeId(leader), faults);
    cluster.write(0, 5);
    cluster.world.block_on(stopped);
    assert!(matches!(cluster.failure(leader), Some(Error::Disk(_))));
    assert_eq!(other_group.leader(), None);
}

#[test]
fn a_power_cut_at_any_point_of_the_first_start_is_survived() {
    for operations in 0..120 {
        let cluster = Cluster::unstarted(operations, 1, cramped());
        cluster.start(0);
        cluster.world.power_cut_after(NodeId(0), operations);
        cluster.world.run_for(10 * MS);
        cluster.world.power_cut(NodeId(0));
        assert!(digest_alone(&cluster, 0).is_ok(), "{operations}: {:?}", cluster.failure(0));
        cluster.world.shutdown();
    }
}

#[test]
fn an_idle_group_does_not_keep_the_files_growing() {
    let cluster = Cluster::new(3, 2, Config { checkpoint_bytes: 256 * 1024, ..cramped() });
    cluster.write(1, 1);
    cluster.write(0, 20_000);
    let sizes = [LOG, STATE].map(|path| size(&cluster, 0, path));
    assert!(sizes[0] <= 1024 * 1024 && sizes[1] <= 4 * 1024 * 1024, "{sizes:?}");
    FOUNDERS.into_iter().for_each(|node| cluster.world.power_cut(NodeId(node)));
    FOUNDERS.into_iter().for_each(|node| cluster.start(node));
    cluster.settle(&FOUNDERS);
}
