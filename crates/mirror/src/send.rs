//! Has the receiver stage each inode that it lacks, or has in another version.
//!
//! The shards list the inodes that have changed since the last pass, and a new one shows as a change of its
//! directory. So nothing else is read.

use std::cell::{Cell, RefCell};

use anyhow::{Context, Result, ensure};
use baton_host::{Gate, Map, Set};
use baton_snapshot::{Frozen, HAS_LOOP, Reader};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Data, Extent, Kind, Name},
    snapshot::Part,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    link::{Broken, Link},
    protocol::{Body, Have, Put, Request},
    receiver::TREE,
    record::{self, Id, Listing, Record, Run},
};

/// Enough to hide the round trip to another continent.
const INODES_AT_ONCE: usize = 1024;
/// Few enough not to hold up programs.
const SHARD_REQUESTS_AT_ONCE: u64 = 128;
/// From the moment that they are asked of a store until the receiver has written them.
const BYTES_AT_ONCE: u64 = 64 << 20;
/// The sizes of the files that have been begun and take several puts, all of which a pass that is cut short has sent
/// in vain. It is several times [`BYTES_AT_ONCE`], since each also spends two round trips on sending nothing.
const UNFINISHED_BYTES_MAX: u64 = 3 * BYTES_AT_ONCE;
/// No file counts for more than this. It takes four to have [`BYTES_AT_ONCE`] under way.
const UNFINISHED_FILE_MAX: u64 = UNFINISHED_BYTES_MAX / 4;
const PUTS_OF_A_FILE_AT_ONCE: usize = 16;
/// Extents are sent together up to this size.
const PUT_LEN: u64 = 1 << 20;
const KNOWN_AT_ONCE: usize = 50_000;
pub const UNREADABLE: &str = "cannot read the snapshot; see `baton status`";

/// What a pass has done so far.
#[derive(Debug, Default)]
pub struct Progress {
    pub stage: Cell<&'static str>,
    /// The files and directories that it has come upon...
    pub found: Cell<u64>,
    /// ...and dealt with.
    pub done: Cell<u64>,
    /// Of files' contents.
    pub bytes: Cell<u64>,
}

enum Visit {
    /// It may be gone, or have left the directory.
    Changed(Ino),
    /// The receiver has no version of it.
    New(Id),
    Any(Id),
}

pub struct Sender<'a> {
    reader: &'a Reader,
    link: &'a Link,
    top: Frozen,
    size_max: u64,
    progress: &'a Progress,
    compares_all: Cell<bool>,
    requests: Gate,
    bytes: Gate,
    unfinished: Gate,
    /// Whatever could be come upon twice.
    seen: RefCell<Set<Ino>>,
    is_inside: RefCell<Map<Ino, bool>>,
    failed: RefCell<Vec<(Id, String)>>,
}

impl<'a> Sender<'a> {
    pub fn new(
        reader: &'a Reader,
        link: &'a Link,
        top: Frozen,
        size_max: u64,
        progress: &'a Progress,
    ) -> Self {
        let (requests, bytes) = (Gate::new(SHARD_REQUESTS_AT_ONCE), Gate::new(BYTES_AT_ONCE));
        let (compares_all, seen, is_inside, failed) = Default::default();
        Self {
            reader,
            link,
            top,
            size_max,
            progress,
            compares_all,
            requests,
            bytes,
            unfinished: Gate::new(UNFINISHED_BYTES_MAX),
            seen,
            is_inside,
            failed,
        }
    }

