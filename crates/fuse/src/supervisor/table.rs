//! The memory that a daemon and its supervisor share. Both run the same binary.

use std::{
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    ptr::{self, NonNull},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use baton_wire::Ino;
use rustix::{
    fs::MemfdFlags,
    mm::{MapFlags, ProtFlags},
};

use super::sizes::Latch;
use crate::crash::Pages;

/// The most open files that are watched. Slots that were never used take no memory.
const SLOTS: usize = 1 << 20;
const TABLE_LEN: u64 = size_of::<Table>() as u64;

#[repr(C)]
pub struct Table {
    pub daemon: AtomicU64,
    pub owner: AtomicU64,
    pub connection: AtomicU64,
    pub window_end: AtomicU64,
    /// Until when other nodes wait for this one. It is the window's end, unless the daemon has closed that early.
    pub heard_until: AtomicU64,
    /// Not 0 if a size has been inflated since the daemon last looked.
    pub has_inflated: AtomicU64,
    /// Not 0 once the supervisor is where a successor will look for it.
    pub can_keep: AtomicU64,
    /// Not 0 once a whole handover follows this table.
    handover_len: AtomicU64,
    pub ledger: Pages,
    pub slots_used: AtomicU64,
    /// Inode numbers, or 0.
    pub slots: [AtomicU64; SLOTS],
    pub latches: [Latch; SLOTS],
}

impl Table {
    pub fn slots_used(&self) -> usize {
        self.slots_used.load(SeqCst) as usize
    }

    pub fn open_files(&self) -> impl Iterator<Item = Ino> {
        let used = self.slots.iter().take(self.slots_used());
        used.map(|slot| slot.load(SeqCst)).filter(|&ino| ino != 0).map(Ino)
    }
}

pub struct Shared {
    pub file: File,
    table: NonNull<Table>,
}

impl Shared {
    pub fn create() -> io::Result<Self> {
        let memory = rustix::fs::memfd_create("baton-watch", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&memory, TABLE_LEN)?;
        Self::open(memory)
    }

    pub fn open(memory: OwnedFd) -> io::Result<Self> {
        let file = File::from(memory);
        if file.metadata()?.len() < TABLE_LEN {
            return Err(io::Error::other("only a BatonFS node can start its supervisor"));
        }
        let (len, access) = (size_of::<Table>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel picks the address, so nothing is overlaid.
        let address =
            unsafe { rustix::mm::mmap(ptr::null_mut(), len, access, MapFlags::SHARED, &file, 0)? };
        Ok(Self { file, table: NonNull::new(address.cast()).ok_or(io::ErrorKind::OutOfMemory)? })
    }

    pub fn table(&self) -> &Table {
        // SAFETY: the mapping is aligned and large enough, and atomics may hold any bits.
        unsafe { self.table.as_ref() }
    }

    pub fn put_handover(&self, handover: &[u8]) -> io::Result<()> {
        self.file.write_all_at(handover, TABLE_LEN)?;
        self.table().handover_len.store(handover.len() as u64, SeqCst);
        Ok(())
    }

    pub fn handover(&self) -> io::Result<Option<Vec<u8>>> {
        let mut handover = vec![0; self.table().handover_len.load(SeqCst) as usize];
        self.file.read_exact_at(&mut handover, TABLE_LEN)?;
        Ok(Some(handover).filter(|handover| !handover.is_empty()))
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.table.as_ptr().cast(), size_of::<Table>()) };
    }
}
