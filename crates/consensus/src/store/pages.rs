//! The file beneath redb, with a checksum for every page.
//!
//! redb checks its own checksums only while it repairs a file; an ordinary read would return
//! flipped bytes or panic on them. So each run of 1,024 pages is preceded by a page of their
//! CRCs, which keeps the pages aligned. redb never overwrites a page that a commit can reach, and
//! syncs before it commits, so a page and its CRC need not be written atomically. That a
//! page is also the latest to have been written there is for [`Lineage`] to say.
//!
//! redb's header needs no CRC. In its place is the number of pages that the file has at least,
//! because redb would take a truncation for a resize that a crash had interrupted.

use std::{
    fmt, io,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

use baton_host::File;
use smallvec::SmallVec;

use super::{lineage::Lineage, nodes::PAGE, trim::Fillers};

const CRC: u64 = 4;
const RUN: u64 = PAGE / CRC;
/// The part of redb's header that says where pages are. It never changes, and redb does not check
/// it, so a flipped bit there would pass good pages off as other ones.
const GEOMETRY: Range<usize> = 12..24;
/// Its CRC is at the end of the header's page, of which redb uses only the start.
const GEOMETRY_CRC_AT: u64 = 2 * PAGE - CRC;

/// Clones are the same file.
#[derive(Clone)]
pub(super) struct CheckedPages {
    file: Arc<dyn File>,
    /// Once set, nothing more is written.
    abandoned: Arc<AtomicBool>,
    lineage: Arc<Mutex<Lineage>>,
    /// The first damage that was found.
    damage: Arc<OnceLock<String>>,
    /// There during a trim.
    fillers: Arc<Mutex<Option<Fillers>>>,
}

impl CheckedPages {
    pub fn new(file: Arc<dyn File>) -> io::Result<Self> {
        let (abandoned, lineage, damage, fillers) = Default::default();
        let pages = Self { file, abandoned, lineage, damage, fillers };
        let len = redb::StorageBackend::len(&pages)?;
        pages.lineage().resize(len / PAGE);
        Ok(pages)
    }

    pub fn damage(&self) -> Option<io::Error> {
        self.damage.get().cloned().map(damaged)
    }

    pub fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }

    /// Checks that the device has about `bytes` of the known pages, starting at page `from`, and gives
    /// where to go on if there may be more. Nothing must be written meanwhile.
    pub fn check_known(
        &self,
        from: u64,
        bytes: u64,
        read_device: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Option<u64>> {
        let limit = (bytes / PAGE) as usize;
        let pages: Vec<_> = self.lineage().known(from).take(limit).collect();
        if from == 0 {
            let [mut cached, mut stored] = [[0; PAGE as usize]; 2];
            self.file.read_at(&mut cached, PAGE).and_then(|()| read_device(&mut stored, PAGE))?;
            if cached != stored {
                return Err(damaged("the header is not the last that was written".into()));
            }
        }
        for row in pages.chunk_by(|(page, _), (next, _)| locate(*page).0 + PAGE == locate(*next).0)
        {
            let (at, crcs_at) = locate(row[0].0);
            let [mut bytes, mut crcs] = [PAGE, CRC].map(|size| vec![0; row.len() * size as usize]);
            read_device(&mut bytes, at).and_then(|()| read_device(&mut crcs, crcs_at))?;
            let stored = bytes.chunks(PAGE as usize).zip(crcs.chunks(CRC as usize));
            for (&(page, known), (bytes, crc)) in row.iter().zip(stored) {
                if self.check_crc(page, bytes, crc)? != known && !cfg!(sabotage = "old-pages") {
                    return Err(self.outdated(page));
                }
            }
        }
        Ok(pages.last().filter(|_| pages.len() == limit).map(|(last, _)| last + 1))
    }

    /// From now on, these take the writes that are theirs.
    pub fn divert(&self, fillers: Fillers) {
        *self.fillers() = Some(fillers);
    }

    /// Gives back the space of the pages that the fillers had, but for the first `kept` bytes. They must be free again.
    pub fn punch_diverted(&self, kept: u64) -> io::Result<()> {
        let (fillers, len) = (self.fillers().take(), redb::StorageBackend::len(self)?);
        let places = fillers.iter().flat_map(Fillers::places);
        let mut holes = Vec::<Range<u64>>::new();
        let pages = places.flat_map(|place| place.start / PAGE..place.end.min(len) / PAGE);
        for page in pages.skip((kept / PAGE) as usize) {
            self.lineage().forget(page);
            let (at, _) = locate(page);
            match holes.last_mut() {
                Some(hole) if hole.end == at => hole.end += PAGE,
                _ => holes.push(at..at + PAGE),
            }
        }
        let file = self.writable()?;
        // Making a hole can itself take room. One that is not made costs only its space.
        holes.into_iter().for_each(|hole| drop(file.punch(hole.start, hole.end - hole.start)));
        Ok(())
    }

    fn fillers(&self) -> MutexGuard<'_, Option<Fillers>> {
        self.fillers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read_header(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut crc = [0; CRC as usize];
        self.file.read_at(bytes, PAGE + offset)?;
        self.file.read_at(&mut crc, GEOMETRY_CRC_AT)?;
        if geometry_checksum(offset, bytes).is_some_and(|found| found != crc) {
            return Err(damaged("the header fails its checksum".into()));
        }
        if offset == 0 {
            self.lineage().note_header(bytes);
        }
        Ok(())
    }

    /// Gives the page's CRC.
    fn read_page(&self, page: u64, bytes: &mut [u8]) -> io::Result<u32> {
        let (at, crc_at) = locate(page);
        let mut crc = [0; CRC as usize];
        self.file.read_at(bytes, at)?;
        self.file.read_at(&mut crc, crc_at)?;
        self.check_crc(page, bytes, &crc)
    }

    fn check_crc(&self, page: u64, bytes: &[u8], stored: &[u8]) -> io::Result<u32> {
        let crc = checksum(page, bytes);
        match stored == crc.to_le_bytes() {
            true => Ok(crc),
            false => Err(self.note_damage(page, "fails its checksum")),
        }
    }

    fn outdated(&self, page: u64) -> io::Error {
        self.note_damage(page, "is not the last that was written there")
    }

    fn note_damage(&self, page: u64, what: &str) -> io::Error {
        let describe = || format!("the page at byte {} {what}", locate(page).0);
        damaged(self.damage.get_or_init(describe).clone())
    }

    fn lineage(&self) -> MutexGuard<'_, Lineage> {
        self.lineage.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn least_pages(&self) -> io::Result<u64> {
        let mut bytes = [0; CRC as usize];
        self.file.read_at(&mut bytes, 0)?;
        Ok(u32::from_le_bytes(bytes).into())
    }

    fn writable(&self) -> io::Result<&dyn File> {
        match self.abandoned.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the state file is closed")),
            false => Ok(&*self.file),
        }
    }
}

