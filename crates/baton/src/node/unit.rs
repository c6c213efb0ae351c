//! Whether systemd still wants the node.
//!
//! It signals only a service's main process. So a stop that comes between two daemons reaches nobody, and
//! the stand-in that follows has to ask.

use std::{env, ffi::OsStr, process::Command, time::Duration};

use baton_host::Host;
use futures::future::pending;

/// The unit sets it to its own name.
const VARIABLE: &str = "BATON_UNIT";
const ASK_EVERY: Duration = Duration::from_secs(1);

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

fn describe(unit: &OsStr) -> Option<String> {
    let arguments = ["show", "--property=ActiveState,Job", "--"];
    String::from_utf8(Command::new("systemctl").args(arguments).arg(unit).output().ok()?.stdout)
        .ok()
}
