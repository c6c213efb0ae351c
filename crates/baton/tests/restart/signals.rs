//! A signal is never lost.

use crate::{
    SOON,
    common::{signals::has_ended, within},
    failures::fake_release,
    farm::Farm,
};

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
    let farm = Farm::up();
    let line = format!("[[ $* != *could-succeed* ]] || kill -TERM {}", farm.pid(0));
    let next = fake_release(&farm, "next", &line);
    farm.run(&format!("timeout 5 baton dev reload . 0 --binary {next} || true"));
    await_clean_stop(&farm);
}

#[test]
fn the_supervisor_is_not_left_with_signals_blocked() {
    let farm = Farm::up();
    farm.run("baton dev reload . 0");
    let takes_stops = |status: String| {
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() & 1 << (libc::SIGTERM - 1) == 0
    };
    let supervisor = "cat /proc/$(cat pid/supervisor-0.pid)/status";
    within(SOON, || takes_stops(farm.run(supervisor)).then_some(()));
}
