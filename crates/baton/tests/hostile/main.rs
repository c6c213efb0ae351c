//! Attacks a real cluster, as a stranger and with a stolen workstation certificate. No node may
//! stop, lose its disk or swell, and afterwards the cluster must work.

#[path = "../common/mod.rs"]
mod common;
mod floods;
mod lies;
mod noise;
mod strangers;

use baton_os::{Credentials, Machine};
use baton_rpc::Seed;
use baton_wire::NodeId;
use common::{Cluster, process_figure};

const STORAGE_NODES: u32 = 5;

/// Five storage nodes, and a workstation that has been switched off and stolen.
struct Victim {
    cluster: Cluster,
    seeds: Vec<Seed>,
}

impl Victim {
    fn up() -> Self {
        let cluster = Cluster::up_with(&["--mounts", "6"]);
        cluster.dev("kill", &["5"]);
        let status = cluster.status();
        let endpoint = |node| status["nodes"][node as usize]["endpoint"].as_str().unwrap().into();
        let seeds = (0..STORAGE_NODES).map(|node| (NodeId(node), endpoint(node))).collect();
        Self { cluster, seeds }
    }

    fn stolen(&self) -> Machine {
        let credentials = Credentials::load(&self.cluster.dir().join("conf/5")).unwrap();
        Machine::without_disk(&credentials).unwrap()
    }

    fn assert_unharmed(&self, memory_max_mib: u64) {
        for node in 0..STORAGE_NODES as usize {
            let log = self.cluster.log(node);
            // A node rebuilds damaged metadata by itself, but it has lost it all the same.
            let signs = ["panicked", "stopped storing", "out of service", "will be rebuilt"];
            let is_grave = |line: &&str| signs.iter().any(|sign| line.contains(sign));
            let grave: Vec<_> = log.lines().skip_while(|line| !is_grave(line)).take(20).collect();
            assert!(grave.is_empty(), "node {node}:\n{}", grave.join("\n"));
            assert!(log.len() < 4 << 20, "node {node} logged {} bytes", log.len());
            let peak = process_figure(self.cluster.pid(node), "VmHWM") / 1024;
            println!("node {node} used at most {peak} MiB, and logged {} bytes", log.len());
            assert!(peak < memory_max_mib, "node {node} swelled");
        }
        self.cluster.sh("baton evict 5; echo well >mnt/0/all; grep well mnt/1/all");
    }
}
