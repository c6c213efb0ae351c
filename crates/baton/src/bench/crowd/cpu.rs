//! Which of a local cluster's threads a crowd's tasks have cost CPU time.

use std::{collections::BTreeMap, ffi::OsString, fs, time::Duration};

use crate::dev::Cluster;

/// By each thread's id.
pub struct Times(BTreeMap<OsString, Thread>);

struct Thread {
    /// `None` for this process.
    node: Option<usize>,
    name: String,
    nanos: u64,
}

impl Times {
    pub fn of(cluster: &Cluster) -> Self {
        let pid = |node| Some((Some(node), fs::read_to_string(cluster.pid_file(node)).ok()?));
        let mut threads = BTreeMap::new();
        for (node, pid) in cluster.nodes().filter_map(pid).chain([(None, "self".into())]) {
            let tasks = fs::read_dir(format!("/proc/{}/task", pid.trim()));
            for task in tasks.into_iter().flatten().flatten() {
                let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
                let nanos = read("schedstat").split(' ').next().and_then(|it| it.parse().ok());
                let (name, nanos) = (read("comm").trim().to_owned(), nanos.unwrap_or(0));
                threads.insert(task.file_name(), Thread { node, name, nanos });
            }
        }
        Self(threads)
    }

    pub fn has_nodes(&self) -> bool {
        self.0.values().any(|thread| thread.node.is_some())
    }

    pub fn since(mut self, before: &Self) -> Self {
        for (id, thread) in &mut self.0 {
            thread.nanos = thread.nanos.saturating_sub(before.0.get(id).map_or(0, |it| it.nanos));
        }
        self
    }

    /// The leader is taken to be the busiest shard thread.
    pub fn describe(&self, tasks: f64, took: Duration) -> String {
        let shards = self.0.values().filter(|thread| thread.name == "shard");
        let leader = shards.max_by_key(|thread| thread.nanos).and_then(|thread| thread.node);
        let each = |is_meant: &dyn Fn(&Thread) -> bool| {
            let meant = self.0.values().filter(|thread| is_meant(thread));
            meant.map(|thread| thread.nanos).sum::<u64>() as f64 / 1e3 / tasks
        };
        let of_leader = |name: &str| each(&|it| it.node == leader && it.name == name);
        let of_others = |name: &str| each(&|it| it.node != leader && it.name == name);
        format!(
            "CPU µs a task: leader {:.1} ({:.0}% busy), its sockets {:.1}, its disk {:.1}; \
             all followers {:.1}, their disks {:.1}; all daemons {:.0}; this driver {:.0}",
            of_leader("shard"),
            of_leader("shard") * tasks / took.as_secs_f64() / 1e4,
            of_leader("shard-net"),
            of_leader("shard-disk"),
            of_others("shard"),
            of_others("shard-disk"),
            each(&|it| it.node.is_some()),
            each(&|it| it.node.is_none()),
        )
    }
}
