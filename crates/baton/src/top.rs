//! `baton top`: what the shards' leaders and the mounts are busy with. Whatever a mount serves from
//! its cache never reaches a leader, so the files listed are those that caching does not help.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io::{IsTerminal, Write},
    process::ExitCode,
    time::Duration,
};

use anyhow::Result;
use baton_host::Time;
use baton_wire::{
    NodeId, ShardId,
    activity::{GetActivity, GetJobs, JobActivity},
    audit::{Busy, GetBusy, Tally},
    map::{ClusterMap, SessionInfo},
    printable,
};
use futures::future::{join, join_all};
use indicatif::HumanBytes;
use nix::unistd::User;
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    admin::{Admin, Target},
    enquiry::{self, Enquiry},
    leaders::Leaders,
    viewer::Viewer,
};

const REFRESH: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const MOUNT_PATIENCE: Duration = Duration::from_millis(500);
/// The first question also pays for a handshake with every node.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// Among this many of the busiest files, a user is shown those that they may see.
const CANDIDATES_MAX: usize = 48;
/// Files that lie deeper are not named.
const DEPTH_MAX: usize = 64;

#[derive(clap::Args)]
#[command(after_help = "\
Figures are per second. Without a terminal, it prints once.

Examples:
  baton top
  baton top -c /tmp/farm --json | jq '.files[0]'")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// How many files, shards, nodes and jobs to list
    #[arg(long, short = 'n', default_value_t = 12)]
    rows: usize,
    /// Print one JSON object and stop
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Busiest {
    pub files: Vec<Row>,
    pub shards: Vec<Row>,
    pub nodes: Vec<NodeRow>,
    pub jobs: Vec<JobRow>,
    pub unanswered: Vec<ShardId>,
}

/// Rates per second.
#[derive(Serialize, Deserialize)]
pub struct Row {
    #[serde(serialize_with = "as_text")]
    pub name: Vec<u8>,
    pub queries: f64,
    pub changes: f64,
    pub recalls: f64,
}

/// JSON has its own escapes, but none for bytes that are not UTF-8.
fn as_text<S: Serializer>(name: &[u8], to: S) -> Result<S::Ok, S::Error> {
    match to.is_human_readable() {
        true => to.serialize_str(&String::from_utf8_lossy(name)),
        false => name.serialize(to),
    }
}

/// What a node's programs asked of its mount, per second.
#[derive(Serialize, Deserialize)]
pub struct NodeRow {
    node: NodeId,
    requests: u64,
    bytes_read: u64,
    bytes_written: u64,
}

/// What one user's threads in one control group asked of a mount, per second.
#[derive(Serialize, Deserialize)]
pub struct JobRow {
    node: NodeId,
    requests: u64,
    uid: u32,
    /// As this machine knows it.
    user: Option<String>,
    control_group: Option<String>,
    /// The busiest process.
    pid: u32,
    program: String,
}

/// Each mount's requests, bytes read and bytes written so far, and its jobs' requests.
struct Totals {
    at: Time,
    mounts: BTreeMap<NodeId, [u64; 3]>,
    jobs: BTreeMap<NodeId, Vec<JobActivity>>,
}

impl Totals {
    async fn gather(admin: &Admin, map: &ClusterMap, patience: Duration) -> Self {
        let ask = async |&node| {
            let activity = admin.rpc.call(node, &GetActivity, patience).await.ok()??;
            Some((node, [activity.requests(), activity.bytes_read, activity.bytes_written]))
        };
        let at = admin.rpc.host().now();
        let is_live = |info: &SessionInfo| info.incarnation > info.expired_through;
        let mounted = map.sessions.iter().filter(|(_, info)| is_live(info));
        let ask_jobs =
            async |&node| Some((node, admin.rpc.call(node, &GetJobs, patience).await.ok()?));
        let with_jobs = mounted.clone().filter(|_| map.level >= GetJobs::LEVEL);
        let (mounts, jobs) = join(
            join_all(mounted.map(|(node, _)| ask(node))),
            join_all(with_jobs.map(|(node, _)| ask_jobs(node))),
        )
        .await;
        let jobs = jobs.into_iter().flatten().collect();
        Self { at, mounts: mounts.into_iter().flatten().collect(), jobs }
    }

