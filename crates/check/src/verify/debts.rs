//! The one error that a healthy node may give: it owes the next `fsync` of a file an `EIO` for writes that a fault
//! may have cost it. No time limits that, and no `close` uses it up. See "Files" in `docs/semantics.md`.

use std::collections::BTreeSet;

use crate::clock::{SECOND, Time};
use crate::episode::{Episode, Fault};
use crate::history::{Call, History};
use crate::op::{File, Log, Op, Style};

/// After a crash, only writes that had been saved for this long are known to be safe.
const DOUBT: Time = 2 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Log(Log),
    File(File),
}

/// What the call writes or saves, and whether it ends with `fsync`, `fdatasync` or `msync`.
/// Other files are either never synced or new.
fn effect(op: &Op) -> Option<(Target, bool)> {
    match *op {
        Op::Append { log, syncs, .. } => Some((Target::Log(log), syncs)),
        Op::Seal { file, syncs, .. } => Some((Target::File(file), syncs)),
        Op::Write { file, .. } => Some((Target::File(file), file.style() == Style::Mapped)),
        _ => None,
    }
}

pub struct Debts<'a> {
    history: &'a History,
    /// The episode, node and file of each that has been reported.
    paid: BTreeSet<(usize, u32, Target)>,
}

impl<'a> Debts<'a> {
    pub fn of(history: &'a History) -> Self {
        Self { history, paid: BTreeSet::new() }
    }

    /// Call it for each failure that has no other excuse. One error pays for all earlier faults.
    pub fn are_paid_by(&mut self, call: &Call) -> bool {
        let (Some((target, true)), Some(libc::EIO)) = (effect(&call.op), call.errno()) else {
            return false;
        };
        let before = self.paid.len();
        for (index, episode) in self.history.episodes.iter().enumerate() {
            if self.may_owe(episode, call, target) {
                self.paid.insert((index, call.node, target));
            }
        }
        self.paid.len() > before
    }

    fn may_owe(&self, episode: &Episode, call: &Call, target: Target) -> bool {
        let writes = || {
            let here = self.history.calls.iter().filter(|other| other.node == call.node);
            here.filter_map(|other| {
                let (its, syncs) = effect(&other.op)?;
                (its == target).then_some((other, syncs))
            })
        };
        // Nobody can tell whether a page that is still cached has been stored into.
        let is_mapped = matches!(target, Target::File(file) if file.style() == Style::Mapped);
        let is_in_doubt = |(write, _): (&Call, bool)| {
            write.start <= episode.let_go
                && (is_mapped || episode.from <= write.end.saturating_add(DOUBT))
        };
        let shows_no_debt = |(write, syncs): (&Call, bool)| {
            syncs
                && write.answer().is_some()
                && episode.let_go < write.start
                && write.end < call.start
        };
        episode.may_expire(call.node)
            && episode.fault != Fault::Cancel
            && episode.let_go < call.start
            && writes().any(is_in_doubt)
            && !writes().any(shows_no_debt)
    }
}
