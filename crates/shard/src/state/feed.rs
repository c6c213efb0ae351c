//! How the [feed](baton_wire::feed) is stored, and kept within its bound.
//!
//! Events are packed into pages, so a checkpoint writes one row for a dozen or more. An event names only its
//! directory. To give it the path that it had, the feed also keeps where each directory was before it moved. Those
//! rows are listed in the pages, and go with them. Other shards may have older events, so a directory that still
//! exists keeps one row that says up to when its settings are lost.

use baton_wire::{
    Ino, Level,
    audit::Permissions,
    feed::{Action, Position},
    fs::{Attr, Name, Timestamp},
    premise::access_list,
    times::NANOS_PER_SECOND,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    events::{Event, Note},
    inode::Inode,
    records::{Born, Key, Records, Space},
};

/// Each event copies the open page, so it is small. Four of them fill one of the state file's.
const PAGE_BYTES: usize = 960;
/// The most that a head has before its page.
const FRONT_MAX: usize = 40;
/// An item begins with its position, its time and the length of the rest.
const HEADER: usize = 8 + 8 + 2;
/// A write takes the place of a like one that is no further from it. A busy writer saves every second.
const MERGE_WITHIN: u64 = 2 * NANOS_PER_SECOND as u64;

/// The wall clock, in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nanos(pub u64);

#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    /// Of all pages, and of the rows that they list.
    pub bytes: u64,
    /// The last item that has been dropped.
    pub dropped: Option<(Position, Nanos)>,
    /// The page that is being filled.
    open: Bytes,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Event(Event),
    /// The key of a row that goes with the page.
    Row(Bytes),
}

#[derive(Clone, Copy)]
struct Item<'a> {
    position: Position,
    time: Nanos,
    body: &'a [u8],
}

/// Where a directory is, and who may look into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    pub place: Option<(Ino, u64)>,
    pub permissions: Permissions,
}

/// A directory's setting from one time until just before another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub from: Nanos,
    pub until: Nanos,
    pub then: Setting,
    /// Its last setting, if that is another.
    pub now: Option<Setting>,
}

/// Some events in order, and whether others follow.
pub struct Stretch {
    pub events: Vec<(Position, Nanos, Event)>,
    pub goes_on_after: Option<Position>,
    /// The last that was passed over as too old.
    pub too_old: Option<Position>,
}

impl Setting {
    /// No directory is in itself.
    fn lost(ino: Ino) -> Self {
        let permissions = Permissions { uid: 0, gid: 0, mode: 0, acl: None };
        Self { place: Some((ino, 0)), permissions }
    }

    /// Whether it only stands for settings of this directory that have been dropped.
    pub fn is_lost(&self, ino: Ino) -> bool {
        self.place.is_some_and(|(parent, _)| parent == ino)
    }
}

impl Placement {
    pub fn latest(&self) -> &Setting {
        self.now.as_ref().unwrap_or(&self.then)
    }
}

impl From<Timestamp> for Nanos {
    fn from(Timestamp { secs, nanos }: Timestamp) -> Self {
        let whole = u64::try_from(secs).unwrap_or(0).saturating_mul(NANOS_PER_SECOND.into());
        Self(whole.saturating_add(nanos.into()).min(u64::MAX - 1))
    }
}

impl From<Nanos> for Timestamp {
    fn from(Nanos(nanos): Nanos) -> Self {
        let second = u64::from(NANOS_PER_SECOND);
        Self { secs: (nanos / second) as i64, nanos: (nanos % second) as u32 }
    }
}

fn items(mut page: &[u8]) -> impl Iterator<Item = Item<'_>> + Clone {
    std::iter::from_fn(move || {
        let (position, rest) = page.split_first_chunk()?;
        let (time, rest) = rest.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let body;
        (body, page) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        let [position, time] = [position, time].map(|it| u64::from_le_bytes(*it));
        Some(Item { position: Position(position), time: Nanos(time), body })
    })
}

fn page_key(last: Position) -> Key {
    Space::FeedPage.key().and(last.0)
}

