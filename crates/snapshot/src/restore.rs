//! Brings a file or a tree back from a snapshot, sharing its chunks.
//!
//! A directory is put together under a hidden name, and then renamed. So the path that was asked for
//! has all of it or nothing.

use std::cell::{Cell, RefCell};

use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    audit::Locate,
    fs::{Attr, Entry, Kind, Name, Timestamp},
    printable,
    restore::{Cloned, Graft, MakeClone, MakeGraft, Source},
};

use crate::{
    Frozen, Reader,
    walk::{Descent, HAS_LOOP, walk},
};

pub const HIDDEN_PREFIX: &str = ".baton-restore-";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotRestored {
    #[error("the snapshot has no such file")]
    NoSource,
    #[error("the destination exists; move it away, or name another with --to")]
    Exists,
    #[error("the destination's directory does not exist; make it, or restore that instead")]
    NoDirectory,
    #[error("{}", explain(*.0))]
    Failed(#[from] Errno),
    #[error("{}. Delete {}, if that has been left beside the destination", explain(*.0), printable(&.1.0))]
    Unfinished(Errno, Name),
}

fn explain(error: Errno) -> String {
    match error {
        Errno::STALE => "the snapshot was deleted, or a restored file changed, meanwhile".into(),
        Errno::IO => "a shard does not answer; see `baton status`".into(),
        Errno::LOOP => HAS_LOOP.into(),
        _ => error.to_string(),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restored {
    pub names: u64,
    pub bytes: u64,
}

/// A name in the live tree that is yet to be made.
struct Place {
    dir: Ino,
    name: Name,
    dir_mtime: Option<Timestamp>,
}

/// An inode of the snapshot, where its clone goes, and the way to its directory.
type Visit = (Attr, Place, Descent);

struct Restore<'a> {
    reader: &'a Reader,
    root: Frozen,
    /// The files that have several names, with those that lie within what is restored.
    linked: RefCell<Map<Ino, (Attr, Vec<Place>)>>,
    /// One graft into each directory. Repeating it shows whether anyone else has changed its names.
    witnesses: RefCell<Map<Ino, Graft>>,
    done: Cell<Restored>,
}

impl Reader {
    /// Both paths start from the root.
    pub async fn restore(
        &self,
        snapshot: u64,
        from: &[Name],
        to: &[Name],
    ) -> Result<Restored, NotRestored> {
        let root = Frozen::root_of(snapshot);
        let original = self.find(root, from).await?.ok_or(NotRestored::NoSource)?;
        let place = self.find_vacant(to).await?;
        let (linked, witnesses, done) = Default::default();
        let restore = Restore { reader: self, root, linked, witnesses, done };
        if original.kind != Kind::Dir {
            restore.file(original, &[place]).await?;
            return Ok(restore.done.get());
        }
        let hidden = Name(format!("{HIDDEN_PREFIX}{:016x}", self.host().random()).into());
        let outcome = restore.tree(original, place, hidden.clone()).await;
        outcome.map(|()| restore.done.get()).map_err(|error| NotRestored::Unfinished(error, hidden))
    }

    pub async fn find(&self, root: Frozen, path: &[Name]) -> Result<Option<Attr>, Errno> {
        let mut found = Some(self.stat(root).await?);
        for name in path {
            let Some(dir) = found.filter(|it| it.kind == Kind::Dir) else { return Ok(None) };
            found = self.look_up(root.with(dir.ino), name).await?;
        }
        Ok(found)
    }

    async fn find_vacant(&self, path: &[Name]) -> Result<Place, NotRestored> {
        let look_up = async |ino: Ino, name: &Name| {
            let located =
                self.ask_leader(ino.shard(), &Locate { ino, cookie: Some(name.cookie()) }).await?;
            Ok::<_, Errno>(located.child.filter(|(found, _)| found == name).map(|(_, entry)| entry))
        };
        let ((name, parents), mut dir) = (path.split_last().ok_or(NotRestored::Exists)?, Ino::ROOT);
        for parent in parents {
            let entry = look_up(dir, parent).await?.filter(|it| it.kind == Kind::Dir);
            dir = entry.ok_or(NotRestored::NoDirectory)?.ino;
        }
        match look_up(dir, name).await? {
            Some(_) => Err(NotRestored::Exists),
            None => Ok(Place { dir, name: name.clone(), dir_mtime: None }),
        }
    }
}

impl Restore<'_> {
    async fn tree(&self, original: Attr, place: Place, hidden: Name) -> Result<(), Errno> {
        let top = self.file(original, &[Place { name: hidden.clone(), ..place }]).await?;
        let visit = async |it| self.visit(it).await;
        walk(self.children(original, top, Descent::default()).await?, visit).await?;
        let link = async |(original, places): (Attr, Vec<_>)| {
            self.file(original, &places).await.map(|_| Vec::new())
        };
        walk(self.linked.take().into_values().collect(), link).await?;
        let repeat = async |graft| self.send(graft).await.map(|()| Vec::new());
        walk(self.witnesses.take().into_values().collect(), repeat).await?;
        self.graft(&place, top, Source::Name(hidden)).await
    }

    /// Gives what is to be restored below it.
    async fn visit(&self, (original, place, descent): Visit) -> Result<Vec<Visit>, Errno> {
        match original.kind {
            Kind::Dir => {
                return self
                    .children(original, self.file(original, &[place]).await?, descent)
                    .await;
            }
            _ if original.nlink == 1 => drop(self.file(original, &[place]).await?),
            _ => self
                .linked
                .borrow_mut()
                .entry(original.ino)
                .or_insert((original, Vec::new()))
                .1
                .push(place),
        }
        Ok(Vec::new())
    }

    async fn children(
        &self,
        original: Attr,
        clone: Entry,
        descent: Descent,
    ) -> Result<Vec<Visit>, Errno> {
        let descent = descent.enter(original.ino)?;
        let (dir, mut found) = (self.root.with(original.ino), Vec::new());
        for child in self.reader.children(dir).await? {
            let attr = self.reader.attr_of(dir, &child).await?;
            found.push((
                attr,
                Place { dir: clone.ino, name: child.name, dir_mtime: Some(original.mtime) },
                descent,
            ));
        }
        Ok(found)
    }

    /// Clones one inode of any kind, and gives it these names.
    async fn file(&self, original: Attr, places: &[Place]) -> Result<Entry, Errno> {
        let entry = Entry { ino: self.clone_of(original.ino).await?, kind: original.kind };
        for (place, links) in places.iter().zip(0..) {
            self.graft(place, entry, Source::Links(links)).await?;
        }
        let Restored { names, bytes } = self.done.get();
        self.done.set(Restored {
            names: names + places.len() as u64,
            bytes: bytes + original.allocated,
        });
        Ok(entry)
    }

    async fn clone_of(&self, original: Ino) -> Result<Ino, Errno> {
        let (snapshot, mut clone) = (self.root.snapshot, None);
        loop {
            let request =
                MakeClone { nonce: self.reader.host().random(), snapshot, original, clone };
            match self.reader.ask_leader(original.shard(), &request).await?? {
                Cloned { ino, is_whole: true } => return Ok(ino),
                Cloned { ino, .. } => clone = Some(ino),
            }
        }
    }

    async fn graft(&self, place: &Place, entry: Entry, source: Source) -> Result<(), Errno> {
        let graft = Graft {
            dir: place.dir,
            name: place.name.clone(),
            entry,
            source,
            dir_mtime: place.dir_mtime,
        };
        if graft.dir_mtime.is_some() {
            self.witnesses.borrow_mut().entry(graft.dir).or_insert_with(|| graft.clone());
        }
        self.send(graft).await
    }

    async fn send(&self, graft: Graft) -> Result<(), Errno> {
        self.reader.ask_leader(graft.dir.shard(), &MakeGraft(graft)).await?
    }
}
