//! When a stream stays with a chunk's keeper, although that store is late.
//!
//! A stream asks for many long pieces at once, and each waits for those before it. The other holders
//! would have to read their devices, and so are usually later still. So lateness alone does not
//! make a stream leave the keeper: another holder must have overtaken it.
//! See `journal/decisions/speed/staying-with-the-keeper.md`.

use std::{cell::RefCell, time::Duration};

use baton_host::{Map, Time};
use baton_wire::NodeId;

/// The least time that a keeper has for a long piece before another holder is asked.
pub const KEEPER_DELAY_MIN: Duration = Duration::from_millis(50);
/// Other pieces excuse a late one only until it is this old, or a trickle would hold a stream.
const QUEUED_MAX: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
struct Keeper {
    delivered_at: Option<Time>,
    overtaken_at: Option<Time>,
}

/// How each store has lately done with long pieces.
#[derive(Default)]
pub struct Keepers(RefCell<Map<NodeId, Keeper>>);

impl Keepers {
    pub fn note_delivery(&self, store: NodeId, asked: Time, now: Time) {
        let mut keepers = self.0.borrow_mut();
        let keeper = keepers.entry(store).or_default();
        keeper.delivered_at = Some(now);
        // A straggler from before it was overtaken does not show that it has recovered.
        keeper.overtaken_at.take_if(|at| *at < asked);
    }

    /// A holder that was asked later has answered first.
    pub fn note_overtaken(&self, store: NodeId, now: Time) {
        self.0.borrow_mut().entry(store).or_default().overtaken_at = Some(now);
    }

    /// Whether a late piece seems only to be waiting behind others that the store is delivering.
    pub fn is_queued(&self, store: NodeId, asked: Time, now: Time) -> bool {
        let is_recent = |at| now - at < KEEPER_DELAY_MIN;
        now - asked < QUEUED_MAX && self.get(store).delivered_at.is_some_and(is_recent)
    }

    pub fn is_overtaken(&self, store: NodeId) -> bool {
        self.get(store).overtaken_at.is_some()
    }

    fn get(&self, store: NodeId) -> Keeper {
        self.0.borrow().get(&store).copied().unwrap_or_default()
    }
}
