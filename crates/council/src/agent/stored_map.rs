//! Keeps a map with the latest [policy](crate::policy) on the disk. Only a recovery reads it.

use std::{io::ErrorKind, time::Duration};

use baton_wire::{council::Fenced, map::ClusterMap};

use super::{Agent, Forever, reports::Nudges};
use crate::{
    founding::{read_sealed, replace_sealed},
    policy::Policy,
};

const PATH: &str = "council/map";
/// New transient mounts, which nobody waits for, are stored no more often than this. It is longer in a
/// large cluster, whose map is larger.
const GAP_MIN: Duration = Duration::from_secs(2);
const GAP_PER_NODE: Duration = Duration::from_millis(25);

/// With the cluster's name, since a directory without an identity may have been another's.
pub type StoredMap = (u64, ClusterMap);

impl Agent {
    pub(super) async fn keep_storing_map(&self, nudges: &Nudges) -> Forever {
        let (mut stored, mut stored_transients, mut due) = (None, None, self.host().now());
        let mut expiry = 0;
        loop {
            let gap = GAP_MIN.max(GAP_PER_NODE * self.history.borrow().map().nodes.len() as u32);
            let news = self.changed.until(|| self.version() > self.stored_through.get());
            let _either_way = self.host().timeout(gap, news).await;
            let (version, policy) = (self.version(), Some(Policy::of(self.history.borrow().map())));
            let transients = Some(self.history.borrow().map().next_transient_number());
            let has_newcomers = transients != stored_transients && self.host().now() >= due;
            if version > 0 && (policy != stored || has_newcomers) {
                due = self.host().now() + gap;
                let is_awaited = policy != stored;
                match self.store_map().await {
                    Ok(()) => (stored, stored_transients) = (policy, transients),
                    // Full disks must not keep an operator from deleting snapshots, or adding nodes.
                    Err(error)
                        if matches!(
                            error.kind(),
                            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                        ) => {}
                    Err(error) => return Err(error.into()),
                }
                if is_awaited {
                    nudges.report_soon();
                }
            }
            self.stored_through.set(version);
            // Below that level the acknowledgement of a map stands for the shards' fences.
            let history = self.history.borrow();
            let (map, known) = (history.map(), expiry);
            if map.version == version && map.level < Fenced::LEVEL {
                expiry = map.expiry;
                if expiry > known.max(map.expiry_settled) {
                    nudges.note_fence();
                }
            }
        }
    }

    async fn store_map(&self) -> std::io::Result<()> {
        let (disk, level) = (self.host().disk(), self.host().level().get());
        let bytes = level.encode(&(self.config.cluster, self.history.borrow().map()));
        self.host().blocking(move || replace_sealed(&*disk, PATH, bytes)).await
    }

    pub(super) async fn stored_map(&self) -> Option<ClusterMap> {
        let disk = self.host().disk();
        let read = self.host().blocking(move || read_sealed::<StoredMap>(&*disk, PATH)).await;
        let (cluster, map) =
            read.inspect_err(|error| tracing::warn!(%error, "cannot read {PATH}")).ok()??;
        (cluster == self.config.cluster).then_some(map)
    }
}
