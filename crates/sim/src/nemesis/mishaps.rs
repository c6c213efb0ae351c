//! Machines that boot late, or on the wrong disk.
//!
//! In each mishap more than two nodes are in trouble at some moment, but no more than two disks
//! lose anything. So the cluster may wait, and must lose nothing.

use std::time::Duration;

use baton_wire::{NodeId, admin::Safety};

use super::Nemesis;
use crate::{Violation, check::PROMISED};

impl Nemesis {
    pub(super) async fn mishap(&self) -> Result<(), Violation> {
        let (first, _) = self.aim().await;
        let nodes = self.storage_nodes_from(first);
        match self.below(7) {
            0 => self.boot_unmounted(&nodes[..self.pick(&[1, 2, 3, 3, 3])]).await,
            1 => self.boot_on_foreign_disks(&nodes).await?,
            2 => self.boot_old_while_two_are_away(&nodes).await,
            3 | 4 => self.boot_late_after_blackout(&nodes).await,
            5 => self.carry_on_after_blackout(&nodes).await?,
            _ => self.take_status_at_its_word(&nodes).await?,
        }
        self.mend_everything();
        self.wait(0..2000).await;
        Ok(())
    }

    /// Two nodes may lag beforehand, so that only one sound disk that is present has the last entries.
    pub(super) async fn blackouts_with_an_absentee(&self) -> Result<(), Violation> {
        let (first, _) = self.aim().await;
        let mut nodes = self.storage_nodes_from(first);
        for _ in 0..self.pick(&[1, 1, 2]) {
            self.rng.borrow_mut().shuffle(&mut nodes[1..]);
            let (old, laggards) = (nodes[0], &nodes[1..self.pick(&[1, 3, 3])]);
            let (present, absent) = nodes.split_at(nodes.len() - 1);
            self.note("isolate", laggards).isolate(laggards);
            self.wait(0..self.pick(&[1, 5000])).await;
            let copy = self.note("copy the disk of", old).snapshot(old);
            self.pace.rush();
            self.wait(0..self.pick(&[50, 300, 600, 2000])).await;
            // One that keeps its power comes back as the leader or candidate that it was.
            let struck = if self.chance(0.3) { present } else { &nodes };
            struck.iter().for_each(|node| self.note("power cut", node).power_cut(*node));
            self.world.heal();
            self.note("isolate", absent).isolate(absent);
            let is_old = self.chance(0.75) && self.may_injure(old);
            if is_old {
                self.note("roll back", old).roll_back(old, &copy);
            }
            self.boot_in_turn(present, self.pick(&[100, 5000])).await;
            // The council waits a minute, and then the shards do.
            self.world.sleep(Duration::from_secs(120)).await;
            match self.expect("recovery without one node", self.until_serving()).await {
                Ok(()) => _ = self.note("serving without", absent),
                // A disk that a stamp has found out is a second absent voter.
                Err(_) if is_old => {}
                Err(violation) => return Err(violation),
            }
            self.pace.rush();
            self.wait(0..3000).await;
            self.world.heal();
            if !self.world.is_running(absent[0]) {
                self.boot_in_turn(absent, 1).await;
            }
            self.wait(5000..10_000).await;
            let is_whole = self.cluster.until(|it| it.safety == Safety::Safe && it.steady);
            self.expect("rebuilding", is_whole).await?;
        }
        self.mend_everything();
        Ok(())
    }

