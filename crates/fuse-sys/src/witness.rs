//! Seeing bytes vanish into pages that have left the mount's page cache.
//!
//! Direct I/O holds the pages of its buffer, and a purge drops a page whoever holds it. That makes it
//! an *orphan*. Whoever fills a page that it holds marks it dirty afterwards, and whoever only reads
//! from it does not. So **an orphan that becomes dirty is a lost write**, and no other orphan is.
//! eBPF programs record each orphan, and look at it again as it is freed.
//!
//! A read from this mount can be refused in time, so its pins are listed before it is answered. It
//! dirties its pages even if it is refused, or if its bytes have been written back already. So it
//! is *excused* for as long as it is *landing*: from the answer until it has unpinned them.
//!
//! Older kernels hold a buffer by plain references. There each of those counts as a pin, which can
//! cause a needless wait or error, and hides no loss.
//!
//! The programs see every page of the machine, so they are attached only while they are needed.
//! All that they know is in their maps, which a successor takes over from a [`Shelf`].

mod appends;
mod flush_state;
mod page_cache;
mod paths;
mod programs;
mod submissions;
mod write_backs;

use std::{
    ffi::CStr,
    io,
    ops::Range,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use baton_host::Set;
use baton_wire::Ino;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::programs::{Author, Layout};
pub use self::{
    appends::Appends,
    flush_state::FlushState,
    page_cache::PageCache,
    paths::Paths,
    submissions::{RingWrite, Submissions},
    write_backs::WriteBacks,
};
use crate::{
    bpf::{Btf, Map, MapKind, Program},
    device::Device,
    init::MAX_PAGES_PER_REQUEST,
    shelf::Shelf,
};

/// An orphan or a loss that finds no room counts as a loss in every file.
const ORPHANS_MAX: u32 = 16_384;
const LOSSES_MAX: u32 = 256;
/// A read that finds no room is not excused, so its orphans count as lost.
const LANDINGS_MAX: u32 = 1024;
const EXCUSES_MAX: u32 = 16_384;
const PINS_MAX: u32 = MAX_PAGES_PER_REQUEST as u32;
const COUNTS: u32 = 2;
/// Marks an inode number among the losses as only [untracked](Findings::untracked). No file's has this bit.
const UNTRACKED: u64 = 1 << 63;
/// The kernel's table of unanswered requests, as in `fuse_req_hash`.
const BUCKET_BITS: u32 = 8;
const GOLDEN_RATIO: u64 = 0x61c8_8646_80b5_83eb;
/// A walk of a bucket takes no lock, so it goes astray if another thread answers the request that it is at.
const WALKS_MAX: usize = 8;

/// Those of the first programs, in an order in which nothing is recorded whose end would not be seen.
const TRACEPOINTS: [&CStr; 3] = [c"mm_page_free", c"mm_filemap_delete_from_page_cache", c"kfree"];

/// How many of those are attached.
#[derive(Clone, Copy)]
pub enum Scope {
    /// It is needed before a page is filled that programs may store into.
    Pages = 2,
    /// Only a read of ours into such a page needs this.
    Landings = 3,
}

/// An address in the kernel.
type Address = u64;

/// A successor takes these as they are, so a change is one of the handover's meaning.
struct Maps {
    /// By page, as the excuses are.
    orphans: Map<Address, Orphan>,
    /// The inode numbers of orphans that were dirty when they were freed.
    losses: Map<u64, u64>,
    counts: Map<u32, u64>,
    pins: Map<(), Pin>,
    /// The unique number of each read that is landing, by its [`Pin::block`].
    landings: Map<Address, u64>,
    excuses: Map<Address, Excuse>,
}

#[derive(Clone, Copy)]
enum Count {
    /// At least as many as are recorded. Only the programs change it.
    Orphans,
    Missed,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Orphan {
    ino: u64,
    index: u64,
    /// How many it had when it was dropped, how many of those are excused, and for which read last.
    pins: u64,
    excused: u64,
    excused_by: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Excuse {
    block: Address,
    unique: u64,
    pins: u64,
}

/// A page in a request's buffer.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Pin {
    unique: u64,
    /// What the kernel frees once the request's pages are unpinned.
    block: Address,
    /// How many of the request's pages come before it.
    place: u64,
    page: Address,
    mapping: Address,
    dirty: u64,
    /// As a 32-bit number, one less than its mappings.
    map_count: u64,
}

enum Sight {
    Harmless,
    Pinned,
    Lost,
    Untracked,
}

/// What a program has found at a place in the table of requests.
enum Listing {
    NoRequest,
    Another,
    Done,
}

/// Runs the program along the request's bucket, and gives what it says of that request.
fn search_request(program: &Program, device: &Device, unique: u64) -> io::Result<u32> {
    let bucket = unique.wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - BUCKET_BITS);
    for _ in 0..WALKS_MAX {
        for place in 0.. {
            match program.run(&[device.as_raw_fd() as u64, bucket, place, unique])? {
                found if found == Listing::NoRequest as u32 => break,
                found if found == Listing::Another as u32 => {}
                found => return Ok(found),
            }
        }
    }
    Err(io::Error::other("a request is not in the kernel's table"))
}

/// The pages of a write through the page cache in which programs do not see its bytes, by their places in it.
#[derive(Default)]
pub struct Unseen {
    pub dropped: Vec<u64>,
    /// It was not cached, and is written only in part. The writer keeps it locked until the answer.
    pub locked: Option<u64>,
}

/// What the orphans show.
#[derive(Default)]
pub struct Findings {
    pub lost: Set<Ino>,
    /// These have had an orphan whose end went unseen. It had no pin, and its file no mapping any more. So it
    /// can have been filled only if the file was mapped earlier, by a file system that takes plain references.
    pub untracked: Set<Ino>,
    /// Something has gone unrecorded, so any file may have lost bytes.
    pub has_missed: bool,
    /// These have orphans that are clean, and pinned by something other than our own requests. A
    /// disk's read may have ended all the same: it leaves the dirtying to a worker.
    pub doubtful: Set<Ino>,
}

pub struct Witness {
    maps: Maps,
    /// Those for the [`TRACEPOINTS`], and then three that are run on demand.
    programs: [Program; 6],
    /// Another of those. It is not shelved, since release 0.3.0 expects just the six there.
    list_held: Program,
    links: Vec<OwnedFd>,
    /// The links run a predecessor's programs, which may be another release's.
    has_old_links: bool,
    shelf: Shelf,
}

impl Witness {
    const LOOK: usize = TRACEPOINTS.len();
    const LIST_PINS: usize = Self::LOOK + 1;
    const LIST_UNSEEN: usize = Self::LOOK + 2;

    /// `device` is the mount's minor number. The error says why this kernel will not have it.
    pub fn load(device: u32) -> io::Result<Self> {
        let maps = Maps {
            orphans: Map::create(MapKind::Hash, ORPHANS_MAX)?,
            losses: Map::create(MapKind::Hash, LOSSES_MAX)?,
            counts: Map::create(MapKind::Array, COUNTS)?,
            pins: Map::create(MapKind::Queue, PINS_MAX)?,
            landings: Map::create(MapKind::Hash, LANDINGS_MAX)?,
            excuses: Map::create(MapKind::Lru, EXCUSES_MAX)?,
        };
        Self::on(maps, Vec::new(), Shelf::new()?, device)
    }

    fn on(maps: Maps, links: Vec<OwnedFd>, shelf: Shelf, device: u32) -> io::Result<Self> {
        let layout = Layout::of(&Btf::of_kernel_with("fuse")?)?;
        let author = Author { layout: &layout, maps: &maps, device: device as i32 };
        let programs = [
            author.on_free()?,
            author.on_drop()?,
            author.on_kfree()?,
            author.look()?,
            author.list_pins()?,
            author.list_unseen()?,
        ];
        let list_held = author.list_held()?;
        let has_old_links = !links.is_empty();
        let mut witness = Self { maps, programs, list_held, links, has_old_links, shelf };
        witness.programs[Self::LOOK].run(&[0])?;
        witness.shelve()?;
        Ok(witness)
    }

    /// `shelf` is what [`Self::as_fd`] gave in a predecessor.
    pub fn inherit(shelf: OwnedFd, device: u32) -> io::Result<Self> {
        let (shelf, kept) = Shelf::inherit(shelf)?;
        let mut kept = kept.into_iter();
        let mut next = || kept.next().ok_or_else(|| io::Error::other("its programs have gone"));
        // SAFETY: the handover's format vouches that these are our maps, in the order of `shelve`.
        let maps = unsafe {
            Maps {
                orphans: Map::adopt(next()?, ORPHANS_MAX),
                losses: Map::adopt(next()?, LOSSES_MAX),
                counts: Map::adopt(next()?, COUNTS),
                pins: Map::adopt(next()?, PINS_MAX),
                landings: Map::adopt(next()?, LANDINGS_MAX),
                excuses: Map::adopt(next()?, EXCUSES_MAX),
            }
        };
        let _old_programs = [next()?, next()?, next()?, next()?, next()?, next()?];
        let witness = Self::on(maps, kept.collect(), shelf, device)?;
        while witness.maps.pins.take(&()).is_some() {}
        Ok(witness)
    }

    pub fn sees(&self, scope: Scope) -> bool {
        self.links.len() >= scope as usize
    }

    /// Gives a job that attaches what is missing, for [`Self::add_links`]. It may wait for a grace
    /// period of the kernel's, which can take half a second on a busy machine.
    pub fn attacher(
        &self,
        scope: Scope,
    ) -> io::Result<impl FnOnce() -> io::Result<Vec<OwnedFd>> + Send + use<>> {
        self.linker(self.links.len()..scope as usize)
    }

    /// The same for our own programs beside a predecessor's, for [`Self::replace_links`]. Where both see
    /// one orphan, it is counted twice and recorded once.
    pub fn renewer(
        &self,
    ) -> io::Result<Option<impl FnOnce() -> io::Result<Vec<OwnedFd>> + Send + use<>>> {
        self.has_old_links.then(|| self.linker(0..self.links.len())).transpose()
    }

    /// Gives the old ones.
    pub fn replace_links(&mut self, links: Vec<OwnedFd>) -> io::Result<Vec<OwnedFd>> {
        let old = std::mem::replace(&mut self.links, links);
        self.has_old_links = false;
        self.shelve().map(|()| old)
    }

    fn linker(
        &self,
        places: Range<usize>,
    ) -> io::Result<impl FnOnce() -> io::Result<Vec<OwnedFd>> + Send + use<>> {
        let missing = places.map(|at| {
            Ok((Program(crate::shortage::duplicate(&self.programs[at])?), TRACEPOINTS[at]))
        });
        let missing = missing.collect::<io::Result<Vec<_>>>()?;
        Ok(move || missing.iter().map(|(program, tracepoint)| program.attach(tracepoint)).collect())
    }

    pub fn add_links(&mut self, links: Vec<OwnedFd>) -> io::Result<()> {
        self.links.extend(links);
        self.shelve()
    }

    /// Closing them detaches the programs, and may wait as attaching does. Then [forget](Self::forget).
    pub fn take_links(&mut self) -> io::Result<Vec<OwnedFd>> {
        self.replace_links(Vec::new())
    }

    /// Drops the records whose end will not be seen.
    pub fn forget(&self) -> io::Result<()> {
        let Maps { orphans, landings, .. } = &self.maps;
        orphans.entries()?.iter().for_each(|(page, _)| orphans.remove(page));
        landings.entries()?.iter().for_each(|(block, _)| landings.remove(block));
        Ok(())
    }

    /// The pages of an unanswered request's buffer that are this mount's, or may have been.
    pub fn pins_of(&self, device: &Device, unique: u64) -> io::Result<Vec<Pin>> {
        self.list_request(&self.programs[Self::LIST_PINS], device, unique)
    }

    /// For an unanswered write through the page cache.
    pub fn unseen_pages_of(&self, device: &Device, unique: u64) -> io::Result<Unseen> {
        let mut unseen = Unseen::default();
        for page in self.list_request(&self.programs[Self::LIST_UNSEEN], device, unique)? {
            match page.mapping {
                0 => unseen.dropped.push(page.place),
                _ => unseen.locked = Some(page.place),
            }
        }
        Ok(unseen)
    }

    /// The places in a write-back of the pages that direct I/O may fill after their bytes were taken. Before
    /// Linux 6.16 it has only copies of the pages, and so shows none.
    pub fn held_pages_of(&self, device: &Device, unique: u64) -> io::Result<Vec<u64>> {
        Ok(self.list_request(&self.list_held, device, unique)?.iter().map(|it| it.place).collect())
    }

    fn list_request(
        &self,
        program: &Program,
        device: &Device,
        unique: u64,
    ) -> io::Result<Vec<Pin>> {
        search_request(program, device, unique)?;
        Ok(std::iter::from_fn(|| self.maps.pins.take(&())).collect())
    }

    fn list_bucket(&self, program: &Program, device: &Device, bucket: u64) -> io::Result<Vec<Pin>> {
        let (device, mut pins) = (device.as_raw_fd() as u64, Vec::new());
        for place in 0.. {
            if program.run(&[device, bucket, place, 0])? == Listing::NoRequest as u32 {
                break;
            }
            pins.extend(std::iter::from_fn(|| self.maps.pins.take(&())));
        }
        Ok(pins)
    }

    /// How many pins our own unanswered requests have on each page.
    fn own_pins(&self, device: &Device) -> io::Result<baton_host::Map<Address, u64>> {
        let (mut counts, mut seen) = (baton_host::Map::default(), Set::default());
        for bucket in 0..1 << BUCKET_BITS {
            for pin in self.list_bucket(&self.programs[Self::LIST_PINS], device, bucket)? {
                // A walk that goes astray can meet a request twice.
                let is_new = seen.insert((pin.unique, pin.place));
                *counts.entry(pin.page).or_default() += u64::from(is_new);
            }
        }
        Ok(counts)
    }

    /// Whether a purge has dropped the page, or is about to: it unmaps all its pages first.
    pub fn is_doomed(&self, pin: &Pin) -> bool {
        match pin.mapping {
            0 => self.maps.orphans.get(&pin.page).is_some(),
            _ => (pin.map_count as i32) < 0,
        }
    }

    /// Call it just before a read is answered, with or without bytes. It needs [`Scope::Landings`].
    ///
    /// A page that is dirty now cannot be dropped before we have read its write-back, which will
    /// have those bytes. A clean one can, and then they are lost.
    pub fn excuse(&self, pins: &[Pin], has_bytes: bool) -> io::Result<()> {
        let mut pages = baton_host::Map::<Address, Excuse>::default();
        for &Pin { unique, block, page, dirty, .. } in pins {
            if !has_bytes || dirty != 0 {
                pages.entry(page).or_insert(Excuse { block, unique, pins: 0 }).pins += 1;
            }
        }
        let Some(&Excuse { block, unique, .. }) = pages.values().next() else { return Ok(()) };
        self.maps.landings.put(&block, unique)?;
        for (page, excuse) in pages {
            self.maps.excuses.put(&page, excuse)?;
            // The read's own pin keeps the record from going meanwhile.
            if !has_bytes
                && let Some(orphan) = self.maps.orphans.get(&page)
                && orphan.excused_by != unique
            {
                let excused = orphan.excused + excuse.pins;
                self.maps.orphans.replace(&page, Orphan { excused, excused_by: unique, ..orphan });
            }
        }
        Ok(())
    }

    /// A loss is given once. No orphan is overlooked by being freed during the call, since those
    /// that have been freed are looked at last.
    pub fn findings(&self, device: &Device) -> io::Result<Findings> {
        let Maps { orphans, losses, counts, .. } = &self.maps;
        let mut findings = Findings::default();
        if counts.get(&(Count::Orphans as u32)) != Some(0) {
            let orphans = orphans.entries()?;
            let is_any_pinned = orphans.iter().any(|(_, it)| it.excused < it.pins);
            let unanswered =
                if is_any_pinned { self.own_pins(device)? } else { Default::default() };
            for (page, orphan) in orphans {
                let (ino, sight) = (Ino(orphan.ino), self.programs[Self::LOOK].run(&[page])?);
                let own = orphan.excused + unanswered.get(&page).unwrap_or(&0);
                // If the record has gone, what was seen may have been the page's next use.
                if sight == Sight::Lost as u32 && self.write_off(page, orphan) {
                    findings.lost.insert(ino);
                } else if sight == Sight::Untracked as u32 && self.write_off(page, orphan) {
                    findings.untracked.insert(ino);
                } else if sight == Sight::Pinned as u32 && own < orphan.pins {
                    findings.doubtful.insert(ino);
                }
            }
        }
        for (ino, _) in losses.entries()? {
            losses.remove(&ino);
            let files =
                if ino & UNTRACKED == 0 { &mut findings.lost } else { &mut findings.untracked };
            files.insert(Ino(ino & !UNTRACKED));
        }
        findings.has_missed = counts.get(&(Count::Missed as u32)) != Some(0);
        if findings.has_missed {
            counts.put(&(Count::Missed as u32), 0)?;
        }
        Ok(findings)
    }

    /// They are not given as lost, or as doubtful, any more.
    pub fn write_off_orphans_of(&self, ino: Ino) {
        let orphans = self.maps.orphans.entries().unwrap_or_default().into_iter();
        orphans
            .filter(|(_, it)| it.ino == ino.0)
            .for_each(|(page, it)| _ = self.write_off(page, it));
    }

    fn write_off(&self, page: Address, orphan: Orphan) -> bool {
        self.maps.orphans.replace(&page, Orphan { excused: u64::MAX / 2, ..orphan })
    }

    fn shelve(&mut self) -> io::Result<()> {
        let Maps { orphans, losses, counts, pins, landings, excuses } = &self.maps;
        let maps: [&dyn AsFd; _] = [orphans, losses, counts, pins, landings, excuses];
        let programs = self.programs.iter().map(AsFd::as_fd);
        let all = maps.map(AsFd::as_fd).into_iter().chain(programs);
        self.shelf.keep(&Vec::from_iter(all.chain(self.links.iter().map(AsFd::as_fd))))
    }
}

/// Has each CPU let go of the pages in its LRU batches, where one can stay for good, and pass for pinned.
/// It waits for all of them.
pub fn drain_batches() {
    let nodes = [0_i32];
    // SAFETY: it moves no pages, so no array is used. The kernel drains the batches before it looks.
    unsafe { libc::syscall(libc::SYS_move_pages, 0, 0_usize, 0_usize, nodes.as_ptr(), 0_usize, 0) };
}

/// Whoever has a copy of this keeps the programs running.
impl AsFd for Witness {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shelf.as_fd()
    }
}
