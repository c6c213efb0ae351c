//! `baton explain`: why a file is slow or stuck.

pub mod recent;

use std::{
    fmt::Display,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use baton_wire::{
    Ino, NodeId, SessionId,
    audit::{Explain, Explanation},
    fs::{Lock, LockFamily, LockMode, Name},
    map::ClusterMap,
};
use indicatif::HumanBytes;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    admin::{Admin, Target},
    enquiry::{self, Enquiry},
    leaders::Leaders,
    viewer::Viewer,
    waits::{self, Waits},
};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton explain /mnt/baton/shots/010/manifest
  baton explain -c /tmp/farm /tmp/farm/mnt/0/out --json | jq .waiters
  baton explain --recent | tail -100")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A file or directory on a mount of the cluster
    #[arg(required_unless_present = "recent")]
    path: Option<PathBuf>,
    /// List the last requests, recalls and waits: the file's on all mounts, or with no path all on
    /// this machine's mount. Only root sees other users' requests
    #[arg(long)]
    recent: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Subject {
    ino: Ino,
    /// The way by which the user came to it.
    typed: Vec<Name>,
    /// The last directory on that way. It tells a hard link from the name that the shard has noted.
    dir: Option<Ino>,
}

impl Subject {
    fn at(typed_path: &Path) -> Result<Self> {
        let path = typed_path.display();
        // A `stat` never waits for a writer or a lock, so it works on a file that is stuck.
        let stat =
            rustix::fs::stat(typed_path).with_context(|| format!("cannot look at {path}"))?;
        let is_fuse = rustix::fs::statfs(typed_path)?.f_type == libc::FUSE_SUPER_MAGIC;
        ensure!(is_fuse, "{path} is not on a BatonFS mount");
        let is_past = crate::dev::mounts::is_snapshot(stat.st_dev)?;
        ensure!(!is_past, "{path} is on a mount of snapshots; give the path in the live tree");
        let real = typed_path.canonicalize().unwrap_or_default();
        let typed = real.iter().filter_map(|part| Name::new(part.as_bytes()).ok()).collect();
        let dir = real.parent().and_then(|it| rustix::fs::stat(it).ok()).map(|it| Ino(it.st_ino));
        Ok(Self { ino: Ino(stat.st_ino), typed, dir })
    }

    async fn is_visible(&self, leaders: &Leaders<'_>, viewer: &Viewer) -> Result<bool> {
        // An operator may also ask about a file that has no name left.
        if *viewer == Viewer::Operator {
            return Ok(true);
        }
        let Self { ino, ref typed, dir } = *self;
        let link = dir.zip(typed.last().map(Name::cookie));
        Ok(viewer.path_of(leaders, ino, typed).await?.is_some()
            || viewer.path_through(leaders, ino, link, typed, usize::MAX).await?.is_some())
    }
}

impl Enquiry for Subject {
    const NAME: &str = "explain";
    /// A file that is hidden gives the same as one that does not exist.
    type Answer = Option<(ClusterMap, Explanation, Waits)>;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Self::Answer> {
        let (ino, map) = (self.ino, admin.map().await?);
        let leaders = Leaders::new(admin, &map);
        if !self.is_visible(&leaders, viewer).await? {
            return Ok(None);
        }
        let found = leaders.ask(ino.shard(), &Explain { ino }).await?;
        let waits = Waits::gather(admin, map.level, mounts(&map), Some(ino)).await;
        let ClusterMap { nodes, shards, trios, .. } = map;
        Ok(found
            .map(|it| (ClusterMap { nodes, shards, trios, ..ClusterMap::default() }, it, waits)))
    }
}

fn mounts(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    let live = map.sessions.iter().filter(|(_, it)| it.incarnation > it.expired_through);
    live.map(|(node, _)| *node)
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let Some(path) = &args.path else {
        enquiry::ask_this_machine(&args.target, &recent::OfThisMount)?.print(args.json);
        return Ok(ExitCode::SUCCESS);
    };
    let subject = Subject::at(path)?;
    let hidden =
        || format!("this cluster does not have {}, or it is hidden from you", path.display());
    if args.recent {
        let history = enquiry::ask(&args.target, &recent::OfFile(subject))?;
        history.with_context(hidden)?.print(args.json);
        return Ok(ExitCode::SUCCESS);
    }
    let (map, found, waits) = enquiry::ask(&args.target, &subject)?.with_context(hidden)?;
    match args.json {
        true => println!("{:#}", to_json(&map, &found, &waits)),
        false => print(&map, &found, &waits),
    }
    Ok(ExitCode::SUCCESS)
}

