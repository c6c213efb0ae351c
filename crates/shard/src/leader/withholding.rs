//! Lets the next leader go on without waiting for this node's mount.
//!
//! A node that dies takes a leader and a mount with it. Every other mount acknowledges the next
//! term within milliseconds, but that one's kernel may use its tokens until its window ends. So
//! whenever a change leaves its own node's mount without a token for an inode, a leader logs a
//! promise to keep it so: that mount is granted nothing of the inode, and is shown it only just
//! after a quorum's confirmation. Once that mount is the last straggler, a new leader can show and
//! change whatever is so withheld from it (I4).
//!
//! If the mount wants a token after all, or to open the file, the promise is lifted
//! first, which costs it a commit.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::Map;
use baton_wire::{Ino, NodeId, SessionId, fs::Kind, token::Token};

use super::{Leader, Phase};
use crate::state::{
    Command,
    draft::{Draft, Footprint},
    inode::Inode,
    promises::{Promise, Promises},
};

/// How long a quorum's confirmation is good for, from when it was asked for. Any later leader was
/// elected after that.
pub const CONFIRMED_FOR: Duration = Duration::from_millis(20);
/// So one that has been in office for this long has outlasted it, whatever the clocks' rates.
pub const CONFIRMATIONS_END: Duration = Duration::from_millis(25);

/// How many promises for each inode are on their way through the log. They bind already, since a
/// successor may find them there.
#[derive(Default)]
pub struct Proposed(RefCell<Map<(Ino, NodeId), usize>>);

/// Counts among the proposed until it is dropped.
pub struct Proposal<'a> {
    proposed: &'a Proposed,
    keys: Vec<(Ino, NodeId)>,
}

impl Proposed {
    pub fn add(&self, promises: &Promises) -> Proposal<'_> {
        let keys: Vec<_> = promises.changed.iter().map(|(ino, it)| (*ino, it.node)).collect();
        keys.iter().for_each(|key| *self.0.borrow_mut().entry(*key).or_default() += 1);
        Proposal { proposed: self, keys }
    }
}

impl Drop for Proposal<'_> {
    fn drop(&mut self) {
        let mut counts = self.proposed.0.borrow_mut();
        for key in &self.keys {
            match counts.get_mut(key) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(counts.remove(key)),
            }
        }
    }
}

impl Leader {
    pub(super) fn withholds(&self, inode: &Inode, node: NodeId) -> bool {
        self.records().promise(inode, node).is_some()
            || self.proposed.0.borrow().contains_key(&(inode.attr.ino, node))
    }

    /// Whether a quorum must confirm this leader before that node's mount sees what the draft read.
    pub(super) fn needs_quorum(&self, draft: &Draft, node: NodeId) -> bool {
        !cfg!(sabotage = "promise")
            && self.host().now() >= self.confirmed_until.get()
            && draft.inodes().any(|inode| self.withholds(inode, node))
    }

    /// Whether a request may go on although the notice of this term has not settled.
    pub(super) fn may_carry_out(&self, footprint: &Footprint) -> bool {
        match self.phase.get() {
            Phase::Serving => true,
            Phase::Straggling(node) => {
                let is_withheld = |token: &Token| {
                    !matches!(token, Token::Access(_)) && self.promise(token.ino(), node).is_some()
                };
                self.may_show_all(&footprint.seen) && footprint.changed.iter().all(is_withheld)
            }
            Phase::Announcing | Phase::Ended => false,
        }
    }

    /// Whether this node's mount would cost a contended directory its promise by keeping the token of
    /// what it renames there, and nothing else. The new name would betray that inode's new time.
    pub(super) fn is_dear_to_keep(&self, session: SessionId, footprint: &Footprint) -> bool {
        let (table, heat, now) = (self.tokens.borrow(), self.heat.borrow(), self.host().now());
        let names = || footprint.changed.iter().filter(|token| matches!(token, Token::Name(..)));
        let is_only_moved =
            |ino| !footprint.relinked.contains(&ino) && names().all(|name| name.ino() != ino);
        let mut held = footprint.changed.iter().filter(|token| table.holds(token, session));
        session.node == self.host().node()
            && names().any(|name| heat.has_rivals(name.ino(), now))
            && held.all(|token| is_only_moved(token.ino()))
    }

    /// What to promise with a change that is about to be proposed. The token table must already
    /// show what its sender keeps.
    pub(super) fn promises_for(
        self: &Rc<Self>,
        sender: SessionId,
        cleared: &Footprint,
    ) -> Promises {
        let inodes = cleared.changed.iter().filter(|token| matches!(token, Token::Inode(_)));
        let (node, changed): (_, Vec<_>) = match self.phase.get() {
            // This leader does not know what the straggler holds, so it only repeats what was said.
            Phase::Straggling(node) => {
                let repeat = |token: &Token| Some((token.ino(), self.promise(token.ino(), node)?));
                (node, inodes.filter_map(repeat).collect())
            }
            _ => {
                let make =
                    |token: &Token| Some((token.ino(), self.new_promise(token.ino(), None)?));
                (self.host().node(), inodes.filter_map(make).collect())
            }
        };
        // A create changes only the directory. The mount that made a file is left to cache it.
        let is_lasting = changed.iter().any(|(_, promise)| promise.is_lasting);
        let born = (sender.node != node).then_some(Promise { node, is_lasting });
        Promises { changed, born }
    }

    /// Makes a promise that has no change to ride on.
    pub(super) async fn withhold(self: &Rc<Self>, ino: Ino, closed: Option<(SessionId, u64)>) {
        let is_needed = |inode| !self.withholds(&inode, self.host().node());
        if self.phase.get() == Phase::Serving
            && self.records().inode(ino).filter(|it| !it.is_in_doubt()).is_some_and(is_needed)
            && let Some(promise) = self.new_promise(ino, closed)
        {
            let _proposal =
                self.proposed.add(&Promises { changed: vec![(ino, promise)], born: None });
            let _unless_deposed = self.propose(Command::Withhold { ino, promise }).await;
        }
    }

    pub(super) fn promise(&self, ino: Ino, node: NodeId) -> Option<Promise> {
        self.records().promise(&self.records().inode(ino)?, node)
    }

    /// Promises for contended things last, and so do those for files born in contended directories.
    fn new_promise(self: &Rc<Self>, ino: Ino, closed: Option<(SessionId, u64)>) -> Option<Promise> {
        let (inode, now) = (self.records().inode(ino)?, self.host().now());
        let heat = self.heat.borrow();
        let has_rivals = heat.has_rivals(ino, now);
        if has_rivals && heat.is_read_here(ino, now) || self.is_open_here(ino, closed) {
            return None;
        }
        if self.tokens.borrow().is_held_here(ino) {
            if has_rivals && inode.attr.kind == Kind::Dir {
                let names = self.tokens.borrow().names_to_recall_here(ino);
                self.recall(names);
            }
            return None;
        }
        let is_lasting = has_rivals || inode.promise.is_some_and(|(last, _)| last.is_lasting);
        Some(Promise { node: self.host().node(), is_lasting })
    }
}
