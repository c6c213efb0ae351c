//! Waiting until nodes that have been started are of use.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail};
use baton_host::{Either, Host, race};
use baton_wire::{
    NodeId,
    admin::{GetMap, GetStatus},
    audit::Scan,
    council::WatchMap,
    map::{ShardInfo, Standing, VOTERS},
    timing::HOLD,
};
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressFinish};

use super::{
    Cluster,
    cluster::id,
    mounts,
    process::{Process, latest_log},
};
use crate::{
    admin::{Admin, Target},
    carry_on,
    node::STOPPED_STORING,
};

const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_PER_NODE: Duration = Duration::from_millis(500);
/// For a node that is cut off, or in a cluster that may have no quorum.
const BRIEF_PATIENCE: Duration = Duration::from_secs(3);
/// A new cluster serves whoever leads its shards, so it is ready after this in any case.
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
const LOG_LINES: usize = 10;

/// Waits until every node has joined and mounted, and every shard answers.
pub fn await_cluster(cluster: &Cluster, started: &[Process], is_new: bool) -> Result<()> {
    let patience = PATIENCE + PATIENCE_PER_NODE * cluster.members.len() as u32;
    let stalled = watch(cluster, started, patience, async |admin, stage| {
        stage.set("the council has elected no leader");
        let map = admin.council.call(&GetMap).await;
        let standing = |node: &usize| map.nodes.get(&id(*node)).map(|info| info.standing);
        let members = cluster.nodes().filter(|node| standing(node) != Some(Standing::Removed));
        await_nodes(cluster, &members.collect::<Vec<_>>(), admin, stage).await;
        stage.set("some shards do not answer");
        if is_new {
            let hand_overs = await_preferred_leaders(admin);
            let _ = admin.rpc.host().timeout(HAND_OVER_PATIENCE, hand_overs).await;
        }
        while !admin.council.call(&GetStatus).await.ready || !shards_answer(admin).await {
            admin.rpc.host().sleep(POLL).await;
        }
    })?;
    stalled.map_or(Ok(()), |why| Err(gave_up(cluster, patience, why)))
}

/// Waits until these nodes have joined and mounted, unless other faults make that impossible.
pub fn await_rejoin(cluster: &Cluster, started: &[Process]) -> Result<()> {
    let is_out = |node: &usize| {
        cluster.is_isolated(*node) || Process::find(cluster, *node).is_none_or(|it| it.is_paused())
    };
    let stores_out = cluster.nodes().filter(|node| cluster.members[*node].stores).filter(is_out);
    let nodes: Vec<_> = started.iter().map(|process| process.node).collect();
    let stores_out = stores_out.count();
    let must_succeed =
        stores_out <= VOTERS / 2 && !nodes.iter().any(|node| cluster.is_isolated(*node));
    let patience = if must_succeed { PATIENCE } else { BRIEF_PATIENCE };
    let wait = async |admin: &Admin, stage: &Stage| {
        let held_up = async {
            loop {
                admin.rpc.host().sleep(BRIEF_PATIENCE).await;
                let awaited = if stores_out > 0 { awaited(admin).await } else { Vec::new() };
                if !awaited.is_empty() {
                    return eprintln!("started. {}", carry_on::advice(&awaited));
                }
            }
        };
        race(await_nodes(cluster, &nodes, admin, stage), held_up).await;
    };
    match watch(cluster, started, patience, wait)? {
        Some(why) if must_succeed => return Err(gave_up(cluster, patience, why)),
        Some(_) => eprintln!("started, but not in service until enough of the cluster is in reach"),
        None => {}
    }
    Ok(())
}

/// The absent nodes that restarted replicas are waiting for.
async fn awaited(admin: &Admin) -> Vec<NodeId> {
    match admin.rpc.host().timeout(BRIEF_PATIENCE, admin.council.call(&GetStatus)).await {
        Ok(status) => status.awaited,
        Err(_) => carry_on::survey(admin).await.awaited,
    }
}

