//! Random runs. `baton-sim replay SEED` shows what happened in one that fails.

use baton_sim::{
    ABSENCES, ATTRITIONS, BAD_SYNCS, BLACKOUTS, DISASTERS, MISHAPS, NEW_RELEASES, OPERATIONS, Plan,
    STARVATIONS, STRAINS, TURMOILS, TURNOVERS, UPGRADES, UPHEAVALS, run,
};
use baton_testkit::seed;

fn pass(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        println!("seed {seed}");
        if let Some(violation) = run(&Plan::new(seed)).violations.first() {
            panic!("seed {seed} failed. {violation}");
        }
    }
}

#[test]
fn a_fixed_set_passes() {
    pass(0..24);
}

#[test]
fn some_fixed_and_some_fresh_upheavals_pass() {
    let count = UPHEAVALS.end - UPHEAVALS.start;
    let fresh = (0..4).map(|index| UPHEAVALS.start + seed(&format!("upheaval {index}")) % count);
    pass(UPHEAVALS.take(12).chain(fresh));
}

#[test]
fn some_turmoils_pass() {
    pass(TURMOILS.take(8));
}

#[test]
fn some_attritions_pass() {
    pass(ATTRITIONS.take(16));
}

#[test]
fn some_absences_pass() {
    pass(ABSENCES.take(8));
}

#[test]
fn some_fixed_and_some_fresh_bad_syncs_pass() {
    let count = BAD_SYNCS.end - BAD_SYNCS.start;
    let fresh = (0..4).map(|index| BAD_SYNCS.start + seed(&format!("bad syncs {index}")) % count);
    pass(BAD_SYNCS.take(16).chain(fresh));
}

#[test]
fn some_mishaps_pass() {
    pass(MISHAPS.take(24));
}

#[test]
fn some_blackouts_pass() {
    pass(BLACKOUTS.take(8));
}

#[test]
fn some_operations_pass() {
    pass(OPERATIONS.take(16));
}

#[test]
fn some_strains_pass() {
    pass(STRAINS.take(16));
}

#[test]
fn some_starvations_pass() {
    pass(STARVATIONS.take(12));
}

#[test]
fn some_upgrades_pass() {
    pass(UPGRADES.take(16));
}

#[test]
fn some_changes_of_release_pass() {
    pass(NEW_RELEASES.take(24));
}

#[test]
fn some_turnovers_of_transient_mounts_pass() {
    pass(TURNOVERS.take(12));
}

#[test]
fn some_fixed_and_some_fresh_disasters_pass() {
    let count = DISASTERS.end - DISASTERS.start;
    let fresh = (0..2).map(|index| DISASTERS.start + seed(&format!("disaster {index}")) % count);
    pass(DISASTERS.take(24).chain(fresh));
}

#[test]
fn fresh_seeds_pass() {
    pass((0..8).map(|index| seed(&format!("simulator {index}"))));
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines();
    let words = lines.flat_map(|line| line.split('#').next().unwrap_or("").split_whitespace());
    let seeds: Vec<u64> = words.map(|seed| seed.parse().expect("a seed")).collect();
    std::thread::scope(|scope| {
        for share in seeds.chunks(seeds.len().div_ceil(4).max(1)) {
            scope.spawn(|| pass(share.iter().copied()));
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for plan in (100..108).map(Plan::new) {
        assert_eq!(run(&plan), run(&plan), "{plan:?}");
    }
}
