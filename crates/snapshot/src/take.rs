//! Taking a snapshot for an operator.

use baton_wire::{
    ShardId,
    snapshot::{self, AwaitSnapshot, Declined, TakeSnapshot},
    timing::PATIENCE,
};
use futures::future::try_join_all;

use crate::Reader;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotTaken {
    #[error(transparent)]
    Declined(#[from] Declined),
    #[error("the council does not answer; `baton snapshot list` will show whether it was taken")]
    NoCouncil,
    #[error(
        "it could lack saved files, since a recovery is unfinished; run `baton fsck --repair` first"
    )]
    Recovering,
    #[error(
        "it has been begun, but shard {0} does not answer, so changes that are made now may still \
         get into it; see `baton status`"
    )]
    Unconfirmed(ShardId),
}

impl Reader {
    /// The snapshot has every change that was saved before this call, and none that begins after it.
    pub async fn take(&self, name: &str) -> Result<u64, NotTaken> {
        snapshot::check_name(name)?;
        let asking = async {
            self.fetch_map().await;
            // An earlier release would not answer at all.
            if self.map.get().level < snapshot::LEVEL {
                return Err(Declined::OldLevel.into());
            }
            if self.map.get().is_recovering() {
                return Err(NotTaken::Recovering);
            }
            let request = TakeSnapshot { name: name.into(), after: self.map.get().expiry };
            Ok(self.map.council().call(&request).await?)
        };
        let answer = self.host().timeout(PATIENCE, asking).await;
        let snapshot = answer.map_err(|_| NotTaken::NoCouncil)??;
        let shards = Vec::from_iter(self.map.get().shards.keys().copied());
        let confirm = async |shard| {
            let confirmed = self.ask_leader(shard, &AwaitSnapshot { shard, snapshot }).await;
            confirmed.map_err(|_| NotTaken::Unconfirmed(shard))
        };
        try_join_all(shards.into_iter().map(confirm)).await?;
        Ok(snapshot)
    }
}
