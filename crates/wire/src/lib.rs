//! The identifiers and messages that BatonFS roles exchange.
//!
//! No message is ever stored. What both a message and a disk may hold is in [`fs`], [`change`] and
//! [`map`], beside the identifiers and the tokens. Everything is encoded with postcard at some
//! [`Level`]: add variants only at the end, and declare a new field of a stored type with [`Since`].

pub mod acl;
pub mod activity;
pub mod admin;
pub mod audit;
pub mod block;
pub mod change;
mod codec;
pub mod council;
mod errno;
pub mod feed;
pub mod fs;
mod ids;
mod level;
pub mod limits;
pub mod map;
pub mod premise;
mod printable;
pub mod quota;
pub mod recent;
pub mod recovery;
pub mod restore;
pub mod rights;
pub mod room;
pub mod shard;
pub mod snapshot;
pub mod store;
pub mod times;
pub mod timing;
pub mod token;
pub mod transient;

pub use codec::{Call, Cast, DecodeError, decode, encode};
pub use errno::Errno;
pub use ids::*;
pub use level::{Level, OtherFormat, Since, Unserved};
pub use printable::printable;

/// Peers with different versions refuse each other when they connect. It stands for the handshake and
/// the framing. What a frame holds goes by its [`Level`].
pub const WIRE_VERSION: u32 = 7;
