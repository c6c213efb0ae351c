//! `baton status`: whether the data is safe, then what is wrong and what to do.

mod no_quorum;
mod witnesses;

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use baton_wire::{
    admin::{GetStatus, NodeStatus, Safety, Status},
    council::Unverified,
    map::{DiskState, Standing, VOTERS},
};
use futures::future::join;
use indicatif::{HumanBytes, HumanDuration};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    admin::{Admin, Target},
    enquiry::{self, Enquiry},
    upgrade::{self, Stage},
    viewer::Viewer,
    waits::{self, Waits},
};

/// In a larger cluster, only the nodes that need attention are listed unless all are asked for.
const NODES_LISTED: usize = 24;
/// How many nodes one sentence names.
const NODES_NAMED: usize = 8;
const WAITS_LISTED: usize = 4;
/// Nodes that have just started, or have a new council leader to tell, get this long to vouch.
const VOUCH_PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "\
Exit status: 0 safe, 1 the cluster could not be asked, 3 copies are missing but all data can be
used, 4 some data is unavailable or lost.

Examples:
  baton status
  baton status -c /tmp/farm --json | jq .safety")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// List every node, however many there are
    #[arg(long)]
    all: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// It names no file, so every user gets the same answer.
#[derive(Serialize, Deserialize)]
pub struct Survey;

impl Enquiry for Survey {
    const NAME: &str = "status";
    /// Advice about the mounts, and the status; or else why the council did not answer.
    type Answer = Result<(Vec<String>, Status), String>;

    async fn answer(&self, admin: &Admin, _: &Viewer) -> Result<Self::Answer> {
        Ok(match survey(admin).await {
            Ok(status) => Ok((advice_on_mounts(admin, &status).await, status)),
            Err(_) => Err(no_quorum::diagnose(admin).await),
        })
    }
}

async fn advice_on_mounts(admin: &Admin, status: &Status) -> Vec<String> {
    let mounted = status.nodes.iter().filter(|it| it.session.is_some() && !it.info.silent);
    let waits = Waits::gather(admin, status.level, mounted.clone().map(|it| it.node), None);
    let (waits, of_witnesses) = join(waits, witnesses::advice(admin, mounted)).await;
    waits.long.iter().take(WAITS_LISTED).map(waits::describe).chain(of_witnesses).collect()
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let (of_mounts, status) = match enquiry::ask(&args.target, &Survey)? {
        Ok(answer) => answer,
        Err(diagnosis) => {
            eprintln!("{diagnosis}");
            return Ok(ExitCode::FAILURE);
        }
    };
    if args.json {
        let mut json = to_json(&status);
        json["advice"] = [advice(&status), of_mounts].concat().into();
        println!("{json:#}");
    } else {
        print(&status, &of_mounts, args.all);
    }
    Ok(ExitCode::from(match status.safety {
        Safety::Safe => 0,
        Safety::Degraded | Safety::AtRisk => 3,
        Safety::Unavailable | Safety::Lost => 4,
    }))
}

/// The council's status, with any claim of safety confirmed by the stores themselves.
async fn survey(admin: &Admin) -> Result<Status> {
    let (host, mut deadline) = (admin.rpc.host(), None);
    loop {
        let mut status = admin.ask(&GetStatus).await?;
        let deadline = *deadline.get_or_insert(host.now() + VOUCH_PATIENCE);
        status.nodes.iter().for_each(|row| host.introduce(row.node, &row.info.endpoint));
        baton_council::confirm_safety(&admin.rpc, &mut status).await;
        if !may_pass(status.safety, &status.groups_by_voters, &status.nodes)
            || host.now() >= deadline
        {
            return Ok(status);
        }
        host.sleep(POLL).await;
    }
}

