//! Taking names, attributes and pages back from the kernel when their tokens go (I4).
//!
//! Work starts at the call and is recorded in the tables. The futures only wait on that record, so
//! a repeated recall waits for what the first one began.

use std::{
    cell::{Cell, OnceCell},
    rc::{Rc, Weak},
    time::Duration,
};

use baton_client::{Kernel, REFRESHES_MAX};
use baton_host::{Map, Time};
use baton_wire::{
    Errno, Ino, ShardId,
    fs::{Attr, Entry, Kind},
    token::{Lasting, Token},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream};

use super::{AFTERLIFE, Caches, WAKE_MARGIN, eviction::Batch};
use crate::{kernel::request::Node, ops::Filesystem};

/// How often to look for an inode that the kernel has been told of and has not built yet.
const RETRY_EVERY: Duration = Duration::from_millis(1);

/// The client's way to the caches. The client starts first; until the mount, nothing is cached.
#[derive(Default)]
pub struct Link {
    caches: OnceCell<Weak<Caches>>,
    filesystem: OnceCell<Weak<Filesystem>>,
    window_end: Cell<Time>,
    heard_until: Cell<Time>,
}

impl Link {
    pub fn attach(&self, caches: &Rc<Caches>) {
        caches.window_moved(self.window_end.get());
        caches.watch.borrow().renewed(self.heard_until.get());
        self.caches.get_or_init(|| Rc::downgrade(caches));
    }

    pub fn attach_filesystem(&self, filesystem: &Rc<Filesystem>) {
        self.filesystem.get_or_init(|| Rc::downgrade(filesystem));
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

    /// The caller of the change has the inode in hand, so it is not being built.
    fn changed(&self, ino: Ino) {
        self.caches().inspect(|caches| caches.allow_for_late_callers());
        if let Some(caches) = self.caches().filter(|caches| !caches.try_drop_attr(ino)) {
            caches.host.clone().spawn(async move { caches.drop_attr(ino).await });
        }
    }

    /// This purges a closed file too. Its next `open` waits for that.
    fn dropped_writes(&self, ino: Ino) {
        self.caches().inspect(|caches| caches.start_purge(ino));
    }

    fn refresh(&self, ino: Ino) -> LocalBoxFuture<'static, Result<(), Errno>> {
        match self.filesystem.get().and_then(Weak::upgrade) {
            Some(filesystem) => Box::pin(async move { filesystem.refresh(ino).await }),
            None => Box::pin(async { Ok(()) }),
        }
    }

    fn has_storable_pages(&self, ino: Ino) -> bool {
        self.caches().is_some_and(|caches| caches.twins.borrow().has_any_of(ino))
    }

