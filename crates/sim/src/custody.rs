//! Judges each removal of a copy of a chunk, at the moment of it, by what is on the other disks.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use baton_store::{Removal, has_good_copy};
use baton_wire::{ChunkId, NodeId, store::COPIES};
use baton_world::World;

use crate::Violation;

/// A store may have been shown a good copy this long ago, if it was paused since. A disk that has
/// been harmed in that time gets the benefit of the doubt.
const PROOF_AGE_MAX: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Custody {
    garbage: RefCell<BTreeSet<ChunkId>>,
    breach: RefCell<Option<Violation>>,
}

impl Custody {
    pub fn judge(&self, world: &World, node: NodeId, removal: Removal) {
        let chunk = match removal {
            Removal::Garbage(id) => return self.garbage.borrow_mut().extend([id]),
            Removal::Spare(chunk) if self.garbage.borrow().contains(&chunk.id) => return,
            Removal::Spare(chunk) => chunk,
        };
        let has_it = |other: &NodeId| {
            world.is_disk_disturbed(*other, PROOF_AGE_MAX)
                || has_good_copy(&*world.disk(*other), chunk)
        };
        let others = world.nodes().into_iter().filter(|other| *other != node);
        let left: Vec<_> = others.filter(has_it).take(COPIES).collect();
        if left.len() < COPIES {
            let now = world.now();
            let what =
                format!("at {now:.3?} node {node} dropped {chunk:?}, leaving at most {left:?}");
            self.breach.borrow_mut().get_or_insert(Violation::new("three copies", what));
        }
    }

    /// The first removal that left too few copies.
    pub fn breach(&self) -> Option<Violation> {
        self.breach.borrow().clone()
    }
}
