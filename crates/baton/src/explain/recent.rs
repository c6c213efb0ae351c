//! `baton explain --recent`: the mounts' last requests, recalls and waits.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use baton_wire::{
    NodeId,
    activity::GetWaits,
    recent::{Details, Event, GetRecent, Origin, Recent},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Subject;
use crate::{
    admin::Admin,
    enquiry::Enquiry,
    leaders::Leaders,
    viewer::Viewer,
    waits::{self, Waits},
};

const PATIENCE: Duration = Duration::from_secs(2);
/// Of one file's events, on all mounts together.
const LISTED_MAX: usize = 256;

/// All that this machine's mount remembers. It needs no other node, so it works while the cluster does not.
#[derive(Serialize, Deserialize)]
pub struct OfThisMount;

/// What all mounts remember of one file.
#[derive(Serialize, Deserialize)]
pub struct OfFile(pub Subject);

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// The oldest first.
    events: Vec<(NodeId, Event)>,
    totals: BTreeMap<String, u64>,
    /// What still goes on may have been pushed out of the ring.
    waits: Waits,
}

fn user_of(viewer: &Viewer) -> Result<Option<u32>> {
    match viewer {
        Viewer::Operator => Ok(None),
        Viewer::User(user) => Ok(Some(user.uid)),
        Viewer::Anyone => anyhow::bail!("requests are shown only to a known user"),
    }
}

impl Enquiry for OfThisMount {
    const NAME: &str = "recent";
    type Answer = History;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<History> {
        let (rpc, uid) = (&admin.rpc, user_of(viewer)?);
        let node = rpc.host().address().node;
        let reply = rpc.call(node, &GetRecent { ino: None, uid, most: u32::MAX }, PATIENCE).await;
        let Recent { events, totals } = reply.ok().context("this node's mount does not answer")?;
        let long = rpc.call(node, &GetWaits { ino: None }, PATIENCE).await.unwrap_or_default();
        let long = long.into_iter().filter(|_| uid.is_none()).map(|wait| (node, wait)).collect();
        Ok(History {
            events: events.into_iter().map(|event| (node, event)).collect(),
            totals: totals.into_iter().collect(),
            waits: Waits { long, unanswered: Vec::new() },
        })
    }
}

impl Enquiry for OfFile {
    const NAME: &str = "recent-of-file";
    /// `None` if the file is hidden.
    type Answer = Option<History>;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Self::Answer> {
        let (Self(file), map) = (self, admin.map().await?);
        ensure!(
            map.level >= GetRecent::LEVEL,
            "other nodes can be asked for this once the cluster's upgrade has been finished"
        );
        if !file.is_visible(&Leaders::new(admin, &map), viewer).await? {
            return Ok(None);
        }
        let ask = GetRecent { ino: Some(file.ino), uid: user_of(viewer)?, most: LISTED_MAX as u32 };
        let ask = async |node| (node, admin.rpc.call(node, &ask, PATIENCE).await);
        let mut history = History::default();
        for (node, reply) in join_all(super::mounts(&map).map(ask)).await {
            match reply {
                Ok(recent) => history.events.extend(recent.events.into_iter().map(|it| (node, it))),
                Err(_) => history.waits.unanswered.push(node),
            }
        }
        history.events.sort_by_key(|(_, event)| event.began);
        history.events.drain(..history.events.len().saturating_sub(LISTED_MAX));
        Ok(Some(history))
    }
}

impl History {
    pub fn print(&self, as_json: bool) {
        if as_json {
            return println!("{:#}", self.to_json());
        }
        println!("{:<27} {:>5} {:>10}  {:<14} details", "began", "node", "lasted", "what");
        for (node, event @ Event { lasted, kind, details, .. }) in &self.events {
            let lasted = lasted.map_or("goes on".into(), |it| format!("{it:.1?}"));
            let (began, node, details) = (began(event), node.to_string(), describe(details));
            println!("{began} {node:>5} {lasted:>10}  {kind:<14} {details}");
        }
        self.waits.long.iter().for_each(|wait| println!("{}", waits::describe(wait)));
        for node in &self.waits.unanswered {
            println!("The mount of node {node} does not answer.");
        }
    }

    fn to_json(&self) -> Value {
        let events = self.events.iter().map(|(node, event)| {
            let Details { ino, thread, origin, bytes, error } = event.details;
            json!({
                "began": began(event),
                "node": node,
                "seconds": event.lasted.map(|it| it.as_secs_f64()),
                "what": event.kind,
                "inode": ino,
                "thread": thread,
                "user": user(origin),
                "offset": bytes.map(|it| it.0),
                "length": bytes.map(|it| it.1),
                "errno": error.map(|it| it.0),
            })
        });
        json!({
            "events": events.collect::<Vec<_>>(),
            "totals": self.totals,
            "long_waits": self.waits.long.iter().map(waits::describe).collect::<Vec<_>>(),
            "unanswered": self.waits.unanswered,
        })
    }
}

/// As in the logs.
fn began(event: &Event) -> String {
    format!("{:.6}", jiff::Timestamp::UNIX_EPOCH.checked_add(event.began).unwrap_or_default())
}

fn user(origin: Origin) -> Option<u32> {
    match origin {
        Origin::User(uid) => Some(uid),
        Origin::Daemon => None,
    }
}

fn describe(&Details { ino, thread, origin, bytes, error }: &Details) -> String {
    let parts = [
        ino.map(|ino| format!("inode {ino}")),
        bytes.map(|(offset, len)| format!("{len} bytes at {offset}")),
        thread.map(|thread| format!("thread {thread}")),
        user(origin).map(|uid| format!("user {uid}")),
        error.map(|error| error.to_string()),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
