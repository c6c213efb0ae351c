//! Format levels: which layout some bytes are in.
//!
//! Postcard has no field numbers, so a reader must know the layout. Every frame, log entry and stored
//! record therefore begins with a *mark* that names its level, and a field that a level added is
//! declared with [`Since`]. One type then reads and writes every level that this release knows.
//!
//! Level 5 had no mark. But each of its values begins with a varint, and a mark is a varint with a
//! needless second byte, which postcard never writes. So the two cannot be confused.

use std::{cell::Cell, fmt};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

use crate::{DecodeError, decode};

/// Set in a varint's byte if another follows.
const CONTINUES: u8 = 0x80;

thread_local! {
    /// serde gives a field no context of its own, so this tells [`Since`] the level. Bytes that name
    /// none keep one layout in every release.
    static AMBIENT: Cell<Level> = const { Cell::new(Level::FIRST) };
    static RELEASE: Cell<Level> = const { Cell::new(Level::NEWEST) };
}

/// A version of all messages and stored formats together. It is below 128.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Level {
    /// That of release 0.1.0. It is found on disks, and never spoken.
    pub const UNMARKED: Self = Self(5);
    /// The first that was written down. A cluster or a node that has named none is at this one, and
    /// a role speaks it until it knows better.
    pub const FIRST: Self = Self(6);
    /// No mount or shard replica runs below this one, so their code may take it for granted. The
    /// council runs at any, and raises the cluster to this one once no older release is in touch.
    pub const SERVED: Self = Self(8);
    /// This release reads the levels from here...
    pub const OLDEST: Self = Self::UNMARKED;
    /// ...to here. It writes the cluster's.
    pub const NEWEST: Self = Self(10);

    /// [`Self::NEWEST`] of the release that is running on this thread.
    pub fn of_release() -> Self {
        RELEASE.get()
    }

    /// For a platform that runs several nodes on one thread, each with a release of its own.
    pub fn set_release(self) {
        RELEASE.set(self);
    }

    /// The level at which this release writes in a cluster that is at this one.
    pub fn written(self) -> Self {
        self.min(Self::of_release())
    }

    /// The level with this number, if this release reads it.
    pub fn known(number: u32) -> Result<Self, OtherFormat> {
        let level = u8::try_from(number).map(Self).ok();
        level
            .filter(|it| (Self::OLDEST..=Self::of_release()).contains(it))
            .ok_or(OtherFormat(number))
    }

    /// The mark, and then the value.
    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        self.encode_onto(Vec::with_capacity(128), value)
    }

    pub fn encode_onto<T: Serialize + ?Sized>(self, mut bytes: Vec<u8>, value: &T) -> Vec<u8> {
        if self > Self::UNMARKED {
            bytes.extend([CONTINUES | self.0, 0]);
        }
        self.scope(|| crate::codec::encode_onto(bytes, value))
    }

    /// Undoes [`Self::encode`], at whichever level that was.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
        let (level, value) = Self::split(bytes)?;
        level.scope(|| decode(value))
    }

    /// The level of these bytes, and what follows their mark.
    pub fn split(bytes: &[u8]) -> Result<(Self, &[u8]), OtherFormat> {
        let (level, value) = Self::split_any(bytes);
        Ok((Self::known(level.0.into())?, value))
    }

    /// The same, even for a level that this release does not read.
    pub fn split_any(bytes: &[u8]) -> (Self, &[u8]) {
        match bytes {
            [mark @ CONTINUES..=u8::MAX, 0, value @ ..] => (Self(mark - CONTINUES), value),
            _ => (Self::UNMARKED, bytes),
        }
    }

    /// Runs serde at this level, for bytes whose level is known without a mark.
    pub fn scope<R>(self, work: impl FnOnce() -> R) -> R {
        struct Restore(Level);
        impl Drop for Restore {
            fn drop(&mut self) {
                AMBIENT.set(self.0);
            }
        }
        let _restore = Restore(AMBIENT.replace(self));
        work()
    }
}

/// Sound bytes that another release wrote. They are not damaged, and must be left as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "format {0}, and this release reads only {oldest} to {newest}; {remedy}",
    oldest = Level::OLDEST,
    newest = Level::of_release(),
    remedy = self.remedy()
)]
pub struct OtherFormat(pub u32);

impl OtherFormat {
    fn remedy(self) -> &'static str {
        match self.0 < Level::OLDEST.0.into() {
            true => "CHANGELOG.md says how to bring it up to date",
            false => "install the release that wrote it",
        }
    }
}

/// A cluster whose level is below [`Level::SERVED`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the cluster is at format level {0}, and this release serves files only from level {served}. \
     That is reached once every storage node has been stopped and started with this release, and \
     no older workstation is mounted; or by `baton upgrade finish` under release 0.3.1",
    served = Level::SERVED
)]
pub struct Unserved(pub Level);

/// Declares a field that level `N` added: `#[serde(with = "Since::<6>")]`.
///
/// At a lower level it takes no bytes, and reads as its default. So it must have its default then.
pub struct Since<const N: u8>;

impl<const N: u8> Since<N> {
    /// For a type that is laid out by hand: whether what is being written or read has that level's layout.
    pub(crate) fn applies() -> bool {
        AMBIENT.get() >= Level(N)
    }

    pub fn serialize<T, S>(field: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if AMBIENT.get() >= Level(N) {
            return field.serialize(serializer);
        }
        debug_assert!(*field == T::default(), "a field of level {N} is in use below that level");
        serializer.serialize_unit()
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if AMBIENT.get() >= Level(N) { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        old: u64,
        #[serde(with = "Since::<6>")]
        new: u32,
        last: bool,
    }

    #[test]
    fn a_later_field_takes_no_bytes_below_its_level() {
        let value = Grown { old: 300, new: 0, last: true };
        let (before, after) = (Level(5).encode(&value), Level(6).encode(&value));
        assert_eq!(before, encode(&(300_u64, true)));
        assert_eq!(after, [0x86, 0, 0xac, 0x02, 0, 1]);
        assert_eq!(Level::decode::<Grown>(&before).unwrap(), value);
        assert_eq!(Level::decode::<Grown>(&after).unwrap(), value);
    }

    #[test]
    fn no_number_of_level_5_begins_like_a_mark() {
        let large = (0..64).flat_map(|shift| [1 << shift, 0x86 << shift, u64::MAX >> shift]);
        for number in (0..1 << 16).chain(large) {
            let bytes = encode(&(number, 0_u8));
            assert_eq!(Level::split(&bytes), Ok((Level::UNMARKED, &bytes[..])));
        }
    }

    #[test]
    fn an_unknown_level_is_named_and_is_not_garbage() {
        let error = Level::decode::<u8>(&Level(11).encode(&1_u8)).unwrap_err();
        assert!(matches!(error, DecodeError::OtherFormat(OtherFormat(11))));
        assert!(error.to_string().contains("in format 11, and this release reads only 5 to 10"));
    }
}
