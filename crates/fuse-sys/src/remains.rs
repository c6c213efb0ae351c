//! Setting free a daemon that was killed while one of its threads waited for its own mount.
//!
//! That thread keeps the connection open, and the open connection keeps it waiting. If the mount
//! has been detached as well, only the dead process can say which connection that is.

use std::{
    fs,
    os::fd::RawFd,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use baton_fuse_proto::request;
use baton_wire::Errno;
use rustix::{
    fs::{AtFlags, CWD, FileType, StatxFlags},
    io::Errno as OsError,
};

use crate::{connection::BUFFER_LEN, device::Device, mount::abort_by_number, processes};

/// The numbers of `/dev/fuse`.
const DEVICE: (u32, u32) = (10, 229);
const REFUSAL_LIMIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Ends the connection that a killed daemon is stuck on. Linux names it since 6.16.
pub fn abort_remains(pid: u32) {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stuck = threads.map(|thread| thread.path()).filter(|thread| waits_for_fuse(thread));
    // While a thread is inside the mount, its number cannot have passed to another.
    if !stuck.find_map(|thread| connection_of(&thread)).is_some_and(abort_by_number) {
        refuse_calls(pid);
    }
}

/// For those who may not abort a connection: takes the dead daemon's descriptor, and fails every
/// request until its threads have gone. Closing the last descriptor then aborts it. It needs Linux 6.9.
fn refuse_calls(pid: u32) {
    let copy = |(thread, fd)| processes::duplicate(thread, fd).ok();
    let Some(device) = descriptors_of_device(pid).find_map(copy).map(Device::new) else { return };
    // The requests that the daemon had read come again.
    if device.resend().is_err() {
        return;
    }
    let (mut buffer, give_up) = (vec![0; BUFFER_LEN], Instant::now() + REFUSAL_LIMIT);
    while descriptors_of_device(pid).next().is_some() && Instant::now() < give_up {
        let round_ends = Instant::now() + LOOK_EVERY;
        while Instant::now() < round_ends {
            match rustix::io::read(&device, &mut buffer[..])
                .map(|len| request::decode(&buffer[..len]))
            {
                Ok(Some((request, _))) => device.fail(request.unique, Errno(libc::ENOTCONN)),
                Err(OsError::AGAIN) => thread::sleep(LOOK_EVERY),
                Ok(None) | Err(OsError::NOENT | OsError::INTR) => {}
                Err(_) => return,
            }
        }
    }
}

/// Threads, and their numbers for it. This asks no file system anything.
fn descriptors_of_device(pid: u32) -> impl Iterator<Item = (u32, RawFd)> {
    let numbers_in = |dir: String| processes::numbers_in(&dir).unwrap_or_default().into_iter();
    numbers_in(format!("/proc/{pid}/task")).flat_map(move |thread| {
        let table = format!("/proc/{pid}/task/{thread}/fd");
        let fds = numbers_in(table.clone()).filter(move |fd| is_device(&format!("{table}/{fd}")));
        fds.map(move |fd| (thread, fd as RawFd))
    })
}

fn is_device(path: &str) -> bool {
    rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).is_ok_and(|it| {
        FileType::from_raw_mode(it.stx_mode.into()) == FileType::CharacterDevice
            && (it.stx_rdev_major, it.stx_rdev_minor) == DEVICE
    })
}

fn waits_for_fuse(thread: &Path) -> bool {
    // Only root may read the whole stack.
    let mut places =
        ["stack", "wchan"].into_iter().flat_map(|it| fs::read_to_string(thread.join(it)));
    places.any(|place| place.contains("fuse_") || place.contains("request_wait_answer"))
}

fn connection_of(thread: &Path) -> Option<u32> {
    fs::read_dir(thread.join("fdinfo")).ok()?.flatten().find_map(|descriptor| {
        let info = fs::read_to_string(descriptor.path()).ok()?;
        info.lines().find_map(|line| line.strip_prefix("fuse_connection:"))?.trim().parse().ok()
    })
}
