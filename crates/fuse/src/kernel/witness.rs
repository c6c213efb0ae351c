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
//! The programs see every page of the machine, so they are attached only while they are needed.
//! All that they know is in their maps, which a successor takes over from a [`Shelf`].

mod programs;

use std::{
    ffi::CStr,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use baton_host::Set;
use baton_wire::Ino;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::programs::{Author, Layout};
use super::{
    bpf::{Btf, Map, MapKind, Program},
    init::MAX_PAGES_PER_REQUEST,
    shelf::Shelf,
};

/// An orphan or a loss that finds no room counts as a loss in every file.
const ORPHANS_MAX: u32 = 16_384;
const LOSSES_MAX: u32 = 256;
/// A read that finds no room is neither refused nor excused, so its orphans count as lost.
const REQUESTS_MAX: u32 = 1024;
const EXCUSES_MAX: u32 = 16_384;
const PINS_MAX: u32 = MAX_PAGES_PER_REQUEST as u32;
const COUNTS: u32 = 2;

/// Those of the first programs, in an order in which nothing is recorded whose end would not be seen.
const TRACEPOINTS: [&CStr; 5] = [
    c"mm_page_free",
    c"mm_filemap_delete_from_page_cache",
    c"fuse_request_end",
    c"fuse_request_send",
    c"kfree",
];

/// How many of those are attached.
#[derive(Clone, Copy)]
pub enum Scope {
    /// It is needed before a page is filled that programs may store into.
    Pages = 4,
    /// Only a read of ours into such a page needs this.
    Landings = 5,
}

/// An address in the kernel.
type Address = u64;

/// A successor takes these and the programs as they are, so a change is one of the handover's meaning.
struct Maps {
    /// By page, as the excuses are.
    orphans: Map<Address, Orphan>,
    /// The inode numbers of orphans that were dirty when they were freed.
    losses: Map<u64, u64>,
    counts: Map<u32, u64>,
    /// Those that have pinned pages, and have no answer yet.
    requests: Map<Address, Address>,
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
}

/// What the orphans show.
#[derive(Default)]
pub struct Findings {
    pub lost: Set<Ino>,
    /// Something has gone unrecorded, so any file may have lost bytes.
    pub has_missed: bool,
    /// These have orphans that are clean, and pinned by something other than our own requests. A
    /// disk's read may have ended all the same: it leaves the dirtying to a worker.
    pub doubtful: Set<Ino>,
}

pub struct Witness {
    maps: Maps,
    /// Those for the [`TRACEPOINTS`], and then two that are run on demand.
    programs: [Program; 7],
    links: Vec<OwnedFd>,
    shelf: Shelf,
}

impl Witness {
    const LOOK: usize = TRACEPOINTS.len();
    const LIST_PINS: usize = Self::LOOK + 1;

    /// `device` is the mount's minor number. The error says why this kernel will not have it.
    pub fn load(device: u32) -> io::Result<Self> {
        let maps = Maps {
            orphans: Map::create(MapKind::Hash, ORPHANS_MAX)?,
            losses: Map::create(MapKind::Hash, LOSSES_MAX)?,
            counts: Map::create(MapKind::Array, COUNTS)?,
            requests: Map::create(MapKind::Hash, REQUESTS_MAX)?,
            pins: Map::create(MapKind::Queue, PINS_MAX)?,
            landings: Map::create(MapKind::Hash, REQUESTS_MAX)?,
            excuses: Map::create(MapKind::Lru, EXCUSES_MAX)?,
        };
        let layout = Layout::of(&Btf::of_kernel_with("fuse")?)?;
        let author = Author { layout: &layout, maps: &maps, device: device as i32 };
        let programs = [
            author.on_free()?,
            author.on_drop()?,
            author.on_request(false)?,
            author.on_request(true)?,
            author.on_kfree()?,
            author.look()?,
            author.list_pins()?,
        ];
        let mut witness = Self { maps, programs, links: Vec::new(), shelf: Shelf::new()? };
        witness.programs[Self::LOOK].run(&[0])?;
        witness.shelve()?;
        Ok(witness)
    }

    /// `shelf` is what [`Self::as_fd`] gave in a predecessor.
    pub fn inherit(shelf: OwnedFd) -> io::Result<Self> {
        let (shelf, kept) = Shelf::clear(shelf);
        let mut kept = kept.into_iter();
        let mut next = || kept.next().ok_or_else(|| io::Error::other("its programs have gone"));
        // SAFETY: the handover's format vouches that these are our maps, in the order of `shelve`.
        let maps = unsafe {
            Maps {
                orphans: Map::adopt(next()?, ORPHANS_MAX),
                losses: Map::adopt(next()?, LOSSES_MAX),
                counts: Map::adopt(next()?, COUNTS),
                requests: Map::adopt(next()?, REQUESTS_MAX),
                pins: Map::adopt(next()?, PINS_MAX),
                landings: Map::adopt(next()?, REQUESTS_MAX),
                excuses: Map::adopt(next()?, EXCUSES_MAX),
            }
        };
        let programs = [next()?, next()?, next()?, next()?, next()?, next()?, next()?].map(Program);
        let mut witness = Self { maps, programs, links: kept.collect(), shelf };
        witness.shelve()?;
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
        let missing = (self.links.len()..scope as usize)
            .map(|at| Ok((Program(self.programs[at].0.try_clone()?), TRACEPOINTS[at])));
        let missing = missing.collect::<io::Result<Vec<_>>>()?;
        Ok(move || missing.iter().map(|(program, tracepoint)| program.attach(tracepoint)).collect())
    }

    pub fn add_links(&mut self, links: Vec<OwnedFd>) -> io::Result<()> {
        self.links.extend(links);
        self.shelve()
    }

    /// Closing them detaches the programs, and may wait as attaching does. Then [forget](Self::forget).
    pub fn take_links(&mut self) -> io::Result<Vec<OwnedFd>> {
        let links = std::mem::take(&mut self.links);
        self.shelve().map(|()| links)
    }

    /// Drops the records whose end will not be seen.
    pub fn forget(&self) -> io::Result<()> {
        let Maps { orphans, requests, landings, .. } = &self.maps;
        orphans.entries()?.iter().for_each(|(page, _)| orphans.remove(page));
        for map in [requests, landings] {
            map.entries()?.iter().for_each(|(key, _)| map.remove(key));
        }
        Ok(())
    }

    /// The pages of a request's buffer that are this mount's, or may have been.
    pub fn pins_of(&self, unique: u64) -> io::Result<Vec<Pin>> {
        let mut pins = Vec::new();
        for (request, _) in self.maps.requests.entries()? {
            self.programs[Self::LIST_PINS].run(&[request, unique])?;
            pins.extend(std::iter::from_fn(|| self.maps.pins.take(&())));
        }
        Ok(pins)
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
    pub fn findings(&self) -> io::Result<Findings> {
        let Maps { orphans, losses, counts, .. } = &self.maps;
        let mut findings = Findings::default();
        if counts.get(&(Count::Orphans as u32)) != Some(0) {
            let mut unanswered = baton_host::Map::<Address, u64>::default();
            self.pins_of(0)?.iter().for_each(|pin| *unanswered.entry(pin.page).or_default() += 1);
            for (page, orphan) in orphans.entries()? {
                let (ino, sight) = (Ino(orphan.ino), self.programs[Self::LOOK].run(&[page])?);
                let own = orphan.excused + unanswered.get(&page).unwrap_or(&0);
                // If the record has gone, what was seen may have been the page's next use.
                if sight == Sight::Lost as u32 && self.write_off(page, orphan) {
                    findings.lost.insert(ino);
                } else if sight == Sight::Pinned as u32 && own < orphan.pins {
                    findings.doubtful.insert(ino);
                }
            }
        }
        for (ino, _) in losses.entries()? {
            losses.remove(&ino);
            findings.lost.insert(Ino(ino));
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
        let Maps { orphans, losses, counts, requests, pins, landings, excuses } = &self.maps;
        let maps: [&dyn AsFd; _] = [orphans, losses, counts, requests, pins, landings, excuses];
        let programs = self.programs.iter().map(AsFd::as_fd);
        let all = maps.map(AsFd::as_fd).into_iter().chain(programs);
        self.shelf.keep(&Vec::from_iter(all.chain(self.links.iter().map(AsFd::as_fd))))
    }
}

/// Whoever has a copy of this keeps the programs running.
impl AsFd for Witness {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shelf.as_fd()
    }
}
