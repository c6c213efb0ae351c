//! Giving lifetimes to the names and attributes in a reply.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use baton_host::Time;
use baton_wire::fs::{Attr, Entry, Kind, Name, Timestamp};

use super::{Caches, WAKE_MARGIN, landing::Gifts, names::Lease, unrest::News};
use crate::kernel::request::{Node, Request, UNKNOWN_THREAD};

/// The lifetimes of one reply. Nothing may be awaited between making it and sending it, so that no
/// recall can come between the client's word and the record.
pub struct Lifetimes<'a> {
    caches: &'a Caches,
    thread: u32,
    gifts: RefCell<Gifts>,
    now: Time,
    date: Timestamp,
    /// The guard's deadline, once a lifetime has been counted from it.
    start: Cell<Option<Time>>,
}

impl Caches {
    /// The thread has finished with all earlier replies.
    pub fn heard_from(&self, request: &Request) {
        self.has_landed(request.pid);
        let is_own = !self.is_spare(request.node);
        self.with_inode(request.ino, |inode| {
            inode.is_built |= is_own;
            inode.heard_from(request.pid);
        });
    }

    /// The kernel is about to be told an access control list, or that there is none. It keeps that with
    /// no lifetime, unless the attributes are dropped while it is asking.
    pub fn told_acl(&self, request: &Request, has_token: bool) {
        if has_token && self.is_window_watched() && !self.is_spare(request.node) {
            self.with_inode(request.ino, |inode| inode.has_acl = true);
        } else {
            self.device.drop_attr(request.node);
        }
    }

    pub fn lifetimes(&self, request: &Request) -> Lifetimes<'_> {
        Lifetimes {
            caches: self,
            thread: request.pid,
            gifts: RefCell::default(),
            now: self.host.now(),
            date: self.host.wall_clock(),
            start: Cell::new(None),
        }
    }
}

impl Lifetimes<'_> {
    /// `trusted` is the end of the window, if the attributes are held under a token.
    pub fn of_attr(&self, node: Node, attr: &Attr, trusted: Option<Time>) -> Duration {
        // The kernel would purge the file for a new time. So it is made to discard the reply, which a
        // `stat` shows all the same.
        if self.caches.with_inode(attr.ino, |inode| inode.spares_pages()) == Some(true) {
            self.caches.device.drop_attr(node);
            return Duration::ZERO;
        }
        let Some(end) = self.if_followed(trusted) else { return Duration::ZERO };
        let is_barred = attr.kind == Kind::Dir && self.caches.is_barred(node);
        if is_barred || self.caches.is_spare(node) || self.caches.is_astray(node, attr) {
            return Duration::ZERO;
        }
        let recorded = self.caches.with_inode(attr.ino, |inode| {
            (inode.overcounts == 0).then(|| inode.attr_until = inode.attr_until.max(end))
        });
        let Some(()) = recorded.flatten() else { return Duration::ZERO };
        self.gifts.borrow_mut().inos.push(attr.ino);
        self.until(end)
    }

    pub fn of_name(
        &self,
        (dir, name): (Node, &Name),
        attr: Option<&Attr>,
        trusted: Option<Time>,
        is_made: bool,
    ) -> Duration {
        let entry = attr.map(|attr| Entry { ino: attr.ino, kind: attr.kind });
        let age = |attr: &Attr| self.date.secs.saturating_sub(attr.ctime.secs).max(0) as u64;
        let news = match attr {
            None => News::Absent,
            Some(_) if is_made => News::Made,
            Some(attr) => News::Found(Duration::from_secs(age(attr))),
        };
        let is_free = entry.is_none_or(|entry| self.caches.may_lease(entry.ino, (dir, name)));
        let mut names = self.caches.names.borrow_mut();
        // A name that is missed for the first time is most likely about to be created.
        let worthwhile = (entry.is_some() || names.was_sought(dir, name))
            && is_free
            && !names.is_at_risk(dir, news, self.now)
            && self.caches.features.drop_names
            && !self.caches.is_spare(dir)
            && !self.caches.retries.borrow().withholds((dir, name));
        let Some(until) = self.if_followed(trusted).filter(|_| worthwhile) else {
            entry.inspect(|entry| names.supersede((dir, name), *entry));
            return Duration::ZERO;
        };
        let absent_until = if entry.is_none() { until } else { Time::default() };
        let was_found = matches!(news, News::Found(_));
        names.record(
            dir,
            name,
            Lease { until, absent_until, entry, was_found, ..Lease::default() },
        );
        if let Some(file) = entry.filter(|entry| entry.kind != Kind::Dir) {
            self.caches.with_inode(file.ino, |inode| inode.aliases.lease((dir, name)));
        }
        self.gifts.borrow_mut().names.push(((dir, name.clone()), entry.is_none()));
        self.until(until)
    }

    /// Writes the reply. If it has become too late for its lifetimes, `without` is sent instead.
    pub fn send(self, unique: u64, body: &[u8], without: impl FnOnce() -> Vec<u8>) {
        let Caches { device, guard, in_hand, .. } = self.caches;
        if self.start.get().is_none() {
            device.reply(unique, body);
        } else if guard.reply(device, unique, body) {
            return in_hand.borrow_mut().give(self.thread, self.gifts.take(), self.now);
        } else {
            device.reply(unique, &without());
        }
        self.caches.await_landing(self.thread);
    }

    /// We could never tell when a caller outside our pid namespace had started a lifetime.
    fn if_followed(&self, trusted: Option<Time>) -> Option<Time> {
        trusted.filter(|_| self.thread != UNKNOWN_THREAD)
    }

    fn until(&self, end: Time) -> Duration {
        let mut gifts = self.gifts.borrow_mut();
        gifts.length = gifts.length.max(end - self.now);
        let start = self.start.get().unwrap_or_else(|| self.caches.guard.deadline(self.now));
        self.start.set(Some(start));
        end - WAKE_MARGIN - start
    }
}
