//! What a check found.

use std::fmt;

use baton_wire::{Ino, NodeId, ShardId, quota::Amount};
use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub files: u64,
    pub directories: u64,
    /// Inodes that are unlinked, and kept a while longer in case they are open.
    pub orphans: u64,
    pub chunks: u64,
    /// Of one copy of each chunk.
    pub chunk_bytes: u64,
    /// The part of that which only snapshots name.
    pub snapshot_bytes: u64,
    /// In copies of chunks that nothing names, whether or not they count as leaked yet.
    pub garbage_bytes: u64,
    pub shards: u64,
    /// The shards of which at least two replicas were caught at the same point of their log.
    pub shards_compared: u64,
    pub problems: Vec<Problem>,
    /// The snapshots that have lost data which the tree no longer has.
    pub damaged_snapshots: Vec<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.problems.is_empty()
    }
}

/// A path is relative to the mount, or starts with `<inode N>` if it does not lead to the root.
/// `<snapshots of PATH>` stands for what only snapshots have of a file.
/// Control characters and bytes that are not UTF-8 appear as `\xNN`, and a backslash is doubled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "problem", rename_all = "snake_case")]
pub enum Problem {
    /// Reading this file gives an error: every holder of some chunk has said that it has no good copy.
    LostData {
        path: String,
        ino: Ino,
        bytes: u64,
    },
    /// The same for what only snapshots have of a file. The tree itself has lost nothing.
    LostFromSnapshots {
        path: String,
        ino: Ino,
        bytes: u64,
    },
    /// It gives an error too, but a store that did not answer, or has yet to hand its chunks over, may
    /// have what the others lack.
    UnreachableData {
        path: String,
        ino: Ino,
        bytes: u64,
    },
    /// With 0, every copy of some chunk is damaged, but the file can still be read.
    FewCopies {
        path: String,
        ino: Ino,
        copies: usize,
    },
    /// Bad or absent copies were found, and the stores have since replaced them.
    Mended {
        path: String,
        ino: Ino,
    },
    /// The name's inode or its directory does not exist, or is of another kind.
    DanglingName {
        path: String,
        ino: Ino,
    },
    LinkCount {
        path: String,
        ino: Ino,
        recorded: u32,
        counted: u32,
    },
    /// The directory's parents do not lead to the root, or it is not in the parent that it names.
    Detached {
        path: String,
        ino: Ino,
    },
    /// Extents remain of an inode that is gone.
    StrayExtents {
        ino: Ino,
    },
    Leak {
        node: NodeId,
        bytes: u64,
    },
    StoreUnreachable {
        node: NodeId,
    },
    /// The node found damage in its state file, or stopped answering while it looked.
    MetadataUnverified {
        node: NodeId,
    },
    ReplicasDiffer {
        shard: ShardId,
        index: u64,
        nodes: Vec<NodeId>,
    },
    /// A shard's count for the quota on this directory is not what its inodes add up to.
    Miscounted {
        ino: Ino,
        shard: ShardId,
        recorded: Amount,
        counted: Amount,
    },
    /// A repair has dropped this name, since its inode is gone.
    LostInode {
        path: String,
        ino: Ino,
        is_directory: bool,
    },
    /// The same for an earlier repair, and nothing has had the name since.
    NotRestored {
        path: String,
    },
    /// A repair has given this name to an inode that had none.
    Rescued {
        path: String,
        ino: Ino,
    },
    /// A repair has made the inode agree with this name.
    Recounted {
        path: String,
        ino: Ino,
    },
    /// A repair has dropped this name of a directory that has another.
    SecondName {
        path: String,
        ino: Ino,
    },
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LostData { path, bytes, .. } => {
                write!(f, "{path}: DATA LOST: there is no good copy of {bytes} bytes")
            }
            Self::LostFromSnapshots { path, bytes, .. } => {
                write!(f, "{path}: there is no good copy of {bytes} bytes; delete those snapshots")
            }
            Self::UnreachableData { path, bytes, .. } => {
                write!(
                    f,
                    "{path}: {bytes} bytes can only be on stores that do not answer, or have yet to hand them over"
                )
            }
            Self::FewCopies { path, copies: 0, .. } => {
                write!(f, "{path}: can be read, but some of it has no whole copy; write it afresh")
            }
            Self::FewCopies { path, copies, .. } => {
                write!(f, "{path}: some of it has only {copies} of 3 good copies")
            }
            Self::Mended { path, .. } => write!(f, "{path}: had a bad copy, which is now mended"),
            Self::DanglingName { path, ino } => write!(f, "{path}: names inode {ino}, wrongly"),
            Self::LinkCount { path, recorded, counted, .. } => {
                write!(f, "{path}: its link count is {recorded}, but should be {counted}")
            }
            Self::Detached { path, .. } => write!(f, "{path}: is detached from the tree"),
            Self::LostInode { path, ino: Ino::ROOT, .. } => {
                write!(f, "{path}: DIRECTORY LOST, with the files in it")
            }
            Self::NotRestored { path } => write!(f, "{path}: NAME LOST in an earlier repair"),
            Self::LostInode { path, is_directory: true, .. } => {
                write!(f, "{path}: DIRECTORY LOST, with the files in it; its name is removed")
            }
            Self::LostInode { path, .. } => write!(f, "{path}: FILE LOST; its name is removed"),
            Self::Rescued { path, .. } => {
                write!(f, "{path}: had lost its name, and is given this one")
            }
            Self::Recounted { path, .. } => {
                write!(f, "{path}: was half linked, moved or removed, and is kept under this name")
            }
            Self::SecondName { path, .. } => {
                write!(f, "{path}: was half moved, and loses this name")
            }
            Self::StrayExtents { ino } => write!(f, "inode {ino} is gone, but its extents remain"),
            Self::Leak { node, bytes } => {
                write!(f, "node {node}: keeps {bytes} bytes that nothing has named for a long time")
            }
            Self::Miscounted { ino, shard, recorded, counted } => write!(
                f,
                "shard {shard}: counts {} bytes in {} files for the quota on inode {ino}, but has {} \
                 in {}; remove that quota, and set it again",
                recorded.bytes, recorded.files, counted.bytes, counted.files
            ),
            Self::StoreUnreachable { node } => write!(f, "node {node}: its store does not answer"),
            Self::MetadataUnverified { node } => {
                write!(f, "node {node}: its metadata is damaged, or it has stopped; see its log")
            }
            Self::ReplicasDiffer { shard, index, nodes } => {
                let nodes: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
                write!(f, "shard {shard}: nodes {} differ at entry {index}", nodes.join(", "))
            }
        }
    }
}
