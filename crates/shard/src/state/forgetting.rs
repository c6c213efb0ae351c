//! One floor in place of the fences of all the transient mounts that have gone.
//!
//! The council forgets a node only once its last expiry has settled, but it waits for no shard. So a shard that was
//! down may never have heard of the node or of its expiry. The floor therefore fences and releases by itself. It rises
//! in the entry that raises the expiry number, so whoever gets such a node's lock is told of its expiry (I3).

use baton_wire::{NodeId, SessionId, map::ClusterMap, transient::NUMBERS};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    locks,
    records::{Key, Records, Space},
};

/// How the nodes under the floor that have not been forgotten differ from those in the table. Both are in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outstayers {
    pub new: Vec<NodeId>,
    pub gone: Vec<NodeId>,
}

impl Records<'_> {
    pub fn has_forgotten(self, node: NodeId) -> bool {
        node.is_transient()
            && Some(node) <= self.forgotten_through()
            && !self.has(outstayer_key(node))
    }

    pub fn outstayers_in(self, map: &ClusterMap) -> Outstayers {
        let floor = self.forgotten_through();
        let logged = self.under::<()>(Space::Outstayer.key(), usize::MAX).into_iter();
        let logged = logged.map(|(key, ())| NodeId(key.number(0) as u32));
        Outstayers {
            new: map.outstayers().filter(|node| Some(*node) > floor).collect(),
            gone: logged.filter(|node| map.has_forgotten(*node)).collect(),
        }
    }

    fn forgotten_through(self) -> Option<NodeId> {
        self.get(Space::Forgotten.key())
    }
}

/// An earlier entry, from a later map, may have been applied since this one was drawn up. Its word stands.
pub fn forget(draft: &mut Draft, through: NodeId, Outstayers { new, gone }: &Outstayers) {
    let (records, floor) = (draft.records, draft.records.forgotten_through());
    for &node in gone {
        records.delete(outstayer_key(node));
        erase(records, node, after(node));
    }
    if Some(through) > floor {
        let mut from = floor.map_or(NUMBERS.start, after);
        for &node in new.iter().filter(|node| Some(**node) > floor) {
            records.put(outstayer_key(node), &());
            erase(records, from, node);
            from = after(node);
        }
        erase(records, from, after(through));
        records.put(Space::Forgotten.key(), &through);
    }
    locks::serve_all(draft);
}

/// Drops the fences, floors and receipts of the nodes with `from <= number < to`.
fn erase(records: Records, from: NodeId, to: NodeId) {
    if from < to {
        records.clear(Space::Fence.key().and(from.0.into()), Space::Fence.key().and(to.0.into()));
        let [from, to] = [from, to].map(|node| SessionId { node, incarnation: 0 });
        for space in [Space::Session.key(), Space::Receipt.key()] {
            records.clear(space.and_session(from), space.and_session(to));
        }
    }
}

fn after(node: NodeId) -> NodeId {
    NodeId(node.0.saturating_add(1))
}

fn outstayer_key(node: NodeId) -> Key {
    Space::Outstayer.key().and(node.0.into())
}
