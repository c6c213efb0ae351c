//! Signals for the processes of a test's own cluster.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

const STOP_WITHIN: Duration = Duration::from_secs(60);

/// After `SIGSTOP` it waits for the stop. `kill` wakes one thread, and the others go on serving calls until
/// that one has been given a core.
pub fn signal(pid: u32, signal: i32) {
    // SAFETY: it only sends a signal.
    let send = || assert_eq!(unsafe { libc::kill(pid as i32, signal) }, 0);
    let give_up = Instant::now() + STOP_WITHIN;
    send();
    while signal == libc::SIGSTOP && !is_stopped(pid) {
        assert!(Instant::now() < give_up, "process {pid} will not stop");
        // A supervisor's timer may have ended the stop unseen.
        send();
        thread::sleep(Duration::from_micros(200));
    }
}

/// Until a daemon has, `baton dev restart` would kill its supervisor too.
pub fn has_ended(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.is_empty() || status.contains("(zombie)") && status.contains("Threads:\t1\n")
}

/// Once one thread has stopped, any that is waiting in the kernel will stop before it does more.
fn is_stopped(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let states = String::from_iter(threads.filter_map(|thread| {
        let stat = fs::read_to_string(thread.ok()?.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    }));
    states.contains(['T', 't']) && !states.contains('R')
}