    /// A user is shown only their own.
    fn busiest_jobs_since(&self, earlier: &Self, rows: usize, viewer: &Viewer) -> Vec<JobRow> {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let row = |node, job: &JobActivity| {
            let is_same = |it: &&JobActivity| (it.user, &it.group) == (job.user, &job.group);
            let before = earlier.jobs.get(&node)?.iter().find(is_same).map_or(0, |it| it.requests);
            let is_shown = match viewer {
                Viewer::Operator => true,
                Viewer::User(user) => user.uid == job.user,
                Viewer::Anyone => false,
            };
            let requests = (job.requests.saturating_sub(before) as f64 / seconds) as u64;
            (is_shown && requests > 0).then(|| JobRow {
                node,
                requests,
                uid: job.user,
                user: None,
                control_group: job.group.clone(),
                pid: job.process,
                program: job.program.clone(),
            })
        };
        let all = self.jobs.iter().flat_map(|(node, jobs)| jobs.iter().map(|it| (*node, it)));
        let mut jobs = Vec::from_iter(all.filter_map(|(node, job)| row(node, job)));
        jobs.sort_by_key(|row| std::cmp::Reverse(row.requests));
        jobs.truncate(rows);
        jobs
    }

    fn busiest_since(&self, earlier: &Self, rows: usize) -> Vec<NodeRow> {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let row = |(&node, totals): (&NodeId, &[u64; 3])| {
            let before = earlier.mounts.get(&node)?;
            let [requests, bytes_read, bytes_written] =
                [0, 1, 2].map(|i| (totals[i].saturating_sub(before[i]) as f64 / seconds) as u64);
            Some(NodeRow { node, requests, bytes_read, bytes_written })
        };
        let mut nodes: Vec<_> = self.mounts.iter().filter_map(row).collect();
        nodes.sort_by_key(|row| std::cmp::Reverse(row.requests));
        nodes.truncate(rows);
        nodes
    }
}

impl Row {
    fn new(name: impl Into<Vec<u8>>, tally: Tally, over: Duration) -> Self {
        let rate = |count: u64| (count as f64 / over.as_secs_f64().max(1.0)).round();
        let [queries, changes, recalls] = [tally.queries, tally.changes, tally.recalls].map(rate);
        Self { name: name.into(), queries, changes, recalls }
    }

