//! The cache of rows changes no answer, and keeps within its memory.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_rpc::Rpc;
use baton_wire::{NodeId, Role};
use baton_world::{Verdict, World};
use bytes::Bytes;

use super::{Idle, replica};
use crate::{Config, Groups, Key, Table, store::Store};

/// A scan never uses the cache.
fn scanned(table: &Table) -> BTreeMap<Key, Bytes> {
    table.range(&[], &[u8::MAX], usize::MAX).into_iter().collect()
}

#[test]
fn cached_reads_agree_with_scans_through_checkpoints_snapshots_and_changes_of_limit() {
    for seed in 0..4 {
        let world = World::new(seed);
        let (host, mut rng) = (world.host(NodeId(0), Role::Shard), world.rng());
        let config = Config { checkpoint_bytes: 4096, ..Config::default() };
        let store = world.block_on(Store::open(host, "groups", config)).unwrap();
        let table = store.resume_or_begin(0, replica(0), &[]).table.clone();
        store.start_sync();
        world.block_on(store.until_synced());

        let (mut model, mut limit, mut snapshots) = (BTreeMap::new(), usize::MAX, 0);
        for step in 0..10_000u32 {
            let key = Key::from_slice(&[rng.below(30) as u8]);
            let expected: Option<Bytes> = model.get(&key).cloned();
            let copy = |value: &[u8]| Some(Bytes::copy_from_slice(value));
            match rng.below(200) {
                0 => {
                    limit = rng.pick(&[0, 2_000, 8_000, 100_000]);
                    table.limit_row_cache(limit);
                }
                // The state file's contents stand for another replica's.
                1 if table.view().saving.is_empty() => {
                    table.replace(table.saved_view().base);
                    (model, snapshots) = (scanned(&table), snapshots + 1);
                }
                1..60 => {
                    let words = rng.pick(&[0, 1, 1, 64, 65]);
                    let value = Bytes::from(step.to_le_bytes().repeat(words));
                    table.put(&key, value.clone());
                    model.insert(key, value);
                }
                60..100 => {
                    table.delete(&key);
                    model.remove(&key);
                }
                100..130 => assert_eq!(table.get(&key), expected),
                130..150 => assert_eq!(table.read(&key, copy), expected),
                150..190 => assert_eq!(table.read_often(&key, copy), expected),
                _ => {
                    let len = table.read_often(&key, |value| Some(value.len()));
                    assert_eq!(len, expected.map(|value| value.len()));
                }
            }
            assert_eq!(scanned(&table), model);
            assert!(table.row_cache_bytes() <= limit);
            store.checkpoint_if_due();
            world.run_for(Duration::from_micros(20));
        }
        assert!(snapshots > 0 && table.view().base.is_some() && !table.is_poisoned());
    }
}

#[test]
fn a_nodes_groups_share_one_budget_and_most_of_it_follows_the_leader() {
    const BUDGET: usize = 400_000;
    let world = World::new(0);
    let config = Config { row_cache_bytes: BUDGET as u64, ..Config::default() };
    let nodes = [0, 1, 2].map(|node| {
        let rpc = Rpc::new(world.host(NodeId(node), Role::Shard));
        let groups = world.block_on(Groups::open(rpc, "groups", config.clone())).unwrap();
        let (me, founders) = (replica(node.into()), [0, 1, 2].map(replica));
        let replicas = [0, 1].map(|group| groups.start(group, me, &founders, Rc::new(Idle)));
        (groups, replicas)
    });
    let most_cached = |table: &Table| {
        let read = |key: u32| (table.get(&key.to_le_bytes()), table.row_cache_bytes()).1;
        (0..5_000).map(read).max().unwrap()
    };
    let check = || {
        world.run_for(Duration::from_secs(5));
        for (_, replicas) in &nodes {
            let bytes = replicas.each_ref().map(|group| most_cached(group.table()));
            assert!(bytes.iter().sum::<usize>() <= BUDGET);
            for (group, bytes) in replicas.iter().zip(bytes) {
                assert_eq!(bytes > BUDGET / 4, group.leading().is_some(), "{bytes} bytes");
            }
        }
    };
    check();
    let leader = nodes.iter().position(|(_, it)| it[0].leading().is_some()).unwrap();
    world.set_filter(move |packet| match packet.to.node == NodeId(leader as u32) {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    world.run_for(Duration::from_secs(5));
    assert!(nodes[leader].1[0].leading().is_none());
    check();
    world.shutdown();
}
