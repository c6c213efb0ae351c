//! Three or more disks are destroyed while other nodes lag, and an operator recovers amid restarts.

mod gauges;

use std::{convert::Infallible, fmt::Debug, time::Duration};

use baton_council::recover::Refused;
use baton_fsck::Problem;
use baton_host::{Either, race};
use baton_wire::{
    Errno, NodeId,
    admin::SetStanding,
    fs::Attr,
    map::{ClusterMap, Standing, VOTERS},
    snapshot::DropSnapshot,
};
use futures::future::try_join_all;
use gauges::Gauge;

use super::Nemesis;
use crate::Violation;

const GAUGES: u8 = 10;
const SNAPSHOT: &str = "before";
const LIMIT: Duration = Duration::from_secs(30 * 60);
/// How often an operator who is left in peace may be told to run the command again.
const RUNS_MAX: usize = 4;

/// What was so when the disks were destroyed.
struct Loss {
    nodes: Vec<NodeId>,
    dues: Vec<Due>,
    snapshot: u64,
    /// Some survivor was in touch to the end.
    has_witness: bool,
    drained: NodeId,
}

/// What must be left of one gauge.
struct Due {
    /// Its least size, unless its shard may have no replica left.
    floor: Option<u64>,
    /// What the snapshot has shown of it.
    frozen: Attr,
    /// A replica that did not lag is left.
    is_current: bool,
}

fn failure(cause: impl Debug) -> Violation {
    Violation::new("finishing a recovery", format!("{cause:?}"))
}

impl Nemesis {
    pub(super) async fn disaster(&self) -> Result<(), Violation> {
        let outcome = self.world.timeout(LIMIT, self.lose_and_recover()).await;
        outcome.unwrap_or_else(|| Err(failure(self.cluster.describe_trouble())))
    }

    async fn lose_and_recover(&self) -> Result<(), Violation> {
        let writer = self.cluster.mount(self.cluster.add(None));
        let gauges = try_join_all((0..GAUGES).map(|it| Gauge::make(&writer, it))).await;
        let gauges = gauges.map_err(failure)?;
        let work = async |gauge: &Gauge| -> Result<Infallible, Violation> {
            loop {
                let _may_fail = gauge.raise(&writer).await;
                let _may_fail =
                    gauge.read(&self.cluster.mount(self.pick(&self.cluster.nodes()))).await?;
                self.wait(100..4000).await;
            }
        };
        let story = async {
            let loss = self.destroy_disks(&gauges).await?;
            self.recover_amid_restarts(&loss.nodes).await?;
            let map = self.check_drain(&loss).await?;
            let except = Vec::from_iter(map.is_held(loss.drained).then_some(loss.drained));
            while self.cluster.recovery(&[]).readmit(&except).await == Err(Refused::NoCouncil) {}
            Ok::<_, Violation>(loss)
        };
        let loss = match race(story, try_join_all(gauges.iter().map(work))).await {
            Either::Left(loss) => loss?,
            Either::Right(never) => match never?[0] {},
        };
        // The last calls end, and the stores hand their chunks over.
        self.wait(60_000..60_000).await;
        self.cluster.repair().await.map_err(failure)?;
        for (gauge, due) in gauges.iter().zip(&loss.dues) {
            let Some(floor) = due.floor else { continue };
            gauge.check(&self.cluster, floor).await?;
            gauge.raise(&writer).await.map_err(failure)?;
            gauge.check(&self.cluster, gauge.saved.get()).await?;
        }
        self.check_decisions(&gauges, &loss).await?;
        self.cluster.ask(DropSnapshot(loss.snapshot)).await;
        for problem in self.cluster.fsck(&Default::default()).await.map_err(failure)?.problems {
            if let Problem::LostData { ino, .. } = problem {
                writer.truncate(ino, 0).await.map_err(failure)?;
            }
        }
        Ok(())
    }

    async fn check_drain(&self, loss: &Loss) -> Result<ClusterMap, Violation> {
        let map = self.cluster.map().await;
        if map.lets_mount(loss.drained) && map.nodes[&loss.drained].standing != Standing::Removed {
            return Err(Violation::new("decisions", "a drained workstation is admitted again"));
        }
        Ok(map)
    }

    async fn check_decisions(&self, gauges: &[Gauge], loss: &Loss) -> Result<(), Violation> {
        let map = self.check_drain(loss).await?;
        if loss.has_witness && map.snapshot_named(SNAPSHOT) != Some(loss.snapshot) {
            return Err(Violation::new("decisions", "a snapshot has been dropped"));
        }
        for (gauge, due) in gauges.iter().zip(&loss.dues) {
            let found = gauge.read_in(&self.cluster, loss.snapshot).await;
            if found != Ok(due.frozen) && (due.is_current || found != Err(Errno::STALE)) {
                return Err(Violation::new(
                    "snapshots",
                    format!("{:?} became {found:?}", due.frozen),
                ));
            }
        }
        Ok(())
    }

