//! Every fault scenario of `baton check`, on real mounts and under load.
//!
//! `docs/checker.md` says which promise each one aims at. A failure prints its seed and its evidence,
//! and leaves its logs and histories behind.
//!
//! `scripts/test` gives each trial eight cores. Fewer would test the machine, not the file system, so
//! with a plain `cargo test`, name one trial or limit `--test-threads`.

use std::process::Command;

fn trial(scenario: &str, options: &[&str]) {
    for seed in baton_testkit::seeds(scenario) {
        let dir = std::env::temp_dir().join(format!("baton-{scenario}-{}", std::process::id()));
        let mut baton = Command::new(env!("CARGO_BIN_EXE_baton"));
        baton.args(["check", "run", scenario]).arg(dir).arg(format!("--seed={seed}"));
        let output = baton.args(options).output().unwrap();
        println!(
            "{}{}",
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr)
        );
        assert!(output.status.success(), "a promise was broken");
    }
}

#[test]
fn the_council_leader_is_killed() {
    trial("kill-one", &["--leader"]);
}

#[test]
fn two_of_five_nodes_are_killed() {
    trial("kill-two", &[]);
}

#[test]
fn a_node_is_silently_cut_off() {
    trial("isolate-one", &[]);
}

#[test]
fn a_minority_is_cut_off_with_the_council_leader() {
    trial("isolate-two", &["--leader"]);
}

#[test]
fn a_paused_node_serves_no_old_data() {
    trial("pause", &[]);
}

#[test]
fn a_stalled_holder_of_20000_files_is_fenced() {
    trial("stalled-holder", &[]);
}

#[test]
fn a_pause_of_five_seconds_costs_no_error() {
    trial("blinking-holder", &[]);
}

#[test]
fn two_nodes_return_with_empty_disks() {
    trial("wipe", &[]);
}

#[test]
fn two_nodes_return_with_older_disks() {
    trial("roll-back", &[]);
}

#[test]
fn a_majority_and_then_every_node_is_killed() {
    trial("blackout", &[]);
}

#[test]
fn busy_cores_cost_no_lease() {
    trial("saturate", &["--seconds=15"]);
}

#[test]
fn random_faults_on_seven_nodes() {
    trial("random", &["--nodes=7", "--seconds=40"]);
}

#[test]
fn a_second_fault_strikes_during_the_first() {
    trial("overlap", &["--leader", "--seconds=40"]);
}

#[test]
fn four_of_five_disks_are_lost_two_at_a_time() {
    trial("wipe-twice", &[]);
}

#[test]
fn links_that_work_in_one_direction_only() {
    trial("one-way", &["--leader"]);
}

#[test]
fn a_cut_between_two_nodes_costs_no_error() {
    trial("cut-link", &["--leader"]);
}

#[test]
fn a_split_with_one_bridge_costs_no_lease() {
    trial("split", &["--leader"]);
}

#[test]
fn a_flapping_link_costs_no_error() {
    trial("flap", &[]);
}

#[test]
fn power_cuts_lose_nothing_that_was_saved() {
    trial("power-cut", &[]);
}

#[test]
fn a_stalling_disk_costs_no_error() {
    trial("slow-disk", &["--leader"]);
}

#[test]
fn a_disk_hangs_and_another_node_is_killed() {
    trial("hung-disk", &["--leader"]);
}

#[test]
fn a_disk_that_another_program_fills_costs_no_error() {
    trial("full-disk", &["--leader"]);
}

#[test]
fn a_daemon_that_keeps_crashing_costs_the_others_no_error() {
    trial("crash-loop", &["--leader", "--seconds=20"]);
}

#[test]
fn a_failed_sync_and_a_corrupt_log_are_reported_and_cost_no_answer() {
    trial("bad-disks", &[]);
}

#[test]
fn two_disks_that_have_lost_writes_heal_and_cost_no_answer() {
    trial("lost-writes", &["--seconds=5"]);
}

#[test]
fn nodes_that_restart_after_a_failed_sync_keep_nothing_only_in_memory() {
    trial("failed-syncs", &[]);
}

#[test]
fn nodes_join_and_leave_under_load() {
    trial("resize", &[]);
}

#[test]
fn a_rolling_restart_costs_no_error() {
    trial("upgrade", &["--leader", "--seconds=25"]);
}

#[test]
fn links_cut_at_random_cost_no_answer() {
    trial("tangle", &["--seconds=25"]);
}

#[test]
fn killed_programs_leave_nothing_locked() {
    trial("cancel", &["--seconds=15"]);
}

#[test]
fn an_operator_works_beside_failures_and_takes_status_at_its_word() {
    trial("operate", &[]);
}
