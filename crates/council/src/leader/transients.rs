//! Admits transient mounts, and forgets those that have gone.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_consensus::NotLeader;
use baton_wire::{
    NodeId,
    map::Standing,
    transient::{Admit, FORGET_AFTER, NotAdmitted},
};

use super::{Answer, Leader};
use crate::state::Command;

const FORGET_EVERY: Duration = Duration::from_secs(1);

impl Leader {
    pub async fn admit(
        self: Rc<Self>,
        _: NodeId,
        Admit { endpoint, limits, nonce }: Admit,
    ) -> Answer<Result<NodeId, NotAdmitted>> {
        // A commit shows just as well that we lead.
        if self.council.state().answer_admit(nonce).is_some() {
            self.confirm().await?;
        }
        if self.council.state().answer_admit(nonce).is_none() {
            // The entry is written at the host's level, which may be a moment behind the map's.
            self.host().level().learn(self.council.state().map().level);
            self.commit_quietly(Command::Admit { endpoint, limits, nonce }).await?;
            // A store enforces them only once its map has them.
            if limits != Default::default() {
                self.hurry();
            }
        }
        self.council.state().answer_admit(nonce).ok_or(NotLeader)
    }

    /// Only time depends on the wait, so it is not logged, and a new leader begins it afresh.
    pub(super) async fn forget_the_departed(&self) {
        self.council.until(|state| state.map().transient_nodes().next().is_some()).await;
        // By node and latest incarnation, since a whole session can pass between two looks.
        let mut absent_since = BTreeMap::new();
        loop {
            self.host().sleep(FORGET_EVERY).await;
            let (now, mut due) = (self.host().now(), Vec::new());
            {
                let state = self.council.state();
                let (map, earlier) = (state.map(), std::mem::take(&mut absent_since));
                // One that a recovery has shut out can have no session, however long the operator takes.
                let is_absent = |node: &NodeId| state.may_forget(*node) && !map.is_held(*node);
                for node in map.transient_nodes().filter(is_absent) {
                    let key = (node, map.sessions.get(&node).map(|info| info.incarnation));
                    let since = earlier.get(&key).copied().unwrap_or(now);
                    absent_since.insert(key, since);
                    if map.nodes[&node].standing == Standing::Removed || now - since >= FORGET_AFTER
                    {
                        due.push(node);
                    }
                }
                self.leases.borrow_mut().forget(map);
                self.crash_loops.borrow_mut().forget(|node| map.has_forgotten(node));
            }
            if !due.is_empty() {
                let _ = self.commit_quietly(Command::Forget(due)).await;
            }
        }
    }
}
