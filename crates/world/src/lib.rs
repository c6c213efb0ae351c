//! A seeded simulation of machines, their clocks and disks, and the network between them.
//!
//! A [`World`] implements [`baton_host::Platform`] for any number of nodes on one thread. Time is
//! virtual and every choice comes from the seed, so a run replays exactly.
//!
//! ```
//! use std::time::Duration;
//! use baton_wire::{NodeId, Role};
//!
//! let world = baton_world::World::new(7);
//! let host = world.host(NodeId(0), Role::Store);
//! let nap = world.run_on(&host, host.sleep(Duration::from_secs(60)));
//! world.run_for(Duration::from_secs(1));
//! world.kill(NodeId(0));
//! assert_eq!(world.block_on(nap), None);
//! ```
//!
//! Set `BATON_LOG` (to `debug`, say) to see logs stamped with virtual time and node.

mod clock;
mod disk;
mod executor;
mod faults;
mod log;
mod net;
mod process;
mod rng;
mod world;

pub use clock::DRIFT_MAX_PPM;
pub use disk::{DiskFaults, Snapshot};
pub use log::show_logs;
pub use net::{Envelope, Verdict, Weather};
pub use rng::Rng;
pub use world::{Counters, World};
