//! Whole clusters of the shipped code under seeded faults, with a checker for each promise.
//!
//! A seed fixes a [`Plan`]: the cluster, the workloads and the faults. The workloads make system
//! calls on each [`Mount`] and write down what came back, while a nemesis breaks things. They judge
//! nothing. Afterwards the checkers read that history. `docs/testing.md` says how to use it.

mod cells;
mod check;
mod cluster;
mod custody;
mod history;
mod kernel;
pub mod model;
mod mount;
mod nemesis;
mod photographer;
mod plan;
mod run;
mod workload;

pub use check::Violation;
pub use cluster::{Cluster, Tuning};
pub use mount::{DISCONNECTED, Mount, name};
pub use photographer::{Picture, picture};
pub use plan::{
    ABSENCES, ATTRITIONS, BAD_SYNCS, BLACKOUTS, DISASTERS, MISHAPS, NEW_RELEASES, OPERATIONS, Plan,
    STARVATIONS, STRAINS, TURMOILS, TURNOVERS, Trouble, UPGRADES, UPHEAVALS,
};
pub use run::{Report, run};
pub use workload::Job;
