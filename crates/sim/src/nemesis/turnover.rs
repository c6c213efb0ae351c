//! Transient mounts that come, work beside the others, and go in every way, often amid other faults.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::{NodeId, admin::SetStanding, map::Standing};
use futures::{
    FutureExt,
    future::{join, join_all},
};

use super::Nemesis;
use crate::{
    Violation,
    workload::{Program, Workload},
};

const FORGOTTEN_WITHIN: Duration = Duration::from_secs(60);

impl Nemesis {
    pub(super) async fn turnover(&self, workloads: &[Rc<dyn Workload>]) -> Result<(), Violation> {
        let programs = RefCell::new(Vec::new());
        let visit_until_over = async |_| {
            while !self.over.get() {
                let node = self.cluster.admit().await;
                for _ in 0..1 + self.below(2) {
                    let program = Program::new(&self.cluster, node, &self.pace);
                    let work = program.run(self.pick(workloads)).boxed_local();
                    programs
                        .borrow_mut()
                        .push(self.world.run_on(self.cluster.operator().host(), work));
                }
                self.wait(0..self.pick(&[300, 4000])).await;
                self.see_off(node).await;
            }
        };
        let visits = join_all((0..1 + self.below(3)).map(visit_until_over));
        let faults = async {
            if self.chance(0.7) {
                self.chaos().await;
            } else {
                self.wait(5000..15_000).await;
                self.mend_everything();
            }
            self.world.sleep(FORGOTTEN_WITHIN).await;
        };
        if let Either::Right(()) = race(visits, faults).await {
            return Err(Violation::new("forgetting", self.cluster.describe_trouble()));
        }
        // Those that have woken try their luck, and what they did must be in the history.
        self.pace.rush();
        let stop = self.wait(500..3000).map(|()| self.pace.stop());
        let ended =
            self.world.timeout(FORGOTTEN_WITHIN, join(stop, join_all(programs.take()))).await;
        ended.map(drop).ok_or_else(|| Violation::new("recovery", self.cluster.describe_trouble()))
    }

    /// Finishes once the mount has been forgotten. If it was only paused or cut off, it then runs on.
    async fn see_off(&self, node: NodeId) {
        self.pace.rush();
        self.wait(0..self.pick(&[2, 30])).await;
        let others = self.cluster.nodes();
        match self.below(6) {
            0 | 1 => {
                self.note("stop", node);
                self.cluster.mount(node).stop().await;
            }
            2 => self.note("kill", node).kill(node),
            3 => self.note("pause", node).pause(node),
            4 => self.note("cut off", node).partition(&[node], &others),
            _ => {}
        }
        self.wait(0..self.pick(&[1, 1000, 1000, 14_000])).await;
        self.note("remove", node);
        let _may_be_forgotten =
            self.cluster.ask(SetStanding { node, standing: Standing::Removed }).await;
        while !self.cluster.map().await.has_forgotten(node) {
            self.wait(100..300).await;
        }
        // The shards forget it at the next expiry, which may come before this or after.
        let (this, span) = (self.clone(), self.span());
        self.world.spawn(async move {
            this.world.timeout(span, this.ended.until(|| this.over.get())).await;
            this.note("wake", node).resume(node);
            this.world.heal_between(&[node], &others);
        });
    }
}
