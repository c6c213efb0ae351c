//! The state file: every group's table, and a manifest of what they stand for. All of it blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_host::{File, contain_panic};
use baton_wire::Level;
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction,
};
use serde::{Deserialize, Serialize};

use super::pages::CheckedPages;
use crate::{
    Error,
    log::Log,
    view::{Base, Layer, Pair},
};

/// One row, whose key is the level that wrote it. Release 0.1.0 used lower keys, and finds none here.
const MANIFEST: TableDefinition<u32, &[u8]> = TableDefinition::new("manifest");
/// Every table's id, and the bytes in its keys and values.
const TABLES: TableDefinition<u64, u64> = TableDefinition::new("tables");

/// Names a table in the state file. A snapshot arrives under a new name, beside the old table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TableId(pub u64);

/// Every replica as it was at one instant. The log's later records bring it up to date.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Marks the frames of the log that belongs to this file.
    pub log_id: u64,
    /// How many of the log's records this includes.
    pub records: u64,
    pub groups: BTreeMap<u32, (TableId, Log)>,
    /// For each group, the highest serial that has been erased here.
    pub erased: BTreeMap<u32, u32>,
    /// That of its mark.
    #[serde(skip)]
    pub level: Level,
}

pub(super) struct StateFile {
    pub database: Database,
    pub pages: CheckedPages,
}

/// A table as of one commit. It stays readable even after its file has been replaced.
pub(crate) struct SavedTable {
    pub pairs: ReadOnlyTable<&'static [u8], &'static [u8]>,
    _file: Arc<StateFile>,
}

type Result<T> = std::result::Result<T, redb::Error>;

impl StateFile {
    pub fn open(file: Arc<dyn File>, cache_bytes: u64) -> std::result::Result<Self, Error> {
        let pages = CheckedPages::new(file)?;
        let open = || {
            Database::builder()
                .set_cache_size(cache_bytes as usize)
                .create_with_backend(pages.clone())
        };
        // Parts of redb's header have no checksum, and it asserts what they say.
        let opened = contain_panic(open)
            .ok_or_else(|| Error::corrupt("the state file's header makes no sense"))?;
        Ok(Self { database: opened.map_err(redb::Error::from)?, pages })
    }

    pub fn manifest(&self) -> std::result::Result<Manifest, Error> {
        let read = || -> Result<_> {
            let table = self.database.begin_read()?.open_table(MANIFEST)?;
            Ok(table.last()?.map(|(_, bytes)| {
                let level = Level::split_any(bytes.value()).0;
                Level::decode(bytes.value()).map(|manifest| Manifest { level, ..manifest })
            }))
        };
        let found = read()?.ok_or_else(|| Error::corrupt("the state file has no manifest"))?;
        found.map_err(|error| Error::undecodable("the manifest", error))
    }

    pub fn base(self: &Arc<Self>, table: TableId) -> Result<Base> {
        let pairs = self.database.begin_read()?.open_table(definition(&table.name()))?;
        Ok(Arc::new(SavedTable { pairs, _file: self.clone() }))
    }

    /// Atomically saves a manifest and the writes that lead to it, and drops the tables that
    /// neither it nor `arriving` names.
    pub fn checkpoint(
        &self,
        manifest: &Manifest,
        writes: &[(TableId, Arc<Layer>)],
        arriving: &BTreeSet<TableId>,
    ) -> Result<()> {
        let is_kept = |id| arriving.contains(&id) || manifest.groups.values().any(|it| it.0 == id);
        self.commit(|transaction| {
            for dropped in
                transaction.open_table(TABLES)?.extract_if(|id, _| !is_kept(TableId(id)))?
            {
                transaction.delete_table(definition(&TableId(dropped?.0.value()).name()))?;
            }
            for (id, layer) in writes {
                write(
                    transaction,
                    *id,
                    layer.iter().map(|(key, value)| Ok((&key[..], value.as_deref()))),
                )?;
            }
            save(transaction, manifest)
        })
    }

    /// Durably adds a piece of a snapshot to its table.
    pub fn extend(&self, id: TableId, pairs: &[Pair]) -> Result<()> {
        self.commit(|transaction| {
            write(transaction, id, pairs.iter().map(|(k, v)| Ok((k, Some(v)))))
        })
    }

