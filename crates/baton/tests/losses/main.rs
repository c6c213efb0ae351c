//! Writes that are lost with a node's lease or its daemon, and who is told.

#[path = "../common/mod.rs"]
mod common;
#[path = "../restart/farm.rs"]
mod farm;
mod faults;
mod fsyncs;
mod programs;
mod readers;
mod stops;
mod syncfs;

/// Far longer than anything here takes, even on a busy machine.
const SOON: std::time::Duration = std::time::Duration::from_secs(60);
