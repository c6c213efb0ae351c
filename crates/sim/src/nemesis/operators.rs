//! An operator who does what `status` advises and whatever else is allowed, beside further failures.
//!
//! Any number of nodes may be away, but no more than two disks are lost between two times that `status`
//! says that any two nodes may fail. Often it is taken at its word at once. So nothing may be lost.

use std::{collections::BTreeSet, time::Duration};

use baton_fsck::{Options, Problem};
use baton_wire::{
    Call, NodeId,
    admin::{GetAwaited, Safety, SetStanding, Status, WriteOff, WriteOffDisks},
    council::Led,
    map::Standing,
};
use futures::future::join_all;

use super::Nemesis;
use crate::{Violation, check::PROMISED};

const TOLERATED: usize = 2;
/// How long the operator waits for a command.
const PATIENCE: Duration = Duration::from_secs(5);
const HEALING: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
enum Move {
    TakeDown,
    BringBack,
    Blackout,
    BlackoutWithOldDisk,
    LoseDisk,
    FollowAdvice,
    Drain,
    Maintain,
    Reinstate,
    Reload,
    Add,
    OutwaitReplacement,
    TrustStatus,
}

const MOVES: [Move; 13] = [
    Move::TakeDown,
    Move::TakeDown,
    Move::Blackout,
    Move::Blackout,
    Move::BlackoutWithOldDisk,
    Move::BlackoutWithOldDisk,
    Move::LoseDisk,
    Move::Drain,
    Move::Maintain,
    Move::Reinstate,
    Move::Reload,
    Move::Add,
    Move::OutwaitReplacement,
];

struct Shift<'a> {
    nemesis: &'a Nemesis,
    /// Later nodes run no programs, so they may leave for good.
    first_newcomer: NodeId,
    away: BTreeSet<NodeId>,
    /// The disks that have been lost since the status was last safe.
    lost: BTreeSet<NodeId>,
    /// The nodes that were away at a write-off. The status says nothing of their data until they return.
    written_off: BTreeSet<NodeId>,
    /// One of the lost disks is an old copy. `carry-on` warns that it may then lose data.
    has_old_disk: bool,
    /// Those that `carry-on` has been run for, until they have returned.
    left_out: BTreeSet<NodeId>,
}

impl Nemesis {
    pub(super) async fn operation(&self) -> Result<(), Violation> {
        let first_newcomer = NodeId(self.cluster.nodes().len() as u32);
        let (away, lost, written_off, has_old_disk, left_out) = Default::default();
        let mut shift = Shift {
            nemesis: self,
            first_newcomer,
            away,
            lost,
            written_off,
            has_old_disk,
            left_out,
        };
        let mut moves =
            vec![Move::FollowAdvice, Move::LoseDisk, Move::BringBack, Move::TrustStatus];
        moves.extend((0..2 + self.below(4)).map(|_| self.pick(&MOVES)));
        for _ in 0..6 + self.below(10) {
            shift.make(self.pick(&moves)).await?;
            if self.chance(0.3) {
                shift.follow_advice().await;
            }
            self.wait(0..self.pick(&[10, 500, 4000])).await;
        }
        self.mend_everything();
        let healed = async {
            for node in shift.stores() {
                let _ = self.cluster.ask(SetStanding { node, standing: Standing::Active }).await;
            }
            self.cluster.until(|status| status.ready && status.safety == Safety::Safe).await;
        };
        if self.world.timeout(HEALING, healed).await.is_none() {
            return Err(Violation::new("repair", format!("{:?}", shift.status().await)));
        }
        Ok(())
    }
}