    /// The bytes in one table's keys and values, or none if there is no such table.
    pub fn table_bytes(&self, id: TableId) -> Result<u64> {
        let tables = self.database.begin_read()?.open_table(TABLES)?;
        Ok(tables.get(id.0)?.map_or(0, |bytes| bytes.value()))
    }

    /// The bytes in all the tables' keys and values.
    pub fn content_bytes(&self) -> Result<u64> {
        let tables = self.database.begin_read()?.open_table(TABLES)?;
        tables.iter()?.map(|table| Ok(table?.1.value())).sum()
    }

    /// Durably copies everything to a new file.
    pub fn copy_to(&self, copy: &Self, manifest: &Manifest) -> Result<()> {
        let reading = self.database.begin_read()?;
        copy.commit(|transaction| {
            for table in reading.open_table(TABLES)?.iter()? {
                let id = TableId(table?.0.value());
                let table = reading.open_table(definition(&id.name()))?;
                let pairs = table.iter()?.map(|pair| {
                    let (key, value) = pair?;
                    Ok((key.value().to_vec(), Some(value.value().to_vec())))
                });
                write(transaction, id, pairs)?;
            }
            save(transaction, manifest)
        })
    }

    fn commit(&self, change: impl FnOnce(&WriteTransaction) -> Result<()>) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        // Opening after a crash then needs no walk of the file. It also makes the commit
        // two-phase, so redb never tries a root whose pages may be torn.
        transaction.set_quick_repair(true);
        change(&transaction)?;
        Ok(transaction.commit()?)
    }
}

/// Every stop is a crash: redb would write and sync as it closes, on whichever thread drops it,
/// and perhaps to a disk that has just failed.
impl Drop for StateFile {
    fn drop(&mut self) {
        self.pages.abandon();
    }
}

impl TableId {
    /// The table of every hollow replica. It is empty.
    pub const NONE: Self = Self(0);

    fn name(self) -> String {
        format!("{:016x}", self.0)
    }
}

fn save(transaction: &WriteTransaction, manifest: &Manifest) -> Result<()> {
    let mut rows = transaction.open_table(MANIFEST)?;
    rows.pop_last()?;
    rows.insert(u32::from(manifest.level.0), &*manifest.level.encode(manifest))?;
    Ok(())
}

/// Puts and deletes keys, making the table if it is new.
fn write<B: AsRef<[u8]>>(
    transaction: &WriteTransaction,
    id: TableId,
    writes: impl Iterator<Item = Result<(B, Option<B>)>>,
) -> Result<()> {
    let mut sizes = transaction.open_table(TABLES)?;
    let mut bytes = sizes.get(id.0)?.map_or(0, |bytes| bytes.value());
    let mut table = transaction.open_table(definition(&id.name()))?;
    for pair in writes {
        let (key, value) = pair?;
        let (key, value) = (key.as_ref(), value.as_ref().map(B::as_ref));
        let size = |value: &[u8]| (key.len() + value.len()) as u64;
        let old = match value {
            Some(value) => table.insert(key, value)?,
            None => table.remove(key)?,
        };
        bytes = bytes + value.map_or(0, size) - old.map_or(0, |old| size(old.value()));
    }
    sizes.insert(id.0, bytes)?;
    Ok(())
}

fn definition(name: &str) -> TableDefinition<'_, &'static [u8], &'static [u8]> {
    TableDefinition::new(name)
}

#[cfg(test)]
mod tests {
    use baton_wire::{NodeId, OtherFormat};
    use baton_world::World;

    use super::*;

    #[test]
    fn a_manifest_of_a_later_format_is_not_called_corrupt() {
        let file = World::new(0).disk(NodeId(0)).open("state", true).unwrap();
        let (state, later) = (StateFile::open(file, 1 << 16).unwrap(), Level::NEWEST.0 + 1);
        let write = |transaction: &WriteTransaction| {
            let bytes = Level(later).encode(&"anything");
            transaction.open_table(MANIFEST)?.insert(u32::from(later), &*bytes)?;
            Ok(())
        };
        state.commit(write).unwrap();
        assert_eq!(state.manifest().unwrap_err(), OtherFormat(later.into()).into());
    }
}
