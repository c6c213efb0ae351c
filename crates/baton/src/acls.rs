//! `baton acls`, and what `status` says of access control lists.

use std::{process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use baton_wire::{
    acl::{self, DeclareAcls, Stage, SurveyAcls},
    admin::{GetStatus, NodeStatus, Status},
    timing::PATIENCE,
};
use serde_json::json;

use crate::admin::{Admin, Target};

const NODES_NAMED: usize = 8;
const POLL: Duration = Duration::from_millis(100);

pub const COST: &str = "Users who do not own a directory or file now pay requests at each check of \
    their permissions. `cache_acls = true` in a node's settings saves those, and permissions stay \
    exact; but `fgetxattr` there can show an old list while all of the node's processes are frozen.";

#[derive(clap::Subcommand)]
#[command(after_help = "\
While the tree has no access control list, kernels cache that, and every user is as quick as a file's
owner. So the first list waits for the word of every mount, or for the end of a silent one's session.
`baton status` says which state the tree is in.

Examples:
  baton acls allow      before a job that sets lists and must not wait
  baton acls survey     after the last list has been removed")]
pub enum Verb {
    /// Declare that the tree has access control lists, so that setting one never waits for a mount
    Allow {
        #[command(flatten)]
        target: Target,
        /// Has no effect: absent mounts never hold the declaration up
        #[arg(long)]
        without_absent: bool,
    },
    /// Withdraw that, and find out now whether the tree or its snapshots have any
    Survey {
        #[command(flatten)]
        target: Target,
    },
}

pub fn run(verb: &Verb) -> Result<ExitCode> {
    let status = match verb {
        Verb::Allow { target, .. } => target.run(async |admin| allow(&admin).await)?,
        Verb::Survey { target } => target.run(async |admin| survey(&admin).await)?,
    };
    println!("Access control lists: {}", describe(&status));
    Ok(ExitCode::SUCCESS)
}

async fn current_status(admin: &Admin) -> Result<Status> {
    let status = admin.ask(&GetStatus).await?;
    ensure!(
        status.level >= acl::LEVEL,
        "lists are always allowed, and never cached, until `baton upgrade finish` has been run"
    );
    Ok(status)
}

async fn allow(admin: &Admin) -> Result<Status> {
    let mut status = current_status(admin).await?;
    loop {
        let absent = marked(&status).filter(|it| it.session.is_none());
        let order =
            DeclareAcls { without: absent.map(|it| it.node).collect(), without_forgotten: true };
        let answer = admin.ask_for_work(&order, PATIENCE).await;
        status = admin.ask(&GetStatus).await?;
        match (answer, advice(&status)) {
            (Ok(true), _) => return Ok(status),
            // A lease has ended meanwhile, or a mount has come back.
            (Ok(false), _) => {}
            (Err(error), advice) => return Err(advice.map_or(error, anyhow::Error::msg)),
        }
    }
}

async fn survey(admin: &Admin) -> Result<Status> {
    current_status(admin).await?;
    admin.ask(&SurveyAcls).await?;
    loop {
        let status = admin.ask(&GetStatus).await?;
        if !matches!(status.acls.acls.stage, Stage::Unknown | Stage::Barring) {
            return Ok(status);
        }
        ensure!(status.ready, "a shard has no leader. The survey goes on; see `baton status`");
        admin.rpc.host().sleep(POLL).await;
    }
}

fn marked(status: &Status) -> impl Iterator<Item = &NodeStatus> {
    status.nodes.iter().filter(|it| status.acls.marked.contains(&it.node))
}

pub fn describe(status: &Status) -> String {
    match status.acls.acls.stage {
        _ if status.level < acl::LEVEL => format!("unknown before format level {}", acl::LEVEL),
        Stage::Unknown | Stage::Barring => "the shards are looking for some".into(),
        Stage::Absent => "none, so every user is as quick as a file's owner".into(),
        Stage::Wanted => "the first is being set".into(),
        Stage::Present => format!("in the tree or a snapshot. {COST}"),
        Stage::Declared => format!("declared. {COST}"),
    }
}

/// Who keeps a list from being set, once somebody has asked for one.
pub fn advice(status: &Status) -> Option<String> {
    let mounted = Vec::from_iter(marked(status).filter(|it| it.session.is_some()));
    let is_waiting = matches!(status.acls.acls.stage, Stage::Wanted | Stage::Declared);
    (is_waiting && !mounted.is_empty()).then(|| {
        format!(
            "Access control lists are waiting for {} to drop what was cached. If that lasts, \
             restart the node.",
            name(&mounted)
        )
    })
}

fn name(nodes: &[&NodeStatus]) -> String {
    let named = nodes.iter().take(NODES_NAMED);
    let names = named.map(|it| format!("node {} at {}", it.node, it.info.endpoint));
    let more = (nodes.len() > NODES_NAMED).then(|| format!("{} more", nodes.len() - NODES_NAMED));
    Vec::from_iter(names.chain(more)).join(", ")
}

pub fn to_json(status: &Status) -> serde_json::Value {
    let state = match status.acls.acls.stage {
        Stage::Unknown | Stage::Barring => "unknown",
        Stage::Absent | Stage::Wanted => "none",
        Stage::Present => "present",
        Stage::Declared => "declared",
    };
    let absent = marked(status).filter(|it| it.session.is_none()).map(|it| it.node);
    json!({ "state": state, "absent": Vec::from_iter(absent) })
}
