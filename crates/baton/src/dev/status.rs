//! `status`: each node's process and mount, and what the council says that it leads.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use baton_wire::{
    admin::{GetStatus, Status},
    map::ClusterMap,
};
use serde::Serialize;

use super::{Cluster, cluster::id, mounts, process::Process};
use crate::admin::Target;

const COUNCIL_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
struct Report {
    dir: PathBuf,
    /// The council answers, and every shard has a leader.
    ready: bool,
    council_leader: Option<u32>,
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    node: usize,
    /// `running`, `paused` or `stopped`.
    state: &'static str,
    pid: Option<i32>,
    endpoint: String,
    /// The address of the web page, `/metrics` and `/health`.
    http: String,
    stores: bool,
    isolated: bool,
    mount: Option<PathBuf>,
    mounted: bool,
    council_leader: bool,
    shards_led: Vec<u32>,
}

pub fn print(cluster: &Cluster, json: bool) -> Result<()> {
    let report = gather(cluster)?;
    if json {
        println!("{}", serde_json::to_string_pretty(&report)?);
        return Ok(());
    }
    let verdict = match &report {
        Report { ready: true, .. } => "is ready",
        Report { council_leader: Some(_), .. } => "has shards without a leader",
        _ if report.nodes.iter().all(|node| node.pid.is_none()) => "is down",
        _ => "has no council leader",
    };
    println!("The cluster in {} {verdict}.\n", report.dir.display());
    println!("{:>4}  {:<18}{:>8}  {:<22}MOUNT", "NODE", "STATE", "PID", "LEADS");
    report.nodes.iter().for_each(print_row);
    Ok(())
}

fn print_row(node: &Node) {
    let state = format!("{}{}", node.state, if node.isolated { ", isolated" } else { "" });
    let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
    let shards = match node.shards_led.len() {
        _ if !node.stores => "(workstation)".into(),
        1 => "1 shard".into(),
        count => format!("{count} shards"),
    };
    let leads = format!("{shards}{}", if node.council_leader { ", council" } else { "" });
    let mount = node.mount.as_ref().filter(|_| node.mounted);
    let mount = mount.map_or("-".into(), |path| path.to_string_lossy());
    println!("{:>4}  {state:<18}{pid:>8}  {leads:<22}{mount}", node.node);
}

fn gather(cluster: &Cluster) -> Result<Report> {
    let is_up = cluster.nodes().any(|node| Process::find(cluster, node).is_some());
    let (status, map) = if is_up { ask_council(cluster)? } else { None }.unzip();
    let (map, table) = (map.unwrap_or_default(), mounts::table()?);
    let council_leader = status.as_ref().map(|status| status.council_leader.0);
    let describe = |node: usize| {
        let (member, process) = (cluster.members[node], Process::find(cluster, node));
        let led = map.shards.iter().filter(|(_, shard)| shard.leader == Some(id(node)));
        Node {
            node,
            state: match &process {
                None => "stopped",
                Some(process) if process.is_paused() => "paused",
                Some(_) => "running",
            },
            pid: process.as_ref().map(|process| process.pid),
            endpoint: cluster.address(node).to_string(),
            http: cluster.web_address(node).to_string(),
            stores: member.stores,
            isolated: cluster.is_isolated(node),
            mount: member.mounts.then(|| cluster.mountpoint(node)),
            mounted: process.is_some() && table.contains(&cluster.mountpoint(node)),
            council_leader: council_leader == Some(id(node).0),
            shards_led: led.map(|(shard, _)| shard.0).collect(),
        }
    };
    let ready = status.is_some_and(|status| status.ready);
    let nodes = cluster.nodes().map(describe).collect();
    Ok(Report { dir: cluster.dir.clone(), ready, council_leader, nodes })
}

fn ask_council(cluster: &Cluster) -> Result<Option<(Status, ClusterMap)>> {
    Target::at(&cluster.dir).run(async |admin| {
        let both = async { Some((admin.ask(&GetStatus).await.ok()?, admin.map().await.ok()?)) };
        Ok(admin.rpc.host().timeout(COUNCIL_PATIENCE, both).await.ok().flatten())
    })
}
