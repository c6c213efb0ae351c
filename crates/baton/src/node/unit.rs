//! Whether systemd still wants the node, and how its sentry keeps out of the unit's fate.
//!
//! It signals only a service's main process. So a stop that comes between two daemons reaches nobody, and
//! the stand-in that follows has to ask.

use std::{env, ffi::OsStr, fs, io, path::Path, process::Command, time::Duration};

use baton_host::Host;
use futures::future::pending;

/// The unit sets it to its own name.
const VARIABLE: &str = "BATON_UNIT";
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Where version 2 is mounted: alone, or beside version 1.
const HIERARCHIES: [&str; 2] = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"];

/// Finishes once the unit has been stopped. One that has failed is not watched any more, since
/// `systemctl reset-failed` would look like a stop.
pub async fn stopped(host: Host) {
    while let Some(unit) = env::var_os(VARIABLE) {
        let state = host.blocking(move || describe(&unit)).await.unwrap_or_default();
        let has = |property| state.lines().any(|line| line == property);
        if has("ActiveState=failed") {
            break;
        }
        // A restart passes through the same state, but with a job.
        if has("ActiveState=inactive") && has("Job=") {
            return tracing::info!("the service has been stopped, so its stand-in stops too");
        }
        host.sleep(ASK_EVERY).await;
    }
    pending().await
}

/// Moves this process to a control group beside the unit's. The limits of their slice still cover it.
pub fn step_outside() -> io::Result<()> {
    let Some(unit) = env::var_os(VARIABLE) else { return Ok(()) };
    let groups = fs::read_to_string("/proc/self/cgroup")?;
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).map(Path::new);
    let Some(own) = own.filter(|it| it.ends_with(&unit)) else { return Ok(()) };
    let mut places = HIERARCHIES.iter().map(|it| Path::new(it).join(own));
    let own = places.find(|it| it.exists()).ok_or(io::ErrorKind::NotFound)?;
    let beside = own.with_extension(baton_fuse::SENTRY_COMMAND);
    fs::create_dir_all(&beside)?;
    fs::write(beside.join("cgroup.procs"), "0")
}

fn describe(unit: &OsStr) -> Option<String> {
    let arguments = ["show", "--property=ActiveState,Job", "--"];
    String::from_utf8(Command::new("systemctl").args(arguments).arg(unit).output().ok()?.stdout)
        .ok()
}