    /// With no earlier snapshot, it compares everything. Gives the files that could not be copied.
    pub async fn stage(self, since: Option<u64>, retry: &[Id]) -> Result<Vec<(Id, String)>> {
        self.compares_all.set(since.is_none());
        let listing = vec![(Name(TREE.into()), Id::new(self.top.ino.0, Kind::Dir))];
        let mut waiting = self.list(Id::TOP, Record::default(), listing).await?;
        if let Some(since) = since {
            let mut changed =
                self.reader.changed([since, self.top.snapshot]).await.context(UNREADABLE)?;
            changed.extend(retry.iter().map(|it| Ino(it.ino)));
            for some in Vec::from_iter(changed.iter().map(|it| it.0)).chunks(KNOWN_AT_ONCE) {
                let known: Vec<u64> = self.link.call(&Request::Known(some.to_vec())).await?;
                let known = known.into_iter().map(Ino).filter(|it| changed.contains(it));
                waiting.extend(known.map(Visit::Changed));
            }
        }
        self.progress.found.update(|it| it + waiting.len() as u64);
        let mut visits = stream::FuturesUnordered::new();
        loop {
            while visits.len() < INODES_AT_ONCE
                && let Some(next) = waiting.pop()
            {
                visits.push(self.visit(next));
            }
            let Some(found) = visits.try_next().await? else { break };
            self.progress.done.update(|it| it + 1);
            self.progress.found.update(|it| it + found.len() as u64);
            waiting.extend(found);
        }
        Ok(self.failed.take())
    }

    /// Gives what is to be visited below it.
    async fn visit(&self, visit: Visit) -> Result<Vec<Visit>> {
        let (id, is_new) = match visit {
            Visit::New(id) => (id, true),
            Visit::Any(id) => (id, false),
            Visit::Changed(ino) => match self.still_mirrored(ino).await? {
                Some(id) => (id, false),
                None => return Ok(Vec::new()),
            },
        };
        let (inode, permit) = (self.top.with(Ino(id.ino)), self.requests.enter(1).await);
        let (attr, extents) = match id.kind() {
            Kind::File | Kind::Symlink => self.reader.layout(inode).await,
            _ => self.reader.stat(inode).await.map(|attr| (attr, Vec::new())),
        }
        .context(UNREADABLE)?;
        let may_recur = id.is_dir() || attr.nlink > 1 || !self.compares_all.get();
        if may_recur && !self.seen.borrow_mut().insert(attr.ino) {
            return Ok(Vec::new());
        }
        let mut record = self.record_of(&attr).await?;
        if id.is_dir() {
            let children = self.reader.children(inode).await.context(UNREADABLE)?;
            drop(permit);
            let mut listing =
                Vec::from_iter(children.into_iter().map(|it| (it.name, it.entry.into())));
            listing.sort_unstable();
            return self.list(id, record, listing).await;
        }
        drop(permit);
        match (id.kind(), extents.first()) {
            (Kind::Symlink, Some(Extent { data: Data::Inline(target), .. })) => {
                record.target = target.clone();
            }
            _ => record.runs = extents.iter().map(Run::of).collect(),
        }
        if let Err(error) = self.file(id, is_new, record, &extents).await {
            if error.is::<Broken>() {
                return Err(error);
            }
            self.link.call::<()>(&Request::Abandon(id)).await?;
            self.failed.borrow_mut().push((id, format!("{error:#}")));
        }
        Ok(Vec::new())
    }

    async fn record_of(&self, attr: &Attr) -> Result<Record> {
        if !attr.has_xattrs {
            return Ok(Record::new(attr, Vec::new()));
        }
        let past = self.reader.ask(self.top.with(attr.ino), Part::Xattrs).await;
        Ok(Record::new(attr, past.context(UNREADABLE)?.xattrs))
    }

    /// A file may have names that it does not know of, so only a directory can be seen to have left.
    async fn still_mirrored(&self, ino: Ino) -> Result<Option<Id>> {
        let _permit = self.requests.enter(1).await;
        let attr = match self.reader.stat(self.top.with(ino)).await {
            Err(Errno::STALE) => return Ok(None),
            found => found.context(UNREADABLE)?,
        };
        let is_inside = attr.kind != Kind::Dir || self.is_inside(ino).await?;
        Ok(is_inside.then(|| Id::new(ino.0, attr.kind)))
    }

    async fn is_inside(&self, mut dir: Ino) -> Result<bool> {
        let mut way = Set::default();
        let is_inside = loop {
            let known = self.is_inside.borrow().get(&dir).copied();
            match known {
                _ if dir == self.top.ino || self.top.ino == Ino::ROOT => break true,
                _ if dir == Ino::ROOT => break false,
                Some(known) => break known,
                None => ensure!(way.insert(dir), HAS_LOOP),
            }
            dir = self.reader.stat(self.top.with(dir)).await.context(UNREADABLE)?.parent;
        };
        self.is_inside.borrow_mut().extend(way.into_iter().map(|it| (it, is_inside)));
        Ok(is_inside)
    }

