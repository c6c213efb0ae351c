//! Making plain `sync` wait for the barriers, on kernels where it does not wait for a FUSE mount's flusher.
//!
//! From Linux 6.18 it sends `SYNCFS` to each `fuseblk` file system, and waits for the answer. The *bell* is an empty one,
//! which the [holder](super::holder) serves and which is mounted nowhere. It ends with that process.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::{AsRawFd, OwnedFd},
    thread,
};

use baton_fuse_proto::abi::opcode;
use rustix::{
    fs::{MemfdFlags, ftruncate, memfd_create},
    mount::{
        FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
        fsopen,
    },
};
use zerocopy::IntoBytes;

const LOOP_CONFIGURE: libc::Ioctl = 0x4c0a;
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LO_FLAGS_AUTOCLEAR: u32 = 4;

/// `on_sync` runs for each `sync`, which waits for it. Keep the result.
pub(super) fn hang(on_sync: fn()) -> io::Result<OwnedFd> {
    let (disk, _open) = empty_disk()?;
    let device = open("/dev/fuse")?;
    let context = fsopen("fuseblk", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let fd = device.as_raw_fd().to_string();
    let settings = [
        ("source", disk.as_str()),
        ("fd", &fd),
        ("rootmode", "40000"),
        ("user_id", "0"),
        ("group_id", "0"),
    ];
    settings.into_iter().try_for_each(|(key, value)| fsconfig_set_string(&context, key, value))?;
    fsconfig_create(&context)?;
    thread::Builder::new().spawn(move || serve(device, on_sync))?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

fn open(path: &str) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn empty_disk() -> io::Result<(String, File)> {
    let (control, backing) = (open("/dev/loop-control")?, memfd_create("bell", MemfdFlags::CLOEXEC)?);
    ftruncate(&backing, 4096)?;
    // SAFETY: it takes no argument.
    let path = format!("/dev/loop{}", unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) });
    let (disk, mut config) = (open(&path)?, [0u32; 76]);
    (config[0], config[15]) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
    // SAFETY: that is a `loop_config`.
    match unsafe { libc::ioctl(disk.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) } {
        0 => Ok((path, disk)),
        _ => Err(io::Error::last_os_error()),
    }
}

fn serve(mut device: File, on_sync: fn()) -> io::Result<()> {
    let mut request = vec![0; 1 << 16];
    loop {
        if device.read(&mut request)? == 0 {
            return Ok(());
        }
        let word = |index: usize| u32::from_ne_bytes(request.as_chunks().0[index]);
        let (error, body): (i32, &[u32]) = match word(1) {
            opcode::INIT => (0, &[7, 34, 0, 0, 0, 4096]),
            opcode::SYNCFS => {
                on_sync();
                (0, &[])
            }
            _ => (-libc::ENOSYS, &[]),
        };
        let header = [16 + 4 * body.len() as u32, error as u32, word(2), word(3)];
        device.write_all([&header, body].concat().as_bytes())?;
    }
}