/// Call it before the entry's other effects are written.
pub fn write(records: Records, index: u64, now: Timestamp, notes: Vec<Note>) {
    let (Head { mut bytes, dropped, open }, time) = (records.feed_head(), Nanos::from(now));
    let (level, mut added, mut events) = (records.table.level(), Vec::with_capacity(256), 0);
    let mut kept = [&open[..], &[]];
    for note in notes {
        let mut keep = |key: Key, row: Vec<u8>| {
            bytes += (key.as_slice().len() + row.len()) as u64;
            records.store(key, row);
            Body::Row(Bytes::copy_from_slice(key.as_slice()))
        };
        let body = match note {
            Note::Event(event) => {
                events += 1;
                Body::Event(event)
            }
            Note::FormerPlace(ino) => {
                let Some(inode) = records.inode(ino) else { continue };
                let key = Space::FormerPlace.of(ino).and(time.0).and(index);
                keep(key, records.encode(&records.setting(&inode)))
            }
            Note::FormerName(dir, name, ino) => {
                let key = Space::FormerName.of(dir).and(name.cookie()).and(ino.0);
                keep(key.and(time.0).and(index), records.encode(&name))
            }
        };
        let start = added.len() + HEADER;
        added.extend(Position::new(index, events).0.to_le_bytes());
        added.extend(time.0.to_le_bytes());
        added.resize(start, 0);
        added = level.encode_onto(added, &body);
        let len = (added.len() - start) as u16;
        added[start - 2..start].copy_from_slice(&len.to_le_bytes());
        if matches!(body, Body::Event(Event { action: Action::Write, .. })) {
            let is_near =
                |it: Item| level < Level(10) || it.time.0.abs_diff(time.0) <= MERGE_WITHIN;
            kept = without(&open, |it| it.body == &added[start..] && is_near(it));
        }
    }
    let mut len = kept[0].len() + kept[1].len() + added.len();
    bytes = (bytes + len as u64).saturating_sub(open.len() as u64);
    // A reader asks for what follows a position, so an entry's items stay in one page.
    if len > PAGE_BYTES
        && let Some(last) = kept.into_iter().flat_map(items).last()
    {
        records.put(page_key(last.position), &Bytes::from(kept.concat()));
        (kept, len) = (Default::default(), added.len());
    }
    // This is a `Head`, whose page follows its length. Copying that was most of the feed's cost.
    let front = Born { birth: 0, record: (bytes, dropped, len) };
    let mut row = level.encode_onto(Vec::with_capacity(FRONT_MAX + len), &front);
    [kept[0], kept[1], &added].into_iter().for_each(|part| row.extend_from_slice(part));
    records.store(Space::FeedHead.key(), row);
}

/// What is before and after the item that a write replaces. So a stream of writes does not push all else out of the feed,
/// and whoever has read the earlier one is told of the later one too.
fn without(page: &[u8], is_replaced: impl Fn(Item) -> bool) -> [&[u8]; 2] {
    let mut start = 0;
    for item in items(page) {
        let end = start + HEADER + item.body.len();
        if is_replaced(item) {
            return [&page[..start], &page[end..]];
        }
        start = end;
    }
    [page, &[]]
}

/// Call it at each snapshot. No write then replaces one from before it, so the feed shows which snapshots have a write.
pub fn close_page(records: Records) {
    let head = records.feed_head();
    if let Some(last) = items(&head.open).last() {
        records.put(page_key(last.position), &head.open);
        records.put(Space::FeedHead.key(), &Head { open: Bytes::new(), ..head });
    }
}

/// Drops up to `pages` of the oldest, until no more than `bytes` are left.
pub fn trim(records: Records, bytes: u64, pages: usize) {
    let mut head = records.feed_head();
    for (key, page) in records.pages_after(head.dropped.unwrap_or_default().0, pages) {
        if head.bytes <= bytes {
            break;
        }
        let mut freed = page.len();
        for item in items(&page) {
            if let Some(Body::Row(key)) = records.body_of(item) {
                freed += key.len() + records.table.get(&key).map_or(0, |row| row.len());
                if key.starts_with(Space::FormerPlace.key().as_slice()) {
                    drop_former_place(records, Key::stored(&key));
                } else {
                    records.delete(Key::stored(&key));
                }
            }
            head.dropped = Some((item.position, item.time));
        }
        head.bytes = head.bytes.saturating_sub(freed as u64);
        records.delete(key);
    }
    records.put(Space::FeedHead.key(), &head);
}