/// What would be wrong if the wait ended now.
type Stage = Cell<&'static str>;

/// Runs the wait, and gives the stage at which it ran out of time, if it did. It is an error if
/// one of the processes ends.
fn watch(
    cluster: &Cluster,
    started: &[Process],
    patience: Duration,
    wait: impl AsyncFnOnce(&Admin, &Stage),
) -> Result<Option<&'static str>> {
    Target::at(&cluster.dir).run(async |admin| {
        let (host, stage) = (admin.rpc.host(), Stage::default());
        let outcome = race(wait(&admin, &stage), first_to_end(host, started));
        match host.timeout(patience, outcome).await {
            Ok(Either::Left(())) => Ok(None),
            Ok(Either::Right(node)) => bail!("node {node} stopped:\n{}", log_tail(cluster, node)),
            Err(_) => Ok(Some(stage.get())),
        }
    })
}

async fn first_to_end(host: &Host, processes: &[Process]) -> usize {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    spinner.set_message(format!("starting {} nodes", processes.len()));
    loop {
        if let Some(process) = processes.iter().find(|it| it.ends_within(Duration::ZERO)) {
            return process.node;
        }
        spinner.tick();
        host.sleep(POLL * 5).await;
    }
}

async fn await_nodes(cluster: &Cluster, nodes: &[usize], admin: &Admin, stage: &Stage) {
    stage.set("some nodes have not joined");
    let stores = nodes.iter().filter(|node| cluster.members[**node].stores);
    join_all(stores.map(|node| await_agent(cluster, *node, admin))).await;
    stage.set("some nodes have not mounted");
    let host = admin.rpc.host();
    for node in nodes.iter().filter(|node| cluster.members[**node].mounts) {
        loop {
            let path = cluster.mountpoint(*node);
            if host.blocking(move || mounts::answers(&path)).await {
                break;
            }
            host.sleep(POLL).await;
        }
    }
}

/// An agent has a map only once the council has checked its disk.
async fn await_agent(cluster: &Cluster, node: usize, Admin { rpc, .. }: &Admin) {
    rpc.host().introduce(id(node), &cluster.address(node).to_string());
    let request = WatchMap { have: 0 };
    while !matches!(rpc.call(id(node), &request, HOLD * 3).await, Ok(Some(_))) {
        if latest_log(cluster, node).contains(STOPPED_STORING) {
            return eprintln!("node {node} cannot store:\n{}", log_tail(cluster, node));
        }
        rpc.host().sleep(POLL).await;
    }
}

/// Now and then another node wins a shard's first election, and hands the lead over a moment afterwards.
/// That voids the mounts' tokens, which would upset whatever is tested or timed first.
async fn await_preferred_leaders(admin: &Admin) {
    let is_settled = |shard: &ShardInfo| shard.leader == shard.preferred;
    while !admin.council.call(&GetMap).await.shards.values().all(is_settled) {
        admin.rpc.host().sleep(POLL).await;
    }
}

/// A leader scans, like anything else, only once the notice of its term has settled.
async fn shards_answer(admin: &Admin) -> bool {
    let Ok(map) = admin.map().await else { return false };
    let answers = map.shards.iter().map(async |(shard, info)| {
        let Some(leader) = info.leader else { return false };
        let scan = Scan { shard: *shard, from: Default::default() };
        matches!(admin.rpc.call(leader, &scan, HOLD * 3).await, Ok(Ok(_)))
    });
    join_all(answers).await.into_iter().all(|answered| answered)
}

fn gave_up(cluster: &Cluster, patience: Duration, why: &str) -> anyhow::Error {
    let logs = cluster.dir.join("log");
    anyhow::anyhow!("after {} s, {why}; the logs are in {}", patience.as_secs(), logs.display())
}

fn log_tail(cluster: &Cluster, node: usize) -> String {
    let path = cluster.log_file(node);
    let log = latest_log(cluster, node);
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_LINES)..].join("\n");
    format!("{tail}\n(from {})", path.display())
}
