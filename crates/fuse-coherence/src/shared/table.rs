//! The memory that a daemon and its supervisor share. Both run the same binary.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    ptr::{self, NonNull},
    sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst},
};

use baton_host::Time;
use baton_wire::Ino;
use rustix::{
    fs::MemfdFlags,
    mm::{MapFlags, ProtFlags},
};
use zerocopy::IntoBytes;

use super::{holders::Holder, ledger::Pages};

/// It works even when an upgrade has replaced the file that this process was started from.
pub const THIS_BINARY: &str = "/proc/self/exe";

/// The most open files that are watched. Slots that were never used take no memory.
const SLOTS: usize = 1 << 20;
const TABLE_LEN: u64 = size_of::<Table>() as u64;

#[repr(C)]
pub struct Table {
    /// Names the binary that made it. This comes first in every release.
    binary: AtomicU64,
    /// 0 if it has died together with its own supervisor.
    pub daemon: AtomicU64,
    /// The thread of the daemon that starts its supervisors and sentries.
    pub mount_thread: AtomicU64,
    pub owner: AtomicU64,
    pub connection: AtomicU64,
    pub window_end: AtomicU64,
    /// Until when other nodes wait for this one. It is the window's end, unless the daemon has closed that early.
    pub heard_until: AtomicU64,
    /// That of the session whose crash the supervisor may report, or 0.
    pub incarnation: AtomicU64,
    /// One more than the time from which the kernel's size for some open file may be old, or 0.
    doubts_due: AtomicU64,
    /// One more than the time by which the pages of [`Self::overdue_files`] must have gone, or 0.
    purges_due: AtomicU64,
    /// Not 0 while the daemon may have taken calls from the gate that it has not answered.
    pub has_waiters_in_hand: AtomicU64,
    pub is_gate_open: AtomicU64,
    /// Not 0 while a job has lost a lock. It changes with each loss, before the next window begins.
    pub gate_stays_shut: AtomicU64,
    /// Not 0 while the daemon may exempt files from that. It changes before the supervisor ends their exemptions.
    pub round_of_exemptions: AtomicU64,
    /// Not 0 once the supervisor has accepted the mount from that of the last daemon.
    pub is_accepted: AtomicU64,
    /// Not 0 once a supervisor has passed the mount on, or begun to end it.
    pub is_spent: AtomicU64,
    /// Not 0 once a supervisor has passed the mount on, or done all that it can to end it.
    pub is_sentry_relieved: AtomicU64,
    /// Not 0 once the supervisor is where a successor will look for it.
    pub can_keep: AtomicU64,
    /// The names of the list of debts, or 0 if no purge can show that a file had no stores.
    pub debts: [AtomicU64; 2],
    /// The process id of the latest.
    pub supervisor: AtomicU64,
    /// The supervisor has dealt with every window that had ended by then.
    pub watched_until: AtomicU64,
    /// Not 0 until the supervisor, which may believe the gate open, has learnt of that.
    pub has_sentry_shut_gate: AtomicU64,
    /// Not 0 once a whole handover follows this table.
    handover_len: AtomicU64,
    pub ledger: Pages,
    pub slots_used: AtomicU64,
    /// Inode numbers, or 0.
    pub slots: [AtomicU64; SLOTS],
    /// The bits of each slot's [`Uses`].
    uses: [AtomicU8; SLOTS],
    /// For each slot, whether the daemon is dropping pages that no leader may be refreshing any more.
    is_purging: [AtomicU8; SLOTS],
    /// For each slot, one more than the time from which an append may have found an old end, or 0.
    dues: [AtomicU64; SLOTS],
    /// Each slot's [`Holder`], or 0.
    holders: [AtomicU64; SLOTS],
}

/// What programs here have a file open for.
#[derive(Clone, Copy, Default)]
pub struct Uses {
    pub reading: bool,
    pub writing: bool,
    /// Any writer may append, but this one is known to.
    pub appending: bool,
}

impl Table {
    pub fn doubts_due(&self) -> Option<Time> {
        self.doubts_due.load(SeqCst).checked_sub(1).map(Time)
    }

    pub fn set_doubts_due(&self, due: Option<Time>) {
        self.doubts_due.store(due.map_or(0, |due| due.0 + 1), SeqCst);
    }

    pub fn purges_due(&self) -> Option<Time> {
        self.purges_due.load(SeqCst).checked_sub(1).map(Time)
    }

    /// Other nodes stop waiting for the file's purge when the present window ends, however many follow.
    pub fn begin_purge(&self, slot: u32) {
        self.is_purging[slot as usize].store(true.into(), SeqCst);
        let due = self.heard_until.load(SeqCst) + 1;
        let _an_earlier_one_will_do = self.purges_due.compare_exchange(0, due, SeqCst, SeqCst);
    }

    pub fn end_purge(&self, slot: u32) {
        self.is_purging[slot as usize].store(false.into(), SeqCst);
    }

