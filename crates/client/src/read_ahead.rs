//! Guessing what will be read next: the rest of a stream, or the other files of a directory.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    Ino,
    fs::{Data, Extent},
};

use crate::{Client, cache::Inode, files::Open};

/// Reads count as a stream once they have run on for this long. Random tiles never do.
const STREAM_MIN: u64 = 256 << 10;
/// The kernel's own read-ahead arrives a little out of order.
const STREAM_SLACK: u64 = 256 << 10;
/// How far all of a mount's streams together are read ahead. Much more would be evicted unread.
const READ_AHEAD_SHARED: u64 = 64 << 20;
const READ_AHEAD_MAX: u64 = 24 << 20;
/// A stream has a share for as long as it is read this often.
const STREAM_PERIOD: Duration = Duration::from_millis(500);
/// Read-ahead is asked for in pieces of at least this size.
const READ_AHEAD_STEP: u64 = 1 << 20;

/// Fetching a file of this size costs little more than the round trip does.
const SMALL_FILE: u64 = 128 << 10;
/// How many of a directory's small files are read whole before the others are fetched.
const SIBLINGS_AFTER: u32 = 2;
const SIBLINGS_MAX: usize = 128;
/// How many of a directory's larger files are begun in a row, with no other read between, before the others' starts are fetched.
const HEADERS_AFTER: u32 = 3;

/// The latest run of such files.
#[derive(Clone, Copy, Default)]
pub(crate) struct Headers {
    dir: Option<Ino>,
    file: Ino,
    count: u32,
}

impl Headers {
    /// Notes a read. True if it is time to fetch.
    fn after(&mut self, dir: Option<Ino>, file: Ino, from: u64) -> bool {
        if file == self.file {
            return false;
        }
        let earlier = if dir == self.dir { self.count } else { 0 };
        *self = Self { dir, file, count: if from == 0 { earlier.saturating_add(1) } else { 0 } };
        self.count == HEADERS_AFTER
    }
}

/// Tells a stream from random reads on one handle.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAhead {
    /// Where the stream has got to, and how many bytes of it have been read.
    next: u64,
    streamed: u64,
    requested_to: u64,
    /// The end of the last period in which it was counted among the [`Streams`].
    counted_until: Time,
}

/// Counts a mount's streams in this period and the one before.
#[derive(Default)]
pub(crate) struct Streams {
    period_end: Cell<Time>,
    current: Cell<u64>,
    previous: Cell<u64>,
}

impl Streams {
    /// How far this stream may be read ahead.
    fn share(&self, stream: &mut ReadAhead, now: Time) -> u64 {
        if now >= self.period_end.get() {
            let is_next = now < self.period_end.replace(now + STREAM_PERIOD) + STREAM_PERIOD;
            self.previous.set(self.current.take() * u64::from(is_next));
        }
        if stream.counted_until != self.period_end.get() {
            stream.counted_until = self.period_end.get();
            self.current.update(|count| count + 1);
        }
        let count = self.current.get().max(self.previous.get());
        (READ_AHEAD_SHARED / count).clamp(2 * READ_AHEAD_STEP, READ_AHEAD_MAX)
    }
}

impl ReadAhead {
    /// Notes a read, and gives what to fetch beyond it.
    fn after(&mut self, from: u64, to: u64, streams: &Streams, now: Time) -> Option<(u64, u64)> {
        if from.abs_diff(self.next) > STREAM_SLACK.min(self.streamed) {
            *self = Self::default();
        }
        self.next = self.next.max(to);
        self.streamed += to - from;
        if self.streamed < STREAM_MIN {
            return None;
        }
        let start = self.requested_to.max(self.next);
        let reach = (self.streamed * 2).min(streams.share(self, now));
        let end = self.next.saturating_add(reach) / READ_AHEAD_STEP * READ_AHEAD_STEP;
        (start < end).then(|| {
            self.requested_to = end;
            (start, end)
        })
    }
}

impl Client {
    /// Call it for each read of `from..to` in a file of this size.
    pub(crate) fn read_ahead(&self, open: &Rc<Open>, from: u64, to: u64, size: u64) {
        if from == 0 && to >= size && size <= SMALL_FILE {
            return self.read_siblings(open.file.ino);
        }
        self.read_headers(open.file.ino, from, to);
        let mut state = open.read_ahead.get();
        let wanted = state
            .after(from, to, &self.0.streams, self.0.host.now())
            .filter(|(start, _)| *start < size);
        open.read_ahead.set(state);
        let (ino, Some((start, end))) = (open.file.ino, wanted) else { return };
        let open = Rc::downgrade(open);
        self.spawn(|client| async move {
            let Ok((_, runs)) = client.committed_runs(ino, start, end).await else { return };
            let refused = runs.iter().find(|extent| !client.prefetch(extent));
            // The next read asks again. A gap would be fetched in small pieces, each of them waited for.
            if let Some((extent, open)) = refused.zip(open.upgrade()) {
                let state = open.read_ahead.get();
                let requested_to = state.requested_to.min(extent.offset);
                open.read_ahead.set(ReadAhead { requested_to, ..state });
            }
        });
    }

