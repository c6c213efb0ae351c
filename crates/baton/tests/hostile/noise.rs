//! Fuzzes the cluster with the stolen certificate.
//!
//! Noise goes to every method of every role, which tries the decoders. Noise that happens to decode
//! is also sent inside a live session, which tries what lies behind them, a shard's log included.
//! `BATON_FUZZ=SEED,ROUNDS` goes further afield.

use std::time::Duration;

use baton_host::Packet;
use baton_rpc::{CouncilLink, MapWatch, Rpc};
use baton_wire::{
    Address, Ino, Level, NodeId, Role, SessionId, ShardId,
    council::{Join, Joined, Leave, Renew},
    decode,
    shard::{Ask, Header, Submit},
    store::{PutChunk, ReadBlocks},
};
use bytes::Bytes;
use fastrand::Rng;
use futures::future::{join_all, join4};
use serde::de::DeserializeOwned;

use crate::{STORAGE_NODES, Victim};

const DEFAULT_RUN: (u64, u64) = (3, 1_000);
const METHODS: std::ops::Range<u16> = 100..800;
const CALLS_PER_ROUND: usize = 32;
/// Some requests rightly wait, as for a lock.
const BRIEF: Duration = Duration::from_millis(40);

/// Mostly small numbers, which are valid tags and lengths and name inodes that exist, and now and
/// then one at the edge of its type.
fn noise(rng: &mut Rng) -> Vec<u8> {
    const EDGES: [u64; 7] = [0xffff, 1 << 22, (1 << 32) - 1, 1 << 44, (1 << 63) - 1, 1 << 63, !0];
    let numbers = (0..rng.usize(..80)).map(|_| match rng.u8(..20) {
        0..10 => rng.u64(..2),
        10..15 => rng.u64(..8),
        15..17 => rng.u64(..20),
        17 => rng.u64(..) >> rng.u8(..64),
        _ => EDGES[rng.usize(..EDGES.len())] - rng.u64(..2),
    });
    numbers.flat_map(|number| baton_wire::encode(&number)).collect()
}

fn arbitrary<T: DeserializeOwned>(rng: &mut Rng) -> T {
    std::iter::repeat_with(|| decode(&noise(rng))).find_map(Result::ok).unwrap()
}

struct Attacker {
    rpc: Rpc,
    map: MapWatch,
    session: SessionId,
    rng: Rng,
    seq: u64,
}

impl Attacker {
    async fn join(rpc: Rpc, seeds: &[(NodeId, String)], seed: u64) -> Self {
        let map = MapWatch::new(rpc.clone(), CouncilLink::new(rpc.clone(), seeds));
        let mut join =
            Join { after: 0, nonce: seed, endpoint: "127.0.0.1:1".into(), level: Level::NEWEST };
        loop {
            match map.council().call(&join).await {
                Joined::Session(session) => {
                    return Self { rpc, map, session, rng: Rng::with_seed(seed), seq: 0 };
                }
                Joined::Behind(latest) => join.after = latest,
                refusal => panic!("the workstation was refused: {refusal:?}"),
            }
        }
    }

    async fn renew(&self) {
        let have = self.map.get().version;
        let renew =
            Renew { session: self.session, have, acknowledged: have, lag: Default::default() };
        self.map.update(self.map.council().call(&renew).await.update);
    }

    fn spray(&mut self) {
        let node = NodeId(self.rng.u32(..STORAGE_NODES));
        for role in [Role::Council, Role::Shard, Role::Store, Role::Mount] {
            // These would end the session, and the rest would then be refused unread.
            let endings = [<Join as baton_wire::Call>::METHOD, <Leave as baton_wire::Call>::METHOD];
            for method in METHODS.filter(|method| !endings.contains(method)) {
                let (mark, noise) = (Level::NEWEST.encode(&()), self.short_noise(method));
                let head = [&[0], &method.to_le_bytes()[..], &[0; 8], &mark, &noise].concat();
                self.rpc
                    .host()
                    .send(Address { node, role }, Packet { head: head.into(), bulk: Bytes::new() });
            }
        }
    }

    /// Most numbers are no method's, and need little.
    fn short_noise(&mut self, method: u16) -> Vec<u8> {
        if method % 100 < 30 { noise(&mut self.rng) } else { Vec::new() }
    }

    /// Gives the number of changes that the root's shard took in.
    async fn call(&mut self) -> usize {
        let shard: ShardId = Ino::ROOT.shard();
        let leader = self.map.get().shards[&shard].leader.unwrap();
        let (session, done_below) = (self.session, self.seq + 1);
        let header = Header {
            session,
            shard,
            expiry: 0,
            done_below,
            abandoned_below: 0,
            seen_below: done_below,
        };
        let (rpc, rng, count) = (&self.rpc, &mut self.rng, 0..CALLS_PER_ROUND as u64);
        self.seq += count.end;
        let submits: Vec<_> = (count.clone())
            .map(|index| Submit {
                header,
                seq: done_below + index,
                change: arbitrary(rng),
                premises: Vec::new(),
                user: None,
            })
            .collect();
        let asks: Vec<_> = count.clone().map(|_| Ask { header, ..arbitrary(rng) }).collect();
        let reads: Vec<ReadBlocks> = count.clone().map(|_| arbitrary(rng)).collect();
        let mut put: PutChunk = arbitrary(rng);
        put.chunk.id.session = session;
        let store = NodeId(rng.u32(..STORAGE_NODES));
        let (answers, ..) = join4(
            join_all(submits.iter().map(|submit| rpc.call(leader, submit, BRIEF))),
            join_all(asks.iter().map(|ask| rpc.call(leader, ask, BRIEF))),
            join_all(reads.iter().map(|read| rpc.call(store, read, BRIEF))),
            rpc.call_with(store, &put, noise(rng).into(), BRIEF),
        )
        .await;
        answers.iter().filter(|answer| matches!(answer, Ok(Ok(_)))).count()
    }
}

fn chosen_run() -> (u64, u64) {
    let Ok(text) = std::env::var("BATON_FUZZ") else { return DEFAULT_RUN };
    let (seed, rounds) = text.split_once(',').expect("BATON_FUZZ=SEED,ROUNDS");
    (seed.parse().unwrap(), rounds.parse().unwrap())
}

#[test]
fn a_hostile_workstation_cannot_bring_a_node_down() {
    let (seed, rounds) = chosen_run();
    let victim = Victim::up();
    victim.cluster.sh(
        r"cd mnt/0; touch $'\1' $'\2'; head -c 300K /dev/zero >$'\3'; ln -s x $'\4'; mkdir $'\5'",
    );
    let attack = async |host| {
        let (mut attacker, mut taken) =
            (Attacker::join(Rpc::new(host), &victim.seeds, seed).await, 0);
        for _ in 0..rounds {
            attacker.renew().await;
            taken += attacker.call().await;
            attacker.spray();
        }
        taken
    };
    let limit = Duration::from_secs(60 + rounds);
    let machine = victim.stolen();
    let taken =
        machine.run(Role::Mount, async |host| host.clone().timeout(limit, attack(host)).await);

    victim.assert_unharmed(256);
    assert!(taken.unwrap().unwrap() > 0, "nothing reached the shard");
}
