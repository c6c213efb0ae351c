//! Which project each inode belongs to, and what each project takes on this shard.
//!
//! An inode joins its directory's project with each name that it is given, as `links` details. When a directory comes to hand
//! down another project, it gets a *recount*, which goes through its names in steps. No project changes
//! under a prepared transaction, so a name is either there for the recount or made with the new project.

use std::collections::BTreeMap;

use baton_wire::{Errno, Ino, ProjectId, Since, fs::Kind, quota::Amount};
use serde::{Deserialize, Serialize};

use super::{
    draft::Draft,
    inode::Inode,
    links::{self, Link},
    records::{Key, Records, Space},
};

/// The most names that one entry recounts.
pub const RECOUNT_MAX: usize = 256;

/// The directories of this shard that have quotas, as of a version of the map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tops {
    pub map_version: u64,
    pub projects: BTreeMap<Ino, ProjectId>,
    /// For projects that have ended, the one that was around each. No recount finds their orphans.
    #[serde(with = "Since::<8>")]
    pub heirs: Vec<(ProjectId, ProjectId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount {
    /// The index of the entry that began it.
    pub begun: u64,
    /// The names up to this cookie are done.
    pub after: u64,
}

/// Puts an inode in the project of a directory on another shard, unless it has been moved since
/// that was sighted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub ino: Ino,
    pub place: Option<(Ino, u64)>,
    pub from: ProjectId,
    pub to: ProjectId,
    #[serde(with = "Since::<8>")]
    pub link: Link,
    /// How many names the inode had lost.
    #[serde(with = "Since::<8>")]
    pub lost: u64,
}

/// What an inode adds to a project's count.
pub type Charge = Option<(ProjectId, Amount)>;

impl Inode {
    /// The project of what is in this directory.
    pub fn inner_project(&self) -> ProjectId {
        self.top_of.unwrap_or(self.project)
    }

    /// An orphan has none, so that deleting makes room at once.
    pub fn charge(&self) -> Charge {
        (self.project != ProjectId::NONE && self.attr.nlink > 0)
            .then(|| (self.project, Amount::of(&self.attr)))
    }

    pub fn has_claims(&self) -> bool {
        self.claimed || !self.claimed_names.is_empty()
    }
}

impl Records<'_> {
    pub fn tops(self) -> Tops {
        self.get(Space::Tops.key()).unwrap_or_default()
    }

    pub fn used_by(self, project: ProjectId) -> Amount {
        self.get::<(Amount, u64)>(used_key(project)).unwrap_or_default().0
    }

    /// Each count comes with the index at which it last changed. Project 0 stands for all that have nothing here.
    pub fn counts(self) -> BTreeMap<ProjectId, (Amount, u64)> {
        let counts = self.under(Space::Used.key(), usize::MAX).into_iter();
        counts.map(|(key, count)| (ProjectId(key.number(0) as u32), count)).collect()
    }

    pub fn recount_of(self, dir: Ino) -> Option<Recount> {
        self.get(Space::Recount.of(dir))
    }

    /// Those of the first `limit` directories after this one.
    pub fn recounts(self, after: Ino, limit: usize) -> Vec<(Ino, Recount)> {
        let found = self.scan(Space::Recount.of(after).next(), Space::Recount.key().end(), limit);
        found.into_iter().map(|(key, recount)| (Ino(key.number(0)), recount)).collect()
    }

    pub fn last_recount(self) -> u64 {
        self.get(Space::LastRecount.key()).unwrap_or(0)
    }

    /// Replaces one charge by another. False if they are the same.
    pub(super) fn recharge(self, index: u64, old: Charge, new: Charge) -> bool {
        if old == new {
            return false;
        }
        let set = |mut project, used| {
            if used == Amount::default() {
                self.delete(used_key(project));
                project = ProjectId::NONE;
            }
            self.put(used_key(project), &(used, index));
        };
        new.inspect(|(project, amount)| set(*project, self.used_by(*project) + *amount));
        old.inspect(|(project, amount)| set(*project, self.used_by(*project) - *amount));
        true
    }
}

pub fn join(draft: &mut Draft, ino: Ino, project: ProjectId) -> Result<(), Errno> {
    if draft.load(ino)?.project == project {
        return Ok(());
    }
    alter(draft, ino, |inode| inode.project = project)
}

/// It has no effect while a transaction holds any of the directories that it would alter.
pub fn set_tops(draft: &mut Draft, new: &Tops) {
    let altered = altered_tops(draft.records, new);
    if new.map_version <= draft.records.tops().map_version || altered.iter().any(Inode::has_claims)
    {
        return;
    }
    for ino in altered.iter().map(|inode| inode.attr.ino) {
        let _was_just_read = alter(draft, ino, |it| it.top_of = new.projects.get(&ino).copied());
    }
    draft.put(Space::Tops.key(), new);
    draft.outcome.recharged = true;
}

pub fn altered_tops(records: Records, new: &Tops) -> Vec<Inode> {
    let mut dirs = records.tops().projects;
    dirs.extend(&new.projects);
    let differs = |it: &Inode| it.top_of != new.projects.get(&it.attr.ino).copied();
    dirs.into_keys().filter_map(|ino| records.inode(ino)).filter(differs).collect()
}

pub fn transfer(draft: &mut Draft, Transfer { ino, place, from, to, link, lost }: Transfer) {
    let is_as_sighted = |it: &Inode| (it.place, it.project, it.links.lost) == (place, from, lost);
    if draft.load(ino).is_ok_and(|it| is_as_sighted(it) && !it.has_claims()) {
        let _was_just_loaded = links::put(draft, ino, link, link, to);
    }
}

pub fn begin_recount(draft: &mut Draft, dir: Ino) {
    let begun = draft.index;
    draft.put(Space::Recount.of(dir), &Recount { begun, after: 0 });
    draft.put(Space::LastRecount.key(), &begun);
    draft.outcome.recharged = true;
}

/// Takes a recount towards the cookie `through`. The leader has seen to the inodes of other shards.
pub fn recount(draft: &mut Draft, dir: Ino, mut recount: Recount, through: u64) {
    let (records, key) = (draft.records, Space::Recount.of(dir));
    if records.recount_of(dir) != Some(recount) {
        return;
    }
    draft.outcome.recharged = true;
    let Ok(project) = draft.load(dir).map(Inode::inner_project) else { return draft.delete(key) };
    let entries = records.entries(dir, recount.after, RECOUNT_MAX);
    for (name, entry) in &entries {
        let link = records.link(dir, name.cookie());
        let is_held = |it: &Inode| records.project_of_name(it, link) != project && it.has_claims();
        if name.cookie() > through || draft.load(entry.ino).is_ok_and(is_held) {
            return draft.put(key, &recount);
        }
        let _may_be_elsewhere = links::put(draft, entry.ino, link, link, project);
        recount.after = name.cookie();
    }
    if entries.len() < RECOUNT_MAX { draft.delete(key) } else { draft.put(key, &recount) }
}

fn alter(draft: &mut Draft, ino: Ino, change: impl FnOnce(&mut Inode)) -> Result<(), Errno> {
    let inode = draft.amend(ino)?;
    let before = inode.inner_project();
    change(inode);
    let after = inode.inner_project();
    if inode.attr.kind == Kind::Dir && inode.parts > 0 && after != before {
        begin_recount(draft, ino);
        draft.outcome.shifts.push((ino, (before, after)));
    }
    draft.outcome.recharged = true;
    Ok(())
}

fn used_key(project: ProjectId) -> Key {
    Space::Used.key().and(project.0.into())
}
