//! Giving the state file's free pages back to the disk, in place and while it is being read.
//!
//! redb does not say which pages are free, and compacts only while nothing reads. But it hands out
//! no other pages to a transaction. So one transaction stores *fillers* until the file has to grow,
//! and is then aborted. The file beneath notes where the fillers would have gone instead of writing
//! them, and punches holes there. Nothing is committed, so a crash at any point changes nothing.

use std::{collections::BTreeMap, ops::Range};

use redb::{StorageBackend, TableDefinition};

use super::{nodes::PAGE, state::StateFile};

/// A key has the marker too, which shows the branches above the fillers. Writing those would take room.
const FILLERS: TableDefinition<(u128, u32), &[u8]> = TableDefinition::new("fillers");
/// A filler's page is a header, a key and then zeros. All but the zeros fit in this.
const HEAD: usize = 64;
/// In a large file the fillers are large too, so that time and memory have a bound.
const FILLERS_MAX: u64 = 1 << 20;
const FLUSHING_FILLER: u64 = 256 * 1024;
/// A trim reads no pages but takes seconds, so it waits until this share of the contents has gone.
const FALL_SHARE: u64 = 32;

/// The bytes in the tables at the last checkpoint, and the most since the last trim.
#[derive(Clone, Copy)]
pub(super) struct Contents {
    latest: u64,
    peak: u64,
}

impl Contents {
    /// Any amount may have been deleted before a restart.
    pub const UNKNOWN: Self = Self { latest: 0, peak: u64::MAX };

    pub fn have_fallen(self, least: u64) -> bool {
        self.peak - self.latest > least.max(self.latest / FALL_SHARE)
    }

    /// A trim does not yet find what its own checkpoint has deleted.
    pub fn after_checkpoint(self, latest: u64, was_trimmed: bool) -> Self {
        Self { latest, peak: latest.max(if was_trimmed { self.latest } else { self.peak }) }
    }
}

/// The fillers that redb believes it has written.
pub(super) struct Fillers {
    /// Random, and it never leaves the node, so no user's bytes can pass for a filler. redb may write
    /// committed pages at any time, and those must get through.
    marker: [u8; 16],
    /// Each without its last zeros, and its length.
    by_offset: BTreeMap<u64, (Box<[u8]>, usize)>,
}

impl Fillers {
    /// Says whether the write was a filler, which then needs no more doing.
    pub fn absorb(&mut self, offset: u64, data: &[u8]) -> bool {
        let is_marked = data.windows(self.marker.len()).any(|it| it == self.marker);
        let head = is_marked.then(|| {
            let zeros = data.rchunks(HEAD).take_while(|it| *it == [0; HEAD]).count();
            &data[..data.len() - zeros * HEAD]
        });
        match head {
            Some(head) => self.by_offset.insert(offset, (head.into(), data.len())),
            None => self.by_offset.remove(&offset),
        };
        head.is_some()
    }

    /// Says whether there is a filler there.
    pub fn read(&self, offset: u64, out: &mut [u8]) -> bool {
        let Some((head, _)) = self.by_offset.get(&offset) else { return false };
        out.fill(0);
        out.iter_mut().zip(head).for_each(|(out, byte)| *out = *byte);
        true
    }

    pub fn places(&self) -> impl Iterator<Item = Range<u64>> {
        self.by_offset.iter().map(|(&offset, &(_, len))| offset..offset + len as u64)
    }
}

