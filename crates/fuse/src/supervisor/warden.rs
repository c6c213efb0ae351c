//! Holding calls back. Only the supervisor opens the gate: a daemon could be stopped between
//! its look at the clock and that call.

use std::{io, os::fd::BorrowedFd, sync::atomic::Ordering::SeqCst};

use baton_fuse_coherence::shared::{
    holders::Holders,
    kept::{DOOR, GATE, Kept},
    now,
    table::{Shared, Table},
};
use baton_fuse_sys::gate::Gate;
use baton_host::Time;
use baton_wire::timing::PATIENCE;

use super::appenders::Appenders;

#[derive(Default)]
pub struct Warden {
    pub kept: Kept,
    gate: Option<Gate>,
    /// `None` if another supervisor may have been the last to move it.
    is_open: Option<bool>,
    /// The loss of locks after which files may be exempted, or 0. `None` as above.
    exempts_after: Option<u64>,
    appenders: Appenders,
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

    pub fn is_open(&self) -> bool {
        self.is_open == Some(true)
    }

    pub fn is_shut(&self) -> bool {
        self.is_open == Some(false)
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

    /// Ends the exemptions, unless they were all made after this loss of locks. With 0 none may follow.
    pub fn allow_exemptions(&mut self, table: &Table, loss: u64) {
        if self.exempts_after.replace(loss) != Some(loss) {
            table.round_of_exemptions.store(0, SeqCst);
            self.gate.iter().for_each(Gate::end_exemptions);
            table.round_of_exemptions.store(if loss == 0 { 0 } else { now().0 }, SeqCst);
        }
    }

    /// Call it once the daemon has gone.
    pub fn fail_its_waiters(&self, table: &Table) {
        if table.has_waiters_in_hand.load(SeqCst) != 0 {
            self.gate.iter().for_each(Gate::fail_taken);
            table.has_waiters_in_hand.store(0, SeqCst);
        }
    }

    pub fn hold_appends(&mut self, table: &'static Table, until: Option<Time>) {
        if let Some(door) = self.kept.get(DOOR) {
            self.appenders.hold(door, table, until);
            until.inspect(|until| self.appenders.await_holders(table, *until));
        }
    }

    /// Call it once the daemon has gone. It tells the next which files have been held in time.
    pub fn hold_appends_for_successor(
        &mut self,
        shared: &'static Shared,
        was_gate_clear: bool,
    ) -> io::Result<()> {
        let table = shared.table();
        self.hold_appends(table, None);
        self.appenders.await_holders(table, Time(table.heard_until.load(SeqCst)));
        Holders::write(&shared.file, table.timely_holders(), was_gate_clear)
    }

    /// The mount has been passed on.
    pub fn retire(self) {
        drop((self.kept, self.gate));
        self.appenders.outwait(PATIENCE);
    }

    fn gate_and_door(&self) -> Option<(&Gate, BorrowedFd<'_>)> {
        self.gate.as_ref().zip(self.kept.get(DOOR))
    }
}