/// Whether all that may be wrong is that nodes which are in touch have yet to vouch for copies or votes.
fn may_pass(safety: Safety, groups_by_voters: &[usize], nodes: &[NodeStatus]) -> bool {
    let in_touch = nodes.iter().filter(|row| row.info.stores && !row.info.silent).count();
    let lacks_votes = in_touch >= VOTERS && groups_by_voters[..VOTERS] != [0; VOTERS];
    !matches!(safety, Safety::Safe | Safety::Lost)
        && (lacks_votes || nodes.iter().any(is_in_doubt))
        && nodes.iter().all(|row| !row.info.silent || row.holds_nothing())
}

/// A word for programs, and a sentence for people.
pub fn verdict(safety: Safety) -> (&'static str, &'static str) {
    match safety {
        Safety::Safe => ("safe", "The data is safe: any two nodes may fail."),
        Safety::Degraded => ("degraded", "The data is safe, but only one more node may fail."),
        Safety::AtRisk => {
            ("at-risk", "The data is AT RISK: all of it can be used, but no more nodes may fail.")
        }
        Safety::Unavailable => {
            ("unavailable", "Some data is UNAVAILABLE until silent nodes return. Do not wipe them.")
        }
        Safety::Lost => (
            "lost",
            "Some data may be LOST, from files or snapshots: every disk that held it is missing, old or damaged.",
        ),
    }
}

fn print(status: &Status, of_mounts: &[String], all: bool) {
    println!("{}", verdict(status.safety).1);
    advice(status).iter().chain(of_mounts).for_each(|line| println!("  - {line}"));
    let stores = status.nodes.iter().filter(|node| node.info.stores);
    let mounts = status.nodes.iter().filter(|node| node.session.is_some()).count();
    let (in_touch, usage) = (stores.clone().filter(|node| !node.info.silent).count(), status.usage);
    println!("\nNodes   {in_touch} of {} in touch, {mounts} mounted", stores.count());
    println!(
        "Space   {} free of {}, after three copies",
        HumanBytes(usage.free),
        HumanBytes(usage.total)
    );
    println!(
        "Layout  {} shards, {} trios",
        status.shards,
        status.trios_by_copies.iter().sum::<usize>()
    );
    println!("Past    {}", crate::snapshot::describe(status.snapshots));
    println!("ACLs    {}", crate::acls::describe(status));
    println!("Format  level {}", status.level);
    println!("Scrub   {}", scrub(status));
    if let Some(cap) = status.rebuild_cap {
        println!("Cap     {}/s of copying for each node", HumanBytes(cap));
    }
    let lists_all = all || status.nodes.len() <= NODES_LISTED;
    let listed: Vec<_> =
        status.nodes.iter().filter(|node| lists_all || needs_attention(node)).collect();
    if !listed.is_empty() {
        println!();
        print_nodes(status, &listed);
    }
}

/// Rot shows only when a copy is read, so "safe" is as of that read.
fn scrub(status: &Status) -> String {
    match status.unverified() {
        Some(Unverified { age, may_be_older: false }) => {
            format!("every chunk in reach was verified in the last {}", HumanDuration(age))
        }
        _ => "it is not known yet when every chunk was last verified".into(),
    }
}

fn print_nodes(status: &Status, nodes: &[&NodeStatus]) {
    let heading = [
        "NODE", "STATE", "ENDPOINT", "RACK", "STORED", "FREE", "TRIOS", "SHARDS", "LEADS",
        "COUNCIL",
    ];
    let mut rows = vec![heading.map(String::from)];
    for node in nodes {
        let seat = if node.on_council { "seat" } else { "" };
        rows.push([
            node.node.to_string(),
            state(node),
            node.info.endpoint.clone(),
            node.info.rack.clone(),
            HumanBytes(node.stored).to_string(),
            HumanBytes(node.free).to_string(),
            node.trios.to_string(),
            node.shard_replicas.to_string(),
            node.shards_led.to_string(),
            (if node.node == status.council_leader { "leader" } else { seat }).into(),
        ]);
    }
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..heading.len()).map(width).collect();
    for row in &rows {
        let cells: Vec<_> =
            row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        println!("{}", cells.join("  ").trim_end());
    }
}