impl StateFile {
    /// The first `kept` bytes of free pages stay allocated. Nothing else may write meanwhile.
    pub fn trim(&self, marker: [u64; 2], cache_bytes: u64, kept: u64) -> Result<(), redb::Error> {
        let marker = u128::from(marker[0]) << 64 | u128::from(marker[1]);
        let filler = |page: u64| vec![0; page as usize - 2 * HEAD];
        let len = self.pages.len()?;
        self.pages.divert(Fillers { marker: marker.to_le_bytes(), by_offset: BTreeMap::new() });
        let transaction = self.database.begin_write()?;
        {
            let (mut table, mut keys) = (transaction.open_table(FILLERS)?, 0..);
            let mut store =
                |filler: &[u8]| table.insert((marker, keys.next().unwrap_or(0)), filler).map(drop);
            let small = filler((len / FILLERS_MAX).next_power_of_two().max(PAGE));
            while self.pages.len()? == len {
                store(&small)?;
            }
            // These push the last ones out of redb's cache.
            let large = filler(FLUSHING_FILLER);
            (0..=cache_bytes / FLUSHING_FILLER).try_for_each(|_| store(&large))?;
        }
        transaction.abort()?;
        Ok(self.pages.punch_diverted(kept)?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_wire::NodeId;
    use baton_world::World;

    use super::*;
    use crate::{
        log::Log,
        store::state::{Manifest, TableId},
        view::Layer,
    };

    const CACHE: u64 = 1 << 20;
    const TABLE: TableId = TableId(1);
    const KEYS: u32 = 600;

    fn value(key: u32) -> Vec<u8> {
        key.to_le_bytes().repeat([3000, 100, 1200][key as usize % 3])
    }

    fn save(state: &StateFile, keys: impl Iterator<Item = u32>, is_kept: bool) {
        let mut manifest = Manifest::default();
        let replica = baton_wire::ReplicaId { node: NodeId(0), serial: 1 };
        manifest.groups.insert(0, (TABLE, Log::new(replica, &[])));
        let pair = |key: u32| (key.to_be_bytes()[..].into(), is_kept.then(|| value(key).into()));
        let layer: Layer = keys.map(pair).collect();
        state.checkpoint(&manifest, &[(TABLE, Arc::new(layer))], &Default::default()).unwrap();
    }

    fn assert_holds(base: &crate::view::Base, keys: impl Iterator<Item = u32>) {
        for key in keys {
            assert_eq!(
                base.pairs.get(&key.to_be_bytes()[..]).unwrap().unwrap().value(),
                value(key)
            );
        }
    }

    #[test]
    fn a_trim_needs_no_room() {
        let (world, node) = (World::new(0), NodeId(0));
        let disk = world.disk(node);
        let state = StateFile::open(disk.open("state", true).unwrap(), CACHE).unwrap();
        save(&state, 0..8 * KEYS, true);
        let used = disk.space().map(|space| space.total - space.free).unwrap();
        // redb may still owe a few pages of its own.
        let capacity = used + 8 * PAGE;
        world.set_disk_faults(node, baton_world::DiskFaults { capacity, ..Default::default() });
        state.trim([0x0123_4567_89ab_cdef, 1], CACHE, 0).unwrap();
    }

    #[test]
    fn a_trim_frees_what_was_deleted_and_spares_old_readers_through_any_power_cut() {
        for operations in (0..40).chain([u64::MAX]) {
            let (world, node) = (World::new(operations), NodeId(0));
            let disk = world.disk(node);
            let open =
                || Arc::new(StateFile::open(disk.open("state", true).unwrap(), CACHE).unwrap());
            let used = || disk.space().map(|space| space.total - space.free).unwrap();
            let state = open();
            disk.sync_dir("").unwrap();
            save(&state, 0..KEYS, true);
            save(&state, (0..KEYS).filter(|key| key % 8 > 1), false);
            let old_reader = state.base(TABLE).unwrap();
            save(&state, (0..KEYS).filter(|key| key % 8 == 1), false);
            let before = used();
            world.power_cut_after(node, operations);
            if state.trim([0x0123_4567_89ab_cdef, operations], CACHE, 0).is_ok()
                && operations == u64::MAX
            {
                assert!(used() < before / 2, "{} of {before} are still used", used());
                assert_holds(&old_reader, (0..KEYS).filter(|key| key % 8 <= 1));
                save(&state, KEYS..2 * KEYS, true);
                assert_holds(&state.base(TABLE).unwrap(), KEYS..2 * KEYS);
                let device = |buffer: &mut [u8], at| disk.read_device("state", buffer, at);
                assert_eq!(state.pages.check_known(0, u64::MAX, device).unwrap(), None);
            }
            drop((old_reader, state));
            world.power_cut(node);
            assert_holds(&open().base(TABLE).unwrap(), (0..KEYS).step_by(8));
        }
    }
}
