//! Staying for the nodes that are being stopped together with this one.
//!
//! A node with nothing to save is done at once. If it left then, so would a majority, and the others could not
//! save the writes that they have accepted. Only mounts are waited for, and no mount waits for this, so there is no circle.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Time;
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
    // Before the first of the others leaves.
    let Some(mounts) = live_mounts(admin).await.filter(|it| !it.is_empty()) else { return };
    host.sleep_until(began + SPREAD).await;
    // A mount that does not answer may be short of CPU, or between two daemons. Its lease is its limit.
    let mut awaited = BTreeMap::from_iter(mounts.into_iter().map(|node| (node, began + LEASE)));
    loop {
        let ask = async |&node| (node, admin.rpc.call(node, &IsStopping, ANSWER_LIMIT).await);
        let answers = join_all(awaited.keys().map(ask)).await;
        for (node, answer) in &answers {
            match answer {
                Ok(true) => _ = awaited.insert(*node, host.now() + LEASE),
                Err(_) if host.now() < awaited[node] => {}
                _ => _ = awaited.remove(node),
            }
        }
        if awaited.is_empty() {
            return;
        }
        baton_fuse::ask_for_time();
        host.sleep(ASK_EVERY).await;
        match live_mounts(admin).await {
            Some(mounts) => awaited.retain(|node, _| mounts.contains(node)),
            None if answers.iter().any(|(_, answer)| matches!(answer, Ok(true))) => {}
            None => return,
        }
    }
}

async fn live_mounts(admin: &Admin) -> Option<Vec<NodeId>> {
    let host = admin.rpc.host();
    let map = host.timeout(MAP_LIMIT, admin.council.call(&GetMap)).await.ok()?;
    admin.council.learn(&map);
    let live = map.sessions.iter().filter(|(_, it)| it.incarnation > it.expired_through);
    Some(live.map(|(node, _)| *node).filter(|node| *node != host.node()).collect())
}
