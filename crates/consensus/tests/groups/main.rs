//! Whole groups in the simulator.

mod catching_up;
mod chaos;
mod cluster;
mod disks;
mod leaders;
mod ledger;
mod members;
mod rollbacks;
mod room;
mod syncs;
