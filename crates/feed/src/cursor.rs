//! How far a reader has got, in a form that a user can keep.

use std::{fmt, str::FromStr};

use baton_wire::{
    ShardId,
    feed::Position,
    fs::{Name, Timestamp},
};
use serde::{Deserialize, Serialize};

/// In the text, this comes between the positions and the time.
const TIME: &str = "-t";

/// A position for each shard. One that it lacks is read from its start, since it must be newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// A hash of the path that was being read.
    path: u32,
    positions: Vec<Position>,
    /// The time at which the reading began, since some shards' positions may be before it. Only the text has this: a
    /// node is told it with the filter.
    #[serde(skip)]
    pub not_before: Option<Timestamp>,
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

    fn checksum(&self) -> u32 {
        hash(self) ^ self.not_before.as_ref().map_or(0, hash)
    }
}

fn hash(value: &impl Serialize) -> u32 {
    xxhash_rust::xxh3::xxh3_64(&baton_wire::encode(value)) as u32
}

fn parse_time(text: &str) -> Option<Timestamp> {
    let (secs, nanos) = text.split_once('-')?;
    let secs = u64::from_str_radix(secs, 16).ok()?.cast_signed();
    Some(Timestamp { secs, nanos: u32::from_str_radix(nanos, 16).ok()? })
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Without the checksum, a cursor that was cut short would repeat the last shards' events.
        write!(f, "{}{:08x}-{:x}", Self::PREFIX, self.checksum(), self.path)?;
        self.positions.iter().try_for_each(|position| write!(f, "-{:x}", position.0))?;
        self.not_before.map_or(Ok(()), |it| write!(f, "{TIME}{:x}-{:x}", it.secs, it.nanos))
    }
}

impl FromStr for Cursor {
    type Err = NoCursor;

    fn from_str(text: &str) -> Result<Self, NoCursor> {
        let text = text.trim().trim_matches('"').to_ascii_lowercase();
        let text = text.strip_prefix(Self::PREFIX).ok_or(NoCursor)?;
        let (parts, not_before) = match text.split_once(TIME) {
            Some((parts, time)) => (parts.split('-'), Some(parse_time(time).ok_or(NoCursor)?)),
            None => (text.split('-'), None),
        };
        let mut numbers = parts.map(|part| u64::from_str_radix(part, 16).map_err(|_| NoCursor));
        let checksum = numbers.next().ok_or(NoCursor)??;
        let path = numbers.next().ok_or(NoCursor)??.try_into().map_err(|_| NoCursor)?;
        let positions = numbers.map(|it| it.map(Position)).collect::<Result<_, _>>()?;
        let cursor = Self { path, positions, not_before };
        (checksum == cursor.checksum().into()).then_some(cursor).ok_or(NoCursor)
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

    #[test]
    fn a_cursor_keeps_the_time_at_which_its_reading_began() {
        for secs in [1_799_435_105, -1] {
            let not_before = Some(Timestamp { secs, nanos: 0x123 });
            let cursor = Cursor { not_before, ..Cursor::default() };
            let text = cursor.to_string();
            assert_eq!(text.parse(), Ok(cursor));
            (0..text.len())
                .for_each(|len| assert_eq!(text[..len].parse::<Cursor>(), Err(NoCursor)));
        }
    }
}
