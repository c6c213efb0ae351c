//! Whole clusters in the simulated world: random seeds, and races told as scripts.

mod copies;
mod costs;
mod cuts;
mod damage;
mod differential;
mod disk_changes;
mod half_alive;
mod handoffs;
mod healing;
mod late_boots;
mod leases;
mod link_counts;
mod metadata;
mod pieces;
mod pushes;
mod reads;
mod restarts;
mod rollbacks;
mod script;
mod seeds;
mod slow_links;
mod space;
mod succession;
mod tokens;
mod trust;
mod watchers;
