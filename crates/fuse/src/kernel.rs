//! The `/dev/fuse` protocol: mounting, requests, replies and notifications.

pub mod abi;
pub mod aside;
pub mod borrow;
pub mod bpf;
pub mod buffer;
pub mod call;
pub mod caller;
pub mod connection;
pub mod convert;
pub mod device;
pub mod forks;
pub mod gate;
pub mod guard;
pub mod init;
pub mod mount;
pub mod pool;
pub mod processes;
pub mod reckoning;
pub mod remains;
pub mod request;
pub mod restrictions;
pub mod seal;
pub mod shelf;
pub mod sleeve;
pub mod stack;
pub mod witness;
