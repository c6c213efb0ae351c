//! `SEEK_DATA` and `SEEK_HOLE`.

use baton_client::{Handle, Sought};
use baton_fuse_coherence::Inode;
use baton_fuse_proto::{abi, request::Request};
use baton_wire::Errno;

use super::{Filesystem, Result};

impl Filesystem {
    pub(super) async fn seek(&self, request: &Request, args: &abi::SeekIn) -> Result {
        // The kernel writes no page back before it asks, and does not say which are dirty.
        let may_be_dirty = |it: &mut Inode| it.spares_pages() || it.storers > 0 && it.purging > 0;
        let may_be_dirty = self.caches.with_inode(request.ino, may_be_dirty) == Some(true);
        let found = self.client.seek(Handle(args.handle), args.offset, sought(args)?, may_be_dirty);
        self.answer(request, &found.await?)
    }
}

pub fn sought(args: &abi::SeekIn) -> Result<Sought> {
    match args.whence as i32 {
        libc::SEEK_DATA => Ok(Sought::Data),
        libc::SEEK_HOLE => Ok(Sought::Hole),
        _ => Err(Errno::INVAL),
    }
}
