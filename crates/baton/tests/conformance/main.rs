//! The standard POSIX suites, on one real mount. `scripts/set-up tests` installs them.

#[path = "../common/mod.rs"]
mod common;

use std::time::Duration;

use common::Cluster;

const SETTINGS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/conformance");

/// Runs one fsx for each seed, side by side, each on its own file and spread over the mounts.
/// The odd ones leave mapped pages dirty instead of syncing them.
/// Success is noted in a file, since bash forgets a job's status once its pid has been used again.
fn fsx(cluster: &Cluster, seeds: impl Iterator<Item = u64>, operations_each: u32) {
    let seeds = seeds.map(|seed| seed.to_string()).collect::<Vec<_>>().join(" ");
    cluster.sh(&format!(
        "cp {SETTINGS}/fsx.toml 0.toml
         echo 'nomsyncafterwrite = true' | cat - 0.toml >1.toml
         for seed in {seeds}; do
           fsx -f $((seed % 2)).toml -N {operations_each} -S $seed -P . \\
             mnt/$((seed % 5))/fsx-$seed >fsx-$seed.log 2>&1 && touch fsx-$seed.passed &
         done
         wait
         for seed in {seeds}; do
           [ -e fsx-$seed.passed ] || {{ tail -n 50 fsx-$seed.log; exit 1; }}
           cmp mnt/$((seed % 5))/fsx-$seed mnt/$(((seed + 1) % 5))/fsx-$seed
         done"
    ));
}

#[test]
fn pjdfstest_passes() {
    let report = Cluster::up().sh(&format!(
        "mkdir mnt/0/suite elsewhere
         pjdfstest -c {SETTINGS}/pjdfstest.toml -p $PWD/mnt/0/suite -s $PWD/elsewhere"
    ));
    assert!(report.contains(" 0 failed"), "{report}");
}

#[test]
fn fsx_passes_a_million_operations_with_mmap() {
    let cluster = Cluster::empty_for(Duration::from_secs(40 * 60));
    cluster.dev("up", &[]);
    fsx(&cluster, (1..=50).chain(baton_testkit::seeds("fsx")), 20_000);
}
