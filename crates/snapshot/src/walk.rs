//! Going through a tree with many requests under way.

use baton_wire::Errno;
use futures::{StreamExt, stream::FuturesUnordered};

/// Enough to hide round trips and to share commits, and few enough not to hold up programs.
const AT_ONCE: usize = 128;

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
