//! Keeps a map with the latest [policy](crate::policy) on the disk. Only a recovery reads it.

use std::{io::ErrorKind, time::Duration};

use baton_wire::map::ClusterMap;

use super::{Agent, Forever, reports::Nudges};
use crate::{
    founding::{read_sealed, replace_sealed},
    policy::Policy,
};

const PATH: &str = "council/map";
const RETRY_EVERY: Duration = Duration::from_secs(10);

/// With the cluster's name, since a directory without an identity may have been another's.
pub type StoredMap = (u64, ClusterMap);

impl Agent {
    pub(super) async fn keep_storing_map(&self, nudges: &Nudges) -> Forever {
        let mut stored = None;
        loop {
            let news = self.changed.until(|| self.version() > self.stored_through.get());
            let _either_way = self.host().timeout(RETRY_EVERY, news).await;
            let (version, policy) = (self.version(), Some(Policy::of(self.history.borrow().map())));
            if version > 0 && policy != stored {
                match self.store_map().await {
                    Ok(()) => stored = policy,
                    // Full disks must not keep an operator from deleting snapshots, or adding nodes.
                    Err(error)
                        if matches!(
                            error.kind(),
                            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                        ) => {}
                    Err(error) => return Err(error.into()),
                }
                nudges.report_soon();
            }
            self.stored_through.set(version);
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
