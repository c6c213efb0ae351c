//! What a seed stands for. Each run draws only some of the workloads and faults, because a bug
//! that needs three things to meet is easily drowned out by all the others.

use std::{ops::Range, time::Duration};

use baton_world::Rng;

use crate::{cluster::Tuning, workload::Job};

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub storage_nodes: u32,
    pub workstations: u32,
    /// Each job, and how many programs run it.
    pub jobs: Vec<(Job, u64)>,
    /// How many more programs only watch each job. They look often, and mostly hit their caches.
    pub watchers: u64,
    /// The longest that a program idles between operations.
    pub idle: Duration,
    pub trouble: Trouble,
    pub tuning: Tuning,
    /// An operator takes, reads and deletes snapshots throughout.
    pub has_snapshots: bool,
    /// The storage nodes are dealt out to this many.
    pub racks: u32,
    /// What each step of a leader's work takes. With any, some of it is deferred, and so runs in another order.
    pub step_cost: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// No faults, so no errors and no long waits.
    Calm,
    /// One or two nodes fail. The others must carry on within the promised times.
    Failures,
    /// A bad link, a slow disk, a short pause or a wrong clock. No session may expire.
    Nuisance,
    /// Nodes join, drain and die for long enough to be rebuilt. Survivors must get no errors.
    Churn,
    /// Any faults, overlapping. Calls may fail, but no answer may be wrong.
    Chaos,
    /// The same, but only changes of members, lost and old disks, and blackouts.
    Upheaval,
    /// An upheaval, with a few of the faults of chaos on top.
    Turmoil,
    /// Daemons are replaced under open files: with no error at all, or else among other faults.
    Upgrade,
    /// Nodes boot late after a blackout, or on old, empty or foreign disks. Nothing may be lost.
    Mishap,
    /// Stores lose or cannot read chunks while others are away or lost. Nothing may be lost.
    Attrition,
    /// Holders stay away until they have been replaced, while other copies rot. Nothing may be lost.
    Absence,
    /// An operator's commands among failures, with `status` taken at its word. Nothing may be lost.
    Operation,
    /// Syncs fail and nodes restart, or syncs lose writes in silence. Nothing may be lost.
    BadSyncs,
    /// A node stays away after a blackout, and another's disk may be old. Nothing may be lost.
    Blackout,
    /// Nodes go between this release and one of the next level, and the upgrade is finished or undone.
    NewRelease,
    /// Programs run on transient mounts that leave, die, or are forgotten and wake, often amid chaos.
    Turnover,
    /// Three or more disks are destroyed, and an operator recovers. What a survivor had may not be lost.
    Disaster,
    /// Racks are uneven, nodes are in maintenance, and then nodes die or disks are slow. The others must carry on.
    Strain,
    /// Daemons get very little of a CPU, beside other faults.
    Starvation,
}

/// The seeds that stand for [`Trouble::Upheaval`].
pub const UPHEAVALS: Range<u64> = 1_000_000_000..2_000_000_000;
/// The seeds that stand for [`Trouble::Turmoil`].
pub const TURMOILS: Range<u64> = 2_000_000_000..3_000_000_000;
/// The seeds that stand for [`Trouble::Upgrade`].
pub const UPGRADES: Range<u64> = 3_000_000_000..4_000_000_000;
/// The seeds that stand for [`Trouble::Mishap`].
pub const MISHAPS: Range<u64> = 7_000_000_000..8_000_000_000;
/// The seeds that stand for [`Trouble::Attrition`].
pub const ATTRITIONS: Range<u64> = 8_000_000_000..9_000_000_000;
/// The seeds that stand for [`Trouble::Absence`].
pub const ABSENCES: Range<u64> = 9_000_000_000..10_000_000_000;
/// The seeds that stand for [`Trouble::Operation`].
pub const OPERATIONS: Range<u64> = 10_000_000_000..11_000_000_000;
/// The seeds that stand for [`Trouble::BadSyncs`].
pub const BAD_SYNCS: Range<u64> = 15_000_000_000..16_000_000_000;
/// The seeds that stand for [`Trouble::Blackout`].
pub const BLACKOUTS: Range<u64> = 17_000_000_000..18_000_000_000;
/// The seeds that stand for [`Trouble::NewRelease`].
pub const NEW_RELEASES: Range<u64> = 23_000_000_000..24_000_000_000;
/// The seeds that stand for [`Trouble::Turnover`].
pub const TURNOVERS: Range<u64> = 29_000_000_000..30_000_000_000;
/// The seeds that stand for [`Trouble::Disaster`].
pub const DISASTERS: Range<u64> = 31_000_000_000..32_000_000_000;
/// The seeds that stand for [`Trouble::Strain`].
pub const STRAINS: Range<u64> = 37_000_000_000..38_000_000_000;
/// The seeds that stand for [`Trouble::Starvation`].
pub const STARVATIONS: Range<u64> = 64_000_000_000..65_000_000_000;

