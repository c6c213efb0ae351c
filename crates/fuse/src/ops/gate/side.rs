//! The side gate, at which a job that has lost a lock is kept from splicing the files that it has open.
//!
//! A splice of cached pages, or at the end of a file, sends no request. The main gate would see it, but
//! shutting that slows every read on the node and fails some. So it stays shut only until a second one is up on
//! just the files that were open at the loss. That one ends with the daemon, and the next puts up its own.

use std::{
    cell::{Cell, RefCell},
    io,
    rc::Rc,
    time::Duration,
};

use baton_client::{Handle, REFRESHES_MAX};
use baton_fuse_sys::gate::Gate;
use baton_host::{Set, race};
use baton_wire::Ino;
use futures::{StreamExt, TryStreamExt, stream};

use super::Gatekeeper;
use crate::ops::Filesystem;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SideGate {
    pub(super) keeper: RefCell<Option<Rc<Gatekeeper>>>,
    is_winding_down: Cell<bool>,
}

impl Filesystem {
    pub(super) async fn keep_side_gate(self: Rc<Self>) {
        loop {
            self.host().sleep(LOOK_EVERY).await;
            let is_needed = !self.client.lost_locks().is_empty();
            if is_needed && let Err(error) = self.serve_side_gate().await {
                self.do_without_side_gate(error).await;
            }
        }
    }

    /// Returns once no lost lock is left.
    async fn serve_side_gate(self: &Rc<Self>) -> io::Result<()> {
        let keeper = Rc::new(Gatekeeper::of(Gate::new()?, &self.caches, false)?);
        self.side_gate.keeper.replace(Some(keeper.clone()));
        let serving = async {
            loop {
                for waiter in keeper.next_waiters(&self.caches).await? {
                    let (filesystem, keeper) = (self.clone(), keeper.clone());
                    self.host().spawn(async move {
                        let verdict = filesystem.check_holder(waiter.ino, waiter.thread).await;
                        keeper.answer(&filesystem.caches, waiter, verdict).await;
                    });
                }
            }
        };
        let marking = async {
            while !self.client.lost_locks().is_empty() {
                let ended = self.client.sessions_ended();
                if !self.caches.is_side_gate_up() && !self.side_gate.is_winding_down.get() {
                    match self.mark_open_files(&keeper).await {
                        Ok(()) if self.side_gate.is_winding_down.get() => {}
                        Ok(()) => self.caches.note_side_gate(Some(ended)),
                        Err(error) => self.do_without_side_gate(error).await,
                    }
                }
                self.host().sleep(LOOK_EVERY).await;
            }
            let cleared = keeper.gate.get_ref().take_off_files();
            keeper.changed.until(|| keeper.is_idle()).await;
            cleared
        };
        let outcome = race(serving, marking).await.into_inner();
        self.side_gate.keeper.take();
        self.caches.note_side_gate(None);
        outcome
    }

    async fn do_without_side_gate(&self, error: io::Error) {
        tracing::warn!(%error, "every read waits for the daemon, since a lost lock's files cannot be watched alone");
        self.host().sleep(RETRY_PAUSE).await;
    }

    async fn mark_open_files(&self, keeper: &Gatekeeper) -> io::Result<()> {
        let inos: Set<Ino> = (self.files.borrow().iter())
            .filter(|(_, file)| file.flags().reads())
            .filter_map(|(handle, _)| self.client.ino_of(Handle(*handle)))
            .collect();
        let mark = async |ino| {
            let gate = keeper.gate.get_ref().clone();
            let marked = self.caches.door.lend_file(ino, move |file| gate.put_on_file(file)).await;
            match self.caches.with_inode(ino, |inode| inode.handles > 0) {
                Some(true) => marked.ok_or(io::ErrorKind::NotFound)?,
                _ => Ok(()),
            }
        };
        stream::iter(inos).map(mark).buffer_unordered(REFRESHES_MAX).try_collect().await
    }

    /// The main gate takes its place meanwhile.
    pub fn wind_side_gate_down(&self, is_winding_down: bool) {
        self.side_gate.is_winding_down.set(is_winding_down);
        self.caches.note_side_gate(None);
    }

    /// Whether it could end without letting a call go unjudged.
    pub fn is_side_gate_idle(&self) -> bool {
        self.side_gate.keeper.borrow().iter().all(|keeper| {
            !self.caches.watch.borrow().is_gate_open()
                && keeper.is_idle()
                && !keeper.gate.get_ref().has_waiters()
        })
    }
}
