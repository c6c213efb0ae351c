//! `baton park`: switching several storage nodes off for a night, and the way back.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_council::{
    margin::Nodes,
    park::{Readiness, forecast, parked, pick, readiness, work_left},
};
use baton_wire::{
    NodeId,
    admin::{Denied, GetStatus, Park, SetStanding, Status},
    map::{ClusterMap, Parking, Standing},
    store::COPIES,
    timing::{DRIFT_MARGIN, WINDOW},
};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{BAR, POLL, STALL_PATIENCE, Wait, find, names};
use crate::admin::{Admin, Target};

/// Nodes that have just been started get this long to report.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "\
Stop the nodes only once this has named them, with exit status 0. The cluster carries on readying
them if the command is interrupted; run it again to wait for that.

Examples:
  baton park 4 --dry-run
  baton park 40 --among 17,18,21,... --survive 1 --json
  baton park --end")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// How many nodes are to be parked, counting those that are already
    #[arg(required_unless_present = "end", value_parser = clap::value_parser!(u32).range(1..))]
    count: Option<u32>,
    /// Take only these nodes, such as the idle ones. Their numbers are parted by commas or spaces
    #[arg(long, value_name = "NODES", value_parser = numbers)]
    among: Option<Nodes>,
    // This keeps all data in reach through more failures. It is off because it copies data, there and
    // back, and no two failures lose any without it. See journal/decisions/failover/parking.md.
    /// First move as much data off them as lets this many more nodes fail with all files in reach
    #[arg(long, value_name = "FAILURES", value_parser = clap::value_parser!(u8).range(0..COPIES as i64))]
    survive: Option<u8>,
    /// Only say what would be done
    #[arg(long)]
    dry_run: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Put the parked nodes back into service, once they have been started
    #[arg(long, conflicts_with_all = ["count", "survive", "dry_run", "json"])]
    end: bool,
}

fn numbers(text: &str) -> Result<Nodes, String> {
    let words = text.split(|it: char| it == ',' || it.is_whitespace()).filter(|it| !it.is_empty());
    let number = |word: &str| word.parse().map_err(|_| format!("{word:?} is not a node's number"));
    words.map(|word| number(word).map(NodeId)).collect()
}

pub fn run(args: &Args) -> Result<()> {
    args.target.run(async |admin| {
        let (map, status) = (admin.map().await?, admin.ask(&GetStatus).await?);
        for node in args.among.iter().flatten() {
            let stores = find(&status, *node)?.info.stores;
            ensure!(stores, "node {node} stores nothing, so it may be stopped at any time");
        }
        match args.count {
            Some(count) => park(&admin, args, &map, &status, count as usize).await,
            None => {
                end(&admin, parked(&map).into_iter().filter(|it| args.allows(it)).collect()).await
            }
        }
    })
}

impl Args {
    fn allows(&self, node: &NodeId) -> bool {
        self.among.as_ref().is_none_or(|among| among.contains(node))
    }
}

async fn park(
    admin: &Admin,
    args: &Args,
    map: &ClusterMap,
    status: &Status,
    count: usize,
) -> Result<()> {
    ensure!(
        map.level >= Park::LEVEL,
        "parking needs format level {}; run `baton upgrade finish`",
        Park::LEVEL
    );
    let nodes = choose(args, map, count)?;
    // Run again without the option, the command goes on with what was asked before.
    let earlier = map.nodes.values().filter_map(|info| Some(info.parking()?.survives)).max();
    let parking = Parking { survives: args.survive.or(earlier).unwrap_or(0) };
    let bytes = bytes_to_move(map, status, &nodes, parking);
    let others = status.nodes.iter().filter(|it| it.info.is_serving() && !nodes.contains(&it.node));
    let foreseen = survivals(&readiness(map, status, &nodes, parking), &nodes)?;
    let room: u64 = others.filter(|it| !it.info.full).map(|it| it.free).sum();
    ensure!(bytes <= room, "the other nodes lack the room for {}", HumanBytes(bytes));

    let (map, survives) = if args.dry_run {
        (map.clone(), foreseen)
    } else {
        let request = Park { nodes: nodes.iter().copied().collect(), parking };
        admin.ask(&request).await?.context("nothing was parked")?;
        await_ready(admin, &nodes, parking).await.with_context(|| {
            format!("keep nodes {} running; `baton park --end` gives parking up", names(&nodes))
        })?
    };
    if args.json {
        let node = |node| json!({ "node": node, "endpoint": map.nodes[node].endpoint });
        let nodes = Vec::from_iter(nodes.iter().map(node));
        let ready = !args.dry_run;
        println!(
            "{:#}",
            json!({ "nodes": nodes, "ready": ready, "survives": survives, "moved_bytes": bytes })
        );
        return Ok(());
    }
    match (args.dry_run, bytes) {
        (true, 0) => println!("These nodes would be parked, with no data copied:"),
        (true, _) => {
            println!("These nodes would be parked, after about {} of copying:", HumanBytes(bytes))
        }
        (false, _) => println!("These nodes may be stopped:"),
    }
    nodes.iter().for_each(|node| println!("  {node:<4} {}", map.nodes[node].endpoint));
    println!("While they are off, {}", outlook(survives));
    for more in (survives as u8 + 1..COPIES as u8).map(|survives| Parking { survives }) {
        let bytes = bytes_to_move(&map, status, &nodes, more);
        if forecast(&map, &nodes, more).survives >= Some(more.survives.into()) {
            println!(
                "  --survive {} would first copy about {} in all.",
                more.survives,
                HumanBytes(bytes)
            );
        }
    }
    if !args.dry_run {
        println!("Afterwards, start them and run: baton park --end");
    }
    Ok(())
}

