//! Keeping the list of [debts](crate::debts) up to date.

use baton_wire::{Errno, Ino};

use super::Filesystem;

impl Filesystem {
    /// Call it before a write to the file returns, or a page is filled that can be stored into.
    /// False if the loss of that would go unreported.
    pub(super) fn note_debt(&self, ino: Ino) -> bool {
        !self.would_owe(ino) || self.debts.borrow_mut().list(ino)
    }

    /// Call it only after the reply to a call that may have saved the file, or reported its loss.
    pub(super) fn review_debt(&self, ino: Ino) {
        self.caches.lower_stake_if_saved(ino);
        if !self.would_owe(ino) {
            self.debts.borrow_mut().strike_off(ino);
        }
    }

    pub fn review_debts(&self) {
        self.debts.borrow_mut().mend();
        let listed = self.debts.borrow().files();
        listed.into_iter().for_each(|ino| self.review_debt(ino));
        self.client.untold_losses().into_iter().for_each(|ino| _ = self.note_debt(ino));
    }

    /// For a new mount: whatever the last one has left on the list was lost with it.
    pub fn inherit_debts(&self) {
        let lost = self.debts.borrow().files();
        if lost.is_empty() {
            return;
        }
        tracing::warn!(
            files = lost.len(),
            "the last mount ended with unsaved writes; the next fsync of each such file gives EIO"
        );
        lost.into_iter().for_each(|ino| self.client.note_loss(ino, Errno::IO));
        self.caches.review_stakes(&self.client);
        let barriers = self.barriers.clone();
        self.host().spawn(async move { barriers.tell_loss().await });
    }

    /// Call it when the mount has ended.
    pub fn leave_debts(&self) {
        self.review_debts();
        self.debts.borrow_mut().delete_if_empty();
    }

    /// Only the kernel knows which pages have been stored into.
    fn would_owe(&self, ino: Ino) -> bool {
        self.client.would_owe(ino)
            || self.caches.needs_twins(ino) && self.caches.storable_bytes(ino) > 0
    }
}
