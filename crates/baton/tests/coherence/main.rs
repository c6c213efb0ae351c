//! Races between one mount's kernel caches and another mount's changes (I4, I5).
//!
//! A mount stops caching what changes often, so each test works in rounds on fresh files, which
//! start out cached. Readers note what had finished before each call, and accept nothing older.

mod absences;
mod acls;
mod aliases;
mod attributes;
mod busy;
mod bystanders;
#[path = "../common/mod.rs"]
mod common;
mod creates;
mod crossings;
mod evictions;
mod falls;
mod former_names;
mod ids;
mod instants;
mod jams;
mod latecomers;
mod lifetimes;
mod listings;
mod names;
mod owners;
mod pages;
mod places;
mod preloads;
mod retries;
mod sleepers;
mod stalls;
mod stopped;
mod workplaces;

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    ptr,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

const READERS: usize = 3;

/// A new mount namespace has a copy of every test's mounts, and keeps them alive. So a test that makes one
/// shares this lock, and a test that waits for its mount to end has it alone.
static MOUNTS: std::sync::RwLock<()> = std::sync::RwLock::new(());

/// Repeats for five seconds, or for `BATON_RACE_SECONDS`.
fn rounds(mut round: impl FnMut(u64)) {
    let seconds = std::env::var("BATON_RACE_SECONDS").map_or(5, |text| text.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(seconds);
    (0..).take_while(|_| Instant::now() < end).for_each(&mut round);
}

/// Runs each check over and over on several threads, from before `change` starts until after it ends.
fn while_checking(checks: &[&(dyn Fn() + Sync)], change: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let stopped = &AtomicBool::new(false);
    checks.iter().for_each(|check| check());
    thread::scope(|scope| {
        let _stop = Stop(stopped);
        for check in checks.iter().flat_map(|check| [check; READERS]) {
            scope.spawn(move || {
                while !stopped.load(SeqCst) {
                    check();
                    thread::yield_now();
                }
                check();
            });
        }
        change();
    });
}

/// Numbers that only rise: the last change that has begun, and the last that has returned.
#[derive(Default)]
struct Progress {
    begun: AtomicU64,
    done: AtomicU64,
}

impl Progress {
    fn at(number: u64) -> Self {
        Self { begun: number.into(), done: number.into() }
    }

    fn step(&self, number: u64, change: impl FnOnce()) {
        self.begun.store(number, SeqCst);
        change();
        self.done.store(number, SeqCst);
    }

    /// What `look` sees must have been true at some moment while it ran.
    #[track_caller]
    fn check(&self, what: &str, look: impl FnOnce() -> u64) {
        let oldest = self.done.load(SeqCst);
        let seen = look();
        let newest = self.begun.load(SeqCst);
        assert!((oldest..=newest).contains(&seen), "{what} saw {seen}, not {oldest} to {newest}");
    }
}

/// A shared, read-only mapping.
struct Mapping {
    address: usize,
    len: usize,
}

impl Mapping {
    fn new(file: &File, len: usize) -> Self {
        let (access, fd) = (libc::PROT_READ, file.as_raw_fd());
        // SAFETY: the kernel picks the address.
        let address = unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, fd, 0) };
        assert_ne!(address, libc::MAP_FAILED, "mmap: {}", io::Error::last_os_error());
        Self { address: address as usize, len }
    }

    fn first_word(&self) -> u64 {
        // SAFETY: a mapping covers at least one aligned page.
        u64::from_le(unsafe { (self.address as *const u64).read_volatile() })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers into the mapping.
        unsafe { libc::munmap(self.address as _, self.len) };
    }
}
