//! The commands that change a node's place in the cluster, and the pace of rebuilds.

mod park;
mod wait;

use std::{process::ExitCode, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use baton_wire::{
    NodeId, SessionId,
    admin::{
        DeclareDead, Denied, Evict, GetStatus, NodeStatus, SetRebuildCap, SetStanding, Status,
        WriteOff, WriteOffDisks,
    },
    map::{DiskState, Standing},
    timing::{DRIFT_MARGIN, LEASE, WINDOW},
};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

use self::wait::{SAY_AFTER, STALL_PATIENCE, Wait};
use crate::admin::{Admin, Target};

const DEATH_POLL: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_millis(250);
/// Leaders are handed over in a second or two, unless something is wrong.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);
/// A node that waits to start afresh asks again twice a second, if it is running.
const FRESH_START_PATIENCE: Duration = Duration::from_secs(5);
/// Nodes that have just started, or have a new council leader to tell, get this long to vouch.
const VOUCH_PATIENCE: Duration = Duration::from_secs(3);
const BAR: &str = "{bar:30} {percent:>3}%  {msg}";

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Move everything off a node, dead or alive, then remove it from the cluster for good
    #[command(after_help = "\
The cluster carries on if this command is interrupted; run it again to finish.

Examples:
  baton drain 7
  baton drain 7 --cancel")]
    Drain {
        #[command(flatten)]
        chosen: Chosen,
        /// Leave the emptied node in the cluster, so that its mount keeps working
        #[arg(long)]
        keep: bool,
        /// Put the node back into service
        #[arg(long, conflicts_with = "keep")]
        cancel: bool,
        // This lets a node go that will never return; there is no gain to measure. It is off because
        // the node can never rejoin, so its copies are gone for good. Turn it on only once its disk is
        // known to be lost. See journal/bugs/storage/c6-last-copies-after-a-write-off.md.
        /// Remove a silent node even if it may have the last copies of lost or written-off data
        #[arg(long, conflicts_with_all = ["keep", "cancel"])]
        give_up: bool,
    },
    /// Let a node be stopped for a while with no rebuild; meanwhile it leads nothing and caches little
    #[command(
        after_help = "Example:\n  baton maintenance 7 && ssh node7 reboot\n  baton maintenance 7 --end"
    )]
    Maintenance {
        #[command(flatten)]
        chosen: Chosen,
        /// Put the node back into service
        #[arg(long)]
        end: bool,
    },
    /// Pick storage nodes that can be switched off together, and ready them; nothing is rebuilt while they are off
    Park(park::Args),
    /// Fence a node's mount now: its locks are released and its unsaved writes dropped
    #[command(after_help = "\
If the node is alive, its mount rejoins by itself.

Examples:
  baton evict 7
  ipmitool -H node7-bmc power off && baton evict 7 --dead")]
    Evict {
        #[command(flatten)]
        chosen: Chosen,
        // This frees the node's files after 2 s instead of 5, and starts its rebuild after 2 instead of 60.
        // It is off because only someone outside can know. See journal/decisions/failover/proof-of-death.md.
        /// The machine is known to be off: do not wait for its lease, and rebuild what it stores now
        #[arg(long)]
        dead: bool,
    },
    /// Give up on data whose every copy is on lost disks or on nodes that will never return
    #[command(after_help = "\
Files with such data give EIO until they are deleted; `baton fsck` lists them. Afterwards the dead
nodes can be removed with `baton drain --give-up`. If one does return first, it gives the others
whatever they lack.

