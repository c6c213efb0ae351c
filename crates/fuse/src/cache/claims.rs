//! Giving up the pages that programs may store into, because another mount wants the file.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::Ino;

use super::Caches;

/// How long a purge may take during a truncation before it is taken to have met a dirty page.
const FROZEN_PATIENCE: Duration = Duration::from_millis(20);
/// How long a truncation may keep another node from the file, when it may be waiting for that node.
const SETTLING_PATIENCE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(5);

impl Caches {
    /// Has the kernel save and drop every page but those of reads that are yet to be answered.
    /// False if a truncation is in the way.
    pub(super) async fn yield_pages(self: Rc<Self>, ino: Ino) -> bool {
        if !self.needs_twins(ino) {
            return true;
        }
        let (began, purged) = (self.tick(), self.purge_around_reads(ino, None, Duration::MAX));
        let is_stuck = self.holds_for(FROZEN_PATIENCE, || self.is_frozen(ino));
        if let Either::Right(()) = race(purged, is_stuck).await {
            return false;
        }
        self.forget_twins(ino, 0..u64::MAX, began).await;
        true
    }

    /// False if the truncation keeps waiting for other nodes.
    pub(super) async fn outwait_truncation(self: Rc<Self>, ino: Ino) -> bool {
        let thawed = self.progress.until(|| !self.is_frozen(ino));
        let is_stuck = self.holds_for(SETTLING_PATIENCE, || self.is_frozen_for_others(ino));
        matches!(race(thawed, is_stuck).await, Either::Left(()))
    }

    async fn holds_for(&self, time: Duration, holds: impl Fn() -> bool) {
        let mut since = self.host.now();
        while self.host.now() - since < time {
            self.host.sleep(LOOK_EVERY).await;
            if !holds() {
                since = self.host.now();
            }
        }
    }
}
