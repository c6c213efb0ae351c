//! Reading directories.
//!
//! An offset is the cookie of the last name returned, so it stays right whatever changes. A handle
//! keeps the page that it is in, so a directory of one page is listed as it was at one instant.

use std::rc::Rc;

use baton_client::Listing;
use baton_fuse_coherence::{FINISHED, Lifetimes, Need, UNFINISHED};
use baton_fuse_proto::{abi, convert, request::Request};
use baton_host::Map;
use baton_wire::{
    Errno,
    fs::{Entry, Kind, NAME_MAX, Name},
    shard::SMALL_DIRECTORY,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::{Filesystem, Result, names::Occasion};

/// The cookies of `.` and `..`.
const DOT: u64 = 1;
const DOT_DOT: u64 = 2;
/// The memory that one user's handles may keep in pages, and that all users' may before only root's get
/// more. Dropping a page in place of refusing one would spoil a listing of one instant.
const USERS_BYTES_MAX: usize = 128 << 20;
const ALL_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Listings {
    last_handle: u64,
    pages: Map<u64, Rc<Page>>,
    /// The bytes in those, by user.
    kept: Map<u32, usize>,
    /// The handles below this number lost their pages in a crash.
    lost_below: u64,
}

impl Listings {
    pub fn after_crash(unused_handle: u64) -> Self {
        Self { last_handle: unused_handle, lost_below: unused_handle, ..Self::default() }
    }

    /// A listing that has begun may go on, unless its page would grow.
    fn keep(&mut self, handle: u64, page: Rc<Page>) -> Result {
        let is_full = || {
            self.kept.get(&page.user).is_some_and(|bytes| *bytes >= USERS_BYTES_MAX)
                || page.user != 0 && self.kept.values().sum::<usize>() >= ALL_BYTES_MAX
        };
        if is_full() && self.pages.get(&handle).is_none_or(|old| old.bytes() < page.bytes()) {
            return Err(Errno::NOMEM);
        }
        self.release(handle);
        *self.kept.entry(page.user).or_default() += page.bytes();
        self.pages.insert(handle, page);
        Ok(())
    }

    fn release(&mut self, handle: u64) {
        let Some(page) = self.pages.remove(&handle) else { return };
        self.kept.entry(page.user).and_modify(|bytes| *bytes -= page.bytes());
        self.kept.retain(|_, bytes| *bytes > 0);
    }
}

#[derive(Serialize, Deserialize)]
struct Page {
    user: u32,
    after: u64,
    listing: Listing,
}

impl Page {
    fn bytes(&self) -> usize {
        let entry = |it: &(Name, Entry)| size_of_val(it) + it.0.0.len();
        size_of::<Self>() + self.listing.entries.iter().map(entry).sum::<usize>()
    }

    fn rest(&self, offset: u64) -> &[(Name, Entry)] {
        let entries = &self.listing.entries;
        &entries[entries.partition_point(|(name, _)| name.cookie() <= offset)..]
    }

    /// Offset 0 is a rewind, which must show the directory as it is now.
    fn serves(&self, offset: u64) -> bool {
        offset != 0 && offset >= self.after && (self.listing.last || !self.rest(offset).is_empty())
    }
}

impl Filesystem {
    pub(super) async fn open_dir(&self, request: &Request) -> Result {
        self.keep_out_of_spares(request, true).await?;
        let mut listings = self.listings.borrow_mut();
        listings.last_handle += 1;
        let handle = listings.last_handle;
        self.answer(request, &abi::OpenOut { handle, flags: 0, padding: 0 })
    }

    pub(super) fn release_dir(&self, request: &Request, handle: u64) -> Result {
        self.listings.borrow_mut().release(handle);
        self.done(request)
    }

    pub(super) async fn read_dir(&self, request: &Request, args: &abi::IoIn, plus: bool) -> Result {
        let (dir, page) = (request.ino, self.page(request, args).await?);
        self.check_reader(None, request.pid).await?;
        let dots =
            [(DOT, ".", dir), (DOT_DOT, "..", page.listing.parent)].map(|(at, name, ino)| {
                (at, Name(Bytes::from_static(name.as_bytes())), Entry { ino, kind: Kind::Dir })
            });
        let dots = dots.iter().map(|(cookie, name, entry)| (*cookie, name, entry));
        let named = page.rest(args.offset).iter().map(|(name, entry)| (name.cookie(), name, entry));

        let mut reply = Reply::new(self.caches.lifetimes(request), args.size, plus);
        for (cookie, name, entry) in dots.filter(|dot| dot.0 > args.offset).chain(named) {
            if !reply.has_room_for(name) {
                break;
            }
            // Attributes in this reply would undo their lifetime.
            let is_cached = || {
                self.caches.has_lifetime(entry.ino)
                    && self.caches.cached_meaning((request.node, name)) == Some(entry.ino)
            };
            let known = (plus && cookie > DOT_DOT && !is_cached())
                .then(|| self.known(&reply, request, name, entry));
            reply.push(known.flatten().unwrap_or_default(), name, entry, cookie);
        }
        reply.send(request);
        Ok(())
    }

    /// Answers a thread of ours with the names whose lifetimes it is time to renew.
    pub(super) fn renew(&self, request: &Request, args: &abi::IoIn) -> Result {
        let listing = self.client.cached_entries(request.ino, SMALL_DIRECTORY);
        let mut reply = Reply::new(self.caches.lifetimes(request), args.size, true);
        for (name, entry) in self.caches.due_names(request, listing) {
            if !reply.has_room_for(&name) {
                break;
            }
            if let Some(known) = self.known(&reply, request, &name, &entry) {
                let next = if reply.is_nearly_full() { UNFINISHED } else { FINISHED };
                reply.push(known, &name, &entry, next);
            }
        }
        reply.send(request);
        Ok(())
    }

    async fn page(&self, request: &Request, args: &abi::IoIn) -> Result<Rc<Page>> {
        let dir = request.ino;
        let kept = self.listings.borrow().pages.get(&args.handle).cloned();
        if kept.is_none()
            && args.offset > DOT_DOT
            && args.handle < self.listings.borrow().lost_below
        {
            tracing::warn!(%dir, "EIO: the daemon crashed in the middle of this listing");
            return Err(Errno::IO);
        }
        if let Some(page) = kept.filter(|page| page.serves(args.offset)) {
            return Ok(page);
        }
        let after = if args.offset <= DOT_DOT { 0 } else { args.offset };
        let listing = self.client.list(dir, after).await.map_err(|error| match error {
            Errno::STALE => Errno::NOENT,
            error => error,
        })?;
        let page = Rc::new(Page { user: request.caller.uid, after, listing });
        self.listings.borrow_mut().keep(args.handle, page.clone())?;
        Ok(page)
    }

    /// The page may be old by now, so only what tokens vouch for is put into the kernel's caches.
    fn known(
        &self,
        reply: &Reply,
        request: &Request,
        name: &Name,
        entry: &Entry,
    ) -> Option<abi::EntryOut> {
        self.client.trust_name(request.ino, name, Some(entry.ino))?;
        // It would get a spare id, which is of no use to the next lookup.
        if entry.kind == Kind::Dir && self.caches.is_displaced(entry.ino, (request.node, name)) {
            return None;
        }
        // The kernel would drop that directory's name.
        if self.caches.tenant((request.node, name)).is_some_and(|it| it != entry.ino) {
            return None;
        }
        let attr =
            self.client.cached_attr(entry.ino).filter(|it| !self.would_make_rival(it.ino))?;
        let tellable = self.caches.try_tell(&attr, self.caches.now(), Need::Reply);
        tellable.then(|| self.entry(&reply.lifetimes, request, name, Some(&attr), Occasion::Listed))
    }
}

/// The entries of one reply.
struct Reply<'a> {
    lifetimes: Lifetimes<'a>,
    bytes: Vec<u8>,
    room: usize,
    /// Where each entry's attributes are, if entries have them.
    attrs_at: Option<Vec<usize>>,
}