Example:
  baton write-off --yes")]
    WriteOff {
        #[command(flatten)]
        target: Target,
        /// Really do it. Without this, only say what would be given up
        #[arg(long)]
        yes: bool,
    },
    // A cap leaves slow disks and links to programs during a rebuild; what that gains them was not
    // measured. There is none by default, because data is short of a copy until the rebuild ends,
    // and copying already gives way to programs above 32 MiB/s. Set one if a node cannot spare that
    // rate. See journal/bugs/caches/m7-any-traffic-slows-a-rebuild.md.
    /// Limit how fast each node copies data for repairs and moves
    #[command(after_help = "Examples:\n  baton rebuild-cap 50\n  baton rebuild-cap --off")]
    RebuildCap {
        #[command(flatten)]
        target: Target,
        /// In MiB a second, or with a unit, such as 1G
        #[arg(required_unless_present = "off", value_parser = crate::typed::mib_per_second)]
        rate: Option<u64>,
        /// Lift the limit. Copying still gives way to programs
        #[arg(long, conflicts_with = "rate")]
        off: bool,
    },
}

#[derive(clap::Args)]
pub struct Chosen {
    #[command(flatten)]
    target: Target,
    /// The node's number, as `baton status` shows it
    node: u32,
}

pub fn run(verb: Verb) -> Result<ExitCode> {
    match verb {
        Verb::Drain { chosen, cancel: true, .. } => chosen.run(reinstate),
        Verb::Maintenance { chosen, end: true } => chosen.run(end_maintenance),
        Verb::Drain { chosen, keep, give_up, .. } => {
            chosen.run(async |admin, node| drain(admin, node, keep, give_up).await)
        }
        Verb::Maintenance { chosen, .. } => chosen.run(set_aside),
        Verb::Park(args) => park::run(&args),
        Verb::Evict { chosen, dead: true } => chosen.run(declare_dead),
        Verb::Evict { chosen, .. } => chosen.run(evict),
        Verb::WriteOff { target, yes } => target.run(async |admin| write_off(&admin, yes).await),
        Verb::RebuildCap { target, rate, .. } => target.run(async |admin| cap(&admin, rate).await),
    }?;
    Ok(ExitCode::SUCCESS)
}

impl Chosen {
    fn run(&self, command: impl AsyncFnOnce(&Admin, NodeId) -> Result<()>) -> Result<()> {
        self.target.run(async |admin| {
            // The seeds may be the very nodes that are leaving, so learn of the other seats.
            admin.map().await?;
            command(&admin, NodeId(self.node)).await
        })
    }
}

async fn reinstate(admin: &Admin, node: NodeId) -> Result<()> {
    admin.ask(&SetStanding { node, standing: Standing::Active }).await??;
    println!("Node {node} is back in service.");
    Ok(())
}

async fn drain(admin: &Admin, node: NodeId, keep: bool, give_up: bool) -> Result<()> {
    if keep && admin.map().await?.nodes.get(&node).is_some_and(|info| !info.stores) {
        println!("Node {node} stores nothing. Run this again without --keep to remove it.");
        return Ok(());
    }
    let drain = SetStanding { node, standing: Standing::Draining };
    admin.ask(&drain).await?.with_context(|| format!("will not drain node {node}"))?;
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(BAR)?);
    let bar = bar.with_finish(ProgressFinish::AndClear);
    let mut wait = Wait::new(admin.rpc.host().now());
    loop {
        let status = admin.ask(&GetStatus).await?;
        let row = find(&status, node)?;
        if row.info.standing != Standing::Draining {
            bail!("the drain was cancelled");
        }
        if row.is_drained() {
            ensure!(
                give_up || !row.may_have_last_copies,
                "node {node} is silent, and may have the last copies of data that is lost or written \
                 off, so it has not been removed. Start it, and run this again. If it will never \
                 return, --give-up removes it, and gives those copies up for good"
            );
            break;
        }
        let left = (row.trios + row.shard_replicas + usize::from(row.on_council)) as u64;
        let now = admin.rpc.host().now();
        let stalled_for = wait.stalled_for(now, left + row.stored + status.bytes_to_copy);
        if stalled_for >= SAY_AFTER {
            // Nothing replaces these, and a store keeps its copy until all three members have verified theirs.
            let is_off = |it: &&NodeStatus| {
                it.info.silent && it.info.standing == Standing::Maintenance && !it.holds_nothing()
            };
            let off = names(status.nodes.iter().filter(is_off).map(|it| &it.node));
            let what = match off.is_empty() {
                true => format!("the others to take over and verify what node {node} holds"),
                false => format!("nodes {off}, which are parked or in maintenance, to be started"),
            };
            ensure!(
                off.is_empty() || stalled_for < STALL_PATIENCE,
                "waited in vain for {what}. Keep node {node} running, and run this again once they are"
            );
            wait.say(now, &what, &bar);
        }
        let total = bar.length().unwrap_or(0).max(left);
        bar.set_length(total);
        bar.set_position(total - left);
        let (trios, replicas, rate) = (row.trios, row.shard_replicas, HumanBytes(status.copy_rate));
        bar.set_message(match row.holds_nothing() {
            true => format!("{} left for the others to verify", HumanBytes(row.stored)),
            false => format!("{trios} trios and {replicas} shard replicas left, {rate}/s"),
        });
        admin.rpc.host().sleep(POLL).await;
    }
    drop(bar);
    if keep {
        println!("Node {node} holds nothing now. Run this again without --keep to remove it.");
    } else {
        admin.ask_for_work(&SetStanding { node, standing: Standing::Removed }, LEASE).await??;
        println!("Node {node} has been removed, and may be switched off.");
    }
    Ok(())
}

