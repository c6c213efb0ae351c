//! Tests that need the crate's insides. Whole groups are tested in `tests/groups`.

mod fuzz;
mod row_cache;

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_rpc::Rpc;
use baton_wire::{NodeId, ReplicaId, Role, encode};
use baton_world::{Rng, World};
use bytes::Bytes;

use crate::{
    Config, Groups, Machine, Table,
    log::{Applied, Content, Entry, Point},
    membership::Membership,
    message::{Batch, Body, Campaign, Envelope, Fingerprint, Piece, Raft},
    store::Store,
};

fn replica(node: u64) -> ReplicaId {
    ReplicaId { node: NodeId(node as u32), serial: 1 }
}

#[test]
fn a_table_is_an_ordered_map_whichever_layers_hold_its_keys() {
    let world = World::new(1);
    let (host, mut rng) = (world.host(NodeId(0), Role::Shard), world.rng());
    let config = Config { checkpoint_bytes: 2048, ..Config::default() };
    let store = world.block_on(Store::open(host.clone(), "groups", config)).unwrap();
    let table = store.resume_or_begin(0, replica(0), &[]).table.clone();
    store.start_sync();
    world.block_on(store.until_synced());

    let mut model = BTreeMap::new();
    for step in 0..20_000u32 {
        let [key, from, to] = [(); 3].map(|()| Bytes::from(vec![rng.below(60) as u8]));
        if rng.chance(0.5) {
            table.put(&key, step.to_le_bytes().to_vec());
            model.insert(key, Bytes::from(step.to_le_bytes().to_vec()));
        } else {
            table.delete(&key);
            model.remove(&key);
        }
        let within = model.iter().filter(|(key, _)| (&from..&to).contains(key));
        let within: Vec<(crate::Key, _)> =
            within.map(|(key, value)| (key[..].into(), value.clone())).collect();
        assert_eq!(table.get(&from).as_ref(), model.get(&from));
        assert_eq!(table.range(&from, &to, 5), within[..within.len().min(5)]);
        assert_eq!(table.last_in(&from, &to).as_ref(), within.last());
        // A checkpoint spans many steps, so all three layers are often in use.
        store.checkpoint_if_due();
        world.run_for(Duration::from_micros(20));
    }
    assert!(table.view().base.is_some() && !table.is_poisoned());
}

struct Idle;

impl Machine for Idle {
    type Command = ();
    type Outcome = ();

    fn apply(&self, _: &Table, _: u64, (): ()) {}
}

#[test]
fn an_entry_that_was_replaced_in_the_same_turn_is_no_fork() {
    let world = World::new(0);
    let rpcs = [0, 1, 2].map(|node| Rpc::new(world.host(NodeId(node), Role::Shard)));
    let groups = [0, 1, 2].map(|node| {
        let opening = Groups::open(rpcs[node].clone(), "groups", Config::default());
        let groups = world.block_on(opening).unwrap();
        groups.start(0, replica(node as u64), &[0, 1, 2].map(replica), Rc::new(Idle))
    });
    world.run_for(Duration::from_secs(3));
    let (leader, term) = (0..3).find_map(|node| Some((node, groups[node].leading()?))).unwrap();
    let (follower, index) = ((leader + 1) % 3, groups[leader].applied());
    let append_twice = |term_now, commit| {
        let (to, after) = (replica(follower as u64), Point { index, term });
        let envelope = |_| {
            let entries = vec![Entry { term: term_now, content: Content::Blank }];
            let body = Body::Raft(Raft::Append { after, commit, entries });
            Envelope { group: 0, from: 1, to, term: term_now, body }
        };
        Batch((0..2).map(envelope).collect()).send(&rpcs[leader], to.node);
        world.run_for(Duration::from_millis(20));
    };
    append_twice(term, index);
    append_twice(term + 1, index + 1);
    assert!(groups[follower].applied() > index, "it has stopped");
    world.shutdown();
}

/// A lying peer can mislead a group or stop a node. It must not be able to crash the process.
#[test]
fn no_message_makes_a_replica_panic() {
    for seed in 0..300 {
        let world = World::new(seed);
        let mut rng = world.rng();
        let rpcs: Vec<_> =
            (0..5).map(|node| Rpc::new(world.host(NodeId(node), Role::Shard))).collect();
        let start = |node: u64| {
            let opening = Groups::open(rpcs[node as usize].clone(), "groups", Config::default());
            let groups = world.block_on(opening).unwrap();
            groups.start(0, replica(node), &[0, 1, 2, 3].map(replica), Rc::new(Idle))
        };
        let groups: Vec<_> = (0..5).map(start).collect();
        world.run_for(Duration::from_secs(2));
        for _ in 0..300 {
            let term = groups.iter().find_map(|group| group.leading()).unwrap_or(2);
            groups.iter().for_each(|group| drop(group.propose(term, &())));
            let mut liar = Liar { rng: rng.fork(), term, index: groups[0].applied() };
            let to = replica(rng.below(5));
            let envelope =
                |_| Envelope { group: 0, from: 1, to, term: liar.term(), body: liar.body() };
            Batch((0..=rng.below(3)).map(envelope).collect()).send(&rng.pick(&rpcs), to.node);
            world.run_for(rng.duration(Duration::ZERO..Duration::from_millis(20)));
        }
        world.shutdown();
    }
}

