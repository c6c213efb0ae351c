//! Which stores' connections are open and up to speed, going by what they have delivered.
//!
//! A tile takes one round trip on such a connection, and five on a new one. Among hundreds of stores most are new.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_host::{Map, Time};
use baton_wire::NodeId;

/// A connection is out of TCP's slow start once it has carried this much, and may be closed after this long a pause.
const WARM_BYTES: usize = 128 << 10;
const WARM_FOR: Duration = Duration::from_secs(120);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    Warm,
    Open,
    Closed,
}

/// What one fetch has met on its way.
#[derive(Default)]
pub struct Route {
    /// No reader was waiting for it when it began.
    pub is_guess: bool,
    /// It may have needed a new connection, or a slow start.
    pub was_cold: Cell<bool>,
    /// A store has sent it to a peer.
    pub met_crowd: Cell<bool>,
}

/// When each store last delivered, and how much since the last long pause.
#[derive(Default)]
pub struct Links(RefCell<Map<NodeId, (Time, usize)>>);

impl Links {
    pub fn note_delivery(&self, store: NodeId, bytes: usize, now: Time) {
        let total = self.delivered(store, now).saturating_add(bytes);
        self.0.borrow_mut().insert(store, (now, total));
    }

    pub fn to(&self, store: NodeId, now: Time) -> Link {
        match self.delivered(store, now) {
            0 => Link::Closed,
            1..WARM_BYTES => Link::Open,
            _ => Link::Warm,
        }
    }

    fn delivered(&self, store: NodeId, now: Time) -> usize {
        let last = self.0.borrow().get(&store).copied();
        last.filter(|(at, _)| now - *at < WARM_FOR).map_or(0, |(_, bytes)| bytes)
    }
}
