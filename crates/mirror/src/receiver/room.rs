//! The room on the destination's disk. Staging leaves some for the steps, which must not run out half way.

use anyhow::Result;

use crate::dir::Dir;

/// What a directory or a small file is taken to need.
pub const BLOCK: u64 = 4096;
/// Staging leaves the index and the steps a twentieth of the disk, or this much.
const RESERVE_MAX: Room = Room { bytes: 1 << 30, inodes: (1 << 30) / BLOCK };

#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub bytes: u64,
    pub inodes: u64,
}

impl Room {
    /// All that is free, and what of that staging may take.
    pub fn on(dir: &Dir) -> Result<(Self, Self)> {
        let disk = rustix::fs::fstatvfs(&dir.0)?;
        let split = |all: u64, free: u64, most: u64| match all {
            // It does not count them.
            0 => (u64::MAX, u64::MAX),
            _ => (free, free.saturating_sub((all / 20).min(most))),
        };
        let [all, free] = [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        let bytes = split(all, free, RESERVE_MAX.bytes);
        let inodes = split(disk.f_files, disk.f_ffree, RESERVE_MAX.inodes);
        Ok((Self { bytes: bytes.0, inodes: inodes.0 }, Self { bytes: bytes.1, inodes: inodes.1 }))
    }

    pub fn add_dir(&mut self) {
        (self.bytes, self.inodes) = (self.bytes + BLOCK, self.inodes + 1);
    }

    pub fn holds(self, other: Self) -> bool {
        self.bytes >= other.bytes && self.inodes >= other.inodes
    }
}

#[derive(Debug)]
pub struct Full;

impl std::fmt::Display for Full {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        to.write_str("the destination's disk is full")
    }
}

impl std::error::Error for Full {}
