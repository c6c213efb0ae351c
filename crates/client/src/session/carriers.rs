//! Which of the council's other seats carries this mount's renewals at level 9. From [`CARRIED`] the seats arrange that.
//!
//! In a large cluster the leader would spend a whole core on them. A seat passes them on in batches. A window runs from
//! when its renewal was sent, so the way that it takes matters only for time.

use std::time::Duration;

use baton_host::Time;
use baton_wire::{
    NodeId,
    council::{BATCHED_RENEWALS, CARRIED, CROWD, Renew, Renewal},
    timing::RENEW_EVERY,
};

use crate::Client;

/// The leader's nudges need a connection, and one that is idle for two minutes is closed.
const DIRECT_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Carrier {
    seat: Option<NodeId>,
    failed: Option<NodeId>,
    direct_at: Time,
    phase: Option<u64>,
}

impl Client {
    /// A nudge has all mounts renew at once. In a large cluster each then goes back to a phase of its own.
    pub(super) fn renewal_due(&self, sent: Time) -> Time {
        if self.0.map.get().sessions.len() <= CROWD {
            return sent + RENEW_EVERY;
        }
        let (period, carrier) =
            (RENEW_EVERY.as_nanos() as u64, &mut self.0.session.borrow_mut().carrier);
        let phase = *carrier.phase.get_or_insert_with(|| self.0.host.random_below(period));
        Time(sent.0 + period - (sent.0 + phase) % period)
    }

    /// Makes one attempt.
    pub(super) async fn send_renewal(&self, renew: &Renew) -> Option<Renewal> {
        let council = self.0.map.council();
        let Some(seat) = self.choose_carrier() else {
            let renewal = council.attempt(renew).await?;
            let pause = DIRECT_EVERY.as_millis() as u64 / 2;
            let pause = match self.0.map.get().sessions.len() > CROWD {
                true => Duration::from_millis(pause + self.0.host.random_below(pause)),
                false => Duration::ZERO,
            };
            let carrier = &mut self.0.session.borrow_mut().carrier;
            carrier.direct_at = self.0.host.now() + pause;
            return Some(renewal);
        };
        let renewal = council.attempt_through(seat, renew).await;
        if renewal.is_none() {
            let carrier = &mut self.0.session.borrow_mut().carrier;
            (carrier.failed, carrier.direct_at) = (Some(seat), Time(0));
        }
        renewal
    }

    /// A mount that is not renewing may need the whole map, which is too large for a batch.
    fn choose_carrier(&self) -> Option<NodeId> {
        let (map, is_renewing) = (self.0.map.get(), self.is_renewing());
        let carrier = &mut self.0.session.borrow_mut().carrier;
        if self.0.host.now() >= carrier.direct_at
            || !is_renewing
            || !(BATCHED_RENEWALS..CARRIED).contains(&map.level)
        {
            return None;
        }
        let leader = self.0.map.council().presumed_leader();
        let seats = map.council.members.iter().map(|seat| seat.node).filter(|node| {
            ![leader, carrier.failed].contains(&Some(*node))
                && map.nodes.get(node).is_some_and(|info| info.may_lead())
        });
        let seats = Vec::from_iter(seats);
        if carrier.seat.is_none_or(|seat| !seats.contains(&seat)) {
            let any = self.0.host.random_below(seats.len() as u64);
            (carrier.seat, carrier.failed) = (seats.get(any as usize).copied(), None);
        }
        carrier.seat
    }
}
