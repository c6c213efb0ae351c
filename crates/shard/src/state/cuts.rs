//! Writes, truncations and holes that cover more extents than one entry may remove.
//!
//! The entry that makes the change removes the first so many, and leaves a *cut* for later entries
//! to go on with. Meanwhile the file is in doubt, as if a transaction had claimed it: nobody reads
//! or changes it, and the change is not answered. So it is as atomic as a small one, and the
//! shard's other files carry on.

use baton_wire::{Ino, fs::Piece};

use super::{
    draft::Draft,
    extents,
    records::{Records, Space},
};

impl Records<'_> {
    /// The file with a cut whose turn follows that of `last`. They take turns in a circle.
    pub fn next_cut(self, last: Ino) -> Option<Ino> {
        let cuts = Space::Cut.key();
        let first_from = |from| self.scan::<Piece>(from, cuts.end(), 1).pop();
        let (key, _) = first_from(Space::Cut.of(last).end()).or_else(|| first_from(cuts))?;
        Some(Ino(key.number(0)))
    }
}

/// Takes a file's cut one step further.
pub fn go_on(draft: &mut Draft, ino: Ino, limit: usize) {
    let (records, index) = (draft.records, draft.index);
    // If the file has been reclaimed meanwhile, its extents go with the orphans'.
    extents::resume(records, index, ino, draft.amend(ino).ok(), limit);
    draft.outcome.freed.push(ino);
}
