//! Keeps a copy of a directory, as a snapshot has it, in any POSIX directory on any machine.
//!
//! A [sender](Mirror) reads snapshots, and a [receiver](receive) at the other end of a pipe writes the copy. The
//! receiver has an index of the copy by the tree's inode numbers, so a move is a rename, and an extent that it has
//! is not sent. A pass first *stages* all that has changed, beside the copy. One transaction then updates the index
//! and writes down the steps that update the copy. Those can be repeated, so the receiver finishes them by itself.

mod dir;
mod link;
mod names;
mod pass;
mod protocol;
mod receiver;
mod record;
mod restore;
mod send;

pub use link::{Destination, Link, RECEIVE_COMMAND, Transport};
pub use names::lags;
pub use pass::{Mirror, Passed};
pub use protocol::{Faults, Source};
pub use receiver::receive;
pub use restore::{Restore, Restored};
pub use send::Progress;
