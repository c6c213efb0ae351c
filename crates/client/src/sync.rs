//! `fsync` and its kin: saving this mount's writes to a file, and having other mounts save theirs.

use std::rc::Rc;

use baton_wire::{
    Errno, Ino,
    shard::Query,
    token::{SaveStores, Saving, Stamp},
};
use futures::{FutureExt, StreamExt, channel::oneshot, future::join, stream};

use crate::{
    Client, Handle, Result,
    buffer::Buffer,
    files::{File, Open},
    recall::ANSWER_WITHIN,
    request::view_of,
};

/// How many files are written back at once. Each takes two threads.
const WRITE_BACKS_MAX: usize = 16;

/// What a file was like at some moment of a call, at which no other mount had its write token.
struct Sighting {
    version: u64,
    is_mapped_elsewhere: bool,
}

/// How far the leader's requests to save a mapping's stores have been served. One pass serves all that came before it.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoreSaves {
    wanted: Stamp,
    done: Stamp,
    failure: Option<Errno>,
}

impl Client {
    /// `fsync`: everything written to the file so far, on any mount, is on three disks, and no mount
    /// can show anything older. `appends` says whether the handle is an appender's: see `forfeits`.
    pub async fn sync(&self, handle: Handle, appends: bool) -> Result<()> {
        let has_had_token = self.give_back_at_first_sync(handle);
        let file = self.0.files.borrow().even_if_failed(handle)?.file.clone();
        let will_commit_under =
            file.buffer.borrow().as_ref().filter(|it| it.has_open_batch()).map(|it| it.token);
        let open = self.save(handle).await?;
        self.0.files.borrow_mut().losses.report(&open)?;
        if has_had_token {
            return self.settle(&file).await;
        }
        let is_token_proven = will_commit_under.is_some_and(|token| file.holds(token));
        // Our own commits are most often the last, and then nothing is left to settle after this.
        let (saved, settled) =
            join(self.save_others(&file, is_token_proven), self.settle(&file)).await;
        settled?;
        match saved {
            Ok(version) => self.settle_with_others(&file, version).await?,
            // The file has gone, and so has no writer.
            Err(Errno::STALE) => self.settle(&file).await?,
            Err(error) => return Err(error),
        }
        open.report_forfeits(appends)
    }

    /// Has other mounts commit their writes. Gives a version of the content that includes them all.
    ///
    /// Our own write token can end without our hearing of it. Only a commit that began during the call proves it.
    async fn save_others(&self, file: &File, is_token_proven: bool) -> Result<u64> {
        let _sync = file.syncs.enter(1).await;
        let granted_at = || file.buffer.borrow().as_ref().and_then(Buffer::version_if_kept);
        if let Some(version) = granted_at().filter(|_| is_token_proven) {
            return Ok(version);
        }
        let mut seen = match self.sight_in_cache(file) {
            Some(seen) => seen,
            None => self.sight_at_leader(file).await?,
        };
        if seen.is_mapped_elsewhere {
            let query = Query::SaveStores { ino: file.ino, nonce: self.0.host.random() };
            self.ask(file.ino.shard(), query).await?;
            seen = self.sight_at_leader(file).await?;
        }
        Ok(granted_at().unwrap_or(seen.version))
    }

    /// Call it before setting a file's mtime, which the saving of earlier stores would replace.
    pub async fn save_others_stores(&self, ino: Ino) -> Result<()> {
        // With the write token, the answer to our last change has said whether there is an owner.
        if self.has_write_token_unasked(ino) && !self.is_mapped_elsewhere(ino) {
            return Ok(());
        }
        let is_mapped = match self.cached(ino, |it| Some(it.is_mapped)) {
            Some(is_mapped) => is_mapped,
            None => view_of(&self.ask(ino.shard(), Query::Stat { ino }).await?, ino)?.is_mapped,
        };
        if is_mapped {
            self.ask(ino.shard(), Query::SaveStores { ino, nonce: self.0.host.random() }).await?;
        }
        Ok(())
    }

    fn sight_in_cache(&self, file: &File) -> Option<Sighting> {
        self.cached(file.ino, |it| {
            Some(Sighting { version: it.attr.content_version, is_mapped_elsewhere: it.is_mapped })
        })
    }

