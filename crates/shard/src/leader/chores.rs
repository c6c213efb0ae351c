//! What a leader does unasked: fences, garbage, loose ends of transactions, and keeping
//! its own memory small.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    ChunkId, Ino, NodeId, SessionId,
    shard::{Condemn, Refusal},
    store::DeleteChunks,
};
use futures::future::join_all;

use super::Leader;
use crate::state::{Command, reclaim::Garbage, sessions::Expired};

/// How long a replaced chunk stays, for the sake of reads that are under way.
const GARBAGE_DELAY: Duration = Duration::from_secs(2);
const GARBAGE_BATCH: usize = 4096;
const STORE_PATIENCE: Duration = Duration::from_secs(2);
/// How long an intent waits for its coordinator before it asks.
const INTENT_DELAY: Duration = Duration::from_millis(400);
/// How many tokens each tick looks at.
const SWEEP_BATCH: usize = 4096;

/// Tells how far the log had got a fixed time ago, as long as that is within this term.
pub struct Lag {
    delay: Duration,
    samples: VecDeque<(Time, u64)>,
    index: u64,
}

impl Lag {
    pub fn new(delay: Duration) -> Self {
        Self { delay, samples: VecDeque::new(), index: 0 }
    }

    /// Waits a tick, and gives the index.
    pub async fn tick(&mut self, leader: &Leader) -> u64 {
        let applied = leader.group.applied();
        if self.samples.back().is_none_or(|(_, index)| *index < applied) {
            self.samples.push_back((leader.host().now(), applied));
        }
        leader.tick().await;
        let now = leader.host().now();
        while let Some((_, index)) = self.samples.pop_front_if(|(at, _)| now - *at >= self.delay) {
            self.index = index;
        }
        self.index
    }
}

impl Leader {
    pub(super) fn start_chores(self: &Rc<Self>) {
        // Earlier leaders may have committed transactions without telling everyone.
        self.records().decisions().for_each(|(txn, decision)| self.spread(txn, decision));
        self.load_absences();
        self.spawn(self.clone().collect_garbage());
        self.spawn(self.clone().finish_cuts());
        self.spawn(self.clone().reap_orphans());
        self.spawn(self.clone().discard_unused_orphans());
        self.spawn(self.clone().follow_held_orphans());
        self.spawn(self.clone().chase_intents());
        self.spawn(self.clone().prune_snapshots());
        self.spawn(self.clone().report_pinned());
        self.spawn(self.clone().follow_quotas());
        self.spawn(self.clone().finish_recounts());
        self.spawn(self.clone().tidy());
        self.spawn(self.clone().mark_calm());
        self.spawn(self.clone().hand_over());
    }

    /// Logs each expiry as soon as the map shows it, and again when it has settled. Snapshots ride
    /// along, and so do the nodes that have been forgotten since the last.
    pub(super) async fn follow_expiries(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            let changed = self.map.changed().wait();
            let Some(command) = self.next_expiry_command() else {
                changed.await;
                continue;
            };
            self.remember_open_files(|session| {
                self.map.get().has_expired(session) && !self.records().is_fenced(session)
            });
            self.propose(command).await?;
            self.tokens.borrow_mut().drop_sessions(|session| self.records().is_released(session));
            self.acquaintances.borrow_mut().forget(&self.map.get());
            self.routes.forget();
            self.fenced.notify();
            self.recalls.voided.notify();
            self.recalls.progress.notify();
            self.inode_waits.notify_all();
            self.ticket_waits.notify_all();
        }
    }

    fn next_expiry_command(&self) -> Option<Command> {
        let (map, logged) = (self.map.get(), self.records().expiries());
        let (records, snapshots) = (self.records(), self.snapshots_to_keep(&map));
        if map.expiry > logged.fenced
            || records.snapshots_after(&snapshots, map.expiry) != records.snapshots()
        {
            let unlogged = map.sessions.iter().filter(|(_, info)| info.expiry > logged.fenced);
            let sessions = unlogged.map(|(&node, info)| Expired {
                session: SessionId { node, incarnation: info.expired_through },
                number: info.expiry,
            });
            return Some(Command::Fence {
                through: map.expiry,
                sessions: sessions.collect(),
                snapshots,
                forgotten_through: map.forgotten_through,
                outstayers: records.outstayers_in(&map),
            });
        }
        let through = map.expiry_settled.min(logged.fenced);
        (through > logged.released).then_some(Command::Settle { through })
    }

    async fn finish_cuts(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            let mut last = Ino::ROOT;
            while let Some(ino) = self.records().next_cut(last) {
                self.propose(Command::Cut { ino, limit: self.cut_max }).await?;
                self.advanced_at.set(Some(self.host().now()));
                last = ino;
            }
            self.may_have_cuts.set(false);
            self.cut_left.wait().await;
        }
    }

    async fn collect_garbage(self: Rc<Self>) -> Result<(), Refusal> {
        let mut lag = Lag::new(GARBAGE_DELAY);
        loop {
            let through = lag.tick(&self).await;
            while let batch = self.records().garbage(through, GARBAGE_BATCH)
                && let Some(&Garbage { index, chunk, .. }) = batch.last()
            {
                self.check()?;
                self.delete_chunks(&batch).await;
                self.propose(Command::Collected { index, chunk }).await?;
            }
        }
    }

    /// Tries each store once. One that misses this finds its garbage later, by asking.
    async fn delete_chunks(&self, garbage: &[Garbage]) {
        let mut orders: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for &Garbage { chunk, trio, .. } in garbage {
            let map = self.map.get();
            let Some(info) = map.trios.get(&trio) else { continue };
            let nodes = info.members.iter().map(|member| &member.node).chain(&info.leaving);
            for node in nodes.filter(|node| map.nodes.get(node).is_some_and(|info| !info.silent)) {
                orders.entry(*node).or_default().push((trio, chunk));
            }
        }
        let send = async |(node, chunks)| {
            self.rpc.call(node, &DeleteChunks { chunks }, STORE_PATIENCE).await
        };
        join_all(orders.into_iter().map(send)).await;
    }

    pub async fn condemn(self: Rc<Self>, ask: Condemn) -> Result<Vec<ChunkId>, Refusal> {
        let (records, mut chunks) = (self.records(), ask.chunks);
        chunks.retain(|chunk| chunk.ino.shard() == self.shard && !records.is_named(*chunk));
        if !chunks.iter().all(|chunk| records.is_condemned(*chunk)) {
            self.propose(Command::Condemn { chunks: chunks.clone() }).await?;
        }
        chunks.retain(|chunk| records.is_condemned(*chunk));
        Ok(chunks)
    }

    async fn chase_intents(self: Rc<Self>) {
        let mut lag = Lag::new(INTENT_DELAY);
        loop {
            let through = lag.tick(&self).await;
            self.resolve_intents(through).await;
        }
    }

    async fn tidy(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            self.tick().await;
            self.heat.borrow_mut().sweep(self.host().now());
            self.tidy_queues();
            self.transactions.tidy_turns();
            self.activity.stop_if_unwatched(self.host().now());
            let evicted = self.tokens.borrow_mut().sweep(SWEEP_BATCH);
            self.recall(evicted);
            self.tend_watchers();
            let txns = self.transactions.finished.take();
            if !txns.is_empty() {
                self.propose(Command::Forget { txns }).await?;
            }
        }
    }
}
