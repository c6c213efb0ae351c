//! A gateway's names, attributes and listings.

use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};

use baton_client::{Expected, Listing, Renamed};
use baton_fuse_proto::{
    abi, convert,
    request::{Node, Request},
};
use baton_fuse_sys::{nfsd, stack::Stack};
use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Entry, Kind, Name, NewInode, RenameMode},
    token::Use,
};
use futures::future::join_all;

use super::{
    scope::TOP,
    server::{Server, later_or},
};
use crate::ops::{
    Result, check_other_nodes,
    owner::{OwnersRights, loses_set_group},
    pushes_for_rename,
    rights::{Act, Rights},
};

const FINDINGS_MAX: usize = 1024;
/// One to confirm a cached name, and one more if that fails.
const LOOKUPS_PER_NAME: u8 = 2;
/// Each takes up to 150 KB.
const LISTINGS_MAX: usize = 128;

/// What a thread was told of a name.
#[derive(Clone)]
struct Finding {
    thread: u32,
    dir: Ino,
    name: Name,
    entry: Option<Entry>,
    /// How often the thread's next lookup has been refused because of this.
    refusals: u8,
}

#[derive(Default)]
pub struct Names {
    /// The last lookups, from the newest.
    findings: RefCell<VecDeque<Finding>>,
    /// The last page of some open directories, each with the cookie after which it begins.
    listings: RefCell<Map<u64, (u64, Rc<Listing>)>>,
}

impl Server {
    /// The kernel asks for `.` to find the inode of a handle, and for `..` to find a directory's path.
    pub(super) async fn lookup(&self, request: &Request, name: &Name) -> Result {
        let attr = match &name.0[..] {
            b"." => Box::pin(self.scope.resolve(request.node)).await?,
            b".." => {
                let parent = Box::pin(self.scope.resolve(request.node)).await?.parent;
                Box::pin(self.client.stat(parent)).await?
            }
            _ => {
                let found = self.client.lookup(request.ino, name).await?;
                if let Some(found) = &found {
                    self.refuse_false_twin(request, name, found.ino).await?;
                }
                self.note_finding(request, name, found);
                found.ok_or(Errno::NOENT)?
            }
        };
        self.refresh(request, &attr).await?;
        self.answer(request, &self.scope.entry(&attr))
    }

    fn note_finding(&self, request: &Request, name: &Name, found: Option<Attr>) {
        let mut findings = self.names.findings.borrow_mut();
        findings.truncate(FINDINGS_MAX - 1);
        let entry = found.map(|Attr { ino, kind, .. }| Entry { ino, kind });
        let (thread, dir, name) = (request.pid, request.ino, name.clone());
        findings.push_front(Finding { thread, dir, name, entry, refusals: 0 });
    }

    /// The kernel looks a rename's names up in turn, and if both mean one inode it reports success without asking.
    /// So the second must not find what another node has meanwhile moved there from the first.
    async fn refuse_false_twin(&self, request: &Request, name: &Name, ino: Ino) -> Result {
        let is_other =
            |it: &&Finding| it.thread == request.pid && (it.dir, &it.name) != (request.ino, name);
        let last = self.names.findings.borrow().iter().find(is_other).cloned();
        let Some(last) = last.filter(|it| {
            it.entry.is_some_and(|it| it.ino == ino) && it.refusals < LOOKUPS_PER_NAME
        }) else {
            return Ok(());
        };
        let stack = Box::pin(Stack::of_caller(self.host(), request.pid)).await;
        if stack.is_some_and(|it| !it.is_in_rename())
            || Box::pin(self.client.lookup(last.dir, &last.name))
                .await?
                .is_some_and(|it| it.ino == ino)
        {
            return Ok(());
        }
        self.names
            .findings
            .borrow_mut()
            .push_front(Finding { refusals: last.refusals + 1, ..last });
        Err(later_or(request, Errno::STALE))
    }

    /// The directory that the kernel will take for dead if a change to this name succeeds. It has just looked it up.
    fn victim(&self, request: &Request, dir: Ino, name: &Name) -> Option<Ino> {
        let findings = self.names.findings.borrow();
        let last =
            findings.iter().find(|it| (it.thread, it.dir, &it.name) == (request.pid, dir, name));
        last?.entry.filter(|it| it.kind == Kind::Dir).map(|it| it.ino)
    }

