//! The receiver's database: what the copy has, what is staged, and the steps that are yet to be taken.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use baton_snapshot::HAS_LOOP;
use baton_wire::fs::Name;
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition,
    WriteTransaction,
};
use rustix::fs::{OFlags, Stat};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    dir::{Dir, type_of},
    protocol::{State, decode, encode},
    record::{Id, Listing, Ranges, Record},
};

const FILE: &[u8] = b"index";
const CACHE_BYTES: usize = 512 << 20;
/// No tree is deeper, so a longer way leads in a circle.
const DEPTH_MAX: usize = 1 << 20;

pub type Key = (u64, u8);
pub type Blob = &'static [u8];
/// An inode, and a directory and a name that it has.
pub type Place = (Key, u64, Blob);

pub const INODES: TableDefinition<Key, Blob> = TableDefinition::new("inodes");
pub const LISTINGS: TableDefinition<Key, Blob> = TableDefinition::new("listings");
pub const PLACES: TableDefinition<Place, ()> = TableDefinition::new("places");
pub const STAGED: TableDefinition<Key, Blob> = TableDefinition::new("staged");
/// By phase, wave and number. The steps of a wave can be taken in any order.
pub const STEPS: TableDefinition<(u8, u64, u64), Blob> = TableDefinition::new("steps");
const PROGRESS: TableDefinition<(), Blob> = TableDefinition::new("progress");

pub fn key(id: Id) -> Key {
    (id.ino, id.kind)
}

pub fn id((ino, kind): Key) -> Id {
    Id { ino, kind }
}

/// What shows that a file in the copy is still as the mirror left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub file_type: u32,
    pub size: u64,
    /// As the destination's file system has rounded it.
    pub mtime: (i64, u32),
}

impl Stamp {
    pub fn of(stat: &Stat) -> Self {
        let mtime = (stat.st_mtime, stat.st_mtime_nsec as u32);
        Self { file_type: type_of(stat).as_raw_mode(), size: stat.st_size as u64, mtime }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub record: Record,
    pub stamp: Stamp,
    /// The name under which its runs are kept, if it is too long for the disk.
    pub packed: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    pub held: Held,
    pub change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Listing(Listing),
    /// The staged file takes the place of the copy's.
    Replace,
    /// Ranges of the staged file are written into the copy's.
    Patch {
        data: Ranges,
        holes: Ranges,
    },
    Attributes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub state: State,
    /// The phase of the steps that has been begun, and the directory for what they keep.
    pub applying: Option<(u8, String)>,
}

pub struct Index(pub Database);

impl Index {
    pub fn open(own: &Dir) -> Result<Self> {
        let open = |file| {
            let backend = redb::backends::FileBackend::new(file)?;
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend)
        };
        if own.stat(FILE)?.is_none() {
            let index = Self(open(own.create(b"draft")?)?);
            index.write(|change, _| Tables::open(change).map(drop))?;
            own.rename(b"draft", own, FILE)?;
            return Ok(index);
        }
        // It has a lock of its own, which a dying receiver may give up after the mirror's.
        super::claim::once_free(|| match open(own.file(FILE, OFlags::RDWR)?) {
            Err(redb::DatabaseError::DatabaseAlreadyOpen) => Ok(None),
            opened => Ok(Some(Self(opened?))),
        })
    }

    /// It is on the disk when this returns.
    pub fn write<T>(
        &self,
        work: impl FnOnce(&WriteTransaction, &mut Progress) -> Result<T>,
    ) -> Result<T> {
        let mut change = self.0.begin_write()?;
        // Or opening it after a crash would read all of it.
        change.set_quick_repair(true);
        let mut progress = get(&change.open_table(PROGRESS)?, ())?.unwrap_or_default();
        change.open_table(STAGED)?;
        let value = work(&change, &mut progress)?;
        change.open_table(STAGED)?;
        change.open_table(PROGRESS)?.insert((), &encode(&progress)[..])?;
        change.commit().context("cannot write the mirror's index")?;
        Ok(value)
    }

    pub fn view(&self) -> Result<View> {
        let read = self.0.begin_read()?;
        let tables = Tables {
            inodes: read.open_table(INODES)?,
            listings: read.open_table(LISTINGS)?,
            places: read.open_table(PLACES)?,
        };
        Ok(View { tables, staged: read.open_table(STAGED)?, progress: read.open_table(PROGRESS)? })
    }
}

