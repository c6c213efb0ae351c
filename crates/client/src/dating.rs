//! The times that a mount gives to its buffered writes.

use std::time::Duration;

use baton_host::{Host, Time};
use baton_wire::{
    fs::{Attr, Timestamp},
    shard::Answer,
    times::{Written, advance, later, other_changes},
};

/// How far a ctime may be ahead of the leader's clock. Beyond a second, that leader's next change
/// could set it back.
const AHEAD_MAX: Duration = Duration::from_millis(900);

/// Dates the writes under one write token.
pub(crate) struct Dater {
    last: Written,
    /// The leader's clock in its last answer, and when that came.
    heard: (Timestamp, Time),
}

impl Dater {
    /// `answer` has granted the token, and shown `attr`.
    pub(crate) fn new(host: &Host, answer: &Answer, attr: &Attr) -> Self {
        let last =
            Written { mtime: attr.mtime, other_changes: other_changes(attr), ..Written::default() };
        Self { last, heard: (answer.now, host.now()) }
    }

    pub(crate) fn hear(&mut self, host: &Host, answer: &Answer) {
        self.heard = (answer.now, host.now());
    }

    /// A change that was not buffered has left the file so.
    pub(crate) fn follow(&mut self, attr: &Attr) {
        self.last.mtime = attr.mtime;
    }

    /// Our clock gives the mtime. It gives the ctime only as far as it agrees with the leader's, which
    /// dates the file's other changes.
    pub(crate) fn date(&mut self, host: &Host) -> Written {
        let (now, leader) = (host.wall_clock(), later(self.heard.0, host.now() - self.heard.1));
        let ctime = now.clamp(leader, later(leader, AHEAD_MAX).max(leader));
        self.last.ctime = ctime.max(later(self.last.ctime, Duration::from_nanos(1)));
        self.last.mtime = advance(self.last.mtime, now);
        self.last
    }
}
