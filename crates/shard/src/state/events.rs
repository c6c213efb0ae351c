//! What each change tells the [feed](baton_wire::feed).
//!
//! A draft only collects notes, which are written if it is committed. Until then the table still shows what the
//! change replaces.

use baton_wire::{
    Errno, Ino, ShardId,
    acl::DEFAULT_LIST,
    feed::{Action, Author, LEVEL},
    fs::{Entry, Kind, Name, RenameMode, SetAttr},
    premise::ACCESS_LIST,
    shard::{Change, Detail},
};
use serde::{Deserialize, Serialize};

use super::{change::Order, draft::Draft, links::Link, steps::Step};

/// No cookie has this bit. In an inode's place it says that the name has gone, so that nothing is found there.
const GONE: u64 = 1 << 63;

/// An event as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub action: Action,
    pub author: Option<Author>,
    pub entry: Entry,
    pub place: Place,
    pub other: Option<Place>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Root,
    Named(Ino, Name),
    /// The directory is on another shard, which knows the name that has this cookie.
    Far(Ino, u64),
    /// The file no longer has the name that it was given in this directory.
    Within(Ino),
}

pub enum Note {
    Event(Event),
    /// The directory is being moved or removed, or its permissions changed.
    FormerPlace(Ino),
    /// A name is losing its meaning, and events may know it only by its cookie.
    FormerName(Ino, Name, Ino),
}

impl Place {
    pub fn dir(&self) -> Ino {
        match self {
            Self::Root => Ino::ROOT,
            Self::Named(dir, _) | Self::Far(dir, _) | Self::Within(dir) => *dir,
        }
    }
}

impl Event {
    pub fn shard(&self) -> ShardId {
        self.place.dir().shard()
    }
}

impl Order {
    pub fn author(&self) -> Author {
        let uid = match &self.change {
            Change::Create { inode, .. } => Some(inode.caller.uid),
            Change::Remove { caller, .. } | Change::Rename { caller, .. } => Some(caller.uid),
            _ => self.user,
        };
        Author { node: self.session.node, uid }
    }
}

impl Draft<'_> {
    /// A transaction's steps are run again for the snapshots that they were late for, which is no news.
    fn has_feed(&self) -> bool {
        self.records.table.level() >= LEVEL && self.records.snapshot.is_none()
    }

    pub fn note(&mut self, note: Note) {
        if self.has_feed() {
            self.notes.push(note);
        }
    }

    pub fn note_name(&mut self, action: Action, (dir, name): (Ino, &Name), entry: Entry) {
        let place = Place::Named(dir, name.clone());
        self.note(Note::Event(Event { action, author: self.author, entry, place, other: None }));
    }

    pub fn note_rename(&mut self, dir: Ino, old: &Name, new: &Name, entry: Entry) {
        let (place, other) = (Place::Named(dir, new.clone()), Some(Place::Named(dir, old.clone())));
        let (action, author) = (Action::Rename, self.author);
        self.note(Note::Event(Event { action, author, entry, place, other }));
    }

    /// Call it for every name that is given another meaning, or none.
    pub fn note_unbinding(&mut self, dir: Ino, name: &Name, was: Entry) {
        if was.kind == Kind::Dir || was.ino.shard() != self.shard {
            self.note(Note::FormerName(dir, name.clone(), was.ino));
        }
    }

    /// A file has gained or lost this name. If its events go under that, and the directory is on another shard, only the
    /// inode can tell whether one came before or after: the two leaders' clocks differ.
    pub fn note_link(&mut self, ino: Ino, link: Link, is_there: bool) -> Result<(), Errno> {
        let Some((dir, cookie)) = link.filter(|_| self.records.table.level() >= LEVEL) else {
            return Ok(());
        };
        let [was, is] = if is_there { [cookie | GONE, cookie] } else { [cookie, cookie | GONE] };
        let inode = self.load(ino)?;
        if inode.attr.nlink > 0 && inode.place == Some((dir, was)) {
            self.amend(ino)?.place = Some((dir, is));
        }
        Ok(())
    }

    pub fn note_if_directory(&mut self, ino: Ino) {
        if self.load(ino).is_ok_and(|inode| inode.attr.kind == Kind::Dir) {
            self.note(Note::FormerPlace(ino));
        }
    }

    /// Nothing is noted of a file that has no name left.
    fn note_inode(&mut self, action: Action, ino: Ino) {
        let (records, shard, author) = (self.records, self.shard, self.author);
        let Some(inode) = self.load(ino).ok().filter(|inode| inode.attr.nlink > 0) else { return };
        let entry = Entry { ino, kind: inode.attr.kind };
        let place = match inode.place {
            None if ino == Ino::ROOT => Place::Root,
            None => return,
            Some((dir, cookie)) if cookie & GONE != 0 => Place::Within(dir),
            Some((dir, cookie)) if dir.shard() != shard => Place::Far(dir, cookie),
            Some((dir, cookie)) => match records.slot_at(dir, cookie) {
                Some((name, found)) if found == entry => Place::Named(dir, name),
                _ => Place::Within(dir),
            },
        };
        self.note(Note::Event(Event { action, author, entry, place, other: None }));
        if action == Action::Permissions {
            self.note_if_directory(ino);
        }
    }
}

