//! Bringing a busy mount to a moment at which nothing is half done.
//!
//! New requests are parked, while those under way finish and buffers are committed. But work under
//! way can need a parked request: dropping a name waits for whoever has its directory locked. So
//! when that is possible and the moment does not come, the requests that may be in the way are let
//! through. Their programs go on until they come to one that is in nobody's, so the load dies down.
//!
//! A store into a mapping is no request, and between two daemons neither a barrier nor a lease would cover it. So once
//! all else is quiet, a *last yield* takes the pages that have been filled again, while their programs' faults wait.

use std::{io, ops::Range, time::Duration};

use baton_fuse_coherence::DOOR;
use baton_fuse_proto::{
    abi::flag,
    request::{self, Op, Request},
};
use baton_fuse_sys::caller;
use baton_host::{Either, race};
use baton_wire::Ino;
use bytes::Bytes;

use super::{Server, Session};
use crate::{barrier::Barriers, deadline::Deadline, looks::Looks, ops::Gatekeeper};

/// How long requests stay parked while one of our threads may be waiting for them.
const PARKED_BRIEFLY: Duration = Duration::from_millis(20);
/// The same for faults. One that is let through costs another last yield, and most purges go round them.
const FAULTS_PARKED: Duration = Duration::from_millis(100);
/// All are let through once no call has begun or ended for this long. We may be wrong about which are in the
/// way of our threads, and one slow file must not stop all the others.
const STUCK_BEHIND_HELPERS: Duration = Duration::from_secs(1);
const STUCK: Duration = Duration::from_secs(3);
/// The same while the calls under way are getting on.
const PARKED_AT_MOST: Duration = Duration::from_secs(12);
const STORABLE_PAGES: &str = "programs can still store into their mappings";

/// A parked read of pages that can be stored into.
pub(super) struct Fault {
    pub message: Bytes,
    pub ino: Ino,
    pub pages: Range<u64>,
}

impl Session {
    /// After `Ok`, and until the next await, the kernel has no lifetimes and no page to store into, every write is saved,
    /// and only the [`Self::unanswered`] requests are open. The `limit` counts from when a purge last saved a store.
    pub async fn wind_down(&mut self, limit: Duration) -> io::Result<()> {
        let outcome = self.come_to_rest(limit).await;
        self.parked.splice(..0, self.faults.drain(..).map(|it| it.message));
        outcome
    }

    async fn come_to_rest(&mut self, limit: Duration) -> io::Result<()> {
        let filesystem = self.server.filesystem.clone();
        let (host, client, caches) = (filesystem.host(), filesystem.client(), filesystem.caches());
        let mut saved = filesystem.purged_stores.get();
        let mut deadline = Deadline::new(limit, host.now(), saved);
        let unmounted = |ended: io::Result<()>| ended.and(Err(io::Error::other("it is unmounted")));
        let too_long = |what| Err(io::Error::other(format!("after {limit:?}, {what}")));

        let is_stuck = async {
            while !deadline.has_passed(host.now(), saved) {
                host.sleep(PARKED_BRIEFLY).await;
                saved = filesystem.purged_stores.get();
            }
        };
        match race(self.run(), race(client.stop_caching(), is_stuck)).await {
            Either::Left(ended) => return unmounted(ended),
            Either::Right(Either::Left(())) => filesystem.note_pages_yielded(),
            Either::Right(_) => return too_long("the kernel has not dropped its caches"),
        }
        let [mut parked_at, mut sifted_at, mut moved_at, mut needless_at] = [host.now(); 4];
        let mut progress = (0, saved);
        // One for each of the faults, so that purges go round their pages.
        let mut held = Vec::new();
        let mut looks = Looks::new(host);
        self.server.take_from_gate(Some(0));
        tracing::debug!("the kernel caches nothing; new calls now wait");
        loop {
            if let Either::Left(ended) = race(self.read(true), looks.pause()).await {
                return unmounted(ended);
            }
            let new = self.faults[held.len()..].iter();
            held.extend(new.map(|it| caches.hold_read(it.ino, it.pages.clone())));
            let Some(obstacle) = looks.look(|| self.obstacle()) else { return Ok(()) };
            if deadline.has_passed(host.now(), saved) {
                return too_long(obstacle);
            }
            if obstacle == STORABLE_PAGES && !filesystem.is_in_last_yield() {
                filesystem.start_last_yield();
            }
            let is_needed = caches.has_helpers_at_work() || filesystem.is_in_last_yield();
            if !is_needed || filesystem.is_in_last_yield() {
                needless_at = host.now();
            }
            let latest = (self.server.unfinished.get(), filesystem.purged_stores.get());
            if std::mem::replace(&mut progress, latest) != latest {
                moved_at = host.now();
            }
            let is_stuck =
                host.now() - moved_at > if is_needed { STUCK_BEHIND_HELPERS } else { STUCK };
            let is_overdue = is_stuck || host.now() - parked_at > PARKED_AT_MOST;
            let is_sifting = is_needed && host.now() - sifted_at > PARKED_BRIEFLY;
            // Nothing is gained by cutting a last yield short while it is getting on.
            if is_stuck
                || is_overdue && !filesystem.is_in_last_yield()
                || is_sifting && host.now() - needless_at > FAULTS_PARKED
            {
                held.clear();
                self.server.replay(self.faults.drain(..).map(|it| it.message).collect());
            }
            if is_overdue {
                tracing::debug!(
                    obstacle,
                    calls = self.parked.len(),
                    "letting waiting calls through"
                );
                self.server.replay(std::mem::take(&mut self.parked));
                self.server.take_from_gate(Some(1));
                [parked_at, moved_at] = [host.now(); 2];
            } else if is_sifting {
                self.clear_the_way();
                sifted_at = host.now();
            }
        }
    }

