//! The kernel's numbers for the inodes of snapshots. An inode's own is the same in all of them.

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_snapshot::Frozen;
use baton_wire::Ino;

pub const TOP: Node = Node(Ino::ROOT.0);

#[derive(Default)]
pub struct Nodes {
    /// Each with how many lookups the kernel has yet to forget.
    known: Map<Node, (Frozen, u64)>,
    numbers: Map<Frozen, Node>,
    given: u64,
}

impl Nodes {
    pub fn get(&self, node: Node) -> Option<Frozen> {
        self.known.get(&node).map(|(inode, _)| *inode)
    }

    pub fn of(&self, snapshots: &[u64]) -> Vec<Node> {
        let theirs = self.numbers.iter().filter(|(inode, _)| snapshots.contains(&inode.snapshot));
        theirs.map(|(_, node)| *node).collect()
    }

    pub fn count_lookup(&mut self, inode: Frozen) -> Node {
        let node = *self.numbers.entry(inode).or_insert_with(|| {
            self.given += 1;
            Node(TOP.0 + self.given)
        });
        self.known.entry(node).or_insert((inode, 0)).1 += 1;
        node
    }

    pub fn forget(&mut self, node: Node, lookups: u64) {
        let Some((inode, left)) = self.known.get_mut(&node) else { return };
        *left = left.saturating_sub(lookups);
        if *left == 0 {
            self.numbers.remove(inode);
            self.known.remove(&node);
        }
    }
}
