//! The log file: numbered records in checksummed frames, in space that is used over and over.
//!
//! A sync that changes neither the size of a file nor its allocation needs no journal commit in
//! the filesystem beneath, so the file is filled with zeros as it grows and then recycled. A frame
//! goes wherever there is room, on a sector boundary, and recovery finds frames by their mark.
//!
//! Each frame is synced before the next is written, so only the last can be torn. To tell that
//! from a last frame that rotted after it was acknowledged, a *seal* follows each sync: an empty
//! frame that says how far the log is durable. Seals are not waited for.
//!
//! All of it blocks.

use std::{collections::VecDeque, io, ops::Range, sync::Arc};

use baton_host::File;
use baton_wire::Level;
use bytes::{Buf, BufMut};
use serde::{Serialize, de::DeserializeOwned};

use crate::Error;

const SECTOR: u64 = 512;
const PAGE: u64 = 4096;
/// The log's id (8 bytes), a CRC of the rest (4), the payload's length (4), the number of the last
/// record (8) and the size of the file (8).
const HEADER: usize = 32;
/// Frames start here. Before it is a seal from when the file last grew, which shows a truncation.
const START: u64 = PAGE;
/// The file starts at this size, and smaller gaps are not worth using.
const ROOM_MIN: u64 = 64 * 1024;
/// The file doubles, but by no more than this, since a commit waits for it.
const GROWTH_MAX: u64 = 1024 * 1024;
/// Space is given back in runs of about this size.
const RUN_BYTES: u64 = 128 * 1024;

pub(super) struct Ring {
    file: Arc<dyn File>,
    id: u64,
    size: u64,
    /// The number of the last record.
    last: u64,
    /// The frames that recovery needs, oldest first, each run with its last record's number.
    runs: VecDeque<(Range<u64>, u64)>,
    /// Where the next frames go.
    room: Range<u64>,
    /// The highest level among the frames that it was opened with.
    pub found_level: Level,
}

struct Frame<'a> {
    place: Range<u64>,
    last: u64,
    file_size: u64,
    payload: &'a [u8],
}

impl Ring {
    /// Prepares a file for a new log. One that has been used is refused.
    pub fn format(file: &dyn File) -> Result<(), Error> {
        if read_all(file)?.iter().any(|byte| *byte != 0) {
            return Err(Error::corrupt("there is a log, but its state file is missing"));
        }
        Ok(fill(file, 0..ROOM_MIN)?)
    }

    /// Opens the log, and gives the records after the first `saved`. The file must have been
    /// [reconciled](baton_host::Disk::reconcile).
    pub fn open<R: DeserializeOwned>(
        file: Arc<dyn File>,
        id: u64,
        saved: u64,
    ) -> Result<(Self, Vec<R>), Error> {
        let bytes = read_all(&*file)?;
        let size = bytes.len() as u64 / SECTOR * SECTOR;
        let mut frames = find_frames(&bytes, id);
        if frames.iter().map(|frame| frame.file_size).fold(ROOM_MIN, u64::max) > size {
            return Err(Error::corrupt("the log file has been cut short"));
        }
        let promised = frames.iter().map(|frame| frame.last).fold(saved, u64::max);
        frames.retain(|frame| !frame.payload.is_empty() && frame.last >= saved);
        frames.sort_by_key(|frame| frame.last);

        let (runs, found_level) = Default::default();
        let mut ring = Self { file, id, size, last: 0, runs, room: 0..0, found_level };
        let mut records = Vec::new();
        for frame in frames {
            let batch: Vec<R> =
                Level::decode(frame.payload).map_err(|it| Error::undecodable("the log", it))?;
            ring.found_level = ring.found_level.max(Level::split_any(frame.payload).0);
            let before = frame.last.saturating_sub(batch.len() as u64);
            if before > ring.last.max(saved) {
                break;
            }
            records.extend(batch.into_iter().skip((ring.last.max(saved) - before) as usize));
            ring.occupy(frame.place, frame.last);
        }
        if ring.last < promised {
            let lost = ring.last.max(saved.saturating_sub(1)) + 1;
            return Err(Error::corrupt(format!("the log has lost record {lost} of {promised}")));
        }
        Ok((ring, records))
    }

