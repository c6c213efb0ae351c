//! Whether the caches can hold the files that programs are reading from.
//!
//! The estimate of their size and the memory that is available tell beforehand. But we cannot see into the kernel's
//! cache, or know who else uses it. So guesses that readers find gone overrule both.

use std::time::Duration;

use baton_host::Time;

/// The kernel is losing guesses once more than this part of those that readers have lately opened were gone.
const LOST_MAX: f32 = 0.25;
/// How many count as lately.
const OPENS: f32 = 32.0;
/// That holds until readers have missed nothing a second time for this long.
const LOSING_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Fit {
    pub set_bytes: u64,
    pub kernel_room: u64,
    pub disk_room: u64,
    lost_part: f32,
    losing_until: Time,
}

impl Fit {
    pub fn opened_guess(&mut self) {
        self.lost_part -= self.lost_part / OPENS;
    }

    /// A reader has missed what the kernel was given.
    pub fn lost(&mut self, was_guess: bool, now: Time) {
        self.lost_part += if was_guess { 1.0 / OPENS } else { 0.0 };
        if self.lost_part > LOST_MAX || self.is_losing(now) {
            (self.lost_part, self.losing_until) = (0.0, now + LOSING_FOR);
        }
    }

    pub fn is_losing(&self, now: Time) -> bool {
        now < self.losing_until
    }

    pub fn fits_kernel(&self, now: Time) -> bool {
        self.set_bytes <= self.kernel_room && !self.is_losing(now)
    }

    pub fn fits_disk(&self) -> bool {
        (1..=self.disk_room).contains(&self.set_bytes)
    }
}
