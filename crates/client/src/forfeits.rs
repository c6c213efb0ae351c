//! Who is told that another node may have lost writes to a file.
//!
//! Nobody can know what a dead mount had buffered, so each [forfeit](Forfeits) counts as a loss. It is owed to
//! `fsync` once on each handle that was open at the time. A later handle finds the file as it has been saved.
//!
//! A mount that has itself written to the file takes an error for the loss of its own writes, so it is spared a
//! needless one. No mount leaves a write in its buffer while another has the file open for writing, and a write token
//! that is forfeited meanwhile has therefore lost nothing. It is told of tokens from before its `open`, or from while it
//! was out of touch, unless it appends: it would add its record again. It is told of pages only if their owner has said that it
//! has dropped stores, since a mount that only reads through a descriptor that can write has pages too.

use baton_wire::{
    Errno, Ino,
    token::{Forfeits, Use},
};

use crate::{
    Client, Result,
    files::{File, Open},
    handover::frozen,
    write::CONTENDED_FOR,
};

/// What has been seen since the file was last closed here.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct SeenForfeits {
    /// The shard's count, once it has shown one.
    count: Option<u32>,
    /// How often that has since risen for another node.
    pub(crate) rises: u32,
    has_written: bool,
    /// So many of those are owed even if this mount has written.
    owed_to_writers: u32,
    /// No other mount has had a write token that this one's writers could not object to.
    is_heeded: bool,
}

impl From<SeenForfeits> for frozen::SeenForfeits {
    fn from(live: SeenForfeits) -> Self {
        let SeenForfeits { count, rises, has_written, owed_to_writers, is_heeded } = live;
        Self { count, rises, has_written, owed_to_writers, is_heeded }
    }
}

impl From<frozen::SeenForfeits> for SeenForfeits {
    fn from(frozen: frozen::SeenForfeits) -> Self {
        let frozen::SeenForfeits { count, rises, has_written, owed_to_writers, is_heeded } = frozen;
        Self { count, rises, has_written, owed_to_writers, is_heeded }
    }
}

impl SeenForfeits {
    /// What a crashed daemon's successor assumes, from [`Client::told_forfeits`].
    pub(crate) fn after_crash(told: u32, may_have_written: bool) -> Self {
        Self { count: Some(told), has_written: may_have_written, ..Self::default() }
    }
}

impl File {
    /// Another mount may have a write token that it has not had to ask this one about.
    pub(crate) fn note_unheeded(&self) {
        self.forfeits.update(|seen| SeenForfeits { is_heeded: false, ..seen });
    }

    /// No descriptor is left whose writes a program could take for lost.
    pub(crate) fn note_last_writer_gone(&self) {
        self.forfeits.update(|seen| SeenForfeits { has_written: false, ..seen });
    }

    pub(crate) fn note_written(&self) {
        self.forfeits.update(|seen| SeenForfeits { has_written: true, ..seen });
    }
}

impl Open {
    /// Only for `fsync`.
    pub(crate) fn report_forfeits(&self, appends: bool) -> Result<()> {
        let SeenForfeits { rises, has_written, owed_to_writers, .. } = self.file.forfeits.get();
        let owed = match (has_written, appends) {
            (false, _) => rises,
            (true, false) => owed_to_writers,
            (true, true) => 0,
        };
        let before = self.forfeits_before.replace(rises);
        if before < rises {
            self.file.review_later();
        }
        if before < owed {
            tracing::warn!(ino = %self.file.ino, "EIO: another node may have lost writes to the file");
            return Err(Errno::IO);
        }
        Ok(())
    }
}

impl Client {
    /// A mount knows better than the shard what its own node has lost.
    pub(crate) fn note_forfeits(&self, file: &File, forfeits: Forfeits) {
        let Forfeits { count, last, last_known } = forfeits;
        let mut seen = file.forfeits.get();
        if seen.count.unwrap_or(0) < count {
            file.review_later();
        }
        if seen.count.is_some_and(|it| it < count) && last != Some(self.0.host.node()) {
            seen.rises += 1;
            let has_objected = file.writers.get() > 0 && seen.is_heeded && !self.has_lost_touch();
            if !has_objected && self.0.host.level().get() >= Forfeits::WRITERS_LEVEL
                || seen.count < Some(last_known)
            {
                seen.owed_to_writers = seen.rises;
            }
        }
        file.forfeits.set(SeenForfeits { count: seen.count.max(Some(count)), ..seen });
    }

    /// No other mount had the write token just now, and the leader will ask this one about the next.
    pub(crate) fn note_heeded(&self, ino: Ino) {
        if let Some(file) = self.file_if_open(ino) {
            let is_heeded = self.0.host.level().get() >= Forfeits::WRITERS_LEVEL;
            file.forfeits.update(|seen| SeenForfeits { is_heeded, ..seen });
        }
    }

    /// Whether other mounts must not buffer. An `open` counts too, since its answer may be on its way.
    pub(crate) fn objects_to_buffering(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| {
            file.writers.get() > 0 || file.is_being_opened() && self.is_appender(ino)
        })
    }

    /// Whether a write may return while it is in the buffer. Once it may, that lasts as long as the token, which
    /// another mount's `open` takes from us.
    pub(crate) async fn may_leave_buffered(&self, file: &File) -> bool {
        let token = match &*file.buffer.borrow() {
            Some(buffer) if buffer.is_unopposed => return true,
            Some(buffer) if self.0.host.now() >= file.contended_until.get() => buffer.token,
            _ => return false,
        };
        if Box::pin(self.check_use(file.ino, Use::Buffer)).await.is_err() {
            file.contended_until.set(self.0.host.now() + CONTENDED_FOR);
            return false;
        }
        let mut buffer = file.buffer.borrow_mut();
        buffer.as_mut().filter(|it| it.token == token).map(|it| it.is_unopposed = true).is_some()
    }

    /// Call it before a buffered write returns. A [`Hold`](crate::Hold) takes the token whoever objects.
    pub(crate) async fn commit_if_opposed(&self, open: &Open) -> Result<()> {
        if self.may_leave_buffered(&open.file).await {
            return Ok(());
        }
        Box::pin(self.drain(&open.file)).await?;
        open.check()
    }

    /// The count up to which no handle is owed one, if the file is open and has had any.
    pub fn told_forfeits(&self, ino: Ino) -> Option<u32> {
        let told = |(_, open): (_, &Open)| {
            let SeenForfeits { count, rises, .. } = open.file.forfeits.get();
            Some(count.filter(|it| *it > 0)?.saturating_sub(rises - open.forfeits_before.get()))
        };
        self.0.files.borrow().handles_of(ino).filter_map(told).min()
    }

    /// The same for a file that has just got its first handle.
    pub fn forfeits_at_first_open(&self, ino: Ino) -> Option<u32> {
        let file = self.file_if_open(ino).filter(|file| file.handles.get() == 1)?;
        file.forfeits.get().count.filter(|count| *count > 0)
    }

    /// An open that the cache serves is shown no count.
    pub(crate) fn note_cached_forfeits(&self, file: &File) {
        let cached = self.cached(file.ino, |inode| inode.forfeits);
        file.forfeits.update(|seen| SeenForfeits { count: seen.count.or(cached), ..seen });
    }
}
