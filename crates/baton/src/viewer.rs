//! Whom a report is for, and which parts of the tree it may show them.
//!
//! A user is shown what they could have found through a mount: the names in a directory that they may
//! read and search, and whatever they can name in one that they may search.

use std::collections::HashSet;

use anyhow::Result;
use baton_wire::{
    Ino,
    audit::{Locate, Located, Permissions},
    fs::Name,
};

use crate::leaders::Leaders;

const SEARCH: u16 = 1;
const LIST: u16 = 4 | SEARCH;

/// An access control list is a version, and then for each rule a tag, permissions and an id.
const RULES_AT: usize = 4;
const TAG_USER: u8 = 0x02;
const TAG_OWNING_GROUP: u8 = 0x04;
const TAG_GROUP: u8 = 0x08;

#[derive(PartialEq, Eq)]
pub enum Viewer {
    /// Root, or whoever has a node's key.
    Operator,
    User {
        uid: u32,
        groups: Vec<u32>,
    },
    /// It is not known who, so they may see only what every user may.
    Anyone,
}

impl Viewer {
    /// The path at which the inode was made or last renamed to, unless that has been removed, or is hidden
    /// from the viewer. `typed` is the path that they gave for it, if any.
    pub async fn path_of(
        &self,
        leaders: &Leaders<'_>,
        ino: Ino,
        typed: &[Name],
    ) -> Result<Option<Vec<u8>>> {
        self.path_within(leaders, ino, typed, usize::MAX).await
    }

    /// The same, unless it has more names than this. Each costs a request, and any user can nest without end.
    pub async fn path_within(
        &self,
        leaders: &Leaders<'_>,
        ino: Ino,
        typed: &[Name],
        depth_max: usize,
    ) -> Result<Option<Vec<u8>>> {
        let place = locate(leaders, ino, None).await?.place;
        self.path_through(leaders, ino, place, typed, depth_max).await
    }

    /// The same for the name at this cookie of this directory, if that means the inode.
    pub async fn path_through(
        &self,
        leaders: &Leaders<'_>,
        mut ino: Ino,
        mut place: Option<(Ino, u64)>,
        typed: &[Name],
        depth_max: usize,
    ) -> Result<Option<Vec<u8>>> {
        let (mut names, mut typed) = (Vec::new(), typed.iter().rev());
        // Moves in the meantime can lead in a circle.
        let mut seen = HashSet::new();
        while let Some((dir, cookie)) =
            place.filter(|_| names.len() < depth_max && seen.insert(ino))
        {
            let parent = locate(leaders, dir, Some(cookie)).await?;
            let Some((name, _)) = parent.child.filter(|(_, entry)| entry.ino == ino) else {
                return Ok(None);
            };
            let needed = if typed.next() == Some(&name) { SEARCH } else { LIST };
            if !self.may(needed, parent.permissions.as_ref()) {
                return Ok(None);
            }
            names.push([b"/", &name.0[..]].concat());
            (ino, place) = (dir, parent.place);
        }
        names.reverse();
        Ok((ino == Ino::ROOT).then(|| if names.is_empty() { "/".into() } else { names.concat() }))
    }

    /// Whether they may read and search a directory, once they have reached it.
    pub async fn may_list(&self, leaders: &Leaders<'_>, dir: Ino) -> Result<bool> {
        if *self == Self::Operator {
            return Ok(true);
        }
        let found = locate(leaders, dir, None).await?;
        Ok(self.may(LIST, found.permissions.as_ref()))
    }

    /// The check of acl(5). Below level 7 shards give no permissions.
    fn may(&self, needed: u16, permissions: Option<&Permissions>) -> bool {
        let Some(Permissions { uid: owner, gid, mode, acl }) = permissions else {
            return *self == Self::Operator;
        };
        let grants = |bits: u16| bits & needed == needed;
        // With a list, the mode shows its mask in the group's place.
        let (of_owner, mask, of_others) = (mode >> 6, mode >> 3, *mode);
        let rules = acl.as_deref().map_or_else(|| vec![(TAG_OWNING_GROUP, mask, 0)], rules_of);
        let (uid, groups) = match self {
            Self::Operator => return true,
            Self::Anyone => {
                return grants(
                    rules.iter().fold(of_owner & mask & of_others, |all, it| all & it.1),
                );
            }
            Self::User { uid, groups } => (uid, groups),
        };
        let own = rules.iter().find(|(tag, _, id)| *tag == TAG_USER && id == uid);
        let mut of_groups = rules.iter().filter(|(tag, _, id)| match *tag {
            TAG_OWNING_GROUP => groups.contains(gid),
            TAG_GROUP => groups.contains(id),
            _ => false,
        });
        match own {
            _ if uid == owner => grants(of_owner),
            Some((_, bits, _)) => grants(bits & mask),
            None if of_groups.clone().next().is_none() => grants(of_others),
            None => of_groups.any(|(_, bits, _)| grants(bits & mask)),
        }
    }
}

async fn locate(leaders: &Leaders<'_>, ino: Ino, cookie: Option<u64>) -> Result<Located> {
    leaders.ask(ino.shard(), &Locate { ino, cookie }).await
}

fn rules_of(acl: &[u8]) -> Vec<(u8, u16, u32)> {
    let (rules, _) = acl.get(RULES_AT..).unwrap_or_default().as_chunks::<8>();
    let rule = |&[tag, _, bits, _, id @ ..]: &[u8; 8]| (tag, bits.into(), u32::from_le_bytes(id));
    rules.iter().map(rule).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the owner, user 2, members of the owning group and of group 20, a stranger, and anyone may list.
    fn who_may_list(mode: u16, rules: &[(u8, u8, u8)]) -> [u8; 6] {
        let list = rules.iter().flat_map(|&(tag, bits, id)| [tag, 0, bits, 0, id, 0, 0, 0]);
        let acl = (!rules.is_empty()).then(|| [2, 0, 0, 0].into_iter().chain(list).collect());
        let permissions = Permissions { uid: 1, gid: 10, mode, acl };
        let user = |uid, group| Viewer::User { uid, groups: vec![99, group] };
        [user(1, 10), user(2, 10), user(3, 10), user(4, 20), user(5, 50), Viewer::Anyone]
            .map(|viewer| viewer.may(LIST, Some(&permissions)).into())
    }

    #[test]
    fn a_viewer_is_judged_by_the_first_class_that_they_are_in() {
        assert_eq!(who_may_list(0o755, &[]), [1, 1, 1, 1, 1, 1]);
        assert_eq!(who_may_list(0o2751, &[]), [1, 1, 1, 0, 0, 0]);
        assert_eq!(who_may_list(0o705, &[]), [1, 0, 0, 1, 1, 0]);
        assert_eq!(who_may_list(0o455, &[]), [0, 1, 1, 1, 1, 0]);
        let barred = [(TAG_USER, 0, 2), (TAG_OWNING_GROUP, 5, 0), (TAG_GROUP, 1, 20)];
        assert_eq!(who_may_list(0o755, &barred), [1, 0, 1, 0, 1, 0]);
        let invited = [(TAG_USER, 7, 2), (TAG_OWNING_GROUP, 0, 0), (TAG_GROUP, 5, 20)];
        assert_eq!(who_may_list(0o770, &invited), [1, 1, 0, 1, 0, 0]);
        assert_eq!(who_may_list(0o740, &invited), [1, 0, 0, 0, 0, 0]);
        assert!(Viewer::Operator.may(LIST, None) && !Viewer::Anyone.may(SEARCH, None));
    }
}
