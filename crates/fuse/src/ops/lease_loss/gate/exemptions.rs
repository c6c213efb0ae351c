//! Letting files past a gate that is shut only because some job has lost a lock.
//!
//! That job can open nothing, so a file that has had no reader since is of no concern to it. The supervisor
//! ends all exemptions as it would shut the gate, and at each new loss. One that is still being made could
//! land after that, so it is made only while no program can read the file.

use std::cell::{Cell, RefCell};

use baton_host::{Set, Signal};
use baton_wire::Ino;

use crate::ops::Filesystem;

/// The supervisor must be able to end them all within its lead.
const EXEMPTIONS_MAX: usize = 16 * 1024;

#[derive(Default)]
pub(super) struct Exemptions {
    round: Cell<u64>,
    made: RefCell<Set<Ino>>,
    under_way: RefCell<Set<Ino>>,
    ended: Signal,
}

impl Exemptions {
    fn admit(&self, round: u64, ino: Ino) -> bool {
        let mut made = self.made.borrow_mut();
        if self.round.replace(round) != round {
            made.clear();
        }
        if made.len() < EXEMPTIONS_MAX {
            made.insert(ino);
        }
        made.contains(&ino) && self.under_way.borrow_mut().insert(ino)
    }
}

impl Filesystem {
    /// Call it before answering an open for reading, whose caller has been found blameless since that `round` began.
    pub(in crate::ops) async fn exempt_from_gate(&self, ino: Ino, round: u64) {
        let Some(keeper) = &self.gatekeeper else { return };
        if self.caches.with_inode(ino, |inode| inode.readers) != Some(1)
            || !keeper.exemptions.admit(round, ino)
        {
            return;
        }
        let gate = keeper.gate.get_ref().clone();
        let outcome = self.caches.door.lend_file(ino, move |file| gate.exempt(file)).await;
        if !matches!(outcome, Some(Ok(()))) {
            tracing::debug!(%ino, ?outcome, "a file's reads will have to pass the gate");
        }
        if self.caches.watch.borrow().round_of_exemptions() != Some(round) {
            keeper.gate.get_ref().end_exemptions();
        }
        keeper.exemptions.under_way.borrow_mut().remove(&ino);
        keeper.exemptions.ended.notify();
    }

    /// Call it once a new handle has been counted, and before any program has that.
    pub(in crate::ops) async fn outwait_exemption(&self, ino: Ino) {
        if let Some(keeper) = &self.gatekeeper {
            let Exemptions { under_way, ended, .. } = &keeper.exemptions;
            ended.until(|| !under_way.borrow().contains(&ino)).await;
        }
    }
}
