//! What operators do, and deaths that last long enough for a rebuild.

use std::time::Duration;

use baton_wire::{
    NodeId, SessionId,
    admin::{Evict, SetStanding},
    map::Standing,
};

use super::Nemesis;
use crate::check::Expectation;

const NODES_MAX: usize = 10;

impl Nemesis {
    /// The second death comes around the time that the first is being made good.
    pub(super) async fn churn(&self) -> Expectation {
        for _ in 0..self.below(3) {
            self.join(NodeId(0), NodeId(0));
        }
        self.wait(0..8000).await;
        let (first, second) = self.aim().await;
        if self.chance(0.5) {
            self.ask_standing(self.pick(&[first, second]), Standing::Draining);
            self.wait(0..3000).await;
        }
        self.fell(first);
        self.wait(self.pick(&[0..10_000, 60_000..66_000])).await;
        self.pace.rush();
        self.fell(second);
        let second_failure = Some(self.world.now());
        self.wait(5000..20_000).await;
        for node in [first, second].into_iter().filter(|_| self.chance(0.5)) {
            self.injured.borrow_mut().insert(node);
            self.note("wipe", node).wipe(node);
        }
        self.mend_everything();
        let limit = Duration::from_secs(20);
        Expectation { second_failure, ..Expectation::new(vec![first, second], limit, limit) }
    }

    pub(super) fn join(&self, _: NodeId, _: NodeId) {
        let count = self.cluster.nodes().len();
        if count < NODES_MAX {
            self.note("add a node", count);
            self.cluster.add(Some(format!("rack-{count}")));
        }
    }

    pub(super) fn set_aside(&self, node: NodeId, _: NodeId) {
        self.ask_standing(node, self.pick(&[Standing::Draining, Standing::Maintenance]));
        self.after(self.span(), move |this| this.ask_standing(node, Standing::Active));
    }

    /// The operator may think better of it at once.
    pub(super) fn drain(&self, node: NodeId, _: NodeId) {
        self.ask_standing(node, Standing::Draining);
        self.after(self.span(), move |this| this.ask_standing(node, Standing::Active));
    }

    pub(super) fn evict(&self, node: NodeId, _: NodeId) {
        let cluster = self.cluster.clone();
        self.note("evict", node);
        self.as_operator(async move {
            let incarnation = cluster.map().await.sessions.get(&node).map_or(0, |s| s.incarnation);
            let _may_be_denied =
                cluster.ask(Evict { session: SessionId { node, incarnation } }).await;
        });
    }

    fn ask_standing(&self, node: NodeId, standing: Standing) {
        let cluster = self.cluster.clone();
        self.note("set the standing of", (node, standing));
        self.as_operator(async move {
            let _may_be_denied = cluster.ask(SetStanding { node, standing }).await;
        });
    }

    /// The operator gives up when the faults end.
    pub(super) fn as_operator(&self, command: impl Future<Output = ()> + 'static) {
        let this = self.clone();
        self.world.spawn(async move {
            baton_host::race(this.ended.until(|| this.over.get()), command).await;
        });
    }
}