impl Shift<'_> {
    async fn make(&mut self, step: Move) -> Result<(), Violation> {
        let nemesis = self.nemesis;
        let (aimed, _) = nemesis.aim().await;
        let node = if nemesis.cluster.stores(aimed) { aimed } else { nemesis.pick(&self.stores()) };
        match step {
            Move::TakeDown => self.take_down(node),
            Move::BringBack => self.bring_back().await,
            Move::Blackout => self.blackout().await,
            Move::BlackoutWithOldDisk => self.blackout_with_old_disk(node).await,
            Move::LoseDisk => self.lose_disk(node),
            Move::FollowAdvice => self.follow_advice().await,
            Move::Drain => self.drain(node).await,
            Move::Maintain => {
                if self.set_standing(node, Standing::Maintenance).await && nemesis.chance(0.7) {
                    self.take_down(node);
                }
            }
            Move::Reinstate => _ = self.set_standing(node, Standing::Active).await,
            Move::Reload => self.reload(node).await,
            Move::Add => nemesis.join(node, node),
            Move::OutwaitReplacement => nemesis.wait(58_000..68_000).await,
            Move::TrustStatus => return self.trust_status().await,
        }
        Ok(())
    }

    fn take_down(&mut self, node: NodeId) {
        if self.away.insert(node) {
            self.nemesis.fell(node);
        }
    }

    async fn bring_back(&mut self) {
        let (nemesis, share) = (self.nemesis, self.nemesis.pick(&[0.5, 1.0]));
        for node in self.away.clone().into_iter().filter(|_| nemesis.chance(share)) {
            self.away.remove(&node);
            nemesis.world.heal();
            nemesis.note("bring back", node).resume(node);
            nemesis.revive(node);
            // The healing has also ended the isolation of those that are to stay away.
            self.away.iter().for_each(|other| nemesis.world.isolate(&[*other]));
            nemesis.wait(0..nemesis.pick(&[1, 1500])).await;
        }
    }

    /// Up to two more machines do not boot.
    async fn blackout(&mut self) {
        let nemesis = self.nemesis;
        nemesis.cut_all_power();
        for _ in 0..nemesis.pick(&[0, 1, 2, 2]) {
            self.away.insert(nemesis.pick(&self.stores()));
        }
        for node in nemesis.cluster.nodes().into_iter().filter(|it| !self.away.contains(it)) {
            nemesis.revive(node);
            nemesis.wait(0..200).await;
        }
        nemesis.wait(0..4000).await;
    }

    async fn blackout_with_old_disk(&mut self, node: NodeId) {
        let (nemesis, copy) = (self.nemesis, self.nemesis.world.snapshot(node));
        nemesis.wait(0..nemesis.pick(&[50, 600, 5000])).await;
        if self.may_lose(node) && self.left_out.is_empty() {
            self.lost.insert(node);
            self.has_old_disk = true;
            nemesis.note("roll back", node).roll_back(node, &copy);
        }
        self.blackout().await;
    }

    /// What was written off may be on one disk only.
    fn may_lose(&self, node: NodeId) -> bool {
        self.written_off.is_empty() && (self.lost.len() < TOLERATED || self.lost.contains(&node))
    }

    fn lose_disk(&mut self, node: NodeId) {
        if self.may_lose(node) {
            self.wipe(node);
            if !self.away.contains(&node) && self.nemesis.chance(0.5) {
                self.nemesis.revive(node);
            } else {
                self.away.insert(node);
            }
        }
    }

    fn wipe(&mut self, node: NodeId) {
        self.lost.insert(node);
        self.nemesis.note("wipe", node).wipe(node);
    }

    /// Takes the most drastic course that `status` names, though the absent nodes will return.
    async fn follow_advice(&mut self) {
        let (nemesis, status) = (self.nemesis, self.status().await);
        let mut awaited = match &status {
            Some(status) => BTreeSet::from_iter(status.awaited.iter().copied()),
            None => self.ask_seats_whom_they_await().await,
        };
        awaited.retain(|node| self.away.contains(node));
        if !awaited.is_empty() && !self.has_old_disk {
            self.left_out.extend(&awaited);
            let without = Vec::from_iter(awaited);
            let order = nemesis.cluster.try_carry_on(&without);
            nemesis.note("carry on without", &without).timeout(PATIENCE, order).await;
        }
        let Some(Status { needed_disks: nodes, stranded_trios: trios, .. }) = status else {
            return;
        };
        if (!nodes.is_empty() || !trios.is_empty()) && nemesis.chance(0.5) {
            nemesis.note("write off", (&nodes, &trios));
            self.written_off.extend(&self.away);
            self.ask(WriteOffDisks { nodes }).await;
            self.ask(WriteOff { trios }).await;
        }
    }

    async fn ask_seats_whom_they_await(&self) -> BTreeSet<NodeId> {
        let operator = self.nemesis.cluster.operator();
        let ask = |node| operator.call(node, &GetAwaited, PATIENCE / 5);
        let answers = join_all(self.stores().into_iter().map(ask)).await;
        answers.into_iter().flatten().flat_map(|answer| answer.nodes).collect()
    }

    /// Like `baton drain`, but the operator may be called away before it has ended.
    async fn drain(&mut self, aimed: NodeId) {
        let (nemesis, mut newcomers) = (self.nemesis, self.stores());
        newcomers.retain(|node| *node >= self.first_newcomer);
        let node = if newcomers.is_empty() { aimed } else { nemesis.pick(&newcomers) };
        if !self.set_standing(node, Standing::Draining).await || node < self.first_newcomer {
            return;
        }
        let is_empty = |status: &Status| {
            let mut rows = status.nodes.iter();
            rows.any(|row| row.node == node && row.is_drained() && !row.may_have_last_copies)
        };
        let emptied = nemesis.cluster.until(is_empty);
        if nemesis.world.timeout(nemesis.duration(0..40_000), emptied).await.is_some() {
            // The machine is thrown away, whether or not the council can be told at once.
            nemesis.note("remove", node).power_cut(node);
            nemesis.cluster.retire(node);
            self.away.remove(&node);
            self.written_off.remove(&node);
            let cluster = nemesis.cluster.clone();
            nemesis.world.spawn(async move {
                let _ = cluster.ask(SetStanding { node, standing: Standing::Removed }).await;
            });
        }
    }

    async fn reload(&self, node: NodeId) {
        let Some(status) = self.status().await.filter(|status| status.ready) else { return };
        let is_refused = status.nodes.iter().any(|row| row.node == node && row.restart_would_wait);
        if !is_refused && !self.away.contains(&node) {
            self.nemesis.note("reload", node);
            self.nemesis.cluster.reload(node, self.nemesis.duration(0..500)).await;
            self.nemesis.revive(node);
        }
    }

    /// As soon as the status says that any two nodes may fail, two do, with their disks. Whoever is
    /// away stays away, and all must go on working.
    async fn trust_status(&mut self) -> Result<(), Violation> {
        let nemesis = self.nemesis;
        let limit = nemesis.duration(0..nemesis.pick(&[3000, 30_000]));
        let Some(status) = nemesis.world.timeout(limit, self.until_safe()).await else {
            return Ok(());
        };
        let is_silent =
            |node: &NodeId| status.nodes.iter().any(|it| it.node == *node && it.info.silent);
        self.lost.clear();
        self.has_old_disk = false;
        self.written_off.retain(is_silent);
        self.left_out.retain(is_silent);
        if !self.written_off.is_empty() || nemesis.chance(0.2) {
            return Ok(());
        }
        let mut victims = self.stores();
        victims.retain(|node| !self.away.contains(node));
        nemesis.rng.borrow_mut().shuffle(&mut victims);
        for &node in victims.iter().take(TOLERATED) {
            self.wipe(node);
            self.away.insert(node);
        }
        let broken =
            |what| Violation::new("true status", format!("without {:?}, {what}", self.lost));
        let has_noticed = |status: &Status| {
            status.nodes.iter().all(|row| row.info.silent || !self.lost.contains(&row.node))
        };
        let is_serving = |it: &Status| has_noticed(it) && it.ready && it.safety <= Safety::AtRisk;
        if nemesis.world.timeout(PROMISED, nemesis.cluster.until(is_serving)).await.is_none() {
            return Err(broken(format!("the cluster does not serve: {:?}", self.status().await)));
        }
        let report = nemesis.cluster.fsck(&Options { quick: true, ..Options::default() }).await;
        let is_loss = |problem: &Problem| {
            matches!(problem, Problem::LostData { .. } | Problem::UnreachableData { .. })
        };
        match report.map(|report| report.problems.into_iter().find(is_loss)) {
            Ok(None) => Ok(()),
            outcome => Err(broken(format!("fsck gives {outcome:?}"))),
        }
    }

    async fn until_safe(&self) -> Status {
        loop {
            let status = self.nemesis.cluster.confirmed_status().await;
            if status.safety == Safety::Safe {
                return status;
            }
            self.nemesis.wait(0..50).await;
        }
    }

    /// Whether the council has agreed.
    async fn set_standing(&self, node: NodeId, standing: Standing) -> bool {
        self.nemesis.note("set the standing of", (node, standing));
        self.ask(SetStanding { node, standing }).await == Some(Ok(()))
    }

    async fn status(&self) -> Option<Status> {
        self.nemesis.world.timeout(PATIENCE, self.nemesis.cluster.status()).await
    }

    async fn ask<C: Call<Reply = Led<T>>, T>(&self, request: C) -> Option<T> {
        self.nemesis.world.timeout(PATIENCE, self.nemesis.cluster.ask(request)).await
    }

    fn stores(&self) -> Vec<NodeId> {
        let cluster = &self.nemesis.cluster;
        cluster.nodes().into_iter().filter(|node| cluster.stores(*node)).collect()
    }
}
