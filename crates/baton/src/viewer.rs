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
    rights::{LIST, SEARCH, User},
};

use crate::leaders::Leaders;

#[derive(PartialEq, Eq)]
pub enum Viewer {
    /// Root, or whoever has a node's key.
    Operator,
    User(User),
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

    /// The path of a directory that they may list. They are taken to know that of one which they own, as of a
    /// home in a directory that lists nothing.
    pub async fn path_to_list(&self, leaders: &Leaders<'_>, dir: Ino) -> Result<Option<Vec<u8>>> {
        let Located { place, permissions, .. } = locate(leaders, dir, None).await?;
        let mut known = Vec::new();
        if matches!((self, &permissions), (Self::User(user), Some(it)) if it.uid == user.uid) {
            let path = Self::Operator.path_of(leaders, dir, &[]).await?.unwrap_or_default();
            known.extend(path.split(|byte| *byte == b'/').flat_map(Name::new));
        }
        match self.may(LIST, permissions.as_ref()) {
            true => self.path_through(leaders, dir, place, &known, usize::MAX).await,
            false => Ok(None),
        }
    }

    /// Whether they may read and search a directory, once they have reached it.
    pub async fn may_list(&self, leaders: &Leaders<'_>, dir: Ino) -> Result<bool> {
        if *self == Self::Operator {
            return Ok(true);
        }
        let found = locate(leaders, dir, None).await?;
        Ok(self.may(LIST, found.permissions.as_ref()))
    }

    pub fn may_search(&self, permissions: Option<&Permissions>) -> bool {
        self.may(SEARCH, permissions)
    }

    fn may(&self, needed: u16, permissions: Option<&Permissions>) -> bool {
        match self {
            Self::Operator => true,
            Self::User(user) => permissions.is_some_and(|it| it.allow(user, needed)),
            Self::Anyone => permissions.is_some_and(|it| it.allow_everyone(needed)),
        }
    }
}

async fn locate(leaders: &Leaders<'_>, ino: Ino, cookie: Option<u64>) -> Result<Located> {
    leaders.ask(ino.shard(), &Locate { ino, cookie }).await
}

#[cfg(test)]
mod tests {
    use baton_wire::rights::{TAG_GROUP, TAG_OWNING_GROUP, TAG_USER};

    use super::*;

    /// Whether the owner, user 2, members of the owning group and of group 20, a stranger, and anyone may list.
    fn who_may_list(mode: u16, rules: &[(u8, u8, u8)]) -> [u8; 6] {
        let list = rules.iter().flat_map(|&(tag, bits, id)| [tag, 0, bits, 0, id, 0, 0, 0]);
        let acl = (!rules.is_empty()).then(|| [2, 0, 0, 0].into_iter().chain(list).collect());
        let permissions = Permissions { uid: 1, gid: 10, mode, acl };
        let user = |uid, group| Viewer::User(User { uid, groups: vec![99, group] });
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
