//! Keeping a job that has lost a lock from loading what has been written since.
//!
//! A load asks nobody, and pages belong to the file. So once a file has changed, the job's own faults
//! fail, and none of its processes may still map the file when another program's fault brings a page in.
//! Until it changes, its pages show nothing that the job could not have seen under its lock.
//! A store asks nobody either, so it counts as a change only once we are given it.

use std::io;

use baton_fuse_proto::request::Request;
use baton_fuse_sys::{
    processes::{self, FileId},
    survey::survey,
};
use baton_wire::{Errno, Ino};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::Purpose;
use crate::ops::{Filesystem, Result};

impl Filesystem {
    /// Call it once the bytes for its pages have been read.
    pub(in crate::ops) async fn clear_for_pages(&self, request: &Request) -> Result {
        let ino = request.ino;
        let Some(at_loss) = self.caches.at_loss(ino) else { return Ok(()) };
        self.check_pages(ino)?;
        let clearing = async {
            if self.client.is_unchanged(ino, at_loss.content_version).await? {
                return Ok(());
            }
            self.check_reader(Some(ino), request.pid).await?;
            self.clear_for_later_bytes(ino).await
        };
        self.caches.transfer(ino, Box::pin(clearing)).await
    }

    /// Call it when a change is about to show in the file's pages, or is found to have been made in them.
    pub(in crate::ops) async fn clear_for_later_bytes(&self, ino: Ino) -> Result {
        if self.caches.at_loss(ino).is_none_or(|it| it.is_unmapped) {
            return Ok(());
        }
        Box::pin(self.end_mappers(ino)).await.map_err(|error| {
            tracing::warn!(%ino, %error, "a job that has lost a lock may have the file mapped");
            Errno::IO
        })
    }

    /// A process that is merely in doubt is spared, as it is a refusal to read.
    async fn end_mappers(&self, ino: Ino) -> io::Result<()> {
        let (file, ended) =
            (FileId { connection: self.holders.connection, ino }, self.client.sessions_ended());
        let look = move |process| {
            // Opened first, so that the signal cannot reach another that has taken the number.
            let target = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
            processes::mapped_files(process).contains(&file).then_some(target)
        };
        let found = self.holders.inspectors.run(move |_| survey(processes::all()?, look)).await;
        for (process, target) in found.ok_or(io::ErrorKind::OutOfMemory)??.iter() {
            if let Some(Some(target)) = target.get()
                && let Ok(Some(holder)) = self.find_holder(*process, Purpose::ReadOther).await
            {
                tracing::warn!(pid = process, holder, %ino, "killing a program that has lost a lock, and would load later bytes");
                let _may_have_ended = pidfd_send_signal(target, Signal::KILL);
            }
        }
        self.caches.note_unmapped(ino, ended);
        Ok(())
    }
}
