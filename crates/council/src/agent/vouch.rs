//! Lets a seat help to elect a council when there is none to check its disk.
//!
//! After a power cut no leader exists, so the seats check each other: each remembers the others'
//! latest stamps. A stamp that the council has logged is known to two other seats at least, so if
//! all but one of the others have no objection, this disk is not older than that stamp.
//!
//! With two seats dead only two others can answer. Their word is taken after a short wait, which
//! proves nothing, but only lets the replica start. It votes when its probation is over, and the
//! same questions tell it which voters have nothing and need not be waited for.

use std::{collections::BTreeMap, future::ready, rc::Rc, time::Duration};

use baton_host::race;
use baton_rpc::{Rpc, Seed};
use baton_wire::{
    Address, Call, Life, NodeId, ReplicaId, Role,
    admin::{Awaited, CarryOn, GetAwaited},
};
use futures::future::join_all;

use super::{Agent, Forever, Trust};
use crate::{
    messages::{Testimony, Vouch, Witness},
    recover::messages::GetLife,
    state::QUORUM,
};

/// How long the other seats are waited for, once just enough have answered.
const GRACE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(20);
/// The wait for testimony starts short, since peers that are still starting drop the question.
const WAIT_FIRST: Duration = Duration::from_millis(50);
const WAIT_LONGEST: Duration = Duration::from_millis(800);

/// Answers for a node that runs no agent, since its disk is damaged or is not its own.
pub fn testify_to_nothing(rpc: &Rpc, seats: Vec<Seed>) {
    let host = rpc.host().clone();
    rpc.serve(move |from, vouch: Vouch| {
        host.introduce(from.node, &vouch.endpoint);
        ready(Witness {
            life: Life::default(),
            testimony: Testimony::NotSeated,
            seat: None,
            seats: Vec::new(),
        })
    });
    rpc.serve(move |_, GetAwaited| ready(Awaited { nodes: Vec::new(), seats: seats.clone() }));
    rpc.serve(|_, GetLife| ready(Life::default()));
    rpc.restrict(Vouch::METHOD, &[Role::Council]);
    rpc.restrict(GetAwaited::METHOD, &[Role::Admin]);
}

impl Agent {
    pub(super) fn serve_testimony(self: &Rc<Self>) {
        let agent = self.clone();
        self.rpc.serve(move |from, vouch: Vouch| {
            let testimony = agent.testify(from, &vouch);
            let seats = if from.role == Role::Council { agent.known_seats() } else { Vec::new() };
            ready(Witness { life: agent.life(), testimony, seat: agent.sound_seat(), seats })
        });
        let agent = self.clone();
        self.rpc.serve(move |_, GetAwaited| {
            ready(Awaited { nodes: agent.awaited(), seats: agent.known_seats() })
        });
        let excused = self.excused.clone();
        self.rpc.serve(move |_, CarryOn { without }| {
            excused.borrow_mut().note_order(without);
            ready(())
        });
        self.rpc.restrict(GetAwaited::METHOD, &[Role::Admin]);
        self.rpc.restrict(CarryOn::METHOD, &[Role::Admin]);
    }

    /// The replica on this disk, whether it runs yet or not, unless it has lost part of its past.
    fn sound_seat(&self) -> Option<ReplicaId> {
        self.identity.borrow().seat.filter(|seat| {
            self.trust.get() != Trust::Distrusted
                && self.rolled_back_serial.get() < Some(seat.serial)
        })
    }

    fn awaited(&self) -> Vec<NodeId> {
        let seat = self.seat.borrow();
        seat.as_ref().and_then(|seat| seat.group.on_probation()).unwrap_or_default()
    }

    /// Those on the disk's identity, and those in the replica's log.
    fn known_seats(&self) -> Vec<Seed> {
        let mut seats = BTreeMap::from_iter(self.identity.borrow().peers.clone());
        if let Some(seat) = &*self.seat.borrow() {
            let (members, state) = (seat.group.members(), seat.council.state());
            let seed =
                |it: &ReplicaId| Some((it.node, state.map().nodes.get(&it.node)?.endpoint.clone()));
            seats.extend(members.voters.iter().filter_map(seed));
        }
        seats.into_iter().collect()
    }

