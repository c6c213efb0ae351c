//! The end of a fault, for the programs of a node that lost its lease in it.
//!
//! Until a process has closed its lost locks, the mount refuses all of its changes. And until it has
//! closed a fenced descriptor, the file cannot be mapped on that node. All programs here are threads
//! of one process, so the nemesis asks it to say when it has no such descriptor left. From then on
//! every call must succeed.

use std::fs;
use std::io;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::thread;

use super::TICK;

/// The nemesis makes this file to ask, and the recorder with that marker removes it to answer.
pub fn question(marker: &Path) -> PathBuf {
    marker.with_extension("letting-go")
}

pub(super) fn answer_if_done(marker: &Path) -> io::Result<()> {
    let question = question(marker);
    if question.exists() && !has_dead_descriptors()? {
        // A descriptor leaves the table before its `close` reaches the mount.
        thread::sleep(TICK);
        fs::remove_file(question)?;
    }
    Ok(())
}

fn has_dead_descriptors() -> io::Result<bool> {
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    Ok(names.filter_map(|name| name.to_str()?.parse().ok()).any(is_dead))
}

/// Asks about a lock on a byte that nobody locks, which changes nothing and saves nothing.
fn is_dead(fd: RawFd) -> bool {
    let l_type = libc::F_RDLCK as libc::c_short;
    let mut query = libc::flock { l_type, l_whence: 0, l_start: 1 << 40, l_len: 1, l_pid: 0 };
    // SAFETY: the call only fills in the `flock`, whatever the number has come to mean.
    let has_failed = unsafe { libc::fcntl(fd, libc::F_OFD_GETLK, &mut query) } != 0;
    let errno = io::Error::last_os_error().raw_os_error();
    has_failed && matches!(errno, Some(libc::EIO | libc::ENOTCONN | libc::ECONNABORTED))
}