/// A node has one standing, so maintenance would end a drain.
async fn end_maintenance(admin: &Admin, node: NodeId) -> Result<()> {
    if find(&admin.ask(&GetStatus).await?, node)?.info.standing == Standing::Draining {
        println!(
            "Node {node} is not in maintenance. Its drain lasts until `baton drain {node} --cancel`."
        );
        return Ok(());
    }
    reinstate(admin, node).await
}

async fn set_aside(admin: &Admin, node: NodeId) -> Result<()> {
    let status = admin.ask(&GetStatus).await?;
    if let row = find(&status, node)?
        && row.info.standing == Standing::Draining
    {
        ensure!(
            row.is_drained(),
            "node {node} is being drained; wait for that, or run `baton drain {node} --cancel` first"
        );
        println!("Node {node} has been drained, and may be stopped.");
        return Ok(());
    }
    ensure!(
        find(&status, node)?.info.parking().is_none(),
        "node {node} is parked, and may be stopped once `baton park` has said so"
    );
    ask_to_spare(admin, node).await.with_context(|| format!("node {node} cannot be spared"))?;
    let (host, began) = (admin.rpc.host(), admin.rpc.host().now());
    loop {
        let status = admin.ask(&GetStatus).await?;
        if find(&status, node)?.shards_led == 0 && status.council_leader != node {
            // Its mount gets no new window, but a new council leader assumes that it has one.
            host.sleep(WINDOW + DRIFT_MARGIN).await;
            // Another node may have failed, or been let go, meanwhile.
            ask_to_spare(admin, node).await.with_context(|| {
                format!("node {node} is marked, but cannot be spared now, so keep it running")
            })?;
            println!("Node {node} may be stopped. Afterwards: baton maintenance {node} --end");
            return Ok(());
        }
        if host.now() - began > HANDOVER_PATIENCE {
            bail!("node {node} is marked, but has not handed everything over; see `baton status`");
        }
        host.sleep(POLL).await;
    }
}

async fn ask_to_spare(admin: &Admin, node: NodeId) -> Result<()> {
    let (host, began) = (admin.rpc.host(), admin.rpc.host().now());
    loop {
        match admin.ask(&SetStanding { node, standing: Standing::Maintenance }).await? {
            Err(Denied::Needed) if host.now() - began < VOUCH_PATIENCE => host.sleep(POLL).await,
            outcome => return Ok(outcome?),
        }
    }
}

async fn evict(admin: &Admin, node: NodeId) -> Result<()> {
    match find(&admin.ask(&GetStatus).await?, node)?.session {
        Some(session) => {
            admin.ask_for_work(&Evict { session }, LEASE).await??;
            println!("Node {node} is fenced: nothing that it had yet to save will be applied.");
        }
        None => {
            // Its last may have only just expired.
            if let Some(info) =
                admin.map().await?.sessions.get(&node).filter(|it| it.expired_through > 0)
            {
                let session = SessionId { node, incarnation: info.expired_through };
                admin.ask_for_work(&Evict { session }, LEASE).await??;
            }
            println!("Node {node} has no session, so it holds no locks or tokens.");
        }
    }
    Ok(())
}

