//! Shows an operator's tools, and stores that are in doubt, what the shard holds.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use baton_wire::{
    ChunkId, Ino,
    audit::{Busy, Explain, Explanation, GetBusy, Locate, Located, Record, Scan, Scanned},
    fs::{Data, Entry, Name},
    shard::{ListNamed, Named, Refusal},
    token::{Token, WriteToken},
};
use bytes::Bytes;
use serde::de::DeserializeOwned;

use super::Leader;
use crate::state::{
    Command,
    inode::{Inode, Writer},
    intents::Intent,
    locks::Waiter,
    reclaim::REAP_MAX,
    records::{Key, Space},
};

/// The most stored records that one page is made from.
const PAGE_RECORDS: usize = 1024;

impl Leader {
    /// Goes through the inodes, then the names, then the extents, then their old versions, then the intents.
    /// The cursor is the last key read.
    pub async fn scan(self: Rc<Self>, scan: Scan) -> Result<Scanned, Refusal> {
        self.confirm().await?;
        let after = if scan.from.is_empty() { Space::Inode.key() } else { Key::stored(&scan.from) };
        Ok(if Space::Inode.contains(after) {
            self.page(Space::Inode, after, Some(Space::Entry), |_, inode: Inode| {
                Some(Record::Inode(inode.attr))
            })
        } else if Space::Entry.contains(after) {
            self.page(Space::Entry, after, Some(Space::Extent), |dir, named: (Name, Entry)| {
                Some(Record::Name { dir, name: named.0, entry: named.1 })
            })
        } else if Space::Extent.contains(after) {
            let records = self.records();
            // Reclaiming begins with the inode, and goes by the order of the queue.
            let next_due = records.orphans((0, Ino(0)), u64::MAX, REAP_MAX);
            let is_due = |ino| records.is_queued((0, ino)) || next_due.iter().any(|it| it.1 == ino);
            self.page(Space::Extent, after, Some(Space::Version), |ino, data: Data| {
                let Data::Chunk { chunk, skip, len } = data else { return Vec::new() };
                let (is_gone, named) =
                    (!records.has(Space::Inode.of(ino)), Record::Chunk { ino, chunk, skip, len });
                match is_gone {
                    // A full shard leaves these where they are.
                    true if records.has_past(ino) => vec![Record::Pinned { ino, chunk, skip, len }],
                    true if is_due(ino) => vec![named, Record::Pending(ino)],
                    _ => vec![named],
                }
            })
        } else if Space::Version.contains(after) {
            let (found, last) = self.records().past_data(after, PAGE_RECORDS);
            let records = found.into_iter().filter_map(|(ino, data)| match data {
                Data::Chunk { chunk, skip, len } => Some(Record::Pinned { ino, chunk, skip, len }),
                Data::Inline(_) => None,
            });
            let next = Bytes::copy_from_slice(last.unwrap_or(Space::Intent.key()).as_slice());
            Scanned { records: records.collect(), next: Some(next) }
        } else if Space::Intent.contains(after) {
            self.page(Space::Intent, after, None, |_, intent: Intent| {
                Vec::from_iter(intent.inodes().map(Record::Pending))
            })
        } else {
            Scanned::default()
        })
    }

    pub async fn list_named(self: Rc<Self>, ask: ListNamed) -> Result<Named, Refusal> {
        self.confirm().await?;
        let floor = ChunkId::first_seq(ask.map_version);
        for &trio in &ask.trios {
            if self.records().trio_floor(trio) < floor {
                self.propose(Command::RaiseTrioFloor { trio, floor }).await?;
            }
        }
        let mut chunks = self.records().named_after(ask.after, PAGE_RECORDS);
        let next = chunks.get(PAGE_RECORDS - 1).map(|last| last.id);
        chunks.retain(|chunk| ask.trios.contains(&chunk.trio));
        Ok(Named { chunks, next })
    }

    pub async fn explain(self: Rc<Self>, ask: Explain) -> Result<Option<Explanation>, Refusal> {
        self.confirm().await?;
        let (records, token) = (self.records(), Token::Inode(ask.ino));
        let Some(inode) = records.inode(ask.ino) else { return Ok(None) };
        let mut trios = BTreeMap::new();
        for extent in records.extents(ask.ino, 0, u64::MAX, PAGE_RECORDS) {
            if let Data::Chunk { chunk, len, .. } = extent.data {
                *trios.entry(chunk.trio).or_default() += u64::from(len);
            }
        }
        let (locks, writer, now) =
            (records.locks(ask.ino), records.writer(&inode), self.host().now());
        let write_token = writer.map(|Writer { number, .. }| WriteToken { ino: ask.ino, number });
        let awaited_since = write_token.and_then(|token| self.recalls.writer_awaited_since(token));
        let wall_clock = self.host().wall_clock();
        let waited = |waiter: &Waiter| {
            let secs = wall_clock.secs.saturating_sub(waiter.since.secs).max(0);
            (waiter.claim.session, waiter.claim.lock, Duration::from_secs(secs as u64))
        };
        let owner = records.owner(ask.ino).map(|owner| owner.session);
        let tokens = self.tokens.borrow();
        Ok(Some(Explanation {
            attr: inode.attr,
            writer: writer.map(|writer| writer.session),
            writer_awaited: awaited_since.map(|since| now - since),
            owner,
            is_owner_awaited: owner.is_some_and(|it| self.pages.is_yielding(ask.ino, it)),
            readers: tokens.holders_of(&token).collect(),
            recalled: tokens.recalled_from(&token).collect(),
            contended: self.heat.borrow().is_contended(&token, now),
            in_transaction: inode.is_in_doubt(),
            locks: locks.held.iter().map(|held| (held.session, held.lock)).collect(),
            waiters: records.waiters(ask.ino).iter().map(waited).collect(),
            inline: inode.inline,
            trios: trios.into_iter().collect(),
        }))
    }

    pub async fn locate(
        self: Rc<Self>,
        Locate { ino, cookie }: Locate,
    ) -> Result<Located, Refusal> {
        // The permissions decide what a user is shown, so they must not be a deposed leader's.
        self.confirm().await?;
        let records = self.records();
        let child = cookie.and_then(|cookie| records.get(Space::Entry.of(ino).and(cookie)));
        let Some(inode) = records.inode(ino) else { return Ok(Located::default()) };
        let permissions = records.permissions(&inode);
        Ok(Located { place: inode.place, child, permissions: Some(permissions) })
    }

    pub async fn busy(self: Rc<Self>, _: GetBusy) -> Result<Busy, Refusal> {
        Ok(self.activity.report(self.host().now()))
    }

    fn page<T: DeserializeOwned, R: IntoIterator<Item = Record>>(
        &self,
        space: Space,
        after: Key,
        following: Option<Space>,
        describe: impl Fn(Ino, T) -> R,
    ) -> Scanned {
        let found = self.records().scan(after.next(), space.key().end(), PAGE_RECORDS);
        let next = match found.last() {
            Some((last, _)) if found.len() == PAGE_RECORDS => Some(*last),
            _ => following.map(Space::key),
        };
        let records = found.into_iter().flat_map(|(key, it)| describe(Ino(key.number(0)), it));
        let next = next.map(|key| Bytes::copy_from_slice(key.as_slice()));
        Scanned { records: records.collect(), next }
    }
}
