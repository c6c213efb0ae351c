//! File contents that say which file, version and offset they belong to.
//!
//! A file is a row of 128-byte units. A unit's first word is its version and the rest is a pattern,
//! so a byte from the wrong place or the wrong time cannot pass for the right one.

use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::flaw::{Checked, During, Flaw};

pub const UNIT: usize = 128;
const WORD: usize = 8;
/// How many versions a machine may be behind in hearing of them.
const UNHEARD_MAX: u64 = 64;
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Scrambles two numbers into one.
pub fn mix(a: u64, b: u64) -> u64 {
    let x = (a ^ b.wrapping_mul(GOLDEN)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (x ^ (x >> 29)).wrapping_mul(GOLDEN) ^ (x >> 32)
}

/// The contents of one file, in all its versions.
#[derive(Clone, Copy)]
pub struct Content(pub u64);

impl Content {
    fn unit(self, version: u64, index: u64) -> [u8; UNIT] {
        let base = mix(mix(self.0, version), index);
        let mut unit = [0; UNIT];
        for (i, word) in (0u64..).zip(unit.chunks_exact_mut(WORD)) {
            word.copy_from_slice(&base.wrapping_add(i.wrapping_mul(GOLDEN)).to_le_bytes());
        }
        unit[..WORD].copy_from_slice(&version.to_le_bytes());
        unit
    }

    /// The version that a unit claims to be of.
    pub fn version_of(unit: &[u8]) -> u64 {
        unit.first_chunk().map_or(0, |word| u64::from_le_bytes(*word))
    }

    /// The first `len` bytes of a version.
    pub fn bytes(self, version: u64, len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(len + UNIT);
        for index in 0..len.div_ceil(UNIT) {
            bytes.extend_from_slice(&self.unit(version, index as u64));
        }
        bytes.truncate(len);
        bytes
    }

    /// Fills `block` with what version 0 holds at `offset`. Both are whole units.
    pub fn fill(self, offset: usize, block: &mut [u8]) {
        for (index, unit) in (offset / UNIT..).zip(block.chunks_exact_mut(UNIT)) {
            unit.copy_from_slice(&self.unit(0, index as u64));
        }
    }

    /// Whether `data` is what the version holds at `offset`.
    pub fn matches(self, version: u64, offset: usize, data: &[u8]) -> bool {
        let (mut index, mut skip, mut rest) = ((offset / UNIT) as u64, offset % UNIT, data);
        while !rest.is_empty() {
            let (head, tail) = rest.split_at(rest.len().min(UNIT - skip));
            if *head != self.unit(version, index)[skip..skip + head.len()] {
                return false;
            }
            (index, skip, rest) = (index + 1, 0, tail);
        }
        true
    }

    /// Checks a file that is never changed.
    pub fn check(self, path: &Path, offset: usize, data: &[u8]) -> Checked {
        self.check_one_of(path, offset, data, 0..=0)
    }

    /// Fills `data` from a file that is never changed, and checks it.
    pub fn read(self, file: &File, path: &Path, offset: usize, data: &mut [u8]) -> Checked {
        file.read_exact_at(data, offset as u64).during("read", path)?;
        self.check(path, offset, data)
    }

    /// Checks that `data` is all of one of the `allowed` versions.
    pub fn check_one_of(
        self,
        path: &Path,
        offset: usize,
        data: &[u8],
        allowed: RangeInclusive<u64>,
    ) -> Checked {
        if allowed.clone().any(|version| self.matches(version, offset, data)) {
            return Ok(());
        }
        let stale =
            (0..*allowed.start()).rev().find(|&version| self.matches(version, offset, data));
        let place = format!("{} at {offset}", path.display());
        Err(match stale {
            Some(seen) => {
                Flaw::wrong("stale data", format!("{place}: version {seen}, not {allowed:?}"))
            }
            None => Flaw::wrong("corrupt data", format!("{place}: not of versions {allowed:?}")),
        })
    }

    /// Checks a read that may overlap a rewrite in place, and so may mix the `allowed` versions.
    pub fn check_mixed(
        self,
        path: &Path,
        offset: usize,
        data: &[u8],
        allowed: RangeInclusive<u64>,
    ) -> Checked {
        if allowed.clone().any(|version| self.matches(version, offset, data)) {
            return Ok(());
        }
        (offset..)
            .step_by(WORD)
            .zip(data.chunks(WORD))
            .try_for_each(|(at, word)| self.check_one_of(path, at, word, allowed.clone()))
    }
}

/// Which versions of a file a reader may see while one writer publishes them.
#[derive(Default)]
pub struct Versions {
    begun: AtomicU64,
    published: AtomicU64,
}

impl Versions {
    /// Publishes the next version. If that fails it may be seen, but need not be.
    pub fn publish(&self, write: impl FnOnce(u64) -> Checked) -> Checked {
        let version = self.begun.fetch_add(1, SeqCst) + 1;
        write(version)?;
        self.published.store(version, SeqCst);
        Ok(())
    }

    /// Learns from the writer's machine that a version has been published. Word of later ones may
    /// still be on its way.
    pub fn hear(&self, version: u64) {
        self.begun.store(version + UNHEARD_MAX, SeqCst);
        self.published.store(version, SeqCst);
    }

    pub fn published(&self) -> u64 {
        self.published.load(SeqCst)
    }

    /// Runs a read, and says which versions it was allowed to see.
    pub fn around<T>(
        &self,
        read: impl FnOnce() -> Checked<T>,
    ) -> Checked<(T, RangeInclusive<u64>)> {
        let oldest = self.published.load(SeqCst);
        let seen = read()?;
        Ok((seen, oldest..=self.begun.load(SeqCst)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_right_bytes_pass() {
        let (content, path) = (Content(7), Path::new("f"));
        let bytes = content.bytes(3, 1000);
        assert!(content.check_one_of(path, 77, &bytes[77..901], 2..=3).is_ok());
        assert_eq!(content.check_one_of(path, 0, &bytes, 4..=5).unwrap_err().kind, "stale data");
        assert!(content.check_one_of(path, UNIT, &bytes, 3..=3).is_err());
        assert!(Content(8).check_one_of(path, 0, &bytes, 3..=3).is_err());
        assert!(content.check(path, 0, &[0; 256]).is_err());
    }

    #[test]
    fn a_rewrite_may_mix_only_the_versions_in_play() {
        let (content, path) = (Content(7), Path::new("f"));
        let mixed = [&content.bytes(3, 512)[..200], &content.bytes(4, 512)[200..]].concat();
        assert!(content.check_mixed(path, 0, &mixed, 3..=4).is_ok());
        assert!(content.check_mixed(path, 0, &mixed, 4..=5).is_err());
        assert!(content.check_one_of(path, 0, &mixed, 3..=4).is_err());
    }
}
