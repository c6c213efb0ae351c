//! Who may have pages of a file that programs can store into.
//!
//! Those may hold stores that nobody has heard of. So, like the write token, the right to them is logged,
//! and passes from a silent mount only when its session has been released.

use baton_wire::{Ino, SessionId};
use serde::{Deserialize, Serialize};

use super::{draft::Draft, records::Records};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub session: SessionId,
    /// That of its latest claim.
    pub number: u64,
}

impl Records<'_> {
    pub fn owner(self, ino: Ino) -> Option<Owner> {
        self.inode(ino)?.owner.filter(|it| !self.is_released(it.session))
    }

    pub fn other_owner(self, ino: Ino, session: SessionId) -> Option<Owner> {
        self.owner(ino).filter(|it| it.session != session)
    }
}

pub fn own(draft: &mut Draft, ino: Ino, owner: Owner) {
    // A stray copy of an earlier claim must not let an earlier `Disown` end a later one.
    let is_later = |it: Owner| it.session == owner.session && it.number > owner.number;
    if !draft.records.owner(ino).is_some_and(is_later)
        && let Ok(inode) = draft.amend(ino)
    {
        inode.owner = Some(owner);
    }
}

pub fn disown(draft: &mut Draft, ino: Ino, owner: Owner) {
    let ends = |it: Owner| it.session == owner.session && it.number <= owner.number;
    if draft.records.owner(ino).is_some_and(ends)
        && let Ok(inode) = draft.amend(ino)
    {
        inode.owner = None;
    }
}
