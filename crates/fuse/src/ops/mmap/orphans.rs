//! Bytes that direct I/O puts into a shared mapping whose pages have been purged meanwhile.
//!
//! A read from this mount is refused before that happens. Any other is beyond our reach, so the
//! [`Witness`] sees the loss, and the calls that would confirm those bytes report it. Only a trial
//! node mounts without a witness.

use std::{
    cell::{Cell, Ref, RefCell},
    io,
    os::fd::AsFd,
    time::Duration,
};

use baton_client::Handle;
use baton_fuse_proto::request::Request;
use baton_fuse_sys::{
    shortage,
    witness::{Findings, FlushState, Paths, Scope, Unseen, Witness, WriteBacks, drain_batches},
};
use baton_host::{Gate, Set, Time};
use baton_wire::{Errno, Ino};
use bytes::Bytes;

use crate::ops::{Filesystem, Result};

/// The name under which the supervisor keeps the witness.
const KEPT_AS: &str = "witness";
/// Attaching interrupts every CPU, so it is not done anew for each of a run of short mappings.
const STAYS_FOR: Duration = Duration::from_secs(5);
/// How long another file system's I/O may keep an orphan pinned before it is taken for a read.
const PIN_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(2);

pub(in crate::ops) struct Orphans {
    witness: RefCell<Option<Witness>>,
    /// Held while it is being attached or detached.
    linking: Gate,
    needed_at: Cell<Time>,
}

impl Default for Orphans {
    fn default() -> Self {
        let (witness, needed_at) = Default::default();
        Self { witness, linking: Gate::new(1), needed_at }
    }
}

/// Fails if a mount could have no witness.
pub fn vet_witness() -> io::Result<()> {
    Witness::load(0).map(drop).map_err(refusal)
}

fn refusal(cause: io::Error) -> io::Error {
    let text = format!(
        "this node cannot mount the tree, since it could not see direct I/O into a mapping being lost: \
         {cause}. That takes a kernel with BTF, and the right to use `bpf`"
    );
    io::Error::new(cause.kind(), text)
}

impl Filesystem {
    /// Call it before any request is served.
    pub fn start_witness(&self, is_trial: bool) -> io::Result<()> {
        let mut watch = self.caches.watch.borrow_mut();
        let shelf = watch.kept(KEPT_AS).map(|it| it.try_clone_to_owned()).transpose()?;
        // The shelf is bare only after an older release's crash, which has failed the files' writers anyway.
        let witness = shelf
            .and_then(|it| Witness::inherit(it, watch.connection()).ok())
            .map(Ok)
            .unwrap_or_else(|| {
                let witness = Witness::load(watch.connection())?;
                watch.keep(KEPT_AS, Some(witness.as_fd().try_clone_to_owned()?));
                Ok(witness)
            });
        let witness = witness.and_then(|witness| {
            if self.caches.features.waits_for_write_backs() {
                self.held_pages.start()?;
            } else if let Some(write_backs) = WriteBacks::load()? {
                self.caches.write_backs.get_or_init(|| write_backs);
            }
            let paths = Paths::load()?;
            self.caches.paths.get_or_init(|| paths.into());
            let flush_state = FlushState::load()?;
            self.barriers.flush_state.get_or_init(|| flush_state.into());
            Ok(witness)
        });
        match witness {
            Ok(witness) => {
                self.orphans.witness.replace(Some(witness));
                self.orphans.needed_at.set(self.host().now());
            }
            Err(cause) if !is_trial => return Err(refusal(cause)),
            Err(cause) => {
                tracing::warn!(
                    %cause,
                    "no eBPF tracepoints: bytes that direct I/O puts into a shared mapping can vanish with no error"
                );
                self.activity.borrow_mut().why_no_witness = Some(cause.to_string());
            }
        }
        Ok(())
    }

