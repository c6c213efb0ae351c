//! A hash table of the rows that a table has read lately, in front of its layers.
//!
//! A search of the layers costs microseconds, most of all for a key that is in none of them, and a
//! change reads the same few keys again and again. See journal/decisions/speed/a-cache-of-rows.md.

use std::{any::Any, mem};

use baton_host::Map;
use bytes::Bytes;

use crate::view::Key;

/// Longer values are not kept.
const VALUE_LEN_MAX: usize = 256;
/// What a row costs beyond its key and value: a slot in a half-full hash table, and the value's allocations.
const ROW_OVERHEAD: usize = 2 * size_of::<(Key, Row)>() + 48;
/// Decoded values are several times as large as rows, so only the latest few are kept.
const DECODED_BYTES_MAX: usize = 256 << 10;
/// The limit of a table that has not been given its share.
const INITIAL_LIMIT: usize = 256 << 10;

pub(crate) struct Row {
    pub value: Option<Bytes>,
    /// No layer below the recent one has the key, while the table has begun just so many checkpoints.
    pub absent_below_at: Option<u64>,
}

/// New rows join the young generation, as do old ones that are used again. When it is full, it
/// becomes the old one, and the old one is dropped.
pub(crate) struct RowCache {
    young: Generation<Row>,
    old: Generation<Row>,
    decoded: Generation<Decoded>,
    /// In bytes, for all three together.
    limit: usize,
}

struct Decoded {
    value: Box<dyn Any>,
    bytes: usize,
}

trait Weighed {
    /// The bytes that it takes, but for its key's.
    fn bytes(&self) -> usize;
}

impl Weighed for Row {
    fn bytes(&self) -> usize {
        ROW_OVERHEAD + self.value.as_ref().map_or(0, Bytes::len)
    }
}

impl Weighed for Decoded {
    fn bytes(&self) -> usize {
        self.bytes
    }
}

struct Generation<T> {
    entries: Map<Key, T>,
    bytes: usize,
}

impl<T> Default for Generation<T> {
    fn default() -> Self {
        Self { entries: Map::default(), bytes: 0 }
    }
}

impl<T: Weighed> Generation<T> {
    fn insert(&mut self, key: Key, entry: T) {
        let key_len = key.len();
        self.bytes += key_len + entry.bytes();
        self.bytes -= self.entries.insert(key, entry).map_or(0, |old| key_len + old.bytes());
    }

    fn remove(&mut self, key: &[u8]) -> Option<T> {
        self.entries.remove(key).inspect(|entry| self.bytes -= key.len() + entry.bytes())
    }

    fn empty_if_over(&mut self, limit: usize) {
        if self.bytes > limit {
            *self = Self::default();
        }
    }
}

impl Default for RowCache {
    fn default() -> Self {
        let (young, old, decoded) = Default::default();
        Self { young, old, decoded, limit: INITIAL_LIMIT }
    }
}

impl RowCache {
    pub fn set_limit(&mut self, bytes: usize) {
        self.limit = bytes;
        self.young.empty_if_over(self.generation_limit());
        self.old.empty_if_over(self.generation_limit());
        self.decoded.empty_if_over(self.decoded_limit());
    }

    pub fn clear(&mut self) {
        *self = Self { limit: self.limit, ..Self::default() };
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.young.bytes + self.old.bytes + self.decoded.bytes
    }

    /// Shows a key's row to `look`. If `fetch` has to be asked for it and fails, nothing is kept.
    pub fn look<T>(
        &mut self,
        key: &[u8],
        fetch: impl FnOnce() -> Option<Row>,
        look: impl FnOnce(&Bytes) -> Option<T>,
    ) -> Option<T> {
        if let Some(row) = self.young.entries.get(key) {
            return look(row.value.as_ref()?);
        }
        let row = self.old.remove(key).or_else(fetch)?;
        let seen = row.value.as_ref().and_then(look);
        self.insert(key, row);
        seen
    }

    /// A key that has not been read lately stays out.
    pub fn update(&mut self, key: &[u8], value: &Option<Bytes>) {
        if let Some(row) = self.remove(key) {
            self.insert(key, Row { value: value.clone(), ..row });
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Row> {
        self.decoded.remove(key);
        self.young.remove(key).or_else(|| self.old.remove(key))
    }

    pub fn decoded<T: Any>(&self, key: &[u8]) -> Option<&T> {
        self.decoded.entries.get(key)?.value.downcast_ref()
    }

    /// `len` is that of the encoded value, and stands for what the decoded one has on the heap.
    pub fn keep_decoded<T: Any + Clone>(&mut self, key: &[u8], value: &T, len: usize) {
        if len <= VALUE_LEN_MAX {
            let bytes = ROW_OVERHEAD + size_of::<T>() + len;
            self.decoded.insert(key.into(), Decoded { value: Box::new(value.clone()), bytes });
            self.decoded.empty_if_over(self.decoded_limit());
        }
    }

    fn insert(&mut self, key: &[u8], row: Row) {
        let (bytes, limit) = (key.len() + row.bytes(), self.generation_limit());
        if bytes > limit || row.value.as_ref().is_some_and(|value| value.len() > VALUE_LEN_MAX) {
            return;
        }
        if self.young.bytes + bytes > limit {
            self.old = mem::take(&mut self.young);
        }
        self.young.insert(Key::from_slice(key), row);
    }

    fn decoded_limit(&self) -> usize {
        DECODED_BYTES_MAX.min(self.limit / 4)
    }

    fn generation_limit(&self) -> usize {
        (self.limit - self.decoded_limit()) / 2
    }
}

/// A replica's part of `total` bytes. Leaders answer all questions, so they share three quarters.
pub(crate) fn share(total: u64, replicas: usize, leaders: usize, leads: bool) -> usize {
    let quarter = total as usize / 4;
    quarter / replicas + if leads { 3 * quarter / leaders } else { 0 }
}
