//! Answers what mounts and shards ask about sessions and notices.

use std::{rc::Rc, time::Duration};

use baton_consensus::NotLeader;
use baton_host::{Map, Set, Time};
use baton_wire::{
    Address, Level, NodeId, Role, SessionId,
    council::{
        Announce, AwaitRevoke, BeginRevoke, DeclareEndpoint, FindStraggler, IsOutOfTouch, Join,
        Joined, Leave, Nudge, Renew, RenewWithWindow, Renewal, ReportCrash, Revoke, Straggler,
    },
    map::{ClusterMap, Standing},
    room,
    timing::LEASE,
};

use super::{Answer, Leader};
use crate::{
    leases::gets_windows,
    state::{Arrival, Command, State},
};

/// How often a revocation looks whether it has settled.
const REVOKE_POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Revocations {
    /// By asker, nonce and session, so that a repeated request waits for the same notice.
    requests: Map<(NodeId, u64, SessionId), Request>,
    /// The sessions for which a notice is on its way through the log.
    proposed: Set<SessionId>,
}

struct Request {
    arrived: Time,
    /// What the session had been shown by then.
    shown: u64,
    notice: Option<u64>,
}

impl Revocations {
    /// A request that is repeated even later than this is merely served again.
    pub fn forget_old(&mut self, now: Time) {
        self.requests.retain(|_, request| now - request.arrived < LEASE);
    }
}

impl Leader {
    pub async fn declare_endpoint(
        self: Rc<Self>,
        node: NodeId,
        DeclareEndpoint(endpoint): DeclareEndpoint,
    ) -> Answer<()> {
        let is_news = |map: &ClusterMap| {
            map.level >= Level(8)
                && map.nodes.get(&node).is_some_and(|it| !it.stores && it.endpoint != endpoint)
        };
        if !is_news(self.council.state().map()) {
            return Ok(());
        }
        self.commit(Command::DeclareEndpoint(node, endpoint)).await
    }

    pub async fn join(self: Rc<Self>, node: NodeId, join: Join) -> Answer<Joined> {
        if !self.council.state().map().lets_mount(node) {
            self.confirm().await?;
            if !self.council.state().map().lets_mount(node) {
                return Ok(Joined::Removed);
            }
        }
        let join = join.into();
        if self.council.state().answer_join(node, &join).is_none() {
            self.sit_out_crash_loop(node, &join).await?;
            let replaces =
                self.council.state().is_live(SessionId { node, incarnation: join.after });
            self.commit_quietly(Command::Join(node, join.clone())).await?;
            if replaces {
                self.hurry();
            }
        }
        let state = self.council.state();
        // A notice for an earlier session must not be reused for this one.
        self.leases.borrow_mut().show(node, state.map().version);
        state.answer_join(node, &join).ok_or(NotLeader)
    }

    async fn sit_out_crash_loop(&self, node: NodeId, join: &Arrival) -> Answer<()> {
        let last = SessionId { node, incarnation: join.after };
        let is_live = |session| self.council.state().is_live(session);
        let due = self.crash_loops.borrow_mut().delay(node, join.nonce, self.host().now(), is_live);
        if let Some(due) = due {
            // Its locks and files are not kept from the others meanwhile.
            if is_live(last) {
                tracing::warn!(%node, "delaying the next session of a node that keeps crashing");
                self.commit(Command::Expire(vec![last])).await?;
            }
            self.host().sleep_until(due).await;
        }
        let next = SessionId { node, incarnation: join.after + 1 };
        self.crash_loops.borrow_mut().note_start(next, self.host().now());
        Ok(())
    }

    pub async fn renew(self: Rc<Self>, node: NodeId, renew: Renew) -> Answer<Renewal> {
        self.answer_renewal(node, renew, false).await
    }

    pub async fn renew_with_window(
        self: Rc<Self>,
        node: NodeId,
        RenewWithWindow(renew): RenewWithWindow,
    ) -> Answer<Renewal> {
        self.answer_renewal(node, renew, true).await
    }

