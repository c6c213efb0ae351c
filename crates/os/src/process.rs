//! What a node asks of the kernel for itself. It runs without either, only less well.

use rustix::process::{Resource, Rlimit, getrlimit, setpriority_process, setrlimit};

/// About nine times the share of a renderer's thread. A node needs little CPU, but needs it soon.
const NICENESS: i32 = -10;
const COUNCIL_NICENESS: i32 = -20;

/// Lets the calling thread, and those that it starts, run ahead of ordinary programs, so that
/// saturated cores never cost a lease.
pub fn raise_priority() {
    if let Err(error) = setpriority_process(None, NICENESS) {
        tracing::info!(%error, "running at normal priority; CAP_SYS_NICE would raise it");
    }
}

/// Puts the calling thread ahead of the node's other roles too. The council's leader serves the
/// whole cluster from one thread, and an election costs everyone.
pub fn raise_council_priority() {
    // If this is refused, so was the node's own request, which has said so.
    let _ = setpriority_process(None, COUNCIL_NICENESS);
}

/// A large cluster needs more connections than the usual soft limit of 1,024 files allows.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::info!(%error, "cannot raise the limit on open files");
    }
}
