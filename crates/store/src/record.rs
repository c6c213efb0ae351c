//! Small checksummed records of one fixed size, which are overwritten in place.
//!
//! A record never straddles a sector. One that is blank, torn or rotten reads as absent.

use baton_wire::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const RECORD: usize = 64;
const BODY: usize = RECORD - size_of::<u64>();

/// `place` identifies where the record belongs; anywhere else it reads as absent.
pub fn pack(place: u64, value: &impl Serialize) -> [u8; RECORD] {
    let (mut record, body) = ([0; RECORD], encode(value));
    assert!(body.len() <= BODY, "only values of a few integers are kept in records");
    record[..body.len()].copy_from_slice(&body);
    let sum = xxh3_64_with_seed(&record[..BODY], place);
    record[BODY..].copy_from_slice(&sum.to_le_bytes());
    record
}

pub fn unpack<T: DeserializeOwned>(place: u64, record: &[u8]) -> Option<T> {
    let (body, sum) = record.split_at_checked(BODY)?;
    (xxh3_64_with_seed(body, place).to_le_bytes() == sum).then(|| decode(body).ok())?
}
