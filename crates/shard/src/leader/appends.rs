//! Leaving it to the last of several overlapping appends to give the other appenders the new end.
//!
//! A mount that only writes to a file uses its kernel's size for the position after an append, and that
//! is promised only to an append that overlaps no other. So a call that has been *overtaken* by a later append does
//! not wait for such mounts. That append's call is under way until it has settled with them, or has been overtaken in
//! its turn. Whatever begins meanwhile overlaps it, and whatever begins afterwards finds the true end.
//!
//! For the same reason an `fsync` leaves another mount's append to that mount.
//!
//! An overlap excuses only the appends that a mount has missed. After a truncation its end would be too high, and any
//! other change is promised to show once it has been synced. So those are waited for in any case.
//!
//! While appends take turns instead, each appender is lent the file's token for its turn. A loan that has to be
//! recalled holds up every appender for as long as its holder takes, so none follows for a while.

use std::{cell::RefCell, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{Ino, SessionId, fs::Kind, token::Token};

use super::Leader;
use crate::state::inode::Inode;

/// After a shorter pause than this, a loan would most likely have to be recalled.
const LEND_AFTER: Duration = Duration::from_millis(2);

/// Appends that have overlapped once will most likely do so again within this time.
const LEND_AFTER_RECALL: Duration = Duration::from_secs(2);

/// While appends have overlapped within this time, the next is likely to be on its way.
const OVERLAPS_LAST: Duration = Duration::from_millis(100);
/// It is waited for about as long as it takes to refresh the mounts that it would spare, and no longer than the limit.
const WAIT_FOR_EACH: Duration = Duration::from_micros(250);
const WAIT_MAX: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Appends {
    /// When an append to each file last began while another mount's was being logged or settled.
    overlapped_at: RefCell<Map<Ino, Time>>,
    /// The latest append to each file that is on its way through the log, by its session and number.
    under_way: RefCell<Map<Ino, (SessionId, u64)>>,
    /// Who has made the last append since the last tick, and the size that it left, for files that have none under way.
    authors: RefCell<Map<Ino, (SessionId, u64)>>,
}

impl Appends {
    /// Call it at each tick.
    pub fn tidy(&self, now: Time) {
        self.overlapped_at.borrow_mut().retain(|_, at| now - *at < OVERLAPS_LAST);
        self.authors.take();
    }
}

/// Counts as on its way until it is dropped.
pub struct Appending<'a> {
    appends: &'a Appends,
    ino: Ino,
    change: (SessionId, u64),
}

impl Appending<'_> {
    /// Call it if the append has been applied. Gives whether no other has been proposed since.
    pub fn landed(self, end: u64) -> bool {
        let is_last = self.appends.under_way.borrow().get(&self.ino) == Some(&self.change);
        if is_last {
            self.appends.authors.borrow_mut().insert(self.ino, (self.change.0, end));
        }
        is_last
    }
}

impl Drop for Appending<'_> {
    fn drop(&mut self) {
        let mut latest = self.appends.under_way.borrow_mut();
        if latest.get(&self.ino) == Some(&self.change) {
            latest.remove(&self.ino);
        }
    }
}

/// A point in a file's history.
#[derive(Clone, Copy)]
pub enum Point {
    Version(u64),
    /// An append that has left the file with this size.
    End(u64),
}

impl Leader {
    /// Call it as an append is proposed that has passed its rehearsal.
    pub(super) fn begin_append(&self, ino: Ino, change: (SessionId, u64)) -> Appending<'_> {
        let logged = self.appends.under_way.borrow_mut().insert(ino, change);
        let landed = self.appends.authors.borrow_mut().remove(&ino);
        let overtaken = logged.or(landed.filter(|_| self.is_being_settled(ino)));
        if overtaken.is_some_and(|(session, _)| session != change.0) {
            self.appends.overlapped_at.borrow_mut().insert(ino, self.host().now());
        }
        self.wake_settlements(ino);
        Appending { appends: &self.appends, ino, change }
    }

    /// How long the last append should wait to be overtaken, before it has so many mounts refreshed that only write.
    ///
    /// Otherwise each gap in a stream of appends would cost a message to every mount that has the file open. That
    /// slows the leader, which keeps the file open on more mounts, and makes more gaps.
    pub(super) fn wait_for_overtaking(&self, ino: Ino, writers: usize) -> Option<Duration> {
        let overlapped_at = *self.appends.overlapped_at.borrow().get(&ino)?;
        (self.host().now() - overlapped_at < OVERLAPS_LAST)
            .then(|| WAIT_MAX.min(WAIT_FOR_EACH * writers as u32))
    }

    /// Whether to grant the token of a log that has rivals. The leader's own mount has no round trips to save, and
    /// its token would keep the file from being [withheld](super::withholding).
    pub(super) fn may_lend(&self, inode: &Inode, session: SessionId) -> bool {
        let (ino, heat, now) = (inode.attr.ino, self.heat.borrow(), self.host().now());
        inode.attr.kind == Kind::File
            && session.node != self.host().node()
            && heat.has_rivals(ino, now)
            && !heat.has_changed_within(ino, LEND_AFTER, now)
            && !heat.was_recalled_within(ino, LEND_AFTER_RECALL, now)
            && self.tokens.borrow().holders_of(&Token::Inode(ino)).all(|it| it == session)
    }

    /// Whether the answer to an append may renew its sender's token, which the next would have to recall in any case.
    pub(super) fn may_renew_loan(&self, ino: Ino, session: SessionId) -> bool {
        session.node != self.host().node()
            && self.heat.borrow().has_rivals(ino, self.host().now())
            && self.tokens.borrow().holds(&Token::Inode(ino), session)
    }

    /// Whether an append has been proposed and not yet applied. Its task may hear of that later than others do.
    pub(super) fn is_being_appended_to(&self, ino: Ino) -> bool {
        let latest = self.appends.under_way.borrow().get(&ino).copied();
        latest.is_some_and(|(session, seq)| self.records().receipt(session, seq).is_none())
    }

    /// The version that mounts which only write must show before the asker's call that settles `version`, at this point, may return.
    pub(super) fn owed_to_writers(
        &self,
        (ino, asker): (Ino, SessionId),
        version: u64,
        point: Point,
    ) -> u64 {
        let last = self.appends.authors.borrow().get(&ino).copied();
        let is_anothers =
            |inode: &Inode| last.is_some_and(|(by, end)| by != asker && end == inode.attr.size);
        match self.records().inode(ino) {
            Some(inode) if is_anothers(&inode) || self.is_overtaken(ino, point) => {
                version.min(inode.rewritten)
            }
            _ => version,
        }
    }

    /// Whether an append comes after this point, which has been applied. A flush of several writes passes for one,
    /// but moves `rewritten` beyond the point, and so excuses nothing.
    fn is_overtaken(&self, ino: Ino, point: Point) -> bool {
        let has_landed = self.records().inode(ino).is_some_and(|inode| {
            inode.rewritten < inode.attr.content_version
                && match point {
                    Point::Version(version) => version < inode.attr.content_version,
                    Point::End(end) => end != inode.attr.size,
                }
        });
        has_landed || self.is_being_appended_to(ino)
    }
}
