//! Seeing a mount's gate from outside.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use baton_wire::timing::{DRIFT_MARGIN, WINDOW};

use super::Cluster;

/// Whether this daemon has a gate, and it is open. Its mark then ignores its own event.
pub fn is_open(daemon: u32) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{daemon}/fdinfo")).into_iter().flatten();
    descriptors.flatten().any(|descriptor| {
        let info = fs::read_to_string(descriptor.path()).unwrap_or_default();
        info.lines().any(|it| it.starts_with("fanotify sdev:") && !it.ends_with("ignored_mask:0"))
    })
}

/// Waits until a node that has been stopped or cut off is out of touch. It does not panic, which would
/// leave the node so.
pub fn await_lapse(cluster: &Cluster, node: usize) {
    thread::sleep(WINDOW + DRIFT_MARGIN);
    let give_up = Instant::now() + Duration::from_secs(3);
    while is_open(cluster.pid(node)) && Instant::now() < give_up {
        thread::sleep(Duration::from_millis(5));
    }
}
