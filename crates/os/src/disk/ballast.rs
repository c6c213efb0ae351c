//! Space that a node holds on its disk, so that its logs and checkpoints can still be written after
//! something has taken every free byte.
//!
//! Free space that is merely left alone is any program's to take. The ballast is allocated, in a file
//! with no contents, and never counts as free. That file outlives the process, or whatever has filled
//! the disk would take it too while the node restarts.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use baton_host::Space;
use rustix::fs::{FallocateFlags, OFlags, fallocate};

use super::Root;

pub(super) const BALLAST: &str = ".ballast";
/// It is as large as the metadata, all of which checkpoints may come to copy, within these limits.
const SIZE_MIN: u64 = 32 << 20;
const SIZE_MAX: u64 = 1 << 30;
/// But it is never more than this share of the disk.
const SHARE: u64 = 40;
/// Little is let go at a time, since the other program may get to it first.
const SLICE: u64 = 32 << 10;

#[derive(Default)]
pub(super) struct Ballast {
    /// It is opened only when a role first needs it, so a directory that is refused stays as it was.
    file: Mutex<Option<File>>,
    /// The largest state file that any role has had.
    state_bytes: AtomicU64,
    missing: AtomicU64,
}

impl Ballast {
    /// Takes what is missing, as far as there is free space.
    pub(super) fn restore(&self, dir: &Root, space: Space, state_bytes: u64) -> io::Result<()> {
        let state_bytes = self.state_bytes.fetch_max(state_bytes, Relaxed).max(state_bytes);
        let limit = SIZE_MAX.min(space.total / SHARE);
        let wanted = state_bytes.max(SIZE_MIN).min(limit);
        self.with_file(dir, true, |file, held| {
            let outcome = match wanted.saturating_sub(held).min(space.free) {
                // The directory has been copied from a larger disk.
                0 if held > limit => file.set_len(limit),
                0 => Ok(()),
                more => fallocate(file, FallocateFlags::empty(), held, more).map_err(Into::into),
            };
            self.missing.store(wanted.saturating_sub(file.metadata()?.len()), Relaxed);
            outcome
        })
    }

    pub(super) fn missing(&self) -> u64 {
        self.missing.load(Relaxed)
    }

    pub(super) fn held(&self, dir: &Root) -> u64 {
        self.with_file(dir, false, |_, held| Ok(held)).unwrap_or(0)
    }

    /// Gives a little to the file system. False if there is none left.
    pub(super) fn release(&self, dir: &Root) -> bool {
        let release = |file: &File, held: u64| {
            Ok(held > 0 && file.set_len(held.saturating_sub(SLICE)).is_ok())
        };
        self.with_file(dir, false, release).unwrap_or(false)
    }

    fn with_file<T>(
        &self,
        dir: &Root,
        create: bool,
        act: impl FnOnce(&File, u64) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        let file = match &mut *file {
            Some(file) => file,
            none => none.insert(open(dir, create)?),
        };
        act(file, file.metadata()?.len())
    }
}

fn open(dir: &Root, create: bool) -> io::Result<File> {
    let create = if create { OFlags::CREATE } else { OFlags::empty() };
    let file = dir.open(BALLAST, OFlags::WRONLY | OFlags::NOFOLLOW | create)?;
    let metadata = file.metadata()?;
    // A copy of the directory may have a hole in its place, which holds nothing.
    if metadata.blocks() * 512 < metadata.len() {
        file.set_len(0)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use baton_host::Disk;

    use super::*;
    use crate::DataDir;

    #[test]
    fn the_next_process_finds_the_ballast_and_takes_it_for_no_data() {
        let dir = tempfile::tempdir().unwrap();
        let held = || fs::metadata(dir.path().join(BALLAST)).map(|it| it.len());
        let first = DataDir::lock(dir.path()).unwrap();
        assert!(!first.release_ballast() && held().is_err());
        first.restore_ballast(0);
        drop(first);

        let (before, second) = (held().unwrap(), DataDir::lock(dir.path()).unwrap());
        assert!(second.release_ballast());
        assert_eq!(held().unwrap(), before - SLICE);
        assert!(second.list("").unwrap().is_empty() && DataDir::is_unused(dir.path()).unwrap());
    }

    #[test]
    fn the_ballast_grows_with_the_metadata_and_says_how_much_it_lacks() {
        let (dir, ballast) = (tempfile::tempdir().unwrap(), Ballast::default());
        let restore = |free, state_bytes| {
            ballast
                .restore(
                    &Root::at(dir.path()).unwrap(),
                    Space { total: 1 << 40, free },
                    state_bytes,
                )
                .unwrap();
            (fs::metadata(dir.path().join(BALLAST)).unwrap().len() >> 20, ballast.missing() >> 20)
        };
        assert_eq!(restore(2 << 20, 0), (2, 30));
        assert_eq!(restore(1 << 30, 40 << 20), (40, 0));
        assert_eq!(restore(1 << 30, 0), (40, 0));
        assert_eq!(restore(0, 10 << 30), (40, 984));
    }

    #[test]
    fn a_copy_that_is_sparse_or_too_large_is_put_right() {
        let dir = tempfile::tempdir().unwrap();
        let file = File::create(dir.path().join(BALLAST)).unwrap();
        file.set_len(4 << 20).unwrap();
        for wanted in [4 << 20, 1 << 20] {
            let space = Space { total: wanted * SHARE, free: wanted };
            Ballast::default().restore(&Root::at(dir.path()).unwrap(), space, 0).unwrap();
            let metadata = file.metadata().unwrap();
            assert!(metadata.len() == wanted && metadata.blocks() * 512 >= wanted);
        }
    }
}
