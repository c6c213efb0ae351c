//! What a mode and an access control list allow, for the calls that the kernel does not check in full.

use baton_fuse_proto::request::Request;
use baton_fuse_sys::caller::is_in_group;
use baton_wire::fs::Attr;

use super::{Filesystem, Result, attrs::ACLS};

pub(super) const READ: u16 = 4;
pub(super) const WRITE: u16 = 2;

const TAG_USER: u16 = 2;
const TAG_OWNING_GROUP: u16 = 4;
const TAG_GROUP: u16 = 8;

impl Filesystem {
    /// Whether the caller has all of these rights, as acl(5) has it, capabilities aside. `None` if
    /// that depends on groups of the caller's that we cannot see.
    pub(super) async fn permits(
        &self,
        request: &Request,
        attr: &Attr,
        wanted: u16,
    ) -> Result<Option<bool>> {
        let (caller, covers) = (request.caller, |rights: u16| rights & wanted == wanted);
        if caller.uid == attr.uid {
            return Ok(Some(covers(attr.mode >> 6)));
        }
        let xattrs = self.client.xattrs(attr.ino).await?;
        // With an empty mask, the kernel does not look at the list.
        let list = xattrs.iter().find(|(name, _)| name == ACLS[0] && attr.mode & 0o070 != 0);
        // Each entry is a tag, its rights and an id. They follow the list's version.
        let entries: Vec<_> = match list.and_then(|(_, list)| list.get(4..)) {
            Some(list) => (list.as_chunks::<8>().0.iter())
                .map(|&[a, b, c, d, id @ ..]| {
                    (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]), u32::from_le_bytes(id))
                })
                .collect(),
            None => vec![(TAG_OWNING_GROUP, wanted, 0)],
        };
        // The group's bits in the mode are the list's mask.
        let allows = |rights: u16| covers(rights & attr.mode >> 3);
        let (mut is_member, mut is_in_doubt, mut may_be_barred) = (false, false, false);
        for (tag, rights, id) in entries {
            let group = match tag {
                TAG_USER if id == caller.uid => return Ok(Some(allows(rights))),
                TAG_OWNING_GROUP => attr.gid,
                TAG_GROUP => id,
                _ => continue,
            };
            match (group == caller.gid).then_some(true).or_else(|| is_in_group(request, group)) {
                Some(true) if allows(rights) => return Ok(Some(true)),
                Some(true) => is_member = true,
                Some(false) => {}
                None => {
                    is_in_doubt = true;
                    may_be_barred |= !allows(rights);
                }
            }
        }
        let is_allowed = !is_member && covers(attr.mode);
        // A group that allows as much as the others get cannot take that away.
        Ok((!is_in_doubt || is_allowed && !may_be_barred).then_some(is_allowed))
    }
}
