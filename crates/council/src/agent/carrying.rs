//! In a [crowded](baton_wire::map::ClusterMap::is_crowded) cluster a seat that does not lead answers calls all the same,
//! by asking the leader.
//!
//! It asks about renewals and reports in [`Round`]s, and supplies the map from its own replica. So the leader sends each
//! change a few times, however many nodes need it. The leader still decides each answer, and the version that it leads to.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Either, Gate, Map, Permit, Time, race};
use baton_wire::{
    Address, Call, Level, NodeId,
    council::{Led, Redirect, Relay, Renew, RenewWithWindow, Renewal},
    map::MapUpdate,
    timing::{HOLD, RENEW_EVERY, WINDOW},
};
use futures::channel::oneshot;
use serde::de::DeserializeOwned;

use super::{Agent, routes::FORWARD_WAIT};
use crate::messages::{Briefing, Forward, Regular, Report, Round, RoundAnswer, Unwelcome, Verdict};

/// A round gathers for half as long as the last one took, within these bounds. So a busy leader gets fewer.
const GATHER_MIN: Duration = Duration::from_millis(10);
const GATHER_MAX: Duration = Duration::from_millis(50);
/// About a millisecond of the leader's work.
const ROUND_MAX: usize = 512;
/// How many calls of each kind a seat has at the leader. Without a bound, callers that ask again keep a late leader so
/// late that every answer comes after its caller has given up.
const FORWARDS_MAX: u64 = 48;
/// This and [`FORWARD_WAIT`] end before the caller gives up.
const PLACE_WAIT: Duration = Duration::from_millis(120);
/// A seat that hears the leader's heartbeats and no answer for this long is cut off one way, and sends its callers there.
const UNANSWERED_MAX: Duration = Duration::from_millis(800);
// They still have a window then, although the last of their waits began just short of that.
const _: () = assert!(
    RENEW_EVERY.as_millis() + UNANSWERED_MAX.as_millis() + FORWARD_WAIT.as_millis()
        < WINDOW.as_millis()
);

/// The leader that answered a round, its answer, and the verdict on one call.
type Outcome = Led<(NodeId, Rc<RoundAnswer>, Verdict)>;
type Gathered = ((NodeId, Regular), oneshot::Sender<Outcome>);

#[derive(Default)]
pub(super) struct Carrying {
    gathered: RefCell<Vec<Gathered>>,
    last_round_took: Cell<Duration>,
    /// By method, since some kinds are held for long.
    places: RefCell<Map<u16, Gate>>,
    /// The leader that has stopped answering this seat, and since when.
    unanswered: Cell<Option<(NodeId, Time)>>,
}

impl Agent {
    pub(super) async fn carry_renewal(
        self: Rc<Self>,
        from: Address,
        renew: Renew,
        needs_window: bool,
    ) -> Led<Renewal> {
        let call = Regular::Renew { renew: renew.clone(), needs_window };
        match self.ask_in_round(from, call).await? {
            (_, answer, Verdict::Renewed { opens_window }) => Ok(Renewal {
                update: self.update_for(renew.have, &answer)?,
                opens_window,
                usage: answer.usage,
                spare: answer.spare,
            }),
            _ if needs_window => Box::pin(self.carry(from, &RenewWithWindow(renew))).await,
            _ => Box::pin(self.carry(from, &renew)).await,
        }
    }

    pub(super) async fn carry_report(
        self: Rc<Self>,
        from: Address,
        report: Report,
    ) -> Led<Result<Briefing, Unwelcome>> {
        match self.ask_in_round(from, Regular::Report(Box::new(report.clone()))).await? {
            (leader, answer, Verdict::Briefed { wants_trios }) => Ok(Ok(Briefing {
                leader,
                update: self.update_for(report.version(), &answer)?,
                wants_trios,
                seat_counts: Vec::new(),
                overdue: Vec::new(),
                absences: Vec::new(),
            })),
            _ => Box::pin(self.carry(from, &report)).await,
        }
    }

    /// It goes no further than the answer, since the leader must know of every version that a mount has been shown.
    fn update_for(&self, have: u64, answer: &RoundAnswer) -> Led<MapUpdate> {
        let seat = self.seat.borrow();
        let update = seat
            .as_ref()
            .and_then(|seat| seat.council.state().history.leading_into(have, &answer.update));
        update.ok_or(Redirect::Working)
    }

    /// Passes one call on by itself.
    pub(super) async fn carry<C: Call<Reply = Led<T>>, T: DeserializeOwned>(
        &self,
        from: Address,
        request: &C,
    ) -> Led<T> {
        let _place = self.await_place(C::METHOD).await.ok_or(Redirect::Working)?;
        let request = self.host().level().get().encode(request).into();
        let forward = Forward { from, relay: Relay { method: C::METHOD, request } };
        let answer = self.ask_leader(&forward, |answer| Level::decode(&answer?).ok()).await;
        answer.map(|(_, answer)| answer).inspect_err(|redirect| self.let_go(from, redirect))
    }

