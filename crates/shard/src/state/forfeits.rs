//! Counting the mounts that may have taken unsaved writes to a file with them, so that an `fsync` elsewhere can say so.
//!
//! The release of a session touches no inode. So its write token, or its pages, count where they are found, until
//! the entry that clears them away adds them to the record.

use baton_wire::{Errno, Ino, SessionId, token::Forfeits};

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

    pub(super) fn lose_stores(&mut self, ino: Ino, loser: SessionId) -> Result<(), Errno> {
        if self.records.table.level() < Forfeits::KNOWN_LEVEL {
            return Err(Errno::INVAL);
        }
        let forfeits = &mut self.amend(ino)?.forfeits;
        forfeits.add(loser);
        forfeits.last_known = forfeits.count;
        Ok(())
    }

    /// Call it with the writer or owner that the inode has just stopped naming.
    pub(super) fn displace(&mut self, ino: Ino, holder: Option<SessionId>) {
        if let Some(loser) = holder.filter(|it| self.records.is_released(*it)) {
            self.forfeit(ino, loser);
        }
    }
}
