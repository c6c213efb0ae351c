//! Taking names, attributes and pages back from the kernel when their tokens go (I4).
//!
//! Work starts at the call and is recorded in the tables. The futures only wait on that record, so
//! a repeated recall waits for what the first one began.

use std::{
    cell::{Cell, OnceCell},
    rc::{Rc, Weak},
    time::Duration,
};

use baton_client::Kernel;
use baton_host::{Map, Time, race};
use baton_wire::{
    Ino, ShardId,
    fs::{Kind, Name},
    token::Token,
};
use futures::future::{LocalBoxFuture, pending};

use super::{AFTERLIFE, Caches, WAKE_MARGIN, names::Lease};
use crate::kernel::device::Device;

/// How long an eviction may be held up before its directory is barred instead.
const EVICTION_PATIENCE: Duration = Duration::from_millis(50);
/// The least that is waited for an eviction, even of names whose lifetimes should be over.
const EVICTION_WAIT_MIN: Duration = Duration::from_millis(5);
/// How often to look for an inode that the kernel has been told of and has not built yet.
const RETRY_EVERY: Duration = Duration::from_millis(1);

type Batch = Vec<(Name, Lease)>;

/// The client's way to the caches. The client starts first; until the mount, nothing is cached.
#[derive(Default)]
pub struct Link {
    caches: OnceCell<Weak<Caches>>,
    window_end: Cell<Time>,
}

impl Link {
    pub fn attach(&self, caches: &Rc<Caches>) {
        caches.window_moved(self.window_end.get());
        self.caches.get_or_init(|| Rc::downgrade(caches));
    }

    fn caches(&self) -> Option<Rc<Caches>> {
        self.caches.get()?.upgrade()
    }
}

impl Kernel for Link {
    fn forget(&self, tokens: Vec<Token>) -> LocalBoxFuture<'static, ()> {
        match self.caches() {
            Some(caches) => Box::pin(caches.forget(tokens)),
            None => Box::pin(async {}),
        }
    }

    fn forget_all(&self, shard: Option<ShardId>) -> LocalBoxFuture<'static, ()> {
        match self.caches() {
            Some(caches) => Box::pin(caches.forget_all(shard)),
            None => Box::pin(async {}),
        }
    }

    fn changed(&self, ino: Ino) {
        if let Some(caches) = self.caches().filter(|caches| !caches.try_drop_attr(ino)) {
            caches.host.clone().spawn(async move { caches.drop_attr(ino).await });
        }
    }

    fn window_moved(&self, until: Time) {
        self.window_end.set(until);
        self.caches().inspect(|caches| caches.window_moved(until));
    }
}

impl Caches {
    fn forget(self: Rc<Self>, tokens: Vec<Token>) -> impl Future<Output = ()> {
        let now = self.host.now();
        let (mut inos, mut batches) = (Vec::new(), Map::<Ino, Batch>::default());
        for token in tokens {
            match token {
                Token::Name(dir, name) => {
                    let lease = self.names.borrow_mut().recalled(dir, now).leases.remove(&name);
                    batches.entry(dir).or_default().extend(lease.map(|lease| (name, lease)));
                }
                Token::Inode(ino) => {
                    let kind = self.with_inode(ino, |inode| {
                        inode.recalled_at = Some(now);
                        inode.told().kind
                    });
                    if kind == Some(Kind::Dir) {
                        let mut names = self.names.borrow_mut();
                        let leases = &mut names.recalled(ino, now).leases;
                        let absent = leases.extract_if(|_, l| l.absent_until + AFTERLIFE > now);
                        batches.entry(ino).or_default().extend(absent);
                    }
                    inos.push(ino);
                }
            }
        }
        self.take_back(inos, batches)
    }

    fn forget_all(self: Rc<Self>, shard: Option<ShardId>) -> impl Future<Output = ()> {
        let now = self.host.now();
        let concerns = |ino: Ino| shard.is_none_or(|shard| ino.shard() == shard);
        let inos = (self.inodes.borrow().iter())
            .filter(|(_, inode)| inode.attr_until + AFTERLIFE > now || inode.readers > 0)
            .map(|(ino, _)| *ino)
            .filter(|ino| concerns(*ino))
            .collect();
        let batches = (self.names.borrow_mut().directories.iter_mut())
            .filter(|(dir, _)| concerns(**dir))
            .map(|(dir, directory)| (*dir, directory.leases.drain().collect()))
            .collect();
        self.take_back(inos, batches)
    }

    fn take_back(
        self: Rc<Self>,
        inos: Vec<Ino>,
        batches: Map<Ino, Batch>,
    ) -> impl Future<Output = ()> {
        for &ino in &inos {
            self.try_drop_attr(ino);
            // A closed file's pages can wait for its next open, and are kept if it is unchanged.
            if self.with_inode(ino, |inode| inode.readers > 0) == Some(true) {
                self.start_purge(ino);
            }
        }
        let dirs: Vec<_> = batches.keys().copied().collect();
        batches.into_iter().for_each(|(dir, batch)| self.evict(dir, batch));
        async move {
            for dir in dirs {
                self.evicted_or_barred(dir).await;
            }
            for ino in inos {
                self.drop_attr(ino).await;
                self.purged(ino).await;
            }
        }
    }

