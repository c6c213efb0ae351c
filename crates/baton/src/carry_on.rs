//! `baton carry-on`: has restarted replicas stop waiting for machines that will not return.
//!
//! The council may itself be waiting, so its seats are told one by one. Once it has formed, it tells
//! the shards through the map.

use std::{
    collections::{BTreeMap, BTreeSet},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use baton_wire::{
    NodeId,
    admin::{Abandon, CarryOn, GetAwaited},
};
use futures::future::join_all;

use crate::admin::{Admin, Target};

const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// The seats are told again after this long, in case one has only just started.
const ROUND: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const ROUNDS: usize = 6;

const RISK: &str = "If a disk that is here has lost its last writes, or is an old copy, changes \
    that were saved and that only the absent nodes still hold are lost for good. Nobody who is \
    present can tell. Keep the absent nodes' disks: they count again when they return.";

#[derive(clap::Args)]
#[command(after_help = format!("\
After a blackout, a group that lacks one of its five disks goes on by itself after a minute. One that
lacks two waits, and `baton status` names the nodes. Start them if you can, even on empty disks.

{RISK}

Example:
  baton carry-on --without 3,4 --yes"))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The nodes to go on without
    #[arg(long, required = true, value_name = "NODES", value_delimiter = ',')]
    without: Vec<u32>,
    /// Really do it. Without this, only say what it risks
    #[arg(long)]
    yes: bool,
}

/// What the council's seats say when they are asked one by one.
#[derive(Default)]
pub struct Survey {
    pub answering: BTreeSet<NodeId>,
    /// Those of them that know of no seat, as any disk that has been in the cluster does.
    pub blank: BTreeSet<NodeId>,
    /// The nodes that do not answer, and that some seat is waiting for.
    pub awaited: Vec<NodeId>,
}

/// Asks the seeds, and every seat that any of those asked knows of.
pub async fn survey(admin: &Admin) -> Survey {
    let (mut answers, mut due) = (BTreeMap::new(), BTreeSet::new());
    due.extend(admin.seeds.iter().map(|(node, _)| *node));
    while !due.is_empty() {
        let ask = async |node| (node, admin.rpc.call(node, &GetAwaited, NODE_PATIENCE).await.ok());
        answers.extend(join_all(std::mem::take(&mut due).into_iter().map(ask)).await);
        for (node, endpoint) in answers.values().flatten().flat_map(|it| &it.seats) {
            if !answers.contains_key(node) && due.insert(*node) {
                admin.rpc.host().introduce(*node, endpoint);
            }
        }
    }
    answers.retain(|_, answer| answer.is_some());
    let awaited = answers.values().flatten().flat_map(|it| it.nodes.iter().copied());
    let awaited: BTreeSet<_> = awaited.filter(|node| !answers.contains_key(node)).collect();
    let blank = answers.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.seats.is_empty()));
    let blank = blank.map(|(node, _)| *node).collect();
    Survey {
        answering: answers.into_keys().collect(),
        blank,
        awaited: awaited.into_iter().collect(),
    }
}

/// What `status` says of replicas that wait.
pub fn advice(awaited: &[NodeId]) -> String {
    let names = names(awaited);
    format!(
        "Restarted replicas are waiting for nodes {names}, which may hold changes that they lack. \
         Start those nodes, even on empty disks. Groups that lack only one disk go on by themselves \
         within three minutes. If the wait lasts longer and you cannot start the nodes, run \
         `baton carry-on --without {names}` to read what it risks, and then again with `--yes`."
    )
}

fn names(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",")
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let without: Vec<_> = args.without.iter().copied().map(NodeId).collect();
    ensure!(args.yes, "{RISK} To go on without nodes {}, add --yes.", names(&without));
    args.target.run(async |admin| carry_on(&admin, &without).await)?;
    println!("The cluster goes on without nodes {}. {RISK}", names(&without));
    println!("Run `baton fsck` once it serves. `baton drain NODE` removes a node for good.");
    Ok(ExitCode::SUCCESS)
}

async fn carry_on(admin: &Admin, without: &[NodeId]) -> Result<()> {
    let (order, abandon) = (CarryOn { without: without.into() }, Abandon { nodes: without.into() });
    for _ in 0..ROUNDS {
        let Survey { answering, awaited, .. } = survey(admin).await;
        if let Some(node) = without.iter().find(|node| answering.contains(node)) {
            bail!("node {node} answers; if it is waited for all the same, stop it first");
        }
        ensure!(
            awaited.iter().all(|node| without.contains(node)),
            "the council is waiting for nodes {}; name them all, or start the others",
            names(&awaited)
        );
        join_all(answering.iter().map(|node| admin.rpc.call(*node, &order, NODE_PATIENCE))).await;
        // One of them will lead.
        let asking = async {
            loop {
                for node in &answering {
                    if let Ok(Ok(answer)) = admin.rpc.call(*node, &abandon, NODE_PATIENCE).await {
                        return answer;
                    }
                }
                admin.rpc.host().sleep(POLL).await;
            }
        };
        if let Ok(answer) = admin.rpc.host().timeout(ROUND, asking).await {
            return answer.context("will not go on without them");
        }
    }
    bail!("no council has formed: it takes three of its five seats, with their disks")
}