async fn declare_dead(admin: &Admin, node: NodeId) -> Result<()> {
    let (host, map) = (admin.rpc.host(), admin.map().await?);
    ensure!(
        map.level >= DeclareDead::LEVEL,
        "--dead needs format level {}; run `baton upgrade finish`, or leave it out",
        DeclareDead::LEVEL
    );
    // It may have died only just now.
    let give_up = host.now() + 3 * DeclareDead::SILENCE_MIN;
    loop {
        match admin.ask_for_work(&DeclareDead { node }, LEASE).await? {
            Err(Denied::InTouch) if host.now() < give_up => host.sleep(DEATH_POLL).await,
            Err(Denied::InTouch) => {
                bail!("node {node} is not dead: the council still hears from it. Nothing was done")
            }
            outcome => break outcome?,
        }
    }
    let copies = match map.nodes.get(&node).filter(|it| it.is_storage_member()) {
        Some(info) if info.standing == Standing::Maintenance => {
            format!(" Nothing is rebuilt until `baton maintenance {node} --end`.")
        }
        Some(_) => " What it stores is being rebuilt; `baton status` shows how far.".into(),
        None => String::new(),
    };
    println!("Node {node} is fenced, and its files and locks are free.{copies}");
    Ok(())
}

async fn write_off(admin: &Admin, confirmed: bool) -> Result<()> {
    let nodes = admin.ask(&GetStatus).await?.needed_disks;
    if !nodes.is_empty() {
        write_off_disks(admin, &nodes, confirmed).await?;
    }
    let trios = admin.ask(&GetStatus).await?.stranded_trios;
    let count = trios.len();
    if trios.is_empty() {
        println!("No trio is left to give up: a node counts as dead after a minute of silence.");
    } else if confirmed {
        admin.ask(&WriteOff { trios }).await?;
        let left = admin.ask(&GetStatus).await?.stranded_trios.len();
        ensure!(left == 0, "{left} trios are left, for want of working nodes with room");
        println!(
            "Gave up on {count} trios. `baton fsck --lost` lists the files that have lost data."
        );
    } else {
        bail!("{count} trios have no whole copy left; --yes gives up on their data for good");
    }
    Ok(())
}

/// Lets these nodes start afresh, and gives them a moment to.
async fn write_off_disks(admin: &Admin, nodes: &[NodeId], confirmed: bool) -> Result<()> {
    let names = names(nodes);
    ensure!(
        confirmed,
        "the missing disks of nodes {names} may hold last copies, or votes without which a part of \
         the tree never answers again; --yes gives up on them for good"
    );
    admin.ask(&WriteOffDisks { nodes: nodes.to_vec() }).await?;
    let (host, began) = (admin.rpc.host(), admin.rpc.host().now());
    let is_waiting = |row: &NodeStatus| row.info.disk == DiskState::WrittenOff;
    while admin.ask(&GetStatus).await?.nodes.iter().any(is_waiting)
        && host.now() - began < FRESH_START_PATIENCE
    {
        host.sleep(POLL).await;
    }
    println!("Gave up on the disks of nodes {names}.");
    Ok(())
}

async fn cap(admin: &Admin, bytes_per_second: Option<u64>) -> Result<()> {
    admin.ask(&SetRebuildCap { bytes_per_second }).await?;
    match bytes_per_second {
        Some(bytes) => println!("Each node now copies at most {}/s.", HumanBytes(bytes)),
        None => println!("Copying is no longer capped."),
    }
    Ok(())
}

fn names<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(NodeId::to_string)).join(", ")
}

fn find(status: &Status, node: NodeId) -> Result<&NodeStatus> {
    let row = status.nodes.iter().find(|row| row.node == node);
    row.with_context(|| format!("the cluster has no node {node}"))
}
