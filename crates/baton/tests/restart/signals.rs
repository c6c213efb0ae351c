//! A signal is never lost.

use std::fs;

use crate::{
    SOON,
    common::{signals::has_ended, within},
    failures::fake_release,
    farm::Farm,
};

/// What makes a release say nothing of blocked signals, like 0.3.0.
pub const OLDER: &str = "unset BATON_BLOCKS_SIGNALS";

fn await_clean_stop(farm: &Farm) {
    within(SOON, || has_ended(farm.pid(0)).then_some(()));
    assert!(farm.log(0).contains("stopping"));
}

/// Linux gives a signal to the thread that `kill` names, unless that blocks it.
#[test]
fn a_stop_is_obeyed_though_it_meets_a_thread_with_no_descriptors() {
    let farm = Farm::up();
    let find =
        format!("ls mnt/0/. >&2; grep -sl fuse-renewer /proc/{}/task/*/comm || true", farm.pid(0));
    let thread = within(SOON, || farm.run(&find).split('/').nth(4).map(str::to_owned));
    farm.run(&format!("kill -TERM {thread}"));
    await_clean_stop(&farm);
}

#[test]
fn a_stop_during_a_reload_is_obeyed() {
    for age in ["true", OLDER] {
        let farm = Farm::up();
        let line = format!("{age}; [[ $* != *could-succeed* ]] || kill -TERM {}", farm.pid(0));
        let next = fake_release(&farm, "next", &line);
        farm.run(&format!("timeout 5 baton dev reload . 0 --binary {next} || true"));
        await_clean_stop(&farm);
    }
}

#[test]
fn an_older_release_and_the_supervisor_are_not_left_with_signals_blocked() {
    let farm = Farm::up();
    let next = fake_release(&farm, "next", &format!("{OLDER}; cp /proc/self/status \"$0.status\""));
    farm.run(&format!("baton dev reload . 0 --binary {next}"));
    let takes_stops = |status: String| {
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() & 1 << (libc::SIGTERM - 1) == 0
    };
    assert!(takes_stops(fs::read_to_string(next + ".status").unwrap()));
    let supervisor = "cat /proc/$(cat pid/supervisor-0.pid)/status";
    within(SOON, || takes_stops(farm.run(supervisor)).then_some(()));
}
