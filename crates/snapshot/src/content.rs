//! The bytes and holes of a file in a snapshot.

use std::{ops::Range, rc::Rc};

use baton_chunks::ReadError;
use baton_host::Map;
use baton_wire::{
    Errno,
    fs::{Attr, CHUNK_MAX, Data, Extent, Piece},
    snapshot::{Part, Past},
};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::{Frozen, Reader};

/// No extent is longer.
const REACH: u64 = CHUNK_MAX as u64;
/// A sequential reader's next so many bytes are fetched each time that it has read a step.
const AHEAD: u64 = 8 << 20;
const AHEAD_STEP: u64 = 1 << 20;
const RECENT_BYTES_MAX: usize = 32 << 20;

/// The pages of extents that have been used lately, and where each file's last read ended.
#[derive(Default)]
pub struct Recent {
    pages: Map<(Frozen, u64), Rc<Past>>,
    read_to: Map<Frozen, u64>,
    bytes: usize,
}

impl Reader {
    /// It is short only at the end of the file. A symbolic link's bytes are its target.
    pub async fn read(&self, file: Frozen, offset: u64, len: u32) -> Result<Vec<u8>, Errno> {
        let end = offset.saturating_add(len.into());
        let is_sequential = self.recent.borrow_mut().read_to.insert(file, end) == Some(offset);
        let ahead = if is_sequential && offset / AHEAD_STEP < end / AHEAD_STEP { AHEAD } else { 0 };
        let (size, pieces) = self.pieces(file, offset..end.saturating_add(ahead)).await?;
        let wanted = offset.min(size)..end.min(size);
        let fetches = pieces.iter().map(|piece| self.fetch(file, piece, &wanted, ahead));
        let mut bytes = vec![0; (wanted.end - wanted.start) as usize];
        let place = |at: u64| (at.clamp(wanted.start, wanted.end) - wanted.start) as usize;
        for (piece, parts) in pieces.iter().zip(try_join_all(fetches).await?) {
            match *piece {
                Piece::Hole(from, to) => bytes[place(from)..place(to.max(from))].fill(0),
                Piece::Data(Extent { offset, .. }) => {
                    parts.iter().fold(place(offset), |at, part| {
                        bytes[at..at + part.len()].copy_from_slice(part);
                        at + part.len()
                    });
                }
            }
        }
        Ok(bytes)
    }

    /// As `lseek` with `SEEK_DATA`, or else with `SEEK_HOLE`.
    pub async fn seek(&self, file: Frozen, offset: u64, wants_data: bool) -> Result<u64, Errno> {
        let (mut next, mut hole) = (Some(first_page_for(offset)), offset);
        while let Some(from) = next {
            let page = self.page(file, from).await?;
            if offset >= page.attr.size {
                return Err(Errno::NXIO);
            }
            // That is rare, and a hole may always be passed off as data.
            if !page.cut.is_empty() {
                return Ok(if wants_data { offset } else { page.attr.size });
            }
            for extent in page.extents.iter().filter(|extent| extent.end() > offset) {
                match wants_data {
                    true => return Ok(extent.offset.max(offset)),
                    false if extent.offset > hole => return Ok(hole),
                    false => hole = extent.end(),
                }
            }
            next = page.next;
        }
        if wants_data { Err(Errno::NXIO) } else { Ok(hole) }
    }

    /// All of a file's extents, in order.
    pub async fn layout(&self, file: Frozen) -> Result<(Attr, Vec<Extent>), Errno> {
        let Past { attr, mut extents, cut, mut next, .. } =
            self.ask(file, Part::Content(0)).await?;
        while let Some(from) = next {
            let page = self.ask(file, Part::Content(from)).await?;
            extents.extend(page.extents);
            next = page.next;
        }
        for piece in cut.into_iter().chain([Piece::Hole(attr.size, u64::MAX)]) {
            let (from, to, laid) = match piece {
                Piece::Hole(from, to) => (from, to.max(from), None),
                Piece::Data(extent) => (extent.offset, extent.end(), Some(extent)),
            };
            let covered = extents.partition_point(|it| it.end() <= from)
                ..extents.partition_point(|it| it.offset < to);
            let before = extents[covered.clone()].first().and_then(|it| it.clip(0, from));
            let after = extents[covered.clone()].last().and_then(|it| it.clip(to, u64::MAX));
            extents.splice(covered, [before, laid, after].into_iter().flatten());
        }
        Ok((attr, extents))
    }

    /// An extent's bytes, verified.
    pub async fn bytes_of(&self, data: &Data) -> Result<Vec<Bytes>, ReadError> {
        match *data {
            Data::Inline(ref bytes) => Ok(vec![bytes.clone()]),
            Data::Chunk { chunk, skip, len } => self.chunks.get(chunk, skip, len).await,
        }
    }

    /// The file's size, and at least those pieces that lie in the range. Later ones cover earlier ones.
    async fn pieces(&self, file: Frozen, range: Range<u64>) -> Result<(u64, Vec<Piece>), Errno> {
        let (mut from, mut pieces) = (first_page_for(range.start), Vec::new());
        loop {
            let page = self.page(file, from).await?;
            let within = page.extents.iter().filter_map(|it| it.clip(range.start, range.end));
            pieces.extend(within.map(Piece::Data));
            match page.next {
                Some(next) if next < range.end => from = next,
                _ => return Ok((page.attr.size, [pieces, page.cut.clone()].concat())),
            }
        }
    }

    async fn page(&self, file: Frozen, from: u64) -> Result<Rc<Past>, Errno> {
        if let Some(page) = self.recent.borrow().pages.get(&(file, from)) {
            return Ok(page.clone());
        }
        let page = Rc::new(self.ask(file, Part::Content(from)).await?);
        let mut recent = self.recent.borrow_mut();
        if recent.bytes > RECENT_BYTES_MAX {
            *recent = Recent::default();
        }
        recent.bytes += weight(&page);
        recent.pages.insert((file, from), page.clone());
        Ok(page)
    }

    /// What the piece has of the wanted bytes. It starts to fetch what it has of those `ahead`.
    async fn fetch(
        &self,
        file: Frozen,
        piece: &Piece,
        wanted: &Range<u64>,
        ahead: u64,
    ) -> Result<Vec<Bytes>, Errno> {
        let Piece::Data(extent) = piece else { return Ok(Vec::new()) };
        let within = |from, to| extent.clip(from, to).map(|it| it.data);
        if let Some(Data::Chunk { chunk, skip, len }) = within(wanted.end, wanted.end + ahead) {
            self.chunks.prefetch(chunk, skip, len);
        }
        let Some(data) = within(wanted.start, wanted.end) else { return Ok(Vec::new()) };
        match self.bytes_of(&data).await {
            Ok(parts) => Ok(parts),
            Err(error) => {
                self.stat(file).await?;
                tracing::warn!(?file, ?data, "EIO: {error}");
                Err(Errno::IO)
            }
        }
    }
}

/// Early enough for any extent that reaches this offset, and the same for its neighbours.
fn first_page_for(offset: u64) -> u64 {
    (offset / REACH).saturating_sub(1) * REACH
}

fn weight(page: &Past) -> usize {
    let of_cut = page.cut.iter().filter_map(|piece| match piece {
        Piece::Data(extent) => Some(extent),
        Piece::Hole(..) => None,
    });
    let inline = page.extents.iter().chain(of_cut).map(|it| it.data.inline_size() as usize);
    size_of::<Past>() + inline.map(|len| len + size_of::<Extent>()).sum::<usize>()
}
