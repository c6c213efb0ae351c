//! Saving the bytes in which a copy of part of a file differs from what it was, and no others.
//!
//! It is one write, so nobody sees half of it. A few runs of bytes are committed as they are. Many
//! would leave the file in as many pieces, so they are laid over the file's current bytes, while a
//! [`Hold`] keeps those from changing.

use std::ops::Range;

use baton_wire::{
    Errno, Ino,
    fs::{CHUNK_MAX, Data, Extent, Strip},
};
use bytes::Bytes;

use crate::{
    Client, Handle, Hold, Result, claim::WriteBack, commit::Place, files::Open, kept::Patch,
    room::Source, runs::Runs,
};

/// The most runs that are committed as they are.
const RUNS_MAX: usize = 16;
/// More changed bytes than this are likely to be followed by more pages, which a purge sends one by
/// one. A commit for each would cost more than taking the token from its rivals.
const SMALL: usize = 512;
/// How often to start again because the token was lost, or a chunk replaced.
const TRIES: usize = 8;

impl Client {
    /// Writes those bytes of `after` that differ from `before`, and fills holes. It never lengthens the file: bytes
    /// beyond its end have been truncated away since the copy was made. In an outage they are [kept](crate::kept).
    pub async fn patch(
        &self,
        handle: Handle,
        offset: u64,
        before: &[u8],
        after: Bytes,
    ) -> Result<()> {
        let open = self.handle(handle)?;
        if !open.access.write {
            return Err(Errno::BADF);
        }
        if after.len() != before.len() || after.len() > CHUNK_MAX {
            return Err(Errno::INVAL);
        }
        if before == after && !before.contains(&0) {
            return Ok(());
        }
        let file = &open.file;
        let _write_back = WriteBack::begin(file);
        let turn = file.turn.enter(1).await;
        let session = self.0.bound_to.get().or(self.session_id()).ok_or(Errno::IO)?;
        if !file.has_kept_stores() {
            match self.lay_patch(&open, offset, before, after.clone()).await {
                Err(error) if self.may_yet_save(&open, session, error) => {}
                outcome => return outcome,
            }
        }
        open.check()?;
        // A copy, so that no more of the request's memory is kept than is counted.
        let (before, after) = (before.to_vec(), Bytes::copy_from_slice(&after));
        self.keep(session, Patch { open: open.clone(), offset, before, after });
        drop(turn);
        self.await_room_to_keep(file).await;
        Ok(())
    }

    pub(crate) async fn lay_patch(
        &self,
        open: &Open,
        offset: u64,
        before: &[u8],
        after: Bytes,
    ) -> Result<()> {
        let file = &open.file;
        // Zeros that are stored over a hole change no byte, but must take room, or overwriting them would.
        let fills_holes = before.iter().zip(&after[..]).any(|(old, new)| old | new == 0)
            && self.has_holes(open, offset..offset + after.len() as u64).await?;
        let differs = |(old, new): (&u8, &u8)| old != new || fills_holes;
        let Some(first) = before.iter().zip(&after[..]).position(differs) else { return Ok(()) };
        let last = before.iter().zip(&after[..]).rposition(differs).unwrap_or(first);
        let (before, after) = (&before[first..=last], after.slice(first..=last));
        let span = offset + first as u64..offset + last as u64 + 1;
        let runs: Vec<_> = differences(before, &after).take(RUNS_MAX + 1).collect();

        file.note_written();
        let is_through = open.must_write_through(Some(span.clone()));
        // As with other writes, the first may be the only one, and then needs no token. A yield would
        // only give it back.
        let may_acquire = open.has_written.replace(true) && !file.is_yielding();
        let is_small =
            runs.iter().map(Range::len).sum::<usize>() <= SMALL && !file.is_yielding_many();
        if runs.len() <= RUNS_MAX
            && !fills_holes
            && (is_through || is_small)
            && (is_through
                || self.admit(open, after.len(), Source::Mapping, may_acquire).await?.is_none())
        {
            return self.commit_runs(open, span.start, &after, runs).await;
        }
        for _ in 0..TRIES {
            let hold = self.hold_for_pages(file).await?;
            // Within one session the pages pass on only by a yield, which waits for this.
            if file.last_grant().is_some_and(|grant| !self.session_is(grant.session)) {
                self.commit_stores(open, &Runs::default()).await?;
            }
            if self.buffer_merged(open, &hold, span.start, before, &after).await? {
                if is_through {
                    drop(hold);
                    self.give_back(file);
                    self.drain_buffer(file).await?;
                }
                return open.check();
            }
        }
        tracing::error!(ino = %file.ino, offset, "EIO: cannot read the bytes around a mapping's stores");
        Err(Errno::IO)
    }

    /// Waits for the patches that have begun so far. Each has queued for the file's turn at once.
    pub async fn await_patches(&self, ino: Ino) {
        if let Some(file) = self.file_if_open(ino) {
            drop(file.turn.enter(1).await);
        }
    }

