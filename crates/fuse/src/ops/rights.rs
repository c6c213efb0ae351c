//! What a mode and an access control list allow.
//!
//! The kernel checks a change before it asks for it, and another node's `chmod` can come in between. So each
//! is judged here too, and made only [if those permissions still hold](baton_wire::premise).

use baton_client::Client;
use baton_fuse_coherence::STEP_LIMIT;
use baton_fuse_proto::request::Request;
use baton_fuse_sys::caller::{self, Capability, is_in_group};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Name},
    premise::{self, Premise},
    timing::PATIENCE,
};
use bytes::Bytes;

use super::{Filesystem, Result};

pub(super) const READ: u16 = 4;
pub(super) const WRITE: u16 = 2;
const SEARCH: u16 = 1;

const TAG_USER: u16 = 2;
const TAG_OWNING_GROUP: u16 = 4;
const TAG_GROUP: u16 = 8;

/// What a change needs leave for.
#[derive(Clone, Copy)]
pub enum Act<'a> {
    Write(Ino),
    /// Setting both times to the present.
    Touch(Ino),
    AddName(Ino),
    /// Removing the name, or replacing it if it is there.
    ChangeName(Ino, &'a Name),
}

/// What a request's own ids, and `/proc`, say of an act.
pub struct Finding {
    pub attr: Attr,
    /// As [`verdict`].
    pub verdict: Option<bool>,
    /// By that, or by a capability.
    pub is_allowed: bool,
}

/// The checks that every writable mount makes. They differ in how far they can trust their kernels.
pub trait Rights {
    fn client(&self) -> &Client;

