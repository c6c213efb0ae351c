//! Space that a node holds on its disk, so that its logs and checkpoints can still be written after
//! something has taken every free byte.
//!
//! Free space that is merely left alone is any program's to take. The ballast is allocated, in a file
//! with no name and no contents, which goes with the process. It never counts as free.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    sync::{Mutex, MutexGuard, PoisonError},
};

use baton_host::Space;
use rustix::fs::{FallocateFlags, fallocate};

/// It is this share of the disk, up to a limit.
const SHARE: u64 = 40;
const SIZE_MAX: u64 = 32 << 20;
/// Little is let go at a time, since the other program may get to it first.
const SLICE: u64 = 32 << 10;

#[derive(Default)]
pub(super) struct Ballast(Mutex<Option<File>>);

impl Ballast {
    /// Takes what is missing, as far as there is free space.
    pub(super) fn restore(&self, dir: &Path, space: Space) -> io::Result<()> {
        let mut file = self.file();
        let file = match &mut *file {
            Some(file) => file,
            none => none.insert(nameless(dir)?),
        };
        let held = file.metadata()?.len();
        match SIZE_MAX.min(space.total / SHARE).saturating_sub(held).min(space.free) {
            0 => Ok(()),
            more => Ok(fallocate(file, FallocateFlags::empty(), held, more)?),
        }
    }

    /// Gives a little to the file system. False if there is none left.
    pub(super) fn release(&self) -> bool {
        self.file().as_ref().is_some_and(|file| {
            let held = file.metadata().map_or(0, |it| it.len());
            held > 0 && file.set_len(held.saturating_sub(SLICE)).is_ok()
        })
    }

    fn file(&self) -> MutexGuard<'_, Option<File>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn nameless(dir: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).mode(0o600).custom_flags(libc::O_TMPFILE).open(dir)
}
