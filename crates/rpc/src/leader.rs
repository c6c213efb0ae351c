//! Asking a shard's leader, for those who have no session.

use std::time::Duration;

use baton_wire::{
    Call, NodeId, ShardId,
    shard::Refusal,
    timing::{HOLD, PATIENCE},
};

use crate::MapWatch;

const RETRY_AFTER: Duration = Duration::from_millis(25);
/// How long a leader has for its first answer. It doubles after each silence, for the sake of slow links.
const TIMEOUT_MIN: Duration = HOLD.saturating_mul(3);
const TIMEOUT_MAX: Duration = Duration::from_secs(4);

impl MapWatch {
    /// Gives nothing if no leader has answered within [`PATIENCE`].
    pub async fn ask_leader<C, T>(&self, shard: ShardId, request: &C) -> Option<T>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        let send = async |node, timeout| self.rpc().call(node, request, timeout).await.ok();
        self.ask_leader_by(shard, send).await
    }

    /// The same, where `send` asks one node once, within a timeout.
    pub async fn ask_leader_by<T>(
        &self,
        shard: ShardId,
        send: impl AsyncFn(NodeId, Duration) -> Option<Result<T, Refusal>>,
    ) -> Option<T> {
        let host = self.rpc().host();
        let (deadline, mut timeout) = (host.now() + PATIENCE, TIMEOUT_MIN);
        let mut next = self.guess_leader(shard, None);
        while host.now() < deadline {
            let reply = match next {
                Some(node) => send(node, timeout).await,
                None => None,
            };
            next = match reply {
                Some(Ok(answer)) => return Some(answer),
                Some(Err(Refusal::Working | Refusal::Advancing)) => continue,
                Some(Err(Refusal::NotLeader(Some(hint)))) => Some(hint),
                Some(Err(_)) => self.guess_leader(shard, next),
                None => {
                    timeout = TIMEOUT_MAX.min(timeout * 2);
                    self.guess_leader(shard, next)
                }
            };
            host.sleep(RETRY_AFTER).await;
        }
        None
    }
}
