//! A command's effects, held back until it is known that all of them may happen.
//!
//! A draft also notes which tokens cover what it reads and changes. So the rules for what to
//! recall are not written down a second time: they follow from running the change.

use std::collections::BTreeMap;

use baton_wire::{
    Errno, Ino, SessionId, ShardId,
    feed::Author,
    fs::{Entry, Kind, Name, Piece, Timestamp},
    times::advance,
    token::Token,
};
use serde::{Deserialize, Serialize};

use super::{
    Outcome,
    events::Note,
    extents::{self, Splice},
    feed,
    inode::{Inode, Writer},
    projects::Charge,
    records::{Key, Records, Space},
    steps::Step,
};

/// The tokens that cover what a request touches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Nobody else may hold these.
    pub changed: Vec<Token>,
    /// These are only read. Nobody else may be ahead on them.
    pub seen: Vec<Token>,
    /// The inodes that gain or lose a name. That is the leader's concern, not the log's.
    #[serde(skip)]
    pub relinked: Vec<Ino>,
}

impl Footprint {
    pub fn see(&mut self, token: Token) {
        if !self.touches(&token) {
            self.seen.push(token);
        }
    }

    pub fn change(&mut self, token: Token) {
        if !self.changed.contains(&token) {
            self.seen.retain(|seen| *seen != token);
            self.changed.push(token);
        }
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.changed.iter().all(|token| self.changed.contains(token))
            && other.seen.iter().all(|token| self.touches(token))
    }

    pub fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.changed.iter().chain(&self.seen)
    }

    fn touches(&self, token: &Token) -> bool {
        self.tokens().any(|touched| touched == token)
    }
}

/// Why a request has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stall {
    /// The session has expired.
    Fenced,
    /// The session has given up on this change.
    Abandoned,
    /// A prepared transaction holds this inode, or a name in it. Or it has a cut.
    Claimed(Ino),
    /// Another session has this file's write token.
    Writer(Ino, Writer),
    /// Another session may have pages of the file that the change touches.
    Owner,
    /// It needs a look at this inode on another shard, and perhaps at a name in it.
    Sighting(Ino, Option<Name>),
    /// It moves a directory between these two, so it needs the lock on moves and their ancestors.
    Ancestry(Ino, Ino),
    /// Other shards must prepare these steps.
    Prepare(Vec<Step>),
    /// A name no longer means what it did when it was sighted.
    Stale,
}

/// Why a request stops short.
#[derive(Clone, Debug)]
pub enum Halt {
    Fail(Errno),
    Stall(Stall),
}

impl From<Errno> for Halt {
    fn from(errno: Errno) -> Self {
        Self::Fail(errno)
    }
}

impl From<Stall> for Halt {
    fn from(stall: Stall) -> Self {
        Self::Stall(stall)
    }
}

/// Separates the two ways to stop: a failure is an outcome, and a stall is not.
pub fn verdict<T>(result: Result<T, Halt>) -> Result<Result<T, Errno>, Stall> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Halt::Fail(errno)) => Ok(Err(errno)),
        Err(Halt::Stall(stall)) => Err(stall),
    }
}

/// Only inodes read back as the draft has left them. Other records read as they are stored.
pub struct Draft<'a> {
    pub records: Records<'a>,
    pub shard: ShardId,
    /// The command's place in the log. Being unique, it also numbers whatever the command makes.
    pub index: u64,
    pub now: Timestamp,
    /// The most extents that a change removes. It leaves a cut for the rest.
    pub cut_max: usize,
    pub footprint: Footprint,
    pub outcome: Outcome,
    /// For the feed.
    pub author: Option<Author>,
    pub(super) notes: Vec<Note>,
    reserved: Option<Ino>,
    inodes: BTreeMap<Ino, Loaded>,
    writes: Vec<(Key, Option<Vec<u8>>)>,
    splice: Option<Splice>,
    /// The charges of the inodes that it removes.
    refunds: Vec<Charge>,
}

struct Loaded {
    inode: Inode,
    dirty: bool,
    /// What its stored record is counted as.
    charge: Charge,
}

