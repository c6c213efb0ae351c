//! The record of the names that repairs have removed, which outlives the command and its machine.
//!
//! Each is an empty directory, `lost+found/to-restore/DIR/NAME`. `DIR` is the inode number of the
//! directory that had the name, so the record holds wherever that is moved. The record is made of the
//! fixes that every format level has, and stays until an operator deletes it.

use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    Ino,
    fs::{Entry, Kind, Name},
    recovery::Fix,
};

use crate::{Checker, Error, Options, namespace::Namespace, shards::Shards};

const SHELTER: &str = "lost+found";
/// If a user has taken that name, it gets a number below this.
const SHELTERS_MAX: usize = 100;
const RECORD: &str = "to-restore";
/// A directory has this and a random number for its name, until it is in its place.
const DRAFT: &str = ".baton-repair-";
/// In place of the root's directory. No inode has this number.
const ABOVE_ROOT: Ino = Ino(0);

#[derive(Debug, Default)]
pub struct Removals {
    /// Where the records are. While there is one, the tree may lack what its backup has.
    pub records: Vec<String>,
    /// What they list, whether or not it is back: a directory may be half restored.
    pub paths: Vec<String>,
}

/// It reads the tree only if there is a record.
pub async fn removals(rpc: &Rpc, council: &CouncilLink) -> Result<Removals, Error> {
    let checker = &Checker { rpc, council, options: &Options::default(), progress: &|_| {} };
    let mut shards = Shards::new(checker).await?;
    if shards.map.awaits_repair() {
        return Err(Error::AwaitsRepair);
    }
    let records = shards.find_records().await?;
    if records.is_empty() {
        return Ok(Removals::default());
    }
    let tree = checker.scan(Default::default()).await?.namespace;
    let mut paths = Vec::from_iter(noted(&tree, &records).map(|(dir, name)| match dir {
        ABOVE_ROOT => tree.path(Ino::ROOT),
        _ => tree.path_in(dir, name),
    }));
    paths.sort();
    Ok(Removals { records: records.iter().map(|it| tree.path(*it)).collect(), paths })
}

pub fn shelter_names() -> impl Iterator<Item = String> {
    let numbered = (1..SHELTERS_MAX).map(|number| format!("{SHELTER}.{number}"));
    [SHELTER.to_owned()].into_iter().chain(numbered)
}

/// Each name with its directory, unless that has been deleted.
fn noted<'a>(tree: &'a Namespace, records: &[Ino]) -> impl Iterator<Item = (Ino, &'a Name)> {
    tree.links().filter_map(|note| {
        let above = tree.links_to(note.dir).iter().find(|it| records.contains(&it.dir))?;
        let dir = Ino(str::from_utf8(&above.name.0).ok()?.parse().ok()?);
        (dir == ABOVE_ROOT || tree.is_live_directory(dir)).then_some((dir, &note.name))
    })
}

impl Shards<'_> {
    async fn find_records(&mut self) -> Result<Vec<Ino>, Error> {
        let mut records = Vec::new();
        for name in shelter_names() {
            if let Some(shelter) = self.look_up(Ino::ROOT, &Name(name.into())).await?
                && let Some(record) = self.look_up(shelter, &Name(RECORD.into())).await?
                && self.stat(record).await?.is_some_and(|it| it.uid == 0)
            {
                records.push(record);
            }
        }
        Ok(records)
    }

    /// The paths in the record that nothing has.
    pub async fn not_restored(&mut self, tree: &Namespace) -> Result<Vec<String>, Error> {
        let (records, mut paths) = (self.find_records().await?, Vec::new());
        for (dir, name) in noted(tree, &records) {
            if dir != ABOVE_ROOT && self.look_up(dir, name).await?.is_none() {
                paths.push(tree.path_in(dir, name));
            }
        }
        Ok(paths)
    }
}

/// A record that is being added to.
pub struct Record {
    dir: Ino,
    /// Those that an interrupted repair has left in the root, which are used up first.
    drafts: Vec<Name>,
}

impl Record {
    pub async fn open(
        shards: &mut Shards<'_>,
        shelter: Ino,
        tree: &Namespace,
    ) -> Result<Self, Error> {
        let in_root = tree.links().filter(|it| it.dir == Ino::ROOT).map(|it| it.name.clone());
        let drafts = in_root.filter(|it| it.0.starts_with(DRAFT.as_bytes())).collect();
        let mut record = Self { dir: shelter, drafts };
        record.dir = record.make(shards, shelter, Name(RECORD.into())).await?;
        Ok(record)
    }

    pub async fn note(
        &mut self,
        shards: &mut Shards<'_>,
        dir: Ino,
        name: Name,
    ) -> Result<(), Error> {
        let above = self.make(shards, self.dir, Name(dir.0.to_string().into())).await?;
        self.make(shards, above, name).await.map(drop)
    }

    pub async fn note_root(&mut self, shards: &mut Shards<'_>) -> Result<(), Error> {
        self.note(shards, ABOVE_ROOT, Name("root".into())).await
    }

    /// Makes a directory if it is missing. A fix can make one only in the root, so it is moved from there.
    async fn make(&mut self, shards: &mut Shards<'_>, dir: Ino, name: Name) -> Result<Ino, Error> {
        if let Some(found) = shards.look_up(dir, &name).await? {
            return Ok(found);
        }
        let (draft, ino) = loop {
            let (left, random) = (self.drafts.pop(), shards.checker.rpc.host().random());
            let draft = left.clone().unwrap_or(Name(format!("{DRAFT}{random:016x}").into()));
            match shards.log(Fix::MakeShelter { name: draft.clone() }).await? {
                Some(ino) => break (draft, ino),
                // It is a user's.
                None if left.is_some() => {}
                None => return Err(Error::NotNoted),
            }
        };
        let (entry, place) = (Some(Entry { ino, kind: Kind::Dir }), (dir, name.cookie()));
        let attr = shards.stat(ino).await?.ok_or(Error::NotNoted)?;
        shards.log(Fix::Bind { dir, name: name.clone(), was: None, to: entry }).await?;
        shards.log(Fix::Recount { ino, version: attr.version, nlink: attr.nlink, place }).await?;
        shards.log(Fix::Bind { dir: Ino::ROOT, name: draft, was: entry, to: None }).await?;
        shards.look_up(dir, &name).await?.ok_or(Error::NotNoted)
    }
}
