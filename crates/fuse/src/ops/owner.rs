//! Changes that only an inode's owner may make.
//!
//! The kernel checks them against the owner in its own inode, and does not refresh that first. So a
//! former owner passes. The shard checks again, in the log entry that makes the change. A new owner would
//! be refused, so a `chown` has the other kernels told before it returns.

use baton_fuse_coherence::Need;
use baton_fuse_proto::{abi, request::Request};
use baton_fuse_sys::{
    caller::{self, Capability, is_in_group},
    init::passes_eagain_for_acls,
};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, SetAttr, SetTime, XattrMode},
    premise::{self, Premise},
    timing::{PATIENCE, PUSH_LIMIT},
};
use bytes::Bytes;

use super::{
    Filesystem, Result,
    attrs::{ACLS, has_namespace, is_foreign},
    rights::{Act, Rights},
};

pub trait OwnersRights: Rights {
    /// `change` is given the owner that the inode must have. If that is not the caller, a capability
    /// may make up for it.
    async fn as_owner<T>(
        &self,
        request: &Request,
        instead: Capability,
        change: impl AsyncFn(Option<u32>) -> Result<T>,
    ) -> Result<T> {
        let caller = Some(request.caller.uid)
            .filter(|uid| *uid != 0 || caller::holds(request, instead) == Some(false));
        match change(caller).await {
            Err(Errno::PERM) if caller.is_some() => {
                let attr = self.client().stat(request.ino).await?;
                match caller::is_capable(request, instead, &attr) {
                    true => change(Some(attr.uid)).await,
                    false => Err(Errno::PERM),
                }
            }
            outcome => outcome,
        }
    }

    /// `change` is told whether the caller must lose the inode's set-group-id bit. The kernel's group may be as old
    /// as its owner, so it is run again if the group or that bit changes first.
    async fn by_group<T>(
        &self,
        request: &Request,
        change: impl AsyncFn(&Attr, bool) -> Result<T>,
    ) -> Result<T> {
        let (ino, caller, give_up) =
            (request.ino, request.caller, self.client().rpc().host().now() + PATIENCE);
        while self.client().rpc().host().now() < give_up {
            let attr = self.client().stat(ino).await?;
            let is_outsider = caller.uid != 0
                && caller.gid != attr.gid
                && is_in_group(request, attr.gid) == Some(false)
                && !caller::is_capable(request, Capability::KeepSetId, &attr);
            let premises = Vec::from_iter((caller.uid != 0).then(|| Premise::of_group(&attr)));
            match self.client().provided(premises, change(&attr, is_outsider)).await {
                Err(premise::OUTDATED) => {}
                outcome => return outcome,
            }
        }
        tracing::warn!(%ino, "EIO: the group or set-group-id changed during every attempt");
        Err(Errno::IO)
    }

    /// Makes a change that leaves the size alone, if the caller may.
    async fn set_attr_for(&self, request: &Request, mut set: SetAttr) -> Result<Attr> {
        let (ino, caller) = (request.ino, request.caller);
        let is_capable = |it, attr: &Attr| caller::is_capable(request, it, attr);
        // The kernel lets an owner keep the group that it knows, member or not.
        if let Some(group) = set.gid.filter(|group| caller.uid != 0 && *group != caller.gid)
            && is_in_group(request, group) == Some(false)
        {
            let attr = self.client().stat(ino).await?;
            if !is_capable(Capability::Chown, &attr) {
                if attr.gid != group {
                    return Err(Errno::PERM);
                }
                // So that a change of group meanwhile is not undone.
                set.gid = None;
                set.uid.get_or_insert(caller.uid);
            }
        }
        // With both ids -1, a `chown` sends the same empty request as the kernel does before some writes.
        let is_bare_chown = set == SetAttr::default() && self.is_in_chown(request).await;
        if is_bare_chown || set.drop_privileges {
            let attr = self.client().stat(ino).await?;
            let loses_group = loses_set_group(request, &attr);
            if attr.kind != Kind::Dir && (loses_group || u32::from(attr.mode) & libc::S_ISUID != 0)
            {
                // Linux takes that for a `chmod`.
                if caller.uid != attr.uid
                    && caller::holds(request, Capability::ActAsOwner) == Some(false)
                {
                    return Err(Errno::PERM);
                }
                (set.drop_privileges, set.drop_set_group) = (true, loses_group);
            }
        }
        let capability = match (set.atime, set.mtime) {
            _ if set.uid.is_some() || set.gid.is_some() => Capability::Chown,
            _ if set.mode.is_some() || set.drop_privileges => Capability::ActAsOwner,
            (None, None) => return self.client().set_attr(ino, set).await,
            // Whoever may write may do this too.
            (Some(SetTime::Now), Some(SetTime::Now)) => {
                return self
                    .if_allowed(request, &[Act::Touch(ino)], || self.client().set_attr(ino, set))
                    .await;
            }
            _ => Capability::ActAsOwner,
        };
        let change = async |owner| {
            let set = SetAttr { owner, ..set };
            if set.mode.is_none_or(|mode| u32::from(mode) & libc::S_ISGID == 0) {
                return self.client().set_attr(ino, set).await;
            }
            let chmod = async |_: &Attr, is_outsider: bool| {
                let drop_set_group = set.drop_set_group || is_outsider;
                self.client().set_attr(ino, SetAttr { drop_set_group, ..set }).await
            };
            Box::pin(self.by_group(request, chmod)).await
        };
        self.as_owner(request, capability, change).await
    }

