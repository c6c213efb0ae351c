//! Who is told that another node may have lost writes to a file.
//!
//! Nobody can know what a dead mount had buffered, so each [forfeit](Forfeits) counts as a loss. It is owed to
//! `fsync` once on each handle that was open at the time. A later handle finds the file as it has been saved.
//!
//! A mount that has itself written to the file is not told. Its programs take an error for the loss of their own
//! writes: an appender would add its record again. So other mounts buffer nothing for the file until that one has no writer left.

use baton_host::Map;
use baton_wire::{Errno, Ino, NodeId, token::Forfeits};
use serde::{Deserialize, Serialize};

use crate::{
    Client, Result,
    files::{File, Open},
};

/// What has been seen since the file was last closed here.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SeenForfeits {
    /// The shard's count, once it has shown one.
    count: Option<u32>,
    /// How often that has since risen for another node.
    pub(crate) rises: u32,
    has_written: bool,
}

impl SeenForfeits {
    /// What a crashed daemon's successor assumes, from [`Client::told_forfeits`].
    pub(crate) fn after_crash(told: u32, may_have_written: bool) -> Self {
        Self { count: Some(told), rises: 0, has_written: may_have_written }
    }
}

impl File {
    /// A mount knows better than the shard what its own node has lost.
    pub(crate) fn note_forfeits(&self, Forfeits { count, last }: Forfeits, here: NodeId) {
        self.forfeits.update(|seen| {
            let has_risen = seen.count.is_some_and(|it| it < count) && last != Some(here);
            let rises = seen.rises + u32::from(has_risen);
            SeenForfeits { count: seen.count.max(Some(count)), rises, ..seen }
        });
    }

    pub(crate) fn is_spared_forfeits(&self) -> bool {
        self.handles.get() > 0 && self.forfeits.get().has_written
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
    pub(crate) fn report_forfeits(&self) -> Result<()> {
        let SeenForfeits { rises, has_written, .. } = self.file.forfeits.get();
        if self.forfeits_before.replace(rises) < rises && !has_written {
            tracing::warn!(ino = %self.file.ino, "EIO: another node may have lost writes to the file");
            return Err(Errno::IO);
        }
        Ok(())
    }
}

impl Client {
    /// For each open file that has had any, the count up to which no handle is owed one.
    pub fn told_forfeits(&self) -> Map<Ino, u32> {
        let (files, mut all) = (self.0.files.borrow(), Map::<Ino, u32>::default());
        for (handle, seen, before) in files.forfeits() {
            if let (Some(count @ 1..), Some(file)) = (seen.count, files.file_of(handle)) {
                let told = count.saturating_sub(seen.rises - before);
                all.entry(file.ino).and_modify(|it| *it = told.min(*it)).or_insert(told);
            }
        }
        all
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
