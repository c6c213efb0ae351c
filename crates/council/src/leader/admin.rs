//! Answers operators.

use std::{rc::Rc, time::Duration};

use baton_wire::{
    Address, Level, NodeId, Role, SessionId,
    admin::{
        Abandon, DeclareDead, Denied, Evict, GetMap, GetStatus, Invite, InviteLimited, Park,
        Safety, SetRebuildCap, SetStanding, Status, WriteOff, WriteOffDisks,
    },
    council::Forfeit,
    limits,
    map::{ClusterMap, Standing},
    timing::HOLD,
};

use super::{Answer, Leader, status::status};
use crate::{
    leases::live_sessions,
    margin::{Margin, with_those_in_maintenance},
    messages::Stamp,
    plan,
    state::{Command, may_take_standing},
};

/// The map says who is silent only as long as the council can commit. While a commit is this late,
/// no status is given...
const COMMIT_LATE: Duration = Duration::from_secs(2);
/// ...and from this on, the status says that the council is stuck.
const COMMIT_STUCK: Duration = Duration::from_secs(9);
/// Long enough for a node to find a new leader and report to it.
const ROLL_CALL: Duration = Duration::from_millis(1500);
const ROLL_CALL_POLL: Duration = Duration::from_millis(10);

impl Leader {
    pub async fn get_status(self: Rc<Self>, _: NodeId, _: GetStatus) -> Answer<Status> {
        self.await_roll_call().await;
        self.confirm().await?;
        let waited = || self.committing_since.get().map(|since| self.host().now() - since);
        while waited().is_some_and(|time| (COMMIT_LATE..COMMIT_STUCK).contains(&time)) {
            self.host().sleep(HOLD / 3).await;
        }
        let mut status = self.status();
        if self.host().level().get() < Level(10) {
            status.nodes.iter_mut().for_each(|row| row.votes_in_doubt = 0);
        }
        if waited() >= Some(COMMIT_STUCK) {
            if status.safety != Safety::Lost {
                status.safety = Safety::Unavailable;
            }
            for (node, condition) in self.roster.borrow().corrections(self.council.state().map()) {
                let row = status.nodes.iter_mut().find(|row| row.node == node);
                row.into_iter().for_each(|row| row.info.silent = condition.silent);
            }
        }
        Ok(status)
    }

    pub async fn get_map(self: Rc<Self>, _: NodeId, _: GetMap) -> Answer<Box<ClusterMap>> {
        self.confirm().await?;
        Ok(Box::new(self.council.state().map().clone()))
    }

    pub async fn set_standing(
        self: Rc<Self>,
        _: NodeId,
        asked: SetStanding,
    ) -> Answer<Result<(), Denied>> {
        let SetStanding { node, standing } = asked;
        if standing == Standing::Maintenance {
            self.await_roll_call().await;
        }
        self.confirm().await?;
        // A transient mount can be forgotten between two copies of the request that removed it.
        if standing == Standing::Removed && self.council.state().map().has_forgotten(node) {
            return Ok(Ok(()));
        }
        let current = self.council.state().map().nodes.get(&node).map(|info| info.standing);
        let allowed = may_take_standing(&self.council.state(), node, standing);
        // Also if it is in maintenance already, since whoever asks again is about to stop it.
        if allowed.is_ok() && standing == Standing::Maintenance && self.is_needed(node) {
            return Ok(Err(Denied::Needed));
        }
        if allowed.is_err() || current == Some(standing) {
            self.await_removal(node).await;
            return Ok(allowed);
        }
        if standing == Standing::Draining && !self.others_have_room_for(node) {
            return Ok(Err(Denied::TooLittleRoom));
        }
        let live = live_sessions(self.council.state().map()).find(|it| it.node == node);
        if let Some(live) = live.filter(|_| standing == Standing::Removed) {
            let last = self.leases.borrow_mut().bar(live, self.host().now());
            self.stop_renewing(last);
            self.council.until(|state| state.map().has_expired(last)).await;
        }
        tracing::info!(%node, ?standing, "an operator changed a node's standing");
        let outcome = self.log(Command::SetStanding(node, standing)).await?;
        self.await_removal(node).await;
        Ok(outcome)
    }