    /// Asking is also how a seat makes itself known to one that missed its coming. So a seat goes
    /// on asking whenever there is no leader, even though it needs no answer.
    pub(super) async fn seek_vouchers(&self) -> Forever {
        if self.identity.borrow().seat.is_some() {
            race(self.changed.until(|| self.version() > 0), self.canvass()).await;
        }
        let is_leaderless =
            || self.seat.borrow().as_ref().is_some_and(|seat| seat.group.leader().is_none());
        loop {
            self.changed.until(is_leaderless).await;
            self.host().sleep(WAIT_LONGEST).await;
            if is_leaderless() {
                self.ask_witnesses(WAIT_LONGEST).await;
            }
        }
    }

    async fn canvass(&self) {
        let (mut wait, mut enough_since) = (WAIT_FIRST, None);
        loop {
            let answers = self.ask_witnesses(wait).await;
            let said = |testimony| answers.iter().filter(|&&it| it == Some(testimony)).count();
            let (vouchers, now) = (said(Testimony::NoObjection), self.host().now());
            if self.trust.get() != Trust::Unknown {
                self.host().sleep(WAIT_LONGEST).await;
            } else if said(Testimony::RolledBack) > 0 {
                self.set_trust(Trust::Distrusted);
                return tracing::warn!(
                    "this disk is older than the other seats remember; it will not vote"
                );
            } else if said(Testimony::CouncilSits) > 0 || vouchers + 1 < self.quorum() {
                enough_since = None;
            } else if enough_since.is_none() {
                // Not sooner, since only those answers show that this node's link is up.
                enough_since = Some(now);
                self.wait_while_outlived().await;
                continue;
            } else if vouchers + 1 >= answers.len()
                || enough_since.is_some_and(|since| now - since >= GRACE)
            {
                self.set_trust(Trust::Trusted);
            }
            self.host().sleep(PAUSE).await;
            wait = (wait + PAUSE).min(WAIT_LONGEST);
        }
    }

    /// A council that was refounded on two nodes has fewer than five voters until machines are added.
    fn quorum(&self) -> usize {
        let logged = self.groups.get().and_then(|groups| groups.remains().pop());
        let logged = logged.into_iter().flat_map(|(_, remains)| remains.electorates);
        let chartered = self.charter.borrow().as_ref().map(|charter| charter.founders());
        logged.chain(chartered).map(|voters| voters.len() / 2 + 1).fold(QUORUM, usize::min)
    }

    /// Of any two seats, the later to join has the other on its disk. So the seats on this disk and
    /// those that have asked us are all that there are, however much this node has missed.
    async fn ask_witnesses(&self, wait: Duration) -> Vec<Option<Testimony>> {
        let mut witnesses = self.askers.borrow().clone();
        witnesses.extend(self.identity.borrow().peers.iter().map(|peer| peer.0));
        witnesses.extend(self.awaited());
        witnesses.remove(&self.host().node());
        let count = self.identity.borrow().stamp.count;
        let vouch = Vouch { count, endpoint: self.config.endpoint.clone() };
        let ask = async |node| {
            // That a later council has taken the witness's seat must not let an outlived one form again.
            let witness =
                self.rpc.call(node, &vouch, wait).await.ok().filter(|it| it.life <= self.life())?;
            self.excused.borrow_mut().note_witness(node, witness.seat);
            let known = self.known_seats();
            for (seat, endpoint) in &witness.seats {
                if self.version() == 0 && known.iter().all(|it| it.0 != *seat) {
                    self.host().introduce(*seat, endpoint);
                }
            }
            Some(witness.testimony)
        };
        join_all(witnesses.into_iter().map(ask)).await
    }

    fn testify(&self, from: Address, vouch: &Vouch) -> Testimony {
        if from.role != Role::Council {
            return Testimony::NotSeated;
        }
        self.host().introduce(from.node, &vouch.endpoint);
        self.askers.borrow_mut().insert(from.node);
        self.excused.borrow_mut().note_return(from.node);
        self.changed.notify();
        if self.latest_count(from.node) > Some(vouch.count) {
            Testimony::RolledBack
        } else if self.seat.borrow().as_ref().is_some_and(|seat| seat.group.leader().is_some()) {
            Testimony::CouncilSits
        } else if self.identity.borrow().seat.is_some() {
            Testimony::NoObjection
        } else {
            Testimony::NotSeated
        }
    }

    fn latest_count(&self, node: NodeId) -> Option<u64> {
        let heard = self.seat_counts.borrow().iter().find(|it| it.0 == node).map(|it| it.1);
        let seat = self.seat.borrow();
        let logged =
            seat.as_ref().and_then(|seat| Some(seat.council.state().disks.get(&node)?.count));
        heard.max(logged)
    }
}
