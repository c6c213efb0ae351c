//! The names that the kernel has cached, and how they are invalidated.

pub mod absences;
pub mod aliases;
pub mod invalidation;
pub mod names;
pub mod rename_ids;
pub mod retries;
pub mod unrest;
pub mod unseen;
pub mod victims;
