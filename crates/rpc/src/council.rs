//! Finds the council's leader and keeps asking it.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_wire::{
    Call, NodeId,
    council::{Led, Redirect},
    map::ClusterMap,
    timing::HOLD,
};

use crate::Rpc;

/// A leader says that it is working after [`HOLD`], so silence for this long means trouble.
const ATTEMPT: Duration = HOLD.saturating_add(Duration::from_millis(300));
const PAUSE: Duration = Duration::from_millis(25);

/// A node to ask first, and where it listens. Any storage node can point to the council.
pub type Seed = (NodeId, String);

/// Clones share what they learn.
#[derive(Clone)]
pub struct CouncilLink(Rc<Link>);

struct Link {
    rpc: Rpc,
    seeds: Vec<NodeId>,
    candidates: RefCell<Vec<NodeId>>,
    leader: Cell<Option<NodeId>>,
    turn: Cell<usize>,
}

impl CouncilLink {
    pub fn new(rpc: Rpc, seeds: &[Seed]) -> Self {
        for (node, endpoint) in seeds {
            rpc.host().introduce(*node, endpoint);
        }
        let seeds: Vec<_> = seeds.iter().map(|(node, _)| *node).collect();
        let candidates = RefCell::new(seeds.clone());
        Self(Rc::new(Link { rpc, seeds, candidates, leader: Cell::new(None), turn: Cell::new(0) }))
    }

    /// Learns who sits on the council now.
    pub fn observe(&self, map: &ClusterMap) {
        let seats = map.council.members.iter().chain(&map.council.wanted).map(|seat| seat.node);
        let mut candidates: Vec<_> = seats.chain(self.0.seeds.iter().copied()).collect();
        candidates.sort();
        candidates.dedup();
        self.0.candidates.replace(candidates);
    }

    /// Takes a hint, such as the sender of a nudge.
    pub fn suggest(&self, leader: NodeId) {
        self.0.leader.set(Some(leader));
    }

    /// Repeats the request until a leader answers, however long that takes.
    pub async fn call<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> T {
        loop {
            if let Some(reply) = self.attempt(request).await {
                return reply;
            }
        }
    }

    /// Asks one node once. After a failure it pauses, so it may be called in a loop.
    pub async fn attempt<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Option<T> {
        let Link { rpc, leader, .. } = &*self.0;
        if let Some(node) = leader.get().or_else(|| self.next_candidate()) {
            match rpc.call(node, request, ATTEMPT).await {
                Ok(Ok(reply)) => {
                    leader.set(Some(node));
                    return Some(reply);
                }
                Ok(Err(Redirect::Working)) => {
                    leader.set(Some(node));
                    return None;
                }
                Ok(Err(Redirect::NotLeader(Some((hint, endpoint))))) if hint != node => {
                    rpc.host().introduce(hint, &endpoint);
                    leader.set(Some(hint));
                }
                _ if leader.get() == Some(node) => leader.set(None),
                _ => {}
            }
        }
        rpc.host().sleep(PAUSE).await;
        None
    }

    fn next_candidate(&self) -> Option<NodeId> {
        let candidates = self.0.candidates.borrow();
        let turn = self.0.turn.replace(self.0.turn.get().wrapping_add(1));
        turn.checked_rem(candidates.len()).map(|index| candidates[index])
    }
}
