//! The calls that use a file's cached pages and size without asking the daemon: mappings, `sendfile`
//! and read-ahead.

mod circles;
#[path = "../common/mod.rs"]
mod common;
mod crowds;
mod cuts;
mod gate;
mod holes;
mod lapses;
mod leases;
mod outages;
mod refreshes;
mod regrowth;
mod sizes;
mod stores;
mod tails;
mod written;

use std::{
    fs::File, io, os::unix::fs::FileExt, path::Path, ptr, sync::mpsc, thread, time::Duration,
};

use rustix::{
    fs::MemfdFlags,
    mm::{MapFlags, MsyncFlags, ProtFlags},
};

use crate::common::signals::{has_ended, signal};

/// No call takes this long unless it is stuck.
const PATIENT: Duration = Duration::from_secs(60);

/// Kills a daemon, and waits for its end.
fn crash(pid: u32) {
    signal(pid, libc::SIGKILL);
    common::within(PATIENT, || has_ended(pid).then_some(()));
}

fn writer(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

fn updater(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn truncate(path: &Path, size: u64) -> io::Result<()> {
    let name = std::ffi::CString::new(path.to_str().unwrap())?;
    // SAFETY: the name outlives the call.
    match unsafe { libc::truncate(name.as_ptr(), size as i64) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A shared mapping.
struct Mapping {
    address: usize,
    len: usize,
}

impl Mapping {
    fn to_read(file: &File, len: usize) -> Self {
        Self::new(file, len, ProtFlags::READ)
    }

    fn to_write(file: &File, len: usize) -> Self {
        Self::new(file, len, ProtFlags::READ | ProtFlags::WRITE)
    }

    fn new(file: &File, len: usize, access: ProtFlags) -> Self {
        // SAFETY: the kernel picks the address.
        let address =
            unsafe { rustix::mm::mmap(ptr::null_mut(), len, access, MapFlags::SHARED, file, 0) };
        Self { address: address.unwrap() as usize, len }
    }

    fn word(&self, offset: usize) -> *mut u64 {
        assert!(offset.is_multiple_of(8) && offset < self.len);
        (self.address + offset) as *mut u64
    }

    fn load(&self, offset: usize) -> u64 {
        // SAFETY: the word is aligned, and within the mapping.
        u64::from_le(unsafe { self.word(offset).read_volatile() })
    }

    fn store(&self, offset: usize, value: u64) {
        // SAFETY: as above.
        unsafe { self.word(offset).write_volatile(value.to_le()) }
    }

    fn sync(&self) {
        // SAFETY: it is the whole of the mapping.
        unsafe { rustix::mm::msync(self.address as _, self.len, MsyncFlags::SYNC) }.unwrap();
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers into the mapping.
        let _ = unsafe { rustix::mm::munmap(self.address as _, self.len) };
    }
}

fn word_at(path: &Path, offset: usize) -> u64 {
    let mut word = [0; 8];
    File::open(path).unwrap().read_exact_at(&mut word, offset as u64).unwrap();
    u64::from_le_bytes(word)
}

/// What `sendfile` gives.
fn sent(file: &File, mut offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let sink = File::from(rustix::fs::memfd_create("sink", MemfdFlags::CLOEXEC)?);
    let mut bytes = vec![0; rustix::fs::sendfile(&sink, file, Some(&mut offset), len)?];
    sink.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Runs calls that may hang. Taking the cluster down then ends them.
#[track_caller]
fn finishes(calls: impl FnOnce() + Send + 'static) {
    let (done, ended) = mpsc::channel();
    thread::spawn(move || {
        calls();
        done.send(())
    });
    ended.recv_timeout(PATIENT).expect("the calls failed, or hang");
}