    fn yield_pages(&self, ino: Ino) -> LocalBoxFuture<'static, bool> {
        match self.caches() {
            Some(caches) => Box::pin(caches.yield_pages(ino)),
            None => Box::pin(async { true }),
        }
    }

    fn outwait_truncation(&self, ino: Ino) -> LocalBoxFuture<'static, bool> {
        match self.caches() {
            Some(caches) => Box::pin(caches.outwait_truncation(ino)),
            None => Box::pin(async { true }),
        }
    }

    fn drop_pages(&self, ino: Ino) {
        self.caches().inspect(|caches| caches.start_purge(ino));
    }

    fn push(&self, ino: Ino, what: Lasting) -> LocalBoxFuture<'static, ()> {
        let filesystem = self.filesystem.get().and_then(Weak::upgrade);
        Box::pin(async move {
            match (filesystem, what) {
                (Some(filesystem), Lasting::Place) => filesystem.push_place(ino).await,
                (Some(filesystem), Lasting::Owner) => filesystem.push_owner(ino).await,
                (None, _) => {}
            }
        })
    }

    /// The kernel's queue is first in, first out, so a request of our own marks its end.
    fn caught_up(&self) -> LocalBoxFuture<'static, ()> {
        match self.caches() {
            Some(caches) => Box::pin(caches.door.knock(Ino::default()).map(drop)),
            None => Box::pin(async {}),
        }
    }

    /// The kernel changes a name only when the caller wakes. A reply that is held back has closed
    /// its directories.
    fn acted(&self) -> LocalBoxFuture<'static, ()> {
        let caches = self.caches();
        Box::pin(async move {
            if let Some(caches) = caches {
                caches.progress.until(|| !caches.names.borrow().has_closures()).await;
                caches.all_landed().await;
                caches.unseen_changes_ended().await;
            }
        })
    }

    fn files(&self) -> Vec<Ino> {
        self.caches().map_or_else(Vec::new, |caches| caches.files())
    }

    fn let_go(&self, inos: Vec<Ino>) -> LocalBoxFuture<'static, Vec<Ino>> {
        match self.caches() {
            Some(caches) => Box::pin(caches.let_go(inos)),
            None => Box::pin(async { Vec::new() }),
        }
    }

    /// A write holds the file's lock across all of its pieces.
    fn pass_lock(&self, ino: Ino) -> LocalBoxFuture<'static, ()> {
        let caches = self.caches();
        Box::pin(async move {
            if let Some(caches) = caches
                && let Some(seen) = caches.door.peek(ino).await
            {
                caches.door.pass_lock(seen).await;
            }
        })
    }

    fn preload(&self, attr: &Attr, offset: u64, parts: &[Bytes]) -> bool {
        self.caches().is_some_and(|caches| caches.preload(attr, offset, parts))
    }

    fn window_moved(&self, until: Time) {
        self.window_end.set(until);
        self.caches().inspect(|caches| caches.window_moved(until));
    }

    fn renewed(&self, until: Time) {
        let before = self.heard_until.replace(until);
        let Some(caches) = self.caches() else { return };
        if before < caches.host.now() {
            caches.doubt_workplaces();
        }
        caches.watch.borrow().renewed(until);
        // If a refresh fails, the next read that ends early sets the size.
        let inflated = if until > caches.host.now() { caches.take_inflated() } else { Vec::new() };
        if !inflated.is_empty() {
            let refreshes: Vec<_> = inflated.into_iter().map(|ino| self.refresh(ino)).collect();
            let in_turns = stream::iter(refreshes).buffer_unordered(REFRESHES_MAX);
            caches.host.spawn(in_turns.for_each(async |_| {}));
        }
    }

    fn revoked(&self) {
        self.caches().inspect(|caches| caches.revoked());
    }
}

impl Caches {
    fn forget(self: Rc<Self>, tokens: Vec<Token>) -> impl Future<Output = ()> {
        self.allow_for_late_callers();
        let now = self.host.now();
        let (mut inos, mut batches) = (Vec::new(), Map::<Node, Batch>::default());
        for token in tokens {
            match token {
                Token::Name(dir, name) => {
                    let dir = self.own_node(dir);
                    let lease = self.names.borrow_mut().recalled_name(dir, &name, now);
                    batches.entry(dir).or_default().extend(lease.map(|lease| (name, lease)));
                }
                // The kernel may have the access control list, and replies on their way.
                Token::Access(dir) => {
                    if self.with_inode(dir, |inode| inode.is_built) == Some(true) {
                        self.device.drop_attr(self.own_node(dir));
                    }
                    inos.push(dir);
                }
                Token::Inode(ino) => {
                    let kind = self.with_inode(ino, |inode| {
                        inode.recalled_at = Some(now);
                        inode.told().kind
                    });
                    if kind == Some(Kind::Dir) {
                        let mut names = self.names.borrow_mut();
                        let absent = names.recalled(self.own_node(ino), now).take_absences(now);
                        batches.entry(self.own_node(ino)).or_default().extend(absent);
                    }
                    // Only a lookup brings new attributes for `AT_STATX_DONT_SYNC`. And the next
                    // write here may have to wait for whoever wants the token, which an unlink must not.
                    if let Some((dir, batch)) = self.take_lease_of(ino) {
                        batches.entry(dir).or_default().extend(batch);
                    }
                    inos.push(ino);
                }
            }
        }
        self.take_back(inos, batches)
    }