    async fn list(&self, id: Id, record: Record, listing: Listing) -> Result<Vec<Visit>> {
        let all = Vec::from_iter(listing.iter().map(|it| it.1));
        let new: Vec<Id> = self.link.call(&Request::List { id, record, listing }).await?;
        // The receiver has no say in what is read, beyond the entries of this directory.
        let new = Set::from_iter(new);
        let visit = |id| match new.contains(&id) {
            true => Some(Visit::New(id)),
            false => self.compares_all.get().then_some(Visit::Any(id)),
        };
        Ok(all.into_iter().filter_map(visit).collect())
    }

    async fn file(&self, id: Id, is_new: bool, record: Record, extents: &[Extent]) -> Result<()> {
        let have =
            if is_new { Have::Nothing } else { self.link.call(&Request::Compare(id)).await? };
        let (body, ranges) = match have {
            Have::Staged => return Ok(()),
            Have::Older(old) | Have::Packed(old) if old == record => return Ok(()),
            _ if record.size > self.size_max => (Body::Packed, record.data()),
            Have::Older(old) if id.kind() == Kind::File => {
                (Body::Changes, record::without(&record.data(), &record.shared_with(&old)))
            }
            _ => (Body::Whole, record.data()),
        };
        let mut batches = batches(extents, &ranges, body).into_iter();
        let (first, last) = (batches.next().unwrap_or_default(), Some((record, body)));
        if batches.len() == 0 {
            return self.put(id, true, &first, last).await;
        }
        let len: u64 = ranges.iter().map(|it| it.end - it.start).sum();
        let _begun = self.unfinished.enter(len.min(UNFINISHED_FILE_MAX)).await;
        self.put(id, true, &[], None).await?;
        let puts = [first].into_iter().chain(batches);
        let puts = puts.map(async |batch| self.put(id, false, &batch, None).await);
        stream::iter(puts).buffer_unordered(PUTS_OF_A_FILE_AT_ONCE).try_collect::<()>().await?;
        self.put(id, false, &[], last).await
    }

    async fn put(
        &self,
        id: Id,
        is_first: bool,
        batch: &[Extent],
        last: Option<(Record, Body)>,
    ) -> Result<()> {
        let len = batch.iter().map(|it| it.data.size()).sum();
        let _permit = self.bytes.enter(len).await;
        let reads = batch.iter().map(|it| self.reader.bytes_of(&it.data));
        let read = futures::future::try_join_all(reads).await;
        let read =
            read.context("the tree has no good copy of its data in reach; see `baton fsck`")?;
        let mut writes = Vec::<(u64, Bytes)>::new();
        for (extent, parts) in batch.iter().zip(read) {
            parts.into_iter().fold(extent.offset, |at, part| {
                let end = at + part.len() as u64;
                writes.push((at, part));
                end
            });
        }
        self.link.call::<()>(&Request::Put(Put { id, is_first, writes, last })).await?;
        self.progress.bytes.update(|it| it + len);
        Ok(())
    }
}

/// What the extents have of these ranges, each at the offset where the receiver is to write it.
fn batches(extents: &[Extent], ranges: &record::Ranges, body: Body) -> Vec<Vec<Extent>> {
    let (mut batches, mut room, mut packed) = (Vec::<Vec<Extent>>::new(), 0, 0);
    for range in ranges {
        let from = extents.partition_point(|it| it.end() <= range.start);
        for mut part in extents[from..].iter().map_while(|it| it.clip(range.start, range.end)) {
            let len = part.data.size();
            if body == Body::Packed {
                (part.offset, packed) = (packed, packed + len);
            }
            match batches.last_mut() {
                Some(batch) if len <= room => batch.push(part),
                _ => {
                    batches.push(vec![part]);
                    room = PUT_LEN;
                }
            }
            room = room.saturating_sub(len);
        }
    }
    batches
}
