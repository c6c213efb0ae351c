//! Truncations and holes that cover more extents than one entry may remove.
//!
//! The entry that makes the change removes the first so many, and leaves a *cut* for later entries
//! to go on with. Meanwhile the file is in doubt, as if a transaction had claimed it: nobody reads
//! or changes it, and the change is not answered. So it is as atomic as a small one, and the
//! shard's other files carry on.

use baton_wire::Ino;

use super::{
    draft::Draft,
    extents::{Piece, Splice},
    inode::Inode,
    records::{Records, Space},
};

impl Records<'_> {
    /// A file that has a cut, and the range whose extents have yet to go.
    pub fn first_cut(self) -> Option<(Ino, (u64, u64))> {
        let (key, range) = self.under(Space::Cut.key(), 1).pop()?;
        Some((Ino(key.number(0)), range))
    }
}

pub fn leave(records: Records, inode: &mut Inode, range: (u64, u64)) {
    inode.has_cut = true;
    records.put(Space::Cut.of(inode.attr.ino), &range);
}

/// Takes the first cut one step further.
pub fn go_on(draft: &mut Draft, limit: usize) {
    let Some((ino, (from, to))) = draft.records.first_cut() else { return };
    draft.records.delete(Space::Cut.of(ino));
    // If the file has been reclaimed meanwhile, its extents go with the orphans'.
    let Ok(inode) = draft.amend(ino) else { return };
    inode.has_cut = false;
    draft.outcome.freed.push(ino);
    draft.cut_max = limit;
    draft.splice(Splice { ino, size: to, pieces: vec![Piece::Hole(from, to)] });
}