    fn busier_first(&self, other: &Self) -> std::cmp::Ordering {
        let sum = |row: &Self| row.queries + row.changes + row.recalls;
        sum(other).total_cmp(&sum(self))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    rows: usize,
    is_first: Cell<bool>,
}

impl Enquiry for Sample {
    const NAME: &str = "top";
    type Answer = Busiest;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Busiest> {
        let map = admin.map().await?;
        if self.is_first.get() {
            Totals::gather(admin, &map, FIRST_PATIENCE).await;
            // Leaders start counting when they are first asked.
            busiest(admin, &map, 0, viewer).await;
        }
        let earlier = Totals::gather(admin, &map, MOUNT_PATIENCE).await;
        admin.rpc.host().sleep(REFRESH).await;
        let map = admin.map().await?;
        let busiest = busiest(admin, &map, self.rows, viewer).await;
        let totals = Totals::gather(admin, &map, MOUNT_PATIENCE).await;
        let jobs = totals.busiest_jobs_since(&earlier, self.rows, viewer);
        Ok(Busiest { nodes: totals.busiest_since(&earlier, self.rows), jobs, ..busiest })
    }
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let is_live = !args.json && std::io::stdout().is_terminal();
    let sample = Sample { rows: args.rows, is_first: true.into() };
    enquiry::ask_until(&args.target, &sample, |mut busiest| {
        sample.is_first.set(false);
        for job in &mut busiest.jobs {
            job.user = User::from_uid(job.uid.into()).ok().flatten().map(|it| it.name);
        }
        let screen = match args.json {
            true => serde_json::to_string_pretty(&busiest)?,
            false => render(&busiest),
        };
        writeln!(std::io::stdout(), "{}{screen}", if is_live { CLEAR_SCREEN } else { "" })?;
        Ok((!is_live).then_some(ExitCode::SUCCESS))
    })
}

/// Asks every shard what it has done since it was last asked.
pub async fn busiest(admin: &Admin, map: &ClusterMap, rows: usize, viewer: &Viewer) -> Busiest {
    let ask = async |&shard| (shard, admin.ask_shard(map, shard, &GetBusy { shard }).await);
    let (mut busiest, mut files) = (Busiest::default(), Vec::new());
    for (shard, reply) in join_all(map.shards.keys().map(ask)).await {
        let (Ok(Busy { over, total, inodes }), Some(leader)) = (reply, map.shards[&shard].leader)
        else {
            busiest.unanswered.push(shard);
            continue;
        };
        busiest.shards.push(Row::new(format!("{shard}, led by node {leader}"), total, over));
        files.extend(inodes.into_iter().map(|(ino, n)| (ino, Row::new(String::new(), n, over))));
    }
    busiest.shards.sort_by(Row::busier_first);
    busiest.shards.truncate(rows);
    files.sort_by(|(_, a), (_, b)| a.busier_first(b));
    let is_operator = *viewer == Viewer::Operator;
    files.truncate(if is_operator || rows == 0 { rows } else { CANDIDATES_MAX });
    let leaders = Leaders::new(admin, map).impatient();
    let named = files.into_iter().map(async |(ino, row)| {
        let path = viewer.path_within(&leaders, ino, &[], DEPTH_MAX).await.ok().flatten();
        let name = path.or_else(|| is_operator.then(|| format!("(inode {ino})").into()))?;
        Some(Row { name, ..row })
    });
    busiest.files = join_all(named).await.into_iter().flatten().take(rows).collect();
    busiest
}

fn render(busiest: &Busiest) -> String {
    let mut lines = Vec::new();
    for (title, rows) in [("FILE OR DIRECTORY", &busiest.files), ("SHARD", &busiest.shards)] {
        lines.push(format!("{:>9} {:>9} {:>9}  {title}", "QUERIES/s", "CHANGES/s", "RECALLS/s"));
        for Row { name, queries, changes, recalls } in rows {
            lines.push(format!("{queries:>9} {changes:>9} {recalls:>9}  {}", printable(name)));
        }
        lines.push(String::new());
    }
    lines.push(format!("{:>10} {:>11} {:>11}  NODE", "REQUESTS/s", "READ/s", "WRITTEN/s"));
    for &NodeRow { node, requests, bytes_read, bytes_written } in &busiest.nodes {
        let [read, written] = [bytes_read, bytes_written].map(|n| HumanBytes(n).to_string());
        lines.push(format!("{requests:>10} {read:>11} {written:>11}  {node}"));
    }
    lines.push(format!(
        "\n{:>10} {:>5}  {:<12} {:<24} JOB",
        "REQUESTS/s", "NODE", "USER", "BUSIEST PROCESS"
    ));
    for JobRow { node, requests, uid, user, control_group, pid, program } in &busiest.jobs {
        let user = user.as_ref().map_or(uid.to_string(), |it| printable(it.as_bytes()).to_string());
        let process = if *pid == 0 {
            String::new()
        } else {
            format!("{pid} {}", printable(program.as_bytes()))
        };
        let group =
            printable(control_group.as_deref().unwrap_or("(short-lived threads)").as_bytes());
        lines.push(format!("{requests:>10} {:>5}  {user:<12} {process:<24} {group}", node.0));
    }
    lines.extend(busiest.unanswered.iter().map(|shard| format!("Shard {shard} did not answer.")));
    lines.join("\n")
}