    /// If the node has been removed, waits until it can change nothing.
    async fn await_removal(&self, node: NodeId) {
        let is_unsettled = |map: &ClusterMap| {
            map.nodes.get(&node).is_some_and(|it| it.standing == Standing::Removed)
                && map.sessions.get(&node).is_some_and(|it| it.expiry > map.expiry_settled)
        };
        self.council.until(|state| !is_unsettled(state.map())).await;
    }

    pub async fn park(
        self: Rc<Self>,
        _: NodeId,
        Park { nodes, parking }: Park,
    ) -> Answer<Result<(), Denied>> {
        self.confirm().await?;
        if self.council.state().map().level < Park::LEVEL {
            return Ok(Err(Denied::OldRelease));
        }
        // The entry is written at the host's level, which may be a moment behind the map's.
        self.host().level().learn(Park::LEVEL);
        tracing::info!(?nodes, ?parking, "an operator is parking nodes");
        self.log(Command::Park(nodes, parking)).await
    }

    pub async fn invite(self: Rc<Self>, _: NodeId, invite: Invite) -> Answer<()> {
        self.commit(Command::Invite(invite.node, invite.endpoint)).await
    }

    pub async fn invite_limited(
        self: Rc<Self>,
        _: NodeId,
        InviteLimited(limits, Invite { node, endpoint }): InviteLimited,
    ) -> Answer<bool> {
        self.confirm().await?;
        // The entry is written at the host's level, which may be a moment behind the map's.
        let level = self.council.state().map().level;
        self.host().level().learn(level);
        if level >= limits::LEVEL {
            self.commit(Command::InviteLimited(node, endpoint, limits)).await?;
        }
        Ok(self.council.state().map().nodes.get(&node).is_some_and(|it| it.limits == limits))
    }

    pub async fn evict(
        self: Rc<Self>,
        _: NodeId,
        Evict { session }: Evict,
    ) -> Answer<Result<(), Denied>> {
        self.confirm().await?;
        if self.council.state().is_live(session) {
            tracing::warn!(%session, "an operator is evicting a session");
            self.stop_renewing(session);
        } else if !self.council.state().map().has_expired(session) {
            return Ok(Err(Denied::Unknown));
        }
        self.await_settled_expiry(session).await;
        Ok(Ok(()))
    }

    /// A wrong word costs errors and copying, and no promise. It spares only the lease: the expiry still waits
    /// for the session's window and for every shard's [fence](crate::fences).
    pub async fn declare_dead(
        self: Rc<Self>,
        _: NodeId,
        DeclareDead { node }: DeclareDead,
    ) -> Answer<Result<(), Denied>> {
        self.confirm().await?;
        let Some(info) = self.council.state().map().nodes.get(&node).cloned() else {
            return Ok(Err(Denied::Unknown));
        };
        let latest = self.council.state().map().sessions.get(&node).map(|it| it.incarnation);
        let session = latest.map(|incarnation| SessionId { node, incarnation });
        let live = session.filter(|it| self.council.state().is_live(*it));
        let of_mount = live.map(|it| self.leases.borrow().silence(it));
        let of_agent = info.is_storage_member().then(|| self.roster.borrow().silence(node));
        if of_mount.into_iter().chain(of_agent).any(|it| it < DeclareDead::SILENCE_MIN) {
            return Ok(Err(Denied::InTouch));
        }
        if info.is_storage_member() {
            self.roster.borrow_mut().presume_dead(node);
        }
        if let Some(live) = live {
            tracing::warn!(%node, "an operator has declared a node dead");
            self.leases.borrow_mut().condemn(live);
            self.commit(Command::Expire(vec![live])).await?;
        }
        if let Some(session) = session {
            self.await_settled_expiry(session).await;
        }
        Ok(Ok(()))
    }

    async fn await_settled_expiry(&self, session: SessionId) {
        self.council.until(|state| state.map().has_expired(session)).await;
        self.hurry();
        self.council.until(|state| state.map().has_settled_expiry(session)).await;
    }

    fn stop_renewing(&self, session: SessionId) {
        self.leases.borrow_mut().evict(session);
        self.rpc.cast(Address { node: session.node, role: Role::Mount }, &Forfeit { session });
    }

    pub async fn set_rebuild_cap(self: Rc<Self>, _: NodeId, asked: SetRebuildCap) -> Answer<()> {
        self.confirm().await?;
        if self.council.state().map().rebuild_cap != asked.bytes_per_second {
            self.commit(Command::RebuildCap(asked.bytes_per_second)).await?;
        }
        Ok(())
    }

