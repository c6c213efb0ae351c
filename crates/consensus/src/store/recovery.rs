//! The records of the log, and how a role's files are made, read back and replaced. All of it blocks.

use std::{collections::BTreeMap, io, sync::Arc};

use baton_host::{Disk, File, Host};
use baton_wire::Level;
use serde::{Deserialize, Serialize};

use super::{
    Room,
    ring::Ring,
    state::{Manifest, StateFile, TableId},
};
use crate::{
    Config, Error,
    log::{Applied, Entry, HardState, Log},
    view::Base,
};

const LOG: &str = "log";
const STATE: &str = "state";
const UNFINISHED_STATE: &str = "state.new";
/// A state file is copied when it is this many times larger than its contents...
const WASTE_MAX: u64 = 16;
/// ...unless those are so large that checkpoints would be held up for long...
const COPY_MAX: u64 = 256 * 1024 * 1024;
/// ...or the disk has no room for this many times as much.
const COPY_ROOM: u64 = 4;
/// No file has more than this share of the disk allocated ahead...
const AHEAD_SHARE: u64 = 80;
/// ...and it takes that only while this many times as much is free.
const AHEAD_ROOM: u64 = 4;
/// After a failed start, the files are read in parts of this size, each up to this often.
const PROBE_BYTES: usize = 1 << 20;
const PROBE_TRIES: usize = 5;

/// Where a role's two files are.
#[derive(Clone)]
pub(super) struct Directory {
    pub disk: Arc<dyn Disk>,
    pub path: String,
    pub cache_bytes: u64,
    pub allocated_ahead: u64,
}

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
    /// The size of the table that the next record restores. A state file that has lost its last
    /// commits is sound in itself, and may have only the first pieces.
    Arrived {
        table: TableId,
        bytes: u64,
    },
}

pub(super) struct Recovered {
    pub state: Arc<StateFile>,
    pub ring: Ring,
    pub log_id: u64,
    /// How many records the state file includes, and how many there are.
    pub saved: u64,
    pub records: u64,
    pub groups: BTreeMap<u32, (TableId, Option<Base>, Log)>,
    pub erased: BTreeMap<u32, u32>,
    /// The highest that either file was written at.
    pub level: Level,
    /// The log is applied before the role has measured the disk.
    pub room: Room,
}

impl Directory {
    pub fn new(host: &Host, path: &str, config: &Config) -> Self {
        let (cache_bytes, allocated_ahead) = (config.cache_bytes, config.allocated_ahead);
        Self { disk: host.disk(), path: path.to_owned(), cache_bytes, allocated_ahead }
    }

    /// `fresh_id` and `level` are used if the directory is new.
    pub fn recover(&self, fresh_id: u64, level: Level) -> Result<Recovered, Error> {
        self.read_back(fresh_id, level).map_err(|error| match error {
            Error::Disk(cause) if self.is_partly_unreadable() => {
                Error::corrupt(format!("part of it cannot be read: {cause}"))
            }
            error => error,
        })
    }

    /// Such files are damaged, on a disk that may take new ones. A bad sector does it, and so does
    /// ext4 after its volume has been full.
    fn is_partly_unreadable(&self) -> bool {
        let (mut buffer, mut outcomes) = (vec![0; PROBE_BYTES], Vec::new());
        for file in [LOG, STATE].into_iter().flat_map(|name| self.open(name, false)) {
            let size = file.size().unwrap_or(0);
            for at in (0..size).step_by(PROBE_BYTES) {
                let part = &mut buffer[..PROBE_BYTES.min((size - at) as usize)];
                outcomes.push((0..PROBE_TRIES).any(|_| file.read_at(part, at).is_ok()));
            }
        }
        outcomes.contains(&true) && outcomes.contains(&false)
    }

    fn read_back(&self, fresh_id: u64, level: Level) -> Result<Recovered, Error> {
        self.disk.create_dir(&self.path)?;
        let names = self.disk.list(&self.path)?;
        let has = |name| names.iter().any(|present| present == name);
        if has(UNFINISHED_STATE) {
            self.disk.remove(&self.path_of(UNFINISHED_STATE))?;
        }
        if !has(STATE) {
            self.create(fresh_id, level)?;
        } else if !has(LOG) {
            return Err(Error::corrupt("there is a state file, but its log is missing"));
        }
        // What an earlier process wrote may be only in memory. We are about to vouch for the log, and
        // to reuse its space on the strength of the checkpoint.
        [STATE, LOG].into_iter().try_for_each(|name| self.disk.reconcile(&self.path_of(name)))?;
        self.disk.sync_dir(&self.path)?;

        let state = Arc::new(StateFile::open(self.open(STATE, false)?, self.cache_bytes)?);
        let Manifest { log_id, records: saved, groups: saved_groups, erased, level } =
            state.manifest()?;
        let (ring, replay) = Ring::open(self.open(LOG, false)?, log_id, saved)?;
        let (records, groups) = (saved + replay.len() as u64, BTreeMap::new());
        let level = level.max(ring.found_level);
        let mut recovered = Recovered {
            state,
            ring,
            log_id,
            saved,
            records,
            groups,
            erased,
            level,
            room: Room::default(),
        };
        for (group, (table, log)) in saved_groups {
            log.check()?;
            recovered.groups.insert(group, (table, Some(recovered.state.base(table)?), log));
        }
        for (group, record) in replay {
            recovered.replay(group, record)?;
        }
        self.allocate_ahead();
        recovered.room.free = self.disk.space().map_or(u64::MAX, |space| space.free);
        recovered.room.ballast = self.disk.held_ballast();
        Ok(recovered)
    }