    /// Fails unless the act may go ahead. If it is not allowed, its caller is one that `/proc` does not show,
    /// whose groups and capabilities only the kernel knows.
    fn weigh(&self, request: &Request, act: Act<'_>, found: &Finding, is_first: bool) -> Result;

    /// Whether a `SETATTR` that sets nothing is surely a `chown`.
    async fn is_in_chown(&self, request: &Request) -> bool;

    /// Makes the change if the caller may, by the permissions at the instant when it is made.
    async fn if_allowed<T, F: Future<Output = Result<T>>>(
        &self,
        request: &Request,
        acts: &[Act<'_>],
        change: impl Fn() -> F,
    ) -> Result<T> {
        let (give_up, mut is_first) = (self.client().rpc().host().now() + PATIENCE, true);
        loop {
            let mut premises = Vec::new();
            for act in acts {
                premises.push(Box::pin(self.allow(request, *act, is_first)).await?);
            }
            match self.client().provided(premises, Box::pin(change())).await {
                Err(premise::OUTDATED)
                    if is_first || self.client().rpc().host().now() < give_up =>
                {
                    is_first = false
                }
                Err(premise::OUTDATED) => {
                    tracing::warn!(ino = %request.ino, "EIO: the permissions changed during every attempt");
                    return Err(Errno::IO);
                }
                outcome => return outcome,
            }
        }
    }

    async fn allow(&self, request: &Request, act: Act<'_>, is_first: bool) -> Result<Premise> {
        let (ino, wanted) = match act {
            Act::Write(ino) | Act::Touch(ino) => (ino, WRITE),
            Act::AddName(dir) | Act::ChangeName(dir, _) => (dir, WRITE | SEARCH),
        };
        let attr = match self.client().cached_permissions(ino).filter(|_| is_first) {
            Some(attr) => attr,
            None => self.client().stat(ino).await?,
        };
        let (mut premise, list) = (Premise::of(&attr), self.list_for(request, &attr).await?);
        let (uid, has) = (request.caller.uid, |it| caller::is_capable(request, it, &attr));
        premise.list = (uid != attr.uid).then(|| premise::digest(list.as_ref()));
        let verdict = verdict(request, &attr, list.as_ref(), wanted);
        let is_allowed = verdict == Some(true)
            || matches!(act, Act::Touch(_)) && (uid == attr.uid || has(Capability::ActAsOwner))
            || has(Capability::IgnoreModes);
        if !is_allowed && caller::is_visible(request) {
            return Err(Errno::ACCES);
        }
        self.weigh(request, act, &Finding { attr, verdict, is_allowed }, is_first)?;
        if let Act::ChangeName(_, name) = act
            && u32::from(attr.mode) & libc::S_ISVTX != 0
            && uid != attr.uid
        {
            premise.victims_owner = self.victims_owner(request, (ino, name)).await?;
        }
        Ok(premise)
    }

    /// Whose inode the caller may take this name from, in another's sticky directory. `None` for anybody's.
    async fn victims_owner(
        &self,
        request: &Request,
        (dir, name): (Ino, &Name),
    ) -> Result<Option<u32>> {
        let uid = request.caller.uid;
        if !caller::holds(request, Capability::ActAsOwner).unwrap_or(uid == 0) {
            return Ok(Some(uid));
        }
        if uid == 0 {
            return Ok(None);
        }
        let victim = self.client().lookup(dir, name).await?;
        let victim = victim.filter(|it| caller::is_capable(request, Capability::ActAsOwner, it));
        Ok(Some(victim.map_or(uid, |it| it.uid)))
    }

    /// The access control list, which has no say over the owner.
    async fn list_for(&self, request: &Request, attr: &Attr) -> Result<Option<Bytes>> {
        if request.caller.uid == attr.uid || !attr.has_xattrs {
            return Ok(None);
        }
        Ok(premise::access_list(&self.client().xattrs_for_access(attr.ino).await?).cloned())
    }
}

impl Rights for Filesystem {
    fn client(&self) -> &Client {
        &self.client
    }

    /// The kernel's verdict stands at `is_first`, unless that looks wrong, or it had other permissions. `ESTALE` has
    /// it check again.
    fn weigh(&self, request: &Request, act: Act<'_>, found: &Finding, is_first: bool) -> Result {
        let Finding { attr, verdict, is_allowed } = *found;
        let (ino, uid) = (attr.ino, request.caller.uid);
        // A call through a descriptor has no second try.
        let is_likely = verdict.is_none() || uid == 0 || matches!(act, Act::Write(_));
        // The kernel checks that against the owner that it last heard of, and never tries it again.
        if !is_allowed && !is_likely && matches!(act, Act::Touch(_)) {
            return Err(Errno::ACCES);
        }
        let is_outdated = matches!(act, Act::AddName(_) | Act::ChangeName(..))
            && self.caches.take_outdated_check(ino)
            && !self.refusals.has_refused(request);
        let is_as_judged = is_first && !is_outdated && self.caches.has_permissions_of(&attr);
        if !(is_allowed || is_as_judged && (is_likely || self.refusals.has_refused(request))) {
            return Err(Errno::STALE);
        }
        Ok(())
    }

    async fn is_in_chown(&self, request: &Request) -> bool {
        self.stack_of(request).await.is_some_and(|it| it.is_in_chown())
    }
}

impl Filesystem {
    /// Wait for this before answering a `GETATTR` whose permissions the kernel may not have. It checks a call
    /// against its inode, whereas a `stat` is shown the reply.
    pub(super) async fn bring_permissions(&self, request: &Request) -> Result {
        if self.caches.push_permissions(request.node, STEP_LIMIT).await
            || self.stack_of(request).await.is_some_and(|it| !it.checks_permission())
            || self.caches.push_permissions(request.node, PATIENCE).await
        {
            return Ok(());
        }
        tracing::warn!(ino = %request.ino, "EIO: the kernel could not be given the new permissions");
        Err(Errno::IO)
    }

    /// As [`verdict`].
    pub(super) async fn permits(
        &self,
        request: &Request,
        attr: &Attr,
        wanted: u16,
    ) -> Result<Option<bool>> {
        Ok(verdict(request, attr, self.list_for(request, attr).await?.as_ref(), wanted))
    }
}

/// Whether the caller has all of these rights, as acl(5) has it, capabilities aside. `None` if
/// that depends on groups of the caller's that we cannot see.
fn verdict(request: &Request, attr: &Attr, list: Option<&Bytes>, wanted: u16) -> Option<bool> {
    let (caller, covers) = (request.caller, |rights: u16| rights & wanted == wanted);
    if caller.uid == attr.uid {
        return Some(covers(attr.mode >> 6));
    }
    // With an empty mask, the kernel does not look at the list.
    let list = list.filter(|_| attr.mode & 0o070 != 0);
    // Each entry is a tag, its rights and an id. They follow the list's version.
    let entries: Vec<_> = match list.and_then(|list| list.get(4..)) {
        Some(list) => (list.as_chunks::<8>().0.iter())
            .map(|&[a, b, c, d, id @ ..]| {
                (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]), u32::from_le_bytes(id))
            })
            .collect(),
        None => vec![(TAG_OWNING_GROUP, wanted, 0)],
    };
    // The group's bits in the mode are the list's mask.
    let allows = |rights: u16| covers(rights & attr.mode >> 3);
    let (mut is_member, mut may_be_allowed, mut may_be_barred) = (false, false, false);
    for (tag, rights, id) in entries {
        let group = match tag {
            TAG_USER if id == caller.uid => return Some(allows(rights)),
            TAG_OWNING_GROUP => attr.gid,
            TAG_GROUP => id,
            _ => continue,
        };
        match (group == caller.gid).then_some(true).or_else(|| is_in_group(request, group)) {
            Some(true) if allows(rights) => return Some(true),
            Some(true) => is_member = true,
            Some(false) => {}
            None => {
                may_be_allowed |= allows(rights);
                may_be_barred |= !allows(rights);
            }
        }
    }
    let is_allowed = !is_member && covers(attr.mode);
    // A group matters only if it would overturn that.
    let is_in_doubt = if is_allowed { may_be_barred } else { may_be_allowed };
    (!is_in_doubt).then_some(is_allowed)
}

#[cfg(test)]
mod tests {
    use baton_fuse_coherence::Door;
    use baton_fuse_proto::request::{Node, UNKNOWN_THREAD};
    use baton_wire::fs::Caller;

    use super::*;

    #[test]
    fn a_hidden_caller_is_in_doubt_only_if_a_group_would_change_the_verdict() {
        let caller = Caller { uid: 5, gid: 5 };
        let request =
            Request { unique: 1, node: Node(2), ino: Ino(2), pid: UNKNOWN_THREAD, caller };
        let judge =
            |mode| verdict(&request, &Attr { mode, uid: 1, gid: 1, ..Door::attr() }, None, WRITE);
        assert_eq!([0o755, 0o775, 0o757, 0o777].map(judge), [Some(false), None, None, Some(true)]);
    }
}
