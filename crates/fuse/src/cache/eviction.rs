//! Dropping names from the kernel, which takes the lock of their directory.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, Time, race};
use baton_wire::{
    Ino,
    fs::{Entry, Kind, Name},
};
use futures::future::join;

use super::{Caches, WAKE_MARGIN, names::Lease};
use crate::kernel::{
    device::Device,
    request::{Node, Request},
};

/// How long an eviction may be held up before its directory is barred instead.
const PATIENCE: Duration = Duration::from_millis(50);
/// The least that is waited for an eviction, even of names whose lifetimes should be over.
const WAIT_MIN: Duration = Duration::from_millis(5);

pub type Batch = Vec<(Name, Lease)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// At once. A closed file's pages go with its name.
    ///
    /// Directories are expired all the same. Dropping one would detach the mounts below it and make
    /// `getcwd` fail in it, though a recall need not mean that its name changes.
    Drop,
    /// For names that will most likely be confirmed. It waits until the replies that could revive
    /// them have landed.
    Expire,
}

impl Caches {
    /// Starts evicting names. They count as gone when that is done, or their lifetimes are over.
    pub(super) fn evict(self: &Rc<Self>, dir: Node, batch: Batch, manner: Manner) {
        let Some(until) = batch.iter().map(|(_, lease)| lease.until).max() else { return };
        let meanings = batch.iter().filter_map(|(name, lease)| Some((name.clone(), lease.entry?)));
        self.names.borrow_mut().directories.entry(dir).or_default().leaving.extend(meanings);
        let all_expire = manner == Manner::Expire && self.features.expire_names;
        let (expired, dropped): (Batch, Batch) = batch.into_iter().partition(|(_, lease)| {
            lease.entry.is_some_and(|entry| all_expire || entry.kind == Kind::Dir)
        });
        let now = self.host.now();
        let landed = self.names.borrow().landed(dir, expired.iter().map(|(name, _)| name));
        let landed = landed.map_or(now, |time| time.max(now));
        // A kernel that cannot expire names is left to let their lifetimes run out.
        let (expired, outlived) = match self.features.expire_names {
            true => (expired, now),
            false => {
                (Batch::new(), expired.iter().map(|(_, lease)| lease.until).fold(now, Time::max))
            }
        };
        {
            let mut names = self.names.borrow_mut();
            let directory = names.directories.entry(dir).or_default();
            directory.evictions += 1;
            directory.evicted_until = directory.evicted_until.max(until);
            directory.evictions_due = directory.evictions_due.max(landed).max(outlived);
        }
        let dropping = self.clone().notify(dir, dropped, now, Device::drop_name);
        let expiring = self.clone().notify(dir, expired, landed, Device::expire_name);
        let caches = self.clone();
        self.host.spawn(async move {
            let mut work = Box::pin(join(dropping, expiring));
            let over = caches.host.sleep_until(until.max(now + WAIT_MIN));
            let unfinished = matches!(race(&mut work, over).await, Either::Right(()));
            if outlived > now {
                caches.host.sleep_until(outlived).await;
            }
            if let Some(directory) = caches.names.borrow_mut().directories.get_mut(&dir) {
                directory.evictions -= 1;
                if directory.evictions == 0 {
                    (directory.barred, directory.leaving) = Default::default();
                }
            }
            caches.progress.notify();
            if unfinished {
                tracing::debug!(?dir, waited = ?(caches.host.now() - now), "outlived names in a locked directory");
                work.await;
            }
        });
    }

    fn notify(
        self: Rc<Self>,
        dir: Node,
        batch: Batch,
        start: Time,
        how: fn(&Device, Node, &Name),
    ) -> impl Future<Output = ()> {
        for (name, ino) in files_in(&batch) {
            self.nodes.borrow_mut().begin_leaving(ino, (dir, name));
            // The inode may go with its name, some time before we hear of it.
            self.with_inode(ino, |inode| inode.is_built = false);
        }
        async move {
            if batch.is_empty() {
                return;
            }
            if start > self.host.now() {
                self.host.sleep_until(start).await;
            }
            let job = move |device: &_| {
                batch.iter().for_each(|(name, _)| how(device, dir, name));
                batch
            };
            let batch = self.name_threads.run(job).await.unwrap_or_default();
            files_in(&batch)
                .for_each(|(name, ino)| self.nodes.borrow_mut().end_leaving(ino, (dir, name)));
        }
    }

