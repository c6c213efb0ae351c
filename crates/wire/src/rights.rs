//! What a directory's permissions let a user find in it, for reports that no kernel checks.

use serde::{Deserialize, Serialize};

use crate::audit::Permissions;

pub const SEARCH: u16 = 1;
pub const LIST: u16 = 4 | SEARCH;

/// An access control list is a version, and then for each rule a tag, permissions and an id.
const RULES_AT: usize = 4;
pub const TAG_USER: u8 = 0x02;
pub const TAG_OWNING_GROUP: u8 = 0x04;
pub const TAG_GROUP: u8 = 0x08;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub groups: Vec<u32>,
}

impl Permissions {
    /// The check of acl(5).
    pub fn allow(&self, User { uid, groups }: &User, needed: u16) -> bool {
        let grants = |bits: u16| bits & needed == needed;
        let own = self.rules().find(|(tag, _, id)| *tag == TAG_USER && id == uid);
        let mut of_groups = self.rules().filter(|(tag, _, id)| match *tag {
            TAG_OWNING_GROUP => groups.contains(&self.gid),
            TAG_GROUP => groups.contains(id),
            _ => false,
        });
        match own {
            _ if *uid == self.uid => grants(self.mode >> 6),
            Some((_, bits, _)) => grants(bits & self.mask()),
            None if of_groups.clone().next().is_none() => grants(self.mode),
            None => of_groups.any(|(_, bits, _)| grants(bits & self.mask())),
        }
    }

    pub fn allow_everyone(&self, needed: u16) -> bool {
        let by_mode = self.mode >> 6 & self.mask() & self.mode;
        self.rules().fold(by_mode, |all, (_, bits, _)| all & bits) & needed == needed
    }

    /// With a list, the mode shows its mask in the group's place.
    fn mask(&self) -> u16 {
        self.mode >> 3
    }

    fn rules(&self) -> impl Iterator<Item = (u8, u16, u32)> + Clone {
        let listed = self.acl.as_deref().and_then(|acl| acl.get(RULES_AT..)).unwrap_or_default();
        let rule =
            |&[tag, _, bits, _, id @ ..]: &[u8; 8]| (tag, bits.into(), u32::from_le_bytes(id));
        let of_mode = self.acl.is_none().then_some((TAG_OWNING_GROUP, self.mask(), 0));
        listed.as_chunks::<8>().0.iter().map(rule).chain(of_mode)
    }
}
