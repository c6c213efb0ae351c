//! Holders that are away until they have been replaced, while the copies that are left rot.
//!
//! An operator may drain them or write them off meanwhile. They all return with their own disks, on
//! which nothing has been harmed. So calls may fail, and nothing may be lost.

use std::time::Duration;

use baton_wire::{
    NodeId,
    admin::{SetStanding, WriteOff, WriteOffDisks},
    map::Standing,
};

use super::Nemesis;
use crate::Violation;

const HEALING: Duration = Duration::from_secs(120);

impl Nemesis {
    pub(super) async fn absence(&self) -> Result<(), Violation> {
        for _ in 0..4 {
            self.pace.rush();
            self.wait(0..1000).await;
        }
        let (first, _) = self.aim().await;
        let [left, away @ ..] = self.trio_around(first).await;
        if self.chance(0.3) {
            self.stay_unmounted(left, away).await;
        } else {
            self.stay_away(left, away).await;
        }
        let healed = self.cluster.heal_and_check(HEALING).await;
        healed.map(drop).map_err(|complaint| Violation::new("repair", complaint))
    }

    async fn stay_away(&self, left: NodeId, away: [NodeId; 2]) {
        away.into_iter().for_each(|node| self.fell(node));
        if self.chance(0.3) {
            self.note("drain", away[0]);
            let _ =
                self.cluster.ask(SetStanding { node: away[0], standing: Standing::Draining }).await;
        }
        self.wait(0..self.pick(&[2000, 30_000, 70_000])).await;
        self.rot_chunks(left);
        // Longer than the checker of removals excuses a disk that has been harmed.
        self.wait(45_000..70_000).await;
        self.perhaps_write_off().await;
        self.mend_everything();
        if self.cluster.map().await.nodes[&away[0]].standing == Standing::Draining {
            self.wait(0..15_000).await;
            let _ =
                self.cluster.ask(SetStanding { node: away[0], standing: Standing::Active }).await;
        }
    }

    /// The rot comes first, so that no chunk has its only good copies in the directories that stand in.
    async fn stay_unmounted(&self, left: NodeId, away: [NodeId; 2]) {
        away.into_iter().for_each(|node| self.note("power cut", node).power_cut(node));
        let disks = away.map(|node| self.world.snapshot(node));
        self.rot_chunks(left);
        for node in away {
            self.wait(0..self.pick(&[1, 3000, 20_000])).await;
            self.note("boot unmounted", node).wipe(node);
            self.cluster.start(node);
        }
        self.wait(0..70_000).await;
        self.perhaps_write_off().await;
        for (node, disk) in away.into_iter().zip(&disks) {
            self.note("mount the disk of", node).roll_back(node, disk);
        }
        self.mend_everything();
    }

    async fn perhaps_write_off(&self) {
        if self.chance(0.5) {
            let status = self.cluster.status().await;
            self.note("write off", (&status.needed_disks, &status.stranded_trios));
            self.cluster.ask(WriteOffDisks { nodes: status.needed_disks }).await;
            self.cluster.ask(WriteOff { trios: status.stranded_trios }).await;
            self.wait(0..10_000).await;
        }
    }
}
