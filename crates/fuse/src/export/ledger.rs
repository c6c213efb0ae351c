//! What a gateway's daemon writes down as it goes, so that the next can serve the same mount even after a crash.
//!
//! A later release may read it, so a change of layout takes a new [`LAYOUT`].

use std::{cell::RefCell, fs::File, io, os::unix::fs::FileExt};

use baton_fuse_coherence::shared::kept::Kept;
use baton_wire::{Ino, Level, WIRE_VERSION, encode};
use rustix::fs::{MemfdFlags, memfd_create};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Handover;
use crate::handover::layout;

/// It is part of the keeper's address, so a daemon with another mounts afresh.
pub const LAYOUT: u32 = 1;
const FILES: [&str; 4] = ["mount", "handles", "requests", "handover"];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Mount {
    pub top: u64,
    /// The number of a request that was read lately.
    pub recent: u64,
}

/// An open file. The kernel's handle is its place in the table.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Open {
    pub ino: u64,
    /// The client's, or 0 if that has gone with a crash.
    pub handle: u64,
    /// As for `open`.
    pub flags: u32,
    /// 1 if the NFS server has opened it.
    pub is_nfsds: u32,
    /// 1 while the file may be locked here. If the session ends then, the handle fails for good.
    pub is_guarded: u64,
}

/// A request that has had to wait.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Pending {
    pub unique: u64,
    /// What to answer if the daemon crashes first.
    pub errno: i64,
}

/// Records that each lie within a page, and so are written whole or not at all. One that begins with 0 is free.
pub struct Table<T> {
    file: File,
    records: RefCell<Vec<Option<T>>>,
    free: RefCell<Vec<u64>>,
}

impl<T: Copy + FromBytes + IntoBytes + Immutable> Table<T> {
    fn open(file: File) -> io::Result<Self> {
        const { assert!(size_of::<T>().is_power_of_two()) };
        let used = |bytes: &[u8]| T::read_from_bytes(bytes).ok().filter(|_| bytes[..8] != [0; 8]);
        let records = Vec::from_iter(contents(&file)?.chunks_exact(size_of::<T>()).map(used));
        let free = (0..).zip(&records).filter(|(_, it)| it.is_none()).map(|(at, _)| at).collect();
        Ok(Self { file, free: RefCell::new(free), records: records.into() })
    }

    pub fn get(&self, at: u64) -> Option<T> {
        *self.records.borrow().get(at as usize)?
    }

    pub fn all(&self) -> Vec<(u64, T)> {
        (0..).zip(&*self.records.borrow()).filter_map(|(at, it)| Some((at, (*it)?))).collect()
    }

    /// Only this can fail, for want of memory.
    pub fn add(&self, record: T) -> io::Result<u64> {
        let mut records = self.records.borrow_mut();
        let at = self.free.borrow_mut().pop().unwrap_or(records.len() as u64);
        self.write(at, record)?;
        match records.get_mut(at as usize) {
            Some(place) => *place = Some(record),
            None => records.push(Some(record)),
        }
        Ok(at)
    }

    pub fn update(&self, at: u64, change: impl FnOnce(&mut T)) {
        if let Some(Some(record)) = self.records.borrow_mut().get_mut(at as usize) {
            change(record);
            self.write(at, *record).expect("its page has been written before");
        }
    }

    pub fn remove(&self, at: u64) -> Option<T> {
        let record = self.records.borrow_mut().get_mut(at as usize)?.take()?;
        self.write(at, T::new_zeroed()).expect("its page has been written before");
        self.free.borrow_mut().push(at);
        Some(record)
    }

    fn write(&self, at: u64, record: T) -> io::Result<()> {
        self.file.write_all_at(record.as_bytes(), at * size_of::<T>() as u64)
    }
}

pub struct Ledger {
    /// It has one record.
    pub mount: Table<Mount>,
    pub handles: Table<Open>,
    pub requests: Table<Pending>,
    handover: File,
}

impl Ledger {
    pub fn create(top: Ino) -> io::Result<Kept> {
        let mut kept = Kept::default();
        for name in FILES {
            kept.set(name, Some(memfd_create(name, MemfdFlags::CLOEXEC)?));
        }
        Self::open(&kept)?.mount.add(Mount { top: top.0, recent: 0 }).map(|_| kept)
    }

    pub fn open(kept: &Kept) -> io::Result<Self> {
        let [mount, handles, requests, handover] = FILES.map(|it| kept.copy_of(it).map(File::from));
        Ok(Self {
            mount: Table::open(mount?)?,
            handles: Table::open(handles?)?,
            requests: Table::open(requests?)?,
            handover: handover?,
        })
    }

    pub fn top(&self) -> Ino {
        Ino(self.mount.get(0).map_or(0, |it| it.top))
    }

    pub(super) fn leave(&self, level: Level, handover: &Handover) -> io::Result<()> {
        let bytes = level.encode_onto(Vec::new(), handover);
        let written = self.handover.write_all_at(&[&format(level)[..], &bytes].concat(), 0);
        written.inspect_err(|_| drop(self.handover.set_len(0)))
    }

    /// It can be taken only once. `None` after a crash, or if this release cannot read it.
    pub(super) fn take_handover(&self) -> io::Result<Option<(Level, Handover)>> {
        let bytes = contents(&self.handover)?;
        self.handover.set_len(0)?;
        let decode = || {
            let (theirs, body) = bytes.split_first_chunk()?;
            let (level, _) = Level::split(body).ok().filter(|it| format(it.0) == *theirs)?;
            Some((level, Level::decode(body).ok()?))
        };
        Ok(decode())
    }
}

fn format(level: Level) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(&encode(&(layout::<Handover>(level), WIRE_VERSION))).to_le_bytes()
}

/// Other processes share its position.
fn contents(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}
