//! Disks that lose writes after a sync, and page caches that keep them after a failed one.

use std::time::Duration;

use baton_consensus::{Config, Error};
use baton_wire::NodeId;
use baton_world::DiskFaults;

use crate::{
    cluster::{Cluster, FOUNDERS, MS, SECOND, cramped, others},
    disks::{LOG, STATE, contents, digest_alone},
};

/// The state file begins with a page of CRCs, and then redb's header.
const PAGE: usize = 4096;
const CRC: usize = 4;
const HEADER: usize = PAGE;

fn overwrite(cluster: &Cluster, node: u32, bytes: &[u8], at: usize) {
    let file = cluster.world.disk(NodeId(node)).open(STATE, false).unwrap();
    file.write_at(bytes, at as u64).unwrap();
}

fn kill_all(cluster: &Cluster) {
    FOUNDERS.into_iter().for_each(|node| cluster.world.kill(NodeId(node)));
}

#[test]
fn an_old_page_with_its_old_checksum_is_reported_or_harmless() {
    let cluster = Cluster::new(1, 1, cramped());
    let node = others(cluster.await_leader(0).1)[0];
    let versions = [600, 200, 200, 200].map(|writes| {
        cluster.write(0, writes);
        cluster.world.run_for(SECOND);
        contents(&cluster, node, STATE)
    });
    kill_all(&cluster);
    let (disk, latest) = (cluster.world.snapshot(NodeId(node)), contents(&cluster, node, STATE));
    let (intact, mut reported) = (digest_alone(&cluster, node).unwrap(), 0);
    for old in &versions {
        let pages = old.chunks(PAGE).zip(latest.chunks(PAGE)).skip(1).take(PAGE / CRC);
        for (number, (page, _)) in pages.enumerate().skip(1).filter(|(_, (old, new))| old != new) {
            cluster.world.roll_back(NodeId(node), &disk);
            overwrite(&cluster, node, page, (1 + number) * PAGE);
            overwrite(&cluster, node, &old[number * CRC..][..CRC], number * CRC);
            match digest_alone(&cluster, node) {
                Ok(digest) => assert_eq!(digest, intact, "page {number}"),
                Err(Error::Corrupt(_)) => reported += 1,
                Err(error) => panic!("page {number}: {error}"),
            }
        }
    }
    assert!(reported > 20, "{reported}");
}

#[test]
fn a_running_replica_finds_lost_writes_that_the_page_cache_hides() {
    let cluster = Cluster::new(2, 1, Config { checkpoint_every: SECOND, ..cramped() });
    let node = others(cluster.await_leader(0).1)[0];
    cluster.write(0, 600);
    let faults = DiskFaults { lost_writes: 1.0, bad_syncs_in: STATE, ..DiskFaults::default() };
    cluster.world.set_disk_faults(NodeId(node), faults);
    cluster.write(0, 600);
    cluster.await_that("the report", || cluster.failure(node).is_some());
    assert!(matches!(cluster.failure(node), Some(Error::Corrupt(_))));
}

#[test]
fn a_snapshot_whose_last_pieces_were_lost_is_not_taken_for_a_whole_one() {
    let cluster = Cluster::new(3, 1, cramped());
    let (_, leader) = cluster.await_leader(0);
    let node = others(leader)[0];
    cluster.world.kill(NodeId(node));
    cluster.write(0, 1000);
    cluster.world.run_for(SECOND);
    cluster.start(node);

    let (goal, mut headers) = (cluster.group(leader, 0).unwrap().applied(), Vec::new());
    while cluster.group(node, 0).is_none_or(|group| group.applied() < goal) {
        headers.push(contents(&cluster, node, STATE)[HEADER..][..PAGE].to_vec());
        headers.dedup();
        cluster.world.run_for(Duration::from_micros(200));
    }
    cluster.world.run_for(3 * MS);
    kill_all(&cluster);
    let disk = cluster.world.snapshot(NodeId(node));
    let (intact, mut reported) = (digest_alone(&cluster, node).unwrap(), 0);
    for header in headers {
        cluster.world.roll_back(NodeId(node), &disk);
        overwrite(&cluster, node, &header, HEADER);
        match digest_alone(&cluster, node) {
            Ok(digest) => assert_eq!(digest, intact),
            Err(error) => reported += u32::from(error.to_string().contains("part of a snapshot")),
        }
    }
    assert!(reported > 0);
}

#[test]
fn a_restart_after_a_failed_sync_vouches_only_for_what_is_on_the_device() {
    for (seed, path) in (0..8).zip([LOG, STATE].into_iter().cycle()) {
        let cluster = Cluster::new(seed, 1, cramped());
        let node = others(cluster.await_leader(0).1)[0];
        let faults = DiskFaults {
            sync_errors: 1.0,
            caches_failed_syncs: true,
            bad_syncs_in: path,
            ..DiskFaults::default()
        };
        cluster.world.set_disk_faults(NodeId(node), faults);
        while cluster.failure(node).is_none() {
            cluster.write(0, 50);
        }
        kill_all(&cluster);
        cluster.world.set_disk_faults(NodeId(node), DiskFaults::default());
        let restarted = digest_alone(&cluster, node).unwrap();
        let read = contents(&cluster, node, path);
        cluster.world.empty_page_cache(NodeId(node));
        assert!(read == contents(&cluster, node, path), "seed {seed}: {path} was only cached");
        cluster.world.power_cut(NodeId(node));
        assert_eq!(digest_alone(&cluster, node), Ok(restarted));
        cluster.world.shutdown();
    }
}

#[test]
fn one_unreadable_file_is_damage_but_an_unreadable_disk_is_not() {
    for (unreadable, is_damage) in [(LOG, true), (STATE, true), ("", false)] {
        let cluster = Cluster::new(4, 1, cramped());
        cluster.write(0, 10);
        kill_all(&cluster);
        let faults = DiskFaults { unreadable: Some(unreadable), ..DiskFaults::default() };
        cluster.world.set_disk_faults(NodeId(0), faults);
        assert_eq!(digest_alone(&cluster, 0).unwrap_err().is_damage(), is_damage, "{unreadable}");
    }
}
