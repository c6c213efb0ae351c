//! Making the kernel follow directories that other nodes move.

pub mod exchanges;
pub mod files;
pub mod notices;
pub mod parents;
pub mod places;
pub mod workplaces;