impl Plan {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::new(!seed);
        let mut jobs = Job::ALL;
        rng.shuffle(&mut jobs);
        let count = rng.pick(&[1, 1, 2, 2, 3]);
        let trouble = match rng.below(40) {
            _ if UPHEAVALS.contains(&seed) => Trouble::Upheaval,
            _ if TURMOILS.contains(&seed) => Trouble::Turmoil,
            _ if UPGRADES.contains(&seed) => Trouble::Upgrade,
            _ if MISHAPS.contains(&seed) => Trouble::Mishap,
            _ if ATTRITIONS.contains(&seed) => Trouble::Attrition,
            _ if ABSENCES.contains(&seed) => Trouble::Absence,
            _ if OPERATIONS.contains(&seed) => Trouble::Operation,
            _ if BAD_SYNCS.contains(&seed) => Trouble::BadSyncs,
            _ if BLACKOUTS.contains(&seed) => Trouble::Blackout,
            _ if NEW_RELEASES.contains(&seed) => Trouble::NewRelease,
            _ if TURNOVERS.contains(&seed) => Trouble::Turnover,
            _ if DISASTERS.contains(&seed) => Trouble::Disaster,
            _ if STRAINS.contains(&seed) => Trouble::Strain,
            _ if STARVATIONS.contains(&seed) => Trouble::Starvation,
            0 => Trouble::Calm,
            1 => Trouble::Churn,
            2..9 => Trouble::Failures,
            9..13 => Trouble::Nuisance,
            _ => Trouble::Chaos,
        };
        let may_fail = matches!(
            trouble,
            Trouble::Chaos | Trouble::Upheaval | Trouble::Turmoil | Trouble::BadSyncs
        );
        // Only a cramped cluster makes many checkpoints and snapshots in one run.
        let cramped = if trouble == Trouble::BadSyncs { 0.8 } else { 0.5 };
        let slowness = match trouble {
            Trouble::Churn | Trouble::Absence | Trouble::Operation => 8,
            Trouble::Attrition | Trouble::BadSyncs | Trouble::Blackout | Trouble::Strain => 3,
            Trouble::Starvation => 2,
            _ => 1,
        };
        // A disaster brings its own work, since it undoes what the usual checkers rely on.
        let has_jobs = trouble != Trouble::Disaster;
        Self {
            seed,
            storage_nodes: rng.pick(match trouble {
                // Seats move only where there are nodes to spare.
                Trouble::Upheaval | Trouble::Turmoil => &[5, 6, 6, 7, 7, 8],
                Trouble::Mishap | Trouble::Operation | Trouble::Blackout => &[5, 5, 6, 8],
                Trouble::Attrition | Trouble::Absence => &[5, 6, 7, 8],
                _ => &[5, 5, 5, 5, 6, 7],
            }),
            workstations: rng.pick(&[0, 0, 1, 2]),
            jobs: jobs[..count]
                .iter()
                .filter(|_| has_jobs)
                .map(|job| (*job, rng.within(1..6)))
                .collect(),
            watchers: rng.pick(&[0, 1, 2, 3]),
            idle: Duration::from_millis(rng.within(200..900) * count as u64 * slowness),
            trouble,
            // Cramped limits make calls fail, which not every trouble allows.
            tuning: if rng.chance(cramped) && may_fail { Tuning::Cramped } else { Tuning::Shipped },
            has_snapshots: rng.chance(0.4) && has_jobs,
            racks: if trouble == Trouble::Strain { rng.pick(&[2, 3, 3, 3, 4]) } else { u32::MAX },
            step_cost: Duration::ZERO,
        }
    }
}
