//! What a local user, or an administrator's slip, must not be able to do. These need root.

mod addresses;
#[path = "../common/mod.rs"]
mod common;
mod covers;
mod departures;
mod enquiries;
mod enrolment;
mod feed;
mod import;
mod import_foreign;
mod limits;
mod mounting;
mod owners;
mod permissions;
mod readers;
mod reloads;
mod restores;
mod undo;
mod web;

/// What every script here begins with.
const TOOLS: &str = r#"
    user=4321
    as_user() { setpriv --reuid $user --regid $user --clear-groups "$@"; }
    await() { for _ in $(seq 900); do "$@" 2>/dev/null && return; sleep 0.1; done; "$@"; }
    fails() {
        if "${@:2}" 2>complaint; then echo "succeeded: ${*:2}"; return 1; fi
        grep -e "$1" complaint || { cat complaint; return 1; }
    }
"#;

#[track_caller]
fn run(cluster: &common::Cluster, script: &str) {
    cluster.sh(&format!("{TOOLS}set -x\n{script}"));
}
