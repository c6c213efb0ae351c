//! Catching up with the files that were [open during a lapse](baton_fuse_coherence::Caches::may_be_behind), and
//! with the calls that have taken the kernel's size for one meanwhile.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_client::REFRESHES_MAX;
use baton_fuse_coherence::{Inode, STEP_LIMIT};
use baton_fuse_proto::{
    abi::flag,
    request::{Node, Op, Request},
};
use baton_fuse_sys::{
    call::Call,
    reckoning::{Origin, range_from_end},
};
use baton_wire::{
    Errno, Ino,
    fs::{Lock, LockFamily},
};
use futures::{
    FutureExt, StreamExt,
    future::{LocalBoxFuture, Shared},
    stream,
};

use crate::ops::{Filesystem, Result};
use crate::supervisor::LEAD;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// It outlasts the election of a leader, and the window for which that may show nothing.
const HOLD_LIMIT: Duration = Duration::from_secs(5);

/// A refresh that any number of calls may wait for.
pub type CatchUp = Shared<LocalBoxFuture<'static, Result>>;

impl Filesystem {
    /// Refreshes the files whose doubts have fallen due, so that the gate can open.
    pub async fn catch_up_after_lapses(self: Rc<Self>) {
        let caches = &self.caches;
        loop {
            caches.doubts_changed.until(|| caches.doubts_due().is_some()).await;
            self.host().sleep_until(caches.doubts_due().unwrap_or_default()).await;
            if caches.is_in_touch() {
                self.catch_up_with_doubted_files().await;
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    /// Those with only fenced handles come last, and one at a time. There may be thousands, and no program has a use for them.
    async fn catch_up_with_doubted_files(self: &Rc<Self>) {
        let round = self.caches.rounds_of_doubt();
        let is_fenced = |ino: &Ino| self.client.has_only_fenced_handles(*ino);
        let (fenced, working): (Vec<_>, _) =
            self.caches.doubted_files().into_iter().partition(is_fenced);
        let outcomes = stream::iter(working).map(|ino| self.catch_up_with(ino));
        let outcomes: Vec<_> = outcomes.buffer_unordered(REFRESHES_MAX).collect().await;
        if outcomes.iter().any(Result::is_err) {
            return;
        }
        for ino in fenced.into_iter().take_while(|_| self.caches.rounds_of_doubt() == round) {
            let _stays_doubted = self.catch_up_with(ino).await;
        }
    }

    /// Refreshes the file if it may be behind. Another lapse can leave it so.
    pub(in crate::ops) async fn catch_up_with(self: &Rc<Self>, ino: Ino) -> Result {
        self.caches.heed_fences(ino);
        if !self.caches.may_be_behind(ino) {
            return Ok(());
        }
        let begin = || {
            let filesystem = self.clone();
            let refresh = async move {
                let outcome = filesystem.refresh(ino).await;
                filesystem.catch_ups.borrow_mut().remove(&ino);
                outcome
            };
            let refresh = refresh.boxed_local().shared();
            self.host().spawn(refresh.clone().map(drop));
            refresh
        };
        let refresh = self.catch_ups.borrow_mut().entry(ino).or_insert_with(begin).clone();
        refresh.await
    }

    /// Call it before a read fills these pages. They may tell a program that the file has grown, and a
    /// load beyond the kernel's size raises `SIGBUS` without asking. The wait is bounded, since a
    /// refresh can be behind a call that wants these pages.
    pub(in crate::ops) async fn catch_up_for_pages(self: &Rc<Self>, ino: Ino, pages: &Range<u64>) {
        if self.caches.may_be_behind(ino) {
            let _waiting = self.caches.hold_read(ino, pages.clone());
            let catch_up = self.host().timeout(STEP_LIMIT, self.catch_up_with(ino));
            let _ = self.caches.transfer(ino, Box::pin(catch_up)).await;
        }
    }

    /// Serves the call with which the supervisor keeps the file's lock from appends.
    pub(in crate::ops) async fn hold_appends(self: &Rc<Self>, ino: Ino) -> Result {
        self.caches.with_inode(ino, Inode::locked_again);
        let sure_until = self.caches.sure_until();
        if sure_until <= self.host().now() + LEAD {
            self.host().sleep_until(sure_until).await;
        }
        self.catch_up_holding_a_lock(ino).await;
        // A `chmod` waits for the same lock, and then goes by the kernel's owner without asking.
        self.caches.clone().push_new_permissions(ino, HOLD_LIMIT).await;
        Err(Errno::NOTSUP)
    }

    /// Call it once a handle for appending has been counted, and before any program has that. The supervisor
    /// starts its holders [`LEAD`] ahead of a lapse. A file that is opened later gets none in time, and its
    /// append could only be refused. So the `open` waits as a holder would.
    pub(in crate::ops) async fn outwait_missed_hold(self: &Rc<Self>, ino: Ino) {
        if self.gatekeeper.is_none() {
            return;
        }
        let now = self.host().now();
        let ends = [self.caches.sure_until(), self.caches.watch.borrow().heard_until()];
        if let Some(end) = ends.into_iter().filter(|end| now < *end && *end <= now + LEAD).max() {
            self.host().sleep_until(end).await;
        }
        if self.caches.end_may_be_old(ino) {
            Box::pin(self.catch_up_holding_a_lock(ino)).await;
        }
    }

    /// Call it before answering a call that has the file's lock, and no page's. The next append may get that
    /// lock ahead of the supervisor.
    pub(in crate::ops) async fn catch_up_before_unlocking(self: &Rc<Self>, ino: Ino) {
        if self.gatekeeper.is_some() && self.caches.end_may_be_old(ino) {
            Box::pin(self.catch_up_holding_a_lock(ino)).await;
        }
    }

    /// The files whose locks the request's caller has: its own, and those that it names.
    pub(in crate::ops) fn locked_by(
        &self,
        request: &Request,
        op: &Op,
    ) -> impl Iterator<Item = Ino> + use<> {
        let own = |node| Some(self.caches.ino_of(node)).filter(|ino| node == Node::from(*ino));
        let at = |dir, name| self.caches.files_at(request, (dir, name));
        let (own, named) = match op {
            Op::Write(io, _) if io.io_flags & flag::WRITE_CACHE != 0 => (None, Vec::new()),
            Op::Write(..)
            | Op::Fsync { .. }
            | Op::Fallocate(_)
            | Op::SetAttr(_)
            | Op::SetXattr { .. } => (own(request.node), Vec::new()),
            Op::Link(node, _) => (own(*node), Vec::new()),
            Op::Remove { name, directory: false } => (None, at(request.node, name)),
            Op::Rename(args, from, to) => {
                (None, [at(request.node, from), at(Node(args.to_dir), to)].concat())
            }
            _ => (None, Vec::new()),
        };
        own.into_iter().chain(named)
    }

    /// This wait is bounded too, since a refresh can be behind a call that wants the lock.
    pub(in crate::ops) async fn catch_up_holding_a_lock(self: &Rc<Self>, ino: Ino) {
        let is_open = || self.caches.with_inode(ino, |inode| inode.handles > 0) == Some(true);
        while is_open() && self.caches.may_be_behind(ino) {
            if self.client.await_contact().await.is_err()
                || self.host().timeout(HOLD_LIMIT, self.catch_up_with(ino)).await != Ok(Ok(()))
            {
                return;
            }
        }
    }

    /// The kernel turns `SEEK_END` into an offset by its own size, and asks nothing first. If that may have
    /// been old, this looks at the call, and reckons again from the true end.
    pub(in crate::ops) async fn as_meant(
        self: &Rc<Self>,
        request: &Request,
        lock: Lock,
    ) -> Result<Lock> {
        let (ino, thread) = (request.ino, request.pid);
        let is_behind = self.caches.may_be_behind(ino);
        let may_lag = || self.client.only_writes(ino) && !self.client.excludes_writers(ino);
        if lock.family != LockFamily::Range
            || !is_behind && self.caches.hidden_bytes(ino).is_none() && !may_lag()
        {
            return Ok(lock);
        }
        let kernels = self.caches.with_inode(ino, |it| (it.least_size(), it.largest_size()));
        let origin = match Call::of(self.host(), thread).await {
            Some(call) => self.lookers.run(move |_| call.lock_origin(thread)).await.flatten(),
            None => None,
        };
        match origin {
            Some(Origin::Elsewhere) => Ok(lock),
            Some(Origin::End(start, len)) => {
                let size = self.client.stat(ino).await?.size;
                let (start, end) = range_from_end(size, (start, len)).map_err(Errno)?;
                Ok(Lock { start, end, ..lock })
            }
            // A lock of the whole file covers whatever was meant.
            None if !is_behind || (lock.start, lock.end) == (0, i64::MAX as u64) => Ok(lock),
            None => {
                let size = self.client.stat(ino).await?.size;
                if kernels == Some((size, size)) {
                    return Ok(lock);
                }
                self.catch_up_with(ino).await?;
                tracing::warn!(%ino, "ESTALE: a lock that /proc does not show may count from an old end");
                Err(Errno::STALE)
            }
        }
    }
}
