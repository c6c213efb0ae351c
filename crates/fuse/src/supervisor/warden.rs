//! Shutting and opening the gate. Only the supervisor opens it: a daemon could be stopped between
//! its look at the clock and that call.

use std::os::fd::BorrowedFd;

use super::kept::{DOOR, GATE, Kept};
use crate::kernel::gate::Gate;

#[derive(Default)]
pub struct Warden {
    pub kept: Kept,
    gate: Option<Gate>,
    /// `None` if another supervisor may have been the last to move it.
    is_open: Option<bool>,
}

impl Warden {
    /// Takes the daemon's latest descriptors. With no door the gate must stay shut.
    pub fn keep(&mut self, kept: Kept) {
        if kept.get(DOOR).is_none() {
            self.set_open(false);
        }
        self.gate = self.gate.take().or_else(|| Gate::of(kept.get(GATE)?).ok());
        self.kept = kept;
    }

    pub fn gate(&self) -> Option<&Gate> {
        self.gate.as_ref()
    }

    pub fn set_open(&mut self, is_open: bool) {
        let Some((gate, door)) = self.gate_and_door().filter(|_| self.is_open != Some(is_open))
        else {
            return;
        };
        match if is_open { gate.open(door) } else { gate.shut(door) } {
            Ok(()) => self.is_open = Some(is_open),
            Err(error) => tracing::error!(%error, is_open, "cannot move the gate"),
        }
    }

    fn gate_and_door(&self) -> Option<(&Gate, BorrowedFd<'_>)> {
        self.gate.as_ref().zip(self.kept.get(DOOR))
    }
}
