//! Reading directories.
//!
//! An offset is the cookie of the last name returned, so it stays right whatever changes. A handle
//! keeps the page that it is in, so a directory of one page is listed as it was at one instant.

use std::rc::Rc;

use baton_client::Listing;
use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    fs::{Entry, Kind, Name},
};
use bytes::Bytes;
use zerocopy::{FromBytes, IntoBytes};

use super::{Filesystem, Result, names::Occasion};
use crate::{
    cache::{Lifetimes, Need},
    kernel::{abi, convert, request::Request},
};

/// The cookies of `.` and `..`.
const DOT: u64 = 1;
const DOT_DOT: u64 = 2;

#[derive(Default)]
pub(super) struct Listings {
    last_handle: u64,
    pages: Map<u64, Rc<Page>>,
}

struct Page {
    after: u64,
    listing: Listing,
}

impl Page {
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
    pub(super) fn open_dir(&self, request: &Request) -> Result {
        let mut listings = self.listings.borrow_mut();
        listings.last_handle += 1;
        self.answer(request, &abi::OpenOut { handle: listings.last_handle, flags: 0, padding: 0 })
    }

    pub(super) fn release_dir(&self, request: &Request, handle: u64) -> Result {
        self.listings.borrow_mut().pages.remove(&handle);
        self.done(request)
    }

    pub(super) async fn read_dir(&self, request: &Request, args: &abi::IoIn, plus: bool) -> Result {
        let (dir, page) = (request.ino, self.page(request.ino, args).await?);
        let dots =
            [(DOT, ".", dir), (DOT_DOT, "..", page.listing.parent)].map(|(at, name, ino)| {
                (at, Name(Bytes::from_static(name.as_bytes())), Entry { ino, kind: Kind::Dir })
            });
        let dots = dots.iter().map(|(cookie, name, entry)| (*cookie, name, entry));
        let named = page.rest(args.offset).iter().map(|(name, entry)| (name.cookie(), name, entry));

        let lifetimes = self.caches.lifetimes();
        let prefix = if plus { size_of::<abi::EntryOut>() } else { 0 };
        let (mut reply, mut starts) = (Vec::new(), Vec::new());
        for (cookie, name, entry) in dots.filter(|dot| dot.0 > args.offset).chain(named) {
            let len = (prefix + size_of::<abi::Dirent>() + name.0.len()).next_multiple_of(8);
            let end = reply.len() + len;
            if end > args.size as usize {
                break;
            }
            if plus {
                starts.push(reply.len());
                let known =
                    (cookie > DOT_DOT).then(|| self.known(&lifetimes, request, name, entry));
                reply.extend_from_slice(known.flatten().unwrap_or_default().as_bytes());
            }
            let (name_len, kind) = (name.0.len() as u32, convert::type_bits(entry.kind) >> 12);
            let dirent = abi::Dirent { ino: entry.ino.0, next: cookie, name_len, kind };
            reply.extend_from_slice(dirent.as_bytes());
            reply.extend_from_slice(&name.0);
            reply.resize(end, 0);
        }
        lifetimes.send(request.unique, &reply, || without_lifetimes(reply.clone(), &starts));
        Ok(())
    }

    async fn page(&self, dir: Ino, args: &abi::IoIn) -> Result<Rc<Page>> {
        let kept = self.listings.borrow().pages.get(&args.handle).cloned();
        if let Some(page) = kept.filter(|page| page.serves(args.offset)) {
            return Ok(page);
        }
        let after = if args.offset <= DOT_DOT { 0 } else { args.offset };
        let listing = self.client.list(dir, after).await.map_err(|error| match error {
            Errno::STALE => Errno::NOENT,
            error => error,
        })?;
        let page = Rc::new(Page { after, listing });
        self.listings.borrow_mut().pages.insert(args.handle, page.clone());
        Ok(page)
    }

    /// The page may be old by now, so only what tokens vouch for is put into the kernel's caches.
    fn known(
        &self,
        lifetimes: &Lifetimes,
        request: &Request,
        name: &Name,
        entry: &Entry,
    ) -> Option<abi::EntryOut> {
        self.client.trust_name(request.ino, name, Some(entry.ino))?;
        let attr = self.client.cached_attr(entry.ino)?;
        let tellable = self.caches.try_tell(&attr, self.caches.now(), Need::Reply);
        tellable.then(|| self.entry(lifetimes, request, name, Some(&attr), Occasion::Listed))
    }
}

fn without_lifetimes(mut reply: Vec<u8>, starts: &[usize]) -> Vec<u8> {
    for &start in starts {
        if let Ok((entry, _)) = abi::EntryOut::read_from_prefix(&reply[start..]) {
            let entry = convert::without_lifetimes(&entry);
            reply[start..][..size_of_val(&entry)].copy_from_slice(entry.as_bytes());
        }
    }
    reply
}
