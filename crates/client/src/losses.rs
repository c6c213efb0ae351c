//! Who is yet to be told that writes were lost.
//!
//! As on Linux, a loss is owed to `fsync` once on each handle that was open at the time. It is also owed to the
//! next `fsync` on any later handle, until some `fsync` has reported it. Nothing else uses that up, even if it
//! reports the loss too: the kernel also flushes at an exit, `dup2` or `exec`, and throws the result away.

use std::rc::Rc;

use baton_host::Map;
use baton_wire::{Errno, Ino, SessionId, shard::Change, timing::KEEP_ALIVE_EVERY, token::Forfeits};

use crate::{
    Client, Result,
    files::{File, Open},
};

#[derive(Default)]
pub(crate) struct Losses {
    /// The files that have lost writes without any `fsync` having said so.
    pub(crate) untold: Map<Ino, Errno>,
    /// How often any file has lost writes, and why one last did.
    total: Option<(u64, Errno)>,
    /// The last loss, until `syncfs` has reported it.
    pub(crate) owed_to_syncfs: Option<Errno>,
}

impl Losses {
    /// The handles that are open for writing fail from now on, unless they have been spared.
    pub(crate) fn note(&mut self, file: &File, cause: Errno) {
        file.losses.set((file.losses() + 1, cause));
        file.review_later();
        self.untold.insert(file.ino, cause);
        self.total = Some((self.total.map_or(0, |(losses, _)| losses) + 1, cause));
        self.owed_to_syncfs = Some(cause);
    }

    /// Only for `fsync`.
    pub(crate) fn report(&mut self, open: &Open) -> Result<()> {
        let (unseen, untold) = (open.unseen_loss(), self.untold.remove(&open.file.ino));
        if unseen.or(untold).is_some() {
            open.file.review_later();
        }
        open.check()?;
        open.losses_before.set(open.file.losses());
        let Some(cause) = untold.or(unseen) else { return Ok(()) };
        tracing::warn!(ino = %open.file.ino, %cause, "fsync fails: earlier writes were lost");
        Err(cause)
    }
}

impl Open {
    /// Why writes were last lost, if any have been since the open, or since it was told.
    pub(crate) fn unseen_loss(&self) -> Option<Errno> {
        let (losses, cause) = self.file.losses.get();
        (losses > self.losses_before.get()).then_some(cause)
    }

    /// Whether it is a writer, and only others' writes have been lost since then.
    pub(crate) fn is_bystander(&self) -> bool {
        self.unseen_loss().is_some() && self.losses_spared.get() == self.file.losses()
    }

    /// The kernel writes a page back through any handle that is mapped.
    pub(crate) fn may_have_unsaved_writes(&self) -> bool {
        self.file.buffer.borrow().as_ref().is_some_and(|buffer| {
            let is_unsaved = |(token, count)| token == buffer.token && count > buffer.committed;
            self.last_batch.get().is_some_and(is_unsaved)
                || self.access.read && buffer.stores_through > buffer.committed
        })
    }

    /// The node's last process owed this handle a loss. All of a file's losses count as one.
    pub(crate) fn inherit_loss(&self, cause: Errno, is_spared: bool) {
        self.losses_spared.set(is_spared.into());
        self.file.losses.set((1, cause));
        self.losses_before.set(0);
    }
}

impl File {
    pub(crate) fn has_unsaved_writes(&self) -> bool {
        self.buffer.borrow().as_ref().is_some_and(|it| it.committed < it.batch_count())
            || self.has_kept_stores()
    }

    /// Until then the shard must go on naming this mount as the owner, so that another's `fsync` asks it.
    pub(crate) fn owes_nothing_for_pages(&self) -> bool {
        !self.has_kept_stores() && self.unlogged_losses.get() == 0
    }
}

impl Client {
    /// Stores into a mapping have been dropped before they reached the buffer.
    pub fn lose_writes(&self, ino: Ino, cause: Errno) {
        let file = self.file(ino);
        self.lose_stores_of(&file, cause, file.last_grant().map(|grant| grant.session));
    }

    /// `owner` is the session that had their pages.
    pub(crate) fn lose_stores_of(&self, file: &Rc<File>, cause: Errno, owner: Option<SessionId>) {
        self.0.files.borrow().spare_all_but(file, |open| open.access.read);
        self.note_loss(file.ino, cause);
        owner.inspect(|session| self.log_loss(file, *session));
        self.0.kernel.changed(file.ino);
        self.0.kernel.dropped_writes(file.ino);
    }

    /// Has the shard count a loss of stores, for other nodes' `fsync`. It counts the end of a session by itself.
    pub(crate) fn log_loss(&self, file: &Rc<File>, session: SessionId) {
        if !self.session_is(session) || self.0.host.level().get() < Forfeits::KNOWN_LEVEL {
            return;
        }
        if file.unlogged_losses.replace(file.unlogged_losses.get() + 1) > 0 {
            return;
        }
        let file = file.clone();
        self.spawn(|client| async move {
            // One entry serves all the losses that came before it.
            while let losses @ 1.. = file.unlogged_losses.get() {
                if let Some(session) = client.session_id() {
                    client.insist(session, file.ino, Change::LoseStores { ino: file.ino }).await;
                }
                file.unlogged_losses.update(|unlogged| unlogged - losses);
            }
            file.changed.notify();
        });
    }

    /// The same for writes of which the kernel knows nothing, since they went with an earlier mount.
    pub fn note_loss(&self, ino: Ino, cause: Errno) {
        let file = self.file(ino);
        self.0.files.borrow_mut().losses.note(&file, cause);
    }

    /// The same if `syncfs` has reported that already.
    pub fn owe_to_fsync(&self, ino: Ino, cause: Errno) {
        self.0.files.borrow_mut().losses.untold.insert(ino, cause);
        self.review_later(ino);
    }

    /// How often any file has lost writes, and why one last did.
    pub fn losses(&self) -> (u64, Errno) {
        self.0.files.borrow().losses.total.unwrap_or((0, Errno::IO))
    }

    /// Whether the file's next `fsync` would be owed an error, if this mount ended now.
    pub fn would_owe(&self, ino: Ino) -> bool {
        self.0.files.borrow().losses.untold.contains_key(&ino) || self.has_unsaved_writes(ino)
    }

    pub fn has_unsaved_writes(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| file.has_unsaved_writes())
    }

    pub fn has_untold_losses(&self) -> bool {
        !self.0.files.borrow().losses.untold.is_empty()
    }

    /// The files that have lost writes without any `fsync` having said so.
    pub fn untold_losses(&self) -> Vec<Ino> {
        self.0.files.borrow().losses.untold.keys().copied().collect()
    }

    /// The file has been emptied or has gone, so it lacks nothing that it would otherwise have.
    pub(crate) fn forgive_losses(&self, ino: Ino) {
        if self.0.files.borrow_mut().losses.untold.remove(&ino).is_some() {
            self.review_later(ino);
        }
    }

    /// Most files are never synced, so their losses would otherwise pile up.
    pub(crate) async fn forgive_deleted_files(self) {
        loop {
            self.0.host.sleep(KEEP_ALIVE_EVERY).await;
            for ino in self.untold_losses() {
                let is_closed = || self.file_if_open(ino).is_none();
                if is_closed()
                    && self.stat(ino).await.is_err_and(|error| error == Errno::STALE)
                    && is_closed()
                {
                    self.forgive_losses(ino);
                }
            }
        }
    }
}
