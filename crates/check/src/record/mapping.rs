//! Reading a file through a fresh mapping.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr};

pub fn read(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0u8; file.metadata()?.len() as usize];
    let len = bytes.len();
    if len == 0 {
        return Ok(bytes);
    }
    // SAFETY: the kernel picks the address, so no memory of ours is replaced.
    let start = unsafe {
        libc::mmap(ptr::null_mut(), len, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0)
    };
    if start == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    let to = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: len };
    let from = libc::iovec { iov_base: start, iov_len: len };
    // The kernel does the copying, so a page that cannot be read is an error and not a SIGBUS.
    // SAFETY: both ranges are ours and `len` long, and nothing else refers to the mapping.
    let copied = unsafe {
        let copied = libc::process_vm_readv(libc::getpid(), &to, 1, &from, 1, 0);
        libc::munmap(start, len);
        copied
    };
    if copied == len as isize { Ok(bytes) } else { Err(io::Error::from_raw_os_error(libc::EFAULT)) }
}
