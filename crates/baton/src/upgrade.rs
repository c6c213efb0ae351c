//! `baton upgrade`, and what `status` says of an upgrade.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use baton_wire::{
    Level, Unserved,
    admin::{FinishUpgrade, GetStatus, NodeStatus, Status},
    map::Standing,
};
use serde_json::json;

use crate::{
    admin::{Admin, Target},
    status::name_nodes,
};

#[derive(clap::Subcommand)]
#[command(after_help = "\
A new release keeps to the formats of the last one until this is run, so until then any machine can
go back. `baton status` says where an upgrade stands.

Example:
  baton upgrade finish")]
pub enum Verb {
    /// Go over to the new release's formats. No earlier release can run in the cluster afterwards
    Finish {
        #[command(flatten)]
        target: Target,
        /// Go ahead though some workstations are away, and last ran the old release. Any of those that
        /// is only cut off loses its mount
        #[arg(long)]
        without_absent: bool,
    },
}

pub enum Stage<'a> {
    /// No node's release has a higher level than the cluster.
    None,
    /// Some do, but not those of these nodes.
    Mixed(Vec<&'a NodeStatus>),
    /// All of them speak this one, but for these workstations. Each may be off, or mounted and cut off.
    Ready(Level, Vec<&'a NodeStatus>),
}

impl<'a> Stage<'a> {
    pub fn of(status: &'a Status) -> Self {
        Self::among(&status.nodes, status.level)
    }

    fn among(all: &'a [NodeStatus], current: Level) -> Self {
        let nodes = all.iter().filter(|it| it.info.counts_for_level(it.session.is_some()));
        let (ahead, behind): (Vec<_>, Vec<_>) = nodes.partition(|it| it.info.level > current);
        match ahead.iter().map(|it| it.info.level).min() {
            None => Self::None,
            Some(level) if behind.is_empty() => {
                // One that is below the cluster's level has never started, or is shut out already.
                let lags = |it: &&NodeStatus| {
                    (current..level).contains(&it.info.level)
                        && it.info.standing != Standing::Removed
                };
                Self::Ready(level, all.iter().filter(lags).collect())
            }
            Some(_) => Self::Mixed(behind),
        }
    }

    /// The level to finish at, and whom that shuts out.
    fn goal(self, without_absent: bool) -> Result<Option<(Level, Vec<&'a NodeStatus>)>> {
        let remedy = match self {
            Self::None => return Ok(None),
            Self::Ready(level, absent) if absent.is_empty() || without_absent => {
                return Ok(Some((level, absent)));
            }
            Self::Ready(_, absent) => remedy_for_absent(&absent),
            Self::Mixed(behind) => remedy(&behind),
        };
        bail!("the upgrade cannot finish yet. {remedy}")
    }

    pub fn advice(&self) -> Option<String> {
        match self {
            Self::None => None,
            Self::Mixed(behind) => Some(format!("An upgrade is under way. {}", remedy(behind))),
            Self::Ready(_, absent) if !absent.is_empty() => {
                Some(format!("An upgrade is under way. {}", remedy_for_absent(absent)))
            }
            Self::Ready(level, _) => Some(format!(
                "Every node runs the new release, and can still go back. `baton upgrade finish` \
                 goes on to format level {level}, for good."
            )),
        }
    }

    pub fn to_json(&self) -> serde_json::Value {
        let (stage, behind) = match self {
            Self::None => ("none", &[][..]),
            Self::Mixed(behind) => ("mixed", &behind[..]),
            Self::Ready(_, absent) => ("ready", &absent[..]),
        };
        json!({ "stage": stage, "behind": Vec::from_iter(behind.iter().map(|it| it.node)) })
    }
}

/// Nodes that wait for the level are in touch, and so seem to be working.
pub fn advice_for_waiting(status: &Status) -> Option<String> {
    let waiting = Vec::from_iter(status.nodes.iter().filter(|it| it.info.level > Level::SERVED));
    (status.level < Level::SERVED && !waiting.is_empty()).then(|| {
        format!(
            "{}: waiting, with no replicas or mount, since {}.",
            name_nodes(&waiting),
            Unserved(status.level)
        )
    })
}

fn remedy(behind: &[&NodeStatus]) -> String {
    format!(
        "{}: still on the old release. Install the new one, or retire a machine that is gone with \
         `baton drain NODE`.",
        name_nodes(behind)
    )
}

fn remedy_for_absent(absent: &[&NodeStatus]) -> String {
    format!(
        "{}: away, and last seen on the old release. Bring them back and install the new one. If \
         they are off, `baton upgrade finish --without-absent` goes ahead.",
        name_nodes(absent)
    )
}

pub fn run(Verb::Finish { target, without_absent }: &Verb) -> Result<ExitCode> {
    target.run(async |admin| finish(&admin, *without_absent).await)?;
    Ok(ExitCode::SUCCESS)
}

async fn finish(admin: &Admin, without_absent: bool) -> Result<()> {
    let status = admin.ask(&GetStatus).await?;
    let Some((level, shut_out)) = Stage::of(&status).goal(without_absent)? else {
        println!(
            "There is no upgrade to finish: the cluster is at format level {}, the newest that its nodes speak.",
            status.level
        );
        return Ok(());
    };
    // If the two releases apply an entry differently, this is the last moment to go back.
    if let Some(shard) = baton_fsck::find_unequal_replicas(&admin.rpc, &admin.council).await? {
        bail!(
            "the upgrade cannot finish, since the replicas of shard {shard} differ; run `baton fsck`"
        );
    }
    admin.ask(&FinishUpgrade(level)).await?.context("the upgrade cannot finish yet")?;
    println!("The upgrade is finished: the cluster is at format level {level}.");
    if !shut_out.is_empty() {
        println!(
            "{}: not mounted now, and can mount only with the new release.",
            name_nodes(&shut_out)
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use baton_wire::{NodeId, map::NodeInfo};

    use super::*;

    fn node(number: u32, stores: bool, level: Level) -> NodeStatus {
        let info = NodeInfo { stores, level, ..NodeInfo::default() };
        NodeStatus { node: NodeId(number), info, ..NodeStatus::default() }
    }

    #[test]
    fn an_upgrade_waits_for_a_mounted_workstation_that_is_cut_off() {
        let (old, new) = (Level::NEWEST, Level(Level::NEWEST.0 + 1));
        let (cluster, second) = (baton_sim::Cluster::new(0, 5), std::time::Duration::from_secs(1));
        let (stores, workstation) = (cluster.nodes(), cluster.add(None));
        let (rpc, council) = (cluster.operator().clone(), cluster.council().clone());
        let admin = Admin { rpc, council, seeds: Vec::new() };
        cluster.world.run_for(second);
        cluster.world.block_on(async {
            let upgrade = async |node| {
                cluster.world.install(node, new);
                cluster.reload(node, second / 1000).await;
                cluster.world.sleep(2 * second).await;
            };
            cluster.world.install(admin.rpc.host().node(), new);
            for node in stores {
                upgrade(node).await;
            }
            cluster.world.isolate(&[workstation]);
            cluster.world.sleep(14 * second).await;
            let refusal = finish(&admin, false).await.unwrap_err().to_string();
            assert!(refusal.contains("Node 5: away"), "{refusal}");
            assert_eq!(cluster.map().await.level, old);

            cluster.world.heal();
            cluster.world.sleep(15 * second).await;
            cluster.mount(workstation).stat(baton_wire::Ino::ROOT).await.unwrap();
            upgrade(workstation).await;
            finish(&admin, false).await.unwrap();
            assert_eq!(cluster.map().await.level, new);
        });
        cluster.world.shutdown();
    }

    #[test]
    fn an_absent_workstation_is_named_and_not_shut_out_unasked() {
        let (old, new) = (Level(7), Level(8));
        let nodes = [node(0, true, new), node(5, false, old), node(6, false, Level::default())];
        let stage = || Stage::among(&nodes, old);
        assert!(stage().advice().unwrap().contains("Node 5: away"));
        assert_eq!(stage().to_json()["behind"], json!([5]));
        assert!(stage().goal(false).unwrap_err().to_string().contains("Node 5: away"));
        assert_eq!(stage().goal(true).unwrap().unwrap().0, new);
        assert_eq!(Stage::among(&nodes[..1], old).goal(false).unwrap().unwrap().0, new);
    }
}
