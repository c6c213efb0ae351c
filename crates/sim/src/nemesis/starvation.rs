//! Daemons that are starved for long enough to be set aside, while other faults strike, and while
//! an operator takes nodes for dead that may only be out of touch.

use std::time::Duration;

use baton_wire::{NodeId, admin::DeclareDead};

use super::{
    Nemesis,
    chaos::{FAULTS, Fault},
};

impl Nemesis {
    pub(super) async fn starvation(&self) {
        let faults: Vec<Fault> = (0..self.below(4)).map(|_| self.pick(&FAULTS)).collect();
        for _ in 0..2 {
            let (victim, _) = self.aim().await;
            // Some end before their node is set aside, and some in time for it to return.
            self.starve(victim, self.duration(self.pick(&[1000..4000, 4000..8000, 8000..25_000])));
            for _ in 0..8 {
                self.wait(500..3500).await;
                let (a, b) = self.aim().await;
                if !faults.is_empty() && self.chance(0.4) {
                    let a = if b == victim { a } else { self.pick(&[a, victim]) };
                    self.pick(&faults)(self, a, b);
                    if self.chance(0.3) {
                        self.declare_dead(a);
                    }
                }
            }
        }
        self.mend_everything();
        self.wait(0..2000).await;
    }

    fn declare_dead(&self, node: NodeId) {
        let this = self.clone();
        self.as_operator(async move {
            this.wait(1000..3000).await;
            this.note("declare dead", node);
            let _may_be_denied = this.cluster.ask(DeclareDead { node }).await;
        });
    }

    /// It leaves the node alone while another fault has it.
    fn starve(&self, node: NodeId, lasting: Duration) {
        let (this, end) = (self.clone(), self.note("starve", node).now() + lasting);
        if self.chance(0.5) && self.world.is_running(node) {
            self.cluster.mount(node).keep_pages();
        }
        let stop = self.pick(&[40..60, 100..200, 200..700]);
        self.world.spawn(async move {
            while this.world.now() < end && !this.over.get() {
                if this.seized.borrow_mut().insert(node) {
                    this.world.pause(node);
                    this.wait(stop.clone()).await;
                    this.world.resume(node);
                    this.seized.borrow_mut().remove(&node);
                }
                this.wait(1..10).await;
            }
        });
    }
}
