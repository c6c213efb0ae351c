//! Shares a [crowded](ClusterMap::is_crowded) cluster's mounts and agents among the seats that do not lead.
//!
//! A caller stays with whichever seat answers it, so a change of leader moves nobody but the new leader's. A seat that
//! sends a caller on serves it if it keeps coming back, so a caller needs to reach only one. Only time depends on this.

use std::{cell::RefCell, time::Duration};

use baton_host::{Map, Time};
use baton_rpc::Seed;
use baton_wire::{
    Address, NodeId, Role,
    council::{CARRIED, CROWD, Nudge, Redirect},
    map::ClusterMap,
    timing::WINDOW,
};

use super::Agent;

/// A caller that has not been heard for this long has gone to another seat, or has died.
const GONE_AFTER: Duration = Duration::from_millis(1200);
const COUNT_EVERY: Duration = Duration::from_millis(500);
/// A seat sends the same caller on no more often than this.
const SEND_ON_EVERY: Duration = Duration::from_secs(5);
/// But the leader tries so many times with one that would need the whole map. Seats turn callers away as they start.
const FIRST_CALL_TRIES: u32 = 4;
/// A follower keeps more than its share for this long. The cause may be a seat's death, which the map shows by then.
const EXCESS_FOR: Duration = Duration::from_secs(5);
const NUDGE_LATENESS_MAX: Duration = Duration::from_millis(100);
/// It keeps one part in this many beyond its share for good.
const TOLERANCE: usize = 8;

#[derive(Default)]
pub(super) struct Callers(RefCell<Record>);

#[derive(Default)]
struct Record {
    /// When each last called.
    served: Map<Address, Time>,
    /// When each was last sent on, and how often in a row.
    sent_on: Map<Address, (Time, u32)>,
    counted_at: Time,
    share: usize,
    /// Since when there have been more than that.
    excess_since: Option<Time>,
}

impl Agent {
    /// Before there is a map, the disk says how many storage nodes are about to call.
    pub(super) fn is_crowded(&self) -> bool {
        self.with_latest_map(|map| match map.version {
            0 => {
                let nodes = self.founders.len().max(self.identity.borrow().horizon.nodes as usize);
                nodes > CROWD && self.host().level().get() >= CARRIED
            }
            _ => map.is_crowded(),
        })
    }

    fn with_latest_map<T>(&self, look: impl FnOnce(&ClusterMap) -> T) -> T {
        let (seat, history) = (self.seat.borrow(), self.history.borrow());
        let logged = seat.as_ref().map(|seat| seat.council.state());
        let logged = logged.filter(|state| state.map().version > history.map().version);
        look(logged.as_ref().map_or(history.map(), |state| state.map()))
    }

    /// The seat that is to serve this caller instead. With none, it counts as this seat's own.
    pub(super) fn send_on(&self, caller: Address, is_first_call: bool) -> Option<Seed> {
        let is_seat = |map: &ClusterMap| map.council.has_member(caller.node);
        match caller.role {
            // The leader nudges these itself.
            Role::Council if self.with_latest_map(is_seat) => return None,
            Role::Council | Role::Mount => {}
            _ => return None,
        }
        let (now, record) = (self.host().now(), &mut *self.callers.0.borrow_mut());
        if now - record.counted_at >= COUNT_EVERY {
            self.count_callers(record, now);
        }
        let is_due = match self.leader() {
            // An election has just used up half of each window.
            Some(leader) => leader.tenure() >= WINDOW,
            None => {
                record.served.len() > record.share
                    && record.excess_since.is_some_and(|since| now - since >= EXCESS_FOR)
            }
        };
        // One that has just come may have failed elsewhere, and have little of its window left.
        let is_due = is_due && record.served.contains_key(&caller);
        let tries_max = if is_first_call && self.leader().is_some() { FIRST_CALL_TRIES } else { 1 };
        let tries = record.sent_on.get(&caller).map_or(0, |it| it.1);
        let may_move = (is_first_call || is_due) && tries < tries_max;
        let other = may_move.then(|| self.choose_seat(caller.node, is_first_call)).flatten();
        if other.is_some() {
            record.served.remove(&caller);
            record.sent_on.insert(caller, (now, tries + 1));
        } else {
            record.served.insert(caller, now);
        }
        other
    }

    fn count_callers(&self, record: &mut Record, now: Time) {
        record.served.retain(|_, at| now - *at < GONE_AFTER);
        record.sent_on.retain(|_, (at, _)| now - *at < SEND_ON_EVERY);
        let carriers = self.carriers();
        let all = self.with_latest_map(|map| {
            map.nodes.len() + map.nodes.values().filter(|info| info.is_storage_member()).count()
        });
        let is_carrier = carriers.iter().any(|seat| seat.0 == self.host().node());
        let share = if is_carrier { all / carriers.len() } else { 0 };
        (record.share, record.counted_at) = (share + share / TOLERANCE, now);
        let is_excess = record.served.len() > record.share;
        record.excess_since = is_excess.then(|| record.excess_since.unwrap_or(now));
    }

    /// All seats choose alike for a first call, so that it is sent on only once.
    fn choose_seat(&self, caller: NodeId, is_first_call: bool) -> Option<Seed> {
        let carriers = self.carriers();
        let draw = if is_first_call { caller.0.into() } else { self.host().random() };
        let place = draw.checked_rem(carriers.len() as u64)?;
        carriers.into_iter().nth(place as usize).filter(|seat| seat.0 != self.host().node())
    }

    fn carriers(&self) -> Vec<Seed> {
        let mut seats = self.with_latest_map(|map| {
            let fit = |node| {
                let info = map.nodes.get(&node).filter(|info| info.may_lead())?;
                Some((node, info.endpoint.clone()))
            };
            match map.version {
                0 => self.identity.borrow().peers.clone(),
                _ => map.council.members.iter().filter_map(|seat| fit(seat.node)).collect(),
            }
        });
        if let Some(seat) = &*self.seat.borrow() {
            let (leader, leads) = (seat.group.leader(), seat.group.leading().is_some());
            seats.retain(|it| Some(it.0) != leader && (!leads || seat.group.is_answered_by(it.0)));
        }
        seats
    }

    /// Each has a connection to this seat, so nobody is dialled. A seat that is behind would only fall further behind.
    pub(super) fn pass_nudge_on(&self, nudge: Nudge) {
        if self.rpc.lateness() >= NUDGE_LATENESS_MAX {
            return;
        }
        let (now, record) = (self.host().now(), self.callers.0.borrow());
        for (caller, _) in record.served.iter().filter(|(_, at)| now - **at < GONE_AFTER) {
            self.rpc.cast(*caller, &nudge);
        }
    }

    /// A nudge would call back one that has been sent away.
    pub(super) fn let_go(&self, caller: Address, redirect: &Redirect) {
        if *redirect != Redirect::Working {
            self.callers.0.borrow_mut().served.remove(&caller);
        }
    }
}