/// Where a page and its CRC are in the file.
fn locate(page: u64) -> (u64, u64) {
    let run_start = page / RUN * (RUN + 1) * PAGE;
    (run_start + (1 + page % RUN) * PAGE, run_start + page % RUN * CRC)
}

/// The page number is mixed in, so that a write to the wrong place shows too.
fn checksum(page: u64, bytes: &[u8]) -> u32 {
    crc32c::crc32c_append(page as u32, bytes)
}

fn geometry_checksum(offset: u64, header: &[u8]) -> Option<[u8; CRC as usize]> {
    Some(checksum(0, header.get(GEOMETRY).filter(|_| offset == 0)?).to_le_bytes())
}

/// redb's header is rewritten in place, and what changes in it has checksums of its own.
fn is_header(offset: u64, len: usize) -> bool {
    offset.saturating_add(len as u64) <= PAGE
}

fn first_page(offset: u64, len: usize) -> io::Result<u64> {
    match offset.is_multiple_of(PAGE) && (len as u64).is_multiple_of(PAGE) {
        true => Ok(offset / PAGE),
        false => Err(damaged(format!("{len} bytes at {offset} are not whole pages"))),
    }
}

fn damaged(what: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("in the state file, {what}"))
}

impl redb::StorageBackend for CheckedPages {
    fn len(&self) -> io::Result<u64> {
        let pages = self.file.size()? / PAGE;
        if pages > 0 && pages < self.least_pages()? {
            return Err(damaged("the end is missing".into()));
        }
        Ok((pages - pages.div_ceil(RUN + 1)) * PAGE)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        let (file, pages) = (self.writable()?, len.div_ceil(PAGE));
        self.lineage().resize(pages);
        let pages = pages + pages.div_ceil(RUN);
        let note = || file.write_at(&(pages as u32).to_le_bytes(), 0);
        // Whenever the power goes, the file is no shorter than it says.
        if pages * PAGE < file.size()? {
            note().and_then(|()| file.sync()).and_then(|()| file.set_size(pages * PAGE))
        } else {
            file.set_size(pages * PAGE).and_then(|()| file.sync()).and_then(|()| note())
        }
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        if is_header(offset, out.len()) {
            return self.read_header(offset, out);
        }
        if self.fillers().as_ref().is_some_and(|fillers| fillers.read(offset, out)) {
            return Ok(());
        }
        let first = first_page(offset, out.len())?;
        let pages = (first..).zip(out.chunks_mut(PAGE as usize));
        let crcs: SmallVec<[u32; 8]> =
            pages.map(|(page, bytes)| self.read_page(page, bytes)).collect::<Result<_, _>>()?;
        match self.lineage().admit(first, out, &crcs) || cfg!(sabotage = "old-pages") {
            true => Ok(()),
            false => Err(self.outdated(first)),
        }
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let file = self.writable()?;
        if is_header(offset, data.len()) {
            if let Some(crc) = geometry_checksum(offset, data) {
                file.write_at(&crc, GEOMETRY_CRC_AT)?;
            }
            return file.write_at(data, PAGE + offset);
        }
        if self.fillers().as_mut().is_some_and(|fillers| fillers.absorb(offset, data)) {
            return Ok(());
        }
        for (page, bytes) in (first_page(offset, data.len())?..).zip(data.chunks(PAGE as usize)) {
            let ((at, crc_at), crc) = (locate(page), checksum(page, bytes));
            file.write_at(bytes, at)?;
            file.write_at(&crc.to_le_bytes(), crc_at)?;
            self.lineage().note_written(page, crc);
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.writable()?.sync()
    }
}

impl fmt::Debug for CheckedPages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CheckedPages")
    }
}
