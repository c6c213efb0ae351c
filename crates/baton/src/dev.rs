//! `baton dev`: a real cluster on one machine, for trying things out and for tests.
//!
//! Each node is a `baton node` process with its own loopback address, disk directory and mount.
//! Nothing watches over them: all that the verbs know is in the cluster's directory.

mod cluster;
mod delay;
mod faults;
mod firewall;
mod lifecycle;
pub mod mounts;
mod process;
mod ready;
mod status;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;

pub use self::cluster::Cluster;

const LAYOUT: &str = "\
Nodes count from 0. Node i has DIR/mnt/i, DIR/data/i, DIR/log/i.log, DIR/pid/node-i.pid and
DIR/conf/i/node.toml. Each verb returns once it has taken effect.

Examples:
  baton dev up /tmp/farm --nodes 8 --round-trip-ms 2
  baton dev kill /tmp/farm 2 5
  baton dev wipe /tmp/farm 2 && baton dev restart /tmp/farm 2 5
  baton dev cut /tmp/farm --from 0 --to 1,2 --one-way
  baton status -c /tmp/farm";

#[derive(clap::Subcommand)]
#[command(after_help = LAYOUT)]
pub enum Verb {
    /// Start the cluster in DIR, making it if need be, and wait until it is ready
    Up {
        /// The cluster's directory
        dir: PathBuf,
        /// How many nodes store data [default: 5, or as many as last time]
        #[arg(long, value_name = "N")]
        nodes: Option<usize>,
        /// Mount the first M nodes; any beyond N are workstations [default: all, or as last time]
        #[arg(long, value_name = "M")]
        mounts: Option<usize>,
        /// Spread new nodes over this many racks [default: one each]
        #[arg(long, value_name = "R")]
        racks: Option<std::num::NonZeroUsize>,
        /// Add this to each round trip between nodes, until `down` (needs root and iptables, unless 0)
        #[arg(long = "round-trip-ms", value_name = "MS", value_parser = delay::parse_round_trip)]
        round_trip: Option<Duration>,
        /// Also mount the snapshots at DIR/snapshots/i from now on, as a real node does
        #[arg(long)]
        snapshots: bool,
    },
    /// Stop everything and unmount, keeping the data. DIR can then be deleted
    Down {
        /// The cluster's directory
        dir: PathBuf,
    },
    /// Add mounted nodes to a running cluster, and print their numbers
    Add {
        /// The cluster's directory
        dir: PathBuf,
        /// How many to add
        #[arg(long, value_name = "N", default_value_t = 1)]
        nodes: usize,
        /// They only mount, and store nothing
        #[arg(long)]
        workstations: bool,
    },
    /// Kill nodes with SIGKILL
    Kill(Nodes),
    /// Stop nodes' daemons, while programs on their mounts keep running
    Pause(Nodes),
    /// Let paused nodes run again
    Resume(Nodes),
    /// Start nodes afresh, killing them first if they are running
    Restart(Nodes),
    /// Restart running nodes in place, one after another, keeping their open files
    Reload {
        #[command(flatten)]
        nodes: Nodes,
        /// Run this from now on [default: the file that each was started from]
        #[arg(long, value_name = "FILE")]
        binary: Option<PathBuf>,
    },
    /// Empty the disks of stopped nodes
    Wipe(Nodes),
    /// Cut nodes off from the rest, as one group, by dropping packets (needs root and nftables)
    Isolate(Nodes),
    /// Cut only the links between some nodes and some others (needs root and nftables)
    Cut {
        /// The cluster's directory
        dir: PathBuf,
        /// The nodes on one side, with commas between
        #[arg(long, required = true, value_name = "NODES", value_delimiter = ',')]
        from: Vec<usize>,
        /// The nodes on the other side
        #[arg(long, required = true, value_name = "NODES", value_delimiter = ',')]
        to: Vec<usize>,
        /// Packets in the other direction still arrive
        #[arg(long)]
        one_way: bool,
    },
    /// Mend the links of the nodes named, or all links
    Heal {
        /// The cluster's directory
        dir: PathBuf,
        /// The nodes' numbers
        nodes: Vec<usize>,
    },
    /// Set the delay of a running cluster, which an older release may have started
    Delay {
        /// The cluster's directory
        dir: PathBuf,
        /// Add this to each round trip between nodes; 0 ends the delay
        #[arg(long = "round-trip-ms", value_name = "MS", value_parser = delay::parse_round_trip)]
        round_trip: Duration,
    },
    #[command(hide = true)]
    HoldPackets {
        /// The cluster's directory
        dir: PathBuf,
        #[arg(value_parser = delay::parse_round_trip)]
        round_trip: Duration,
    },
    /// Show each node's process, mount and duties
    Status {
        /// The cluster's directory
        dir: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct Nodes {
    /// The cluster's directory
    dir: PathBuf,
    /// The nodes' numbers
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<usize>,
}

impl Nodes {
    fn apply(&self, verb: impl FnOnce(&Cluster, &[usize]) -> Result<()>) -> Result<()> {
        let cluster = Cluster::open(&self.dir)?;
        verb(&cluster, &cluster.select(&self.nodes)?)
    }
}

pub fn run(verb: Verb) -> Result<ExitCode> {
    match verb {
        Verb::Up { dir, nodes, mounts, racks, round_trip, snapshots } => {
            lifecycle::up(&dir, nodes, mounts, racks, round_trip, snapshots)
        }
        Verb::Down { dir } => lifecycle::down(&Cluster::open(&dir)?),
        Verb::Add { dir, nodes, workstations } => lifecycle::add(&dir, nodes, !workstations),
        Verb::Kill(nodes) => nodes.apply(faults::kill),
        Verb::Pause(nodes) => nodes.apply(faults::pause),
        Verb::Resume(nodes) => nodes.apply(faults::resume),
        Verb::Restart(nodes) => nodes.apply(faults::restart),
        Verb::Reload { nodes, binary } => {
            nodes.apply(|cluster, nodes| lifecycle::reload(cluster, nodes, binary.as_deref()))
        }
        Verb::Wipe(nodes) => nodes.apply(faults::wipe),
        Verb::Isolate(nodes) => nodes.apply(firewall::isolate),
        Verb::Cut { dir, from, to, one_way } => {
            firewall::cut(&Cluster::open(&dir)?, &from, &to, one_way)
        }
        Verb::Heal { dir, nodes } => Nodes { dir, nodes }.apply(firewall::heal),
        Verb::Delay { dir, round_trip } => delay::change(&dir, round_trip),
        Verb::HoldPackets { dir, round_trip } => {
            delay::hold_packets(&Cluster::open(&dir)?, round_trip)
        }
        Verb::Status { dir, json } => status::print(&Cluster::open(&dir)?, json),
    }?;
    Ok(ExitCode::SUCCESS)
}