fn get<K: redb::Key + 'static, T: DeserializeOwned>(
    table: &impl ReadableTable<K, Blob>,
    key: K::SelfType<'_>,
) -> Result<Option<T>> {
    table.get(key)?.map(|it| decode(it.value())).transpose()
}

/// What the copy has, or will have once the steps have been taken.
pub struct Tables<B, P> {
    pub inodes: B,
    pub listings: B,
    pub places: P,
}

pub type Draft<'a> = Tables<Table<'a, Key, Blob>, Table<'a, Place, ()>>;

impl<'a> Draft<'a> {
    pub fn open(change: &'a WriteTransaction) -> Result<Self> {
        Ok(Self {
            inodes: change.open_table(INODES)?,
            listings: change.open_table(LISTINGS)?,
            places: change.open_table(PLACES)?,
        })
    }
}

impl<B: ReadableTable<Key, Blob>, P: ReadableTable<Place, ()>> Tables<B, P> {
    pub fn has(&self, id: Id) -> Result<bool> {
        Ok(self.inodes.get(key(id))?.is_some())
    }

    pub fn held(&self, id: Id) -> Result<Option<Held>> {
        get(&self.inodes, key(id))
    }

    pub fn listing(&self, dir: Id) -> Result<Listing> {
        Ok(get(&self.listings, key(dir))?.unwrap_or_default())
    }

    /// Up to so many of its names, each with its directory.
    pub fn places(&self, id: Id, most: usize) -> Result<Vec<(Id, Name)>> {
        let range = (key(id), 0, &[][..])..(key(id), u64::MAX, &[][..]);
        let places = self.places.range(range)?.take(most).map(|place| {
            let (place, _) = place?;
            let (_, ino, name) = place.value();
            Ok((Id { ino, ..Id::TOP }, Name(name.to_vec().into())))
        });
        places.collect()
    }

    /// From the destination.
    pub fn way_to(&self, mut id: Id) -> Result<Vec<Name>> {
        let mut way = Vec::new();
        while id != Id::TOP {
            let mut places = self.places(id, 2)?;
            ensure!(way.len() < DEPTH_MAX && (places.len() < 2 || !id.is_dir()), HAS_LOOP);
            let (dir, name) = places.drain(..).next().context("it has no name in the mirror")?;
            way.push(name);
            id = dir;
        }
        way.reverse();
        Ok(way)
    }

    pub fn linked(&self, dir: Id) -> Result<Vec<Id>> {
        let mut linked = Vec::new();
        for (_, id) in self.listing(dir)? {
            linked.extend((self.places(id, 2)?.len() > 1).then_some(id));
        }
        Ok(linked)
    }

    pub fn known(&self, inos: Vec<u64>) -> Result<Vec<u64>> {
        let mut known = Vec::new();
        for ino in inos {
            known.extend(self.inodes.range((ino, 0)..=(ino, u8::MAX))?.next().map(|_| ino));
        }
        Ok(known)
    }
}

pub struct View {
    tables: Tables<ReadOnlyTable<Key, Blob>, ReadOnlyTable<Place, ()>>,
    pub staged: ReadOnlyTable<Key, Blob>,
    progress: ReadOnlyTable<(), Blob>,
}

impl std::ops::Deref for View {
    type Target = Tables<ReadOnlyTable<Key, Blob>, ReadOnlyTable<Place, ()>>;

    fn deref(&self) -> &Self::Target {
        &self.tables
    }
}

impl View {
    pub fn progress(&self) -> Result<Progress> {
        Ok(get(&self.progress, ())?.unwrap_or_default())
    }

    /// The inodes that may have changes which the tree has lost, since no pass has been able to replace them.
    pub fn doubted(&self) -> Result<BTreeSet<Id>> {
        let State { base, retry, .. } = self.progress()?.state;
        let mut doubted = BTreeSet::new();
        for id in retry.into_iter().filter(|_| base.as_ref().is_some_and(|it| it.keeps)) {
            // Some name in it still means the predecessor of a file that could not be copied.
            doubted.extend(self.listing(id)?.into_iter().map(|it| it.1));
            doubted.insert(id);
        }
        Ok(doubted)
    }

    pub fn is_staged(&self, id: Id) -> Result<bool> {
        Ok(self.staged.get(key(id))?.is_some())
    }

    pub fn staged(&self, id: Id) -> Result<Option<Staged>> {
        get(&self.staged, key(id))
    }
}
