//! A mount's last requests, recalls and waits, for `baton explain --recent`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Errno, Ino, Level, call};

/// Only an operator's command, or an onlooker, is told of anything.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetRecent {
    /// Only what concerns this inode.
    pub ino: Option<Ino>,
    /// Only this user's requests. With an inode, its recalls and waits too.
    pub uid: Option<u32>,
    /// The newest are kept.
    pub most: u32,
}
call!(714, Mount, GetRecent => Recent);

impl GetRecent {
    pub const LEVEL: Level = Level(9);
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// The oldest first.
    pub events: Vec<Event>,
    /// How many requests of each kind programs have made of this daemon.
    pub totals: Vec<(String, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Since 1970, by the mount's clock.
    pub began: Duration,
    /// `None` while it goes on.
    pub lasted: Option<Duration>,
    /// A kind of request, in capitals as FUSE names it, or else of recall or wait.
    pub kind: String,
    pub details: Details,
}

/// It has no names and no data, so it shows nothing of a file's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// For a request that has a name, the directory.
    pub ino: Option<Ino>,
    /// The thread that has asked, or that is waited for.
    pub thread: Option<u32>,
    pub origin: Origin,
    /// The offset and length of a read or write.
    pub bytes: Option<(u64, u32)>,
    pub error: Option<Errno>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A recall, a wait, or a request that the daemon has made the kernel send.
    #[default]
    Daemon,
    /// A request of a program that runs as this user.
    User(u32),
}