    /// A program that reads a few of a directory's small files mostly goes on to the others. Their
    /// extents came with the listing, so fetching them all costs one round trip.
    fn read_siblings(&self, ino: Ino) {
        let Some(dir) = self.cached(ino, |file| file.listed_in) else { return };
        let siblings = self.cached(dir, |dir| {
            dir.small_reads.update(|reads| reads.saturating_add(1));
            let entries =
                dir.entries.as_ref().filter(|_| dir.small_reads.get() == SIBLINGS_AFTER)?;
            Some(entries.values().map(|entry| entry.ino).collect::<Vec<_>>())
        });
        let Some(siblings) = siblings else { return };
        // In a task of its own, so that the read which is being waited for goes out first.
        self.spawn(|client| async move {
            let small = |file: &Inode| {
                file.layouts.first().filter(|_| file.attr.size <= SMALL_FILE).cloned()
            };
            let layouts = siblings.into_iter().filter_map(|ino| client.cached(ino, small));
            for layout in layouts.take(SIBLINGS_MAX) {
                layout.extents.iter().for_each(|extent| _ = client.prefetch(extent));
            }
        });
    }

    /// So does one that goes through a sequence of frames, if only for their headers. Tiles are never read so.
    fn read_headers(&self, ino: Ino, from: u64, to: u64) {
        let dir = self.cached(ino, |file| file.listed_in);
        let is_due = self.0.headers.borrow_mut().after(dir, ino, from);
        let Some(dir) = dir.filter(|_| is_due) else { return };
        self.spawn(|client| async move {
            let start = |file: &Inode| {
                let first = file.layouts.first()?.extents.first()?;
                first.clip(0, to.min(SMALL_FILE)).filter(|_| !file.is_read.get())
            };
            let siblings = client.cached_entries(dir, SIBLINGS_MAX).unwrap_or_default();
            let starts = siblings.iter().filter_map(|(_, entry)| client.cached(entry.ino, start));
            for extent in starts {
                if !matches!(extent.data, Data::Chunk { chunk, .. } if client.0.chunks.has_given_start(chunk)) {
                    client.prefetch(&extent);
                }
            }
        });
    }

    fn prefetch(&self, extent: &Extent) -> bool {
        let Data::Chunk { chunk, skip, len } = extent.data else { return true };
        self.0.chunks.prefetch(chunk, skip, len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TILE: u64 = 64 << 10;

    #[test]
    fn random_tiles_are_not_read_ahead() {
        let mut state = ReadAhead::default();
        for tile in [900, 17, 400, 401, 3, 650, 90, 1000] {
            assert_eq!(
                state.after(tile * TILE, (tile + 1) * TILE, &Streams::default(), Time::default()),
                None
            );
        }
    }

    #[test]
    fn a_stream_is_read_ahead_once_and_without_gaps() {
        let (mut state, streams, now) = (ReadAhead::default(), Streams::default(), Time::default());
        let wanted: Vec<_> = (0..1024)
            .filter_map(|i| state.after(i * TILE, (i + 1) * TILE, &streams, now))
            .collect();
        assert!(wanted.windows(2).all(|pair| pair[0].1 == pair[1].0));
        assert_eq!(wanted.last().map(|range| range.1), Some(1024 * TILE + READ_AHEAD_MAX));
    }

    #[test]
    fn streams_share_the_read_ahead_for_as_long_as_they_are_read() {
        let (mut states, streams) = ([ReadAhead::default(); 16], Streams::default());
        let mut ahead_after = |readers: usize, tiles: std::ops::Range<u64>| {
            for tile in tiles {
                for state in &mut states[..readers] {
                    let now = Time::default() + Duration::from_millis(2 * tile);
                    state.after(tile * TILE, (tile + 1) * TILE, &streams, now);
                }
            }
            states[..readers].iter().map(|it| it.requested_to - it.next).sum::<u64>()
        };
        assert_eq!(ahead_after(16, 0..1024), READ_AHEAD_SHARED);
        assert_eq!(ahead_after(1, 1024..2048), READ_AHEAD_MAX);
    }
}