    async fn has_holes(&self, open: &Open, Range { start, end }: Range<u64>) -> Result<bool> {
        let file = &open.file;
        // As in `buffer_merged`, the buffer is copied first.
        let buffered = file.buffer.borrow().as_ref().map(|it| (it.size, it.within(start, end)));
        let (size, buffered) = match buffered {
            Some(buffered) => buffered,
            None => match self.stat(file.ino).await? {
                attr if attr.allocated >= attr.size => return Ok(false),
                attr => (attr.size, Vec::new()),
            },
        };
        let end = end.min(size);
        if end <= start {
            return Ok(false);
        }
        let mut runs = self.committed_runs(file.ino, start, end).await?.1;
        buffered.into_iter().for_each(|extent| runs.lay(extent));
        Ok(runs.within(start, end).map(|it| it.data.size()).sum::<u64>() < end - start)
    }

    async fn commit_runs(
        &self,
        open: &Open,
        offset: u64,
        bytes: &Bytes,
        places: Vec<Range<usize>>,
    ) -> Result<()> {
        let (file, ino) = (&open.file, open.file.ino);
        self.drain_buffer(file).await?;
        let (size, mut runs) = (self.stat(ino).await?.size, Runs::default());
        for place in places {
            let (offset, data) = (offset + place.start as u64, Data::Inline(bytes.slice(place)));
            Extent { offset, data }.clip(0, size).into_iter().for_each(|run| runs.lay(run));
        }
        if runs.iter().next().is_none() {
            return Ok(());
        }
        self.commit_stores(open, &runs).await
    }

    /// It is refused if another node has changed or claimed the file since our claim ended with its session.
    /// With no runs, that is all that it finds out.
    async fn commit_stores(&self, open: &Open, runs: &Runs) -> Result<()> {
        let (file, ino) = (&open.file, open.file.ino);
        let session = self.session().await?;
        open.check()?;
        let claim = file.last_grant().map(|grant| grant.number);
        let write = |extents| Ok(self.unbuffered_write(ino, extents, Strip::Nothing, claim));
        let commit = |place| self.store_and_commit(session, file, (runs, place), write);
        let bytes = runs.iter().map(|it| it.data.size()).sum();
        match commit(Place::Any).await {
            // In a chunk, since a shard that has no room for the bytes still takes a reference to them.
            Err(Errno::NOSPC) if bytes > 0 && self.draw_for_stores(bytes) => {
                commit(Place::PromisedChunk).await.map(drop)
            }
            outcome => outcome.map(drop),
        }
    }

    /// False if it must be tried again.
    async fn buffer_merged(
        &self,
        open: &Open,
        hold: &Hold,
        from: u64,
        before: &[u8],
        after: &[u8],
    ) -> Result<bool> {
        let file = &open.file;
        let memory = self.admit(open, after.len(), Source::Mapping, false).await?;
        if memory.is_none() {
            self.drain_buffer(file).await?;
        }
        // The buffer is copied first. If it is committed meanwhile, the extents found next may lack
        // it, but the copy does not.
        let Some((to, buffered)) = file.buffer.borrow().as_ref().map(|buffer| {
            let to = buffer.size.min(from + after.len() as u64);
            (to, buffer.within(from, to))
        }) else {
            return Ok(false);
        };
        if to <= from {
            return Ok(true);
        }
        let mut runs = Runs::default();
        if before.iter().zip(after).any(|(old, new)| old == new) {
            runs = self.committed_runs(file.ino, from, to).await?.1;
            buffered.into_iter().for_each(|extent| runs.lay(extent));
        }
        let Ok(current) = self.fetch(&runs, from, to).await else {
            self.forget_extents(file.ino);
            return Ok(false);
        };
        let mut merged = current.concat();
        for (byte, (old, new)) in merged.iter_mut().zip(before.iter().zip(after)) {
            *byte = if old == new { *byte } else { *new };
        }
        open.check()?;
        if !hold.lasts() {
            return Ok(false);
        }
        // If the disks have no room for these, the writes that programs have buffered must not go with them.
        let Some(memory) = memory else {
            let mut runs = Runs::default();
            runs.lay(Extent { offset: from, data: Data::Inline(merged.into()) });
            self.commit_stores(open, &runs).await?;
            self.note_advance(file.ino);
            return Ok(true);
        };
        // As on Linux, a store takes no set-id bits away. A write that is waiting for its turn may.
        let strip = file.strip.replace(Strip::Nothing);
        let buffered = self.buffer(open, Some(from), merged.into(), memory);
        file.buffer.borrow_mut().iter_mut().for_each(|it| it.stores_through = it.batch_count());
        file.strip.set(strip);
        buffered.map(|_| true)
    }
}

/// The longest ranges in which every byte differs.
fn differences<'a>(old: &'a [u8], new: &'a [u8]) -> impl Iterator<Item = Range<usize>> + 'a {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = (end..old.len()).find(|at| old[*at] != new[*at])?;
        end = (start..old.len()).find(|at| old[*at] == new[*at]).unwrap_or(old.len());
        Some(start..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_that_is_unchanged_parts_two_runs() {
        assert!(differences(b"abcdef", b"xycdeg").eq([0..2, 5..6]));
        assert_eq!(differences(b"same", b"same").count(), 0);
    }
}
