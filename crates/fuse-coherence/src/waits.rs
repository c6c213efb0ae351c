//! What the mount is waiting for, so that the log, `baton status` and `baton explain` can tell of long waits.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use baton_host::{Host, Map, Time};
use baton_wire::{
    Ino,
    activity::{Cause, GetWaits, LONG_WAIT, Wait},
    recent::Details,
};

use crate::ring::{Ring, Span};

/// One cause can hold up thousands of calls.
const LOGGED_MAX: usize = 3;

#[derive(Clone)]
pub struct Waits {
    host: Host,
    table: Rc<RefCell<Table>>,
    pub ring: Ring,
}

#[derive(Default)]
struct Table {
    entries: Map<u64, (Cause, Option<Ino>, Time)>,
    issued: u64,
    logged_at: Time,
}

/// The wait lasts until this is dropped.
#[must_use]
pub struct Waiting {
    table: Rc<RefCell<Table>>,
    number: u64,
    _span: Option<Span>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.table.borrow_mut().entries.remove(&self.number);
    }
}

impl Waits {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), table: Rc::default(), ring: Ring::new(host) }
    }

    pub fn begin(&self, cause: Cause, ino: Option<Ino>) -> Waiting {
        self.begin_at(cause, ino, self.host.now())
    }

    pub fn begin_at(&self, cause: Cause, ino: Option<Ino>, now: Time) -> Waiting {
        let mut table = self.table.borrow_mut();
        table.issued += 1;
        let number = table.issued;
        table.entries.insert(number, (cause, ino, now));
        // The ring has the other two as the recall or the request that they are part of.
        let kind = match cause {
            Cause::Reader(_) => Some("await reader"),
            Cause::Changer(_) => Some("await changer"),
            Cause::Caller(_) => Some("await caller"),
            Cause::Kernel | Cause::Answer(_) => None,
        };
        let details = || Details { ino, thread: cause.culprit(), ..Details::default() };
        let _span = kind.map(|kind| self.ring.begin(kind, details(), now));
        Waiting { table: self.table.clone(), number, _span }
    }

    pub fn list(&self, GetWaits { ino }: GetWaits) -> Vec<Wait> {
        let concerns = |it: &Wait| it.ino.zip(ino).is_none_or(|(one, other)| one == other);
        let long = self.long_at(self.host.now()).into_iter();
        long.filter(concerns).take(GetWaits::LISTED_MAX).collect()
    }

    /// Logs those that have become long since the last call.
    pub(crate) fn log(&self) {
        let now = self.host.now();
        let gap = now - std::mem::replace(&mut self.table.borrow_mut().logged_at, now);
        let new = self.long_at(now).into_iter().filter(|it| it.lasted < LONG_WAIT + gap);
        for wait in new.take(LOGGED_MAX) {
            tracing::warn!(ino = wait.ino.map(tracing::field::display), "the mount {wait}");
        }
    }

    fn long_at(&self, now: Time) -> Vec<Wait> {
        let mut longest = BTreeMap::<_, Duration>::new();
        for &(cause, ino, since) in self.table.borrow().entries.values() {
            if now - since >= LONG_WAIT {
                let lasted = longest.entry((cause, ino)).or_default();
                *lasted = (now - since).max(*lasted);
            }
        }
        let mut waits = Vec::from_iter(longest.into_iter().map(|((cause, ino), lasted)| Wait {
            cause,
            ino,
            lasted,
        }));
        waits.sort_by_key(Wait::rank);
        waits
    }
}
