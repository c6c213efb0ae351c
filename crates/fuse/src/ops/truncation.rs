//! Truncating a file, and waiting for other nodes' kernels to show that if no `close` will.

use std::{rc::Rc, time::Duration};

use baton_client::{Hold, Unsettled};
use baton_fuse_coherence::{Freeze, OpenFlags};
use baton_fuse_proto::{abi, convert, request::Request};
use baton_fuse_sys::call::Call;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, SetAttr},
};
use futures::FutureExt;

use super::{
    Filesystem, Result,
    owner::loses_set_group,
    rights::{Act, Rights},
};

impl Filesystem {
    /// Serves a `SETATTR` that has a size.
    pub(super) async fn set_size(
        self: &Rc<Self>,
        request: &Request,
        args: &abi::SetAttrIn,
    ) -> Result {
        let ends = self.lock_ends(request.ino);
        let ino = self.own_file(request)?;
        self.check_not_running(request, ino).await?;
        let freeze = self.caches.freeze(ino);
        if !self.caches.may_truncate(ino, args.size).await {
            // Only a reply lets that knock go on, and after a success it could wipe out the caller's stores.
            // The kernel repeats a call by name.
            tracing::warn!(%ino, "a truncation must be repeated: the kernel is clearing the file's end");
            let is_by_name = args.valid & abi::set::HANDLE == 0;
            return Err(if is_by_name { Errno::STALE } else { Errno::INTR });
        }
        let mut hold = None;
        if self.needs_hold(ino) {
            hold = Some(self.client.hold(ino).await?);
        }
        let old_size = self.caches.size_below(ino, args.size).await;
        let set = self.unless_rollback(request, args, ends).await?;
        let by_name = (args.valid & abi::set::HANDLE == 0).then_some(Act::Write(ino));
        let truncation =
            self.if_allowed(request, by_name.as_slice(), || self.truncate(request, ino, set));
        let (own, unsettled) = self.truncate_unless_locked(request, args, truncation).await?;
        if unsettled.is_watched() && !self.is_settled_later(request, args).await {
            // Other nodes' refreshes wait for their reads, and those for the write token.
            hold = None;
            self.settle_frozen(
                (ino, &freeze),
                self.unless_in_way_of_yield(ino, unsettled.settle()),
            )
            .await?;
        }
        let attr = self.outcome((ino, &freeze), own, &mut hold).await?;
        self.refusals.end_call(request.pid);
        self.answering_with(request, &attr);
        let crop = old_size.map(|size| self.caches.crop_twin(ino, size));
        self.caches.with_inode(ino, |inode| inode.answered_truncation(hold.is_some()));
        if hold.is_some() || crop.is_some() {
            self.host().spawn(self.caches.await_caller(ino).map(|()| drop((hold, crop))));
        }
        // Older kernels keep this reply even if a recall has overtaken it, so it has no lifetime.
        self.answer(request, &convert::attr_out(convert::attr(&attr), Duration::ZERO))
    }

    /// Gives the attributes with which to answer a truncation that has left the file with `own`.
    async fn outcome(
        &self,
        (ino, freeze): (Ino, &Freeze<'_>),
        own: Attr,
        hold: &mut Option<Hold>,
    ) -> Result<Attr> {
        // What the file was like when the write token came, if that was after the truncation.
        let mut held: Option<Attr> = None;
        let outcome = |held: Option<Attr>| {
            let newest = freeze.newest(own);
            // The caller clears whatever lies beyond the reply's size, stores included. Pages that are owned
            // were yielded to any later change. Others may be old, so there a larger size waits for its refresh.
            let is_due = |held: &Attr| held.size < newest.size || self.caches.owns_pages(ino);
            held.filter(|held| held.version > newest.version && is_due(held)).unwrap_or(newest)
        };
        // Each wait may have let another size be told, a knock begin, or a reader open the file.
        loop {
            if hold.is_none() && self.needs_hold(ino) {
                *hold = Some(self.client.hold(ino).await?);
                // A held read must not hold out for a smaller size that the file has had meanwhile.
                self.tell_cut(held.insert(self.client.stat(ino).await?));
            }
            let attr = outcome(held);
            self.tell_cut(&attr);
            freeze.purge_last_page(attr.size).await;
            self.cut(&attr).await;
            if let Some(from) = self.caches.size_below(ino, attr.size).await {
                freeze.lengthen(from).await;
            }
            self.caches.outwait_rises(ino).await;
            if attr == outcome(held) && (hold.is_some() || !self.needs_hold(ino)) {
                return Ok(attr);
            }
        }
    }

    /// Until a truncation's caller has finished, the kernel takes no other size and waits for every
    /// page. A read that found the file shorter still could then be neither answered nor kept waiting.
    /// One that found it longer would bring bytes that the caller then clears. We hear of a first fault only
    /// once it has locked its page, so any handle that can read counts.
    fn needs_hold(&self, ino: Ino) -> bool {
        self.caches.with_inode(ino, |inode| inode.readers > 0 || inode.is_paged) == Some(true)
    }

    /// Whether the truncation is surely made through a descriptor that leaves that to its `close`.
    async fn is_settled_later(&self, request: &Request, args: &abi::SetAttrIn) -> bool {
        let flags = if args.valid & abi::set::HANDLE != 0 {
            self.files.borrow().get(&args.handle).map(|file| file.flags())
        } else {
            // The request for `O_TRUNC` is that of a truncation by name.
            let flags = Call::of(self.host(), request.pid).await.and_then(Call::as_open);
            flags.map(|flags| OpenFlags::new(flags as u32, 0))
        };
        flags.is_some_and(OpenFlags::settles_at_close)
            && self.barriers.cover_committed(request.ino).await
    }

    /// It must not wait for a purge, because the kernel holds back dirty pages until the reply.
    /// The pages keep their old version, so the next `GETATTR` purges them.
    pub(super) async fn truncate(
        &self,
        request: &Request,
        ino: Ino,
        mut set: SetAttr,
    ) -> Result<(Attr, Unsettled)> {
        if set.drop_privileges {
            set.drop_set_group = loses_set_group(request, &self.client.stat(ino).await?);
        }
        // A file that is being rewritten here is as restless as one that another node rewrites.
        let now = self.host().now();
        self.caches.with_inode(ino, |inode| {
            if inode.told().size > 0 {
                inode.recalled_at = Some(now);
            }
        });
        let (attr, unsettled) = self.client.truncate(ino, set).await?;
        self.cut(&attr).await;
        Ok((attr, unsettled))
    }

    async fn cut(&self, attr: &Attr) {
        // The knock that we wait for may be waiting for a read, which must not hold out for a
        // smaller size than this.
        self.tell_cut(attr);
        self.caches.may_grow_frozen(attr.ino, attr.size).await;
        self.tell_cut(attr);
    }

    pub(super) fn tell_cut(&self, attr: &Attr) {
        let now = self.caches.tick();
        self.caches.with_inode(attr.ino, |inode| inode.cut(attr, now));
    }
}
