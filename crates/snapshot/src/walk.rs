//! Going through a tree with many requests under way.

use baton_wire::{Errno, Ino};
use futures::{StreamExt, stream::FuturesUnordered};

/// Enough to hide round trips and to share commits, and few enough not to hold up programs.
const AT_ONCE: usize = 128;

/// The way down to a directory. In a damaged tree that can lead in a circle, which Brent's method finds.
#[derive(Clone, Copy, Default)]
pub struct Descent {
    depth: u64,
    /// The last ancestor whose depth is a power of two.
    landmark: Option<Ino>,
}

impl Descent {
    pub fn enter(self, dir: Ino) -> Result<Self, Errno> {
        if self.landmark == Some(dir) {
            return Err(Errno::LOOP);
        }
        let depth = self.depth + 1;
        Ok(Self {
            depth,
            landmark: if depth.is_power_of_two() { Some(dir) } else { self.landmark },
        })
    }
}

/// What `ELOOP` means, from a diff or a restore.
pub const HAS_LOOP: &str = "the snapshot is damaged: a directory in it contains itself";

/// Visits each of these, and all that the visits give. It stops at the first error.
pub async fn walk<T>(
    mut waiting: Vec<T>,
    visit: impl AsyncFn(T) -> Result<Vec<T>, Errno>,
) -> Result<(), Errno> {
    let mut visits = FuturesUnordered::new();
    loop {
        while visits.len() < AT_ONCE
            && let Some(next) = waiting.pop()
        {
            visits.push(visit(next));
        }
        let Some(found) = visits.next().await else { return Ok(()) };
        waiting.extend(found?);
    }
}
