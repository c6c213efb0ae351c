//! Serving the calls that use the kernel's pages and size without asking: mappings and `sendfile`.

use std::{rc::Rc, time::Duration};

use baton_client::{Handle, Stake};
use baton_host::race;
use baton_wire::{Errno, Ino, fs::Attr};
use bytes::Bytes;
use futures::FutureExt;

use super::{Filesystem, Result};
use crate::{
    cache::{Freeze, Inode, Need},
    kernel::{abi, request::Request},
};

const LOOK_EVERY: Duration = Duration::from_millis(5);

impl Filesystem {
    /// Saves what has been stored into some dirty pages. A purge may be waiting for this.
    pub(super) async fn write_back(
        &self,
        request: &Request,
        args: &abi::IoIn,
        data: Bytes,
    ) -> Result {
        let ino = request.ino;
        self.note_write_back(ino);
        let Some(twins) = self.caches.writing_pages(ino, args, &data) else {
            tracing::warn!(%ino, "EIO: a crash has lost track of what was stored into a mapped page");
            return Err(Errno::IO);
        };
        let patch = self.client.patch(Handle(args.handle), args.offset, &twins, data);
        self.caches.transfer(ino, patch).await?;
        self.caches.raise_stake(ino, Stake::Writes);
        if self.caches.with_inode(ino, |inode| inode.has_closed_storer) == Some(true) {
            // A write-back is all that `munmap` waits for.
            Box::pin(race(self.until_pages_are_needed(ino), self.client.publish(ino))).await;
        }
        self.answer(request, &abi::SizeOut { size: args.size, padding: 0 })
    }

    /// Ends once a purge, the supervisor or a call that has the file's lock may be waiting for a write-back.
    /// That must then wait for other nodes no longer, since their refreshes may be waiting for those.
    async fn until_pages_are_needed(&self, ino: Ino) {
        let calm = self.caches.calm_since();
        let is_unlocked = |inode: &mut Inode| inode.late().is_none() && !inode.is_allocating;
        while calm.is_some_and(|since| self.caches.calm_since() == Some(since))
            && self.client.is_renewing()
            && !self.caches.is_frozen(ino)
            && self.caches.with_inode(ino, is_unlocked) == Some(true)
        {
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Gives the kernel an open file's current size, and takes its pages if they may be old. One pass
    /// is enough, since whatever is read afterwards is at least as new.
    pub async fn refresh(&self, ino: Ino) -> Result {
        let (began, stood_in) = self.caches.want_refresh(ino);
        let in_person = async {
            let attr = self.bring_up_to_date(ino, Need::Pages).await?;
            attr.inspect(|attr| self.caches.refreshed(attr, began));
            Ok(())
        };
        let refreshed = race(in_person, stood_in.map(Ok)).await.into_inner();
        refreshed.map(|()| self.caches.vouch_for_size(ino, began))
    }

    /// Waits for other nodes' refreshes, on behalf of a call that has frozen the file.
    pub(super) async fn settle_frozen(
        self: &Rc<Self>,
        (ino, freeze): (Ino, &Freeze<'_>),
        others: impl Future<Output = Result>,
    ) -> Result {
        let settled = freeze.settle(others, async || self.client.stat(ino).await).await;
        // The kernel's size may have been left too high, and a call that fails brings it none.
        if settled.is_err() || freeze.has_stood_in() {
            let filesystem = self.clone();
            self.host().spawn(async move { _ = filesystem.bring_up_to_date(ino, Need::End).await });
        }
        settled
    }

    /// An append that landed elsewhere than the kernel thinks has left it with the wrong size. No
    /// leader tells us of our own changes.
    pub(super) async fn refresh_after_appends(&self, ino: Ino) -> Result {
        let is_due = self.caches.with_inode(ino, |it| it.readers > 0 && it.has_stray_appends);
        if is_due != Some(true) {
            return Ok(());
        }
        let mark = |is_stray| self.caches.with_inode(ino, |it| it.has_stray_appends = is_stray);
        mark(false);
        self.bring_up_to_date(ino, Need::End).await.map(drop).inspect_err(|_| _ = mark(true))
    }

    /// A `read` is about to show bytes up to `end`, so the program may go on to store into them. The kernel
    /// cuts a write-back at its own size, and a read past the page cache does not raise that.
    pub(super) async fn make_storable(&self, ino: Ino, end: u64) -> Result {
        if self.caches.with_inode(ino, |it| it.storers > 0 && it.least_size() < end) == Some(true) {
            Box::pin(self.bring_up_to_date(ino, Need::End)).await?;
        }
        Ok(())
    }

    /// Gives the attributes that the kernel now has, unless it has none.
    async fn bring_up_to_date(&self, ino: Ino, need: Need) -> Result<Option<Attr>> {
        if self.caches.with_inode(ino, |_| ()).is_none() {
            return Ok(None);
        }
        // An open that is under way will do the rest, once it finds its own attributes superseded.
        let need = || match self.caches.with_inode(ino, |inode| inode.handles) {
            Some(1..) => need,
            _ => Need::Reply,
        };
        let since = self.caches.now();
        match self.client.stat(ino).await {
            Ok(attr) => self.tellable(attr, since, need()).await.map(Some),
            // The file has gone, and cannot change any more.
            Err(Errno::STALE) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
