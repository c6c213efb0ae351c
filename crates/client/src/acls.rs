//! When the kernel may cache that an inode has no [access control list](baton_wire::acl).

use baton_host::Set;
use baton_wire::{
    Ino,
    acl::{DroppedAcls, Stage},
    premise,
    timing::RENEW_EVERY,
};

use crate::{Client, Result};

const REMEMBERED_MAX: usize = 4096;

/// Busy inodes, which get no token, that were found to have no list in this epoch.
#[derive(Default)]
pub(crate) struct Unlisted {
    epoch: u64,
    inos: Set<Ino>,
}

impl Client {
    /// The epoch, if it may now. It must have been the same since before the inode was looked at.
    pub fn epoch_without_acls(&self) -> Option<u64> {
        let map = self.0.map.get();
        let may_cache = map.acls.stage == Stage::Absent && map.is_marked(self.0.host.node());
        may_cache.then_some(map.acls.epoch)
    }

    /// Whether the inode has no list, and the kernel may cache that. Reply with no await after it.
    ///
    /// The kernel forgets that whenever it asks for attributes, but we need not ask again. The inode can gain a list only
    /// once our mark has ended, which takes our word or a lapse of our session, and an open window's map shows either.
    pub async fn lacks_acl_for_good(&self, ino: Ino) -> Result<bool> {
        let Some(epoch) = self.epoch_without_acls() else { return Ok(false) };
        if let Some(xattrs) = self.cached_xattrs_for_access(ino) {
            return Ok(premise::access_list(&xattrs).is_none());
        }
        let is_known = |it: &Unlisted| it.epoch == epoch && it.inos.contains(&ino);
        if self.window().is_some() && is_known(&self.0.unlisted.borrow()) {
            return Ok(true);
        }
        let xattrs = Box::pin(self.xattrs(ino)).await?;
        // The supervisor drops these answers as contact ends, and our mark may end after that.
        if premise::access_list(&xattrs).is_some()
            || self.epoch_without_acls() != Some(epoch)
            || self.contact().is_none()
        {
            return Ok(false);
        }
        let mut unlisted = self.0.unlisted.borrow_mut();
        if unlisted.epoch != epoch || unlisted.inos.len() >= REMEMBERED_MAX {
            *unlisted = Unlisted { epoch, inos: Set::default() };
        }
        unlisted.inos.insert(ino);
        Ok(true)
    }

    /// Has the kernel drop those answers whenever that ends, and tells the council.
    pub(crate) async fn end_marks(self) {
        let (map, node) = (&self.0.map, self.0.host.node());
        let is_marked = || map.get().is_marked(node);
        loop {
            // A mark may be an earlier daemon's, and an operator may end one before we have acted.
            map.changed().until(is_marked).await;
            map.changed().until(|| self.epoch_without_acls().is_none()).await;
            let epoch = map.get().acls.epoch;
            self.0.kernel.forget_acls().await;
            let is_over = || !is_marked() || map.get().acls.epoch != epoch;
            while !is_over() {
                map.council().attempt(&DroppedAcls { epoch }).await;
                let _either_way =
                    self.0.host.timeout(RENEW_EVERY, map.changed().until(is_over)).await;
            }
        }
    }
}