    /// The files whose purges were due by then and have not ended. The caller must purge them, since nobody is told again.
    pub fn overdue_files(&self, by: Time) -> Vec<Ino> {
        let take = |due| (1..=by.0 + 1).contains(&due).then_some(0);
        if self.purges_due.fetch_update(SeqCst, SeqCst, take).is_err() {
            return Vec::new();
        }
        let is_purging = |slot: u32| self.is_purging[slot as usize].load(SeqCst) != 0;
        let read = self.files(|uses| uses.reading);
        read.filter_map(|(slot, ino)| is_purging(slot).then_some(ino)).collect()
    }

    /// Whether this process can read it.
    pub fn is_of_this_binary(&self) -> bool {
        this_binary().is_ok_and(|name| name == self.binary.load(SeqCst))
    }

    pub fn slots_used(&self) -> usize {
        self.slots_used.load(SeqCst) as usize
    }

    pub fn set_uses(&self, slot: u32, Uses { reading, writing, appending }: Uses) {
        let bits = u8::from(reading) | u8::from(writing) << 1 | u8::from(appending) << 2;
        self.uses[slot as usize].store(bits, SeqCst);
        if !writing {
            self.set_due(slot, None);
        }
    }

    pub fn set_due(&self, slot: u32, due: Option<Time>) {
        self.dues[slot as usize].store(due.map_or(0, |due| due.0 + 1), SeqCst);
    }

    /// Records the holder for as long as `hold` runs, unless the slot has passed to another file.
    pub fn with_holder(&self, (slot, ino): (u32, Ino), hold: impl FnOnce()) {
        let (record, holder) = (&self.holders[slot as usize], Holder::this_thread());
        record.store(holder.0, SeqCst);
        if self.slots[slot as usize].load(SeqCst) == ino.0 {
            hold();
        }
        let clear = |found| (Holder(found).thread() == holder.thread()).then_some(0);
        let _may_be_anothers = record.fetch_update(SeqCst, SeqCst, clear);
    }

    /// True if the slot's holder has got to the lock. The time is then on record.
    pub fn look_at_holder(&self, slot: u32) -> bool {
        let look = |found| Some(Some(Holder(found)).filter(|_| found != 0)?.look()?.0);
        self.holders[slot as usize].fetch_update(SeqCst, SeqCst, look).is_ok()
    }

    pub fn forget_holder(&self, slot: u32) {
        self.holders[slot as usize].store(0, SeqCst);
    }

    /// The slot's holder, if it was seen at the lock before any other node could go on without this one.
    pub fn timely_holder(&self, slot: u32) -> Option<Holder> {
        let due = self.dues[slot as usize].load(SeqCst).wrapping_sub(1);
        let due = Time(due.min(self.heard_until.load(SeqCst)));
        Some(Holder(self.holders[slot as usize].load(SeqCst)))
            .filter(|holder| holder.0 != 0 && holder.seen_at() < due)
    }

    pub fn timely_holders(&self) -> impl Iterator<Item = (Ino, Holder)> {
        self.written_files().filter_map(|(slot, ino)| Some((ino, self.timely_holder(slot)?)))
    }

    pub fn read_files(&self) -> impl Iterator<Item = Ino> {
        self.files(|uses| uses.reading).map(|(_, ino)| ino)
    }

    pub fn appended_files(&self) -> impl Iterator<Item = (u32, Ino)> {
        self.files(|uses| uses.appending)
    }

    pub fn written_files(&self) -> impl Iterator<Item = (u32, Ino)> {
        self.files(|uses| uses.writing)
    }

    fn files(&self, is_wanted: fn(Uses) -> bool) -> impl Iterator<Item = (u32, Ino)> {
        let used = (0..).zip(&self.slots).zip(&self.uses).take(self.slots_used());
        let wanted = used.filter(move |(_, bits)| {
            let bits = bits.load(SeqCst);
            let [reading, writing, appending] = [0, 1, 2].map(|bit| bits >> bit & 1 != 0);
            is_wanted(Uses { reading, writing, appending })
        });
        wanted.map(|((slot, ino), _)| (slot, Ino(ino.load(SeqCst)))).filter(|(_, ino)| ino.0 != 0)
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
        let shared = Self::open(memory)?;
        shared.table().binary.store(this_binary()?, SeqCst);
        Ok(shared)
    }

    pub fn open(memory: OwnedFd) -> io::Result<Self> {
        let file = File::from(memory);
        if file.metadata()?.len() < TABLE_LEN {
            return Err(io::Error::other("the table that a daemon has left is too short"));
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

fn this_binary() -> io::Result<u64> {
    let file = fs::metadata(THIS_BINARY)?;
    let identity =
        [file.dev(), file.ino(), file.size(), file.mtime() as u64, file.mtime_nsec() as u64];
    Ok(xxhash_rust::xxh3::xxh3_64(identity.as_bytes()))
}

impl Drop for Shared {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.table.as_ptr().cast(), size_of::<Table>()) };
    }
}
