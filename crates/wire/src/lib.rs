//! The identifiers and messages that BatonFS roles exchange.
//!
//! Everything is encoded with postcard, which has no field numbers. Once a format is released, add
//! enum variants only at the end, and raise [`WIRE_VERSION`] for any other change.

pub mod activity;
pub mod admin;
pub mod audit;
pub mod block;
mod codec;
pub mod council;
mod errno;
pub mod fs;
mod ids;
pub mod map;
pub mod shard;
pub mod store;
pub mod times;
pub mod timing;
pub mod token;

pub use codec::{Call, Cast, DecodeError, decode, encode};
pub use errno::Errno;
pub use ids::*;

/// Peers with different versions refuse each other when they connect.
pub const WIRE_VERSION: u32 = 7;
