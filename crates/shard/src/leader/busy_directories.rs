//! Showing a directory that hundreds of mounts are changing.
//!
//! Its times show each of their changes, so whatever they have kept through those must be recalled first. If each
//! request saw to that by itself, a crowd of them would cost the square of its size. So in a crowd one task does, and
//! the requests wait for it at no cost. Answers to changes wait too, or new changes could come faster than they are recalled.

use std::rc::Rc;

use baton_wire::{Ino, shard::Refusal, token::Token};

use super::{
    Leader,
    recall::{RECOUNT_MAX, RETRY},
};

impl Leader {
    /// Whether a request that shows the directory's times must first [join the others](Self::recall_in_common).
    pub(super) fn is_crowded(&self, dir: Ino) -> bool {
        let changes = self.tokens.borrow().changes_in(dir).take(RECOUNT_MAX + 1).count();
        changes > RECOUNT_MAX
            || changes > 0
                && (self.recalls.in_common.is_under_way(&dir)
                    || self.recalls.viewers.count(&dir) > RECOUNT_MAX)
    }

    /// Waits for an instant at which no mount is ahead in the directory. It always yields.
    pub(super) async fn recall_in_common(self: &Rc<Self>, dir: Ino) {
        let work = self.clone().recall_all_kept_in(dir);
        if self.recalls.in_common.join_or_start(self, dir, work).await.is_err() {
            self.host().sleep(RETRY).await;
        }
    }

    /// Holds back the answer to a change of these, while others are waiting to see its directories.
    pub(super) async fn await_recalls_in_common(&self, subjects: &[Token]) {
        for name in subjects.iter().filter(|token| matches!(token, Token::Name(..))) {
            self.recalls.in_common.landed(name.ino()).await;
        }
    }

    async fn recall_all_kept_in(self: Rc<Self>, dir: Ino) -> Result<(), Refusal> {
        let mut pins = self.pins();
        loop {
            let kept = self.tokens.borrow_mut().kept_in(dir);
            if kept.is_empty() {
                return Ok(());
            }
            pins.add(kept.iter().map(|(_, token)| token));
            self.recall_and_await_last(kept).await;
        }
    }
}
