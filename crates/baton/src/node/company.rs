//! Staying for the nodes that are being stopped together with this one.
//!
//! A node with nothing to save is done at once. If it left then, so would a majority, and the others could not
//! save the writes that they have accepted. Only mounts are waited for, and no mount waits for this, so there is no circle.

use std::time::Duration;

use baton_host::Time;
use baton_rpc::{CallError, Rpc};
use baton_wire::{NodeId, activity::IsStopping, admin::GetMap, timing::LEASE};
use futures::future::join_all;

use crate::admin::Admin;

/// Signals that are sent together arrive within this time of each other.
const SPREAD: Duration = Duration::from_secs(1);
/// Enough for an election. With no council, nobody can save anything.
const MAP_LIMIT: Duration = Duration::from_secs(3);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Call it once this node's own mount has ended. `began` is when the node was told to stop.
pub async fn await_stopping_mounts(admin: &Admin, began: Time) {
    let host = admin.rpc.host();
    if host.level().get() < IsStopping::LEVEL {
        return;
    }
    // Before the first of the others leaves.
    let Some(mounts) = live_mounts(admin).await.filter(|it| !it.is_empty()) else { return };
    host.sleep_until(began + SPREAD).await;
    let mut awaited = Vec::from_iter(mounts.into_iter().map(|node| (node, None)));
    loop {
        let answers = join_all(awaited.into_iter().map(|it| ask(&admin.rpc, it))).await;
        awaited = answers.into_iter().flatten().collect();
        if awaited.is_empty() {
            return;
        }
        host.sleep(ASK_EVERY).await;
        let Some(mounts) = live_mounts(admin).await else { continue };
        awaited.retain(|(node, _)| mounts.contains(node));
    }
}

async fn live_mounts(admin: &Admin) -> Option<Vec<NodeId>> {
    let host = admin.rpc.host();
    let map = host.timeout(MAP_LIMIT, admin.council.call(&GetMap)).await.ok()?;
    admin.council.learn(&map);
    let live = map.sessions.iter().filter(|(_, it)| it.incarnation > it.expired_through);
    Some(live.map(|(node, _)| *node).filter(|node| *node != host.node()).collect())
}

/// A mount, and when it last said that it was stopping.
type Awaited = (NodeId, Option<Time>);

/// `None` if it need not be waited for. One that falls silent may only be short of CPU.
async fn ask(rpc: &Rpc, (node, said_at): Awaited) -> Option<Awaited> {
    let answer = rpc.call(node, &IsStopping, ANSWER_LIMIT).await;
    let now = rpc.host().now();
    let said_at = match answer {
        Ok(true) => now,
        Err(CallError::TimedOut) => said_at.filter(|at| now - *at < LEASE)?,
        _ => return None,
    };
    Some((node, Some(said_at)))
}