    fn clear_the_way(&mut self) {
        let is_in_the_way = |message: &mut Bytes| {
            request::decode(message)
                .is_some_and(|(request, op)| self.server.may_be_in_the_way(&request, &op))
        };
        let in_the_way = self.parked.extract_if(.., is_in_the_way).collect();
        self.server.replay(in_the_way);
        self.server.take_from_gate(Some(1));
    }

    fn obstacle(&self) -> Option<&'static str> {
        let Server { filesystem, unfinished, .. } = &*self.server;
        if !filesystem.client().save_all() {
            Some("the cluster has not confirmed every write")
        } else if unfinished.get() != filesystem.client().lock_waiters()
            || unfinished.get() != filesystem.lock_requests()
            || !filesystem.births.is_empty()
            || filesystem.has_unconfirmed_records()
            || filesystem.holders.is_inspecting()
            || !filesystem.gatekeeper.iter().all(Gatekeeper::is_idle)
        {
            Some("some calls have not finished")
        } else if filesystem.caches().has_helpers_at_work() {
            Some("the kernel is still busy")
        } else if filesystem.caches().may_dirty_over(0) || filesystem.is_in_last_yield() {
            Some(STORABLE_PAGES)
        } else {
            (!filesystem.barriers.dismiss()).then_some("the holder of barriers has not ended")
        }
    }

    /// The lock waiters, and then the parked requests, among which may be their interrupts.
    pub fn unanswered(&self) -> Vec<Bytes> {
        self.server.waiting.borrow().values().chain(&self.parked).cloned().collect()
    }

    /// Calls off a wind-down.
    pub fn carry_on(&mut self) {
        self.server.filesystem.client().resume_caching();
        self.server.take_from_gate(None);
        self.server.replay(std::mem::take(&mut self.parked));
    }
}

impl Server {
    fn take_from_gate(&self, rounds: Option<usize>) {
        self.filesystem.gatekeeper.iter().for_each(|keeper| keeper.take_only(rounds));
    }

    /// The pages that this request is to fill, if programs can store into them.
    pub(super) fn storable_pages_of(
        &self,
        request: &Request,
        op: &Op,
    ) -> Option<(Ino, Range<u64>)> {
        let (Op::Read(io), caches) = (op, self.filesystem.caches()) else { return None };
        let ino = caches.ino_of(request.node);
        (io.io_flags & flag::READ_LOCK_OWNER == 0 && caches.needs_twins(ino))
            .then(|| (ino, io.offset..io.offset + u64::from(io.size)))
    }

    /// Whether the caller may have a lock of the kernel's that one of our threads wants.
    fn may_be_in_the_way(&self, request: &Request, op: &Op) -> bool {
        let is_wanted = || self.filesystem.caches().may_want_locks_of(request.ino);
        match op {
            Op::Open(_)
            | Op::Flush(_)
            | Op::TestLock(_)
            | Op::Lock { .. }
            | Op::Interrupt { .. } => false,
            Op::Read(io) => io.io_flags & flag::READ_LOCK_OWNER == 0,
            Op::Write(io, _) => io.io_flags & flag::WRITE_CACHE != 0 || is_wanted(),
            Op::SetAttr(_) | Op::Fallocate(_) | Op::Fsync { .. } => is_wanted(),
            Op::GetAttr(args) => args.flags & flag::GETATTR_HANDLE == 0,
            _ => true,
        }
    }

    /// Whether our own threads may be waiting for this request. A purge that had to wait for each
    /// of a stream's reads to be let through would never catch up with it.
    pub(super) fn cannot_wait(&self, request: &Request, op: &Op) -> bool {
        let is_purging = || self.filesystem.caches().is_purging();
        let is_yielding = self.filesystem.is_in_last_yield();
        match op {
            _ if request.ino == DOOR || Barriers::is_for_us(request, op) => true,
            // A release must not be overtaken by the request with which we mark the queue's end.
            Op::Forget(_) | Op::Release { .. } => true,
            Op::Read(io) => {
                let would_refill = is_yielding && self.storable_pages_of(request, op).is_some();
                io.io_flags & flag::READ_LOCK_OWNER == 0
                    && (is_purging() && !would_refill || self.filesystem.is_fetching_record())
            }
            Op::Write(..) if self.filesystem.is_retrieval(request) => true,
            Op::Write(io, _) if self.filesystem.may_continue_a_call(request, io) => true,
            Op::Write(io, _) => {
                io.io_flags & flag::WRITE_CACHE != 0 && (is_purging() || is_yielding)
            }
            // Only this daemon knows how the create went.
            _ if self.filesystem.births.has(Ino(request.node.0)) => true,
            _ => caller::is_from_process(request, std::process::id()),
        }
    }
}