    fn forget_all(self: Rc<Self>, shard: Option<ShardId>) -> impl Future<Output = ()> {
        self.allow_for_late_callers();
        let now = self.host.now();
        let concerns = |ino: Ino| shard.is_none_or(|shard| ino.shard() == shard);
        let inos = (self.inodes.borrow().iter())
            .filter(|(_, inode)| {
                inode.attr_until + AFTERLIFE > now || inode.readers > 0 || inode.has_acl
            })
            .map(|(ino, _)| *ino)
            .filter(|ino| concerns(*ino))
            .collect();
        let batches = (self.names.borrow_mut().directories.iter_mut())
            .map(|(dir, directory)| {
                let all = concerns(self.ino_of(*dir));
                let is_file = |it: Entry| it.kind != Kind::Dir && concerns(it.ino);
                let taken =
                    directory.leases.extract_if(|_, it| all || it.entry.is_some_and(is_file));
                (all, *dir, taken.collect::<Batch>())
            })
            .filter(|(all, _, batch)| *all || !batch.is_empty())
            .map(|(_, dir, batch)| (dir, batch))
            .collect();
        // A closed file's pages can wait for its next open, and are kept if it is unchanged.
        let open = self.purge_open_files(concerns);
        let taken_back = self.clone().take_back(inos, batches);
        async move {
            taken_back.await;
            for ino in open {
                self.purged(ino).await;
            }
        }
    }

    fn take_back(
        self: Rc<Self>,
        inos: Vec<Ino>,
        batches: Map<Node, Batch>,
    ) -> impl Future<Output = ()> {
        for &ino in &inos {
            if self.being_built_in(ino).is_none() {
                self.try_drop_attr(ino);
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
            }
        }
    }

    /// False if attributes with a lifetime are on their way to an inode that is not built yet.
    pub(super) fn try_drop_attr(&self, ino: Ino) -> bool {
        let now = self.host.now();
        let dropped = self.with_inode(ino, |inode| {
            let is_long_over = inode.attr_until + AFTERLIFE <= now && !inode.has_acl;
            let dropped = is_long_over
                || self.device.drop_attr(self.own_node(ino))
                || inode.attr_until <= now;
            if dropped {
                (inode.attr_until, inode.has_acl) = Default::default();
            }
            dropped
        });
        dropped.unwrap_or(true)
    }

    pub(super) fn start_dropping_attr(self: &Rc<Self>, ino: Ino) {
        if self.being_built_in(ino).is_some() || !self.try_drop_attr(ino) {
            let caches = self.clone();
            self.host.spawn(async move { caches.drop_attr(ino).await });
        }
    }

    /// Ends when the kernel builds the inode, says that it has forgotten it, or the lifetime ends.
    pub(super) async fn drop_attr(&self, ino: Ino) {
        loop {
            if let Some(dir) = self.being_built_in(ino) {
                let _ = self.host.timeout(WAKE_MARGIN, self.pass_lock(dir)).await;
            }
            self.allow_for_late_callers();
            if self.try_drop_attr(ino) {
                return;
            }
            // The builder has yet to wake, however long ago it was answered.
            self.with_inode(ino, |inode| {
                inode.is_built = false;
                inode.named_in = inode.named_in.map(|(dir, _)| (dir, self.host.now()));
            });
            self.host.sleep(RETRY_EVERY).await;
        }
    }

    /// The directory whose lock a caller holds while it builds the inode, if one may be at it.
    ///
    /// The kernel publishes a new inode before it stores the attributes. An invalidation in between
    /// makes it discard them, and leaves an inode with number 0, no permissions and root as owner.
    fn being_built_in(&self, ino: Ino) -> Option<Node> {
        let now = self.host.now();
        self.with_inode(ino, |inode| {
            let (dir, at) = inode.named_in.filter(|_| !inode.is_built)?;
            (at + WAKE_MARGIN > now && inode.attr_until + AFTERLIFE > now).then_some(dir)
        })?
    }
}