    /// Writes and syncs the records, and says how many bytes they took. The state file has the
    /// first `saved` records, so their space may be used.
    pub fn append<R: Serialize>(
        &mut self,
        records: &[R],
        saved: u64,
        level: Level,
    ) -> io::Result<u64> {
        // The frame with record `saved` stays, to show that the log got that far.
        while self.runs.pop_front_if(|(_, last)| *last < saved).is_some() {}
        let (payload, last) = (level.encode(records), self.last + records.len() as u64);
        let len = frame_len(payload.len());
        if self.room.end - self.room.start < len + SECTOR {
            self.find_room(len + SECTOR)?;
        }
        let place = self.room.start..self.room.start + len;
        self.write_frame(place.start, last, &payload)?;
        self.file.sync()?;
        self.write_frame(place.end, last, &[])?;
        self.room.start = place.end;
        self.occupy(place, last);
        Ok(len)
    }

    /// The bytes that recovery would need.
    pub fn live_bytes(&self) -> u64 {
        self.runs.iter().map(|(run, _)| run.end - run.start).sum()
    }

    fn occupy(&mut self, place: Range<u64>, last: u64) {
        self.last = last;
        match self.runs.back_mut() {
            Some((run, number)) if run.end == place.start && run.end - run.start < RUN_BYTES => {
                (run.end, *number) = (place.end, last);
            }
            _ => self.runs.push_back((place, last)),
        }
    }

    /// Moves to the largest gap, or else grows the file.
    fn find_room(&mut self, len: u64) -> io::Result<()> {
        let mut used: Vec<_> = self.runs.iter().map(|(run, _)| run.clone()).collect();
        used.extend([0..START, self.size..self.size]);
        used.sort_by_key(|run| run.start);
        let gaps: Vec<_> = used.windows(2).map(|pair| pair[0].end..pair[1].start).collect();
        let largest = gaps.iter().max_by_key(|gap| gap.end - gap.start);
        if let Some(gap) = largest.filter(|gap| gap.end - gap.start >= len.max(ROOM_MIN / 2)) {
            self.room = gap.clone();
            return Ok(());
        }
        let growth = self.size.min(GROWTH_MAX).max(len.next_multiple_of(PAGE));
        fill(&*self.file, self.size..self.size + growth)?;
        self.room = gaps.last().map_or(self.size, |gap| gap.start)..self.size + growth;
        self.size += growth;
        self.write_frame(0, self.last, &[])
    }

    fn write_frame(&self, offset: u64, last: u64, payload: &[u8]) -> io::Result<()> {
        let mut frame = Vec::with_capacity(HEADER + payload.len());
        frame.put_u64_le(self.id);
        frame.put_u32_le(0);
        frame.put_u32_le(payload.len().try_into().map_err(io::Error::other)?);
        frame.put_u64_le(last);
        frame.put_u64_le(self.size);
        frame.put_slice(payload);
        let crc = crc32c::crc32c(&frame[12..]);
        frame[8..12].copy_from_slice(&crc.to_le_bytes());
        self.file.write_at(&frame, offset)
    }
}

fn frame_len(payload_len: usize) -> u64 {
    ((HEADER + payload_len) as u64).next_multiple_of(SECTOR)
}

/// Writes zeros and syncs them. One large write would give the file large folios in Linux's page
/// cache, and each small sync would then walk a whole one.
fn fill(file: &dyn File, range: Range<u64>) -> io::Result<()> {
    range.step_by(PAGE as usize).try_for_each(|at| file.write_at(&[0; PAGE as usize], at))?;
    file.sync()
}

fn read_all(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Every intact frame and seal, old or new. The id is random and never leaves the node, so the
/// contents of a user's file cannot pass for a frame.
fn find_frames(bytes: &[u8], id: u64) -> Vec<Frame<'_>> {
    let frame_at = |offset: u64| {
        let bytes = &bytes[offset as usize..];
        let mut header = bytes.get(..HEADER).filter(|header| header[..8] == id.to_le_bytes())?;
        header.advance(8);
        let (crc, len) = (header.get_u32_le(), header.get_u32_le() as usize);
        let (last, file_size) = (header.get_u64_le(), header.get_u64_le());
        let frame = bytes.get(..HEADER + len)?;
        let (place, payload) = (offset..offset + frame_len(len), &frame[HEADER..]);
        (crc == crc32c::crc32c(&frame[12..])).then_some(Frame { place, last, file_size, payload })
    };
    (0..bytes.len() as u64).step_by(SECTOR as usize).filter_map(frame_at).collect()
}
