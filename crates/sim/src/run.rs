//! One seed from start to verdict: set up, work under faults, heal, read everything back, check.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::{Errno, Ino, Level, NodeId, Role, fs::Kind};
use baton_world::World;
use futures::{
    FutureExt,
    future::{join, join_all},
};

use crate::{
    Cluster, Plan, Trouble, Violation,
    check::{Expectation, check},
    cluster::DARKROOM,
    nemesis::Nemesis,
    photographer,
    workload::{Pace, Program, Workload},
};

/// How long after the last fault is undone the whole cluster must be working again.
const RECOVERY: Duration = Duration::from_secs(30);
/// How long after that every copy must be back, and `fsck` clean.
const REPAIR: Duration = Duration::from_secs(120);
/// How many mounts read everything back.
const AUDITORS: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub calls: usize,
    pub faults: usize,
    pub virtual_time: Duration,
    /// Equal for two runs only if every packet was.
    pub trace: u64,
}

type Workloads = Vec<Rc<dyn Workload>>;

pub fn run(plan: &Plan) -> Report {
    let racks = (0..plan.storage_nodes).map(|node| format!("rack-{}", node % plan.racks)).collect();
    let cluster = Cluster::found(plan.seed, racks, plan.tuning);
    (0..plan.workstations).for_each(|_| _ = cluster.add(None));
    let (world, pace) = (cluster.world.clone(), Rc::new(Pace::new(plan.idle)));
    if !plan.step_cost.is_zero() {
        world.spawn(charge_for_steps(world.clone(), plan.step_cost));
    }
    let nemesis = Nemesis::new(&cluster, &pace);
    let outcome = world.block_on(exercise(plan, &cluster, &pace, &nemesis));
    let mut violations = check(&cluster.history, outcome.as_deref().unwrap_or_default());
    violations.extend(cluster.custody.breach());
    violations.extend(outcome.err());
    let (calls, faults) = (cluster.history.calls.borrow().len(), nemesis.faults());
    let (virtual_time, trace) = (world.now(), world.trace());
    drop((cluster, nemesis));
    world.shutdown();
    if let leaks @ [_, ..] = &world.leaks()[..] {
        violations.push(Violation::new("memory", format!("these outlived their death: {leaks:?}")));
    }
    Report { violations, calls, faults, virtual_time, trace }
}

/// It goes on, since nodes join and restart.
async fn charge_for_steps(world: World, cost: Duration) {
    loop {
        for node in world.nodes() {
            world.set_step_cost(node, Role::Shard, cost);
            world.set_step_cost(node, Role::Council, cost);
        }
        world.sleep(Duration::from_millis(500)).await;
    }
}

async fn exercise(
    plan: &Plan,
    cluster: &Cluster,
    pace: &Rc<Pace>,
    nemesis: &Nemesis,
) -> Result<Vec<Expectation>, Violation> {
    let (world, nodes, mut rng) = (&cluster.world, cluster.nodes(), cluster.world.rng());
    let mut installer = Program::new(cluster, NodeId(0), pace);
    let (mut workloads, mut programs) = (Workloads::new(), Vec::new());
    for (job, count) in &plan.jobs {
        let workload = job.set_up(&mut installer).await;
        let workload = workload.map_err(|error| Violation::new("set-up", error))?;
        let mut node = rng.pick(&nodes);
        for number in 0..count + plan.watchers {
            // Programs that share a mount have races of their own.
            node = if rng.chance(0.25) { node } else { rng.pick(&nodes) };
            let mut program = Program::new(cluster, node, pace);
            program.only_watches = number >= *count;
            programs.push(
                world
                    .run_on(cluster.operator().host(), program.run(workload.clone()).boxed_local()),
            );
        }
        workloads.push(workload);
    }
    if plan.has_snapshots {
        if plan.trouble == Trouble::NewRelease {
            world.install(DARKROOM, Level(Level::NEWEST.0 + 1));
        }
        let operating = photographer::run(Program::new(cluster, NodeId(0), pace));
        programs.push(world.run_on(&world.host(DARKROOM, Role::Admin), operating.boxed_local()));
    }
    let expectations = nemesis.cause(plan.trouble, &workloads).await?;
    pace.stop();
    let nodes = if plan.trouble == Trouble::Disaster { cluster.nodes() } else { nodes };
    let recovered =
        join(join_all(programs), join_all(nodes.iter().map(|n| probe(cluster, *n, pace))));
    let stuck = || Violation::new("recovery", cluster.describe_trouble());
    world.timeout(RECOVERY, recovered).await.ok_or_else(stuck)?;
    let audited = world.timeout(RECOVERY, audit(cluster, pace, &workloads)).await;
    audited.ok_or_else(stuck)?.map_err(|error| Violation::new("readable after healing", error))?;
    let repaired = race(cluster.heal_and_check(REPAIR), nemesis.replace_failed_disks()).await;
    nemesis.account_for_stopped_roles()?;
    if let Either::Left(Err(complaint)) = repaired {
        return Err(Violation::new("repair", complaint));
    }
    Ok(expectations)
}

/// Finishes once the node's mount can make a change again.
async fn probe(cluster: &Cluster, node: NodeId, pace: &Rc<Pace>) {
    let program = Program::new(cluster, node, pace);
    while program.make(Ino::ROOT, &program.number().to_string(), Kind::File).await.is_err() {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
}

async fn audit(cluster: &Cluster, pace: &Rc<Pace>, workloads: &Workloads) -> Result<(), Errno> {
    let mut nodes = cluster.nodes();
    cluster.world.rng().shuffle(&mut nodes);
    for node in nodes.into_iter().take(AUDITORS) {
        for workload in workloads {
            workload.audit(&mut Program::new(cluster, node, pace)).await?;
        }
    }
    photographer::audit(cluster).await
}
