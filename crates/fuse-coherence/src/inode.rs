//! What the kernel may believe about one inode. This is bookkeeping alone, with no I/O.
//!
//! The kernel discards a reply's attributes if anything else touched the inode while the request
//! was out, and then goes on with the size that it had. So we do not know its size: we know a
//! range. A read that used a size outside the truth would end early, or run on into zeros.

mod handover;
mod size;

use std::{ops::Range, rc::Weak};

use baton_client::Hold;
use baton_host::Time;
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Timestamp},
};

use crate::{
    attributes::Demand,
    dentry::aliases::Aliases,
    size::{ends::Ends, falls::Falls, freeze::Refreshes, overshoots::Overshoots},
    ttl::popularity::Popularity,
};

/// A place in the order of this mount's own changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(u64);

impl Tick {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// What a reply's caller may go on to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Only the reply itself. If it is discarded, the kernel asks again.
    Reply,
    /// The kernel's own copy of the size, even if the reply is discarded.
    Size,
    /// The same, for a caller with a handle, though it may be one that cannot read: a seek to the end.
    End,
    /// That, and the file's pages.
    Pages,
}

/// Names a file's content. Buffered writes change the time and size before the version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Content(u64, Timestamp, u64);

impl Content {
    fn of(attr: &Attr) -> Self {
        Self(attr.content_version, attr.mtime, attr.size)
    }
}

/// The mode, the owner and the group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Permissions(pub u16, pub u32, pub u32);

impl Permissions {
    pub fn of(attr: &Attr) -> Self {
        Self(attr.mode, attr.uid, attr.gid)
    }
}

/// A reply that gives the file a size when its caller wakes, and that nothing can make void. The
/// caller holds the file's lock until then, so there is one at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Late {
    thread: u32,
    answered: Tick,
    /// The kernel's size will be no lower than it is or the first, and no higher than the second.
    sizes: (u64, u64),
    /// Where a write began. From there on the writer drops pages before it raises the size.
    drops_from: u64,
    /// Until the caller has dropped every page, the kernel takes no other size.
    is_truncation: bool,
    /// Other nodes cannot change the file until then.
    is_held: bool,
}

impl Late {
    pub fn thread(self) -> u32 {
        self.thread
    }

    /// The bytes whose pages a writer drops before it raises the size.
    pub fn drops(self) -> Range<u64> {
        self.drops_from..self.sizes.1
    }

    /// It may also drop those of its call's earlier pieces, and the page at the kernel's old size.
    pub fn may_drop(self) -> Range<u64> {
        if self.drops().is_empty() { self.drops() } else { 0..self.sizes.1 }
    }

    pub fn is_truncation(self) -> bool {
        self.is_truncation
    }

    pub fn is_unheld(self) -> bool {
        self.is_truncation && !self.is_held
    }
}

#[derive(Clone, Debug)]
pub struct Inode {
    /// References that the kernel has not given back: under any id, and under the inode's own.
    pub lookups: u64,
    pub own_lookups: u64,
    pub aliases: Aliases,
    /// When a reply last carried its attributes.
    pub told_at: Time,
    pub demand: Demand,
    pub popularity: Popularity,
    pub recalled_at: Option<Time>,
    /// It has been told of a change to its mode or owner, and may have discarded that reply.
    pub has_new_permissions: bool,
    /// Those have changed since a change of a name last had the directory's lock.
    pub may_have_outdated_check: bool,
    /// Open handles. Even one that cannot read can start read-ahead, and so lock pages.
    pub handles: u32,
    /// Open handles that can read or map the file. With none, no page can be reached.
    pub readers: u32,
    /// Those among them that can write too, and so store into a mapping.
    pub storers: u32,
    /// Pages from before the first of those, or from a daemon that had no claim, have yet to be purged.
    pub has_unclaimed_pages: bool,
    /// How many threads of ours are raising the size outside a freeze.
    rises: u32,
    /// The largest size that one of them is to see. No knock takes that away before it has.
    rising_to: u64,
    /// A descriptor of one of those has been closed, so no `close` need follow a mapping's end.
    pub has_closed_storer: bool,
    /// Since the first of those, a mapping has had pages written back.
    pub was_written_back: bool,
    /// An append has landed beyond the offset that the kernel gave it, or before.
    pub has_stray_appends: bool,
    /// No change of content up to this version has a lease left to break.
    pub announced_version: u64,
    pub watch_slot: Option<u32>,
    /// Purges of the whole file that have not finished.
    pub purging: u32,
    /// Reads into its pages, and write-backs, that are waiting for the cluster.
    pub transfers: u32,
    /// The write-backs among those.
    pub write_backs: u32,
    /// An `fallocate` is waiting for a purge. Until it is answered the kernel takes no new size.
    pub is_allocating: bool,
    /// The file's size while an `fallocate` keeps other nodes from changing it. The kernel's is no larger.
    held_size: (u64, Weak<Hold>),
    /// A thread of ours is about to raise the kernel's size, so a look at that proves nothing.
    pub is_rising: bool,
    pub refreshes: Refreshes,
    /// One task at a time brings the kernel up to date.
    pub settling: bool,
    /// The newest attributes told to the kernel, with the size that it should now have.
    told: Attr,
    /// The range within which the kernel's size lies.
    floor: u64,
    ceiling: u64,
    pub ends: Ends,
    /// Rises when a different size is told.
    resizes: u64,
    /// What that was when the kernel last showed the size that it should have, or was made to take it.
    confirmed_resizes: u64,
    /// The thread whose write was answered last, and the size that it gives the file on waking.
    landing: Option<(u32, u64)>,
    late: Option<Late>,
    /// The last caller of `fallocate`. On waking it waits for the page at the kernel's old size.
    pub allocator: Option<u32>,
    /// The caller behind whom a thread of ours has queued for the file's lock.
    pub followed: Option<Late>,
    /// Knocks that have not returned, and the lowest size told since there were none.
    knocks: u32,
    knocked_down_to: Option<u64>,
    /// That size, if the file has grown although one of them may yet clear what lies beyond.
    barred_from: Option<u64>,
    /// The knocks that have a claim, or are waiting for one.
    pub claimed_knocks: u32,
    /// Its readers use the page cache.
    pub is_paged: bool,
    /// One of them will, though it may not have begun.
    pub has_cached_handle: bool,
    /// How many reads into its pages have arrived.
    pub page_reads: u64,
    pub falls: Falls,
    pub overshoots: Overshoots,
    /// The lowest offset from which a cached page may have been padded with zeros.
    padded_from: Option<u64>,
    /// A size that is to be told once a purge has finished.
    incoming: u64,
    /// The newest content known. Whatever is read from now on is at least this new.
    newest: Content,
    /// The oldest content that a cached page may belong to.
    pages: Option<Content>,
    written_at: Tick,
    cut_at: Tick,
}

