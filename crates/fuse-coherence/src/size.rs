//! The kernel's size for each file (`i_size`), which it uses without asking and which no notification sets.

pub mod clearing;
pub mod ends;
pub mod falls;
pub mod freeze;
pub mod overshoots;
pub mod probe;
pub mod readers;
pub mod rises;