fn needs_attention(node: &NodeStatus) -> bool {
    node.may_have_last_copies
        || node.is_scrub_overdue()
        || node.info.is_slow
        || node.votes_in_doubt > 0
        || node.info.stores && (!node.info.is_serving() || node.info.full || is_in_doubt(node))
}

fn state(node: &NodeStatus) -> String {
    let words = [
        (!node.info.stores).then(|| match node.session {
            Some(_) => "workstation".into(),
            None => "workstation, or not started yet".into(),
        }),
        node.info.limits.is_read_only.then(|| "read-only".into()),
        is_in_maintenance(node).then(|| "maintenance".into()),
        node.info.parking().map(|_| "parked".into()),
        (node.info.standing == Standing::Draining).then(|| "draining".into()),
        node.info.silent.then(|| format!("silent {:#}", HumanDuration(node.silent_for))),
        (node.info.disk != DiskState::Present).then(|| "disk missing".into()),
        node.is_sick.then(|| "disk stalled".into()),
        node.info.is_slow.then(|| "slow".into()),
        is_in_doubt(node).then(|| "in doubt".into()),
        node.is_scrub_overdue().then(|| "scrub overdue".into()),
        node.info.full.then(|| "full".into()),
    ];
    let words: Vec<String> = words.into_iter().flatten().collect();
    if words.is_empty() { "up".into() } else { words.join(", ") }
}

