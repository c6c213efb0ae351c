//! Who is told that another node may have lost writes to a file.
//!
//! Nobody can know what a dead mount had buffered, so each [forfeit](Forfeits) counts as a loss. It is owed to
//! `fsync` once on each handle that was open at the time. A later handle finds the file as it has been saved.
//!
//! A mount that has itself written to the file is not told. Its programs take an error for the loss of their own
//! writes: an appender would add its record again.

use baton_wire::{Errno, NodeId, token::Forfeits};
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

impl File {
    /// A mount knows better than the shard what its own node has lost.
    pub(crate) fn note_forfeits(&self, Forfeits { count, last }: Forfeits, here: NodeId) {
        self.forfeits.update(|seen| {
            let has_risen = seen.count.is_some_and(|it| it < count) && last != Some(here);
            let rises = seen.rises + u32::from(has_risen);
            SeenForfeits { count: seen.count.max(Some(count)), rises, ..seen }
        });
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
    /// An open that the cache serves is shown no count.
    pub(crate) fn note_cached_forfeits(&self, file: &File) {
        let cached = self.cached(file.ino, |inode| inode.forfeits);
        file.forfeits.update(|seen| SeenForfeits { count: seen.count.or(cached), ..seen });
    }
}
