//! Reading and writing a file through a fresh mapping.
//!
//! The kernel does the copying, so a page that cannot be had is an error and not a SIGBUS.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::{io, ptr};

use rustix::fs::{MemfdFlags, memfd_create};

struct Mapping(libc::iovec);

impl Mapping {
    fn new(file: &File, len: usize, access: libc::c_int) -> io::Result<Self> {
        // SAFETY: the kernel picks the address, so no memory of ours is replaced.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, file.as_raw_fd(), 0)
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Self(libc::iovec { iov_base: start, iov_len: len }))
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to the mapping.
        unsafe { libc::munmap(self.0.iov_base, self.0.iov_len) };
    }
}

fn all_copied(copied: isize, len: usize) -> io::Result<()> {
    if copied == len as isize { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::EFAULT)) }
}

pub fn read(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0u8; file.metadata()?.len() as usize];
    if bytes.is_empty() {
        return Ok(bytes);
    }
    let from = Mapping::new(file, bytes.len(), libc::PROT_READ)?;
    let to = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: both ranges are ours, and equally long.
    let copied = unsafe { libc::process_vm_readv(libc::getpid(), &to, 1, &from.0, 1, 0) };
    all_copied(copied, bytes.len()).map(|()| bytes)
}

/// Overwrites the start of the file, and calls `msync`.
///
/// The bytes come from a `read`, which stores through the page tables as a program does.
/// `process_vm_writev` would pin the pages instead, and miss their being dropped meanwhile.
pub fn write(file: &File, bytes: &[u8]) -> io::Result<()> {
    let source = File::from(memfd_create("source", MemfdFlags::empty())?);
    source.write_all_at(bytes, 0)?;
    let to = Mapping::new(file, bytes.len(), libc::PROT_READ | libc::PROT_WRITE)?;
    // SAFETY: the range is the whole of our mapping.
    all_copied(unsafe { libc::preadv(source.as_raw_fd(), &to.0, 1, 0) }, bytes.len())?;
    // SAFETY: likewise.
    let synced = unsafe { libc::msync(to.0.iov_base, to.0.iov_len, libc::MS_SYNC) } == 0;
    if synced { Ok(()) } else { Err(io::Error::last_os_error()) }
}
