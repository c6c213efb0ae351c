//! The places of deleted chunks, kept for new ones until there is a good moment to give them back.
//!
//! Overwriting costs the file system much less than appending here and punching there: no blocks
//! to allocate or discard, and nothing to sync but the bytes. A farm that replaces its frames as
//! fast as it writes them does little else. See `journal/decisions/design/chunk-layout.md`.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::Time;

use super::segment::{Place, SegmentId};

/// Smaller chunks gain more from sharing a sync at the end of a segment.
const SIZE_MIN: u32 = 256 << 10;
/// A chunk takes a place that is larger than it needs by at most this share.
const WASTE_SHARE: u32 = 8;
const BYTES_MAX: u64 = 4 << 30;

#[derive(Default)]
pub struct Vacancies {
    /// When each fell vacant.
    since: BTreeMap<Place, Time>,
    by_size: BTreeSet<(u32, Option<Place>)>,
    bytes: u64,
}

impl Vacancies {
    /// Sets room aside for a place that is about to be added or forgone. False if it is not worth
    /// keeping.
    pub fn reserve(&mut self, place: Place) -> bool {
        let is_wanted = place.size >= SIZE_MIN && self.bytes + u64::from(place.size) <= BYTES_MAX;
        self.bytes += if is_wanted { place.size.into() } else { 0 };
        is_wanted
    }

    pub fn add(&mut self, place: Place, now: Time) {
        self.since.insert(place, now);
        self.by_size.insert((place.size, Some(place)));
    }

    pub fn remove(&mut self, place: Place) {
        self.since.remove(&place);
        self.by_size.remove(&(place.size, Some(place)));
        self.bytes -= u64::from(place.size);
    }

    /// The smallest place that suits a chunk of this footprint.
    pub fn take(&mut self, size: u32) -> Option<Place> {
        let suitable = (size, None)..(size + size / WASTE_SHARE + 1, None);
        let place = self.by_size.range(suitable).next()?.1?;
        self.remove(place);
        Some(place)
    }

    /// The first segment that has places which fell vacant at or before that time, and those places.
    pub fn older(&self, time: Time) -> Option<(SegmentId, Vec<Place>)> {
        let old = self.since.iter().filter(|(_, since)| **since <= time).map(|(place, _)| *place);
        let mut old = old.peekable();
        let segment = old.peek()?.segment;
        Some((segment, old.take_while(|place| place.segment == segment).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.since.is_empty()
    }
}
