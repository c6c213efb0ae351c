//! The places of lately deleted chunks, kept for new ones.
//!
//! Overwriting costs the file system much less than appending here and punching there: no blocks
//! to allocate or discard, and nothing to sync but the bytes. A farm that replaces its frames as
//! fast as it writes them does little else. See `journal/chunk-layout.md`.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Time;

use super::segment::Place;

/// Smaller chunks gain more from sharing a sync at the end of a segment.
const SIZE_MIN: u32 = 256 << 10;
/// A chunk takes a place that is larger than it needs by at most this share.
const WASTE_SHARE: u32 = 8;
const BYTES_MAX: u64 = 512 << 20;
pub const KEEP_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Vacancies {
    /// By size, with when each fell vacant.
    places: BTreeMap<(u32, Option<Place>), Time>,
    bytes: u64,
}

impl Vacancies {
    /// Whether the place is worth keeping, on top of `promised` bytes that are about to be added.
    pub fn wants(&self, place: Place, promised: u64) -> bool {
        place.size >= SIZE_MIN && self.bytes + promised + u64::from(place.size) <= BYTES_MAX
    }

    pub fn add(&mut self, place: Place, now: Time) {
        self.bytes += u64::from(place.size);
        self.places.insert((place.size, Some(place)), now);
    }

    /// The smallest place that suits a chunk of this footprint.
    pub fn take(&mut self, size: u32) -> Option<Place> {
        let suitable = (size, None)..(size + size / WASTE_SHARE + 1, None);
        let ((size, place), _) = self.places.extract_if(suitable, |_, _| true).next()?;
        self.bytes -= u64::from(size);
        place
    }

    /// Takes the places that fell vacant at or before that time.
    pub fn take_older(&mut self, time: Time) -> Vec<Place> {
        let old = self.places.extract_if(.., |_, since| *since <= time);
        let old: Vec<_> = old.filter_map(|((_, place), _)| place).collect();
        self.bytes -= old.iter().map(|place| u64::from(place.size)).sum::<u64>();
        old
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }
}
