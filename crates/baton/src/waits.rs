//! The long waits of all mounts, for `baton status` and `baton explain`.

use std::time::Duration;

use baton_wire::{
    Ino, Level, NodeId,
    activity::{GetWaits, Wait},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::admin::Admin;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default, Serialize, Deserialize)]
pub struct Waits {
    /// Causes come before their effects.
    pub long: Vec<(NodeId, Wait)>,
    pub unanswered: Vec<NodeId>,
}

impl Waits {
    /// With an inode, only those that may concern it.
    pub async fn gather(
        admin: &Admin,
        level: Level,
        mounts: impl Iterator<Item = NodeId>,
        ino: Option<Ino>,
    ) -> Self {
        let mut waits = Self::default();
        if level < GetWaits::LEVEL {
            return waits;
        }
        let ask = async |node| (node, admin.rpc.call(node, &GetWaits { ino }, PATIENCE).await);
        for (node, reply) in join_all(mounts.map(ask)).await {
            match reply {
                Ok(long) => waits.long.extend(long.into_iter().map(|wait| (node, wait))),
                Err(_) => waits.unanswered.push(node),
            }
        }
        waits.long.sort_by_key(|(_, wait)| wait.rank());
        waits.long.truncate(GetWaits::LISTED_MAX);
        waits
    }
}

pub fn describe((node, wait): &(NodeId, Wait)) -> String {
    match wait.cause.culprit() {
        Some(_) => format!("Node {node} {wait}. See that the thread gets some CPU."),
        None => format!("Node {node} {wait}."),
    }
}
