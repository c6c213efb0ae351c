//! The council's record of whether the tree has access control lists (ACLs).
//!
//! A kernel keeps a cached ACL, or its absence, with no lifetime, and `fgetxattr` shows it unchecked (K11). So
//! a mount lets its kernel cache only "no ACL", and only in [`Stage::Absent`]. The map marks each mount that may
//! have done so. No inode gains an ACL while any mark stands, which each shard enforces from its own log.
//! A mark ends by its mount's word, or once its session has expired. The mount's supervisor has dropped the answers by then.
//!
//! An inode that is born with an ACL, by inheritance or from a snapshot, makes no cached answer wrong.

use serde::{Deserialize, Serialize};

use crate::{
    Level, NodeId, ShardId, call,
    council::Led,
    map::{ClusterMap, SessionInfo, Standing},
    premise::ACCESS_LIST,
};

pub const LEVEL: Level = Level(9);
pub const DEFAULT_LIST: &[u8] = b"system.posix_acl_default";
/// A version, and entries for the owner, the group and the others.
const MINIMAL_LEN: usize = 4 + 3 * 8;

/// Whether this extended attribute is an ACL that says more than a mode could. No other counts as one here.
pub fn is_extended(name: &[u8], value: &[u8]) -> bool {
    (name == ACCESS_LIST || name == DEFAULT_LIST) && value.len() > MINIMAL_LEN
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acls {
    pub stage: Stage,
    /// Rises with each change of stage, and each recovery.
    pub epoch: u64,
    /// A transient mount has been forgotten with its mark.
    pub has_forgotten_mark: bool,
    /// A wait for the marks has been broken off in this stage, since a marked mount was absent.
    pub has_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The shards are looking for some.
    #[default]
    Unknown,
    /// The tree has had some lately. The shards look again now and then.
    Present,
    /// An operator has said that it is to have some.
    Declared,
    /// No shard has found any. Each now bars new ones, and looks once more.
    Barring,
    /// The tree and its snapshots have none, and every shard bars them.
    Absent,
    /// The first is waiting for the marks to end. If a marked mount's session expires, it is `Absent` again.
    Wanted,
}

impl SessionInfo {
    fn is_live(&self) -> bool {
        self.incarnation > self.expired_through
    }
}

impl ClusterMap {
    /// Whether the node's kernel may have cached "no ACL". An operator's removal of a node ends its mark.
    pub fn is_marked(&self, node: NodeId) -> bool {
        self.sessions.get(&node).is_some_and(|info| info.may_cache_no_acl)
            && self.nodes.get(&node).is_some_and(|info| info.standing != Standing::Removed)
    }

    pub fn marked(&self) -> impl Iterator<Item = NodeId> {
        self.sessions.keys().copied().filter(|node| self.is_marked(*node))
    }

    pub fn is_mounted(&self, node: NodeId) -> bool {
        self.sessions.get(&node).is_some_and(SessionInfo::is_live)
    }

    /// Whether some mark cannot be expected to end, since its mount has no session.
    pub fn has_absent_mark(&self) -> bool {
        self.acls.has_forgotten_mark || self.marked().any(|node| !self.is_mounted(node))
    }

    pub fn has_marks(&self) -> bool {
        self.acls.has_forgotten_mark || self.marked().next().is_some()
    }

    /// Whether an inode may gain an ACL. Within one epoch, once so, always so.
    pub fn allows_acls(&self) -> bool {
        matches!(self.acls.stage, Stage::Unknown | Stage::Present | Stage::Declared)
            && !self.has_marks()
    }
}

/// A shard has been asked for an ACL. The reply comes once ACLs are allowed. A council of 0.4.0 refuses if a marked mount is absent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WantAcls;
call!(180, Council, WantAcls => Led<Verdict>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub is_allowed: bool,
    /// Of a map that says so.
    pub version: u64,
}

/// The sender's kernel has dropped every "no ACL", and is given no more in this epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DroppedAcls {
    pub epoch: u64,
}
call!(181, Council, DroppedAcls => Led<()>);

/// What a shard has found in the tree and the snapshots. In [`Stage::Barring`] it had logged its bar first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportAcls {
    pub shard: ShardId,
    pub epoch: u64,
    pub has_any: bool,
}
call!(182, Council, ReportAcls => Led<()>);

/// Goes to [`Stage::Declared`], unless a marked mount is absent. The reply says whether ACLs are allowed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeclareAcls {
    /// The operator's word that these absent nodes are not running, or do not matter.
    pub without: Vec<NodeId>,
    /// The same for the transient ones that have been forgotten.
    pub without_forgotten: bool,
}
call!(730, Council, DeclareAcls => Led<bool>);

/// Withdraws a declaration, and has the shards look for ACLs now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SurveyAcls;
call!(731, Council, SurveyAcls => Led<()>);

/// For `baton status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub acls: Acls,
    pub marked: Vec<NodeId>,
}
