//! *Lasting* absences: negative dentries whose lifetime is far longer than the window.
//!
//! None is given any more, since one kept lock could bar their directory for a minute. But a crashed daemon of 0.3.0
//! may have left some, and **their directory is barred until the kernel has dropped them.** See journal/lasting-absences.md.

use std::{rc::Rc, time::Duration};

use baton_fuse_proto::request::Node;
use baton_host::Map;
use baton_wire::fs::Name;

use super::{invalidation::Batch, names::Lease};
use crate::{AFTERLIFE, Caches, TIDY_EVERY, node_id::nodes::Place};

/// It also bounds the bar on a directory whose lock some program never lets go.
const LIFETIME: Duration = Duration::from_secs(60);
/// We count it in sweeps, which never run ahead of the kernel's clock. Ours does, in a suspend.
pub const SWEEPS: u8 =
    ((LIFETIME.as_secs() + AFTERLIFE.as_secs()) / TIDY_EVERY.as_secs() + 1) as u8;

impl Caches {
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