    pub async fn write_off(self: Rc<Self>, _: NodeId, WriteOff { trios }: WriteOff) -> Answer<()> {
        let steps = self.plan(|state, roster| plan::write_off(state, roster, &trios));
        if steps.is_empty() {
            return self.confirm().await;
        }
        tracing::warn!(?trios, "an operator has given up on these trios' missing chunks");
        self.commit(Command::Plan(steps)).await
    }

    pub async fn write_off_disks(self: Rc<Self>, _: NodeId, asked: WriteOffDisks) -> Answer<()> {
        tracing::warn!(nodes = ?asked.nodes, "an operator has given up on these nodes' disks");
        let at_stake = |node: &NodeId| {
            plan::trios_at_stake(&self.council.state(), &self.roster.borrow(), *node, |_| true)
        };
        let trios = asked.nodes.iter().flat_map(at_stake).collect();
        self.commit(Command::MarkWrittenOff(trios)).await?;
        self.commit(Command::WriteOffDisks(asked.nodes)).await
    }

    /// Says on the nodes' behalf what one says that starts without its disk. That voids nothing:
    /// until the groups have replaced them, they are the only spare votes.
    pub async fn abandon(
        self: Rc<Self>,
        _: NodeId,
        Abandon { nodes }: Abandon,
    ) -> Answer<Result<(), Denied>> {
        self.await_roll_call().await;
        loop {
            match self.next_to_disclaim(&nodes) {
                Err(denied) => return Ok(Err(denied)),
                Ok(Some(_)) if cfg!(sabotage = "absent-disk") => {
                    return self.log(Command::Abandon(nodes)).await;
                }
                Ok(Some((node, recorded))) => {
                    tracing::warn!(%node, "an operator has had the groups go on without a node");
                    self.roster.borrow_mut().discount(node);
                    self.commit(Command::Disclaim(node, recorded)).await?;
                }
                Ok(None) => return self.confirm().await.map(Ok),
            }
        }
    }

    /// The first of these absent nodes that the groups still wait for, with its disk.
    fn next_to_disclaim(&self, nodes: &[NodeId]) -> Result<Option<(NodeId, Stamp)>, Denied> {
        let (state, roster) = (self.council.state(), self.roster.borrow());
        for node in nodes {
            let info = state.map().nodes.get(node).filter(|info| info.stores);
            if !info.ok_or(Denied::Unknown)?.silent && roster.last_report(*node).is_some() {
                return Err(Denied::InTouch);
            }
        }
        let mut disks = nodes.iter().filter_map(|node| Some((*node, *state.disks.get(node)?)));
        Ok(disks.find(|&(node, recorded)| state.takes_disclaimer(node, recorded)))
    }

    /// A new leader has heard nobody vouch for anything. This waits until those who can have.
    async fn await_roll_call(&self) {
        let is_due = || {
            let (state, roster) = (self.council.state(), self.roster.borrow());
            let mut nodes = state.map().nodes.iter();
            nodes.any(|(&node, info)| {
                info.stores
                    && !info.silent
                    && info.standing != Standing::Removed
                    && roster.last_report(node).is_none()
                    && roster.silence(node) < ROLL_CALL
            })
        };
        while is_due() {
            self.host().sleep(ROLL_CALL_POLL).await;
        }
    }

    fn status(&self) -> Status {
        status(
            &self.council.state(),
            &self.roster.borrow(),
            &self.progress.borrow(),
            self.host().node(),
            self.summarize_snapshots(),
        )
    }

    fn is_needed(&self, node: NodeId) -> bool {
        let state = self.council.state();
        let stopping = with_those_in_maintenance(state.map(), &[node].into());
        Margin::by_roster(&state, &self.roster.borrow(), &stopping).needed.contains(&node)
    }

    fn others_have_room_for(&self, node: NodeId) -> bool {
        let (mut to_move, mut room) = (0_u64, 0_u64);
        for other in self.status().nodes {
            if other.node == node || other.info.standing == Standing::Draining {
                to_move = to_move.saturating_add(other.stored);
            } else if other.info.is_serving() && !other.info.full {
                room = room.saturating_add(other.free);
            }
        }
        to_move <= room
    }
}
