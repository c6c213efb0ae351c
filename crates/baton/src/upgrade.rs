//! `baton upgrade`, and what `status` says of an upgrade.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use baton_wire::{
    Level,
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
    Finish(Target),
}

pub enum Stage<'a> {
    /// No node's release has a higher level than the cluster.
    None,
    /// Some do, but not those of these nodes.
    Mixed(Vec<&'a NodeStatus>),
    /// All of them speak this one.
    Ready(Level),
}

impl<'a> Stage<'a> {
    pub fn of(status: &'a Status) -> Self {
        let nodes = status.nodes.iter().filter(|it| it.info.counts_for_level(it.session.is_some()));
        let (ahead, behind): (Vec<_>, Vec<_>) = nodes.partition(|it| it.info.level > status.level);
        match ahead.iter().map(|it| it.info.level).min() {
            None => Self::None,
            Some(level) if behind.is_empty() => Self::Ready(level),
            Some(_) => Self::Mixed(behind),
        }
    }

    pub fn advice(&self) -> Option<String> {
        match self {
            Self::None => None,
            Self::Mixed(behind) => Some(format!("An upgrade is under way. {}", remedy(behind))),
            Self::Ready(level) => Some(format!(
                "Every node runs the new release, and can still go back. `baton upgrade finish` \
                 goes on to format level {level}, for good."
            )),
        }
    }

    pub fn to_json(&self) -> serde_json::Value {
        let (stage, behind) = match self {
            Self::None => ("none", &[][..]),
            Self::Mixed(behind) => ("mixed", &behind[..]),
            Self::Ready(_) => ("ready", &[][..]),
        };
        json!({ "stage": stage, "behind": Vec::from_iter(behind.iter().map(|it| it.node)) })
    }
}

fn remedy(behind: &[&NodeStatus]) -> String {
    format!(
        "{}: still on the old release. Install the new one, or retire a machine that is gone with \
         `baton drain NODE`.",
        name_nodes(behind)
    )
}

pub fn run(Verb::Finish(target): &Verb) -> Result<ExitCode> {
    target.run(async |admin| finish(&admin).await)?;
    Ok(ExitCode::SUCCESS)
}

async fn finish(admin: &Admin) -> Result<()> {
    let status = admin.ask(&GetStatus).await?;
    let level = match Stage::of(&status) {
        Stage::None => {
            println!(
                "There is no upgrade to finish: the cluster is at format level {}, the newest that its nodes speak.",
                status.level
            );
            return Ok(());
        }
        Stage::Mixed(behind) => bail!("the upgrade cannot finish yet. {}", remedy(&behind)),
        Stage::Ready(level) => level,
    };
    // If the two releases apply an entry differently, this is the last moment to go back.
    if let Some(shard) = baton_fsck::find_unequal_replicas(&admin.rpc, &admin.council).await? {
        bail!(
            "the upgrade cannot finish, since the replicas of shard {shard} differ; run `baton fsck`"
        );
    }
    admin.ask(&FinishUpgrade(level)).await?.context("the upgrade cannot finish yet")?;
    println!("The upgrade is finished: the cluster is at format level {level}.");
    let is_shut_out =
        |it: &&NodeStatus| it.info.level < level && it.info.standing != Standing::Removed;
    let shut_out: Vec<_> = status.nodes.iter().filter(is_shut_out).collect();
    if !shut_out.is_empty() {
        println!(
            "{}: not mounted now, and can mount only with the new release.",
            name_nodes(&shut_out)
        );
    }
    Ok(())
}
