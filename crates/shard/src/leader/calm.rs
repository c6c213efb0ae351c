//! What a new leader may show before the notice of its term has settled.
//!
//! Until then, mounts may still use an earlier leader's tokens and believe its answers. So the new
//! leader changes nothing, and shows only what those would show too. They can differ from its own
//! state in two ways: the old leader may not have applied its last entries, and a mount's caches
//! may not yet reflect its own last changes. A serving leader therefore logs, now and then, an
//! index up to which neither is so. An inode that has not changed since that index is *calm*.

use std::{rc::Rc, time::Duration};

use baton_wire::{shard::Refusal, token::Token};

use super::{Leader, Phase};
use crate::state::{Command, draft::Draft, inode::Inode};

/// How often a shard that is changing logs how far it is calm.
const MARK_EVERY: Duration = Duration::from_millis(500);

impl Leader {
    pub(super) fn may_show(&self, inode: &Inode) -> bool {
        self.phase.get() == Phase::Serving || inode.changed_at <= self.records().calm_through()
    }

    /// Whether all that the draft has read may be shown. A name is as calm as its directory.
    pub(super) fn may_show_all(&self, draft: &Draft) -> bool {
        self.phase.get() == Phase::Serving
            || draft.footprint.tokens().all(|(Token::Inode(ino) | Token::Name(ino, _))| {
                self.records().inode(*ino).is_some_and(|inode| self.may_show(&inode))
            })
    }

    pub(super) async fn mark_calm(self: Rc<Self>) -> Result<(), Refusal> {
        // The mark is an entry too, and alone no reason for another.
        let mut marked = 0;
        loop {
            self.host().sleep(MARK_EVERY).await;
            let applied = self.group.applied();
            let through = self.tokens.borrow().oldest_ahead().unwrap_or(applied);
            if through > marked {
                self.propose(Command::Calm { through }).await?;
                let is_alone = through == applied && self.group.applied() == applied + 1;
                marked = through + u64::from(is_alone);
            }
        }
    }
}