    /// Gives leave to pass a call on, or else nothing once the call has been held for long enough to be refused.
    pub(super) async fn await_place(&self, method: u16) -> Option<Permit> {
        let new = || Gate::new(FORWARDS_MAX);
        let gate = self.carrying.places.borrow_mut().entry(method).or_insert_with(new).clone();
        let place = self.host().timeout(PLACE_WAIT, gate.enter(1)).await.ok();
        if place.is_none() {
            self.host().sleep(HOLD - PLACE_WAIT).await;
        }
        place
    }

    async fn ask_in_round(self: &Rc<Self>, from: Address, call: Regular) -> Outcome {
        let (sender, outcome) = oneshot::channel();
        if self.carrying.gathered.borrow().is_empty() {
            self.host().spawn(self.clone().send_rounds());
        }
        self.carrying.gathered.borrow_mut().push(((from.node, call), sender));
        let outcome = outcome.await.unwrap_or(Err(Redirect::NotLeader(None)));
        outcome.inspect_err(|redirect| self.let_go(from, redirect))
    }

    async fn send_rounds(self: Rc<Self>) {
        let gather_for = (self.carrying.last_round_took.get() / 2).clamp(GATHER_MIN, GATHER_MAX);
        self.host().sleep(gather_for).await;
        let mut gathered = self.carrying.gathered.take();
        while !gathered.is_empty() {
            let round = gathered.split_off(gathered.len().saturating_sub(ROUND_MAX));
            self.host().spawn(self.clone().send_round(round));
        }
    }

    async fn send_round(self: Rc<Self>, gathered: Vec<Gathered>) {
        let (calls, senders): (_, Vec<_>) = gathered.into_iter().unzip();
        let have = self.seat.borrow().as_ref().map_or(0, |it| it.council.state().map().version);
        let sent = self.host().now();
        let answer = self.ask_leader(&Round { have, calls }, Some).await;
        self.carrying.last_round_took.set(self.host().now() - sent);
        let answer = answer.map(|(leader, answer)| (leader, Rc::new(answer)));
        for (place, sender) in senders.into_iter().enumerate() {
            let _may_have_gone = sender.send(answer.clone().map(|(leader, answer)| {
                let verdict = answer.verdicts.get(place).copied().unwrap_or(Verdict::Apart);
                (leader, answer, verdict)
            }));
        }
    }

    /// Gives the leader and its answer, or else what to tell the callers. It never fails at once, since they must not spin.
    async fn ask_leader<C: Call, T>(
        &self,
        request: &C,
        unwrap: impl FnOnce(C::Reply) -> Option<Led<T>>,
    ) -> Led<(NodeId, T)> {
        let (host, began) = (self.host(), self.host().now());
        let Some(leader) = self.raft_leader().filter(|leader| *leader != host.node()) else {
            return Err(self.await_leader().await);
        };
        let ask = async {
            let answer = self.rpc.call(leader, request, FORWARD_WAIT).await.ok().and_then(unwrap);
            if answer.is_none() {
                host.sleep_until(began + HOLD).await;
            }
            answer
        };
        match race(ask, self.changed.until(|| self.raft_leader() != Some(leader))).await {
            Either::Left(Some(answer)) => {
                self.carrying.unanswered.set(None);
                answer.map(|answer| (leader, answer))
            }
            Either::Left(None) => {
                let earlier = self.carrying.unanswered.get().filter(|it| it.0 == leader);
                let since = earlier.map_or(began, |it| it.1);
                self.carrying.unanswered.set(Some((leader, since)));
                // Without heartbeats this replica soon gives the leader up.
                let is_missed =
                    self.seat.borrow().as_ref().is_some_and(|it| it.group.misses_leader());
                match is_missed || host.now() - since < UNANSWERED_MAX {
                    true => Err(Redirect::Working),
                    false => Err(Redirect::NotLeader(self.hint())),
                }
            }
            Either::Right(()) => Err(Redirect::Working),
        }
    }

    /// Holds calls through an election, or while this seat founds the cluster.
    async fn await_leader(&self) -> Redirect {
        let me = self.host().node();
        let is_decided =
            || self.leader().is_some() || self.raft_leader().is_some_and(|it| it != me);
        let _ = self.host().timeout(HOLD, self.changed.until(is_decided)).await;
        match is_decided() || self.is_taking_office() {
            true => Redirect::Working,
            false => Redirect::NotLeader(self.hint()),
        }
    }
}
