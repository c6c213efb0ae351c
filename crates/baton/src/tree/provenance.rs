//! Which file a copy was last found equal to, so that a later import need read neither.
//!
//! Names, sizes and mtimes cannot tell: a renamed directory puts other files under old names, and a
//! program can set an mtime back. So a copy keeps a hash of its original's inode number and ctime
//! in [`ORIGIN`], an extended attribute that mounts do not list.

use std::{
    collections::HashMap,
    io,
    os::unix::fs::MetadataExt,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use baton_fuse::ORIGIN;
use rustix::{
    fs::{XattrFlags, getxattr, setxattr},
    io::Errno,
};
use xxhash_rust::xxh3::xxh3_64;

use super::held::Held;

/// A file up to this size takes about as long to look at as to read.
const ALWAYS_READ: u64 = 64 * 1024;
/// Twice the longest tick of the clock that Linux dates changes by.
const TICK: Duration = Duration::from_millis(20);

fn mark(Held { metadata, .. }: &Held) -> Option<[u8; 8]> {
    let words = [metadata.ino().cast_signed(), metadata.ctime(), metadata.ctime_nsec()];
    let hash = xxh3_64(words.map(i64::to_le_bytes).as_flattened());
    (metadata.is_file() && metadata.len() > ALWAYS_READ).then_some(hash.to_le_bytes())
}

/// For a copy that has been compared since the original was looked at.
pub fn record(original: &Held, copy: &Held) -> io::Result<()> {
    let Some(mark) = mark(original) else { return Ok(()) };
    match setxattr(copy.path(), ORIGIN, &mark, XattrFlags::empty()) {
        // The upgrade is not finished, there is no room, or the copy is another user's. It will be read again.
        Err(Errno::OPNOTSUPP | Errno::NOSPC | Errno::PERM) => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Whether a copy with the right attributes must be read all the same.
pub fn is_in_doubt(original: &Held, copy: &Held) -> bool {
    let mut found = [0; 8];
    mark(original).is_none_or(|wanted| {
        getxattr(copy.path(), ORIGIN, &mut found[..]) != Ok(wanted.len()) || found != wanted
    })
}

/// What the ctimes that have been seen prove of the sources' clocks, which need not agree with ours.
pub struct Clocks {
    began: Instant,
    /// For each device, the least that its clock can have shown then, in milliseconds.
    earliest: Mutex<HashMap<u64, i128>>,
}

impl Default for Clocks {
    fn default() -> Self {
        Self { began: Instant::now(), earliest: Mutex::default() }
    }
}

impl Clocks {
    /// Gives the least time that has passed since it changed.
    pub fn see(&self, Held { metadata, .. }: &Held) -> Duration {
        let ctime =
            i128::from(metadata.ctime()) * 1000 + i128::from(metadata.ctime_nsec()) / 1_000_000;
        let proved = ctime - self.began.elapsed().as_millis().cast_signed();
        let mut all = self.earliest.lock().expect("nothing here panics");
        let earliest = all.entry(metadata.dev()).or_insert(proved);
        *earliest = proved.max(*earliest);
        Duration::from_millis((*earliest - proved).try_into().unwrap_or(u64::MAX))
    }

    /// Call it before reading the original. A second change within one tick leaves the ctime as it is.
    pub fn await_next_tick(&self, original: &Held) {
        // Lustre keeps whole seconds.
        let tick = TICK + Duration::from_secs((original.metadata.ctime_nsec() == 0).into());
        if mark(original).is_some() {
            thread::sleep(tick.saturating_sub(self.see(original)));
        }
    }
}
