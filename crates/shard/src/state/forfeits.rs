//! Counting the mounts that may have taken unsaved writes to a file with them, so that an `fsync` elsewhere can say so.
//!
//! The release of a session touches no inode. So its write token, or its pages, count where they are found, until
//! the entry that clears them away adds them to the record.

use baton_wire::{Ino, SessionId, token::Forfeits};

use super::{draft::Draft, inode::Inode, records::Records};

impl Records<'_> {
    pub fn forfeits(self, inode: &Inode) -> Forfeits {
        let holders = [inode.owner.map(|it| it.session), inode.writer.map(|it| it.session)];
        let mut forfeits = inode.forfeits;
        for loser in holders.into_iter().flatten().filter(|it| self.is_released(*it)) {
            forfeits.add(loser);
        }
        forfeits
    }
}

impl Draft<'_> {
    pub(super) fn forfeit(&mut self, ino: Ino, loser: SessionId) {
        if self.records.table.level() >= Forfeits::LEVEL
            && let Ok(inode) = self.amend(ino)
        {
            inode.forfeits.add(loser);
        }
    }

    /// Call it with the writer or owner that the inode has just stopped naming.
    pub(super) fn displace(&mut self, ino: Ino, holder: Option<SessionId>) {
        if let Some(loser) = holder.filter(|it| self.records.is_released(*it)) {
            self.forfeit(ino, loser);
        }
    }
}
