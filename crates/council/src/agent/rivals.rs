//! Keeps seats that were declared lost from serving as a rival council.
//!
//! Three of them are still a majority of their own, and nothing on their disks tells of the recovery.
//! So every seat asks the other storage nodes: all of them before it helps to form a council, and from
//! then on those that its council does not hear from.

use std::{future::ready, rc::Rc, time::Duration};

use baton_wire::{Address, Call, Cast, Life, NodeId, Role};
use futures::future::join_all;

use super::{Agent, Forever, lives::UNHEARD_MAX, seeds};
use crate::{
    Error,
    recover::messages::{GetLife, Outlived},
};

/// How long a node has to answer. One that is dead must not keep the council from forming.
const PATIENCE: Duration = Duration::from_secs(2);
/// The first wait is short, since a node that is still starting drops the question.
const WAIT_FIRST: Duration = Duration::from_millis(50);
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Agent {
    pub(super) fn serve_dismissals(self: &Rc<Self>) {
        let agent = self.clone();
        self.rpc.serve(move |from, GetLife| {
            if agent.has_removed(from.node) {
                agent.dismiss(from);
            }
            ready(agent.life())
        });
        let agent = self.clone();
        self.rpc.listen(move |_, Outlived(life)| {
            if life > agent.life() {
                agent.fail(Error::Removed);
            }
        });
        self.rpc.restrict(GetLife::METHOD, &[Role::Council, Role::Admin]);
        self.rpc.restrict(Outlived::METHOD, &[Role::Council]);
    }

    pub(super) fn dismiss(&self, seat: Address) {
        self.rpc.cast(seat, &Outlived(self.life()));
    }

    /// If any node in reach knows of a later life, this waits until a recovery has included this one.
    pub(super) async fn wait_while_outlived(&self) {
        let nodes = self.introduce_logged_nodes();
        let mut latest = self.latest_life(&nodes).await;
        if latest > self.life() {
            tracing::warn!(
                "`baton recover` has begun to refound the council without this node, so its seat \
                 will not vote"
            );
        }
        while latest > self.life() {
            self.host().sleep(ASK_EVERY).await;
            latest = latest.max(self.latest_life(&nodes).await);
        }
    }

    /// Each seat asks for itself, or the next would lead whenever one had been dismissed.
    pub(super) async fn ask_the_silent(&self) -> Forever {
        let has_map = || self.changed.until(|| self.version() > 0);
        while self.host().timeout(UNHEARD_MAX, has_map()).await.is_err() {
            self.latest_life(&self.introduce_logged_nodes()).await;
        }
        let silent = || {
            let history = self.history.borrow();
            let nodes =
                history.map().nodes.iter().filter(|(_, it)| it.silent && it.is_storage_member());
            Vec::from_iter(nodes.map(|(node, _)| *node))
        };
        loop {
            self.changed.until(|| self.seat.borrow().is_some() && !silent().is_empty()).await;
            let next = self.host().now() + ASK_EVERY;
            join_all(silent().into_iter().map(|node| self.rpc.call(node, &GetLife, ASK_EVERY)))
                .await;
            self.host().sleep_until(next).await;
        }
    }

    /// Gives the storage nodes in the seat's log. Its addresses may be older than those known otherwise.
    fn introduce_logged_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.stored_seat().map(|(_, estate)| estate.map.nodes).unwrap_or_default();
        nodes.retain(|node, info| *node != self.host().node() && info.is_storage_member());
        let mut known = self.askers.borrow().clone();
        known.extend(self.seekers.borrow().keys());
        known.extend(seeds(&self.config, &self.identity.borrow().peers).iter().map(|seed| seed.0));
        for (node, info) in nodes.iter().filter(|(node, _)| !known.contains(node)) {
            self.host().introduce(*node, &info.endpoint);
        }
        nodes.into_keys().collect()
    }

    async fn latest_life(&self, nodes: &[NodeId]) -> Life {
        let insist = async |node| {
            let mut wait = WAIT_FIRST;
            loop {
                let next = self.host().now() + wait;
                if let Ok(life) = self.rpc.call(node, &GetLife, wait).await {
                    return life;
                }
                self.host().sleep_until(next).await;
                wait *= 2;
            }
        };
        let lives = join_all(nodes.iter().map(|node| self.host().timeout(PATIENCE, insist(*node))));
        lives.await.into_iter().flatten().max().unwrap_or_default()
    }
}