    pub(super) async fn get_attr(&self, request: &Request, args: &abi::GetAttrIn) -> Result {
        // The kernel asks this before it uses a name in the directory, so later requests are for the same one.
        let ino = if request.node == TOP { self.scope.find_top().await? } else { request.ino };
        // A handle comes with it when the kernel is about to read.
        let attr = match self.client.cached_attr(ino) {
            Some(attr) => attr,
            None if args.flags & abi::flag::GETATTR_HANDLE == 0 => {
                Box::pin(self.client.stat(ino)).await?
            }
            None => Box::pin(self.client.stat_for_read(ino)).await?,
        };
        if args.flags & abi::flag::GETATTR_HANDLE != 0 && self.has_lost_locks(args.handle) {
            return self.client_handle(args.handle).await.map(drop);
        }
        self.scope.check(&attr).await?;
        self.refuse_removed(request, &attr).await?;
        self.refresh(request, &attr).await?;
        self.answer_with_attr(request, &attr)
    }

    /// The keeper opens the mount point to reach a file by its handle. Files stay open when no directory is exported.
    pub(super) fn is_keepers_anchor(&self, request: &Request) -> bool {
        request.node == TOP && self.keeper.has_sent(request)
    }

    /// Answers for the exported directory while there is none, with one that only root may enter.
    pub(super) fn stand_in(&self, request: &Request) -> Result {
        let (ino, mode) = (request.ino.0, libc::S_IFDIR | 0o500);
        let attr = abi::Attr { ino, mode, nlink: 1, ..Default::default() };
        self.answer(request, &convert::attr_out(attr, Duration::ZERO))
    }

    /// A client uses a cached name's handle without asking, and looks the name up again only after `ESTALE`.
    /// Whoever has the file open may go on. That includes its `CLOSE`, which begins with a `GETATTR`.
    pub(super) async fn refuse_removed(&self, request: &Request, attr: &Attr) -> Result {
        if attr.nlink > 0 || !nfsd::may_be_thread(request.pid) {
            return Ok(());
        }
        // The server shares an open file among clients, so of a second `OPEN` we see only the check of permissions.
        let stack = Box::pin(Stack::of_caller(self.host(), request.pid)).await;
        match self.is_open_in_nfsd(attr.ino) && stack.is_some_and(|it| !it.is_in_nfs_open()) {
            true => Ok(()),
            false => Err(Errno::STALE),
        }
    }

    fn answer_with_attr(&self, request: &Request, attr: &Attr) -> Result {
        self.pages.note_size(attr);
        self.answer(request, &convert::attr_out(convert::attr(attr), Duration::ZERO))
    }

    pub(super) async fn set_attr(&self, request: &Request, args: &abi::SetAttrIn) -> Result {
        let (ino, mut set) = (request.ino, convert::set_attr(args));
        if nfsd::may_be_thread(request.pid) {
            self.refuse_removed(request, &self.client.stat(ino).await?).await?;
        }
        if set.size.is_none() {
            self.scope.check_ino(ino).await?;
            if set.mtime.is_some() && self.client.stat(ino).await?.kind == Kind::File {
                self.client.save_others_stores(ino).await?;
            }
            return self.answer_with_attr(request, &self.set_attr_for(request, set).await?);
        }
        let is_by_name = args.valid & abi::set::HANDLE == 0;
        if !is_by_name {
            self.client_handle(args.handle).await?;
        } else {
            check_other_nodes(&self.client, &self.client.stat(ino).await?, Some(Use::Write))
                .await?;
        }
        if set.drop_privileges {
            set.drop_set_group = loses_set_group(request, &self.client.stat(ino).await?);
        }
        let (act, truncate) =
            (is_by_name.then_some(Act::Write(ino)), || self.client.truncate(ino, set));
        let (attr, unsettled) = self.if_allowed(request, act.as_slice(), truncate).await?;
        unsettled.settle().await?;
        self.answer_with_attr(request, &attr)
    }

