//! The council, and the agent that speaks to it for each storage node.
//!
//! The council is one Raft group whose state is the cluster map and a record of each node's disk
//! (`state`). Its `leader` renews sessions and settles notices (`leases`), watches the agents
//! (`roster`) and decides where replicas and trios belong (`plan`). It only ever says what is
//! wanted: shards steer their own groups and stores copy their own chunks.
//!
//! The `agent` proves that the node's disk is the one that the council remembers, keeps the node's
//! other roles supplied with the map, and runs the council's replica if the node has a seat.

mod agent;
mod confirm;
mod fences;
mod founding;
#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod golden;
mod history;
mod laggards;
mod leader;
mod leases;
pub mod margin;
mod messages;
pub mod park;
mod plan;
mod policy;
mod racks;
pub mod recover;
mod retention;
mod roster;
mod state;

use std::io;

pub use agent::acls::declare_acls;
pub use agent::{
    identity::{check_format, check_owner},
    run, salvage, stand_aside,
};
pub use baton_consensus::{Proof, Succession};
use baton_rpc::Seed;
use baton_wire::{NodeId, OtherFormat};
pub use confirm::confirm_safety;
pub use founding::{Founder, found};
pub use plan::REPLACE_AFTER;
pub use racks::{is_invisible, tidy_rack};

#[derive(Clone, Debug)]
pub struct Config {
    /// Tells this cluster from every other. A disk that names another is left untouched.
    pub cluster: u64,
    pub seeds: Vec<Seed>,
    /// Where this node listens, as `host:port`.
    pub endpoint: String,
    /// Nodes with the same label may fail together. An empty one is shared with no other node.
    pub rack: String,
    /// The same as the shards'.
    pub succession: Succession,
}

/// Why a node must stop serving.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk is out of service: {0}")]
    Disk(String),
    /// See [`salvage`].
    #[error("the council's log is damaged: {0}")]
    Damaged(String),
    #[error("this data directory belongs to node {0}")]
    ForeignDisk(NodeId),
    #[error("this data directory belongs to another cluster")]
    OtherCluster,
    #[error("this node has been removed from the cluster, and cannot come back")]
    Removed,
    #[error("another disk has been registered under this node's name")]
    Superseded,
    #[error("the cluster is in {0}")]
    Outdated(OtherFormat),
    #[error("the endpoint and the rack label must each be at most {LABEL_MAX} bytes long")]
    LongLabel,
}

impl Error {
    /// Whether the files are damaged, on a disk that may well be sound.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_))
    }

    /// Whether the disk is not this node's. See [`stand_aside`].
    pub fn is_foreign(&self) -> bool {
        matches!(self, Self::ForeignDisk(_) | Self::OtherCluster)
    }
}

/// The most bytes in an endpoint or a rack label.
pub const LABEL_MAX: usize = 255;

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

impl From<baton_consensus::Error> for Error {
    fn from(error: baton_consensus::Error) -> Self {
        match error {
            baton_consensus::Error::Corrupt(cause) => Self::Damaged(cause),
            _ if error.is_damage() => Self::Damaged(error.to_string()),
            _ => Self::Disk(format!("the council's log: {error}")),
        }
    }
}
