//! Every fault scenario of `baton check`, on real mounts and under load.
//!
//! `docs/checker.md` says which promise each one aims at. A failure prints its seed and its evidence,
//! and leaves its logs and histories behind.
//!
//! `scripts/test` gives each trial eight cores. Fewer would test the machine, not the file system, so
//! with a plain `cargo test`, name one trial or limit `--test-threads`.

use std::{collections::BTreeSet, process::Command};

const ONLY_X12: &str = "nothing went wrong but interrupted appends";

fn trial(scenario: &str, options: &[&str]) {
    for seed in baton_testkit::seeds(scenario) {
        let dir = std::env::temp_dir().join(format!("baton-{scenario}-{}", std::process::id()));
        let mut baton = Command::new(env!("CARGO_BIN_EXE_baton"));
        baton.args(["check", "run", scenario]).arg(dir).arg(format!("--seed={seed}"));
        let output = baton.args(options).output().unwrap();
        let [verdict, errors] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        println!("{verdict}{errors}");
        // A log that is cut short keeps only this message.
        assert!(output.status.success(), "seed {seed}: {}\n{errors}", evidence(&verdict));
    }
}

/// The first line lets `expected-failures.txt` excuse X12, and nothing else that went wrong beside it.
fn evidence(verdict: &str) -> String {
    let is_failure = |line: &str| line.starts_with("BROKEN") || line.starts_with("UNTESTED");
    let rest = verdict.lines().skip_while(|line| !is_failure(line));
    let lines = Vec::from_iter(rest.filter(|line| !line.starts_with("kept")));
    // Each breach has its kind on one line, and its calls further in.
    let breaches = lines.iter().skip(1).map_while(|line| line.strip_prefix("    "));
    let kinds = BTreeSet::from_iter(breaches.filter(|line| !line.starts_with(' ')));
    let is_x12 = lines.iter().filter(|line| is_failure(line)).count() == 1
        && kinds == ["an append was interrupted"].into();
    format!("{}\n{}", if is_x12 { ONLY_X12 } else { "a promise was broken" }, lines.join("\n"))
}

#[test]
fn an_interrupted_append_excuses_no_other_breach() {
    let append = "BROKEN    no call fails (1 of 9)\n    an append was interrupted\n      node 0\n";
    let is_excused = |before: &str, after: &str| {
        let end = "kept      fsck (1 checked)\nStarve [0] for 20 s\n    longest wait: 8.0 s\n";
        evidence(&format!("Starve on 5 nodes\n{before}{append}{after}{end}")).contains(ONLY_X12)
    };
    assert!(is_excused("kept      names (9 checked)\n", ""));
    assert!(!is_excused("", "    errno 5\n      node 1\n"));
    for other in ["BROKEN    saved files (1 of 9)\n    lost\n", "UNTESTED  saved files\n"] {
        assert!(!is_excused(other, "") && !is_excused("", other));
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
fn a_starved_daemon_costs_no_error() {
    trial("starve", &[]);
}

#[test]
fn a_node_that_was_declared_dead_returns() {
    trial("known-death", &[]);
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
