//! The records of the log, and how a role's files are made or read back. All of it blocks.

use std::collections::BTreeMap;

use baton_host::Disk;
use serde::{Deserialize, Serialize};

use super::{
    ring::Ring,
    state::{Manifest, StateFile, TableId},
};
use crate::{
    Error,
    log::{Applied, Entry, HardState, Log},
    view::Base,
};

const LOG: &str = "log";
const STATE: &str = "state";
const UNFINISHED_STATE: &str = "state.new";

/// A change to one group's replica.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// A new replica, with an empty table.
    Begin(TableId, Box<Log>),
    Append {
        hard: HardState,
        first: u64,
        entries: Vec<Entry>,
    },
    /// A snapshot takes effect. Its table is already whole and durable in the state file.
    Restore(TableId, Box<Applied>),
    Erase {
        serial: u32,
    },
}

pub(super) struct Recovered {
    pub state: StateFile,
    pub ring: Ring,
    pub log_id: u64,
    /// How many records the state file includes, and how many there are.
    pub saved: u64,
    pub records: u64,
    pub groups: BTreeMap<u32, (TableId, Option<Base>, Log)>,
    pub erased: BTreeMap<u32, u32>,
}

/// `fresh_id` is used if the directory is new.
pub(super) fn recover(
    disk: &dyn Disk,
    dir: &str,
    cache_bytes: u64,
    fresh_id: u64,
) -> Result<Recovered, Error> {
    disk.create_dir(dir)?;
    let names = disk.list(dir)?;
    let has = |name| names.iter().any(|present| present == name);
    if !has(STATE) {
        create(disk, dir, cache_bytes, fresh_id)?;
    } else if !has(LOG) {
        return Err(Error::corrupt("there is a state file, but its log is missing"));
    }
    disk.sync_dir(dir)?;

    let file = disk.open(&format!("{dir}/{STATE}"), false)?;
    // Log space is reused on the strength of this checkpoint, which may be only in memory.
    file.sync()?;
    let state = StateFile::open(file, cache_bytes)?;
    let Manifest { log_id, records: saved, groups: saved_groups, erased } = state.manifest()?;
    let (ring, replay) = Ring::open(disk.open(&format!("{dir}/{LOG}"), false)?, log_id, saved)?;

    let records = saved + replay.len() as u64;
    let mut recovered =
        Recovered { state, ring, log_id, saved, records, groups: BTreeMap::new(), erased };
    for (group, (table, log)) in saved_groups {
        recovered.groups.insert(group, (table, Some(recovered.state.base(table)?), log));
    }
    for (group, record) in replay {
        recovered.replay(group, record)?;
    }
    Ok(recovered)
}

/// The state file gets its name last, so a crash leaves either both files or a fresh start.
fn create(disk: &dyn Disk, dir: &str, cache_bytes: u64, log_id: u64) -> Result<(), Error> {
    Ring::format(&*disk.open(&format!("{dir}/{LOG}"), true)?)?;
    let unfinished = format!("{dir}/{UNFINISHED_STATE}");
    let file = disk.open(&unfinished, true)?;
    file.set_size(0)?;
    let manifest = Manifest { log_id, ..Manifest::default() };
    StateFile::open(file, cache_bytes)?.checkpoint(&manifest, &[], &Default::default())?;
    disk.sync_dir(dir)?;
    Ok(disk.rename(&unfinished, &format!("{dir}/{STATE}"))?)
}

impl Recovered {
    fn replay(&mut self, group: u32, record: Record) -> Result<(), Error> {
        match (record, self.groups.get_mut(&group)) {
            (Record::Begin(table, log), _) => drop(self.groups.insert(group, (table, None, *log))),
            (Record::Erase { serial }, _) => {
                self.groups.remove(&group);
                self.erased.insert(group, serial);
            }
            (Record::Append { hard, first, entries }, Some((_, _, log))) => {
                log.append(hard, first, &entries)?;
            }
            (Record::Restore(new, applied), Some((table, base, log))) => {
                (*table, *base) = (new, Some(self.state.base(new)?));
                log.restore(*applied);
            }
            (_, None) => return Err(Error::corrupt(format!("group {group} is only in the log"))),
        }
        Ok(())
    }
}
