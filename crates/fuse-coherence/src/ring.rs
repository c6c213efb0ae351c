//! A ring of the mount's last requests, recalls and waits, so that one failure is enough for a diagnosis.
//!
//! Every request passes through it, so recording allocates nothing and formats nothing.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Host, Time};
use baton_wire::recent::{Details, Event, GetRecent, Origin, Recent};

const CAPACITY: usize = 4096;
/// There are fewer kinds of request than this.
const KINDS: usize = 40;

#[derive(Clone)]
pub struct Ring(Rc<(Host, RefCell<Records>)>);

struct Records {
    /// A record's place follows from its number.
    slots: Vec<Record>,
    issued: u64,
    totals: Vec<(&'static str, u64)>,
}

#[derive(Clone, Copy)]
struct Record {
    kind: &'static str,
    details: Details,
    began: Time,
    ended: Option<Time>,
}

/// What it stands for goes on until it is ended or dropped.
#[must_use]
pub struct Span {
    ring: Ring,
    number: u64,
    record: Record,
}

impl Ring {
    pub(crate) fn new(host: &Host) -> Self {
        Self(Rc::new((host.clone(), RefCell::new(Records::new()))))
    }

    pub fn begin(&self, kind: &'static str, details: Details, now: Time) -> Span {
        let record = Record { kind, details, began: now, ended: None };
        Span { ring: self.clone(), number: self.0.1.borrow_mut().begin(record), record }
    }

    pub fn list(&self, ask: GetRecent) -> Recent {
        let (host, records) = &*self.0;
        let wall = host.wall_clock();
        let wall = Duration::new(wall.secs.try_into().unwrap_or(0), wall.nanos);
        records.borrow().list(ask, host.now(), wall)
    }
}

impl Span {
    pub fn end(mut self, error: Option<baton_wire::Errno>, now: Time) {
        (self.record.details.error, self.record.ended) = (error, Some(now));
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        let (host, records) = &*self.ring.0;
        self.record.ended.get_or_insert_with(|| host.now());
        records.borrow_mut().end(self.number, self.record);
    }
}

impl Records {
    fn new() -> Self {
        Self { slots: Vec::with_capacity(CAPACITY), issued: 0, totals: Vec::with_capacity(KINDS) }
    }

    fn begin(&mut self, record: Record) -> u64 {
        if record.details.origin != Origin::Daemon {
            match self.totals.iter_mut().find(|(kind, _)| *kind == record.kind) {
                Some((_, total)) => *total += 1,
                None => self.totals.push((record.kind, 1)),
            }
        }
        self.push(record)
    }

    /// What has outlasted its slot is the most worth knowing of, so it gets another.
    fn end(&mut self, number: u64, record: Record) {
        if self.issued - number <= CAPACITY as u64 {
            self.slots[number as usize % CAPACITY] = record;
        } else {
            self.push(record);
        }
    }

    fn push(&mut self, record: Record) -> u64 {
        match self.slots.get_mut(self.issued as usize % CAPACITY) {
            Some(slot) => *slot = record,
            None => self.slots.push(record),
        }
        self.issued += 1;
        self.issued - 1
    }

    fn list(&self, GetRecent { ino, uid, most }: GetRecent, now: Time, wall: Duration) -> Recent {
        let is_wanted = |Record { details, .. }: &&Record| {
            let may_see = |uid| match details.origin {
                Origin::User(caller) => caller == uid,
                Origin::Daemon => ino.is_some(),
            };
            (ino.is_none() || details.ino == ino) && uid.is_none_or(may_see)
        };
        let event = |&Record { kind, details, began, ended }| Event {
            began: wall.saturating_sub(now - began),
            lasted: ended.map(|ended| ended - began),
            kind: kind.into(),
            details,
        };
        let (newer, older) = self.slots.split_at(self.issued as usize % CAPACITY);
        let newest_first = older.iter().chain(newer).rev().filter(is_wanted);
        let mut events = Vec::from_iter(newest_first.take(most as usize).map(event));
        events.reverse();
        events.sort_by_key(|event| event.began);
        let totals = self.totals.iter().map(|&(kind, total)| (kind.into(), total)).collect();
        Recent { events, totals }
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::Ino;

    use super::*;

    const ALL: GetRecent = GetRecent { ino: None, uid: None, most: u32::MAX };

    fn record(kind: &'static str, ino: u64, origin: Origin) -> Record {
        let details = Details { ino: Some(Ino(ino)), origin, ..Details::default() };
        Record { kind, details, began: Time(ino), ended: None }
    }

    fn list(records: &Records, ask: GetRecent) -> Recent {
        records.list(ask, Time(1 << 20), Duration::from_secs(1))
    }

    #[test]
    fn it_keeps_the_newest_and_what_has_outlasted_them_in_the_room_that_it_began_with() {
        let (mut records, slow) = (Records::new(), record("FSYNC", 0, Origin::User(7)));
        let (number, room) = (records.begin(slow), records.slots.capacity());
        for ino in 1..=CAPACITY as u64 {
            records.begin(record("READ", ino, Origin::User(7)));
        }
        records.end(number, Record { ended: Some(Time(9000)), ..slow });
        let Recent { events, totals } = list(&records, ALL);
        let inos = events.iter().map(|event| event.details.ino.unwrap().0);
        assert!(inos.eq([0].into_iter().chain(2..=CAPACITY as u64)));
        assert_eq!([events[0].lasted, events[1].lasted], [Some(Duration::from_micros(9)), None]);
        assert_eq!(totals, [("FSYNC".into(), 1), ("READ".into(), CAPACITY as u64)]);
        assert_eq!(records.slots.capacity(), room);
    }

    #[test]
    fn a_user_sees_their_own_requests_and_the_recalls_of_a_file_that_they_name() {
        let mut records = Records::new();
        records.begin(record("OPEN", 1, Origin::User(7)));
        records.begin(record("WRITE", 1, Origin::User(8)));
        records.begin(record("recall", 1, Origin::Daemon));
        records.begin(record("READ", 2, Origin::User(7)));
        let kinds = |ask| Vec::from_iter(list(&records, ask).events.into_iter().map(|it| it.kind));
        assert_eq!(kinds(GetRecent { uid: Some(7), ..ALL }), ["OPEN", "READ"]);
        assert_eq!(kinds(GetRecent { uid: Some(7), ino: Some(Ino(1)), ..ALL }), ["OPEN", "recall"]);
        assert_eq!(kinds(GetRecent { most: 2, ..ALL }), ["recall", "READ"]);
    }
}
