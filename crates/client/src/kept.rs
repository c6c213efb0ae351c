//! Keeping a mapping's stores that an outage has kept from being saved.
//!
//! A write-back cannot wait an outage out, since `msync`, an exit and the supervisor's purge wait for it. So its bytes
//! stay here, and are tried for as long as the session lasts, as a buffer's are. The kernel takes their pages for clean.
//! Until all have been saved, later write-backs queue behind them, the pages pass to no other mount, and whatever else
//! would read or change the file here waits.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    pin::pin,
    rc::Rc,
    time::Duration,
};

use baton_host::{Permit, race};
use baton_wire::{Errno, Ino, SessionId};
use bytes::Bytes;

use crate::{
    Client, Result,
    files::{File, Open},
};

/// How often the shard may answer one patch with `EIO`. Once is no proof: it says that of a change that was cancelled
/// along with another, or whose chunk came too late. But it does for good if the pages have passed on.
const REFUSALS_MAX: u32 = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Kept {
    /// It gets its first only from whoever has the file's turn.
    patches: RefCell<VecDeque<Rc<Patch>>>,
    /// How often a change to the file has been answered with `EIO`, since the first patch was taken up.
    refusals: Cell<u32>,
    /// The file's progress when [`Client::await_commits`] last gave up on them.
    pub(crate) stuck_at: Cell<Option<u64>>,
}

/// The arguments of [`Client::patch`].
pub(crate) struct Patch {
    pub(crate) open: Rc<Open>,
    pub(crate) offset: u64,
    pub(crate) before: Vec<u8>,
    pub(crate) after: Bytes,
}

impl File {
    pub(crate) fn has_kept_stores(&self) -> bool {
        !self.kept.patches.borrow().is_empty()
    }
}

impl Client {
    pub fn has_kept_stores(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| file.has_kept_stores())
    }

    /// The session in which a write-back is to be saved. An outage is no reason to refuse it.
    pub async fn session_for_stores(&self, ino: Ino) -> Result<SessionId> {
        match self.session_id().filter(|_| self.has_kept_stores(ino)) {
            Some(session) => Ok(session),
            None => self.session().await.or_else(|error| self.session_id().ok_or(error)),
        }
    }

    pub(crate) fn note_refusal(&self, ino: Ino) {
        if let Some(file) = self.file_if_open(ino) {
            file.kept.refusals.update(|refusals| refusals.saturating_add(1));
        }
    }

    /// Call it with the file's turn.
    pub(crate) fn keep(&self, session: SessionId, patch: Patch) {
        let file = patch.open.file.clone();
        if !file.has_kept_stores() {
            tracing::warn!(ino = %file.ino, "stores into a mapping cannot be saved yet, and will be tried again");
            self.spawn(|client| client.save_kept(file.clone(), session));
        }
        self.0.kept_bytes.update(|bytes| bytes + patch.after.len() as u64);
        file.kept.patches.borrow_mut().push_back(Rc::new(patch));
        file.note_written();
        file.note_unfinished();
        file.review_later();
    }

    /// Holds a write-back up while the mount keeps more than it may buffer, which a program that goes on storing
    /// would bring about. Out of touch the pages must go at once. None is filled again then, so memory does not grow.
    pub(crate) async fn await_room_to_keep(&self, file: &File) {
        while file.has_kept_stores()
            && self.0.kept_bytes.get() > self.0.config.dirty_bytes
            && self.is_renewing()
        {
            let _ = self.0.host.timeout(RETRY_PAUSE, file.changed.wait()).await;
        }
    }

    /// Waits until the file's kept stores have reached its buffer or its shard, or have been lost.
    pub(crate) async fn await_kept(&self, file: &File) -> Result<()> {
        if file.has_kept_stores() {
            Box::pin(self.wait_for_buffer(file, || !file.has_kept_stores())).await?;
        }
        Ok(())
    }

    /// The file's turn, after every store that has been written back. No store is kept while it is held.
    pub(crate) async fn take_turn(&self, file: &File) -> Result<Permit> {
        loop {
            self.await_kept(file).await?;
            let turn = file.turn.enter(1).await;
            if !file.has_kept_stores() {
                return Ok(turn);
            }
        }
    }

    /// It needs no turn, since nobody else who changes the file can get one.
    async fn save_kept(self, file: Rc<File>, session: SessionId) {
        let patches = &file.kept.patches;
        let next = || patches.borrow().front().cloned();
        while let Some(patch) = next() {
            let has_ended = self.0.session_changed.until(|| !self.session_is(session));
            let saving = pin!(self.save_at_last(&patch, session));
            let ended = async { (has_ended.await, Err(Errno::IO)).1 };
            let done = match race(self.only_in(session, saving), ended).await.into_inner() {
                Ok(()) => 1,
                // Its handles fail from now on, and the later patches with them.
                Err(cause) => {
                    tracing::warn!(ino = %file.ino, %cause, "stores into a mapping have been lost");
                    self.lose_stores_of(&file, cause, Some(session));
                    patches.borrow().len()
                }
            };
            let bytes: usize = patches.borrow_mut().drain(..done).map(|it| it.after.len()).sum();
            self.0.kept_bytes.update(|kept| kept - bytes as u64);
            file.progress.update(|progress| progress + 1);
            file.note_written_back();
        }
        // The calls that would have had other mounts show them have given up.
        self.settle_in_background(&file);
    }

    async fn save_at_last(&self, patch: &Patch, session: SessionId) -> Result<()> {
        let Patch { open, offset, before, after } = patch;
        let refusals = &open.file.kept.refusals;
        refusals.set(0);
        loop {
            // Each try would otherwise fail at once, and be logged.
            while self.usable_session().is_none() {
                self.0.host.sleep(RETRY_PAUSE).await;
            }
            match self.lay_patch(open, *offset, before, after.clone()).await {
                Err(error)
                    if refusals.get() < REFUSALS_MAX && self.may_yet_save(open, session, error) =>
                {
                    self.0.host.sleep(RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }

    /// Whether a patch may have failed only for want of an answer. One that has landed unseen can be repeated, since
    /// nothing has come between.
    pub(crate) fn may_yet_save(&self, open: &Open, session: SessionId, error: Errno) -> bool {
        error == Errno::IO
            && self.session_is(session)
            && open.file.last_grant().is_none_or(|grant| grant.session == session)
            && open.check().is_ok()
    }
}
