//! Which stores' connections are open and up to speed, going by what they have delivered, and how quickly.
//!
//! A tile takes one round trip on such a connection, and five on a new one. Among hundreds of stores most are new.
//! Some are always distant or busy, too, and each is asked too seldom for [`crate::peers`] to see that recur.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_host::{Map, Time};
use baton_wire::NodeId;

/// A connection is out of TCP's slow start once it has carried this much, and may be closed after this long a pause.
const WARM_BYTES: usize = 128 << 10;
const WARM_FOR: Duration = Duration::from_secs(120);
/// A slow store gets another try after this long.
const TIMED_FOR: Duration = Duration::from_secs(30);
/// Each fetch moves the median by this part.
const MEDIAN_STEPS: u32 = 32;
/// A store that takes so many times what is typical is left for one whose connection must first be opened.
const CLOSED_COST: u32 = 3;
/// A hedge that came sooner than this would only open a second connection.
const OPENING_ROUND_TRIPS: u32 = 8;
const OPENING_MAX: Duration = Duration::from_millis(200);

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
    /// It is short, and no reader was waiting for it when it began.
    pub is_guess: bool,
    /// It may have needed a new connection, or a slow start.
    pub was_cold: Cell<bool>,
    /// A store has sent it to a peer.
    pub met_crowd: Cell<bool>,
}

#[derive(Clone, Copy, Default)]
struct Store {
    /// When it last delivered, and how much since the last long pause.
    delivered: (Time, usize),
    /// When a short piece was last timed, and the running mean.
    timed: Option<(Time, Duration)>,
}

#[derive(Default)]
pub struct Links {
    stores: RefCell<Map<NodeId, Store>>,
    /// A running median of what a short piece takes on an open connection.
    typical: Cell<Duration>,
}

impl Links {
    pub fn note_delivery(&self, store: NodeId, bytes: usize, now: Time) {
        let total = self.delivered(store, now).saturating_add(bytes);
        self.stores.borrow_mut().entry(store).or_default().delivered = (now, total);
    }

    /// A short piece has taken this long, or is still awaited after it.
    pub fn note_time(&self, store: NodeId, took: Duration, now: Time) {
        let mean = (self.took(store, now).unwrap_or(took) + took) / 2;
        self.stores.borrow_mut().entry(store).or_default().timed = Some((now, mean));
        self.typical.update(|typical| match typical {
            Duration::ZERO => took,
            _ if took > typical => typical + typical / MEDIAN_STEPS,
            _ => typical - typical / MEDIAN_STEPS,
        });
    }

    pub fn to(&self, store: NodeId, now: Time) -> Link {
        match self.delivered(store, now) {
            0 => Link::Closed,
            1..WARM_BYTES => Link::Open,
            _ => Link::Warm,
        }
    }

    /// Less is better. Stores that are about as quick as most are equals, so that readers do not herd.
    pub fn cost(&self, store: NodeId, now: Time) -> (Duration, Link) {
        let (link, typical) = (self.to(store, now), self.typical.get());
        let least = if link == Link::Closed { typical * CLOSED_COST } else { typical * 5 / 4 };
        (self.took(store, now).unwrap_or_default().max(least), link)
    }

    /// How long an answer may take for no fault of the store's.
    pub fn time_to_open(&self, store: NodeId, now: Time) -> Duration {
        let is_closed = self.to(store, now) == Link::Closed;
        (self.typical.get() * OPENING_ROUND_TRIPS * u32::from(is_closed)).min(OPENING_MAX)
    }

    fn took(&self, store: NodeId, now: Time) -> Option<Duration> {
        let (at, mean) = self.stores.borrow().get(&store)?.timed?;
        (now - at < TIMED_FOR).then_some(mean)
    }

    fn delivered(&self, store: NodeId, now: Time) -> usize {
        let last = self.stores.borrow().get(&store).map(|it| it.delivered);
        last.filter(|(at, _)| now - *at < WARM_FOR).map_or(0, |(_, bytes)| bytes)
    }
}
