//! Marks the disks of a new cluster's first nodes.
//!
//! Every founder works out the same five council seats from the same list. Their first leader then
//! logs the founders, and places the shards and trios.

use std::{collections::BTreeMap, io};

use baton_host::Disk;
use baton_wire::{Level, NodeId, ReplicaId, encode, map::VOTERS};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    LABEL_MAX,
    agent::identity::{Identity, IdentityFile},
    messages::Stamp,
};

pub(crate) const DIR: &str = "council";
const FOUNDERS: &str = "council/founders";
/// Far more than the founders or the charter of the largest cluster.
const SEALED_BYTES_MAX: u64 = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    pub node: NodeId,
    pub endpoint: String,
    pub rack: String,
}

/// Call this once on each founding node's fresh disk, with the same founders. Never call it on a
/// disk that replaces a lost one, which would then pass for the original.
pub fn found(disk: &dyn Disk, cluster: u64, founders: &[Founder]) -> io::Result<()> {
    let mut founders = founders.to_vec();
    founders.sort_by_key(|founder| founder.node);
    check(&founders).map_err(|reason| io::Error::new(io::ErrorKind::InvalidInput, reason))?;
    let (mut file, existing) = IdentityFile::open(disk)?;
    if existing.is_some() {
        let reason = "this disk already belongs to a cluster";
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, reason));
    }
    write_sealed(disk, FOUNDERS, encode(&founders))?;
    // The founders take their level from here, and the map takes it from their first entry.
    file.raise(Level::of_release());
    file.write(&Identity { cluster, stamp: first_stamp(&founders), ..Identity::default() })
}

fn check(founders: &[Founder]) -> Result<(), String> {
    if founders.len() < VOTERS {
        return Err(format!(
            "a cluster needs at least {VOTERS} storage nodes to survive the loss of any two, and \
             this one would have {}",
            founders.len()
        ));
    }
    if let Some(pair) = founders.windows(2).find(|pair| pair[0].node == pair[1].node) {
        return Err(format!("node {} is named twice", pair[0].node));
    }
    if founders.iter().any(|founder| founder.endpoint.len().max(founder.rack.len()) > LABEL_MAX) {
        return Err(crate::Error::LongLabel.to_string());
    }
    Ok(())
}

/// Durably writes a file in the council's directory, with a checksum.
fn write_sealed(disk: &dyn Disk, path: &str, mut bytes: Vec<u8>) -> io::Result<()> {
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    disk.create_dir(DIR)?;
    let file = disk.open(path, true)?;
    file.set_size(0)?;
    file.write_at(&bytes, 0)?;
    file.sync()?;
    disk.sync_dir(DIR)
}

/// The same, but a crash leaves either the old file or the new one.
pub(crate) fn replace_sealed(disk: &dyn Disk, path: &str, bytes: Vec<u8>) -> io::Result<()> {
    let unfinished = format!("{path}.new");
    write_sealed(disk, &unfinished, bytes)?;
    disk.rename(&unfinished, path)?;
    disk.sync_dir(DIR)
}

/// `None` if there is no such file, or if it has been damaged.
pub(crate) fn read_sealed<T: DeserializeOwned>(
    disk: &dyn Disk,
    path: &str,
) -> io::Result<Option<T>> {
    let file = match disk.open(path, false) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = vec![0; file.size()?.min(SEALED_BYTES_MAX) as usize];
    file.read_at(&mut bytes, 0)?;
    let sound =
        bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
    Ok(sound.and_then(|(body, _)| Level::decode(body).ok()))
}

/// Empty if this is not a founder's disk, or if the list has been damaged.
pub(crate) fn read_founders(disk: &dyn Disk) -> io::Result<Vec<Founder>> {
    Ok(read_sealed(disk, FOUNDERS)?.unwrap_or_default())
}

/// Every founder works out the same. So does an earlier cluster on the same machines, whose disks
/// are told apart by the cluster that they name.
pub(crate) fn first_stamp(founders: &[Founder]) -> Stamp {
    Stamp { disk: crc32c::crc32c(&encode(founders)).into(), count: 0 }
}

/// The first council: the lowest-numbered nodes, a rack at a time.
pub(crate) fn first_seats(founders: &[Founder]) -> Vec<ReplicaId> {
    let mut seen = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::new();
    for Founder { node, rack, .. } in founders {
        let earlier = seen.entry(rack).or_default();
        ranked.push((*earlier, *node));
        *earlier += usize::from(!rack.is_empty());
    }
    ranked.sort();
    let seats = ranked.into_iter().take(VOTERS).zip(1..);
    seats.map(|((_, node), serial)| ReplicaId { node, serial }).collect()
}