/// With no row in its place, the next setting would seem to have held from the start.
fn drop_former_place(records: Records, key: Key) {
    let ino = Ino(key.number(0));
    let (all, mut is_on_record) = (Space::FormerPlace.of(ino), records.linked_inode(ino).is_some());
    // These are an earlier mark, the row itself and the next.
    for (other, setting) in records.scan::<Setting>(all, all.end(), 3) {
        if setting.is_lost(ino) {
            records.delete(other);
        } else {
            is_on_record |= other.as_slice() != key.as_slice();
        }
    }
    if is_on_record {
        records.store(key, records.encode(&Setting::lost(ino)));
    } else {
        records.delete(key);
    }
}

impl Records<'_> {
    pub fn feed_head(self) -> Head {
        self.get(Space::FeedHead.key()).unwrap_or_default()
    }

    /// Whether trimming to this size would drop anything.
    pub fn feed_exceeds(self, bytes: u64) -> bool {
        let head = self.feed_head();
        head.bytes > bytes && !self.pages_after(head.dropped.unwrap_or_default().0, 1).is_empty()
    }

    /// The events of up to this many pages.
    pub fn events_after(self, after: Position, not_before: Nanos, pages: usize) -> Stretch {
        let full = self.pages_after(after, pages);
        let goes_on_after = full.get(pages - 1).map(|(key, _)| Position(key.number(0)));
        let open = goes_on_after.is_none().then(|| self.feed_head().open);
        let all = full.iter().map(|(_, page)| page).chain(&open).flat_map(|page| items(page));
        let unread = all.filter(|item| item.position > after);
        let too_old = unread.clone().filter(|it| it.time < not_before).map(|it| it.position).max();
        let wanted = unread.filter(|item| item.time >= not_before);
        let events = wanted.filter_map(|item| match self.body_of(item)? {
            Body::Event(event) => Some((item.position, item.time, event)),
            Body::Row(_) => None,
        });
        Stretch { events: events.collect(), goes_on_after, too_old }
    }

    /// `None` if the directory is gone, and no longer on record.
    pub fn placement(self, ino: Ino, at: Nanos) -> Option<Placement> {
        let (all, end) = (Space::FormerPlace.of(ino), |key: Key| Nanos(key.number(1)));
        let latest = match self.linked_inode(ino) {
            Some(inode) => self.setting(&inode),
            None => self.last(all, all.end())?.1,
        };
        let split = all.and(at.0).end();
        let from = self.last::<Setting>(all, split).map(|(key, _)| end(key)).unwrap_or_default();
        Some(match self.scan(split, all.end(), 1).pop() {
            Some((key, then)) => Placement { from, until: end(key), then, now: Some(latest) },
            None => Placement { from, until: Nanos(u64::MAX), then: latest, now: None },
        })
    }

    /// The name with this cookie, if it means the inode or is on record as having done so.
    pub fn name_of(self, ino: Ino, (dir, cookie): (Ino, u64)) -> Option<Name> {
        let present = self.slot_at(dir, cookie).filter(|(_, entry)| entry.ino == ino);
        present.map(|(name, _)| name).or_else(|| {
            let all = Space::FormerName.of(dir).and(cookie).and(ino.0);
            Some(self.scan(all, all.end(), 1).pop()?.1)
        })
    }

    pub fn permissions(self, inode: &Inode) -> Permissions {
        let Attr { uid, gid, mode, .. } = inode.attr;
        Permissions { uid, gid, mode, acl: access_list(&self.xattrs(inode)).cloned() }
    }

    fn linked_inode(self, ino: Ino) -> Option<Inode> {
        self.inode(ino).filter(|inode| inode.attr.nlink > 0)
    }

    fn setting(self, inode: &Inode) -> Setting {
        Setting { place: inode.place, permissions: self.permissions(inode) }
    }

    fn pages_after(self, after: Position, limit: usize) -> Vec<(Key, Bytes)> {
        self.scan(page_key(after).next(), Space::FeedPage.key().end(), limit)
    }

    fn body_of(self, item: Item) -> Option<Body> {
        Level::decode(item.body).map_err(|error| self.table.reject("an event", error)).ok()
    }
}
