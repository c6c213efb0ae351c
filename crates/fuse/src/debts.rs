//! The files whose next `fsync` must fail if this mount ends now: those with writes that are unsaved, or
//! that were lost and not reported.
//!
//! Programs outlive a mount, and may sync through the next one what they wrote through this. So the list is
//! kept in a file beside the [estates](crate::dead_mounts::Estate), where it survives every process of ours, and
//! not a reboot. Each slot of that file has an inode's number or 0, and then a [`Debt`].
//! A file is listed before its write returns,
//! and struck off after the reply that settles it, so the list may overstate, and never understates.

use std::{
    fs::{self, DirEntry, File},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
    ptr::{self, NonNull},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use baton_host::Map;
use baton_wire::Ino;
use rustix::mm::{MapFlags, ProtFlags};

use crate::dead_mounts::{create_estates, estates};

/// Far more files than can have unsaved writes at once.
const SLOTS: usize = 1 << 24;
const SLOT_LEN: usize = size_of::<Slot>();
const GROW_BY: usize = 512;

/// Who would be owed the error.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Debt {
    ToSyncfsToo = 0,
    /// A `syncfs` has reported the loss.
    ToFsync = 1,
    /// Both, if any of its pages has been stored into.
    ForStores = 2,
    /// Nobody: the purge at the mount's end has shown that none had.
    Void = 3,
}

#[repr(C)]
struct Slot {
    ino: AtomicU64,
    debt: AtomicU64,
}

pub struct Debts {
    path: PathBuf,
    /// It is made when it is first needed.
    record: Option<Record>,
    has_complained: bool,
}

impl Debts {
    /// Begins with what the node's last daemon has left, which may have had only one of these names.
    pub fn of(names: [u64; 2]) -> io::Result<Self> {
        let names = names.map(|name| format!("-{name:016x}"));
        let path = estates().join(format!("debts{}", names.concat()));
        let is_ours = |entry: &DirEntry| {
            let name = entry.file_name().into_string().unwrap_or_default();
            name.starts_with("debts") && names.iter().any(|it| name.contains(it))
        };
        let mut debts = Self { path, record: None, has_complained: false };
        if create_estates().is_err() {
            return Ok(debts);
        }
        if !debts.path.try_exists()?
            && let Some(earlier) = fs::read_dir(estates())?.flatten().find(is_ours)
        {
            fs::rename(earlier.path(), &debts.path)?;
        }
        if debts.path.try_exists()? {
            let failed = format!("cannot read {}", debts.path.display());
            debts.record().map_err(|error| io::Error::other(format!("{failed}: {error}")))?;
        }
        Ok(debts)
    }

    pub fn files(&self) -> Vec<(Ino, Debt)> {
        self.record.iter().flat_map(Record::files).collect()
    }

    /// False if the file could not be listed. Its writes must then be saved before they return.
    pub fn list(&mut self, ino: Ino, debt: Debt) -> bool {
        let listed = self.record().and_then(|record| record.insert(ino, debt));
        if let Err(error) = &listed
            && !self.has_complained
        {
            let path = self.path.display();
            tracing::warn!(%error, "cannot write {path}, so each write is committed at once");
        }
        self.has_complained = listed.is_err();
        listed.is_ok()
    }

    pub fn strike_off(&mut self, ino: Ino) {
        self.record.iter_mut().for_each(|record| record.remove(ino));
    }

    /// For whoever ends a dead daemon's mount, and has met a write-back of the file.
    pub fn note_stores(&self, ino: Ino) {
        self.settle_stores(ino, Debt::ToSyncfsToo);
    }

    /// The same once all of its pages have been purged.
    pub fn note_no_more_stores(&self, ino: Ino) {
        self.settle_stores(ino, Debt::Void);
    }

    /// The next daemon may have the record open already, so no slot is freed.
    fn settle_stores(&self, ino: Ino, to: Debt) {
        if let Some(record) = &self.record
            && let Some(slot) = record.slots.get(&ino)
        {
            let (debt, from) = (&record.slot(*slot).debt, Debt::ForStores);
            let _others_stand = debt.compare_exchange(from as u64, to as u64, SeqCst, SeqCst);
        }
    }

