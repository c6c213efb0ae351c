//! A lock has one holder, a holder that has lost it changes nothing, and what is dropped is reported.

#[path = "../common/mod.rs"]
mod common;
#[path = "../restart/farm.rs"]
mod farm;
mod handles;
mod holders;
mod mount_point;
mod older;
mod releases;
mod rig;
mod unlocks;
mod write_back;

/// Far longer than anything here takes, even on a busy machine.
const SOON: std::time::Duration = std::time::Duration::from_secs(60);
