//! What a disk says about itself.
//!
//! The file has two slots that are written in turn and in place, so an update takes one sync, needs
//! no free space, and leaves the previous identity if it is torn.
//!
//! A slot begins with a level, which stands for the whole data directory: no role opens that before
//! this file has been read. It follows the cluster's level, and so shuts earlier releases out.

use std::{collections::BTreeSet, io, sync::Arc};

use baton_host::{Disk, File};
use baton_rpc::Seed;
use baton_wire::{Level, Life, NodeId, ReplicaId, Since, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Error, messages::Stamp, state::Horizon};

const PATH: &str = "identity";
const SLOT_BYTES: usize = 4096;
/// As many peers as fit in a slot, with the longest endpoints.
pub const PEERS_MAX: usize = 12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// See [`Config::cluster`](crate::Config::cluster).
    pub cluster: u64,
    /// None on a founder's disk until its first start.
    pub node: Option<NodeId>,
    pub stamp: Stamp,
    /// This node's council replica. It is written here before it starts.
    pub seat: Option<ReplicaId>,
    /// That replica has a log, so finding none means that the disk has lost something.
    pub seat_has_log: bool,
    /// The other roles' directories that have been seen on this disk.
    pub role_dirs: BTreeSet<String>,
    /// The council's seats, as last known.
    pub peers: Vec<Seed>,
    /// The latest stamp counts that this seat has heard of for the others.
    pub seat_counts: Vec<(NodeId, u64)>,
    /// The cluster's, as last known or promised.
    #[serde(with = "Since::<6>")]
    pub life: Life,
    /// The seats that this one does not wait for when it starts: see `excuses`.
    #[serde(with = "Since::<6>")]
    pub excused: Vec<ReplicaId>,
    /// Of the latest map that the node has had.
    #[serde(with = "Since::<6>")]
    pub horizon: Horizon,
}

impl Identity {
    pub fn check_owner(&self, cluster: u64, node: NodeId) -> Result<(), Error> {
        match self.node {
            _ if self.cluster != cluster && !cfg!(sabotage = "cluster-name") => {
                Err(Error::OtherCluster)
            }
            Some(owner) if owner != node => Err(Error::ForeignDisk(owner)),
            _ => Ok(()),
        }
    }
}

pub struct IdentityFile {
    file: Arc<dyn File>,
    /// How many times it has been written.
    writes: u64,
    /// The level that it is written at, which never falls.
    level: Level,
    /// A slot is of an earlier level, so an earlier release might still take the disk for its own.
    is_outdated: bool,
}

struct Slot {
    level: Level,
    writes: u64,
    identity: Identity,
}

impl IdentityFile {
    /// Gives no identity if the disk is new, or if both slots are damaged.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Option<Identity>)> {
        let file = disk.open(PATH, true)?;
        if file.size()? < 2 * SLOT_BYTES as u64 {
            file.set_size(2 * SLOT_BYTES as u64)?;
        }
        // A killed process may have left a write that we are about to rely on in the cache.
        disk.reconcile(PATH)?;
        disk.sync_dir("")?;
        let mut bytes = vec![0; 2 * SLOT_BYTES];
        file.read_at(&mut bytes, 0)?;
        let (first, second) = bytes.split_at(SLOT_BYTES);
        let slots = [read_slot(first)?, read_slot(second)?];
        let level = slots.iter().flatten().map(|slot| slot.level).fold(Level::FIRST, Level::max);
        let is_outdated = slots.iter().flatten().any(|slot| slot.level < level);
        let latest = slots.into_iter().flatten().max_by_key(|slot| slot.writes);
        let (writes, identity) = latest.map(|slot| (slot.writes, slot.identity)).unzip();
        Ok((Self { file, writes: writes.unwrap_or(0), level, is_outdated }, identity))
    }

    pub fn level(&self) -> Level {
        self.level
    }

    /// Takes effect with the next write.
    pub fn raise(&mut self, level: Level) {
        self.is_outdated |= level > self.level;
        self.level = self.level.max(level);
    }

    /// Shuts earlier releases out, which is all that a disk needs. Both slots are written,
    /// since the first might rot.
    pub fn upgrade(&mut self, identity: &Identity) -> io::Result<()> {
        if std::mem::take(&mut self.is_outdated) {
            self.write(identity)?;
            self.write(identity)?;
        }
        Ok(())
    }

    pub fn write(&mut self, identity: &Identity) -> io::Result<()> {
        let writes = self.writes + 1;
        let mut slot = self.level.scope(|| encode(&(self.level, writes, identity)));
        if slot.len() > SLOT_BYTES - size_of::<u32>() {
            return Err(io::Error::other("the council's endpoints are too long to store"));
        }
        slot.resize(SLOT_BYTES - size_of::<u32>(), 0);
        slot.extend(crc32c::crc32c(&slot).to_le_bytes());
        self.file.write_at(&slot, writes % 2 * SLOT_BYTES as u64)?;
        self.file.sync()?;
        self.writes = writes;
        Ok(())
    }
}

/// The level that the disk is at, unless it is blank. It fails only for one that this release does not read: other trouble
/// is the agent's.
pub fn check_format(disk: &dyn Disk) -> io::Result<Option<Level>> {
    let (mut slots, mut level) = (vec![0; 2 * SLOT_BYTES], None);
    let _ = disk.open(PATH, false).and_then(|file| file.read_at(&mut slots, 0));
    for slot in slots.chunks(SLOT_BYTES).map(read_slot) {
        match slot {
            Ok(Some(slot)) => level = level.max(Some(slot.level)),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            _ => {}
        }
    }
    Ok(level)
}

/// Fails only for a disk that names another cluster or another node. It writes nothing.
pub fn check_owner(disk: &dyn Disk, cluster: u64, node: NodeId) -> Result<(), Error> {
    let mut slots = vec![0; 2 * SLOT_BYTES];
    let _ = disk.open(PATH, false).and_then(|file| file.read_at(&mut slots, 0));
    let mut identities = slots.chunks(SLOT_BYTES).filter_map(|slot| read_slot(slot).ok()?);
    identities.try_for_each(|slot| slot.identity.check_owner(cluster, node))
}

/// Copies the file, as it is, into a directory.
pub fn copy_to(disk: &dyn Disk, dir: &str) -> io::Result<()> {
    let mut slots = vec![0; 2 * SLOT_BYTES];
    disk.open(PATH, false)?.read_at(&mut slots, 0)?;
    let copy = disk.open(&format!("{dir}/{PATH}"), true)?;
    copy.write_at(&slots, 0)?;
    copy.sync()?;
    disk.sync_dir(dir)
}

fn read_slot(slot: &[u8]) -> io::Result<Option<Slot>> {
    let sound =
        slot.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
    let Some((body, _)) = sound else { return Ok(None) };
    // Taking it for an empty disk, or a damaged one, would throw away the node's replicas.
    let format: u32 = decode(body).map_err(io::Error::other)?;
    let level = Level::known(format).map_err(|other| {
        io::Error::new(io::ErrorKind::Unsupported, format!("it is in disk {other}"))
    })?;
    let (_, writes, identity): (u32, _, _) =
        level.scope(|| decode(body)).map_err(io::Error::other)?;
    Ok(Some(Slot { level, writes, identity }))
}
