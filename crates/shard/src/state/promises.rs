//! Logged promises that one node's mount holds no token for an inode, and gets none.
//!
//! A directory's promise covers its names too. Every leader keeps the promises that it finds, of
//! whatever term. `leader/withholding.rs` says what they are for.

use baton_wire::{Ino, NodeId, token::Token};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    inode::Inode,
    records::{Records, Space},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub node: NodeId,
    /// Lasting promises are lifted one by one, and the others all together.
    pub is_lasting: bool,
}

/// The promises that ride on a change. Changing an inode ends any that is not made again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Promises {
    pub changed: Vec<(Ino, Promise)>,
    /// For the inode that it makes, if it makes one.
    pub born: Option<Promise>,
}

impl Records<'_> {
    /// The promise that withholds this inode from that node's mount, if one does.
    pub fn promise(self, inode: &Inode, node: NodeId) -> Option<Promise> {
        let (promise, index) = inode.promise.filter(|(promise, _)| promise.node == node)?;
        let lifted_through = || self.get(Space::Lifted.key()).unwrap_or(0);
        (promise.is_lasting || index > lifted_through()).then_some(promise)
    }
}

/// The draft holds a change that is to take effect.
pub fn make(draft: &mut Draft, promises: &Promises) {
    let born = promises.born.map(|promise| (draft.new_ino(), promise));
    for &(ino, promise) in promises.changed.iter().chain(&born) {
        let is_changed =
            ino == draft.new_ino() || draft.footprint.changed.contains(&Token::Inode(ino));
        if is_changed {
            withhold(draft, ino, promise);
        }
    }
}

pub fn withhold(draft: &mut Draft, ino: Ino, promise: Promise) {
    let index = draft.index;
    if let Ok(inode) = draft.amend(ino) {
        inode.promise = Some((promise, index));
    }
}

/// Whoever reads one old file reads many, so that must not cost an entry each time.
pub fn lift(draft: &mut Draft, inos: &[Ino]) {
    for &ino in inos {
        let is_lasting = |inode: &Inode| inode.promise.is_some_and(|(it, _)| it.is_lasting);
        if !draft.load(ino).is_ok_and(is_lasting) {
            draft.records.put(Space::Lifted.key(), &draft.index);
        } else if let Ok(inode) = draft.amend(ino) {
            inode.promise = None;
        }
    }
}
