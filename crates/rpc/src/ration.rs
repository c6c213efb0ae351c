//! Bounds what one mount can make a role hold and do.
//!
//! A workstation's certificate lets it be a mount, so mounts are the one kind of peer that is not
//! trusted with the cluster's health. A request beyond the ration is dropped before it is decoded,
//! which an honest sender cannot tell from a lost packet.

use std::{
    cell::{Cell, RefCell},
    collections::hash_map::Entry,
    rc::Rc,
};

use baton_host::Map;
use baton_wire::NodeId;

/// What one mount may have in hand, for each method. Sizes are those of encoded messages, without
/// the bulk beside them.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    pub requests: usize,
    pub bytes: usize,
    /// A change must fit in one packet of the log that carries it, with room to spare.
    pub largest: usize,
}

impl Default for Ration {
    fn default() -> Self {
        Self { requests: 16 * 1024, bytes: 16 << 20, largest: 4 << 20 }
    }
}

#[derive(Default)]
pub(crate) struct Rations {
    pub each: Cell<Ration>,
    /// The number of requests and their bytes, by sender and method.
    in_hand: RefCell<Map<(NodeId, u16), (usize, usize)>>,
}

/// One request's part of a ration, until it is dropped.
pub(crate) struct Share {
    rations: Rc<Rations>,
    key: (NodeId, u16),
    len: usize,
}

impl Rations {
    pub fn draw(self: &Rc<Self>, node: NodeId, method: u16, len: usize) -> Option<Share> {
        let (ration, key) = (self.each.get(), (node, method));
        if len > ration.largest {
            return None;
        }
        let mut in_hand = self.in_hand.borrow_mut();
        let (requests, bytes) = in_hand.entry(key).or_default();
        if *requests >= ration.requests || *bytes >= ration.bytes {
            return None;
        }
        (*requests, *bytes) = (*requests + 1, *bytes + len);
        Some(Share { rations: self.clone(), key, len })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if let Entry::Occupied(mut held) = self.rations.in_hand.borrow_mut().entry(self.key) {
            match *held.get() {
                (1, _) => drop(held.remove()),
                (requests, bytes) => *held.get_mut() = (requests - 1, bytes - self.len),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ration_binds_one_sender_and_one_method_until_its_requests_end() {
        let rations = Rc::<Rations>::default();
        rations.each.set(Ration { requests: 2, bytes: 10, largest: 20 });
        let draw = |node, method, len| rations.draw(NodeId(node), method, len);
        assert!(draw(1, 1, 21).is_none());
        let (many, large) = ([draw(1, 1, 0), draw(1, 1, 0)], draw(1, 2, 20));
        assert!(many.iter().all(Option::is_some) && large.is_some());
        assert!(draw(1, 1, 0).is_none() && draw(1, 2, 0).is_none());
        assert!(draw(2, 1, 0).is_some() && draw(1, 3, 0).is_some());
        drop((many, large));
        assert!(rations.in_hand.borrow().is_empty());
    }
}
