//! What each operation costs, exactly. A rise is a regression that no benchmark on a noisy machine
//! would show, and a fall is a gain to keep, so either fails until `scripts/renew-costs` has been run.

mod meter;
mod operations;
mod table;

use std::{cmp::Reverse, env, fs};

use baton_sim::Cluster;

use crate::{meter::Meter, table::Table};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/costs/costs.txt");
const RENEW: &str = "BATON_RENEW_COSTS";
const MOUNTS: [usize; 2] = [8, 64];
/// Any change to the code gives each seed another run. The median of a few hardly ever moves by that.
const SEEDS: usize = 5;
const CANDIDATES: u64 = 16;

/// In about half of all runs the terms leap as the cluster starts, and then take more bytes. These are such runs.
fn seeds(first: u64) -> Vec<u64> {
    let term = |seed: &u64| {
        let cluster = Cluster::new(*seed, meter::STORAGE_NODES);
        let map = cluster.world.block_on(cluster.map());
        cluster.world.shutdown();
        Reverse(map.shards.values().map(|info| info.term).min())
    };
    let mut seeds = Vec::from_iter(first..first + CANDIDATES);
    seeds.sort_by_cached_key(term);
    seeds[..SEEDS].into()
}

fn measure(mounts: usize, seed: u64) -> Table {
    let meter = Meter::new(seed, mounts);
    meter.cluster.world.block_on(operations::measure_all(&meter)).unwrap();
    meter.finish()
}

/// The table that is checked in, and the one that the seeds from this one on give.
fn recorded_and_measured(first_seed: u64) -> (Table, Table) {
    let seeds = seeds(first_seed);
    let median =
        |mounts| Table::median(&Vec::from_iter(seeds.iter().map(|it| measure(mounts, *it))));
    let mut measured = Table(MOUNTS.into_iter().flat_map(|mounts| median(mounts).0).collect());
    let recorded = Table::parse(&fs::read_to_string(PATH).unwrap_or_default());
    measured.keep_close_figures_of(&recorded);
    (recorded, measured)
}

#[test]
fn every_operation_costs_what_the_table_says() {
    let (recorded, measured) = recorded_and_measured(0);
    let differences = recorded.differences(&measured);
    if env::var_os(RENEW).is_some() {
        print!("{differences}");
        return fs::write(PATH, measured.to_string()).unwrap();
    }
    assert!(
        differences.is_empty(),
        "costs have changed; if that is meant, run scripts/renew-costs\n{differences}"
    );
}

#[test]
#[ignore = "it takes minutes; run it after adding a row (journal/decisions/testing/a-table-of-costs.md)"]
fn other_seeds_give_the_same_table() {
    let differences = (1..=6).map(|round| {
        let (recorded, measured) = recorded_and_measured(round * CANDIDATES);
        recorded.differences(&measured)
    });
    let differences = Vec::from_iter(differences.filter(|it| !it.is_empty()));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
