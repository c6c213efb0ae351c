//! Files in the kernel's page cache: mapping them, and dropping them from it.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr, slice};

use libc::{MAP_PRIVATE, MAP_SHARED, PROT_READ, PROT_WRITE};
use rustix::fs::{Advice, fadvise};

pub fn evict(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// The first `len` bytes of a file that nothing writes after the set-up.
pub struct Mapping {
    start: *mut libc::c_void,
    len: usize,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Mapping {}
// SAFETY: it is only read.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn shared(file: &File, len: usize) -> io::Result<Self> {
        Self::new(file, len, PROT_READ, MAP_SHARED)
    }

    pub fn private(file: &File, len: usize) -> io::Result<Self> {
        Self::new(file, len, PROT_READ, MAP_PRIVATE)
    }

    pub fn writable(file: &File, len: usize) -> io::Result<Self> {
        Self::new(file, len, PROT_READ | PROT_WRITE, MAP_SHARED)
    }

    fn new(file: &File, len: usize, access: i32, flags: i32) -> io::Result<Self> {
        // SAFETY: the kernel picks the address, so no memory of ours is replaced.
        let start = unsafe { libc::mmap(ptr::null_mut(), len, access, flags, file.as_raw_fd(), 0) };
        if start == libc::MAP_FAILED {
            Err(io::Error::last_os_error())
        } else {
            Ok(Self { start, len })
        }
    }

    pub fn bytes(&self) -> &[u8] {
        // SAFETY: the mapping lives as long as `self`, and nothing writes the file.
        unsafe { slice::from_raw_parts(self.start.cast(), self.len) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` mapped, and no slice of it outlives `self`.
        unsafe { libc::munmap(self.start, self.len) };
    }
}
