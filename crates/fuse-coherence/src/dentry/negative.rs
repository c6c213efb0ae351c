//! *Lasting* absences: negative dentries whose lifetime is far longer than the window.
//!
//! No listing can renew an absence, so a search path would cost a lookup for each miss in each window.
//! But a walk checks a directory's permissions before it uses a name there, and those do end inside the
//! window. So I4 and I5 hold by one rule: **once no token vouches for a lasting absence, its directory is
//! barred until the kernel has dropped it.** That is so after a recall, when the window ends, and after a
//! crash, for which the ledger has the names. See journal/lasting-absences.md.

use std::{rc::Rc, time::Duration};

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_wire::{Level, fs::Name};

use super::{invalidation::Batch, names::Lease, unrest::COOL_DOWN};
use crate::{AFTERLIFE, Caches, TIDY_EVERY, node_id::nodes::Place};

/// It also bounds the bar on a directory whose lock some program never lets go.
pub const LIFETIME: Duration = Duration::from_secs(60);
/// We count it in sweeps, which never run ahead of the kernel's clock. Ours does, in a suspend.
pub const SWEEPS: u8 =
    ((LIFETIME.as_secs() + AFTERLIFE.as_secs()) / TIDY_EVERY.as_secs() + 1) as u8;
/// Below this level, the daemon that follows a crash may be one that knows nothing of them.
const LEVEL: Level = Level(7);

impl Caches {
    /// Whether an absence that a token vouches for is to last. If so, the ledger now has it.
    pub(crate) fn make_lasting(&self, place @ (dir, _): (Node, &Name)) -> bool {
        let changed = self.with_inode(self.ino_of(dir), |inode| inode.told().ctime.secs);
        let is_quiet = |at: i64| self.host.wall_clock().secs.abs_diff(at) >= COOL_DOWN.as_secs();
        // The name may come to be a directory's, which must not be dropped.
        self.features.expire_names
            && self.host.level().get() >= LEVEL
            && changed.is_some_and(is_quiet)
            // Such a caller would be barred even while it had the lock that the eviction needs.
            && !self.in_hand.borrow().has_seen_hidden_change
            && self.enter_absence(place)
    }

    fn enter_absence(&self, place: (Node, &Name)) -> bool {
        let mut watch = self.watch.borrow_mut();
        watch.with_ledger(|ledger, pages| ledger.absences.add(&pages.absences, place, SWEEPS))
    }

    /// Takes back those that a crashed daemon may have left.
    pub fn evict_absences(self: &Rc<Self>, places: Vec<Place>) {
        let mut batches = Map::<Node, Batch>::default();
        for (dir, name) in places {
            // For the next crash. They have fitted into a ledger before, in this order.
            self.enter_absence((dir, &name));
            batches
                .entry(dir)
                .or_default()
                .push((name, Lease { sweeps_left: SWEEPS, ..Lease::default() }));
        }
        batches.into_iter().for_each(|(dir, batch)| self.evict(dir, batch));
    }
}