    /// Writes the record anew if somebody has deleted it.
    pub fn mend(&mut self) {
        let is_deleted = |it: &mut Record| it.file.metadata().is_ok_and(|it| it.nlink() == 0);
        if let Some(deleted) = self.record.take_if(is_deleted) {
            deleted.files().for_each(|(ino, debt)| _ = self.list(ino, debt));
        }
    }

    /// Call it when the mount ends.
    pub fn delete_if_empty(&mut self) {
        if self.record.take_if(|it| it.slots.is_empty()).is_some() {
            let _an_empty_one_does_no_harm = fs::remove_file(&self.path);
        }
    }

    fn record(&mut self) -> io::Result<&mut Record> {
        let record = match self.record.take() {
            Some(record) => record,
            None => {
                create_estates()?;
                let mut options = File::options();
                options.read(true).write(true).create(true).truncate(false).mode(0o600);
                Record::open(options.open(&self.path)?)?
            }
        };
        Ok(self.record.insert(record))
    }
}

/// The file is mapped, so that keeping it up to date takes no system call.
struct Record {
    file: File,
    mapping: NonNull<Slot>,
    /// How many slots the file has.
    len: usize,
    slots: Map<Ino, usize>,
    free: Vec<usize>,
}

impl Record {
    fn open(file: File) -> io::Result<Self> {
        let len = (file.metadata()?.len() as usize / SLOT_LEN).min(SLOTS);
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so nothing is overlaid.
        let address = unsafe {
            rustix::mm::mmap(ptr::null_mut(), SLOTS * SLOT_LEN, access, MapFlags::SHARED, &file, 0)?
        };
        let mapping = NonNull::new(address.cast()).ok_or(io::ErrorKind::OutOfMemory)?;
        let mut record = Self { file, mapping, len, slots: Map::default(), free: Vec::new() };
        for slot in 0..len {
            match record.slot(slot).ino.load(SeqCst) {
                0 => record.free.push(slot),
                ino => _ = record.slots.insert(Ino(ino), slot),
            }
        }
        Ok(record)
    }

    fn files(&self) -> impl Iterator<Item = (Ino, Debt)> {
        self.slots.iter().map(|(ino, slot)| {
            let debt = self.slot(*slot).debt.load(SeqCst);
            let lesser = [Debt::ToFsync, Debt::ForStores, Debt::Void];
            (*ino, lesser.into_iter().find(|it| *it as u64 == debt).unwrap_or(Debt::ToSyncfsToo))
        })
    }

    fn insert(&mut self, ino: Ino, debt: Debt) -> io::Result<()> {
        while !self.slots.contains_key(&ino) {
            match self.free.pop() {
                Some(slot) => {
                    self.slot(slot).ino.store(ino.0, SeqCst);
                    self.slots.insert(ino, slot);
                }
                None => self.grow()?,
            }
        }
        self.slot(self.slots[&ino]).debt.store(debt as u64, SeqCst);
        Ok(())
    }

    fn remove(&mut self, ino: Ino) {
        if let Some(slot) = self.slots.remove(&ino) {
            self.slot(slot).ino.store(0, SeqCst);
            self.free.push(slot);
        }
    }

    /// By a write, so that a full file system gives an error and not `SIGBUS`.
    fn grow(&mut self) -> io::Result<()> {
        if self.len + GROW_BY > SLOTS {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.file.write_all_at(&[0; GROW_BY * SLOT_LEN], (self.len * SLOT_LEN) as u64)?;
        self.free.extend(self.len..self.len + GROW_BY);
        self.len += GROW_BY;
        Ok(())
    }

    fn slot(&self, slot: usize) -> &Slot {
        assert!(slot < self.len);
        // SAFETY: the mapping is aligned, and has `SLOTS` slots, of which `len` are in the file.
        unsafe { self.mapping.add(slot).as_ref() }
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.mapping.as_ptr().cast(), SLOTS * SLOT_LEN) };
    }
}
