//! A disk's names, and what a power cut may make of changes to them that are not synced.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::{Arc, Mutex},
};

use super::{content::Content, lock};
use crate::Rng;

pub type Inode = Arc<Mutex<Content>>;

#[derive(Default)]
pub struct Tree {
    dirs: BTreeSet<String>,
    files: BTreeMap<String, Inode>,
    synced: BTreeMap<String, Inode>,
    unsynced: Vec<Change>,
}

/// A creation, a removal, or with both a rename. It reaches the device whole or not at all.
struct Change {
    remove: Option<String>,
    add: Option<(String, Inode)>,
}

/// A copy of a disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct Snapshot {
    dirs: BTreeSet<String>,
    files: BTreeMap<String, Content>,
}

fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

fn missing(path: &str) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("{path}: no such file or directory"))
}

impl Change {
    fn apply(&self, files: &mut BTreeMap<String, Inode>) {
        if let Some(path) = &self.remove {
            files.remove(path);
        }
        files.extend(self.add.clone());
    }

    fn paths(&self) -> impl Iterator<Item = &String> {
        self.remove.iter().chain(self.add.iter().map(|(path, _)| path))
    }
}

impl Tree {
    pub fn files(&self) -> &BTreeMap<String, Inode> {
        &self.files
    }

    pub fn get(&self, path: &str) -> io::Result<Inode> {
        self.files.get(path).cloned().ok_or_else(|| missing(path))
    }

    pub fn create(&mut self, path: &str) -> io::Result<Inode> {
        self.require_dir(parent(path))?;
        let inode = Inode::default();
        self.change(Change { remove: None, add: Some((path.into(), inode.clone())) });
        Ok(inode)
    }

    pub fn remove(&mut self, path: &str) -> io::Result<()> {
        if self.dirs.contains(path) && self.list(path)?.is_empty() {
            self.dirs.remove(path);
            return Ok(());
        }
        self.get(path)?;
        self.change(Change { remove: Some(path.into()), add: None });
        Ok(())
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.require_dir(parent(to))?;
        let add = Some((to.into(), self.get(from)?));
        self.change(Change { remove: Some(from.into()), add });
        Ok(())
    }

    pub fn create_dir(&mut self, path: &str) {
        let mut path = path.trim_end_matches('/');
        while !path.is_empty() && self.dirs.insert(path.into()) {
            path = parent(path);
        }
    }

    pub fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let dir = self.require_dir(dir)?;
        let children = self.dirs.iter().chain(self.files.keys()).filter(|path| parent(path) == dir);
        let mut names: Vec<_> =
            children.map(|path| path[dir.len()..].trim_start_matches('/').to_owned()).collect();
        names.sort();
        Ok(names)
    }

    pub fn sync_dir(&mut self, dir: &str) -> io::Result<()> {
        let dir = self.require_dir(dir)?;
        let is_here = |change: &mut Change| change.paths().any(|path| parent(path) == dir);
        self.unsynced.extract_if(.., is_here).for_each(|change| change.apply(&mut self.synced));
        Ok(())
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        // Losing everything and tearing only a little find different bugs.
        let chances = [0.0, 0.0, 0.5, 0.9, 1.0];
        let keep = rng.pick(&chances);
        for change in self.unsynced.drain(..).filter(|_| rng.chance(keep)) {
            change.apply(&mut self.synced);
        }
        self.files = self.synced.clone();
        for inode in self.files.values() {
            lock(inode).lose_power(rng.pick(&chances), rng);
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        let files = self.files.iter().map(|(path, inode)| (path.clone(), lock(inode).clone()));
        Snapshot { dirs: self.dirs.clone(), files: files.collect() }
    }

    pub fn restored(snapshot: &Snapshot) -> Self {
        let mut tree = Self { dirs: snapshot.dirs.clone(), ..Self::default() };
        for (path, mut content) in snapshot.files.clone() {
            content.sync();
            tree.files.insert(path, Arc::new(Mutex::new(content)));
        }
        tree.synced = tree.files.clone();
        tree
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.files);
        self.unsynced.push(change);
    }

    fn require_dir<'a>(&self, dir: &'a str) -> io::Result<&'a str> {
        let dir = dir.trim_end_matches('/');
        if dir.is_empty() || self.dirs.contains(dir) { Ok(dir) } else { Err(missing(dir)) }
    }
}

impl Snapshot {
    /// This disk, with the files under one directory as they are on another.
    pub fn with_files_of(mut self, other: &Self, dir: &str) -> Self {
        self.files.retain(|path, _| !path.starts_with(dir));
        let taken = other.files.iter().filter(|(path, _)| path.starts_with(dir));
        self.files.extend(taken.map(|(path, content)| (path.clone(), content.clone())));
        self
    }
}
