//! Daemons that hand their sessions over or end them, alone or among other faults.

use std::time::Duration;

use baton_wire::NodeId;

use super::{Nemesis, chaos::Fault};
use crate::{
    Violation,
    check::{Expectation, PROMISED},
};

/// Each of these can meet a handover half way, or a successor that knows nothing of it.
pub(super) const MISHAPS: [Fault; 7] = [
    Nemesis::kill,
    Nemesis::isolate,
    Nemesis::deafen_or_mute,
    Nemesis::depose,
    Nemesis::snare,
    Nemesis::storm,
    Nemesis::stop,
];

impl Nemesis {
    /// No call may fail, on any node, and no session may end.
    pub(super) async fn rolling_upgrade(&self) -> Result<Expectation, Violation> {
        for _ in 0..3 + self.below(8) {
            let (node, _) = self.aim().await;
            self.note("reload", node);
            self.cluster.reload(node, self.duration(0..self.pick(&[50, 3000]))).await;
            self.wait(0..1500).await;
        }
        self.expect_no_harm().await
    }

    pub(super) async fn expect_no_harm(&self) -> Result<Expectation, Violation> {
        match self.cluster.has_any_session_expired().await {
            false => Ok(Expectation::new(Vec::new(), PROMISED, PROMISED)),
            true => Err(Violation::new("healthy leases", "a session did not survive its handover")),
        }
    }

    pub(super) async fn troubled_upgrade(&self) {
        let faults: [Fault; 4] =
            [Nemesis::reload, Nemesis::reload, self.pick(&MISHAPS), self.pick(&MISHAPS)];
        let end = self.world.now() + self.duration(3000..15_000);
        while self.world.now() < end {
            let (a, b) = self.aim().await;
            self.pick(&faults)(self, a, b);
            self.wait(0..self.pick(&[10, 1500])).await;
        }
        self.end_restarts().await;
    }

    pub(super) async fn end_restarts(&self) {
        self.mend_everything();
        while self.restarts.get() > 0 {
            self.wait(50..50).await;
        }
        self.wait(0..2000).await;
    }

    /// The gap may outlast the lease.
    pub(super) fn reload(&self, node: NodeId, _: NodeId) {
        let gap = self.span();
        self.occupy("reload", node, async move |this| this.cluster.reload(node, gap).await);
    }

    fn stop(&self, node: NodeId, _: NodeId) {
        self.occupy("stop", node, async move |this| {
            this.cluster.resign(node).await;
            this.cluster.mount(node).stop().await;
            this.world.sleep(this.span().min(Duration::from_secs(4))).await;
        });
    }

    /// Keeps other faults off the node during the work, and sees that it runs afterwards.
    fn occupy(&self, fault: &str, node: NodeId, work: impl AsyncFnOnce(Self) + 'static) {
        if self.seized.borrow_mut().insert(node) {
            let this = self.clone();
            self.restarts.update(|restarts| restarts + 1);
            self.note(fault, node).spawn(async move {
                work(this.clone()).await;
                this.seized.borrow_mut().remove(&node);
                this.revive(node);
                this.restarts.update(|restarts| restarts - 1);
            });
        }
    }
}