/// The first thing that would keep a program waiting.
fn verdict(map: &ClusterMap, found: &Explanation, waits: &Waits) -> String {
    let nodes = |sessions: &[SessionId]| list(sessions.iter().map(|s| label(map, s.node)));
    let own_wait = waits.long.iter().find(|(_, wait)| wait.ino.is_some());
    if let Some(wait) = own_wait.filter(|(_, wait)| wait.cause.culprit().is_some()) {
        waits::describe(wait)
    } else if let (Some(writer), Some(waited)) = (found.writer, found.writer_awaited) {
        format!(
            "Others have waited {waited:.1?} for node {} to save its writes. If it has died they \
             go on when its lease ends; `baton evict {}` ends it now.",
            label(map, writer.node),
            writer.node
        )
    } else if let Some(owner) = found.owner.filter(|_| found.is_owner_awaited) {
        format!(
            "Others are waiting for node {} to save its mapped pages. If it has died they go on \
             when its lease ends; `baton evict {}` ends it now.",
            label(map, owner.node),
            owner.node
        )
    } else if let Some((.., waited)) = found.waiters.first() {
        format!("Waiting for a lock: {}, the first for {waited:.0?}.", found.waiters.len())
    } else if !found.recalled.is_empty() {
        format!("A change is waiting for node {} to drop its cache.", nodes(&found.recalled))
    } else if found.in_transaction {
        "A rename, link or removal that involves another shard is under way.".into()
    } else if let Some(wait) = own_wait {
        waits::describe(wait)
    } else if found.contended {
        "It changes too often to be cached, so every use costs a trip to its leader.".into()
    } else {
        "Nothing is waiting for it.".into()
    }
}

fn print(map: &ClusterMap, found: &Explanation, waits: &Waits) {
    let (attr, shard) = (found.attr, found.attr.ino.shard());
    println!("{}\n", verdict(map, found, waits));
    println!("inode    {}: {:?}, {}", attr.ino, attr.kind, HumanBytes(attr.size));
    if let Some(info) = map.shards.get(&shard) {
        let members = list(info.seats.members.iter().map(|seat| label(map, seat.node)));
        println!("shard    {shard}, on nodes {members}; led by {}", list(info.leader));
    }
    if found.inline > 0 {
        println!("data     {} in the shard itself", HumanBytes(found.inline));
    }
    for (trio, bytes) in &found.trios {
        let members = map.trios.get(trio).into_iter().flat_map(|info| &info.members);
        let copies = members.map(|member| {
            label(map, member.node) + if member.complete { "" } else { " (rebuilding)" }
        });
        println!("data     {} on nodes {}", HumanBytes(*bytes), list(copies));
    }
    println!("writer   {}", list(found.writer.map(|session| label(map, session.node))));
    println!("mapper   {}", list(found.owner.map(|session| label(map, session.node))));
    println!("cached   {}", list(found.readers.iter().map(|session| label(map, session.node))));
    for (session, lock) in &found.locks {
        println!("lock     {}", describe(map, *session, lock));
    }
    for (session, lock, waited) in &found.waiters {
        println!("waiting  {}, for {waited:.0?}", describe(map, *session, lock));
    }
    waits.long.iter().for_each(|wait| println!("slow     {}", waits::describe(wait)));
    if !waits.unanswered.is_empty() {
        println!("unknown  no answer from the mount of node {}", list(&waits.unanswered));
    }
}

fn to_json(map: &ClusterMap, found: &Explanation, waits: &Waits) -> Value {
    let nodes = |sessions: &[SessionId]| sessions.iter().map(|s| s.node).collect::<Vec<_>>();
    let locks =
        found.locks.iter().map(|(session, lock)| json!({"node": session.node, "lock": lock}));
    let waiters = found.waiters.iter().map(|(session, lock, waited)| {
        json!({"node": session.node, "lock": lock, "seconds": waited.as_secs()})
    });
    let data = found.trios.iter().map(|(trio, bytes)| {
        json!({"trio": trio, "bytes": bytes, "copies": map.trios.get(trio).map(|t| &t.members)})
    });
    let long_waits = waits.long.iter().map(|it @ (node, wait)| {
        let (thread, seconds) = (wait.cause.culprit(), wait.lasted.as_secs());
        json!({"node": node, "thread": thread, "seconds": seconds, "text": waits::describe(it)})
    });
    let shard = found.attr.ino.shard();
    json!({
        "verdict": verdict(map, found, waits),
        "inode": found.attr.ino,
        "size": found.attr.size,
        "shard": shard,
        "leader": map.shards.get(&shard).and_then(|info| info.leader),
        "inline_bytes": found.inline,
        "data": data.collect::<Vec<_>>(),
        "writer": found.writer.map(|session| session.node),
        "writer_awaited_seconds": found.writer_awaited.map(|waited| waited.as_secs_f64()),
        "mapper": found.owner.map(|session| session.node),
        "mapper_awaited": found.is_owner_awaited,
        "readers": nodes(&found.readers),
        "recalled": nodes(&found.recalled),
        "contended": found.contended,
        "in_transaction": found.in_transaction,
        "locks": locks.collect::<Vec<_>>(),
        "waiters": waiters.collect::<Vec<_>>(),
        "long_waits": long_waits.collect::<Vec<_>>(),
        "unanswered": waits.unanswered,
    })
}

fn describe(map: &ClusterMap, session: SessionId, lock: &Lock) -> String {
    let mode = if lock.mode == LockMode::Shared { "shared" } else { "exclusive" };
    let what = match lock.family {
        LockFamily::Flock => "flock".into(),
        LockFamily::Range if lock.end >= i64::MAX as u64 => format!("from byte {}", lock.start),
        LockFamily::Range => format!("bytes {} to {}", lock.start, lock.end),
    };
    format!("{mode}, {what}: process {} on node {}", lock.pid, label(map, session.node))
}

fn label(map: &ClusterMap, node: NodeId) -> String {
    let is_silent = map.nodes.get(&node).is_some_and(|info| info.silent);
    format!("{node}{}", if is_silent { " (silent)" } else { "" })
}

fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}
