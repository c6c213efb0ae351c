//! Giving lifetimes to the names and attributes in a reply.

use std::{cell::Cell, time::Duration};

use baton_host::Time;
use baton_wire::fs::{Attr, Entry, Kind, Name};

use super::{Caches, WAKE_MARGIN, names::Lease};
use crate::kernel::request::Node;

/// The lifetimes of one reply. Nothing may be awaited between making it and sending it, so that no
/// recall can come between the client's word and the record.
pub struct Lifetimes<'a> {
    caches: &'a Caches,
    now: Time,
    /// The guard's deadline, once a lifetime has been counted from it.
    start: Cell<Option<Time>>,
}

impl Caches {
    pub fn lifetimes(&self) -> Lifetimes<'_> {
        Lifetimes { caches: self, now: self.host.now(), start: Cell::new(None) }
    }
}

impl Lifetimes<'_> {
    /// `trusted` is the end of the window, if the attributes are held under a token.
    pub fn of_attr(&self, node: Node, attr: &Attr, trusted: Option<Time>) -> Duration {
        let Some(end) = trusted else { return Duration::ZERO };
        let is_barred = attr.kind == Kind::Dir && self.caches.names.borrow().is_barred(node);
        if is_barred || self.caches.is_spare(node) {
            return Duration::ZERO;
        }
        let known = self.caches.with_inode(attr.ino, |inode| inode.attr_until = end);
        known.map_or(Duration::ZERO, |()| self.until(end))
    }

    pub fn of_name(
        &self,
        (dir, name): (Node, &Name),
        entry: Option<Entry>,
        trusted: Option<Time>,
    ) -> Duration {
        let mut names = self.caches.names.borrow_mut();
        // A name that is missed for the first time is most likely about to be created.
        let worthwhile = (entry.is_some() || names.was_sought(dir, name))
            && !names.is_hot(dir, self.now)
            && !self.caches.is_spare(dir);
        let Some(until) = trusted.filter(|_| worthwhile) else { return Duration::ZERO };
        let absent_until = if entry.is_none() { until } else { Time::default() };
        names.record(
            dir,
            name,
            Lease { until, absent_until, entry, told_at: self.now, ..Lease::default() },
        );
        self.until(until)
    }

    /// Writes the reply. If it has become too late for its lifetimes, `without` is sent instead.
    pub fn send(self, unique: u64, body: &[u8], without: impl FnOnce() -> Vec<u8>) {
        let Caches { device, guard, .. } = self.caches;
        if self.start.get().is_none() {
            device.reply(unique, body);
        } else if !guard.reply(device, unique, body) {
            device.reply(unique, &without());
        }
    }

    fn until(&self, end: Time) -> Duration {
        let start = self.start.get().unwrap_or_else(|| self.caches.guard.deadline(self.now));
        self.start.set(Some(start));
        end - WAKE_MARGIN - start
    }
}
