//! Who may have pages of a file that programs can store into.
//!
//! Those may hold stores that nobody has heard of. So, like the write token, the right to them is logged,
//! and passes from a silent mount only when its session has been released.

use baton_wire::{Ino, SessionId};
use serde::{Deserialize, Serialize};

use super::records::{Records, Space};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub session: SessionId,
    /// That of its latest claim.
    pub number: u64,
}

impl Records<'_> {
    pub fn owner(self, ino: Ino) -> Option<Owner> {
        self.get::<Owner>(Space::Owner.of(ino)).filter(|it| !self.is_released(it.session))
    }

    pub fn other_owner(self, ino: Ino, session: SessionId) -> Option<Owner> {
        self.owner(ino).filter(|it| it.session != session)
    }
}

pub fn own(records: Records, ino: Ino, owner: Owner) {
    // A stray copy of an earlier claim must not let an earlier `Disown` end a later one.
    let is_later = |it: Owner| it.session == owner.session && it.number > owner.number;
    if records.inode(ino).is_some() && !records.owner(ino).is_some_and(is_later) {
        records.put(Space::Owner.of(ino), &owner);
    }
}

pub fn disown(records: Records, ino: Ino, owner: Owner) {
    if records.owner(ino).is_some_and(|it| it.session == owner.session && it.number <= owner.number)
    {
        records.delete(Space::Owner.of(ino));
    }
}
