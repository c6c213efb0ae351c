//! Which file a copy was last found equal to, so that a later import need read neither.
//!
//! Names, sizes and mtimes cannot tell: a renamed directory puts other files under old names, and a
//! program can set an mtime back. So the nanoseconds of a copy's atime, which no read moves, are a hash
//! of its original's inode number and ctime. An extended attribute would cost its readers a request.

use std::os::unix::fs::MetadataExt;

use rustix::fs::Timespec;
use xxhash_rust::xxh3::xxh3_64;

use super::held::Held;

/// A file up to this size takes about as long to look at as to read.
const ALWAYS_READ: u64 = 64 * 1024;

fn mark(Held { metadata, .. }: &Held) -> Option<i64> {
    let words = [metadata.ino().cast_signed(), metadata.ctime(), metadata.ctime_nsec()];
    let hash = xxh3_64(words.map(i64::to_le_bytes).as_flattened());
    (metadata.is_file() && metadata.len() > ALWAYS_READ)
        .then_some((hash % 1_000_000_000).cast_signed())
}

/// For a copy that has been compared since the original was looked at.
pub fn atime(original: &Held) -> Timespec {
    let (tv_sec, nanos) = (original.metadata.atime(), original.metadata.atime_nsec());
    Timespec { tv_sec, tv_nsec: mark(original).unwrap_or(nanos) }
}

pub fn lacks_mark(original: &Held, copy: &Held) -> bool {
    mark(original).is_some_and(|it| it != copy.metadata.atime_nsec())
}

/// Whether a copy with the right attributes must be read all the same.
pub fn is_in_doubt(original: &Held, copy: &Held) -> bool {
    let millis = |it: &Held| {
        i128::from(it.metadata.ctime()) * 1000 + i128::from(it.metadata.ctime_nsec()) / 1_000_000
    };
    // A second change within one tick leaves the ctime as it is. Lustre's tick is a second.
    let tick = if original.metadata.ctime_nsec() == 0 { 1000 } else { 10 };
    mark(original) != Some(copy.metadata.atime_nsec()) || millis(original) + tick >= millis(copy)
}
