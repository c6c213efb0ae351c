//! Joining, renewing, acting on notices, and being fenced.

mod carriers;

use std::{
    collections::BTreeSet,
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::{Time, race};
use baton_wire::{
    Call, Cast, Errno, Level, Role, SessionId, ShardId, Unserved,
    council::{
        DeclareEndpoint, DeclareLevel, Forfeit, Join, Joined, Leave, Nudge, Renew, RenewWithWindow,
        Renewal, ReportCrash, Usage,
    },
    map::Standing,
    recovery::GetRemovals,
    timing::{DRIFT_MARGIN, LEASE, RENEW_EVERY, WINDOW},
    token::Token,
    transient::QUIET_LEVEL,
};
use futures::future::join;

use crate::{Client, Result, patience::Patience, watch::Unknown};

/// Tells the node's other threads whether the council refuses its mount. They cannot ask, since it then drops
/// their calls.
#[derive(Clone, Default)]
pub struct Exclusion(Arc<AtomicBool>);

impl Exclusion {
    pub fn is_shut_out(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Session {
    id: Option<SessionId>,
    stage: Stage,
    /// It came from the node's last process, and may have expired in between.
    is_inherited: bool,
    /// A window after the takeover.
    inherited_until: Time,
    /// The council refuses this node another.
    is_removed: bool,
    window_end: Time,
    /// When the last renewal that was answered was sent.
    renewed: Option<Time>,
    /// The end of the last window that the council has counted, even if we have closed it since.
    heard_until: Time,
    /// Some call is waiting for the next.
    is_renewal_awaited: bool,
    carrier: carriers::Carrier,
    /// How often tokens have been voided.
    voids: u64,
    /// The revocations that have been acted on.
    revocations: u64,
    /// The purge for a slow mount's latest revocation, and when other nodes stop waiting for that.
    revocation_purge: Option<(u64, Time)>,
    /// The map version up to which notices have been acted on in memory.
    noticed: u64,
    /// The map version up to which they have been acted on in the kernel too.
    acknowledged: u64,
    /// Kernel purges that are under way, numbered in the order in which they began.
    purges: BTreeSet<u64>,
    next_purge: u64,
    /// The highest map version that a nudge has announced.
    nudged: u64,
    /// Someone may be waiting for notices up to this version. Later ones are acknowledged with the next renewal.
    urgent: u64,
    /// That of the map at `noticed`.
    placement_version: u64,
    /// The highest expiry number that anyone has told us (I3).
    pub(crate) expiry: u64,
    pub(crate) began: Time,
    /// When any shard was last seen to get one.
    pub(crate) saw_new_leader: Time,
    /// How long the council has been tried in vain.
    pub(crate) unanswered: Duration,
    pub(crate) usage: Usage,
    pub(crate) spare: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Caching,
    /// Renewals keep the lease, but open no window.
    WindingDown,
    Left,
}

/// A moment at which the mount was in touch with the council. Other nodes wait for such a mount to act
/// on a notice, so only then may its kernel be given pages, which have no lifetime (I5).
#[derive(Clone, Copy)]
pub struct Contact {
    until: Time,
    voids: u64,
}

impl Client {
    /// The end of the window, while it is open. Only then may anything cached be used (I5).
    pub(crate) fn window(&self) -> Option<Time> {
        let end = self.0.session.borrow().window_end;
        (self.0.host.now() < end).then_some(end)
    }

    pub fn session_id(&self) -> Option<SessionId> {
        self.0.session.borrow().id
    }

    /// The session, if the council would take a supervisor's word that it has crashed.
    pub fn reportable_session(&self) -> Option<SessionId> {
        self.session_id().filter(|_| self.0.host.level().get() >= ReportCrash::LEVEL)
    }

    pub(crate) fn inherit_session(&self, id: SessionId) {
        let mut session = self.0.session.borrow_mut();
        (session.id, session.is_inherited) = (Some(id), true);
        session.inherited_until = self.0.host.now() + WINDOW;
    }

    /// Closes the window until [`Self::resume_caching`], and finishes once the kernel has nothing
    /// left that a recall would have to take from it.
    pub async fn stop_caching(&self) {
        let window_end = {
            let mut session = self.0.session.borrow_mut();
            session.stage = Stage::WindingDown;
            session.window_end = session.window_end.min(self.0.host.now());
            session.window_end
        };
        self.0.kernel.window_moved(window_end);
        self.void_tokens(None);
        self.delay_acknowledgement(self.0.kernel.yield_all());
        self.purged().await;
    }

    pub fn resume_caching(&self) {
        self.0.session.borrow_mut().stage = Stage::Caching;
    }

    /// Ends the session for good, so that nobody waits out its lease; nor its window, if
    /// [`Self::stop_caching`] has finished and the kernel therefore `is_purged`.
    pub async fn leave(&self, is_purged: bool) {
        let Some(session) = self.session_id() else { return };
        self.0.session.borrow_mut().stage = Stage::Left;
        let holds_nothing =
            self.0.host.level().get() >= QUIET_LEVEL && self.0.files.borrow().all().is_empty();
        self.forsake_session();
        self.0.map.council().call(&Leave { session, is_purged, holds_nothing }).await;
    }

    pub(crate) fn session_is(&self, id: SessionId) -> bool {
        self.0.session.borrow().id == Some(id)
    }

    /// The session, if the mount may send requests in it now.
    pub(crate) fn usable_session(&self) -> Option<SessionId> {
        let session = self.0.session.borrow();
        session.id.filter(|_| session.window_end > Time(0) && !self.0.map.is_cut_off())
    }

    /// Waits for a usable session. A mount that wakes from a long pause waits here until it has
    /// learnt its fate, so calls that queued up meanwhile run in the new session and do not fail.
    pub async fn session(&self) -> Result<SessionId> {
        let mut patience = Patience::new(self);
        loop {
            if self.0.bound_to.get().is_some_and(|id| !self.session_is(id)) {
                tracing::warn!("EIO: this node lost its lease during the call");
                return Err(Errno::IO);
            }
            if let Some(id) = self.usable_session() {
                return Ok(id);
            }
            self.check_membership()?;
            patience.wait(&self.0.session_changed, "the council").await?;
        }
    }

    /// Whether this is a transient mount that the cluster has let go.
    pub fn is_forgotten(&self) -> bool {
        self.0.session.borrow().is_removed && self.0.host.node().is_transient()
    }

    fn set_removed(&self, is_removed: bool) {
        self.0.session.borrow_mut().is_removed = is_removed;
        self.0.config.exclusion.0.store(is_removed, Relaxed);
    }

    fn check_membership(&self) -> Result<()> {
        if self.0.session.borrow().is_removed {
            tracing::warn!("EIO: this node no longer belongs to the cluster");
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Runs calls whose right to be made was checked in this session. If it ends first, they fail
    /// rather than go on in the next: every request to a shard begins with [`Self::session`].
    pub async fn only_in<T>(
        &self,
        id: SessionId,
        mut calls: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        poll_fn(|context| {
            let outer = self.0.bound_to.replace(Some(id));
            let outcome = calls.as_mut().poll(context);
            self.0.bound_to.set(outer);
            outcome
        })
        .await
    }

    pub(crate) async fn keep_session(self) {
        let client = self.clone();
        self.0.rpc.listen(move |from, Nudge { version }| {
            client.0.map.council().suggest(from.node);
            let mut session = client.0.session.borrow_mut();
            (session.nudged, session.urgent) = (version, session.urgent.max(version));
            client.0.renew_now.notify();
        });
        self.0.rpc.restrict(Nudge::METHOD, &[Role::Council]);
        let client = self.clone();
        self.0.rpc.listen(move |_, Forfeit { session }| client.fenced(session));
        self.0.rpc.restrict(Forfeit::METHOD, &[Role::Council]);
        let map = self.0.map.clone();
        self.0.rpc.serve(move |_, GetRemovals| {
            let map = map.get();
            let removed =
                map.nodes.iter().filter(|(_, it)| !it.stores && it.standing == Standing::Removed);
            std::future::ready(removed.map(|(node, _)| *node).collect())
        });
        self.0.rpc.restrict(GetRemovals::METHOD, &[Role::Admin]);
        let mut incarnation = 0;
        while self.0.session.borrow().stage != Stage::Left {
            let id = match self.session_id() {
                Some(inherited) => inherited,
                None => self.join(incarnation).await,
            };
            incarnation = id.incarnation;
            self.0.session.borrow_mut().id = Some(id);
            self.0.session.borrow_mut().began = self.0.host.now();
            while self.session_is(id) {
                self.renew(id).await;
            }
            self.0.host.keep_alive(None);
        }
    }

    async fn join(&self, mut after: u32) -> SessionId {
        let (mut nonce, endpoint) = (self.0.host.random(), &self.0.config.endpoint);
        let mut has_waited = false;
        loop {
            let join =
                Join { after, nonce, endpoint: endpoint.clone(), level: Level::of_release() };
            match self.timing_silence(self.0.map.council().attempt(&join)).await {
                // The answer's frame has told the level. The same request starts no second session.
                Some(Joined::Session(_)) if self.0.host.level().get() < Level::SERVED => {
                    if !std::mem::replace(&mut has_waited, true) {
                        let cause = Unserved(self.0.host.level().get());
                        tracing::warn!("this node is waiting to mount: {cause}");
                    }
                    self.0.host.sleep(RENEW_EVERY).await;
                }
                // That one was never renewed.
                Some(Joined::Session(id)) if has_waited => {
                    (after, nonce, has_waited) = (id.incarnation, self.0.host.random(), false);
                }
                Some(Joined::Session(id)) => {
                    self.set_removed(false);
                    return id;
                }
                Some(Joined::Behind(latest)) => after = latest,
                Some(Joined::Removed) => {
                    let remedy = match self.0.host.node().is_transient() {
                        true => {
                            ". Otherwise it has been forgotten: stop it, and run `baton join` again"
                        }
                        false => "",
                    };
                    tracing::error!(
                        "this node was removed from the cluster and cannot mount it. If `baton status` \
                         still lists it after a recovery, `baton readmit` lets it in{remedy}"
                    );
                    self.set_removed(true);
                    self.0.session_changed.notify();
                    self.0.host.sleep(LEASE).await;
                }
                Some(Joined::Outdated(format)) => {
                    tracing::error!("this node cannot mount the cluster, which is in {format}");
                    self.0.host.sleep(LEASE).await;
                }
                None => {}
            }
        }
    }

    pub fn is_renewing(&self) -> bool {
        self.0.session.borrow().renewed.is_some_and(|sent| self.0.host.now() < sent + WINDOW)
    }

    pub fn contact(&self) -> Option<Contact> {
        let session = self.0.session.borrow();
        let until = session.heard_until;
        (self.0.host.now() < until).then_some(Contact { until, voids: session.voids })
    }

    /// A daemon that has just taken a session over has no contact yet, but is not out of touch.
    pub(crate) fn has_lost_touch(&self) -> bool {
        self.contact().is_none() && self.0.host.now() >= self.0.session.borrow().inherited_until
    }

    pub async fn await_contact(&self) -> Result<Contact> {
        let mut patience = Patience::new(self);
        loop {
            if let Some(contact) = self.contact() {
                return Ok(contact);
            }
            self.check_membership()?;
            self.0.session.borrow_mut().is_renewal_awaited = true;
            self.0.renew_now.notify();
            patience.wait(&self.0.session_changed, "the council").await?;
        }
    }

    /// Whether what has been read since then may go into pages that the kernel has kept locked.
    ///
    /// Until that contact ends, a later notice settles only by our acknowledgement, which waits for a purge
    /// of those pages. After that, a notice may have let other nodes go on without us.
    pub fn has_lasted(&self, contact: Contact) -> bool {
        self.0.host.now() < contact.until
            || self.contact().is_some_and(|now| now.voids == contact.voids)
    }

    pub(crate) fn is_renewal_awaited(&self) -> bool {
        self.0.session.borrow().is_renewal_awaited
    }

    /// Renews once, then waits until the next renewal is due.
    async fn renew(&self, id: SessionId) {
        let sent = self.0.host.now();
        let acknowledged = self.0.session.borrow().acknowledged;
        let (have, lag) = (self.0.map.get().version, self.lag());
        let renew = Renew { session: id, have, acknowledged, lag };
        self.renew_while_late(renew.clone());
        let (council, asks) = (self.0.map.council(), self.must_ask_for_window(id));
        let renewal = match asks {
            true => self.timing_silence(council.attempt(&RenewWithWindow(renew))).await,
            false => self.timing_silence(self.send_renewal(&renew)).await,
        };
        let Some(renewal) = renewal else { return };
        if self.session_is(id) {
            self.open_window(id, sent, renewal);
            self.declare_level();
            self.declare_endpoint();
            self.name_lasting_opens();
        }
        let has_news = || {
            let session = self.0.session.borrow();
            let behind = session.nudged > session.noticed;
            behind
                || session.acknowledged.min(session.urgent) > acknowledged
                || session.id != Some(id)
                || !asks && self.must_ask_for_window(id)
        };
        race(self.0.renew_now.until(has_news), self.0.host.sleep_until(self.renewal_due(sent)))
            .await;
        self.0.session.borrow_mut().nudged = 0;
    }

    /// Every renewal compares, so a stray word from the node's last release is put right too.
    fn declare_level(&self) {
        let (level, map) = (Level::of_release(), self.0.map.get());
        if map.nodes.get(&self.0.host.node()).is_some_and(|info| info.level != level) {
            self.spawn(|client| async move {
                client.0.map.council().attempt(&DeclareLevel(level)).await;
            });
        }
    }

    fn declare_endpoint(&self) {
        let (endpoint, map) = (&self.0.config.endpoint, self.0.map.get());
        let known = map.nodes.get(&self.0.host.node());
        if known.is_some_and(|info| !info.stores && info.endpoint != *endpoint) {
            let declare = DeclareEndpoint(endpoint.clone());
            self.spawn(|client| async move {
                client.0.map.council().attempt(&declare).await;
            });
        }
    }

    /// After a failure the lease comes first, since an older council does not know that call.
    fn must_ask_for_window(&self, id: SessionId) -> bool {
        let (session, map) = (self.0.session.borrow(), self.0.map.get());
        map.nodes.get(&id.node).is_some_and(|info| !info.may_cache())
            && session.unanswered.is_zero()
            && (session.is_renewal_awaited || self.0.kernel.has_open_files())
    }

    async fn timing_silence<T>(&self, attempt: impl Future<Output = Option<T>>) -> Option<T> {
        let began = self.0.host.now();
        let reply = attempt.await;
        let waited = self.clusters_part_of(self.0.host.now() - began);
        let mut session = self.0.session.borrow_mut();
        session.unanswered = match reply {
            Some(_) => Duration::ZERO,
            None => session.unanswered + waited,
        };
        reply
    }

    fn open_window(&self, id: SessionId, sent: Time, renewal: Renewal) {
        let version = renewal.update.version();
        self.0.map.update(renewal.update);
        if self.0.map.get().has_expired(id) {
            return self.fenced(id);
        }
        if self.0.map.get().version < version {
            return;
        }
        // Notices come first: the new window must not cover a token that they void.
        self.act_on_notices(id);
        let mut session = self.0.session.borrow_mut();
        // Others go on when the present window ends, however many follow. If a slow daemon has not dropped its pages by
        // then, the supervisor must, and that acts only on a window that has no successor.
        let must_lapse = session.revocation_purge.is_some_and(|(purge, until)| {
            session.purges.contains(&purge) && self.0.host.now() < until
        });
        let is_heard = renewal.opens_window && !must_lapse;
        let opens_window = is_heard && session.stage == Stage::Caching;
        let window_end = if opens_window { sent + WINDOW } else { sent };
        session.is_inherited = false;
        session.window_end = window_end;
        session.renewed = Some(sent);
        if is_heard {
            (session.heard_until, session.is_renewal_awaited) = (sent + WINDOW, false);
        }
        (session.usage, session.spare) = (renewal.usage, renewal.spare);
        drop(session);
        self.0.map.heard_at(sent);
        self.0.kernel.window_moved(window_end);
        if is_heard {
            self.0.kernel.heard(sent + WINDOW);
        }
        self.0.kernel.renewed(sent + WINDOW);
        self.0.session_changed.notify();
    }

    fn act_on_notices(&self, id: SessionId) {
        let map = self.0.map.get();
        let mut session = self.0.session.borrow_mut();
        if session.noticed == map.version {
            return;
        }
        let version = map.version;
        let revocations = map.sessions.get(&id.node).map_or(0, |info| info.revocations);
        let revoked = std::mem::replace(&mut session.revocations, revocations) != revocations;
        let is_first = std::mem::replace(&mut session.noticed, version) == 0;
        session.expiry = session.expiry.max(map.expiry);
        let placed = std::mem::replace(&mut session.placement_version, map.placement_version());
        // A crowd is nudged if someone waits, and would otherwise renew twice as often while changes keep coming.
        if revoked || placed != map.placement_version() && !map.is_crowded() {
            session.urgent = session.urgent.max(version);
        }
        if revoked && map.is_slow(id.node) {
            session.revocation_purge =
                Some((session.next_purge, session.heard_until + DRIFT_MARGIN));
        }
        let terms: Vec<_> = map.shards.iter().map(|(shard, info)| (*shard, info.term)).collect();
        drop((map, session));

        if revoked {
            self.void_tokens(None);
        }
        if revoked || is_first {
            self.watch_again(None, if revoked { Unknown::NoLonger } else { Unknown::NotYet });
        }
        for (shard, term) in terms {
            self.learn_term(shard, term);
        }
        self.spawn(|client| async move {
            client.purged().await;
            let mut session = client.0.session.borrow_mut();
            session.acknowledged = session.acknowledged.max(version);
            client.0.renew_now.notify();
        });
    }

    /// Voids what earlier leaders granted. False if `term` is itself an earlier one.
    pub(crate) fn learn_term(&self, shard: ShardId, term: u64) -> bool {
        let known = self.0.cache.borrow_mut().shard(shard).raise_term(term);
        if known < term {
            self.0.session.borrow_mut().saw_new_leader = self.0.host.now();
        }
        if known != 0 && known < term {
            self.start_slowly(shard);
            self.void_tokens(Some(shard));
            self.watch_again(Some(shard), Unknown::NotYet);
        }
        known <= term
    }

    /// Voids read tokens in memory now, grants in flight included, and starts purging the kernel.
    pub(crate) fn void_tokens(&self, shard: Option<ShardId>) {
        self.0.cache.borrow_mut().void_all(shard);
        self.0.short_leases.borrow_mut().void();
        self.0.session.borrow_mut().voids += 1;
        let purge = self.0.kernel.forget_all(shard);
        // The shard may go on to show one name of our rename, so its other name must go too.
        let is_there = |name: &Token| Some(name.ino().shard()) == shard;
        let other_names = self.0.kernel.forget(self.names_in_renames(is_there));
        self.delay_acknowledgement(async { _ = join(purge, other_names).await });
    }

    /// Counts this among the purges, for which the acknowledgement of a notice waits.
    pub(crate) fn delay_acknowledgement(&self, work: impl Future<Output = ()> + 'static) {
        let mut session = self.0.session.borrow_mut();
        let number = session.next_purge;
        session.next_purge += 1;
        session.purges.insert(number);
        drop(session);
        self.spawn(|client| async move {
            work.await;
            client.0.session.borrow_mut().purges.remove(&number);
            client.0.session_changed.notify();
        });
    }

    /// Waits for the purges that have begun so far.
    pub(crate) async fn purged(&self) {
        let begun = self.0.session.borrow().next_purge;
        let done = || self.0.session.borrow().purges.range(..begun).next().is_none();
        self.0.session_changed.until(done).await;
    }

    /// The session has expired: nothing that it buffered, held or had in flight survives.
    pub(crate) fn fenced(&self, id: SessionId) {
        if !self.session_is(id) {
            return;
        }
        let proviso = match self.0.session.borrow().is_inherited {
            true => ", if any lock was held through the restart",
            false => "",
        };
        tracing::warn!(session = %id, "the lease ran out: files open for writing or locked now give EIO{proviso}");
        self.forsake_session();
    }

    fn forsake_session(&self) {
        let mut session = self.0.session.borrow_mut();
        // No write is taken before the first renewal.
        let was_saved = std::mem::take(&mut session.is_inherited);
        session.id = None;
        session.window_end = Time(0);
        session.noticed = 0;
        drop(session);
        for (_, channel) in self.0.channels.take() {
            channel.changed.notify();
        }
        let robbed = self.0.files.borrow_mut().fence(was_saved);
        let files = self.0.files.borrow().all();
        files.into_iter().for_each(|file| self.0.kernel.fenced(file.ino));
        robbed.into_iter().for_each(|ino| self.0.kernel.dropped_writes(ino));
        self.void_tokens(None);
        self.delay_acknowledgement(self.0.kernel.yield_all());
        self.0.session_changed.notify();
        self.0.renew_now.notify();
    }
}
