//! Keeping the list of [debts](crate::debts) up to date.

use baton_wire::{Errno, Ino};

use crate::debts::Debt;
use crate::ops::{Filesystem, Result};

/// What becomes of a store into a mapping.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in crate::ops) enum Stores {
    #[default]
    Taken,
    /// The node is stopping, and fills no more pages for them.
    Refused,
    /// It has also yielded those that it had filled.
    AllSaved,
}

impl Filesystem {
    /// Call it before a write to the file returns, or a page is filled that can be stored into.
    /// False if the loss of that would go unreported.
    pub(in crate::ops) fn note_debt(&self, ino: Ino) -> bool {
        self.client.review_later(ino);
        self.list_debt(ino)
    }

    fn list_debt(&self, ino: Ino) -> bool {
        self.would_owe(ino).is_none_or(|debt| self.debts.borrow_mut().list(ino, debt))
    }

    /// Call it only after the reply to a call that may have saved the file, or reported its loss.
    pub(in crate::ops) fn review_debt(&self, ino: Ino) {
        self.caches.lower_stake_if_saved(ino);
        match self.would_owe(ino) {
            None => self.debts.borrow_mut().strike_off(ino),
            Some(Debt::ForStores) => _ = self.list_debt(ino),
            Some(_) => {}
        }
    }

    /// Lists the file or strikes it off, as the case may be. Nothing tells when its last page goes that can be stored into.
    pub(in crate::ops) fn update_debt(&self, ino: Ino) {
        self.review_debt(ino);
        if !self.list_debt(ino) || self.may_have_stores(ino) {
            self.client.review_later(ino);
        }
    }

    /// Call it before each review. Whether `syncfs` has reported the losses is part of each one's debt.
    pub(in crate::ops) fn tend_debts(&self) {
        self.debts.borrow_mut().mend();
        let are_seen = self.are_losses_seen();
        if self.were_losses_seen.replace(are_seen) != are_seen {
            self.client.untold_losses().into_iter().for_each(|ino| self.client.review_later(ino));
        }
    }

    pub(in crate::ops) fn review_all_debts(&self) {
        self.debts.borrow_mut().mend();
        let listed = self.debts.borrow().files().into_iter().map(|(ino, _)| ino);
        listed.chain(self.client.untold_losses()).for_each(|ino| self.update_debt(ino));
    }

    fn are_losses_seen(&self) -> bool {
        self.losses_seen.get() == Some(self.client.losses().0)
    }

    /// The kernel reports a loss to `syncfs` without asking us.
    pub async fn look_for_report(&self) {
        let (losses, Some(state)) =
            (self.client.losses().0, self.barriers.flush_state.get().cloned())
        else {
            return;
        };
        if self.losses_seen.get() != Some(losses)
            && self.barriers.has_told_losses()
            && self.client.has_untold_losses()
            && let Some(Ok(false)) = self.caches.door.lend(move |door| state.owes_error(door)).await
        {
            self.losses_seen.set(Some(losses));
        }
    }

    /// For a new mount: whatever the last one has left on the list was lost with it.
    pub fn inherit_debts(&self) {
        self.losses_seen.set(Some(0));
        let mut lost = self.debts.borrow().files();
        lost.retain(|(_, debt)| *debt != Debt::Void);
        if lost.is_empty() {
            return;
        }
        tracing::warn!(
            files = lost.len(),
            "the last mount ended with unsaved writes; the next fsync of each such file gives EIO"
        );
        for (ino, debt) in lost {
            match debt {
                Debt::ToFsync => self.client.owe_to_fsync(ino, Errno::IO),
                _ => {
                    self.client.note_loss(ino, Errno::IO);
                    self.note_debt(ino);
                }
            }
        }
        self.review_at_once();
        if !self.barriers.has_told_losses() {
            self.barriers.tell_inherited_loss();
        }
    }

    /// Call it before the last yield of all pages. A program that touches one then gets the `SIGBUS` that the end of
    /// the mount is about to bring anyway.
    pub fn refuse_stores(&self) {
        self.stores.set(Stores::Refused);
    }

    /// Call it once a wind-down has had every page yielded. Only in a stop can none have been filled again.
    pub fn note_pages_yielded(&self) {
        if self.stores.get() == Stores::Refused {
            self.stores.set(Stores::AllSaved);
        }
    }

    pub(in crate::ops) fn check_stores_can_be_saved(&self, ino: Ino) -> Result {
        if self.stores.get() != Stores::Taken && self.caches.needs_twins(ino) {
            tracing::warn!(%ino, "EIO: the node is stopping, and could not save a store into this page");
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Call it as soon as no more write-backs will be served. A purge would leave no trace of what they held.
    pub fn write_off_pages(&self) {
        let listed = self.debts.borrow().files();
        for (ino, _) in listed.into_iter().filter(|(ino, _)| self.may_have_stores(*ino)) {
            self.client.note_loss(ino, Errno::IO);
            self.note_debt(ino);
        }
    }

    /// Call it when the mount has ended.
    pub fn leave_debts(&self) {
        self.review_all_debts();
        self.debts.borrow_mut().delete_if_empty();
    }

    fn would_owe(&self, ino: Ino) -> Option<Debt> {
        if !self.client.would_owe(ino) {
            return self.may_have_stores(ino).then_some(Debt::ForStores);
        }
        let is_unsaved = self.client.has_unsaved_writes(ino) || self.may_have_stores(ino);
        let is_seen = !is_unsaved && self.are_losses_seen();
        Some(if is_seen { Debt::ToFsync } else { Debt::ToSyncfsToo })
    }

    /// Only the kernel knows which pages have been stored into.
    fn may_have_stores(&self, ino: Ino) -> bool {
        self.stores.get() != Stores::AllSaved
            && self.caches.needs_twins(ino)
            && self.caches.storable_bytes(ino) > 0
    }
}