    /// Makes a read into the page cache, once the witness will see what becomes of those pages.
    pub(in crate::ops) async fn watch_pages(
        &self,
        ino: Ino,
        read: impl AsyncFn() -> Result<Vec<Bytes>>,
    ) -> Result<Vec<Bytes>> {
        loop {
            self.watch_file(ino).await?;
            let parts = read().await?;
            // The file may have been opened for writing meanwhile.
            if !self.is_unwatched(ino) {
                return Ok(parts);
            }
        }
    }

    /// Whether the witness would miss an orphan of this file.
    pub(in crate::ops) fn is_unwatched(&self, ino: Ino) -> bool {
        self.caches.needs_twins(ino) && self.lacks(Scope::Pages)
    }

    pub(in crate::ops) async fn watch_file(&self, ino: Ino) -> Result {
        if self.is_unwatched(ino) {
            Box::pin(self.attach_witness(Scope::Pages)).await?;
        }
        Ok(())
    }

    /// For a write through the page cache. `None` if there is no witness to say.
    pub(in crate::ops) fn unseen_pages_of(&self, request: &Request) -> Option<Unseen> {
        self.with_witness(|it| it.unseen_pages_of(&self.caches.device, request.unique)).ok()
    }

    /// For a write-back. `None` if the witness cannot say, so that any page may be held.
    pub(in crate::ops) fn held_pages_of(&self, request: &Request) -> Option<Vec<u64>> {
        let Some(witness) = self.attached_witness() else { return Some(Vec::new()) };
        witness.held_pages_of(&self.caches.device, request.unique).ok()
    }

