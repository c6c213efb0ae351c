//! In a [crowded](baton_wire::map::ClusterMap::is_crowded) cluster a seat that does not lead answers calls all the same,
//! by asking the leader.
//!
//! It supplies the map from its own replica, and the leader adds only what is later. So the leader sends no change more
//! than a few times, however many nodes need it. The leader still decides each answer, and the version that it leads to.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::{Either, Time, race};
use baton_wire::{
    Address, Call, Level, NodeId,
    council::{Led, Redirect, Relay, Renew, RenewWithWindow, Renewal},
    map::MapUpdate,
    timing::{HOLD, RENEW_EVERY, WINDOW},
};
use bytes::Bytes;
use serde::de::DeserializeOwned;

use super::{Agent, routes::FORWARD_WAIT};
use crate::messages::{Briefing, CheckIn, Forward, Report, Unwelcome};

/// A seat that hears the leader's heartbeats and no answer for this long is cut off one way, and sends its callers there.
const UNANSWERED_MAX: Duration = Duration::from_millis(800);
// They still have a window then, although the last of their waits began just short of that.
const _: () = assert!(
    RENEW_EVERY.as_millis() + UNANSWERED_MAX.as_millis() + FORWARD_WAIT.as_millis()
        < WINDOW.as_millis()
);

/// These wait for a read-index and nothing else, so a batch of them is answered together.
const BATCHED: [u16; 4] = [Renew::METHOD, RenewWithWindow::METHOD, Report::METHOD, CheckIn::METHOD];

/// The leader that has stopped answering this seat, and since when.
#[derive(Default)]
pub(super) struct Unanswered(Cell<Option<(NodeId, Time)>>);

/// A call whose answer brings the caller's map up to date.
pub(super) trait Updating<T> {
    fn have(&self) -> u64;
    /// Has the leader leave out the map up to this version.
    fn supply(&mut self, version: u64);
    fn update_in(answer: &mut T) -> Option<&mut MapUpdate>;
}

impl Updating<Renewal> for Renew {
    fn have(&self) -> u64 {
        self.have
    }

    fn supply(&mut self, version: u64) {
        self.have = version;
    }

    fn update_in(answer: &mut Renewal) -> Option<&mut MapUpdate> {
        Some(&mut answer.update)
    }
}

impl Updating<Renewal> for RenewWithWindow {
    fn have(&self) -> u64 {
        self.0.have()
    }

    fn supply(&mut self, version: u64) {
        self.0.supply(version);
    }

    fn update_in(answer: &mut Renewal) -> Option<&mut MapUpdate> {
        Renew::update_in(answer)
    }
}

impl Updating<Result<Briefing, Unwelcome>> for Report {
    fn have(&self) -> u64 {
        self.have
    }

    fn supply(&mut self, version: u64) {
        self.supplied = version;
    }

    fn update_in(answer: &mut Result<Briefing, Unwelcome>) -> Option<&mut MapUpdate> {
        answer.as_mut().ok().map(|briefing| &mut briefing.update)
    }
}

impl Agent {
    /// Like [`carry`](Self::carry), with the map from this seat.
    pub(super) async fn carry_with_map<
        C: Call<Reply = Led<T>> + Updating<T>,
        T: DeserializeOwned,
    >(
        self: Rc<Self>,
        from: Address,
        mut request: C,
    ) -> Led<T> {
        // It is taken first, since the replica may soon be ahead of the answer, and the leader must know of every
        // version that a mount has been shown.
        let known = self.seat.borrow().as_ref().and_then(|seat| {
            let (state, have) = (seat.council.state(), request.have());
            (self.raft_leader().is_some() && have < state.map().version)
                .then(|| state.history.since(have))
        });
        known.iter().for_each(|known| request.supply(known.version()));
        let mut answer = self.carry(from, request).await?;
        if let Some((known, update)) = known.zip(C::update_in(&mut answer)) {
            update.begin_with(known);
        }
        Ok(answer)
    }

    /// Gives the leader's answer, or has the caller ask again.
    pub(super) async fn carry<C: Call<Reply = Led<T>>, T: DeserializeOwned>(
        self: Rc<Self>,
        from: Address,
        request: C,
    ) -> Led<T> {
        let (host, began) = (self.host(), self.host().now());
        let Some(leader) = self.raft_leader().filter(|leader| *leader != host.node()) else {
            return Err(self.await_leader(from).await);
        };
        let request = host.level().get().encode(&request).into();
        let forward = Forward { from, relay: Relay { method: C::METHOD, request } };
        let ask = async {
            let answer = self.forward(leader, forward).await;
            if answer.is_none() {
                host.sleep_until(began + HOLD).await;
            }
            answer
        };
        match race(ask, self.changed.until(|| self.raft_leader() != Some(leader))).await {
            Either::Left(Some(answer)) => {
                self.unanswered.0.set(None);
                answer.and_then(|it| Level::decode(&it).ok()).unwrap_or(Err(Redirect::Working))
            }
            Either::Left(None) => {
                let earlier = self.unanswered.0.get().filter(|it| it.0 == leader);
                let since = earlier.map_or(began, |it| it.1);
                self.unanswered.0.set(Some((leader, since)));
                // Without heartbeats this replica soon gives the leader up.
                let is_missed =
                    self.seat.borrow().as_ref().is_some_and(|it| it.group.misses_leader());
                if is_missed || host.now() - since < UNANSWERED_MAX {
                    return Err(Redirect::Working);
                }
                self.let_go(from);
                Err(Redirect::NotLeader(self.hint()))
            }
            Either::Right(()) => Err(Redirect::Working),
        }
    }

    /// Gives nothing unless the leader has been heard. It may have had no answer ready for this call.
    async fn forward(self: &Rc<Self>, leader: NodeId, forward: Forward) -> Option<Option<Bytes>> {
        match BATCHED.contains(&forward.relay.method) {
            true => self.forward_in_batch(forward).await,
            false => self.rpc.call(leader, &forward, FORWARD_WAIT).await.ok()?.map(Some),
        }
    }

    /// Holds a call through an election, or while this seat founds the cluster, since a crowd must not spin.
    async fn await_leader(&self, caller: Address) -> Redirect {
        let me = self.host().node();
        let is_decided =
            || self.leader().is_some() || self.raft_leader().is_some_and(|it| it != me);
        let _ = self.host().timeout(HOLD, self.changed.until(is_decided)).await;
        if is_decided() || self.is_taking_office() {
            return Redirect::Working;
        }
        self.let_go(caller);
        Redirect::NotLeader(self.hint())
    }
}