fn advice(status: &Status) -> Vec<String> {
    let about = |which: fn(&NodeStatus) -> bool, what: &str| {
        let nodes: Vec<_> = status.nodes.iter().filter(|node| which(node)).collect();
        (!nodes.is_empty()).then(|| format!("{}: {what}", name_nodes(&nodes)))
    };
    let serving = status.nodes.iter().filter(|node| node.info.is_serving()).count();
    let short_groups: usize = status.groups_by_voters[..VOTERS].iter().sum();
    let needed: Vec<_> =
        status.nodes.iter().filter(|node| status.needed_disks.contains(&node.node)).collect();
    let lines = [
        about(
            |node| node.lists_lost_changes,
            "came back with changes that the cluster has LOST, since it went on without them. \
             `lost-changes/` in the data directory lists the files. Check those, and then delete it.",
        ),
        status.awaits_repair.then(|| {
            "Shards have been refounded. Run `baton fsck --repair`: until it has finished, deleting \
             files frees no space."
                .into()
        }),
        (!status.awaited.is_empty()).then(|| crate::carry_on::advice(&status.awaited)),
        (!needed.is_empty()).then(|| {
            format!(
                "{}: the disk is missing, and the cluster cannot do without it. Start the node \
                 with it mounted, or bring the other silent nodes back. If it is gone for good, \
                 run `baton write-off`.",
                name_nodes(&needed)
            )
        }),
        (!status.stranded_trios.is_empty()).then(|| {
            "`baton fsck` lists the files that are affected. If their disks are gone for good, run \
             `baton write-off`."
                .into()
        }),
        (status.stranded_trios.is_empty() && !status.lost_trios.is_empty()).then(|| {
            "If a node has lately started on an empty disk, its old one may have good copies: put \
             that back. Otherwise `baton fsck --lost` lists the damaged files. Restore or delete them, \
             and then the snapshots that `baton fsck` names."
                .into()
        }),
        about(
            is_in_doubt,
            "some copies do not count yet: the store is comparing or mending them, or does not answer.",
        ),
        about(
            |node| node.votes_in_doubt > 0,
            "some votes do not count: its replicas are catching up, or get nothing from their leaders. \
             If that lasts, check that its network passes large packets.",
        ),
        about(
            |node| node.is_sick,
            "counted as silent, because the disk hangs or is full, or descriptors or memory have \
             run out. Mend that; there is no need to restart.",
        ),
        about(
            |node| node.info.is_slow && node.session.is_some(),
            "slow, and set aside until that ends: the daemon gets too little of a CPU, so it leads \
             nothing and caches little. Look for a CPU limit or swapping. Others still wait for its \
             locks and open files; `baton evict NODE` takes the locks away.",
        ),
        about(
            |node| is_missing(node) && !node.holds_nothing(),
            "silent. Start again if you can; after a minute the others make new copies.",
        ),
        about(
            |node| node.may_have_last_copies && !node.info.silent,
            "may have the last copies of some data, until the others have taken them over. Keep it \
             running.",
        ),
        about(
            |node| node.may_have_last_copies && node.info.silent && node.holds_nothing(),
            "silent, and may have the last copies of data that is lost or written off. Start again \
             if you can. `baton drain NODE --give-up` gives them up for good.",
        ),
        about(
            |node| is_missing(node) && node.holds_nothing() && !node.may_have_last_copies,
            "silent, and no longer needed. Start again, or retire with `baton drain NODE`.",
        ),
        (serving < VOTERS && short_groups > 0).then(|| {
            format!("Only {serving} storage nodes are serving. Missing replicas wait for a fifth.")
        }),
        (status.groups_by_voters[..=VOTERS / 2].iter().any(|groups| *groups > 0)).then(|| crate::recover::ADVICE.into()),
        (status.leaderless_shards > 0).then(|| {
            format!(
                "{} of {} shards are without a leader.",
                status.leaderless_shards, status.shards
            )
        }),
        about(
            NodeStatus::is_scrub_overdue,
            "the scrub is overdue, so copies may have had rot for weeks. Check the disk and the \
             clock, and run `baton fsck` before you take a disk away.",
        ),
        about(|node| node.info.full, "full. Delete files or add nodes."),
        about(
            is_in_maintenance,
            "in maintenance, so nothing is rebuilt. Afterwards, run `baton maintenance NODE --end`.",
        ),
        about(
            |node| node.info.parking().is_some(),
            "parked, so nothing is rebuilt. To have them back, start them and run `baton park --end`.",
        ),
        about(
            |node| node.info.standing == Standing::Draining && node.info.stores,
            "draining. `baton drain NODE` shows progress, and finishes the removal.",
        ),
        about(
            |node| node.info.standing == Standing::Draining && !node.info.stores,
            "draining, or shut out by a recovery. `baton drain NODE` removes one, and `baton readmit` \
             lets in all that are shut out.",
        ),
        crate::snapshot::advice(status),
        crate::acls::advice(status),
        upgrade::advice_for_waiting(status),
        Stage::of(status).advice(),
        (!status.steady).then(|| copying(status)),
    ];
    lines.into_iter().flatten().collect()
}

fn is_in_doubt(node: &NodeStatus) -> bool {
    !node.info.silent && node.trios_in_doubt > 0
}

fn is_in_maintenance(node: &NodeStatus) -> bool {
    node.info.standing == Standing::Maintenance && node.info.parking().is_none()
}

fn is_missing(node: &NodeStatus) -> bool {
    node.info.silent && !node.is_sick && node.info.standing == Standing::Active
}

pub fn name_nodes(nodes: &[&NodeStatus]) -> String {
    let names: Vec<_> = nodes.iter().take(NODES_NAMED).map(|it| it.node.to_string()).collect();
    match nodes.len() {
        1 => format!("Node {}", names[0]),
        ..=NODES_NAMED => format!("Nodes {}", names.join(", ")),
        count => format!("Nodes {} and {} more", names.join(", "), count - NODES_NAMED),
    }
}

fn copying(status: &Status) -> String {
    let left = HumanBytes(status.bytes_to_copy);
    match time_left(status) {
        _ if status.bytes_to_copy == 0 => "Replicas are being moved or verified.".into(),
        Some(time) => {
            let rate = HumanBytes(status.copy_rate);
            format!("Copying: {left} left at {rate}/s, about {}.", HumanDuration(time))
        }
        None => format!("Copying: {left} left."),
    }
}

