//! Setting free a daemon that was killed while one of its threads waited for its own mount.
//!
//! That thread keeps the connection open, and the open connection keeps it waiting. If the mount
//! has been detached as well, only the dead process can say which connection that is.

use std::{fs, path::Path};

use super::mount::abort_by_number;

/// Aborts the connection that a killed daemon is stuck on. Linux names it since 6.16.
pub fn abort_remains(pid: u32) {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stuck = threads.map(|thread| thread.path()).filter(|thread| waits_for_fuse(thread));
    // While a thread is inside the mount, its number cannot have passed to another.
    if let Some(connection) = stuck.find_map(|thread| connection_of(&thread)) {
        abort_by_number(connection);
    }
}

fn waits_for_fuse(thread: &Path) -> bool {
    // Only root may read the whole stack.
    let mut places =
        ["stack", "wchan"].into_iter().flat_map(|it| fs::read_to_string(thread.join(it)));
    places.any(|place| place.contains("fuse_") || place.contains("request_wait_answer"))
}

fn connection_of(thread: &Path) -> Option<u32> {
    fs::read_dir(thread.join("fdinfo")).ok()?.flatten().find_map(|descriptor| {
        let info = fs::read_to_string(descriptor.path()).ok()?;
        info.lines().find_map(|line| line.strip_prefix("fuse_connection:"))?.trim().parse().ok()
    })
}
