//! Mounts that come and go, and are then forgotten.
//!
//! Their numbers are in a range of their own, and the council gives them out in the order of its log. So
//! one that is no higher than a forgotten one, and is not listed, has been forgotten too. That is all that
//! anyone has to keep, however many have gone, to refuse them all for ever.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Level, NodeId, call,
    council::Led,
    limits::Limits,
    map::{ClusterMap, MapChange},
    timing::ORPHAN_GRACE,
};

pub const LEVEL: Level = Level(7);

/// From this level their comings and goings bring no nudges, unless someone may be waiting, and a shard logs an
/// expiry at once only if that session has changed something there.
pub const QUIET_LEVEL: Level = Level(9);

/// At one a second they last for 68 years. Commands go by the numbers above.
pub const NUMBERS: Range<NodeId> = NodeId(1_000_000)..NodeId(1 << 31);

/// For how long one that has no session, and has not said that it leaves, can still come back. Its unlinked
/// files are kept for that long anyway.
pub const FORGET_AFTER: Duration = ORPHAN_GRACE;

/// Lists a transient mount that is about to be given a certificate, and gives its number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admit {
    pub endpoint: String,
    pub limits: Limits,
    /// A retry with the same one gets the same number.
    pub nonce: u64,
}
call!(712, Council, Admit => Led<Result<NodeId, NotAdmitted>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotAdmitted {
    #[error("transient mounts need format level {LEVEL}; run `baton upgrade finish` first")]
    OldLevel,
    #[error("the numbers for transient mounts are used up")]
    NoNumber,
}

/// What a map says of who has been forgotten, for those who do not keep the map.
#[derive(Clone, Debug, Default)]
pub struct Forgotten {
    pub map_version: u64,
    through: Option<NodeId>,
    /// In order.
    except: Vec<NodeId>,
}

impl Forgotten {
    pub fn includes(&self, node: NodeId) -> bool {
        node.is_transient_through(self.through) && self.except.binary_search(&node).is_err()
    }
}

impl NodeId {
    pub fn is_transient(self) -> bool {
        NUMBERS.contains(&self)
    }

    pub fn is_transient_through(self, floor: Option<Self>) -> bool {
        self.is_transient() && Some(self) <= floor
    }
}

impl ClusterMap {
    /// In order.
    pub fn transient_nodes(&self) -> impl DoubleEndedIterator<Item = NodeId> {
        self.nodes.range(NUMBERS).map(|(node, _)| *node)
    }

    /// Those that the floor has passed over, in order.
    pub fn outstayers(&self) -> impl Iterator<Item = NodeId> {
        self.transient_nodes().take_while(|node| Some(*node) <= self.forgotten_through)
    }

    pub fn next_transient_number(&self) -> NodeId {
        let last = self.transient_nodes().next_back().max(self.forgotten_through);
        last.map_or(NUMBERS.start, |last| NodeId(last.0.saturating_add(1)))
    }

    pub fn has_forgotten(&self, node: NodeId) -> bool {
        node.is_transient_through(self.forgotten_through) && !self.nodes.contains_key(&node)
    }

    pub fn forgotten(&self) -> Forgotten {
        let (through, except) = (self.forgotten_through, self.outstayers().collect());
        Forgotten { map_version: self.version, through, except }
    }

    /// The version without the comings and goings, which would use up its bits in a chunk's name within a year.
    pub fn placement_version(&self) -> u64 {
        self.version.saturating_sub(self.turnover)
    }

    pub(crate) fn is_turnover(&self, change: &MapChange) -> bool {
        self.level >= LEVEL
            && match change {
                MapChange::Node(node, info) => node.is_transient() && !info.stores,
                MapChange::Session(node, _) | MapChange::Forget(node) => node.is_transient(),
                MapChange::ExpirySettled(_) => self.forgotten_through.is_some(),
                _ => false,
            }
    }
}
