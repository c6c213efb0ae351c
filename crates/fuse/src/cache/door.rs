//! A hidden directory through which we set, and read back, the size that the kernel has for a file.
//!
//! No notification sets a size, and a reply that carries one may be discarded without our knowing.
//! But a thread of ours can look the file up under a second name and ask what the kernel then
//! believes. The directory is in no listing, has a random name, and admits only our own user.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use baton_host::Host;
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Name},
};
use rustix::fs::{AtFlags, CWD, StatxFlags};

use super::inode::blank;
use crate::kernel::{device::Device, pool::Pool};

/// No shard has a number this high.
pub const DOOR: Ino = Ino(u64::MAX - 1);

pub struct Door {
    name: String,
    path: PathBuf,
    threads: Pool,
}

impl Door {
    pub fn new(host: &Host, mountpoint: &Path, device: Arc<Device>) -> Self {
        let name = format!(".baton-{:016x}", host.random());
        Self { path: mountpoint.join(&name), name, threads: Pool::new("fuse-door", device) }
    }

    pub fn is_named(&self, dir: Ino, name: &Name) -> bool {
        dir == Ino::ROOT && name.0 == self.name.as_bytes()
    }

    pub fn attr() -> Attr {
        Attr { mode: 0o100, uid: rustix::process::geteuid().as_raw(), ..blank(DOOR, Kind::Dir) }
    }

    /// The file that a name behind the door stands for.
    pub fn file_named(name: &Name) -> Option<Ino> {
        str::from_utf8(&name.0).ok()?.split_once('.')?.0.parse().ok().map(Ino)
    }

    /// Has the kernel fetch the file's attributes, and gives the size that it has afterwards. It
    /// waits for the file's reads if the size changes.
    pub fn knock(&self, ino: Ino) -> impl Future<Output = Option<u64>> + 'static {
        let door = self.path.clone();
        let size = self.threads.run(move |_| {
            // Lookups of one name would wait for each other, so each thread has its own.
            let path = door.join(format!("{ino}.{}", rustix::thread::gettid().as_raw_nonzero()));
            let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
            rustix::fs::statx(CWD, &path, flags, StatxFlags::SIZE).map(|status| status.stx_size)
        });
        async move { size.await?.ok() }
    }
}
