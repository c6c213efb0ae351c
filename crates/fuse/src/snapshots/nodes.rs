//! The kernel's numbers for the inodes of snapshots. An inode's own is the same in all of them.

use std::collections::BTreeMap;

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_snapshot::Frozen;
use baton_wire::Ino;
use serde::{Deserialize, Serialize};

pub const TOP: Node = Node(Ino::ROOT.0);
/// The most in one message to the kernel.
const SURPLUS_MAX: usize = 32_768;

#[derive(Default)]
pub struct Nodes {
    /// Each with how many lookups the kernel has yet to forget.
    known: BTreeMap<u64, (Frozen, u64)>,
    numbers: Map<Frozen, Node>,
    given: u64,
    /// Where the next [surplus](Self::surplus) begins.
    hand: u64,
}

/// What the next daemon must know of them.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SnapshotNodes {
    /// Each node's snapshot, inode and lookups.
    known: Vec<(Node, u64, Ino, u64)>,
    given: u64,
}

impl Nodes {
    pub fn hand_over(&self) -> SnapshotNodes {
        let known = self
            .known
            .iter()
            .map(|(node, (it, lookups))| (Node(*node), it.snapshot, it.ino, *lookups));
        SnapshotNodes { known: known.collect(), given: self.given }
    }

    pub fn take_over(&mut self, from: SnapshotNodes) {
        self.given = from.given;
        for (node, snapshot, ino, lookups) in from.known {
            self.known.insert(node.0, (Frozen { snapshot, ino }, lookups));
            self.numbers.insert(Frozen { snapshot, ino }, node);
        }
    }

    pub fn get(&self, node: Node) -> Option<Frozen> {
        self.known.get(&node.0).map(|(inode, _)| *inode)
    }

    pub fn of(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<Node> {
        let theirs = self.numbers.iter().filter(|(inode, _)| is_wanted(inode.snapshot));
        theirs.map(|(_, node)| *node).collect()
    }

    pub fn count_lookup(&mut self, inode: Frozen) -> Node {
        let node = *self.numbers.entry(inode).or_insert_with(|| {
            self.given += 1;
            Node(TOP.0 + self.given)
        });
        self.known.entry(node.0).or_insert((inode, 0)).1 += 1;
        node
    }

    /// As many as there are too many, oldest first. Those that the kernel keeps come again only after all others.
    pub fn surplus(&mut self, limit: usize) -> Vec<Node> {
        let in_turn = self.known.range(self.hand..).chain(self.known.range(..self.hand));
        let count = self.known.len().saturating_sub(limit).min(SURPLUS_MAX);
        let surplus = Vec::from_iter(in_turn.take(count).map(|(number, _)| Node(*number)));
        self.hand = surplus.last().map_or(self.hand, |last| last.0 + 1);
        surplus
    }

    pub fn forget(&mut self, node: Node, lookups: u64) {
        let Some((inode, left)) = self.known.get_mut(&node.0) else { return };
        *left = left.saturating_sub(lookups);
        if *left == 0 {
            self.numbers.remove(inode);
            self.known.remove(&node.0);
        }
    }
}
