//! Telling `ftruncate` from the kernel's tidying after a failed write.
//!
//! When an asynchronous write that would have lengthened a file fails, the kernel cuts the file back
//! to the size that it knows (`fuse_do_truncate`). That would take whatever another node has added.
//! The request is exactly that of `ftruncate`. Its outcome is ignored, so refusing it does no harm.

use baton_fuse_coherence::{Ends, Inode};
use baton_fuse_proto::{abi, convert, request::Request};
use baton_fuse_sys::call::{self, Call};
use baton_wire::{
    Errno, Ino,
    fs::{SetAttr, SetTime},
};

use crate::ops::{Filesystem, Result};

impl Filesystem {
    /// Notes that a request has come from the call that has the file's lock. Gives where that call
    /// may have found the file's end.
    pub(in crate::ops) fn lock_ends(&self, ino: Ino) -> Ends {
        // The call that had the lock before has finished.
        self.caches.end_crops(ino, u64::MAX);
        let lock = |inode: &mut Inode| {
            let ends = inode.ends;
            inode.locked_again();
            ends
        };
        self.caches.with_inode(ino, lock).unwrap_or(Ends::ANYWHERE)
    }

    /// The change to make for a `SETATTR` that has a size.
    pub(in crate::ops) async fn unless_rollback(
        &self,
        request: &Request,
        args: &abi::SetAttrIn,
        ends: Ends,
    ) -> Result<SetAttr> {
        let set = convert::set_attr(args);
        if args.valid & abi::set::HANDLE == 0 {
            return Ok(set);
        }
        let call = Call::of(self.host(), request.pid).await;
        if call.is_some_and(|call| call.is_truncation_to(args.size)) {
            return Ok(set);
        }
        match call::asked_for_attributes(request.pid) {
            Some(true) => return Ok(set),
            Some(false) => return Err(Errno::STALE),
            None if !ends.include(args.size) => return Ok(set),
            None => {}
        }
        // It could be either. If the size is the file's, both are served by leaving it alone.
        if self.client.stat_for_read(request.ino).await?.size == args.size {
            return Ok(SetAttr { size: None, mtime: Some(SetTime::Now), ..set });
        }
        tracing::warn!(
            ino = %request.ino,
            "ESTALE: will not cut a file to a size that it had before another node changed it, \
             since /proc does not show whether the caller asked for that"
        );
        Err(Errno::STALE)
    }
}
