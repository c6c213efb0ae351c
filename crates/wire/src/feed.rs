//! The feed of changes, which `baton watch` and `baton audit` read.
//!
//! Each shard records an event in the entry that makes the change, so it has every change once, in the order of its
//! log. All events of a directory's names are on the directory's shard. A leader finds the paths as it is read,
//! and sends only what the reader has asked for and may see.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Ino, Level, NodeId, ShardId, call,
    fs::{Entry, Name, Timestamp},
    rights::User,
    shard::Refusal,
};

pub const LEVEL: Level = Level(9);
/// How long a leader holds a request that `waits` while nothing happens.
pub const WAIT: Duration = Duration::from_secs(2);
/// How long it takes to answer any request, at most.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// A place in one shard's feed: the index of a log entry, and a number among that entry's events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    const NUMBER_BITS: u32 = 2;

    pub fn new(index: u64, number: u64) -> Self {
        debug_assert!(number >> Self::NUMBER_BITS == 0, "an entry has too many events");
        Self(index << Self::NUMBER_BITS | number)
    }

    pub fn end_of(index: u64) -> Self {
        Self::new(index, (1 << Self::NUMBER_BITS) - 1)
    }

    pub fn index(self) -> u64 {
        self.0 >> Self::NUMBER_BITS
    }
}

/// It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Create,
    Link,
    Restore,
    Remove,
    /// Within one directory, from the other path.
    Rename,
    /// To the other path. The directory that gets the name has a `MoveIn`.
    MoveOut,
    /// From the other path.
    MoveIn,
    /// The name now means what the other path did. That has an event too.
    Exchange,
    /// Of one author's writes to a file that come close together, only the last may be kept.
    Write,
    Truncate,
    /// Mode, owner, group or access control list.
    Permissions,
    /// Times, or other extended attributes.
    Attributes,
}

/// It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub node: NodeId,
    pub uid: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// By the clock of the shard's leader.
    pub time: Timestamp,
    /// `None` for an operator's restore or repair.
    pub author: Option<Author>,
    pub action: Action,
    pub entry: Entry,
    /// The directory in which it happened.
    pub dir: Ino,
    /// From the root, as it was at the time.
    pub path: Vec<Name>,
    /// The file has lost the name that it was last given, but has another. `path` is that name's directory.
    pub is_nameless: bool,
    /// `None` also if the reader may not see it.
    pub other: Option<Vec<Name>>,
}

/// Why a reader may have missed changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    /// The events up to this time have made room for later ones.
    Dropped(Timestamp),
    /// The path of an event of this time is no longer known, or is too deep.
    Unplaced(Timestamp),
    /// The shard has been refounded, which may have undone changes.
    Recovered,
}

/// Which events a reader wants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    /// Those at or below this path, and the moves of what is above it.
    pub path: Vec<Name>,
    /// Only those whose names this user could find both then and now. `None` for an operator.
    pub user: Option<User>,
    pub not_before: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFeed {
    pub shard: ShardId,
    /// `None` only asks where the feed ends.
    pub after: Option<Position>,
    pub filter: Filter,
    /// The reader has caught up, so hold the request until there is something to tell.
    pub waits: bool,
}
call!(290, Shard, ReadFeed => Result<Result<Batch, BeyondEnd>, Refusal>);

/// The shard has never been at the position.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeyondEnd;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub gaps: Vec<Gap>,
    pub events: Vec<(Position, Event)>,
    /// What to go on after.
    pub through: Position,
    pub has_more: bool,
    /// The highest in the leader's map, so that a reader need not follow the map to find new ones.
    pub last_shard: ShardId,
}