/// What [`Inode::confirm_size`] compares with.
#[derive(Clone, Copy)]
pub struct SizeCheck {
    pub resizes: u64,
    cap: Option<u64>,
    late: Option<Late>,
}

impl Inode {
    pub fn new(attr: Attr) -> Self {
        Self {
            lookups: 0,
            own_lookups: 0,
            aliases: Aliases::default(),
            told_at: Time::default(),
            demand: Demand::default(),
            popularity: Popularity::default(),
            recalled_at: None,
            has_new_permissions: false,
            may_have_outdated_check: false,
            handles: 0,
            readers: 0,
            storers: 0,
            has_unclaimed_pages: false,
            rises: 0,
            rising_to: 0,
            has_closed_storer: false,
            was_written_back: false,
            has_stray_appends: false,
            announced_version: 0,
            watch_slot: None,
            purging: 0,
            transfers: 0,
            write_backs: 0,
            is_allocating: false,
            held_size: Default::default(),
            is_rising: false,
            refreshes: Refreshes::default(),
            settling: false,
            told: attr,
            floor: attr.size,
            ceiling: attr.size,
            ends: Ends::at(attr.size),
            resizes: 0,
            confirmed_resizes: 0,
            landing: None,
            late: None,
            allocator: None,
            followed: None,
            knocks: 0,
            knocked_down_to: None,
            barred_from: None,
            claimed_knocks: 0,
            is_paged: false,
            has_cached_handle: false,
            page_reads: 0,
            falls: Falls::default(),
            overshoots: Overshoots::default(),
            padded_from: None,
            incoming: 0,
            newest: Content::of(&attr),
            pages: None,
            written_at: Tick::default(),
            cut_at: Tick::default(),
        }
    }

    /// The kernel has the root without having looked it up.
    pub fn root() -> Self {
        Self::new(blank(Ino::ROOT, Kind::Dir))
    }

    /// After a crash: the kernel has the inode, with any size and with pages of any age.
    pub fn unknown(ino: Ino, kind: Kind) -> Self {
        let mut inode = Self::new(blank(ino, kind));
        if kind == Kind::File {
            inode.ends = Ends::ANYWHERE;
            (inode.ceiling, inode.pages, inode.padded_from) =
                (u64::MAX, Some(inode.newest), Some(0));
        }
        inode
    }

    /// False for the root, and after a crash, until some attributes have been fetched.
    pub fn is_known(&self) -> bool {
        self.told.version > 0
    }

    pub fn told(&self) -> &Attr {
        &self.told
    }

    pub fn set_mode(&mut self, mode: u16) {
        self.told.mode = mode;
    }

    pub fn set_links(&mut self, links: u32) {
        self.told.nlink = links;
    }

    /// Whether nothing on this mount is changing what the kernel has of it, or can without a request.
    pub fn is_still(&self) -> bool {
        let has_writers = self.handles > self.readers || self.storers > 0;
        let is_being_mended = self.settling || self.purging > 0 || self.knocks > 0;
        !has_writers && !is_being_mended && !self.has_new_permissions
    }

    pub fn has_pages(&self) -> bool {
        self.pages.is_some() || self.purging > 0
    }