fn choose(args: &Args, map: &ClusterMap, count: usize) -> Result<Nodes> {
    let already = parked(map).len();
    ensure!(
        already <= count,
        "{already} nodes are parked already; `baton park --end --among NODES` brings some back"
    );
    let serving = map.nodes.iter().filter(|(node, info)| info.is_serving() && args.allows(node));
    let nodes = pick(map, &Vec::from_iter(serving.map(|it| *it.0)), count);
    ensure!(nodes.len() == count, "only {} of those nodes are in service or parked", nodes.len());
    Ok(nodes)
}

/// It takes each trio to be as large as the mean.
fn bytes_to_move(map: &ClusterMap, status: &Status, nodes: &Nodes, parking: Parking) -> u64 {
    let reporting = status.nodes.iter().filter(|row| row.has_reported);
    let (bytes, trios) =
        reporting.fold((0, 0), |sum, it| (sum.0 + it.stored, sum.1 + it.trios as u64));
    bytes.div_ceil(trios.max(1)) * forecast(map, nodes, parking).copies_to_move as u64
}

/// How many more nodes may fail with all data in reach, once these are ready.
fn survivals(readiness: &Readiness, nodes: &Nodes) -> Result<usize> {
    match readiness {
        Readiness::Ready { survives } | Readiness::Waiting { survives, .. } => Ok(*survives),
        Readiness::TooFewNodes => bail!(Denied::TooFewNodes),
        Readiness::FallsShort { survives, away } => bail!(
            "without nodes {}, {}. That is for want of nodes {}; see `baton status`",
            names(nodes),
            match survives {
                Some(count) =>
                    format!("all data would stay in reach through only {count} more failures"),
                None => "some data would be out of reach".into(),
            },
            names(away)
        ),
    }
}

fn outlook(survives: usize) -> &'static str {
    match survives {
        0 => {
            "one more failure can put some files out of reach until they are started. No two lose any."
        }
        1 => {
            "any one more node may fail. Two can put some files out of reach until these are started, but lose none."
        }
        _ => "any two more nodes may fail.",
    }
}

/// Gives the map, and how many more nodes may fail.
async fn await_ready(
    admin: &Admin,
    nodes: &Nodes,
    parking: Parking,
) -> Result<(ClusterMap, usize)> {
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(BAR)?);
    let (bar, host) = (bar.with_finish(ProgressFinish::AndClear), admin.rpc.host());
    let (mut wait, mut unready_at) = (Wait::new(host.now()), host.now());
    let mut feasible_at = host.now();
    loop {
        let (map, status) = (admin.map().await?, admin.ask(&GetStatus).await?);
        ensure!(parked(&map).is_superset(nodes), "the parking was cancelled");
        let (left, now) = (work_left(&map, nodes) as u64, host.now());
        match readiness(&map, &status, nodes, parking) {
            // The mounts get no new windows, but a new council leader assumes that they have them.
            Readiness::Ready { survives } if now - unready_at >= WINDOW + DRIFT_MARGIN => {
                return Ok((map, survives));
            }
            Readiness::Ready { .. } => feasible_at = now,
            Readiness::Waiting { awaited, .. } => {
                (unready_at, feasible_at) = (now, now);
                let what = match awaited.is_empty() {
                    true => "replicas to move or to vote".into(),
                    false => {
                        format!("nodes {} to have whole copies, or be replaced", names(&awaited))
                    }
                };
                wait.say(now, &what, &bar);
                let stalled_for = wait.stalled_for(now, left + status.bytes_to_copy);
                ensure!(
                    stalled_for < STALL_PATIENCE,
                    "waited in vain for {what}; see `baton status`"
                );
            }
            // A node may only be restarting.
            _ if now - feasible_at < RETURN_PATIENCE => unready_at = now,
            refusal => _ = survivals(&refusal, nodes)?,
        }
        let total = bar.length().unwrap_or(0).max(left);
        bar.set_length(total);
        bar.set_position(total - left);
        bar.set_message(format!(
            "{left} groups and trios left to move, {}/s",
            HumanBytes(status.copy_rate)
        ));
        host.sleep(POLL).await;
    }
}

/// A node that is still off stays parked, or the others would begin to replace its copies.
async fn end(admin: &Admin, mut left: Nodes) -> Result<()> {
    let (host, began, mut back) = (admin.rpc.host(), admin.rpc.host().now(), Nodes::new());
    if left.is_empty() {
        println!("None of those nodes is parked.");
        return Ok(());
    }
    while !left.is_empty() && host.now() - began < RETURN_PATIENCE {
        for row in admin.ask(&GetStatus).await?.nodes {
            if !row.info.silent && left.remove(&row.node) && row.info.parking().is_some() {
                admin.ask(&SetStanding { node: row.node, standing: Standing::Active }).await??;
                back.insert(row.node);
            }
        }
        host.sleep(POLL).await;
    }
    if !back.is_empty() {
        println!("Back in service: {}.", names(&back));
    }
    ensure!(
        left.is_empty(),
        "still off, and so still parked: {}. Start them, and run this again. For one that will not \
         start, `baton maintenance NODE --end` has its copies rebuilt",
        names(&left)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_nodes_may_be_typed_or_pasted() {
        assert_eq!(numbers("3, 1\r\n2,3\n"), Ok([1, 2, 3].map(NodeId).into()));
        assert_eq!(numbers("1,render2"), Err("\"render2\" is not a node's number".into()));
    }
}
