//! Typed calls between roles, and finding the council.

mod council;
mod endpoint;
mod lateness;
mod leader;
mod map;
mod ration;
pub mod relay;
pub mod seeds;
mod slow;
mod traffic;
mod turns;

pub use council::{CouncilLink, Seed};
pub use endpoint::{CallError, Rpc};
pub use map::{MapWatch, introduce};
pub use ration::Ration;
pub use slow::SlowWaits;
pub use traffic::{EXCUSE_MAX, Traffic};
pub use turns::Rank;