    pub fn has_pages_older_than(&self, attr: &Attr) -> bool {
        self.pages.is_some_and(|pages| pages != Content::of(attr))
    }

    /// Whether its pages may be the buffer of some `read`. A purge would orphan those, and the bytes
    /// would vanish. So they are purged only for their own sake, and not just because the file's
    /// version has moved, as it does with each of their write-backs.
    pub fn spares_pages(&self) -> bool {
        self.storers > 0 && self.pages.is_some()
    }

    pub fn owns_pages(&self) -> bool {
        self.storers > 0 && !self.has_unclaimed_pages
    }

    /// Whether the pages must go before these attributes are told. Those that are spared are never old.
    pub fn must_purge_for(&self, attr: &Attr) -> bool {
        self.has_pages_older_than(attr) && !self.spares_pages()
    }

    /// Whether a reply is on its way that would take the kernel's size below the one that was told.
    pub fn may_be_set_back(&self) -> bool {
        self.is_late_short() || !self.may_grow_to(self.told.size)
    }

    pub fn is_late_short(&self) -> bool {
        self.late.is_some_and(|late| late.sizes.0 < self.told.size)
    }

    pub fn has_knocks(&self) -> bool {
        self.knocks > 0
    }

    /// Keeps later knocks from setting the size back. Gives that from which an earlier one may clear bytes.
    pub fn overtake_knocks(&mut self) -> Option<u64> {
        let lowest = self.knocked_down_to.filter(|size| *size < self.told.size);
        if lowest.is_some() {
            self.bar_pages_from_knocks();
        }
        self.outgrow_knocks(self.told.size);
        lowest
    }

    /// Whether the kernel's size may be below the one that was told.
    pub fn is_short(&self) -> bool {
        self.floor < self.told.size
    }

    pub fn has_rises(&self) -> bool {
        self.rises > 0
    }

    pub fn begin_rise(&mut self, size: u64) {
        (self.rises, self.rising_to) = (self.rises + 1, self.rising_to.max(size));
        self.ceiling = self.ceiling.max(size);
        self.ends.told(size);
    }

    pub fn end_rise(&mut self, check: SizeCheck, seen: u64) {
        self.rises = self.rises.saturating_sub(1);
        if self.rises == 0 {
            self.rising_to = 0;
        }
        if self.raise_floor(check, seen) && self.owns_pages() {
            // Up to there the padding is a hole, or its page would have been yielded.
            self.padded_from = self.padded_from.map(|from| from.max(self.floor));
        }
    }

    /// Call it when the read arrives, not when it is answered: its pages are locked already.
    pub fn read_pages(&mut self) {
        self.pages.get_or_insert(self.newest);
        self.is_paged = true;
        self.page_reads += 1;
    }

    /// Whether pages of the file that has these attributes can be stored with nobody asking.
    ///
    /// The file must be closed, so that no page is locked by a request that we have yet to answer.
    /// The kernel must surely have its size, or it would take the end of the pages for the file's.
    pub fn takes_pages_of(&self, attr: &Attr) -> bool {
        let is_still = self.handles == 0 && self.purging == 0 && self.knocks == 0 && !self.settling;
        let is_current = self.newest == Content::of(attr) && !self.has_pages_older_than(attr);
        is_still && is_current && self.has_size(attr.size)
    }

    /// Such pages are being stored, up to `end`.
    pub fn preloaded(&mut self, end: u64) {
        self.pages.get_or_insert(self.newest);
        if end >= self.ceiling {
            self.padded(end);
        }
    }

    /// A purge of the whole file begins. False if there is nothing for it to do.
    pub fn take_pages(&mut self) -> bool {
        self.pages.take().is_some()
    }

    /// Whether attributes fetched from `since` on may be older than something the kernel knows.
    pub fn supersedes(&self, attr: &Attr, since: Tick) -> bool {
        attr.version < self.told.version || self.cut_at > since
    }

    /// Whether these attributes can be told with nothing done first.
    pub fn admits(&self, attr: &Attr, since: Tick, need: Need) -> bool {
        if self.readers == 0 && matches!(need, Need::Reply | Need::Size) {
            return true;
        }
        let size_is_known = self.size_for(attr, since) == self.told.size && self.reaches(attr.size);
        !self.settling
            && self.purging == 0
            && !self.supersedes(attr, since)
            && !self.must_purge_for(attr)
            && (size_is_known || !self.needs_size(need))
    }

    pub fn settled(&mut self) {
        (self.settling, self.incoming) = (false, 0);
    }
}

pub fn blank(ino: Ino, kind: Kind) -> Attr {
    Attr {
        ino,
        kind,
        mode: 0,
        uid: 0,
        gid: 0,
        nlink: 1,
        rdev: 0,
        size: 0,
        allocated: 0,
        atime: Timestamp::default(),
        mtime: Timestamp::default(),
        ctime: Timestamp::default(),
        parent: ino,
        has_xattrs: false,
        version: 0,
        content_version: 0,
    }
}

#[cfg(test)]
mod tests;
