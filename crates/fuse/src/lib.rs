//! The adapter between the Linux kernel and a BatonFS client.
//!
//! It rests on three crates. [`baton_fuse_proto`] is the protocol, and [`baton_fuse_sys`] the system calls;
//! neither knows of tokens. [`baton_fuse_coherence`] knows what the kernel has cached, and takes it back when
//! a token is recalled.
//!
//! - `ops` turns each request into calls on the client.
//! - `link` is the way back: the client's recalls and refreshes.
//! - `barrier` makes `syncfs` wait for the client's buffers.
//! - `session` reads requests, on the mount role's own thread.
//! - `follow` moves that thread to a busy caller's CPU.
//! - `life` is how that begins and ends, and `handover` what one daemon leaves to the next.
//! - `crash` makes up for a handover that was never written.
//! - `dead_mounts` deals with the programs that still use a mount which no daemon has taken over.
//! - `debts` tells the next mount which files have lost writes with this one.
//! - `snapshots` is a second, read-only mount, which needs no coherence.
//! - `export` is the mount that an NFS gateway has in place of all that.
//! - `probes` tries what all that needs of the kernel.
//! - `supervisor` is a second process, which shuts the gate and drops mapped pages when this one goes
//!   silent, and keeps the mount between two daemons.
//!
//! `docs/semantics.md` says what programs may rely on.

mod barrier;
mod crash;
mod dead_mounts;
mod deadline;
mod debts;
mod descent;
mod export;
mod follow;
mod handover;
mod life;
mod link;
mod looks;
mod ops;
mod probes;
mod session;
mod snapshots;
mod supervisor;

pub use barrier::holder::{HOLDER_COMMAND, hold_barriers};
pub use baton_fuse_coherence::shared::{SENTRY_COMMAND, Supervisor, kept::Kept};
pub use baton_fuse_sys::{
    mount::{abort, unmount, unmount_snapshots},
    power::{BRAKE_COMMAND, delay_suspends},
    remains::abort_remains,
    restrictions::Restrictions,
    seal::{seal, unseal},
    sleeve::SLEEVE_EXTENSION,
};
pub use deadline::ask_for_time;
pub use export::{Export, KEEPER_COMMAND, keep_export};
pub use handover::format as handover_format;
pub use life::{Options, Order, serve, vet_mount};
pub use ops::{ORIGIN, WARMING, WARMING_LASTS, stores_xattr};
pub use probes::{Outcome, Probe, probe_kernel};
pub use snapshots::SnapshotMount;
pub use supervisor::{is_kept, stand_sentry, supervise};