impl<'a> Reply<'a> {
    fn new(lifetimes: Lifetimes<'a>, room: u32, plus: bool) -> Self {
        let (bytes, attrs_at) = (Vec::with_capacity(4096), plus.then(Vec::new));
        Self { lifetimes, bytes, room: room as usize, attrs_at }
    }

    fn entry_len(&self, name_len: usize) -> usize {
        convert::dirent_len(name_len, self.attrs_at.is_some())
    }

    fn has_room_for(&self, name: &Name) -> bool {
        self.bytes.len() + self.entry_len(name.0.len()) <= self.room
    }

    /// Whether the entry after the next may not fit.
    fn is_nearly_full(&self) -> bool {
        self.bytes.len() + 2 * self.entry_len(NAME_MAX) > self.room
    }

    fn push(&mut self, attrs: abi::EntryOut, name: &Name, entry: &Entry, next: u64) {
        if let Some(attrs_at) = &mut self.attrs_at {
            attrs_at.push(self.bytes.len());
            self.bytes.extend_from_slice(attrs.as_bytes());
        }
        convert::push_dirent(&mut self.bytes, &name.0, entry.ino.0, entry.kind, next);
    }

    fn send(self, request: &Request) {
        self.lifetimes.send(request.unique, &self.bytes, || {
            let mut bytes = self.bytes.clone();
            for &at in self.attrs_at.iter().flatten() {
                if let Ok((attrs, _)) = abi::EntryOut::read_from_prefix(&bytes[at..]) {
                    let attrs = convert::without_lifetimes(&attrs);
                    bytes[at..][..size_of_val(&attrs)].copy_from_slice(attrs.as_bytes());
                }
            }
            bytes
        });
    }
}
