//! Changes that only an inode's owner may make.
//!
//! The kernel checks them against the owner in its own inode, and does not refresh that first. So a
//! former owner passes. The shard checks again, in the log entry that makes the change.

use baton_wire::{
    Errno,
    fs::{Attr, SetAttr, SetTime},
};

use super::{Filesystem, Result, create::is_in_group};
use crate::kernel::{
    caller::{self, Capability},
    request::Request,
};

impl Filesystem {
    /// `change` is given the owner that the inode must have. If that is not the caller, a capability
    /// may make up for it.
    pub(super) async fn as_owner<T>(
        &self,
        request: &Request,
        instead: Capability,
        change: impl AsyncFn(Option<u32>) -> Result<T>,
    ) -> Result<T> {
        let caller = Some(request.caller.uid).filter(|uid| *uid != 0);
        match change(caller).await {
            Err(Errno::PERM) if caller.is_some() => {
                let attr = self.client.stat(request.ino).await?;
                match caller::is_capable(request.pid, instead, &attr) {
                    true => change(Some(attr.uid)).await,
                    false => Err(Errno::PERM),
                }
            }
            outcome => outcome,
        }
    }

    /// Makes a change that leaves the size alone, if the caller may.
    pub(super) async fn set_attr_for(&self, request: &Request, mut set: SetAttr) -> Result<Attr> {
        let (ino, caller) = (request.ino, request.caller);
        let is_capable = |it, attr: &Attr| caller::is_capable(request.pid, it, attr);
        // The kernel's group may be as old as its owner.
        if caller.uid != 0 && set.mode.is_some_and(|mode| u32::from(mode) & libc::S_ISGID != 0) {
            let attr = self.client.stat(ino).await?;
            set.drop_set_group = caller.gid != attr.gid
                && is_in_group(request.pid, attr.gid) == Some(false)
                && !is_capable(Capability::KeepSetId, &attr);
        }
        let capability = match (set.atime, set.mtime) {
            _ if set.uid.is_some() || set.gid.is_some() => Capability::Chown,
            _ if set.mode.is_some() => Capability::ActAsOwner,
            (None, None) => return self.client.set_attr(ino, set).await,
            // Whoever may write may do this too.
            (Some(SetTime::Now), Some(SetTime::Now)) => {
                if caller.uid != 0 {
                    let attr = self.client.stat(ino).await?;
                    let excuses = [Capability::ActAsOwner, Capability::IgnoreModes];
                    if attr.uid != caller.uid
                        && attr.mode & 0o022 == 0
                        && !excuses.into_iter().any(|it| is_capable(it, &attr))
                    {
                        return Err(Errno::ACCES);
                    }
                }
                return self.client.set_attr(ino, set).await;
            }
            _ => Capability::ActAsOwner,
        };
        let change = async |owner| self.client.set_attr(ino, SetAttr { owner, ..set }).await;
        self.as_owner(request, capability, change).await
    }
}
