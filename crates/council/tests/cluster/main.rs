//! Real agents and council replicas in a simulated world, with the other roles played by script.

mod chaos;
mod disks;
mod harness;
mod leases;
mod members;
mod notices;
mod restless;
mod scale;