    /// False if attributes with a lifetime are on their way to an inode that is not built yet.
    fn try_drop_attr(&self, ino: Ino) -> bool {
        let now = self.host.now();
        let dropped = self.with_inode(ino, |inode| {
            let is_long_over = inode.attr_until + AFTERLIFE <= now;
            let dropped = is_long_over || self.device.drop_attr(ino) || inode.attr_until <= now;
            if dropped {
                inode.attr_until = Time::default();
            }
            dropped
        });
        dropped.unwrap_or(true)
    }

    /// Ends when the kernel builds the inode, says that it has forgotten it, or the lifetime ends.
    async fn drop_attr(&self, ino: Ino) {
        while !self.try_drop_attr(ino) {
            self.host.sleep(RETRY_EVERY).await;
        }
    }

    /// Starts dropping names. They count as gone when that is done, or their lifetimes are over.
    fn evict(self: &Rc<Self>, dir: Ino, batch: Batch) {
        let Some(until) = batch.iter().map(|(_, lease)| lease.until).max() else { return };
        let now = self.host.now();
        let landed = batch.iter().filter_map(|(_, lease)| lease.directory_at).max();
        let landed = landed.map_or(now, |told| now.max(told + WAKE_MARGIN));
        {
            let mut names = self.names.borrow_mut();
            let directory = names.directories.entry(dir).or_default();
            directory.evictions += 1;
            directory.evicted_until = directory.evicted_until.max(until);
            directory.evictions_due = directory.evictions_due.max(landed);
        }
        let (caches, dropping) = (self.clone(), self.clone().drop_names(dir, batch, landed));
        self.host.spawn(async move {
            race(dropping, caches.host.sleep_until(until.max(now + EVICTION_WAIT_MIN))).await;
            if let Some(directory) = caches.names.borrow_mut().directories.get_mut(&dir) {
                directory.evictions -= 1;
                directory.barred &= directory.evictions > 0;
            }
            caches.progress.notify();
        });
    }

    /// Dropping a directory's name would detach the mounts below it and make `getcwd` fail in it,
    /// though a recall need not mean that the name changes. So it is only expired, once the replies
    /// that could revive it have `landed`. On a kernel that cannot do that, it is waited out.
    async fn drop_names(self: Rc<Self>, dir: Ino, batch: Batch, landed: Time) {
        let (subdirs, others): (Batch, Batch) =
            batch.into_iter().partition(|(_, lease)| lease.directory_at.is_some());
        if !others.is_empty() {
            let job = move |device: &_| drop_each(device, dir, &others, Device::drop_name);
            self.name_threads.run(job).await;
        }
        if subdirs.is_empty() {
            return;
        }
        if !self.features.expire_names {
            return pending().await;
        }
        if landed > self.host.now() {
            self.host.sleep_until(landed).await;
        }
        let job = move |device: &_| drop_each(device, dir, &subdirs, Device::expire_name);
        self.name_threads.run(job).await;
    }

    /// A local change holds the directory's lock while it waits for the shard, which may be waiting
    /// for this very recall. Barring breaks that cycle. Every walk checks the directory's
    /// permissions before it uses a name there, so it stops at the attributes, which we hold back.
    async fn evicted_or_barred(&self, dir: Ino) {
        let due = || {
            let names = self.names.borrow();
            let directory = names.directories.get(&dir).filter(|d| d.evictions > 0)?;
            Some(directory.evictions_due + EVICTION_PATIENCE)
        };
        let Some(limit) = due() else { return };
        let evicted = self.progress.until(|| due().is_none());
        if self.host.timeout(limit - self.host.now(), evicted).await.is_err() {
            self.bar(dir);
            self.drop_attr(dir).await;
        }
    }

    fn bar(&self, dir: Ino) {
        if let Some(directory) = self.names.borrow_mut().directories.get_mut(&dir) {
            directory.barred = directory.evictions > 0;
        }
        self.try_drop_attr(dir);
    }

    /// Wait for this before telling the kernel a directory's attributes.
    pub async fn unbarred(&self, dir: Ino) {
        self.progress.until(|| !self.names.borrow().is_barred(dir)).await;
    }

    /// Call it before answering a rename: the kernel will move the name with its lifetime.
    pub fn renamed(self: &Rc<Self>, from: (Ino, &Name), to: (Ino, &Name), kind: Kind) {
        let mut names = self.names.borrow_mut();
        let Some(source) = names.directories.get(&from.0) else { return };
        let lease = source.leases.get(from.1).copied();
        if source.evictions == 0 {
            lease.inspect(|lease| names.record(to.0, to.1, *lease));
            return;
        }
        // The old name may be among those being dropped, and must not escape under the new one.
        let directory_at = (kind == Kind::Dir).then_some(Time::default());
        let mut evicted = Lease { until: source.evicted_until, directory_at, ..Lease::default() };
        evicted.merge(lease.unwrap_or_default());
        drop(names);
        self.evict(to.0, vec![(to.1.clone(), evicted)]);
        if from.0 != to.0 {
            self.bar(to.0);
        }
    }
}

fn drop_each(device: &Device, dir: Ino, batch: &Batch, how: fn(&Device, Ino, &Name)) {
    batch.iter().for_each(|(name, _)| how(device, dir, name));
}
