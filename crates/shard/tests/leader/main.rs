//! Real shards and a real council in a simulated world, driven by mounts that do as they are told.

mod allocations;
mod busy_directories;
mod cuts;
mod farm;
mod locks;
mod model;
mod sessions;
mod tokens;
mod transactions;