    /// Only while nothing has the state file open.
    pub fn trim(&self, marker: [u64; 2]) -> Result<(), Error> {
        self.disk.reconcile(&self.path_of(STATE))?;
        let state = StateFile::open(self.open(STATE, false)?, self.cache_bytes)?;
        state.manifest()?;
        Ok(state.trim(marker, self.cache_bytes, self.bytes_ahead())?)
    }

    /// Unlike the ballast, this never has to be let go, so no other program can take it.
    pub fn allocate_ahead(&self) {
        let bytes = self.bytes_ahead();
        if self.disk.space().is_ok_and(|space| space.free > bytes * AHEAD_ROOM) {
            let files = [LOG, STATE].into_iter().flat_map(|name| self.open(name, false));
            files.for_each(|file| file.allocate_ahead(bytes));
        }
    }

    pub fn bytes_ahead(&self) -> u64 {
        self.disk.space().map_or(0, |space| self.allocated_ahead.min(space.total / AHEAD_SHARE))
    }

    /// What a trim has just given back goes to the ballast first, before another program takes it.
    pub fn free(&self) -> Option<u64> {
        let state_bytes = self.open(STATE, false).ok().and_then(|file| file.size().ok());
        self.disk.restore_ballast(state_bytes.unwrap_or(0));
        self.disk.space().ok().map(|space| space.free)
    }

    /// Files that have been deleted go on working for as long as they are open.
    pub fn check_names(&self) -> Result<(), Error> {
        let names = self.disk.list(&self.path)?;
        let gone = [LOG, STATE].into_iter().find(|name| names.iter().all(|it| it != name));
        gone.map_or(Ok(()), |name| Err(Error::corrupt(format!("the {name} file has been deleted"))))
    }

    pub fn read_state_from_device(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.read_device(&self.path_of(STATE), buffer, offset)
    }

    /// Replaces a state file that is nearly empty with a small one. redb gives space back only from
    /// the end of its file, and compacts only while nothing is being read.
    pub fn shrink(
        &self,
        state: Arc<StateFile>,
        manifest: &Manifest,
        least: u64,
    ) -> Result<Arc<StateFile>, Error> {
        let (size, content) = (self.open(STATE, false)?.size()?, state.content_bytes()?);
        let is_wasteful = size > least.max(content * WASTE_MAX) && content <= COPY_MAX;
        if !is_wasteful || self.disk.space()?.free < least + content * COPY_ROOM {
            return Ok(state);
        }
        Ok(Arc::new(self.replace_state(|copy| state.copy_to(copy, manifest))?))
    }

    /// The state file gets its name last, so a crash leaves either both files or a fresh start.
    fn create(&self, log_id: u64, level: Level) -> Result<(), Error> {
        Ring::format(&*self.open(LOG, true)?)?;
        self.disk.sync_dir(&self.path)?;
        let manifest = Manifest { log_id, level, ..Manifest::default() };
        self.replace_state(|state| state.checkpoint(&manifest, &[], &Default::default())).map(drop)
    }

    fn replace_state(
        &self,
        fill: impl FnOnce(&StateFile) -> Result<(), redb::Error>,
    ) -> Result<StateFile, Error> {
        let state = StateFile::open(self.open(UNFINISHED_STATE, true)?, self.cache_bytes)?;
        fill(&state)?;
        self.disk.rename(&self.path_of(UNFINISHED_STATE), &self.path_of(STATE))?;
        self.disk.sync_dir(&self.path)?;
        Ok(state)
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.path_of(name), create)
    }

    fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }
}

impl Recovered {
    fn replay(&mut self, group: u32, record: Record) -> Result<(), Error> {
        match (record, self.groups.get_mut(&group)) {
            (Record::Begin(table, log), _) => {
                log.check()?;
                self.groups.insert(group, (table, None, *log));
            }
            (Record::Erase { serial }, _) => {
                self.groups.remove(&group);
                self.erased.insert(group, serial);
            }
            (Record::Append { hard, first, entries }, Some((_, _, log))) => {
                log.append(hard, first, &entries)?;
            }
            (Record::Arrived { table, bytes }, _) => {
                if self.state.table_bytes(table)? != bytes && !cfg!(sabotage = "old-pages") {
                    return Err(Error::corrupt("the state file has lost part of a snapshot"));
                }
            }
            (Record::Restore(new, applied), Some((table, base, log))) => {
                (*table, *base) = (new, Some(self.state.base(new)?));
                log.restore(*applied);
                log.check()?;
            }
            (_, None) => return Err(Error::corrupt(format!("group {group} is only in the log"))),
        }
        Ok(())
    }
}