/// Makes up messages whose numbers are near the truth, or absurd.
struct Liar {
    rng: Rng,
    term: u64,
    index: u64,
}

impl Liar {
    fn near(&mut self, truth: u64) -> u64 {
        match self.rng.below(40) {
            0 => 0,
            1 => u64::MAX,
            2..20 => truth,
            _ => (truth + self.rng.below(7)).saturating_sub(3),
        }
    }

    fn term(&mut self) -> u64 {
        self.near(self.term)
    }

    fn point(&mut self) -> Point {
        Point { index: self.near(self.index), term: self.term() }
    }

    fn membership(&mut self) -> Membership {
        let mut some = |chance| (0..5).filter(|_| self.rng.chance(chance)).map(replica).collect();
        let (voters, outgoing, learners, retiring) = (some(0.6), some(0.1), some(0.1), some(0.1));
        Membership { index: 1, generation: 0, voters, outgoing, learners, retiring }
    }

    fn entry(&mut self) -> Entry {
        let content = match self.rng.below(20) {
            0 => Content::Membership(encode(&self.membership()).into()),
            1 => Content::Membership(Bytes::from_static(b"nonsense")),
            _ => Content::Blank,
        };
        Entry { term: self.term(), content }
    }

    fn body(&mut self) -> Body {
        let (at, commit, read) = (self.point(), self.point(), Bytes::from(vec![1; 8]));
        let kind = self.rng.pick(&[Campaign::Trial, Campaign::Election, Campaign::Succession]);
        Body::Raft(match self.rng.below(16) {
            0 | 1 => {
                let entries = (0..self.rng.below(3)).map(|_| self.entry()).collect();
                Raft::Append { after: at, commit: commit.index, entries }
            }
            2 => Raft::Appended { index: at.index },
            3 => Raft::Refused { index: commit.index, hint: at },
            4 if self.rng.chance(0.1) => {
                let applied = Fingerprint::default();
                Raft::Heartbeat { commit, applied, read, answer: true, dozing: false }
            }
            4 => Raft::Alive { read },
            5 => Raft::Campaign { kind, last: at, commit },
            6..9 => {
                Raft::Ballot { trial: self.rng.chance(0.5), granted: self.rng.chance(0.8), commit }
            }
            9 => Raft::TakeOver,
            10 => return Body::Receipt { attempt: 1, next: at.index },
            11 => return Body::Recount,
            12..15 => return Body::VoteStands,
            _ => {
                let completes =
                    Some(Applied { last: at, checksum: 0, membership: self.membership() });
                let (attempt, number) = (self.rng.draw(), self.rng.below(2));
                return Body::Piece(Box::new(Piece { attempt, number, pairs: vec![], completes }));
            }
        })
    }
}

/// The power goes at a later point of the same run each time, until it has outlasted the run.
#[test]
fn an_emptied_state_file_is_replaced_by_a_small_one() {
    let (node, config) = (NodeId(0), Config { checkpoint_bytes: 256 * 1024, ..Config::default() });
    for operations in (0..).step_by(3) {
        let world = World::new(operations);
        let size = || world.files(node).into_iter().find(|it| it.0 == "groups/state").unwrap().1;
        let open = || {
            let host = world.host(node, Role::Shard);
            let store = world.block_on(Store::open(host, "groups", config.clone())).unwrap();
            let table = store.resume_or_begin(0, replica(0), &[]).table.clone();
            store.start_sync();
            world.block_on(store.until_synced());
            (store, table)
        };
        let (store, table) = open();
        let checkpoint = || {
            store.checkpoint_if_due();
            world.run_for(Duration::from_millis(10));
        };
        (0..3000u32).for_each(|number| table.put(&number.to_be_bytes(), vec![1; 500]));
        checkpoint();
        let (full, reader) = (size(), table.view());
        (10..3000u32).for_each(|number| table.delete(&number.to_be_bytes()));
        let (before, after) = (reader.digest().unwrap(), table.view().digest().unwrap());
        world.power_cut_after(node, operations);
        checkpoint();

        let has_finished = world.is_running(node);
        if has_finished {
            assert!(size() < full / 10, "{} of {full}", size());
            assert_eq!(reader.digest().unwrap(), before);
            world.power_cut(node);
        }
        let found = open().1.view().digest().unwrap();
        assert!(found == after || (found == before && !has_finished), "{operations}");
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_state_file_whose_growth_was_interrupted_is_not_taken_for_a_truncated_one() {
    let (node, config) = (NodeId(0), Config { checkpoint_bytes: 64 * 1024, ..Config::default() });
    for seed in 0..100 {
        let world = World::new(seed);
        let open = || {
            let host = world.host(node, Role::Shard);
            world.block_on(Store::open(host, "groups", config.clone())).unwrap()
        };
        let store = open();
        let table = store.resume_or_begin(0, replica(0), &[]).table.clone();
        store.start_sync();
        world.block_on(store.until_synced());
        (0..500u32).for_each(|number| table.put(&number.to_be_bytes(), vec![1; 500]));
        world.power_cut_after(node, seed % 10);
        store.checkpoint_if_due();
        world.run_for(Duration::from_millis(10));
        assert!(!world.is_running(node));
        open();
    }
}