    async fn set_xattr_for(
        &self,
        request: &Request,
        name: Bytes,
        value: Option<Bytes>,
        args: &abi::SetXattrIn,
    ) -> Result {
        let mode = match args.flags as i32 {
            _ if is_foreign(&name) || value.is_some() && !has_namespace(&name) => {
                return Err(Errno::NOTSUP);
            }
            0 => XattrMode::Any,
            libc::XATTR_CREATE => XattrMode::Create,
            libc::XATTR_REPLACE => XattrMode::Replace,
            _ => return Err(Errno::INVAL),
        };
        let change = async |owner| {
            let set = || {
                self.client().set_xattr_of(request.ino, owner, name.clone(), value.clone(), mode)
            };
            if name != premise::ACCESS_LIST || value.is_none() {
                return set().await;
            }
            // Setting an access control list is a `chmod`, after which only members keep this bit.
            let set_list = async |attr: &Attr, is_outsider: bool| {
                let is_outsider = is_outsider || args.acl_flags & abi::flag::ACL_KILL_SGID != 0;
                if !is_outsider || u32::from(attr.mode) & libc::S_ISGID == 0 {
                    return set().await;
                }
                let drop_bit = SetAttr { drop_set_group: true, owner, ..Default::default() };
                let attr = self.client().set_attr(request.ino, drop_bit).await?;
                self.client().provided(vec![Premise::of_group(&attr)], set()).await
            };
            Box::pin(self.by_group(request, set_list)).await
        };
        let outcome = match self.takes_owner(request, &name).await? {
            true => self.as_owner(request, Capability::ActAsOwner, change).await,
            false if name.starts_with(b"user.") => {
                self.if_allowed(request, &[Act::Write(request.ino)], || change(None)).await
            }
            false => change(None).await,
        };
        match outcome {
            // `EOPNOTSUPP` would tell a program that the tree has no such lists, and to go on without.
            Err(Errno::AGAIN) if !passes_eagain_for_acls() => Err(Errno::IO),
            outcome => outcome,
        }
    }

    /// Whether only its owner may set or remove this attribute of the inode.
    async fn takes_owner(&self, request: &Request, name: &[u8]) -> Result<bool> {
        if request.caller.uid == 0 || !name.starts_with(b"user.") {
            return Ok(ACLS.contains(&name) || name == super::ORIGIN);
        }
        let attr = self.client().stat(request.ino).await?;
        Ok(attr.kind == Kind::Dir && u32::from(attr.mode) & libc::S_ISVTX != 0)
    }
}

impl<T: Rights> OwnersRights for T {}

impl Filesystem {
    /// Another mount has changed the inode's owner, whom this kernel would refuse without asking.
    pub async fn push_owner(&self, ino: Ino) {
        let since = self.caches.now();
        if self.caches.with_inode(ino, |_| ()).is_some()
            && let Ok(attr) = self.client.stat_with_others(ino).await
            && self.tellable(attr, since, Need::Reply).await.is_ok()
            && !self.caches.is_nameless_directory(ino)
        {
            self.caches.push_permissions(self.caches.own_node(ino), PUSH_LIMIT).await;
        }
    }
}

/// Whether the caller's `chown` or unprivileged truncation clears the file's set-group-id bit.
pub fn loses_set_group(request: &Request, attr: &Attr) -> bool {
    let has = |bit| u32::from(attr.mode) & bit != 0;
    let may_keep = || {
        request.caller.gid == attr.gid
            || is_in_group(request, attr.gid) == Some(true)
            || caller::is_capable(request, Capability::KeepSetId, attr)
    };
    has(libc::S_ISGID) && (has(libc::S_IXGRP) || !may_keep())
}
