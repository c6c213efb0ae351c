//! A machine that shows any divergence, and the record against which all replicas are checked.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use baton_consensus::{Machine, Table};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const COUNT: &[u8] = b"count";
const KEYS: u64 = 600;
const BULK_KEYS: u8 = 100;
/// Writes with these ids add large values that they do not carry, and delete them.
pub const ADD_BULK: u64 = u64::MAX;
pub const DELETE_BULK: u64 = u64::MAX - 1;
pub const BULK_BYTES: usize = 12_000_000;

#[derive(Serialize, Deserialize)]
pub struct Write {
    pub id: u64,
    pub padding: Vec<u8>,
}

/// The id of what was applied at each group and index, and a hash of what it read.
pub type Ledger = Rc<RefCell<BTreeMap<(u32, u64), (u64, u64)>>>;

pub struct Checked {
    pub group: u32,
    pub ledger: Ledger,
}

/// How many commands the table has seen.
pub fn count(table: &Table) -> u64 {
    table.get(COUNT).map_or(0, |bytes| u64::from_le_bytes(bytes[..].try_into().unwrap()))
}

fn key(number: u64) -> Vec<u8> {
    format!("key{:04}", number % KEYS).into_bytes()
}

/// A read of one key goes through the cache of rows, and a scan does not.
fn assert_cache_agrees(table: &Table, key: &[u8]) {
    let cached = [table.get(key), table.read_often(key, |value| Some(value.to_vec().into()))];
    let scanned = table.last_in(key, &[key, &[0]].concat()).map(|(_, value)| value);
    assert!(table.is_poisoned() || cached.iter().all(|value| *value == scanned));
}

impl Machine for Checked {
    type Command = Write;
    /// The count, with this command.
    type Outcome = u64;

    fn apply(&self, table: &Table, index: u64, write: Write) -> u64 {
        let count = count(table) + 1;
        let own = key(write.id.wrapping_mul(7919));
        let neighbours =
            table.range(&own, b"kez", 2).into_iter().chain(table.last_in(b"key", &own));
        let seen = neighbours.fold(count, |hash, (key, value)| {
            xxh3_64_with_seed(&value, xxh3_64_with_seed(&key, hash))
        });
        [&own, &key(seen >> 1), COUNT].iter().for_each(|key| assert_cache_agrees(table, key));
        table.put(COUNT, count.to_le_bytes().to_vec());
        table.put(
            &own,
            seen.to_le_bytes().into_iter().cycle().take(write.padding.len()).collect::<Vec<_>>(),
        );
        for key in (0..BULK_KEYS).map(|number| [b'b', number]) {
            match write.id {
                ADD_BULK => table.put(&key, vec![1; BULK_BYTES / usize::from(BULK_KEYS)]),
                DELETE_BULK => table.delete(&key),
                _ => break,
            }
        }
        if seen.is_multiple_of(2) {
            table.delete(&key(seen >> 1));
        }
        if !table.is_poisoned() {
            let first =
                *self.ledger.borrow_mut().entry((self.group, index)).or_insert((write.id, seen));
            assert_eq!(first, (write.id, seen), "group {} diverged at {index}", self.group);
        }
        count
    }
}
