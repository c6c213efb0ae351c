//! Serves snapshots, prunes the dropped ones, and tells the council what the rest cost.

use std::{rc::Rc, time::Duration};

use baton_host::Set;
use baton_wire::{
    Errno,
    map::ClusterMap,
    shard::Refusal,
    snapshot::{AwaitSnapshot, Changed, ListChanged, Past, ReadPast, ReportPinned},
};

use super::Leader;
use crate::state::Command;

const REPORT_CHANGE_AFTER: Duration = Duration::from_secs(2);
/// The council's leader does not log it, and may be new.
const REPORT_AGAIN_AFTER: Duration = Duration::from_secs(10);

impl Leader {
    pub async fn await_snapshot(self: Rc<Self>, ask: AwaitSnapshot) -> Result<(), Refusal> {
        self.know_snapshot(ask.snapshot).await
    }

    /// Waits until the snapshot is logged, and the caches of each change's sender show as much as it
    /// does. A sender may have died before its answer came, and its kernel lives on (N13).
    pub(super) async fn know_snapshot(self: &Rc<Self>, snapshot: u64) -> Result<(), Refusal> {
        if snapshot <= self.shown_through.get() {
            return Ok(());
        }
        self.know_expiry(snapshot).await;
        self.ready().await?;
        let is_certain = || self.records().fence_in_doubt().is_none_or(|after| snapshot <= after);
        self.fenced.until(is_certain).await;
        let (fenced, applied) = (self.records().committed_fence(), self.group.applied());
        loop {
            let kept = self.tokens.borrow().kept_before(applied);
            if kept.is_empty() {
                self.shown_through.update(|earlier| earlier.max(fenced));
                return Ok(());
            }
            self.recall_and_await_last(kept).await;
        }
    }

    pub async fn read_past(self: Rc<Self>, ask: ReadPast) -> Result<Result<Past, Errno>, Refusal> {
        let ReadPast { snapshot, ino, part } = ask;
        self.know_snapshot(snapshot).await?;
        loop {
            let past = self.records().read_past(snapshot, ino, &part);
            let in_doubt = Set::from_iter(self.records().claimed_in(snapshot));
            let children = past.iter().flat_map(|it| &it.children).map(|it| it.entry.ino);
            match children.chain([ino]).find(|ino| in_doubt.contains(ino)) {
                Some(ino) => self.inode_waits.wait(ino).await,
                None => return Ok(past),
            }
        }
    }

    pub async fn list_changed(
        self: Rc<Self>,
        ask: ListChanged,
    ) -> Result<Result<Changed, Errno>, Refusal> {
        self.know_snapshot(ask.new).await?;
        while let Some(ino) = self.records().claimed_in(ask.new).pop() {
            self.inode_waits.wait(ino).await;
        }
        Ok(self.records().changed_between(ask.old, ask.new, &ask.from))
    }

    /// Those in the map, but for any that this shard was refounded without, or without proof of its commit.
    /// Taken up now, it could show an older state than it has shown before. None is taken from then until
    /// the repair, and by then the fence is past them all.
    pub(super) fn snapshots_to_keep(&self, map: &ClusterMap) -> Vec<u64> {
        let origin = map.shards.get(&self.shard).and_then(|info| info.seats.origin.as_ref());
        let is_refounded = origin.is_some_and(|origin| !origin.is_repaired);
        let fenced = self.records().committed_fence();
        let kept = map.snapshots.iter();
        let kept =
            kept.filter(|(number, it)| **number <= fenced || !(is_refounded && it.is_suspect));
        kept.map(|(number, _)| *number).collect()
    }

    pub(super) async fn prune_snapshots(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            self.fenced.until(|| self.records().needs_pruning()).await;
            self.propose(Command::Prune).await?;
        }
    }

    pub(super) async fn report_pinned(self: Rc<Self>) {
        self.fenced.until(|| self.records().has_had_snapshots()).await;
        let (shard, room) = (self.shard, &self.fitness.room);
        let current = || ReportPinned {
            shard,
            bytes: self.records().keeping().bytes,
            is_cramped: !room.may_grow(shard),
        };
        loop {
            let report = current();
            self.map.council().call(&report).await;
            let reported = self.host().now();
            let is_due = |waited| match current() == report {
                true => (report.bytes > 0 || report.is_cramped) && waited >= REPORT_AGAIN_AFTER,
                false => waited >= REPORT_CHANGE_AFTER,
            };
            while !is_due(self.host().now() - reported) {
                self.tick().await;
            }
        }
    }
}