fn time_left(status: &Status) -> Option<Duration> {
    (status.copy_rate > 0)
        .then(|| Duration::from_secs(status.bytes_to_copy.div_ceil(status.copy_rate)))
}

fn known_seconds(unverified: Unverified) -> Option<u64> {
    (!unverified.may_be_older).then_some(unverified.age.as_secs())
}

pub fn to_json(status: &Status) -> serde_json::Value {
    let node = |node: &NodeStatus| {
        json!({
            "node": node.node,
            "endpoint": node.info.endpoint,
            "rack": node.info.rack,
            "level": node.info.level,
            "stores": node.info.stores,
            "read_only": node.info.limits.is_read_only,
            "standing": format!("{:?}", node.info.standing).to_lowercase(),
            "parked": node.info.parking().is_some(),
            "silent_seconds": node.info.silent.then_some(node.silent_for.as_secs()),
            "lists_lost_changes": node.lists_lost_changes,
            "sick": node.is_sick,
            "slow": node.info.is_slow,
            "full": node.info.full,
            "mounted": node.session.is_some(),
            "on_council": node.on_council,
            "shard_replicas": node.shard_replicas,
            "shards_led": node.shards_led,
            "trios": node.trios,
            "trios_in_doubt": node.trios_in_doubt,
            "votes_in_doubt": node.votes_in_doubt,
            "may_have_last_copies": node.may_have_last_copies,
            "unverified_seconds": node.unverified.and_then(known_seconds),
            "scrub_overdue": node.is_scrub_overdue(),
            "capacity_bytes": node.info.capacity,
            "stored_bytes": node.stored,
            "free_bytes": node.free,
        })
    };
    json!({
        "safety": verdict(status.safety).0,
        "advice": advice(status),
        "ready": status.ready,
        "level": status.level,
        "upgrade": Stage::of(status).to_json(),
        "acls": crate::acls::to_json(status),
        "steady": status.steady,
        "council_leader": status.council_leader,
        "total_bytes": status.usage.total,
        "free_bytes": status.usage.free,
        "shards": status.shards,
        "leaderless_shards": status.leaderless_shards,
        "groups_by_voters": status.groups_by_voters,
        "trios_by_copies": status.trios_by_copies,
        "lost_trios": status.lost_trios,
        "stranded_trios": status.stranded_trios,
        "awaited": status.awaited,
        "awaits_repair": status.awaits_repair,
        "needed_disks": status.needed_disks,
        "unverified_seconds": status.unverified().and_then(known_seconds),
        "snapshots": {
            "named": status.snapshots.named,
            "scheduled": status.snapshots.scheduled,
            "pinned_bytes": status.snapshots.pinned,
            "lacks_room": status.snapshots.lacks_room,
        },
        "rebuild": {
            "bytes_left": status.bytes_to_copy,
            "bytes_per_second": status.copy_rate,
            "seconds_left": time_left(status).map(|time| time.as_secs()),
            "cap_bytes_per_second": status.rebuild_cap,
        },
        "nodes": status.nodes.iter().map(node).collect::<Vec<_>>(),
    })
}

#[cfg(test)]
mod tests {
    use baton_wire::map::NodeInfo;

    use super::*;

    #[test]
    fn votes_are_waited_for_like_copies_unless_a_node_is_silent() {
        let info = NodeInfo { stores: true, ..Default::default() };
        let mut nodes = vec![NodeStatus { info, trios: 1, ..Default::default() }; 8];
        let one_short = [0, 0, 0, 0, 1, 8];
        assert!(may_pass(Safety::Degraded, &one_short, &nodes));
        assert!(may_pass(Safety::Unavailable, &[0, 0, 1, 0, 0, 8], &nodes));
        assert!(!may_pass(Safety::Degraded, &one_short, &nodes[..VOTERS - 1]));
        nodes[0].info.silent = true;
        assert!(!may_pass(Safety::Degraded, &one_short, &nodes));
    }
}
