//! Taking names back from the kernel, which takes the lock of their directory.
//!
//! A recall need not mean that a name changes. So a name is expired, and the kernel keeps it if the next
//! lookup confirms it. Dropping it would detach the mounts on and below it, make `getcwd` fail there,
//! and show a running program as deleted.

use std::{pin::pin, rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::{device::Device, pool::Watched, stack::Stack};
use baton_host::{Either, race};
use baton_wire::{
    Ino,
    fs::{Entry, Kind, Name},
};

use super::names::Lease;
use crate::{Caches, WAKE_MARGIN};

/// How long an eviction may be held up before its directory is barred instead.
const PATIENCE: Duration = Duration::from_millis(5);
/// The least that is waited for an eviction, even of names whose lifetimes are over.
const WAIT_MIN: Duration = Duration::from_millis(5);
/// How long an eviction of lasting absences waits for the lock, before they are dropped without it.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

pub type Batch = Vec<(Name, Lease)>;

impl Caches {
    /// Starts evicting names. First the replies that could revive them must land. They then count as
    /// gone when the kernel has been told, or when even lifetimes that began just then are over, and lasting
    /// absences have been dropped without the lock.
    pub(crate) fn evict(self: &Rc<Self>, dir: Node, batch: Batch) {
        let Some(mut until) = batch.iter().map(|(_, lease)| lease.end()).max() else { return };
        let (in_hand, length) =
            self.in_hand.borrow().concerning(dir, batch.iter().map(|(name, _)| name));
        {
            let mut names = self.names.borrow_mut();
            let directory = names.directories.entry(dir).or_default();
            let meanings =
                batch.iter().filter_map(|(name, lease)| Some((name.clone(), lease.entry?)));
            directory.leaving.extend(meanings);
            directory.evictions += 1;
            directory.evicted_until = directory.evicted_until.max(until);
        }
        let lasting = batch.iter().filter(|(_, lease)| lease.is_lasting);
        let lasting = Vec::from_iter(lasting.map(|(name, _)| name.clone()));
        // A kernel that cannot expire names is left to let the lifetimes of directories run out.
        let is_dir = |lease: &Lease| lease.entry.is_some_and(|entry| entry.kind == Kind::Dir);
        let (outlived, told): (Batch, Batch) =
            batch.into_iter().partition(|(_, lease)| !self.features.expire_names && is_dir(lease));
        let (caches, telling) = (self.clone(), self.clone().notify(dir, told));
        self.host.spawn(async move {
            caches.landed(in_hand).await;
            let now = caches.host.now();
            until = until.max(now + length.max(if lasting.is_empty() { WAIT_MIN } else { LOCK_PATIENCE }));
            let mut telling = pin!(telling);
            let over = pin!(async {
                caches.host.sleep_until(until).await;
                if !lasting.is_empty() {
                    Box::pin(caches.walk_off(dir, &lasting)).await;
                }
            });
            let unfinished = matches!(race(&mut telling, over).await, Either::Right(()));
            if !outlived.is_empty() {
                caches.host.sleep_until(until).await;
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
                telling.await;
            }
        });
    }

    pub(crate) fn notify(self: Rc<Self>, dir: Node, batch: Batch) -> impl Future<Output = ()> {
        for (name, ino) in files_in(&batch) {
            self.nodes.borrow_mut().begin_leaving(ino, (dir, name));
        }
        let as_of = self.tick();
        let how = if self.features.expire_names { Device::expire_name } else { Device::drop_name };
        async move {
            if batch.is_empty() {
                return;
            }
            let job = move |device: &_| {
                batch.iter().for_each(|(name, _)| how(device, dir, name));
                batch
            };
            let batch = self.name_threads.run(job).await.unwrap_or_default();
            for (name, ino) in files_in(&batch) {
                self.nodes.borrow_mut().end_leaving(ino, (dir, name));
                self.with_inode(ino, |inode| inode.aliases.retire((dir, name), Some(as_of)));
            }
        }
    }

    /// A local change holds the directory's lock while it waits for the shard, which may be waiting
    /// for this very recall. Barring breaks that cycle. Every walk checks the directory's
    /// permissions before it uses a name there, so it stops at the attributes, which we hold back.
    pub(crate) async fn evicted_or_barred(self: &Rc<Self>, dir: Node) {
        let is_evicted =
            || self.names.borrow().directories.get(&dir).is_none_or(|it| it.evictions == 0);
        // Such a change has the lock, so the eviction cannot end before it does.
        let is_locked = || self.client.is_changing_directory(self.ino_of(dir));
        if !is_evicted()
            && (is_locked()
                || self.host.timeout(PATIENCE, self.progress.until(is_evicted)).await.is_err())
        {
            self.bar(dir);
            self.lifetime_ended(self.ino_of(dir)).await;
        }
    }

    pub(crate) fn bar(self: &Rc<Self>, dir: Node) {
        if let Some(directory) = self.names.borrow_mut().directories.get_mut(&dir) {
            directory.barred = directory.evictions > 0;
        }
        if self.is_barred(dir) {
            self.start_ending(self.ino_of(dir));
        }
    }

    /// Wait for this before telling the kernel a directory's attributes. The way to the door uses
    /// no name that can change, and whoever has barred it may be waiting for the door.
    ///
    /// A change checks the directory's permissions once more when it has the lock, for which the eviction
    /// is waiting. It may pass: its walk came before the bar.
    pub async fn unbarred(self: &Rc<Self>, request: &Request) {
        while let Some(left) = self.suspends.stretch()
            && !self.door.is_thread(request.pid)
        {
            self.host.sleep(left).await;
        }
        self.heed_window();
        let may_pass = || {
            (!self.is_barred(request.node) || self.door.is_thread(request.pid))
                && !self.meets_exchange(request)
        };
        if may_pass() {
            return;
        }
        let stack = Box::pin(Stack::of_caller(&self.host, request.pid)).await;
        if !stack.is_some_and(|stack| stack.checks_end_of_path()) {
            self.progress.until(may_pass).await;
        }
    }

    /// Ends once every call that has the directory locked now has let go of it.
    pub fn pass_lock(&self, dir: Node) -> impl Future<Output = ()> + 'static {
        let (host, passed) = (self.host.clone(), self.name_threads.run(move |d| d.pass_lock(dir)));
        async move {
            if passed.await != Some(true) {
                host.sleep(WAKE_MARGIN).await;
            }
        }
    }

    /// The same for every directory.
    pub(crate) fn pass_all_locks(&self) -> (Watched, impl Future<Output = Option<()>> + 'static) {
        let dirs = self.nodes.borrow().directories();
        self.name_threads
            .run_watched(move |it| dirs.into_iter().for_each(|dir| _ = it.pass_lock(dir)))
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
    pub(crate) fn move_lease(
        self: &Rc<Self>,
        from: (Node, &Name),
        to: (Node, &Name),
        moved: Entry,
    ) {
        self.allow_for_late_callers();
        self.in_hand.borrow_mut().hand_over(from, to);
        let mut names = self.names.borrow_mut();
        names.supersede(to, moved);
        let Some(source) = names.directories.get(&from.0) else { return };
        let mut lease = source.leases.get(from.1).map(|lease| Lease {
            entry: Some(moved),
            is_lasting: false,
            ..*lease
        });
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
        self.evict(to.0, lease.map(|lease| (to.1.clone(), lease)).into_iter().collect());
        if from.0 != to.0 {
            self.bar(to.0);
        }
    }
}

fn files_in(batch: &Batch) -> impl Iterator<Item = (&Name, Ino)> {
    let entries = batch.iter().filter_map(|(name, lease)| Some((name, lease.entry?)));
    entries.filter(|(_, entry)| entry.kind != Kind::Dir).map(|(name, entry)| (name, entry.ino))
}
