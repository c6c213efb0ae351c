//! Whether this node is fit to lead shards: mounts can reach it, and its disk has room.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Host, Map, Space, Time};
use baton_rpc::MapWatch;
use baton_wire::NodeId;

/// A mount counts as out of reach once it has taken detours for this long, with no longer gap.
const DETOUR_COUNTS: Duration = Duration::from_secs(2);
/// A node is unfit when one mount in this many, and at least two, are out of reach.
const UNFIT_SHARE: usize = 4;
const UNFIT_FOR: Duration = Duration::from_secs(60);
/// A node that has not stopped by then may have thought better of it.
const RESIGNED_FOR: Duration = Duration::from_secs(20);

/// The free space that is kept for deleting things: a share of the disk, up to a limit. It is half
/// of what the store leaves free.
const RESERVE_SHARE: u64 = 40;
const RESERVE_MAX: u64 = 1 << 30;
const MEASURE_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Fitness {
    /// When each mount was first and last seen to take a detour, in its current run of them.
    detours: RefCell<Map<NodeId, (Time, Time)>>,
    unreachable_until: Cell<Time>,
    resigned_until: Cell<Time>,
    is_cramped: Cell<bool>,
}

impl Fitness {
    pub fn is_fit(&self, now: Time) -> bool {
        now >= self.unreachable_until.get().max(self.resigned_until.get()) && !self.is_cramped()
    }

    /// The node is about to stop.
    pub fn resign(&self, now: Time) {
        self.resigned_until.set(now + RESIGNED_FOR);
    }

    /// A log that cannot be written takes its node out of service, so nothing may grow any more.
    pub fn is_cramped(&self) -> bool {
        self.is_cramped.get()
    }

    /// One of so many `mounts` has sent a request through another node.
    pub fn note_detour(&self, mount: NodeId, mounts: usize, now: Time) {
        let mut detours = self.detours.borrow_mut();
        detours.retain(|_, (_, last)| now - *last < DETOUR_COUNTS);
        detours.entry(mount).or_insert((now, now)).1 = now;
        let lasting = detours.values().filter(|(first, _)| now - *first >= DETOUR_COUNTS).count();
        if lasting >= (mounts / UNFIT_SHARE).max(2)
            && self.unreachable_until.replace(now + UNFIT_FOR) <= now
        {
            tracing::warn!(mounts = lasting, "many mounts cannot reach this node's shards");
        }
    }

    /// Measures the free space for as long as the store has none left for chunks.
    pub async fn watch_disk(self: Rc<Self>, host: Host, map: MapWatch) {
        let is_full = || map.get().nodes.get(&host.node()).is_some_and(|node| node.full);
        loop {
            if !is_full() {
                self.is_cramped.set(false);
                map.changed().until(is_full).await;
            }
            let disk = host.disk();
            if let Ok(Space { total, free }) = host.blocking(move || disk.space()).await {
                let is_cramped = free < RESERVE_MAX.min(total / RESERVE_SHARE);
                if !self.is_cramped.replace(is_cramped) && is_cramped {
                    tracing::warn!(free, "the disk is full: shards led from here give ENOSPC");
                }
            }
            host.sleep(MEASURE_EVERY).await;
        }
    }
}