    async fn sight_at_leader(&self, file: &File) -> Result<Sighting> {
        let ino = file.ino;
        let answer = self.ask(ino.shard(), Query::Read { ino, offset: 0, len: 1 }).await?;
        let view = view_of(&answer, ino)?;
        if !view.is_watched {
            file.note_settled(view.attr.content_version);
        }
        Ok(Sighting { version: view.attr.content_version, is_mapped_elsewhere: view.is_mapped })
    }

    pub(crate) async fn on_save_stores(self, request: SaveStores) -> Saving {
        let SaveStores { session, ino, stamp } = request;
        if !self.session_is(session) {
            return Saving::NotMine;
        }
        let Some(file) = self.file_if_open(ino) else { return Saving::Done(Ok(())) };
        let before = file.store_saves.get();
        file.store_saves.set(StoreSaves { wanted: before.wanted.max(stamp), ..before });
        if before.done == before.wanted && before.done < stamp {
            self.spawn(|client| client.save_stores(file.clone()));
        }
        let is_done = || file.store_saves.get().done >= stamp;
        match self.0.host.timeout(ANSWER_WITHIN, file.changed.until(is_done)).await {
            // The shard counts what has gone with a session.
            _ if !self.session_is(session) => Saving::NotMine,
            Ok(()) => Saving::Done(file.store_saves.get().failure.map_or(Ok(()), Err)),
            Err(_) => Saving::Working(file.written_back() + file.progress.get()),
        }
    }

    /// It never gives up: that this node is cut off is no reason for another's call to fail.
    async fn save_stores(self, file: Rc<File>) {
        while let StoreSaves { wanted, done, .. } = file.store_saves.get()
            && done < wanted
        {
            let losses = file.losses();
            self.0.kernel.write_back(file.ino).await;
            while self.drain(&file).await.is_err() {
                file.changed.wait().await;
            }
            file.changed.until(|| file.unlogged_losses.get() == 0).await;
            let failure = (file.losses() > losses).then(|| file.losses.get().1);
            file.store_saves.update(|it| StoreSaves { done: wanted, failure, ..it });
            file.changed.notify();
        }
    }

    /// As [`Self::sync`], for this mount's own changes only. It fails only for a loss of this handle's.
    pub async fn sync_own(&self, handle: Handle) -> Result<()> {
        self.sync_piece(handle, false).await
    }

    /// The same after one piece of a write. If another is sure to follow, the settling is left to that.
    ///
    /// Otherwise the call may be keeping the token in case one does. A refresh that needs it, which takes a
    /// truncation just before, ends once the call has lost it for sending nothing more.
    pub async fn sync_piece(&self, handle: Handle, has_sequel: bool) -> Result<()> {
        let open = self.save(handle).await?;
        open.check()?;
        if has_sequel { Ok(()) } else { self.settle(&open.file).await }
    }

    /// Waits until the file's writes have been committed, or lost.
    async fn save(&self, handle: Handle) -> Result<Rc<Open>> {
        let open = self.0.files.borrow().even_if_failed(handle)?;
        if open.check().is_ok() {
            self.drain(&open.file).await?;
        }
        Ok(open)
    }

    /// Fetches the stores into every mapping, and starts committing every buffer. It goes on if it is dropped.
    pub fn write_back_all(&self) -> impl Future<Output = ()> + use<> {
        let (done, is_done) = oneshot::channel::<()>();
        let files = self.0.files.borrow().all();
        let claimed =
            Vec::from_iter(files.iter().filter(|it| it.last_grant().is_some()).map(|it| it.ino));
        self.spawn(|client| async move {
            let write_back = |ino| client.0.kernel.write_back(ino);
            stream::iter(claimed).for_each_concurrent(WRITE_BACKS_MAX, write_back).await;
            client.seal_all();
            drop(done);
        });
        is_done.map(drop)
    }

    /// `syncfs`: [`Self::sync_own`] for every file. It fails once after any loss.
    pub async fn sync_all(&self) -> Result<()> {
        self.write_back_all().await;
        let files = self.0.files.borrow().all();
        let sync = async |file| {
            self.drain(file).await?;
            self.settle(file).await
        };
        futures::future::try_join_all(files.iter().map(sync)).await?;
        self.0.files.borrow_mut().losses.owed_to_syncfs.take().map_or(Ok(()), Err)
    }
}