    async fn answer_renewal(
        self: Rc<Self>,
        node: NodeId,
        renew: Renew,
        needs_window: bool,
    ) -> Answer<Renewal> {
        let (session, arrived) = (renew.session, self.host().now());
        self.hear_renewal(node, &renew, arrived)?;
        self.confirm().await?;
        if !self.council.state().has_started(session) {
            tracing::warn!(%session, "refused to renew a session that was never started");
            return Err(NotLeader);
        }
        // Nothing is applied between noting the window and reading the map that opens it.
        let mut opens_window = None;
        self.council
            .until(|state| {
                opens_window = self.grant_renewal(session, arrived, needs_window, state.map());
                opens_window.is_some()
            })
            .await;
        Ok(Renewal {
            opens_window: opens_window == Some(true),
            update: self.council.state().history.since(renew.have),
            usage: self.usage.get(),
            spare: self.spare(),
        })
    }

    pub(super) fn hear_renewal(&self, node: NodeId, renew: &Renew, arrived: Time) -> Answer<()> {
        let session = renew.session;
        if session.node != node {
            tracing::warn!(%node, %session, "refused to renew another node's session");
            return Err(NotLeader);
        }
        self.leases.borrow_mut().hear(session, renew.acknowledged);
        self.laggards.borrow_mut().hear(node, renew.lag, arrived);
        Ok(())
    }

    /// Notes an answer with this map, and gives whether it opens a window. With nothing, the answer must wait for
    /// the session's expiry.
    pub(super) fn grant_renewal(
        &self,
        session: SessionId,
        arrived: Time,
        needs_window: bool,
        map: &ClusterMap,
    ) -> Option<bool> {
        let mut leases = self.leases.borrow_mut();
        leases.renew(session, arrived, map).then_some(())?;
        if needs_window {
            leases.open_window(session, arrived, map);
        }
        Some(needs_window || gets_windows(map, session.node))
    }

    pub(super) fn spare(&self) -> u64 {
        if self.host().level().get() >= room::LEVEL { self.spare.get() } else { 0 }
    }

    pub async fn leave(self: Rc<Self>, node: NodeId, leave: Leave) -> Answer<()> {
        let Leave { session, is_purged, holds_nothing } = leave;
        if session.node != node {
            tracing::warn!(%node, %session, "refused to end another node's session");
            return Err(NotLeader);
        }
        // A commit shows just as well that we lead.
        if !self.council.state().is_live(session) {
            self.confirm().await?;
        }
        if !self.council.state().is_live(session) {
            return Ok(());
        }
        self.leases.borrow_mut().condemn(session);
        if is_purged {
            self.leases.borrow_mut().hear(session, u64::MAX);
        }
        let is_transient =
            self.council.state().map().nodes.get(&node).is_some_and(|info| info.is_transient);
        let level = self.council.state().map().level;
        self.commit_quietly(match is_transient {
            true => Command::SetStanding(node, Standing::Removed),
            false if level >= Level(8) => Command::Leave(session),
            false => Command::Expire(vec![session]),
        })
        .await?;
        if !holds_nothing {
            self.hurry();
        }
        Ok(())
    }

    /// The session may have expired already, with a window still open.
    pub async fn report_crash(self: Rc<Self>, node: NodeId, report: ReportCrash) -> Answer<()> {
        let session = report.session;
        if session.node != node {
            tracing::warn!(%node, %session, "refused to end another node's session");
            return Err(NotLeader);
        }
        self.confirm().await?;
        let is_live = self.council.state().is_live(session);
        if is_live {
            tracing::warn!(%session, "expiring a session whose daemon has crashed");
            self.leases.borrow_mut().condemn(session);
        }
        if is_live || self.council.state().map().has_expired(session) {
            self.leases.borrow_mut().hear(session, u64::MAX);
        }
        if is_live { self.commit(Command::Expire(vec![session])).await } else { Ok(()) }
    }

    pub async fn announce(self: Rc<Self>, node: NodeId, announce: Announce) -> Answer<Option<u64>> {
        let Announce { shard, term, .. } = announce;
        let latest = || self.council.state().map().shards.get(&shard).map(|info| info.term);
        // Only a deposed leader can be ignorant of a shard, and its "no" would be final.
        if latest().ok_or(NotLeader)? < term {
            self.commit(Command::Announce(node, announce.into())).await?;
        }
        let notice = self.council.state().announced_at.get(&shard).copied();
        if let Some(notice) = notice.filter(|_| latest() == Some(term)) {
            self.settle(notice).await;
        }
        Ok((latest() == Some(term)).then(|| self.council.state().map().expiry))
    }

