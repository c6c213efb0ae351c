//! The ids by which the kernel knows inodes, and its references to them.

pub mod identity;
pub mod nodes;
pub mod pruning;
