//! What programs have cached under a [file lease](baton_fuse_sys::file_leases), and how they are told to drop it.
//!
//! A refresh need not mean a change: one also follows each lapse, reload and new leader. So each open file
//! has a version that is *announced*. Every change up to that was this mount's own, came before the file was
//! opened, or has broken its leases.

use std::{
    cell::{Cell, OnceCell, RefCell},
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use baton_fuse_sys::file_leases::{Attempts, break_leases, has_broken_leases};
use baton_host::Set;
use baton_wire::{Errno, Ino};
use rustix::io::Errno as OsError;

use crate::{Caches, Inode, shared::ledger::Entry, size::probe::this_thread};

#[derive(Default)]
pub struct FileLeases {
    attempts: OnceCell<Attempts>,
    /// The files that have been open since before attempts were counted.
    uncounted: RefCell<Set<Ino>>,
    /// The threads that are breaking leases.
    breakers: Arc<Mutex<Set<u32>>>,
    was_refused: Cell<bool>,
}

impl Caches {
    /// Until this has succeeded, any open file may have a lease.
    pub async fn count_lease_attempts(self: Rc<Self>) {
        let device = self.watch.borrow().connection();
        match self.survey_threads.run(move |_| Attempts::watch(device)).await {
            Some(Ok(attempts)) => {
                let inodes = self.inodes.borrow();
                let open = inodes.iter().filter(|(_, inode)| inode.handles > 0);
                self.file_leases.uncounted.replace(open.map(|(ino, _)| *ino).collect());
                self.file_leases.attempts.get_or_init(|| attempts);
            }
            Some(Err(error)) => tracing::debug!(%error, "cannot see whether leases are in use"),
            None => {}
        }
    }

    pub fn may_be_leased(&self, ino: Ino) -> bool {
        self.file_leases.uncounted.borrow().contains(&ino)
            || self.file_leases.attempts.get().is_none_or(Attempts::has_any)
    }

    pub fn is_announced(&self, ino: Ino, version: u64) -> bool {
        self.with_inode(ino, |it| it.handles > 0 && it.announced_version < version) != Some(true)
    }

    pub fn note_announced(&self, ino: Ino, version: u64) {
        let raise = |inode: &mut Inode| {
            inode.announced_version = inode.announced_version.max(version);
            (inode.handles > 0).then_some(inode.announced_version)
        };
        if let Some(version) = self.with_inode(ino, raise).flatten() {
            let entry = Entry::Announced { ino, version };
            self.watch.borrow_mut().with_ledger(|ledger, pages| ledger.put(pages, entry));
        }
    }

    /// The file's last handle has gone, and with it every lease.
    pub(crate) fn forget_leases(&self, ino: Ino) {
        self.file_leases.uncounted.borrow_mut().remove(&ino);
        let entry = Entry::Announced { ino, version: 0 };
        self.watch.borrow_mut().with_ledger(|ledger, pages| ledger.erase(pages, entry));
    }

    pub fn is_lease_breaker(&self, thread: u32) -> bool {
        lock(&self.file_leases.breakers).contains(&thread)
    }

    /// As [`has_broken_leases`].
    pub async fn has_broken_leases(&self, ino: Ino) -> bool {
        let device = self.watch.borrow().connection();
        self.survey_threads.run(move |_| has_broken_leases(device, ino)).await != Some(false)
    }

    /// As [`break_leases`].
    pub async fn break_leases(&self, ino: Ino) -> Result<bool, Errno> {
        let breakers = self.file_leases.breakers.clone();
        let outcome = self.door.lend_file(ino, move |file| {
            lock(&breakers).insert(this_thread());
            let outcome = break_leases(file);
            lock(&breakers).remove(&this_thread());
            outcome
        });
        match outcome.await {
            Some(Ok(is_held)) => Ok(is_held),
            // The machine has been set up to refuse it, so the writer would wait in vain for another try.
            Some(Err(
                error @ (OsError::ROFS | OsError::ACCESS | OsError::PERM | OsError::NOENT),
            )) => {
                if !self.file_leases.was_refused.replace(true) {
                    tracing::warn!(%ino, %error, "leases here are not broken by other nodes' changes");
                }
                Ok(false)
            }
            _ if self.with_inode(ino, |inode| inode.handles > 0) != Some(true) => Ok(false),
            outcome => {
                tracing::error!(%ino, ?outcome, "EIO: cannot break a file's leases");
                Err(Errno::IO)
            }
        }
    }
}

fn lock(breakers: &Mutex<Set<u32>>) -> MutexGuard<'_, Set<u32>> {
    breakers.lock().unwrap_or_else(PoisonError::into_inner)
}