    /// It relies on the [`Announce`] that goes with it, to log the notice and have it watched.
    pub async fn find_straggler(
        self: Rc<Self>,
        _: NodeId,
        ask: FindStraggler,
    ) -> Answer<Option<Straggler>> {
        let FindStraggler { shard, term } = ask;
        let latest = |state: &State| state.map().shards.get(&shard).map(|info| info.term);
        self.council.until(|state| latest(state) >= Some(term)).await;
        let notice = self.council.state().announced_at.get(&shard).copied().ok_or(NotLeader)?;
        let straggler = || self.nearly_settled.get().filter(|(_, version)| *version >= notice);
        self.settling.until(|| straggler().is_some() || self.settled.get() >= notice).await;
        let state = self.council.state();
        let straggler = straggler().filter(|_| latest(&state) == Some(term));
        Ok(straggler.map(|(node, _)| Straggler { node, expiry: state.map().expiry }))
    }

    pub async fn revoke(self: Rc<Self>, node: NodeId, revoke: Revoke) -> Answer<u64> {
        let session = revoke.session;
        let notice = self.clone().begin_revoke(node, BeginRevoke(revoke)).await?;
        Ok(self.settle_for(session, notice).await)
    }

    pub async fn await_revoke(self: Rc<Self>, node: NodeId, ask: AwaitRevoke) -> Answer<u64> {
        // A leader that was deposed before the notice knows nothing of its successor's renewals.
        self.confirm().await?;
        // A recovery may have lost the notice.
        if ask.life != self.council.state().map().life {
            return self.revoke(node, ask.revoke).await;
        }
        Ok(self.settle_for(ask.revoke.session, ask.notice).await)
    }

    pub async fn begin_revoke(self: Rc<Self>, node: NodeId, begin: BeginRevoke) -> Answer<u64> {
        let Revoke { session, nonce } = begin.0;
        self.crash_loops.borrow_mut().note_missed_recall(session.node);
        let key = (node, nonce, session);
        let (shown, notice) = {
            let (arrived, shown) = (self.host().now(), self.leases.borrow().shown(session.node));
            let requests = &mut self.revocations.borrow_mut().requests;
            let request = requests.entry(key).or_insert(Request { arrived, shown, notice: None });
            (request.shown, request.notice)
        };
        let notice = match notice {
            Some(notice) => notice,
            None => self.unseen_notice(session, shown).await?,
        };
        if let Some(request) = self.revocations.borrow_mut().requests.get_mut(&key) {
            request.notice = Some(notice);
        }
        Ok(notice)
    }

    /// Gives the latest expiry number.
    async fn settle_for(&self, session: SessionId, notice: u64) -> u64 {
        while !self.leases.borrow().has_settled_for(session, notice, self.host().now()) {
            self.host().sleep(REVOKE_POLL).await;
        }
        self.council.state().map().expiry
    }

    pub async fn is_out_of_touch(self: Rc<Self>, _: NodeId, ask: IsOutOfTouch) -> Answer<bool> {
        if !self.leases.borrow().is_out_of_touch(ask.0, self.host().now()) {
            return Ok(false);
        }
        // A successor may have renewed it.
        self.confirm().await?;
        Ok(true)
    }

    /// A notice that voids the session's tokens and is later than `shown`. The session acts on it
    /// after it got any token that the asker has in mind, so one will do for many askers.
    async fn unseen_notice(self: &Rc<Self>, session: SessionId, shown: u64) -> Answer<u64> {
        // A successor may have shown the session more than we know.
        self.confirm().await?;
        let usable = |state: &State| {
            if state.is_live(session) {
                state.revoked_at.get(&session.node).copied().filter(|&notice| notice > shown)
            } else {
                Some(state.map().version)
            }
        };
        self.council
            .until(|state| {
                if usable(state).is_none() && self.revocations.borrow_mut().proposed.insert(session)
                {
                    self.host().spawn(self.clone().log_revocation(session));
                }
                usable(state).is_some()
            })
            .await;
        usable(&self.council.state()).ok_or(NotLeader)
    }

    async fn log_revocation(self: Rc<Self>, session: SessionId) {
        tracing::info!(%session, "revoking the read tokens of a session that missed a recall");
        // If this fails, the askers are told to ask again.
        let _ = self.commit_quietly(Command::Revoke(session)).await;
        if session.node.is_transient() {
            let nudge = Nudge { version: self.council.state().map().version };
            self.rpc.cast(Address { node: session.node, role: Role::Mount }, &nudge);
        }
        self.revocations.borrow_mut().proposed.remove(&session);
    }
}
