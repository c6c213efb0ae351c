//! Typed calls between roles, and finding the council.

mod council;
mod endpoint;
mod leader;
mod map;
mod ration;
pub mod relay;
pub mod seeds;
mod slow;
mod traffic;

pub use council::{CouncilLink, Seed};
pub use endpoint::{CallError, Rpc};
pub use map::{MapWatch, introduce};
pub use ration::Ration;
pub use slow::SlowWaits;
pub use traffic::{EXCUSE_MAX, Traffic};
