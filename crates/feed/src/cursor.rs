//! How far a reader has got, in a form that a user can keep.

use std::{fmt, str::FromStr};

use baton_wire::{ShardId, feed::Position, fs::Name};
use serde::{Deserialize, Serialize};

/// A position for each shard. One that it lacks is read from its start, since it must be newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// A hash of the path that was being read.
    path: u32,
    positions: Vec<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is no cursor, or only a part of one")]
pub struct NoCursor;

impl Cursor {
    /// The text of every cursor begins with this.
    pub const PREFIX: &str = "c-";

    pub fn of(&self, shard: ShardId) -> Position {
        self.positions.get(shard.0 as usize).copied().unwrap_or_default()
    }

    pub fn advance(&mut self, shard: ShardId, to: Position) {
        let at = shard.0 as usize;
        self.positions.resize(self.positions.len().max(at + 1), Position::default());
        self.positions[at] = to;
    }

    pub fn is_for(&self, path: &[Name]) -> bool {
        self.path == hash(&path)
    }

    pub(crate) fn with_path(self, path: &[Name]) -> Self {
        Self { path: hash(&path), ..self }
    }
}

fn hash(value: &impl Serialize) -> u32 {
    xxhash_rust::xxh3::xxh3_64(&baton_wire::encode(value)) as u32
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Without the checksum, a cursor that was cut short would repeat the last shards' events.
        write!(f, "{}{:08x}-{:x}", Self::PREFIX, hash(self), self.path)?;
        self.positions.iter().try_for_each(|position| write!(f, "-{:x}", position.0))
    }
}

impl FromStr for Cursor {
    type Err = NoCursor;

    fn from_str(text: &str) -> Result<Self, NoCursor> {
        let text = text.trim().trim_matches('"').to_ascii_lowercase();
        let parts = text.strip_prefix(Self::PREFIX).ok_or(NoCursor)?.split('-');
        let mut numbers = parts.map(|part| u64::from_str_radix(part, 16).map_err(|_| NoCursor));
        let checksum = numbers.next().ok_or(NoCursor)??;
        let path = numbers.next().ok_or(NoCursor)??.try_into().map_err(|_| NoCursor)?;
        let positions = numbers.map(|it| it.map(Position)).collect::<Result<_, _>>()?;
        let cursor = Self { path, positions };
        (checksum == hash(&cursor).into()).then_some(cursor).ok_or(NoCursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_taken_as_it_is_pasted_but_not_in_part() {
        let mut cursor = Cursor::default().with_path(&[]);
        cursor.advance(ShardId(2), Position(0xabc));
        cursor.advance(ShardId(0), Position(u64::MAX));
        let text = cursor.to_string();
        for pasted in [text.clone(), format!(" {text}\r\n"), format!("{:?}", text.to_uppercase())] {
            assert_eq!(pasted.parse(), Ok(cursor.clone()));
        }
        (0..text.len()).for_each(|len| assert_eq!(text[..len].parse::<Cursor>(), Err(NoCursor)));
        assert_eq!(cursor.of(ShardId(9)), Position(0));
    }
}
