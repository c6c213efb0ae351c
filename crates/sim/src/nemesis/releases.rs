//! A cluster goes over to a release of the next level, or back.
//!
//! The two have the same types. But the old one refuses all that is marked with the new level, so it
//! stops or is cut off if the new one writes any such thing too soon.

use std::time::Duration;

use baton_wire::{Level, NodeId, admin::FinishUpgrade};
use futures::future::join;

use super::{Nemesis, chaos::Fault, upgrade::MISHAPS};
use crate::{Violation, check::Expectation};

const OLD: Level = Level::NEWEST;
const NEW: Level = Level(OLD.0 + 1);
/// From when every node runs the new release, with no fault left.
const FINISH_LIMIT: Duration = Duration::from_secs(30);

impl Nemesis {
    pub(super) async fn new_release(&self) -> Result<Option<Expectation>, Violation> {
        match self.below(4) {
            0 => self.there_back_and_there().await.map(Some),
            1 => self.undo_among_faults().await.map(|()| None),
            _ => self.finish_among_faults().await.map(|()| None),
        }
    }

    /// Whether a role has stopped only because the cluster has left its release behind.
    pub(super) fn is_refusal(&self, node: NodeId, cause: &str) -> bool {
        self.outdated.borrow().contains(&node) && cause.contains(&format!("format {NEW}, and"))
    }

    async fn there_back_and_there(&self) -> Result<Expectation, Violation> {
        for release in [NEW, OLD, NEW] {
            self.roll(release).await;
        }
        self.finish().await?;
        self.roll(NEW).await;
        self.expect_no_harm().await
    }

    /// The old release is left to read everything back.
    async fn undo_among_faults(&self) -> Result<(), Violation> {
        let laggard = self.pick(&self.cluster.nodes());
        let laggard = if self.cluster.stores(laggard) { laggard } else { NodeId(0) };
        let release = |node| if node == laggard { OLD } else { self.pick(&[OLD, NEW, NEW]) };
        join(self.change_among_faults(release), self.try_to_finish()).await;
        self.cluster.nodes().into_iter().for_each(|node| self.restart_with(node, OLD));
        match self.cluster.map().await.level {
            OLD => Ok(()),
            _ => Err(Violation::new("upgrade", format!("it finished without node {laggard}"))),
        }
    }

    async fn finish_among_faults(&self) -> Result<(), Violation> {
        self.roll(NEW).await;
        let goes_back = self.pick(&[0.0, 0.1, 0.5]);
        let release = |node| match self.chance(goes_back) {
            true => {
                self.outdated.borrow_mut().insert(node);
                OLD
            }
            false => NEW,
        };
        join(self.change_among_faults(release), self.try_to_finish()).await;
        self.outdated.borrow().iter().for_each(|node| self.restart_with(*node, NEW));
        self.finish().await?;
        match self.cluster.map().await.nodes.iter().find(|(_, info)| info.first_serial > 0) {
            Some((node, _)) => {
                Err(Violation::new("upgrade", format!("node {node} gave up its disk")))
            }
            None => Ok(()),
        }
    }

    async fn roll(&self, release: Level) {
        let mut nodes = self.cluster.nodes();
        self.rng.borrow_mut().shuffle(&mut nodes);
        for node in nodes {
            self.note("install", (node, release)).install(node, release);
            // A reload is called off if a call waits for a lock for too long.
            loop {
                self.aim().await;
                self.cluster.reload(node, self.duration(0..50)).await;
                self.wait(200..1000).await;
                if self.cluster.map().await.nodes[&node].level == release {
                    break;
                }
            }
        }
    }

    async fn change_among_faults(&self, release: impl Fn(NodeId) -> Level) {
        let power: Fault = self.pick(&[Nemesis::power_cut_mid_write, Nemesis::power_cut_many]);
        let faults: [Fault; 5] =
            [Nemesis::reload, Nemesis::reload, self.pick(&MISHAPS), self.pick(&MISHAPS), power];
        let end = self.world.now() + self.duration(3000..15_000);
        while self.world.now() < end {
            let (a, b) = self.aim().await;
            let release = release(a);
            self.note("install", (a, release)).install(a, release);
            self.pick(&faults)(self, a, b);
            self.wait(0..self.pick(&[10, 1500])).await;
        }
        self.end_restarts().await;
    }

    async fn try_to_finish(&self) {
        self.wait(0..self.pick(&[100, 3000, 10_000])).await;
        let asking = self.cluster.ask(FinishUpgrade(NEW));
        let answer = self.world.timeout(Duration::from_secs(5), asking).await;
        self.note("tried to finish", answer);
    }

    async fn finish(&self) -> Result<(), Violation> {
        let finishing = async {
            self.aim().await;
            while self.cluster.ask(FinishUpgrade(NEW)).await.is_err() {
                self.wait(100..100).await;
            }
        };
        let finished = self.world.timeout(FINISH_LIMIT, finishing).await;
        finished.ok_or_else(|| Violation::new("upgrade", self.cluster.describe_trouble()))
    }

    fn restart_with(&self, node: NodeId, release: Level) {
        self.note("restart with", (node, release)).install(node, release);
        self.cluster.restart(node);
    }
}
