//! What a leader does unasked: garbage, loose ends of transactions, and keeping
//! its own memory small.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    ChunkId, Ino, NodeId,
    shard::{Condemn, Refusal},
    store::DeleteChunks,
};
use futures::future::join_all;

use super::Leader;
use crate::state::{Command, reclaim::Garbage};

/// How long a replaced chunk stays, for the sake of reads that are under way.
const GARBAGE_DELAY: Duration = Duration::from_secs(2);
const GARBAGE_BATCH: usize = 4096;
const STORE_PATIENCE: Duration = Duration::from_secs(2);
/// How long an intent waits for its coordinator before it asks.
const INTENT_DELAY: Duration = Duration::from_millis(400);
/// How many grants each tick may end.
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
        self.spawn(self.clone().survey_acls());
        self.spawn(self.clone().follow_quotas());
        self.spawn(self.clone().finish_recounts());
        self.spawn(self.clone().tidy());
        self.spawn(self.clone().trim_feed());
        self.spawn(self.clone().mark_calm());
        self.spawn(self.clone().hand_over());
        self.spawn(self.clone().weed_slow_watchers());
    }

    async fn finish_cuts(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            let (mut last, mut has_advanced) = (Ino::ROOT, true);
            while let Some(ino) = self.records().next_cut(last) {
                if ino <= last && !std::mem::take(&mut has_advanced) {
                    self.tick().await;
                }
                if self.may_go_on_cutting(ino) {
                    self.propose(Command::Cut { ino, limit: self.cut_limit(Some(ino)) }).await?;
                    self.advanced_at.set(Some(self.host().now()));
                    self.forget_ended_cut(ino);
                    has_advanced = true;
                }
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
            self.revocations.tidy();
            self.rounds.tidy(self.host().now());
            let txns = self.transactions.finished.take();
            if !txns.is_empty() {
                self.propose(Command::Forget { txns }).await?;
            }
        }
    }
}
