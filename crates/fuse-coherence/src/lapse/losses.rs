//! The files that were open when a lock was lost. Its job may have any of them mapped.

use std::{
    fs::File,
    io::{self, Write},
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::fs::FileExt,
    },
};

use baton_host::Map;
use baton_wire::Ino;
use rustix::fs::{MemfdFlags, memfd_create};
use zerocopy::IntoBytes;

use crate::{Caches, Inode, shared::kept::LOSSES};

#[derive(Default)]
pub(super) struct Losses {
    /// How many sessions had ended at the latest, for as long as any lost lock is open.
    latest: Option<u64>,
    files: Map<Ino, AtLoss>,
}

#[derive(Clone, Copy)]
pub struct AtLoss {
    pub content_version: u64,
    /// No process of such a job had it mapped, when that was looked into.
    pub is_unmapped: bool,
}

impl Caches {
    /// Call it before any later version is taken in. Gives the latest loss.
    pub fn note_losses(&self) -> Option<u64> {
        let loss = (!self.client.lost_locks().is_empty()).then(|| self.client.sessions_ended());
        let Losses { latest, files } = &mut self.doubts.borrow_mut().losses;
        let mut watch = self.watch.borrow_mut();
        let is_inherited = watch.heard_until() == Default::default();
        if loss.is_none() && watch.kept(LOSSES).is_some() {
            watch.keep(LOSSES, None);
        }
        if std::mem::replace(latest, loss) == loss {
            return loss;
        }
        files.retain(|_, file| loss.is_some() && !file.is_unmapped);
        if loss.is_some() {
            let record = watch.kept(LOSSES).filter(|_| is_inherited);
            files.extend(record.and_then(|it| read_record(it).ok()).unwrap_or_default());
            // An older release may hand no version over, and its jobs must not be killed for that.
            let is_known =
                |it: &Inode| it.readers > 0 && (!is_inherited || it.announced_version > 0);
            for (ino, inode) in self.inodes.borrow().iter().filter(|(_, it)| is_known(it)) {
                let content_version = inode.announced_version;
                let file = AtLoss { content_version, is_unmapped: false };
                files.entry(*ino).or_insert(file);
            }
            match write_record(files) {
                Ok(record) => watch.keep(LOSSES, Some(record)),
                Err(error) => {
                    tracing::warn!(%error, "a reload would let a job that has lost a lock load on")
                }
            }
        }
        loss
    }

    pub fn at_loss(&self, ino: Ino) -> Option<AtLoss> {
        self.doubts.borrow().losses.files.get(&ino).copied()
    }

    /// The look began when so many sessions had ended.
    pub fn note_unmapped(&self, ino: Ino, sessions_ended: u64) {
        let Losses { latest, files } = &mut self.doubts.borrow_mut().losses;
        files.entry(ino).and_modify(|it| it.is_unmapped |= *latest == Some(sessions_ended));
    }

    pub(super) fn forget_loss(&self, ino: Ino) {
        self.doubts.borrow_mut().losses.files.remove(&ino);
    }
}

/// Pairs of an inode's number and its version.
fn write_record(files: &Map<Ino, AtLoss>) -> io::Result<OwnedFd> {
    let pairs = Vec::from_iter(files.iter().map(|(ino, file)| [ino.0, file.content_version]));
    let mut record = File::from(memfd_create(LOSSES, MemfdFlags::CLOEXEC)?);
    record.write_all(pairs.as_bytes()).map(|()| record.into())
}

fn read_record(record: BorrowedFd) -> io::Result<Map<Ino, AtLoss>> {
    let record = File::from(record.try_clone_to_owned()?);
    let mut pairs = vec![[0u64; 2]; record.metadata()?.len() as usize / size_of::<[u64; 2]>()];
    record.read_exact_at(pairs.as_mut_bytes(), 0)?;
    let file = |content_version| AtLoss { content_version, is_unmapped: false };
    Ok(pairs.into_iter().map(|[ino, version]| (Ino(ino), file(version))).collect())
}
