//! The calls and the faults that these tests share.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::fs::FileExt,
    },
    path::Path,
    ptr,
};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::{SOON, common::within, farm::Farm};

pub const PAGE: usize = 4096;
pub const SURVIVE_CRASHES: &str = "BATON_SURVIVE_CRASHES=true baton dev restart . 0";
/// Runs a program that `/proc` shows only others like itself.
pub const BLIND: &str = "setpriv --bounding-set -sys_ptrace";

/// Ends node 0's session, and waits until its mount has heard of that and begun another.
pub fn end_lease(farm: &Farm) {
    let losses = || farm.log(0).matches("the lease ran out").count();
    let before = losses();
    farm.run("baton evict 0");
    within(SOON, || (losses() > before).then_some(()));
    await_service(farm);
}

/// Node 0 as in a container, where it sees none of the test's processes. It is stopped
/// when this is dropped.
pub struct Confined<'a>(&'a Farm);

impl<'a> Confined<'a> {
    pub fn start(farm: &'a Farm) -> Self {
        farm.run(
            "rm -f confined.*; (
                unshare --pid --fork --mount sh -c 'read pid _ </proc/self/stat; echo $pid >confined.pid
                    mount -t proc proc /proc; BATON_TRIAL=1 exec baton node --config conf/0/node.toml' || true
                touch confined.ended
            ) >confined.log 2>&1 </dev/null &",
        );
        let confined = Self(farm);
        let log = || fs::read_to_string(farm.dir().join("confined.log")).unwrap_or_default();
        within(SOON, || log().contains(" mounted").then_some(()));
        confined
    }

    /// Its mount is in a namespace of its own.
    pub fn mount(&self) -> String {
        let pid = fs::read_to_string(self.0.dir().join("confined.pid")).unwrap();
        format!("/proc/{}/root{}", pid.trim(), self.0.mount(0).display())
    }
}

impl Drop for Confined<'_> {
    fn drop(&mut self) {
        self.0.run("kill $(<confined.pid)");
        within(SOON, || self.0.dir().join("confined.ended").exists().then_some(()));
    }
}

/// Waits until node 0 can ask a shard.
pub fn await_service(farm: &Farm) {
    let unheard_of = || farm.mount(0).join(fastrand::u64(..).to_string());
    within(SOON, || fs::exists(unheard_of()).ok());
}

pub fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and is not used again.
    check(unsafe { libc::close(file.into_raw_fd()) } as isize)
}

/// An `fcntl` lock of the whole file.
pub fn lock(file: &File, command: i32, kind: i32) -> io::Result<()> {
    let range = libc::flock { l_type: kind as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the structure outlives the call.
    check(unsafe { libc::fcntl(file.as_raw_fd(), command, &range) } as isize)
}

pub fn is_eio<T>(outcome: io::Result<T>) -> bool {
    outcome.is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

pub fn check(returned: isize) -> io::Result<()> {
    if returned < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// A file's first page. The kernel copies to and from it, so a bad page is an error, not a `SIGBUS`.
pub struct Mapping(*mut libc::c_void);

impl Mapping {
    pub fn new(file: &File, access: i32) -> Self {
        let fd = file.as_raw_fd();
        // SAFETY: the kernel picks the address.
        let address = unsafe { libc::mmap(ptr::null_mut(), PAGE, access, libc::MAP_SHARED, fd, 0) };
        assert_ne!(address, libc::MAP_FAILED);
        // A child would save the page as it dropped its copy of the mapping.
        // SAFETY: the range is the mapping.
        unsafe { libc::madvise(address, PAGE, libc::MADV_DONTFORK) };
        Self(address)
    }

    pub fn writable(file: &File) -> Self {
        Self::new(file, libc::PROT_READ | libc::PROT_WRITE)
    }

    pub fn load(&self) -> io::Result<[u8; 3]> {
        let (scratch, mut bytes) = (scratch(), [0; 3]);
        // SAFETY: the bytes lie within the mapping.
        check(unsafe { libc::write(scratch.as_raw_fd(), self.0, bytes.len()) })?;
        scratch.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    pub fn store(&self, bytes: &[u8; 3]) -> io::Result<()> {
        let scratch = scratch();
        scratch.write_all_at(bytes, 0)?;
        // SAFETY: as above.
        check(unsafe { libc::read(scratch.as_raw_fd(), self.0, bytes.len()) })
    }

    pub fn sync(&self) -> io::Result<()> {
        // SAFETY: the range is the mapping.
        check(unsafe { libc::msync(self.0, PAGE, libc::MS_SYNC) } as isize)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers into the mapping.
        unsafe { libc::munmap(self.0, PAGE) };
    }
}

fn scratch() -> File {
    memfd_create("scratch", MemfdFlags::CLOEXEC).unwrap().into()
}
