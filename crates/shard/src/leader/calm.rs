//! What a new leader may show before the notice of its term has settled.
//!
//! Until then, mounts may still use an earlier leader's tokens and believe its answers. So the new
//! leader changes nothing, and shows only what those would show too. They can differ from its own
//! state in two ways: the old leader may not have applied its last entries, and a mount's caches
//! may not yet reflect its own last changes. A serving leader therefore logs, now and then, an
//! index up to which neither is so. An inode that has not changed since that index is *calm*.
//!
//! When only one mount has yet to hear of the term, `withholding` allows more.

use std::{rc::Rc, time::Duration};

use baton_wire::{shard::Refusal, token::Token};

use super::{Leader, Phase};
use crate::state::{Command, inode::Inode};

/// While changes flow, one of them carries a mark this often.
const RIDE_EVERY: Duration = Duration::from_millis(50);
/// When none has for this long, the mark gets an entry of its own.
const MARK_AFTER: Duration = Duration::from_millis(500);

impl Leader {
    pub(super) fn may_show(&self, inode: &Inode) -> bool {
        match self.phase.get() {
            Phase::Serving => true,
            Phase::Straggling(node) if self.records().promise(inode, node).is_some() => true,
            _ => inode.changed_at <= self.records().calm_through(),
        }
    }

    /// A name is as calm as its directory.
    pub(super) fn may_show_all(&self, tokens: &[Token]) -> bool {
        self.phase.get() == Phase::Serving
            || tokens.iter().all(|token| {
                self.records().inode(token.ino()).is_some_and(|inode| self.may_show(&inode))
            })
    }

    /// A mark for the change that is about to be proposed, if one is due.
    pub(super) fn calm_mark(&self) -> Option<u64> {
        let now = self.host().now();
        let is_due = now - self.calm_marked_at.get() >= RIDE_EVERY;
        (is_due && self.phase.get() == Phase::Serving).then(|| {
            self.calm_marked_at.set(now);
            self.calm_through()
        })
    }

    fn calm_through(&self) -> u64 {
        self.tokens.borrow().oldest_ahead().unwrap_or(self.group.applied())
    }

    pub(super) async fn mark_calm(self: Rc<Self>) -> Result<(), Refusal> {
        // The mark is an entry too, and alone no reason for another.
        let mut marked = 0;
        loop {
            self.tick().await;
            let (applied, through) = (self.group.applied(), self.calm_through());
            if through > marked && self.host().now() - self.calm_marked_at.get() >= MARK_AFTER {
                self.propose(Command::Calm { through }).await?;
                let is_alone = through == applied && self.group.applied() == applied + 1;
                marked = through + u64::from(is_alone);
            }
        }
    }
}