/// Notes a mount's change that has succeeded.
pub fn note_change(draft: &mut Draft, change: &Change, detail: &Detail) {
    if !draft.has_feed() {
        return;
    }
    match (change, detail) {
        (Change::Create { dir, name, .. }, Detail::Made { attr, .. }) => {
            draft.note_name(Action::Create, (*dir, name), Entry { ino: attr.ino, kind: attr.kind });
        }
        (Change::Link { dir, name, .. }, Detail::Made { attr, .. }) => {
            draft.note_name(Action::Link, (*dir, name), Entry { ino: attr.ino, kind: attr.kind });
        }
        (Change::Remove { dir, name, .. }, _) => {
            if let Some(entry) = draft.records.entry(*dir, name) {
                draft.note_name(Action::Remove, (*dir, name), entry);
            }
        }
        (Change::SetAttr { ino, set }, _) => {
            actions_of(set).for_each(|action| draft.note_inode(action, *ino));
        }
        (Change::SetXattr { ino, name, .. }, _) => {
            let is_list = name == ACCESS_LIST || name == DEFAULT_LIST;
            let action = if is_list { Action::Permissions } else { Action::Attributes };
            draft.note_inode(action, *ino);
        }
        // A rename's events are among its steps.
        _ => {
            let is_changed = |ino: &Ino| draft.footprint.changed.iter().any(|it| it.ino() == *ino);
            if let Some(ino) = change.rewrites().filter(is_changed) {
                draft.note_inode(Action::Write, ino);
            }
            if let Change::Write { ino, times: Some(_), .. }
            | Change::Flush { ino, times: Some(_), .. } = change
            {
                draft.note_inode(Action::Attributes, *ino);
            }
        }
    }
}

fn actions_of(set: &SetAttr) -> impl Iterator<Item = Action> {
    let is_of_permissions = set.mode.is_some() || set.uid.is_some() || set.gid.is_some();
    let is_of_times = set.size.is_none() && (set.mtime.is_some() || set.atime.is_some());
    let actions = [
        set.size.map(|_| Action::Truncate),
        is_of_permissions.then_some(Action::Permissions),
        is_of_times.then_some(Action::Attributes),
    ];
    actions.into_iter().flatten()
}

/// Each of a rename's directories gets an event on its own shard, in order with its other names.
pub fn steps_of_rename(
    draft: &Draft,
    (from, moved): ((Ino, &Name), Entry),
    (to, other): ((Ino, &Name), Option<Entry>),
    mode: RenameMode,
) -> Vec<Step> {
    if !draft.has_feed() {
        return Vec::new();
    }
    let place = |(dir, name): (Ino, &Name)| Place::Named(dir, name.clone());
    let step = |action, entry, here, there| {
        let (author, place, other) = (draft.author, place(here), Some(place(there)));
        Step::Tell(Box::new(Event { action, author, entry, place, other }))
    };
    match other.filter(|_| mode == RenameMode::Exchange) {
        Some(other) => {
            vec![step(Action::Exchange, other, from, to), step(Action::Exchange, moved, to, from)]
        }
        None if from.0 == to.0 => vec![step(Action::Rename, moved, to, from)],
        None => vec![step(Action::MoveOut, moved, from, to), step(Action::MoveIn, moved, to, from)],
    }
}
