//! The FUSE protocol: its layouts, and requests and replies as plain values. It makes no system call.

#![forbid(unsafe_code)]

pub mod abi;
pub mod convert;
pub mod request;
