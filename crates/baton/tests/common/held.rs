//! Holding a supervisor or a sentry as a debugger would, since they wake from a mere stop.

use std::{fs, time::Duration};

use super::{Cluster, within};

const SOON: Duration = Duration::from_secs(30);

/// The process runs on when this is dropped, which must be on the thread that made it.
pub struct Held(libc::pid_t);

impl Held {
    pub fn supervisor(cluster: &Cluster, node: usize) -> Self {
        Self::new(cluster, &format!("pid/supervisor-{node}.pid"))
    }

    pub fn sentry(cluster: &Cluster, node: usize) -> Self {
        Self::new(cluster, &format!("pid/supervisor-{node}.mount-sentry"))
    }

    fn new(cluster: &Cluster, pid_file: &str) -> Self {
        let path = cluster.dir().join(pid_file);
        let pid = within(SOON, || fs::read_to_string(&path).ok()?.trim().parse().ok());
        trace(libc::PTRACE_SEIZE, pid);
        trace(libc::PTRACE_INTERRUPT, pid);
        Self(pid)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        trace(libc::PTRACE_DETACH, self.0);
    }
}

fn trace(request: libc::c_uint, pid: libc::pid_t) {
    // SAFETY: these requests touch no memory. A detach needs the stop to have been reached.
    within(SOON, || (unsafe { libc::ptrace(request, pid, 0, 0) } == 0).then_some(()));
}
