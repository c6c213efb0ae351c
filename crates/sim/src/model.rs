//! Small in-memory models of what a file system should do.

pub mod file;
pub mod names;

use std::{fmt::Debug, hash::Hash};

pub trait Model: Clone + Eq + Hash + Debug {
    /// An operation together with what it returned.
    type Op: Debug;

    /// The state after the operation, or `None` if it could not have returned that here.
    fn step(&self, op: &Self::Op) -> Option<Self>;

    /// True if the operation changes no state in which it can happen.
    fn only_observes(op: &Self::Op) -> bool;
}
