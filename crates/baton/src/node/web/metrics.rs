//! Figures in Prometheus's text format. `packaging/monitoring` has a dashboard and alerts for them.

use std::{fs, time::Duration};

use baton_os::{Machine, Traffic};
use baton_wire::{
    Role,
    activity::{Activity, BUCKETS, ShardTraffic, Times, Work},
    admin::{NodeStatus, Status},
    map::ClusterMap,
    snapshot::Summary,
};
use num_traits::AsPrimitive;
use prometheus::{
    TextEncoder,
    proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType},
};
use rustix::time::{ClockId, clock_gettime};

pub const TYPE: &str = prometheus::TEXT_FORMAT;

/// What one node knows of itself.
pub fn of_node(machine: &Machine, healthy: bool, activity: Option<Activity>) -> String {
    let mut page = Page::default();
    let node = machine.identity().node.to_string();
    let labels = [("node", &*node), ("version", env!("CARGO_PKG_VERSION"))];
    let info = labelled(gauge(1), &labels);
    page.add("baton_node_info", MetricType::GAUGE, "The node's number and release.", [info]);
    page.gauge("baton_node_healthy", "1 if /health says ok.", u8::from(healthy));
    page.gauge(
        "baton_ballast_missing_bytes",
        "Space that the node should hold back against a full disk, and cannot.",
        machine.missing_ballast(),
    );
    let mut traffic = |name, help, bytes: fn(&Traffic) -> u64| {
        let by_role = [Role::Council, Role::Shard, Role::Store, Role::Mount].map(|role| {
            let label = format!("{role:?}").to_lowercase();
            labelled(counter(bytes(machine.traffic(role))), &[("role", &label)])
        });
        page.add(name, MetricType::COUNTER, help, by_role);
    };
    traffic("baton_sent_bytes_total", "Sent to other nodes.", Traffic::bytes_sent);
    traffic("baton_received_bytes_total", "Received from other nodes.", Traffic::bytes_received);
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    page.counter("process_cpu_seconds_total", "CPU time used.", cpu.as_secs_f64());
    if let Some(bytes) = resident_bytes() {
        page.gauge("process_resident_memory_bytes", "Memory in use.", bytes);
    }
    activity.inspect(|activity| add_mount(&mut page, activity));
    page.encode()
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
    let by_work = Work::ALL.iter().zip(&activity.times).map(|(work, times)| {
        labelled(histogram(times), &[("work", &format!("{work:?}").to_lowercase())])
    });
    let help = "The time to serve the kernel.";
    page.add("baton_mount_request_seconds", MetricType::HISTOGRAM, help, by_work);
}

fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// What the council knows, which is the same from whichever node it is asked.
pub fn of_cluster(status: &Status, map: &ClusterMap) -> String {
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
        ("baton_slow_nodes", "Nodes that are set aside as slow.", nodes(|node| node.info.is_slow)),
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
    let now = clock_gettime(ClockId::Realtime).tv_sec;
    let lags = baton_mirror::lags(map).into_iter();
    let lags = lags.map(|(id, time)| labelled(gauge((now - time.secs).max(0)), &[("mirror", &id)]));
    let help = "The age of the last snapshot that a mirror has all of.";
    page.add("baton_mirror_lag_seconds", MetricType::GAUGE, help, lags);
    page.gauge("baton_rebuild_bytes", "Still to be copied.", status.bytes_to_copy);
    let known = status.unverified().filter(|unverified| !unverified.may_be_older);
    page.gauge(
        "baton_unverified_seconds",
        "Every chunk in reach was verified within this time. NaN while that is not known.",
        known.map_or(f64::NAN, |unverified| unverified.age.as_secs_f64()),
    );
    let trios = status.trios_by_copies.iter().enumerate();
    let trios =
        trios.map(|(copies, count)| labelled(gauge(*count), &[("copies", &copies.to_string())]));
    page.add("baton_trios", MetricType::GAUGE, "Trios, by their complete copies in touch.", trios);
    page.encode()
}

/// Both pages by their paths, with every family of metrics present.
#[cfg(test)]
pub fn examples() -> [(&'static str, String); 2] {
    use baton_os::{Authority, Identity, Rights};
    use baton_wire::{NodeId, map::Snapshot};

    let identity = Identity { node: NodeId(0), rights: Rights::Storage };
    let credentials = Authority::generate().unwrap().issue(identity).unwrap();
    let machine = Machine::without_disk(&credentials).unwrap();
    let name = "mirror-00000001-00000001-00000001".into();
    let mirrored = Snapshot { name, ..baton_golden::sample() };
    let map = ClusterMap { snapshots: [(1, mirrored)].into(), ..ClusterMap::default() };
    [
        ("/metrics", of_node(&machine, true, Some(Activity::default()))),
        ("/metrics/cluster", of_cluster(&baton_golden::sample(), &map)),
    ]
}

#[derive(Default)]
struct Page(Vec<MetricFamily>);

impl Page {
    fn add(
        &mut self,
        name: &str,
        kind: MetricType,
        help: &str,
        metrics: impl IntoIterator<Item = Metric>,
    ) {
        let mut family = MetricFamily::default();
        family.set_name(name.into());
        family.set_help(help.into());
        family.set_field_type(kind);
        family.set_metric(Vec::from_iter(metrics));
        self.0.extend(Some(family).filter(|it| !it.get_metric().is_empty()));
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        self.add(name, MetricType::GAUGE, help, [gauge(value)]);
    }

    fn counter(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        self.add(name, MetricType::COUNTER, help, [counter(value)]);
    }

    fn encode(&self) -> String {
        TextEncoder::new().encode_to_string(&self.0).expect("each family has a name and a metric")
    }
}

fn labelled(mut metric: Metric, labels: &[(&str, &str)]) -> Metric {
    let pair = |&(name, value): &(&str, &str)| {
        let mut pair = LabelPair::default();
        pair.set_name(name.into());
        pair.set_value(value.into());
        pair
    };
    metric.set_label(labels.iter().map(pair).collect());
    metric
}

fn gauge(value: impl AsPrimitive<f64>) -> Metric {
    let (mut metric, mut gauge) = (Metric::default(), Gauge::default());
    gauge.set_value(value.as_());
    metric.set_gauge(gauge);
    metric
}

fn counter(value: impl AsPrimitive<f64>) -> Metric {
    let (mut metric, mut counter) = (Metric::default(), Counter::default());
    counter.set_value(value.as_());
    metric.set_counter(counter);
    metric
}

fn histogram(times: &Times) -> Metric {
    let bucket = |index| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(Times::bound(index).as_secs_f64());
        bucket.set_cumulative_count(times.counts[..=index].iter().sum());
        bucket
    };
    let (mut metric, mut histogram) = (Metric::default(), Histogram::default());
    // The encoder adds the last, which has no bound.
    histogram.set_bucket((0..BUCKETS - 1).map(bucket).collect());
    histogram.set_sample_count(times.counts.iter().sum());
    histogram.set_sample_sum(times.total.as_secs_f64());
    metric.set_histogram(histogram);
    metric
}
