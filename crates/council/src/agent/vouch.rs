//! Lets a seat help to elect a council when there is none to check its disk.
//!
//! After a power cut no leader exists, so the seats check each other: each remembers the others'
//! latest stamps. A stamp that the council has logged is known to two other seats at least, so if
//! all but one of the others have no objection, this disk is not older than that stamp.
//!
//! With two seats dead only two others can answer, and the council must still form. Their word is
//! taken after a short wait. It is wrong only if this disk was rolled back, *and* both were cut off
//! from the council before that, *and* both of the others are away now.

use std::{rc::Rc, time::Duration};

use baton_host::race;
use baton_wire::{Address, NodeId, Role};
use futures::future::join_all;

use super::{Agent, Forever, Trust};
use crate::{
    messages::{Testimony, Vouch},
    state::QUORUM,
};

/// How long the other seats are waited for, once just enough have answered.
const GRACE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(20);
/// The wait for testimony starts short, since peers that are still starting drop the question.
const WAIT_FIRST: Duration = Duration::from_millis(50);
const WAIT_LONGEST: Duration = Duration::from_millis(800);

impl Agent {
    pub(super) fn serve_testimony(self: &Rc<Self>) {
        let agent = self.clone();
        self.rpc.serve(move |from, vouch: Vouch| std::future::ready(agent.testify(from, &vouch)));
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
                self.ask_witnesses(WAIT_FIRST).await;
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
                return tracing::warn!(
                    "this disk is older than the other seats remember; it will not vote"
                );
            } else if said(Testimony::CouncilSits) > 0 || vouchers + 1 < QUORUM {
                enough_since = None;
            } else if vouchers + 1 >= answers.len()
                || now - *enough_since.get_or_insert(now) >= GRACE
            {
                self.set_trust(Trust::Trusted);
            }
            self.host().sleep(PAUSE).await;
            wait = (wait + PAUSE).min(WAIT_LONGEST);
        }
    }

    /// Of any two seats, the later to join has the other on its disk. So the seats on this disk and
    /// those that have asked us are all that there are, however much this node has missed.
    async fn ask_witnesses(&self, wait: Duration) -> Vec<Option<Testimony>> {
        let mut witnesses = self.askers.borrow().clone();
        witnesses.extend(self.identity.borrow().peers.iter().map(|peer| peer.0));
        witnesses.remove(&self.host().node());
        let count = self.identity.borrow().stamp.count;
        let vouch = Vouch { count, endpoint: self.config.endpoint.clone() };
        join_all(
            witnesses.into_iter().map(async |node| self.rpc.call(node, &vouch, wait).await.ok()),
        )
        .await
    }

    fn testify(&self, from: Address, vouch: &Vouch) -> Testimony {
        if from.role != Role::Council {
            return Testimony::NotSeated;
        }
        self.host().introduce(from.node, &vouch.endpoint);
        self.askers.borrow_mut().insert(from.node);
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