    /// Makes a read past the page cache, unless its bytes would vanish. A refusal is `EINTR`: nothing
    /// has been read, and the same call will work. Gives the bytes, and whether they may be going into
    /// a mapping. If so, await nothing between this and the reply.
    pub(in crate::ops) async fn guard_buffer(
        &self,
        request: &Request,
        read: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<(Vec<Bytes>, bool)> {
        let parts = read.await;
        let len = parts.iter().flatten().map(Bytes::len).sum::<usize>();
        // If the listing fails, the read's orphans count as lost.
        let list = || self.attached_witness()?.pins_of(&self.caches.device, request.unique).ok();
        let mut pins = list().unwrap_or_default();
        if !pins.is_empty() && self.lacks(Scope::Landings) {
            Box::pin(self.attach_witness(Scope::Landings)).await?;
            pins = list().unwrap_or_default();
        }
        let Some(witness) = self.attached_witness() else { return Ok((parts?, false)) };
        let is_refused = len > 0 && pins.iter().any(|pin| witness.is_doomed(pin));
        if let Err(error) = witness.excuse(&pins, len > 0 && !is_refused) {
            tracing::warn!(%error, "a read into a mapping may be taken for a lost write");
        }
        if is_refused {
            tracing::debug!(
                request.pid,
                "EINTR: the mapping that a read would fill has been purged"
            );
            return Err(Errno::INTR);
        }
        Ok((parts?, !pins.is_empty()))
    }

    /// Whatever any read that has ended by now has put into this file's pages is written back, or recorded as lost.
    pub(in crate::ops) async fn settle_orphans(&self, ino: Ino) {
        if !self.caches.needs_twins(ino) {
            return;
        }
        self.save_held_pages(ino).await;
        let give_up = self.host().now() + PIN_PATIENCE;
        let mut looks = 0_u32;
        while Box::pin(self.record_orphans()).await.doubtful.contains(&ino) {
            if self.host().now() > give_up {
                self.attached_witness().inspect(|witness| witness.write_off_orphans_of(ino));
                tracing::warn!(%ino, "a purged page of a mapping is still pinned, perhaps for a read");
                return Box::pin(self.lose_stores(ino, Errno::IO)).await;
            }
            looks += 1;
            if looks.is_power_of_two() {
                self.lookers.run(|_| drain_batches()).await;
            }
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Call it regularly.
    pub(in crate::ops) async fn tend_witness(&self) {
        if self.attached_witness().is_none() {
            return;
        }
        self.record_orphans().await;
        let Some(_turn) = self.orphans.linking.try_enter(1) else { return };
        if let Err(error) = self.renew_witness().await {
            tracing::warn!(%error, "cannot replace the last daemon's witness of lost pages");
        }
        let now = self.host().now();
        if !self.mapped_files().is_empty() {
            self.orphans.needed_at.set(now);
        } else if now - self.orphans.needed_at.get() > STAYS_FOR
            && let Err(error) = self.detach_witness().await
        {
            tracing::warn!(%error, "cannot detach the witness of lost pages");
        }
    }

    async fn attach_witness(&self, scope: Scope) -> Result {
        let _turn = self.orphans.linking.enter(1).await;
        let attach = async || {
            let attach = self.with_witness(|witness| witness.attacher(scope))?;
            let links =
                self.lookers.run(|_| attach()).await.ok_or(io::ErrorKind::OutOfMemory)??;
            self.with_witness(|witness| witness.add_links(links))
        };
        if self.lacks(scope)
            && let Err(error) = shortage::outwait_as_task(self.host(), attach).await
        {
            tracing::error!(%error, "EIO: cannot attach the witness of lost pages");
            return Err(Errno::IO);
        }
        self.orphans.needed_at.set(self.host().now());
        Ok(())
    }

    async fn renew_witness(&self) -> io::Result<()> {
        let Some(attach) = self.with_witness(|witness| witness.renewer())? else { return Ok(()) };
        let links = self.lookers.run(|_| attach()).await.ok_or(io::ErrorKind::OutOfMemory)??;
        let old = self.with_witness(|witness| witness.replace_links(links))?;
        self.lookers.run(|_| drop(old)).await;
        Ok(())
    }

    async fn detach_witness(&self) -> io::Result<()> {
        let links = self.with_witness(Witness::take_links)?;
        self.lookers.run(|_| drop(links)).await;
        self.with_witness(|witness| witness.forget())
    }

    async fn record_orphans(&self) -> Findings {
        let Some(findings) = self.attached_witness().map(|it| it.findings(&self.caches.device))
        else {
            return Findings::default();
        };
        let mut findings = findings.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot ask the witness of lost pages");
            Findings { has_missed: true, ..Findings::default() }
        });
        if findings.has_missed {
            tracing::warn!("too many pages in use have been purged to tell which have lost bytes");
            findings.lost.extend(self.mapped_files());
        }
        // Taking a buffer dirties it, and the end of its mapping has it written back.
        let was_mapped =
            |ino: &Ino| self.caches.with_inode(*ino, |it| it.was_written_back) == Some(true);
        findings.lost.extend(findings.untracked.iter().copied().filter(was_mapped));
        for ino in &findings.lost {
            tracing::warn!(%ino, "direct I/O has filled a page of a mapping after its purge");
        }
        // Each is recorded at its first poll, so no other call finds the witness empty before that.
        futures::future::join_all(
            findings.lost.iter().map(|ino| self.lose_stores(*ino, Errno::IO)),
        )
        .await;
        findings
    }

    /// Those that programs may have stored into, since they opened them.
    fn mapped_files(&self) -> Set<Ino> {
        let files = self.files.borrow();
        let storers = files.iter().filter(|(_, file)| file.flags().may_store());
        let inos = storers.filter_map(|(handle, _)| self.client.ino_of(Handle(*handle)));
        inos.filter(|ino| self.caches.with_inode(*ino, |it| it.is_paged) == Some(true)).collect()
    }

    /// False if there is no witness at all.
    fn lacks(&self, scope: Scope) -> bool {
        self.orphans.witness.borrow().as_ref().is_some_and(|witness| !witness.sees(scope))
    }

    fn attached_witness(&self) -> Option<Ref<'_, Witness>> {
        let witness = self.orphans.witness.borrow();
        Ref::filter_map(witness, |it| it.as_ref().filter(|it| it.sees(Scope::Pages))).ok()
    }

    fn with_witness<T>(&self, action: impl FnOnce(&mut Witness) -> io::Result<T>) -> io::Result<T> {
        action(self.orphans.witness.borrow_mut().as_mut().ok_or(io::ErrorKind::NotFound)?)
    }
}
