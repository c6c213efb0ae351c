//! The runbook's recipes, taken from that file and run on real clusters.

mod backup;
#[path = "../common/mod.rs"]
mod common;
mod losses;
mod mishaps;
mod model;
mod studio;