    /// A local change holds the directory's lock while it waits for the shard, which may be waiting
    /// for this very recall. Barring breaks that cycle. Every walk checks the directory's
    /// permissions before it uses a name there, so it stops at the attributes, which we hold back.
    pub(super) async fn evicted_or_barred(&self, dir: Node) {
        let due = || {
            let names = self.names.borrow();
            let directory = names.directories.get(&dir).filter(|d| d.evictions > 0)?;
            Some(directory.evictions_due + PATIENCE)
        };
        let Some(limit) = due() else { return };
        let evicted = self.progress.until(|| due().is_none());
        if self.host.timeout(limit - self.host.now(), evicted).await.is_err() {
            self.bar(dir);
            self.drop_attr(self.ino_of(dir)).await;
        }
    }

    pub(super) fn bar(&self, dir: Node) {
        if let Some(directory) = self.names.borrow_mut().directories.get_mut(&dir) {
            directory.barred = directory.evictions > 0;
        }
        self.device.drop_attr(dir);
    }

    /// Wait for this before telling the kernel a directory's attributes. The way to the door uses
    /// no name that can change, and whoever has barred it may be waiting for the door.
    pub async fn unbarred(&self, request: &Request) {
        let may_pass =
            || !self.names.borrow().is_barred(request.node) || self.door.is_thread(request.pid);
        self.progress.until(may_pass).await;
    }

    /// Ends once every call that has the directory locked now has let go of it.
    pub(super) fn pass_lock(&self, dir: Node) -> impl Future<Output = ()> + 'static {
        let (host, passed) = (self.host.clone(), self.name_threads.run(move |d| d.pass_lock(dir)));
        async move {
            if passed.await != Some(true) {
                host.sleep(WAKE_MARGIN).await;
            }
        }
    }

    /// The inode that a rename of this name would move in the kernel with a lifetime running.
    ///
    /// If another node has put something else there, the rename must not go ahead. A thread that is
    /// waiting for the directory's lock is past any bar, and would find that inode under a name
    /// that it never had before an eviction could take it away.
    pub fn cached_meaning(&self, place: (Node, &Name)) -> Option<Ino> {
        self.names.borrow().cached_meaning(place).map(|entry| entry.ino)
    }

    /// The kernel is about to move a name together with its lifetime.
    pub(super) fn move_lease(
        self: &Rc<Self>,
        from: (Node, &Name),
        to: (Node, &Name),
        moved: Entry,
    ) {
        let mut names = self.names.borrow_mut();
        names.hand_over(from, to);
        names.supersede(to, moved);
        let Some(source) = names.directories.get(&from.0) else { return };
        let mut lease =
            source.leases.get(from.1).map(|lease| Lease { entry: Some(moved), ..*lease });
        if source.evictions > 0 {
            // The old name may be among those being evicted, and must not escape under the new one.
            let evicted =
                Lease { until: source.evicted_until, entry: Some(moved), ..Lease::default() };
            lease.get_or_insert_default().merge(evicted);
        } else if !self.is_spare(to.0) {
            lease.inspect(|lease| names.record(to.0, to.1, *lease));
            return;
        }
        drop(names);
        self.evict(
            to.0,
            lease.map(|lease| (to.1.clone(), lease)).into_iter().collect(),
            Manner::Drop,
        );
        if from.0 != to.0 {
            self.bar(to.0);
        }
    }
}

fn files_in(batch: &Batch) -> impl Iterator<Item = (&Name, Ino)> {
    let entries = batch.iter().filter_map(|(name, lease)| Some((name, lease.entry?)));
    entries.filter(|(_, entry)| entry.kind != Kind::Dir).map(|(name, entry)| (name, entry.ino))
}
