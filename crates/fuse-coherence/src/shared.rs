//! What a daemon shares with its supervisor, which acts on it when the daemon is silent or has gone.

pub mod holders;
pub mod kept;
pub mod ledger;
pub mod table;
pub mod watch;

use std::{ffi::OsString, path::PathBuf};

use baton_host::Time;
use rustix::time::{ClockId, clock_gettime};

pub const MOUNTPOINT_VARIABLE: &str = "BATON_SUPERVISED_MOUNT";
/// The argument that must make this program call `stand_sentry`. It is also that process's name, and the extension
/// of its pid file.
pub const SENTRY_COMMAND: &str = "mount-sentry";

/// How to start the supervisor: this same program, in a way that makes it call `supervise`.
#[derive(Clone, Debug)]
pub struct Supervisor {
    pub args: Vec<OsString>,
    pub env: Vec<(&'static str, OsString)>,
    /// Where to record its process id.
    pub pid_file: Option<PathBuf>,
    /// Tells this node from every other, of any cluster. Only a daemon with the same number can
    /// take the mount over.
    pub owner: u64,
    /// Keep the mount for a successor even if this daemon crashes.
    pub survives_crashes: bool,
}

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