    pub(super) async fn make(&self, request: &Request, name: &Name, inode: NewInode) -> Result {
        let make = || self.client.make(request.ino, name, inode.clone());
        match self.if_allowed(request, &[Act::AddName(request.ino)], make).await {
            Ok(attr) => self.answer(request, &self.scope.entry(&attr)),
            // The NFS server makes a file this way for any `O_CREAT`. At its next try it finds the one that is there.
            Err(Errno::EXIST) if inode.kind == Kind::File => Err(later_or(request, Errno::EXIST)),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn link(&self, request: &Request, ino: Ino, name: &Name) -> Result {
        let link = || self.client.link(ino, request.ino, name);
        let attr = self.if_allowed(request, &[Act::AddName(request.ino)], link).await?;
        self.pages.note_size(&attr);
        self.answer(request, &self.scope.entry(&attr))
    }

    pub(super) async fn remove(&self, request: &Request, name: &Name, directory: bool) -> Result {
        let victim = self.victim(request, request.ino, name).filter(|_| directory);
        let remove = || self.client.remove(request.ino, name, directory, victim, request.caller);
        let removed = self.if_allowed(request, &[Act::ChangeName(request.ino, name)], remove).await;
        if let Some(dir) = victim.filter(|_| removed.is_ok()) {
            self.client.push_place(dir).await;
        }
        self.answer_change(request, victim, removed)
    }

    pub(super) async fn rename(
        &self,
        request: &Request,
        args: &abi::Rename2In,
        name: &Name,
        to_name: &Name,
    ) -> Result {
        let (from, to) = ((request.ino, name), (self.scope.ino_of(Node(args.to_dir)), to_name));
        let mode = convert::rename_mode(args)?;
        let victim = self.victim(request, to.0, to_name).filter(|_| mode == RenameMode::Replace);
        let expected = Expected { victim, ..Default::default() };
        let rename = || self.client.rename(from, to, mode, expected, request.caller);
        let acts = [from, to].map(|(dir, name)| Act::ChangeName(dir, name));
        let renamed = self.if_allowed(request, &acts, rename).await;
        if let Ok(renamed @ Renamed { moved, other, .. }) = renamed {
            // Other mounts' kernels keep paths of their own.
            let entries = [moved].into_iter().chain(other.filter(|it| *it != moved));
            let dirs = entries.filter(|it| it.kind == Kind::Dir);
            join_all(dirs.map(|it| self.client.push_place(it.ino))).await;
            let swapped = other.filter(|_| mode == RenameMode::Exchange);
            if let Some(pushes) = pushes_for_rename(&self.client, [from, to], renamed, swapped) {
                pushes.await;
            }
        }
        self.answer_change(request, victim, renamed.map(drop))
    }

    fn answer_change(&self, request: &Request, victim: Option<Ino>, outcome: Result) -> Result {
        match outcome {
            Ok(()) => self.answer(request, &()),
            // The name has come to mean something else, and must be looked up again.
            Err(Errno::STALE) if victim.is_some() => Err(later_or(request, Errno::STALE)),
            Err(error) => Err(error),
        }
    }

    pub(super) fn open_dir(&self, request: &Request) -> Result {
        self.answer(request, &abi::OpenOut { handle: request.unique, ..Default::default() })
    }

    pub(super) fn release_dir(&self, request: &Request, handle: u64) -> Result {
        self.names.listings.borrow_mut().remove(&handle);
        self.answer(request, &())
    }

    /// A name's cookie depends on nothing else, so a listing can go on through any gateway.
    pub(super) async fn read_dir(&self, request: &Request, io: &abi::IoIn) -> Result {
        let page = self.page(request.ino, io).await?;
        self.scope.check_ino(request.ino).await?;
        let dots = [(&b"."[..], 1, request.ino), (b"..", 2, page.parent)];
        let dots = dots.into_iter().map(|(name, cookie, ino)| (name, cookie, ino, Kind::Dir));
        let first = page.entries.partition_point(|(name, _)| name.cookie() <= io.offset);
        let entries = page.entries[first..].iter();
        let entries = entries.map(|(name, it)| (&name.0[..], name.cookie(), it.ino, it.kind));
        let mut bytes = Vec::new();
        for (name, cookie, ino, kind) in dots.filter(|it| it.1 > io.offset).chain(entries) {
            if bytes.len() + convert::dirent_len(name.len(), false) > io.size as usize {
                break;
            }
            convert::push_dirent(&mut bytes, name, ino.0, kind, cookie);
        }
        self.answer(request, &bytes[..])
    }

    async fn page(&self, dir: Ino, io: &abi::IoIn) -> Result<Rc<Listing>> {
        let will_do = |(after, page): &(u64, Rc<Listing>)| {
            let has_more = page.entries.last().is_some_and(|it| it.0.cookie() > io.offset);
            io.offset > 0 && *after <= io.offset && (has_more || page.last)
        };
        let kept = self.names.listings.borrow().get(&io.handle).cloned();
        if let Some((_, page)) = kept.filter(will_do) {
            return Ok(page);
        }
        let page = Rc::new(self.client.list(dir, io.offset).await?);
        let mut listings = self.names.listings.borrow_mut();
        if listings.len() >= LISTINGS_MAX {
            listings.clear();
        }
        listings.insert(io.handle, (io.offset, page.clone()));
        Ok(page)
    }
}