impl<'a> Draft<'a> {
    pub fn new(records: Records<'a>, shard: ShardId, index: u64) -> Self {
        let (now, footprint, outcome, inodes, writes, splice) = Default::default();
        Self {
            records,
            shard,
            index,
            author: None,
            notes: Vec::new(),
            reserved: None,
            now,
            cut_max: 0,
            footprint,
            outcome,
            inodes,
            writes,
            splice,
            refunds: Vec::new(),
        }
    }

    /// The number of the inode that this command makes, if it makes one.
    pub fn new_ino(&self) -> Ino {
        self.reserved.unwrap_or(Ino::made_at(self.shard, self.index))
    }

    /// Makes that a number which an earlier entry reserved.
    pub fn use_reserved(&mut self, ino: Ino) -> Result<(), Errno> {
        let is_reserved = ino == Ino::reserved_at(self.shard, ino.index())
            && (1..self.index).contains(&ino.index());
        if !is_reserved || self.records.has(Space::Inode.of(ino)) {
            return Err(Errno::INVAL);
        }
        self.reserved = Some(ino);
        Ok(())
    }

    /// Reads an inode for something that no token covers and no transaction changes.
    pub fn load(&mut self, ino: Ino) -> Result<&Inode, Errno> {
        self.loaded(ino).map(|loaded| &loaded.inode)
    }

    /// All that have been read.
    pub fn inodes(&self) -> impl Iterator<Item = &Inode> {
        self.inodes.values().map(|loaded| &loaded.inode)
    }

    /// Reads an inode whose attributes will be shown, or decide something.
    pub fn inode(&mut self, ino: Ino) -> Result<&Inode, Halt> {
        self.footprint.see(Token::Inode(ino));
        let inode = self.load(ino)?;
        if inode.is_in_doubt() {
            return Err(Stall::Claimed(ino).into());
        }
        Ok(inode)
    }

    /// What a name means.
    pub fn entry(&mut self, dir: Ino, name: &Name) -> Result<Option<Entry>, Halt> {
        name.check()?;
        self.footprint.see(Token::Inode(dir));
        self.footprint.see(Token::Name(dir, name.clone()));
        let inode = self.load(dir)?;
        if inode.attr.kind != Kind::Dir {
            return Err(Errno::NOTDIR.into());
        }
        if inode.is_name_in_doubt(name.cookie()) {
            return Err(Stall::Claimed(dir).into());
        }
        Ok(self.records.entry(dir, name))
    }

    /// Stalls while a session other than this one has the file's write token.
    pub fn exclude_writers(&mut self, ino: Ino, session: SessionId) -> Result<(), Halt> {
        let records = self.records;
        match records.other_writer(self.load(ino)?, session) {
            Some(writer) => Err(Stall::Writer(ino, writer).into()),
            None => Ok(()),
        }
    }

    /// Alters what programs cannot see of an inode.
    pub fn amend(&mut self, ino: Ino) -> Result<&mut Inode, Errno> {
        let loaded = self.loaded(ino)?;
        loaded.dirty = true;
        Ok(&mut loaded.inode)
    }

    /// Changes an inode. Its version and ctime advance once for the whole command.
    pub fn modify(&mut self, ino: Ino) -> Result<&mut Inode, Errno> {
        let (token, now) = (Token::Inode(ino), self.now);
        if !self.footprint.changed.contains(&token) {
            let Inode { attr, promise, .. } = self.amend(ino)?;
            *promise = None;
            attr.version += 1;
            attr.ctime = advance(attr.ctime, now);
            self.footprint.change(token);
        }
        self.amend(ino)
    }

    /// Changes a file's bytes or a directory's names, at the time `mtime`.
    pub fn modify_content(&mut self, ino: Ino, mtime: Timestamp) -> Result<&mut Inode, Errno> {
        let is_first = !self.footprint.changed.contains(&Token::Inode(ino));
        let inode = self.modify(ino)?;
        if is_first {
            inode.attr.content_version += 1;
            inode.attr.mtime = advance(inode.attr.mtime, mtime);
        }
        Ok(inode)
    }

    /// Stores a new inode. Nobody can have a token for it, so it leaves no footprint.
    pub fn add(&mut self, inode: Inode) {
        self.inodes.insert(inode.attr.ino, Loaded { inode, dirty: true, charge: None });
    }

