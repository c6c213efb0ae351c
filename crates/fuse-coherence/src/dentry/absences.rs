//! Absences that last until they are evicted.
//!
//! No listing can renew a negative dentry, so a search path would cost a lookup for each miss in each window. But a
//! walk checks a directory's permissions before it uses a name there, and those do end inside the window. So I4 and I5
//! hold by one rule: **once no token vouches for a lasting absence, its directory is barred until the kernel has dropped it.**
//!
//! An eviction takes the directory's lock, which a program can keep for ever. The kernel also drops a negative dentry,
//! with no lock, when a walk that has had `ESTALE` meets it. So threads of ours make such walks if the eviction is stuck.
//! A daemon that crashes leaves their names in the ledger, and its successor begins with their directories barred.
//! See journal/decisions/speed/lasting-absences.md.

use std::{pin::pin, rc::Rc, time::Duration};

use baton_fuse_proto::request::Node;
use baton_host::{Either, Map, race};
use baton_wire::{Level, fs::Name, timing::RENEW_EVERY};

use super::{invalidation::Batch, names::Lease};
use crate::Caches;

/// Nothing rests on its end.
pub const LIFETIME: Duration = Duration::from_secs(u32::MAX as u64);
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl Caches {
    /// Whether an absence that a token vouches for can last. A lifetime shows that nothing here is changing the directory.
    pub(crate) fn may_last(&self, dir: Node) -> bool {
        // The name may come to be a directory's, which must not be dropped.
        self.features.expire_names
            // A successor of release 0.3.1 would take them to end within a minute.
            && (!self.watch.borrow().survives_crashes() || self.host.level().get() >= Level(9))
            && self.has_lifetime(self.ino_of(dir))
    }

    /// Call it before the reply that gives a lasting absence.
    pub(crate) fn enter_absence(&self, dir: Node, name: &Name) {
        let mut watch = self.watch.borrow_mut();
        if watch.survives_crashes() {
            watch.with_ledger(|ledger, pages| ledger.put_absence(pages, dir, name));
        }
    }

    /// Call it just after a sweep, when the counts of lasting absences are exact.
    pub(crate) fn erase_dropped_absences(&self) {
        let names = self.names.borrow();
        let take_dropped = |dir, entered: &mut Map<Name, u64>| match names.directories.get(&dir) {
            // Those that are being evicted have no lease any more.
            Some(it) if it.evictions > 0 || it.lasting == entered.len() => Vec::new(),
            Some(it) => {
                let lasts = |name: &Name| it.leases.get(name).is_some_and(|it| it.is_lasting);
                entered.extract_if(|name, _| !lasts(name)).collect()
            }
            None => entered.drain().collect(),
        };
        let mut watch = self.watch.borrow_mut();
        watch.with_ledger(|ledger, pages| ledger.erase_absences(pages, take_dropped));
    }

    /// Takes back the absences that a crashed daemon has left. Call it before any request is answered.
    pub fn evict_inherited(self: &Rc<Self>, absences: Vec<(Node, Name)>) {
        let mut batches = Map::<Node, Batch>::default();
        for (dir, name) in absences {
            self.enter_absence(dir, &name);
            let lease = Lease { is_lasting: true, ..Lease::default() };
            batches.entry(dir).or_default().push((name, lease));
        }
        for (dir, batch) in batches {
            self.evict(dir, batch);
            self.bar(dir);
        }
    }

    /// Call it before this mount changes the directory. If the call fails although the name has been made, the kernel
    /// keeps its absence, and no recall will come.
    pub(crate) fn end_absences(self: &Rc<Self>, dir: Node) {
        let batch = self.names.borrow_mut().directories.get_mut(&dir).map(|it| it.take_lasting());
        self.evict(dir, batch.unwrap_or_default());
    }

    pub(crate) fn end_idle_absences(self: &Rc<Self>) {
        let idle = self.names.borrow().with_idle_absences(self.host.now());
        idle.into_iter().for_each(|dir| self.end_absences(dir));
    }

    /// Ends once the kernel has dropped these absences, though the directory may stay locked.
    pub(super) async fn walk_off(self: &Rc<Self>, dir: Node, names: &[Name]) {
        tracing::debug!(?dir, count = names.len(), "dropping absences from a locked directory");
        self.bar(dir);
        for name in names {
            while !self.walked_off(dir, name).await {
                self.host.sleep(RENEW_EVERY).await;
            }
        }
    }

    async fn walked_off(&self, dir: Node, name: &Name) -> bool {
        // After a crash nothing else may have needed it yet.
        self.door.hold();
        let (walker, outcome) = self.door.walk_twice(dir, name.clone());
        let mut outcome = pin!(outcome);
        loop {
            match race(&mut outcome, self.host.sleep(LOOK_EVERY)).await {
                Either::Left(is_dropped) => return is_dropped,
                // It has gone on to look the name up, so the kernel has none.
                Either::Right(()) if walker.waits_to_look_up() => return true,
                Either::Right(()) => {}
            }
        }
    }
}
