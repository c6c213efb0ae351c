//! Which project counts a file that has several names.
//!
//! No link crosses a quota's edge, but moves and new quotas can leave names on both sides. An inode does not
//! know its names, so each that comes to differ from the rest is *listed*, with its directory's project. The
//! file counts under a quota for as long as any name is under one.

use std::collections::BTreeMap;

use baton_wire::{Errno, Ino, Level, ProjectId, fs::Kind};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    inode::Inode,
    projects,
    records::{Key, Records, Space},
};

pub const LEVEL: Level = Level(8);

/// A name's directory and cookie. Earlier levels and repairs give none: the file's names are then all
/// taken to be in one project.
pub type Link = Option<(Ino, u64)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// How many names it has lost.
    pub lost: u64,
    /// How many listed names each project has.
    listed: BTreeMap<ProjectId, u32>,
    /// While there are any, the project of the other names.
    unlisted: Option<ProjectId>,
}

impl Inode {
    /// The projects in which it has names.
    pub fn projects_of_names(&self) -> Vec<ProjectId> {
        let unlisted = (self.unlisted_names() > 0).then(|| self.project_of_unlisted());
        self.links.listed.keys().copied().chain(unlisted).collect()
    }

    fn unlisted_names(&self) -> u32 {
        let names = if self.attr.kind == Kind::Dir { 1 } else { self.attr.nlink };
        names.saturating_sub(self.links.listed.values().sum())
    }

    fn project_of_unlisted(&self) -> ProjectId {
        self.links.unlisted.unwrap_or(self.project)
    }
}

impl Records<'_> {
    pub fn link(self, dir: Ino, cookie: u64) -> Link {
        (self.table.level() >= LEVEL).then_some((dir, cookie))
    }

    pub fn project_of_name(self, inode: &Inode, link: Link) -> ProjectId {
        let Some(place) = link else { return inode.project };
        self.listing(inode, place).unwrap_or(inode.project_of_unlisted())
    }

    fn listing(self, inode: &Inode, place: (Ino, u64)) -> Option<ProjectId> {
        (!inode.links.listed.is_empty()).then(|| self.get(key(inode.attr.ino, place)))?
    }
}

/// A name, which the inode's link count includes, is in this project. It `was` the same, or has been renamed.
pub fn put(
    draft: &mut Draft,
    ino: Ino,
    was: Link,
    link: Link,
    project: ProjectId,
) -> Result<(), Errno> {
    let (Some(old), Some(place)) = (was, link) else {
        forget_all(draft, ino)?;
        return projects::join(draft, ino, project);
    };
    let has_crossed = draft.records.project_of_name(draft.load(ino)?, was) != project;
    unlist(draft, ino, old)?;
    let unlisted = draft.load(ino)?.project_of_unlisted();
    if project != unlisted {
        let inode = draft.amend(ino)?;
        if inode.unlisted_names() <= 1 {
            inode.links.unlisted = Some(project);
        } else {
            inode.links.unlisted = Some(unlisted);
            *inode.links.listed.entry(project).or_default() += 1;
            draft.put(key(ino, place), &project);
        }
    }
    choose_project(draft, ino, has_crossed.then_some(project))
}

/// The inode's link count no longer includes this name.
pub fn remove(draft: &mut Draft, ino: Ino, link: Link) -> Result<(), Errno> {
    let Some(place) = link else { return forget_all(draft, ino) };
    draft.amend(ino)?.links.lost += 1;
    unlist(draft, ino, place)?;
    choose_project(draft, ino, None)
}

fn unlist(draft: &mut Draft, ino: Ino, place: (Ino, u64)) -> Result<(), Errno> {
    if let Some(project) = draft.records.listing(draft.load(ino)?, place) {
        let listed = &mut draft.amend(ino)?.links.listed;
        listed.entry(project).and_modify(|count| *count -= 1);
        listed.retain(|_, count| *count > 0);
        draft.delete(key(ino, place));
    }
    Ok(())
}

fn forget_all(draft: &mut Draft, ino: Ino) -> Result<(), Errno> {
    let Links { lost, unlisted: Some(_), .. } = draft.load(ino)?.links else { return Ok(()) };
    draft.amend(ino)?.links = Links { lost, ..Links::default() };
    for (key, _) in draft.records.under::<ProjectId>(Space::Link.of(ino), usize::MAX) {
        draft.delete(key);
    }
    Ok(())
}

/// Of several quotas it takes the one that a name has last `entered`, since that has been asked for room.
fn choose_project(draft: &mut Draft, ino: Ino, entered: Option<ProjectId>) -> Result<(), Errno> {
    let inode = draft.load(ino)?;
    let named = inode.projects_of_names();
    let mut favoured = entered.into_iter().chain([inode.project]);
    let favourite = favoured.find(|it| *it != ProjectId::NONE && named.contains(it));
    let project = favourite.or(named.into_iter().max()).unwrap_or(inode.project);
    if inode.links.listed.is_empty() && inode.links.unlisted.is_some() {
        draft.amend(ino)?.links.unlisted = None;
    }
    projects::join(draft, ino, project)
}

fn key(ino: Ino, (dir, cookie): (Ino, u64)) -> Key {
    Space::Link.of(ino).and(dir.0).and(cookie)
}