    /// Deletes an inode with its extended attributes, but not its extents.
    pub fn remove(&mut self, ino: Ino) {
        if let Ok(&mut Loaded { charge: charge @ Some(_), .. }) = self.loaded(ino) {
            self.refunds.push(charge);
        }
        self.inodes.remove(&ino);
        self.delete(Space::Inode.of(ino));
        self.delete(Space::Xattrs.of(ino));
    }

    pub fn put(&mut self, key: Key, value: &impl Serialize) {
        self.writes.push((key, Some(self.records.encode(value))));
    }

    pub fn delete(&mut self, key: Key) {
        self.writes.push((key, None));
    }

    /// Rearranges the extents of an inode that was amended. It cannot fail, so it is left until
    /// the commit and costs a rehearsal nothing.
    pub fn splice(&mut self, splice: Splice) {
        self.splice = Some(splice);
    }

    /// Whether it may move something aside for a snapshot, which takes room even if it is a deletion.
    pub fn may_add_versions(&self) -> bool {
        let records = self.records;
        let is_altered =
            |inode: &&Inode| records.inode(inode.attr.ino).is_some_and(|it| it.attr != inode.attr);
        let inodes = self.inodes().filter(is_altered).map(|inode| inode.attr.ino);
        let spliced = self.splice.as_ref().map(|splice| splice.ino);
        let keys = inodes.chain(spliced).map(|ino| Space::Inode.of(ino));
        keys.chain(self.writes.iter().map(|(key, _)| *key)).any(|key| records.is_shared(key))
            || spliced.is_some_and(|ino| records.has_past(ino))
    }

    /// The file whose extents it replaces, if any.
    pub fn spliced(&self) -> Option<&Splice> {
        let replaces = |splice: &&Splice| {
            splice.pieces.iter().any(|piece| match piece {
                Piece::Hole(from, _) => *from < splice.size,
                Piece::Data(extent) => extent.offset < splice.size,
            })
        };
        self.splice.as_ref().filter(replaces)
    }

    /// The room that the old versions of extended attributes take.
    pub fn cost_of_xattrs(&self) -> u64 {
        let keys = self.writes.iter().filter(|(key, _)| Space::Xattrs.contains(*key));
        keys.map(|(key, _)| self.records.cost_of_xattrs(Ino(key.number(0)))).sum()
    }

    /// Drops every effect. What would have been changed has still been seen.
    pub fn discard(&mut self) {
        self.inodes.clear();
        self.writes.clear();
        self.refunds.clear();
        self.notes.clear();
        self.splice = None;
        self.outcome = Outcome::default();
        self.footprint.seen.append(&mut self.footprint.changed);
    }

    pub fn commit(mut self) -> Outcome {
        if !self.notes.is_empty() {
            feed::write(self.records, self.index, self.now, self.notes);
        }
        if let Some(splice) = self.splice
            && let Some(loaded) = self.inodes.get_mut(&splice.ino)
        {
            let inode = &mut loaded.inode;
            extents::splice(self.records, self.index, inode, splice, self.cut_max);
            self.outcome.left_cut = inode.has_cut;
        }
        for loaded in self.inodes.values_mut().filter(|loaded| loaded.dirty) {
            loaded.inode.changed_at = self.index;
            self.records.put_inode(&loaded.inode);
            self.outcome.recharged |=
                self.records.recharge(self.index, loaded.charge, loaded.inode.charge());
        }
        for charge in self.refunds {
            self.outcome.recharged |= self.records.recharge(self.index, charge, None);
        }
        for (key, value) in self.writes {
            match value {
                Some(value) => self.records.put_encoded(key, value),
                None => self.records.delete(key),
            }
        }
        self.outcome
    }

    fn loaded(&mut self, ino: Ino) -> Result<&mut Loaded, Errno> {
        use std::collections::btree_map::Entry::{Occupied, Vacant};
        Ok(match self.inodes.entry(ino) {
            Occupied(slot) => slot.into_mut(),
            Vacant(slot) => {
                let inode = self.records.inode(ino).ok_or(Errno::STALE)?;
                slot.insert(Loaded { charge: inode.charge(), inode, dirty: false })
            }
        })
    }
}
