//! Figures in Prometheus's text format. `packaging/monitoring` has a dashboard and alerts for them.

use std::{fmt::Display, fs, time::Duration};

use baton_os::{Machine, Traffic};
use baton_wire::{
    Role,
    activity::{Activity, BUCKETS, ShardTraffic, Times, Work},
    admin::{NodeStatus, Status},
    snapshot::Summary,
};
use rustix::time::{ClockId, clock_gettime};

pub const TYPE: &str = "text/plain; version=0.0.4";

/// What one node knows of itself.
pub fn of_node(machine: &Machine, healthy: bool, activity: Option<Activity>) -> String {
    let mut page = Page::default();
    let (node, version) = (machine.identity().node, env!("CARGO_PKG_VERSION"));
    page.begin("baton_node_info", "gauge", "The node's number and release.");
    page.sample(&format!("{{node=\"{node}\",version=\"{version}\"}}"), 1);
    page.gauge("baton_node_healthy", "1 if /health says ok.", u8::from(healthy));
    page.gauge(
        "baton_ballast_missing_bytes",
        "Space that the node should hold back against a full disk, and cannot.",
        machine.missing_ballast(),
    );
    let mut traffic = |name, help, bytes: fn(&Traffic) -> u64| {
        page.begin(name, "counter", help);
        for role in [Role::Council, Role::Shard, Role::Store, Role::Mount] {
            let labels = format!("{{role=\"{role:?}\"}}").to_lowercase();
            page.sample(&labels, bytes(machine.traffic(role)));
        }
    };
    traffic("baton_sent_bytes_total", "Sent to other nodes.", Traffic::bytes_sent);
    traffic("baton_received_bytes_total", "Received from other nodes.", Traffic::bytes_received);
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    page.counter("process_cpu_seconds_total", "CPU time used.", cpu.as_secs_f64());
    if let Some(bytes) = resident_bytes() {
        page.gauge("process_resident_memory_bytes", "Memory in use.", bytes);
    }
    activity.inspect(|activity| add_mount(&mut page, activity));
    page.text
}

fn add_mount(page: &mut Page, activity: &Activity) {
    page.counter("baton_mount_read_bytes_total", "Read into the kernel.", activity.bytes_read);
    page.counter("baton_mount_written_bytes_total", "Written by programs.", activity.bytes_written);
    page.counter("baton_mount_failures_total", "Requests that gave EIO.", activity.failures);
    page.gauge(
        "baton_mount_inodes",
        "Files and directories in the kernel's cache.",
        activity.inodes,
    );
    let ShardTraffic { requests, recalls } = activity.traffic;
    page.counter("baton_mount_shard_requests_total", "Sent to shards' leaders.", requests);
    page.counter("baton_mount_recalls_total", "Times that a leader took tokens back.", recalls);
    page.begin("baton_mount_request_seconds", "histogram", "The time to serve the kernel.");
    for (work, times) in Work::ALL.iter().zip(&activity.times) {
        let label = format!("work=\"{work:?}\"").to_lowercase();
        let mut count = 0;
        for (bucket, in_bucket) in times.counts.iter().enumerate() {
            count += in_bucket;
            let bound = match bucket + 1 {
                BUCKETS => "+Inf".into(),
                _ => Times::bound(bucket).as_secs_f64().to_string(),
            };
            page.sample(&format!("_bucket{{{label},le=\"{bound}\"}}"), count);
        }
        page.sample(&format!("_sum{{{label}}}"), times.total.as_secs_f64());
        page.sample(&format!("_count{{{label}}}"), count);
    }
}

fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// What the council knows, which is the same from whichever node it is asked.
pub fn of_cluster(status: &Status) -> String {
    let mut page = Page::default();
    let nodes = |which: fn(&NodeStatus) -> bool| status.nodes.iter().filter(|it| which(it)).count();
    let figures = [
        (
            "baton_safety",
            "0 safe, 1 degraded, 2 at risk, 3 unavailable, 4 lost.",
            status.safety as usize,
        ),
        ("baton_storage_nodes", "Nodes that store.", nodes(|node| node.info.stores)),
        (
            "baton_silent_nodes",
            "Storage nodes out of touch.",
            nodes(|it| it.info.stores && it.info.silent),
        ),
        ("baton_full_nodes", "Nodes with no room for data.", nodes(|node| node.info.full)),
        (
            "baton_scrub_overdue_nodes",
            "Nodes with copies that have gone unverified for three weeks.",
            nodes(NodeStatus::is_scrub_overdue),
        ),
        ("baton_mounts", "Mounts with a live session.", nodes(|node| node.session.is_some())),
        ("baton_shards", "Parts of the namespace.", status.shards),
        ("baton_leaderless_shards", "Shards that cannot answer.", status.leaderless_shards),
    ];
    figures.into_iter().for_each(|(name, help, value)| page.gauge(name, help, value));
    page.gauge("baton_capacity_bytes", "Room for files, after three copies.", status.usage.total);
    page.gauge("baton_free_bytes", "What is left of that.", status.usage.free);
    let Summary { named, scheduled, pinned, lacks_room } = status.snapshots;
    page.gauge("baton_snapshots", "Named and scheduled snapshots.", named + scheduled);
    page.gauge("baton_snapshot_bytes", "What only snapshots keep.", pinned);
    page.gauge(
        "baton_snapshots_lack_room",
        "1 while full disks stop the schedule.",
        u8::from(lacks_room),
    );
    page.gauge("baton_rebuild_bytes", "Still to be copied.", status.bytes_to_copy);
    let known = status.unverified().filter(|unverified| !unverified.may_be_older);
    page.gauge(
        "baton_unverified_seconds",
        "Every chunk in reach was verified within this time. NaN while that is not known.",
        known.map_or(f64::NAN, |unverified| unverified.age.as_secs_f64()),
    );
    page.begin("baton_trios", "gauge", "Trios, by their complete copies in touch.");
    for (copies, count) in status.trios_by_copies.iter().enumerate() {
        page.sample(&format!("{{copies=\"{copies}\"}}"), count);
    }
    page.text
}

#[derive(Default)]
struct Page {
    text: String,
    metric: &'static str,
}

impl Page {
    fn begin(&mut self, metric: &'static str, kind: &str, help: &str) {
        self.text += &format!("# HELP {metric} {help}\n# TYPE {metric} {kind}\n");
        self.metric = metric;
    }

    fn sample(&mut self, suffix: &str, value: impl Display) {
        self.text += &format!("{}{suffix} {value}\n", self.metric);
    }

    fn gauge(&mut self, metric: &'static str, help: &str, value: impl Display) {
        self.begin(metric, "gauge", help);
        self.sample("", value);
    }

    fn counter(&mut self, metric: &'static str, help: &str, value: impl Display) {
        self.begin(metric, "counter", help);
        self.sample("", value);
    }
}
