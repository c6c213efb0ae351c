//! Finding a file's holes. Programs do not copy those, so whatever is in doubt counts as data.

use baton_wire::{Errno, Ino, shard::Query};

use crate::{Client, Handle, Result, request::view_of, runs::Runs};

/// How far the first look reaches, and how many times further each next one. So a file with many
/// holes is not gone through for each, and a vast one takes few steps.
const FIRST_SPAN: u64 = 1 << 20;
const GROWTH: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sought {
    Data,
    Hole,
}

impl Client {
    /// As `lseek`. It sees what a read would. `may_be_dirty` says that this mount's kernel may have
    /// stores into a mapping that it has not written back.
    pub async fn seek(
        &self,
        handle: Handle,
        offset: u64,
        sought: Sought,
        may_be_dirty: bool,
    ) -> Result<u64> {
        let open = self.handle(handle)?;
        let ino = open.file.ino;
        // These come first: what has left a mapping or the buffer by then is among the extents.
        let is_in_doubt = may_be_dirty || self.has_other_owner(ino).await?;
        let is_saved = self.unsaved(ino).is_none();
        let (mut from, mut span) = (offset, FIRST_SPAN);
        loop {
            let to = from.saturating_add(span);
            let (attr, size, runs) = self.current_runs(&open.file, from, to).await?;
            open.check()?;
            let is_all_data = is_in_doubt || is_saved && attr.allocated >= size;
            let found = match sought {
                _ if offset >= size => return Err(Errno::NXIO),
                Sought::Data if is_all_data => return Ok(offset),
                Sought::Hole if is_all_data => return Ok(size),
                Sought::Data => runs.within(from, to).next().map_or(to, |extent| extent.offset),
                Sought::Hole => end_of_data(&runs, from, to),
            };
            match sought {
                Sought::Data if found >= size => return Err(Errno::NXIO),
                Sought::Hole if found >= size => return Ok(size),
                _ if found < to => return Ok(found),
                _ => (from, span) = (to, span.saturating_mul(GROWTH)),
            }
        }
    }

    /// Whether another mount has pages of the file that programs can store into.
    async fn has_other_owner(&self, ino: Ino) -> Result<bool> {
        // A claim recalls the views, but its end does not.
        if self.cached(ino, |inode| Some(inode.is_mapped)) == Some(false) {
            return Ok(false);
        }
        Ok(view_of(&self.ask(ino.shard(), Query::Stat { ino }).await?, ino)?.is_mapped)
    }
}

fn end_of_data(runs: &Runs, from: u64, to: u64) -> u64 {
    runs.within(from, to).fold(from, |end, next| if next.offset == end { next.end() } else { end })
}