    async fn destroy_disks(&self, gauges: &[Gauge]) -> Result<Loss, Violation> {
        let (cluster, mut survivors) = (&self.cluster, self.storage_survivors());
        self.rng.borrow_mut().shuffle(&mut survivors);
        let lost = survivors.split_off((survivors.len() - self.pick(&[3, 3, 4, 5])).max(2));
        let (lagging, current) = survivors.split_at(self.pick(&[0, 1, 2, 2]));
        let drained = cluster.add(None);
        self.wait(1000..8000).await;

        let saved = || Vec::from_iter(gauges.iter().map(|gauge| gauge.saved.get()));
        let (early_sizes, early_map) = (saved(), cluster.map().await);
        self.wait(2000..2000).await;
        lagging.iter().for_each(|node| self.fell(*node));
        self.wait(0..self.pick(&[1000, 20_000, 80_000])).await;
        self.note("drain", drained).power_cut(drained);
        cluster.retire(drained);
        cluster
            .ask(SetStanding { node: drained, standing: Standing::Removed })
            .await
            .map_err(failure)?;
        let snapshot = cluster.snapshots().await.take(SNAPSHOT).await.map_err(failure)?;
        let mut frozen = Vec::new();
        for gauge in gauges {
            frozen.push(gauge.read_in(cluster, snapshot).await.map_err(failure)?);
        }
        let late_sizes = saved();
        self.wait(2000..4000).await;

        let late_map = cluster.map().await;
        for &node in &lost {
            self.note("destroy", node).power_cut(node);
            cluster.retire(node);
        }
        self.wait(0..2000).await;
        self.world.heal();
        for &node in lagging {
            self.world.resume(node);
            self.revive(node);
        }
        let due = |(place, gauge): (usize, &Gauge)| {
            let holds = |map: &ClusterMap, node: &NodeId| {
                map.shards[&gauge.file.shard()].seats.members.iter().any(|it| it.node == *node)
            };
            let has_held = |node| holds(&early_map, node) && holds(&late_map, node);
            let late = current.iter().any(has_held).then_some(late_sizes[place]);
            let floor = late.or(lagging.iter().any(has_held).then_some(early_sizes[place]));
            Due { floor, frozen: frozen[place], is_current: late.is_some() }
        };
        let dues = gauges.iter().enumerate().map(due).collect();
        Ok(Loss { nodes: lost, dues, snapshot, has_witness: !current.is_empty(), drained })
    }

    async fn recover_amid_restarts(&self, lost: &[NodeId]) -> Result<(), Violation> {
        for _ in 0..self.below(4) {
            self.restart_some_survivors().await;
            let patience = Duration::from_millis(1 << self.below(15));
            let _cut_short = self.run_recover(lost, patience).await;
        }
        self.restart_some_survivors().await;
        let mut refusals = Vec::new();
        while let Err(refusal) = self.run_recover(lost, LIMIT).await {
            refusals.push(refusal);
            if refusals.len() == RUNS_MAX {
                return Err(failure(refusals));
            }
        }
        self.restart_some_survivors().await;
        while self.storage_survivors().len() < VOTERS {
            self.add_machine();
        }
        if self.chance(0.5) {
            // They are right to stop.
            self.injured.borrow_mut().extend(lost);
            self.note("start the lost nodes", lost);
            lost.iter().for_each(|node| self.cluster.start(*node));
        }
        self.cluster.until(|status| status.ready).await;
        Ok(())
    }

    /// Runs the command for so long after its assessment, and adds a machine if it says to.
    async fn run_recover(&self, lost: &[NodeId], patience: Duration) -> Result<(), Refused> {
        let recovery = self.cluster.recovery(lost);
        let damage = recovery.assess().await?;
        let outcome =
            self.note("recover", &damage).timeout(patience, recovery.carry_out(&damage)).await;
        tracing::info!("nemesis: the recovery gave {outcome:?}");
        if let Some(Err(Refused::TooFewNodes)) = outcome {
            self.restart_some_survivors().await;
            self.add_machine();
            self.wait(0..5000).await;
        }
        outcome.transpose().map(drop)
    }

    async fn restart_some_survivors(&self) {
        let share = self.pick(&[0.0, 0.0, 0.4, 1.0]);
        for node in self.storage_survivors().into_iter().filter(|_| self.chance(share)) {
            match self.chance(0.5) {
                true => self.note("kill", node).kill(node),
                false => self.note("power cut", node).power_cut(node),
            }
        }
        for node in self.storage_survivors() {
            self.revive(node);
            self.wait(0..self.pick(&[1, 1000])).await;
        }
    }

    fn add_machine(&self) {
        self.note("add", self.cluster.add(Some(String::new())));
    }

    fn storage_survivors(&self) -> Vec<NodeId> {
        self.cluster.nodes().into_iter().filter(|node| self.cluster.stores(*node)).collect()
    }
}
