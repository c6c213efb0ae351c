//! Making the kernel follow directories that other nodes move.

pub mod exchanges;
pub mod notices;
pub mod parents;
pub mod places;
pub mod workplaces;
