//! The state file: every group's table, and a manifest of what they stand for. All of it blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use baton_host::File;
use baton_wire::{decode, encode};
use redb::{Database, ReadableDatabase, TableDefinition, TableHandle, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::pages::CheckedPages;
use crate::{
    Error,
    log::Log,
    view::{Base, Layer, Pair},
};

/// The version of the state file and the log file together. It is the manifest's key.
const FORMAT: u32 = 1;
const MANIFEST: TableDefinition<u32, &[u8]> = TableDefinition::new("manifest");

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
}

pub(super) struct StateFile {
    database: Database,
    abandoned: Arc<AtomicBool>,
}

type Result<T> = std::result::Result<T, redb::Error>;

impl StateFile {
    pub fn open(file: Arc<dyn File>, cache_bytes: u64) -> std::result::Result<Self, Error> {
        let abandoned = Arc::new(AtomicBool::new(false));
        let pages = CheckedPages { file, abandoned: abandoned.clone() };
        let open =
            || Database::builder().set_cache_size(cache_bytes as usize).create_with_backend(pages);
        // Parts of redb's header have no checksum, and it asserts what they say.
        let opened = catch_unwind(AssertUnwindSafe(open))
            .map_err(|_| Error::corrupt("the state file's header makes no sense"))?;
        Ok(Self { database: opened.map_err(redb::Error::from)?, abandoned })
    }

    pub fn manifest(&self) -> std::result::Result<Manifest, Error> {
        let read = || -> Result<_> {
            let table = self.database.begin_read()?.open_table(MANIFEST)?;
            Ok(table.get(FORMAT)?.map(|bytes| decode(bytes.value())))
        };
        let unknown = || Error::corrupt(format!("the state file is not in format {FORMAT}"));
        read()?.ok_or_else(unknown)?.map_err(Error::corrupt)
    }

    pub fn base(&self, table: TableId) -> Result<Base> {
        Ok(Arc::new(self.database.begin_read()?.open_table(definition(&table.name()))?))
    }

    /// Atomically saves a manifest and the writes that lead to it, and drops the tables that
    /// neither it nor `arriving` names.
    pub fn checkpoint(
        &self,
        manifest: &Manifest,
        writes: &[(TableId, Arc<Layer>)],
        arriving: &BTreeSet<TableId>,
    ) -> Result<()> {
        let named = manifest.groups.values().map(|(table, _)| table).chain(arriving);
        let kept: BTreeSet<_> = named.map(|id| id.name()).chain([MANIFEST.name().into()]).collect();
        self.commit(|transaction| {
            let tables: Vec<_> = transaction.list_tables()?.collect();
            for table in tables.into_iter().filter(|table| !kept.contains(table.name())) {
                transaction.delete_table(table)?;
            }
            for (id, layer) in writes {
                let mut table = transaction.open_table(definition(&id.name()))?;
                for (key, value) in layer.iter() {
                    match value {
                        Some(value) => table.insert(&**key, &**value)?,
                        None => table.remove(&**key)?,
                    };
                }
            }
            transaction.open_table(MANIFEST)?.insert(FORMAT, &*encode(manifest))?;
            Ok(())
        })
    }

    /// Durably adds a piece of a snapshot to its table.
    pub fn extend(&self, id: TableId, pairs: &[Pair]) -> Result<()> {
        self.commit(|transaction| {
            let mut table = transaction.open_table(definition(&id.name()))?;
            for (key, value) in pairs {
                table.insert(&**key, &**value)?;
            }
            Ok(())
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
        self.abandoned.store(true, Ordering::Relaxed);
    }
}

impl TableId {
    fn name(self) -> String {
        format!("{:016x}", self.0)
    }
}

fn definition(name: &str) -> TableDefinition<'_, &'static [u8], &'static [u8]> {
    TableDefinition::new(name)
}