    /// In any order, but with this one first if it stores.
    fn storage_nodes_from(&self, first: NodeId) -> Vec<NodeId> {
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| self.cluster.stores(*node));
        self.rng.borrow_mut().shuffle(&mut nodes);
        nodes.sort_by_key(|node| *node != first);
        nodes
    }

    async fn boot_unmounted(&self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| self.note("power cut", node).power_cut(*node));
        let disks: Vec<_> = nodes.iter().map(|node| self.world.snapshot(*node)).collect();
        for node in nodes {
            self.note("boot unmounted", node).wipe(*node);
            self.cluster.start(*node);
            self.wait(0..self.pick(&[1, 100, 3000])).await;
        }
        self.wait(0..6000).await;
        nodes.iter().for_each(|node| self.world.kill(*node));
        for (node, disk) in nodes.iter().zip(&disks) {
            self.note("mount the disk of", node).roll_back(*node, disk);
        }
        self.boot_in_turn(nodes, 1500).await;
    }

    /// Two nodes have each other's disks after a blackout, and nobody may wait for them.
    async fn boot_on_foreign_disks(&self, nodes: &[NodeId]) -> Result<(), Violation> {
        self.cut_all_power();
        let disks = [0, 1].map(|at| self.world.snapshot(nodes[at]));
        self.note("swap the disks of", &nodes[..2]);
        (0..2).for_each(|at| self.world.roll_back(nodes[at], &disks[1 - at]));
        self.boot_in_turn(nodes, 500).await;
        self.expect("recovery with two foreign disks", self.until_serving()).await?;
        self.wait(0..3000).await;
        (0..2).for_each(|at| self.world.roll_back(nodes[at], &disks[at]));
        Ok(())
    }

    async fn boot_old_while_two_are_away(&self, nodes: &[NodeId]) {
        let (old, away) = (nodes[0], &nodes[1..3]);
        away.iter().for_each(|node| self.note("kill", node).kill(*node));
        self.wait(0..5000).await;
        let copy = self.note("copy the disk of", old).snapshot(old);
        for _ in 0..4 {
            self.pace.rush();
            self.wait(0..3000).await;
        }
        self.cut_all_power();
        if self.may_injure(old) {
            self.note("roll back", old).roll_back(old, &copy);
        }
        let (early, late) = nodes.split_at(nodes.len() - 2);
        self.boot_in_turn(early, 100).await;
        self.wait(0..15_000).await;
        self.boot_in_turn(late, 5000).await;
    }

    /// One disk lacks its last moments. Another may too, or be empty.
    async fn boot_late_after_blackout(&self, nodes: &[NodeId]) {
        let copies = [0, 1].map(|at| self.world.snapshot(nodes[at]));
        self.wait(0..self.pick(&[5, 50, 600])).await;
        self.cut_all_power();
        for (&node, copy) in nodes.iter().zip(&copies).take(self.pick(&[1, 1, 2])) {
            match self.may_injure(node) && node != nodes[0] && self.chance(0.5) {
                true => self.note("wipe", node).wipe(node),
                false => self.note("roll back", node).roll_back(node, copy),
            }
        }
        let (early, late) = nodes.split_at(nodes.len() - self.pick(&[1, 2, 2]));
        self.boot_in_turn(early, 100).await;
        self.wait(0..15_000).await;
        self.boot_in_turn(late, 5000).await;
    }

    /// No disk is old, so going on without two nodes loses nothing. They return afterwards.
    async fn carry_on_after_blackout(&self, nodes: &[NodeId]) -> Result<(), Violation> {
        let (gone, rest) = nodes.split_at(self.pick(&[1, 2]));
        self.cut_all_power();
        self.boot_in_turn(rest, 500).await;
        self.note("carry on without", gone);
        self.expect("the override", self.cluster.carry_on(gone)).await?;
        self.expect("recovery after the override", self.until_serving()).await?;
        self.wait(0..5000).await;
        Ok(())
    }

    /// Loses two disks as soon as `status` says that any two nodes may fail.
    async fn take_status_at_its_word(&self, nodes: &[NodeId]) -> Result<(), Violation> {
        let mut victims = vec![nodes[0]];
        for _ in 0..2 {
            victims.iter().for_each(|node| self.note("wipe", node).wipe(*node));
            let noticed = self.cluster.until(|status| status.safety != Safety::Safe);
            self.expect("noticing a loss", noticed).await?;
            self.boot_in_turn(&victims, 100).await;
            let is_safe = async {
                while self.cluster.status().await.safety != Safety::Safe {
                    self.wait(0..10).await;
                }
            };
            self.expect("rebuilding", is_safe).await?;
            victims = nodes.to_vec();
            self.rng.borrow_mut().shuffle(&mut victims);
            victims.truncate(2);
        }
        victims.iter().for_each(|node| self.note("wipe", node).wipe(*node));
        Ok(())
    }

    async fn boot_in_turn(&self, nodes: &[NodeId], longest_gap: u64) {
        for node in nodes {
            self.note("start", node);
            self.cluster.start(*node);
            self.wait(0..longest_gap).await;
        }
    }

    async fn until_serving(&self) {
        self.cluster.until(|status| status.ready && status.safety <= Safety::AtRisk).await;
    }

    async fn expect(&self, what: &str, work: impl Future<Output = ()>) -> Result<(), Violation> {
        const LIMIT: Duration = PROMISED.saturating_mul(2);
        let outcome = self.world.timeout(LIMIT, work).await;
        outcome.ok_or_else(|| Violation::new("recovery", format!("{what} took over {LIMIT:?}")))
    }
}
