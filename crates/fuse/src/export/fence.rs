//! Keeping what the NFS server got in one session out of the next.
//!
//! The shards refuse what an expired session sends. But the server may have older calls in its threads, sockets and
//! copies, whose clients have since made them, and later ones, through another gateway. And it takes the locks that
//! went with the session for held. Nothing tells such calls from new ones. So the server is served only in the session
//! in which it has been restarted. Its clients then send again what they still want, and their reclaims are refused.

use std::{
    cell::{Cell, RefCell},
    io,
    path::{Path, PathBuf},
    rc::Rc,
    time::Duration,
};

use baton_fuse_proto::request::{Request, UNKNOWN_THREAD};
use baton_fuse_sys::nfsd;
use baton_host::{Signal, race};
use baton_wire::{Errno, SessionId};

use super::server::{LATER, Server};
use crate::ops::Result;

const SESSION_POLL: Duration = Duration::from_millis(100);
const KERNEL_POLL: Duration = Duration::from_millis(5);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// `nfsd4_end_grace` shows the end before it stops taking reclaims, and sleeps in between only within these. They are
/// called through a table, so they exist.
const ENDING_GRACE: [&str; 2] = ["_grace_done", "_recdir_purge_old"];
/// It looks whether it may take a reclaim, and then asks us for the lock.
const LOCKING: [&str; 1] = [" nfsd4_lock+"];

#[derive(Default)]
pub struct Fence {
    /// The NFS server has nothing from before this one.
    pub session: Cell<Option<SessionId>>,
    turned_away: Signal,
    /// The server's threads that can bring no reclaim. A restart makes new ones.
    past_grace: RefCell<Vec<u32>>,
    wants_review: Cell<bool>,
    lock_turned_away: Signal,
}

impl Server {
    pub(super) fn is_fenced(&self) -> bool {
        self.fence.session.get().is_none_or(|it| self.client.session_id() != Some(it))
    }

    pub(super) fn check_fence(&self, request: &Request) -> Result {
        if self.is_fenced() && nfsd::may_be_thread(request.pid) {
            self.fence.turned_away.notify();
            return Err(LATER);
        }
        Ok(())
    }

    pub(super) async fn restart_nfsd_in_each_session(self: Rc<Self>, mountpoint: PathBuf) {
        loop {
            if self.is_fenced()
                && let Ok(session) = self.client.session().await
            {
                match self.restart_nfsd(&mountpoint).await {
                    Ok(()) => self.fence.session.set(Some(session)),
                    Err(error) => {
                        tracing::error!(%error, "NFS clients must wait: cannot restart the NFS server; see docs/nfs.md");
                        self.host().sleep(RETRY_AFTER).await;
                        self.fence.turned_away.wait().await;
                    }
                }
            }
            race(self.host().sleep(SESSION_POLL), self.fence.turned_away.wait()).await;
        }
    }

    async fn restart_nfsd(&self, mountpoint: &Path) -> io::Result<()> {
        if !nfsd::may_exist() {
            return Ok(());
        }
        tracing::info!(
            "this gateway has a new session, so it restarts the NFS server if that is running"
        );
        let mut child = nfsd::restart(mountpoint)?;
        loop {
            match child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(io::Error::other(status.to_string())),
                None => self.host().sleep(KERNEL_POLL).await,
            }
        }
    }

    /// Another node may have had the lock since the NFS server's restart. A request does not say whether it is a
    /// reclaim, but during a grace period the server lets through no other.
    pub(super) fn refuse_reclaims(&self, request: &Request) -> Result {
        if nfsd::is_in_grace() {
            self.fence.past_grace.take();
            return Err(Errno::AGAIN);
        }
        if request.pid == UNKNOWN_THREAD {
            tracing::warn!(
                "ENOLCK: the caller is outside this gateway's pid namespace, so its lock may be a reclaim"
            );
            return Err(Errno(libc::ENOLCK));
        }
        if !self.fence.past_grace.borrow().contains(&request.pid) {
            // The period may have ended since the server looked. It will look again.
            self.fence.wants_review.set(true);
            self.fence.lock_turned_away.notify();
            return Err(LATER);
        }
        Ok(())
    }

    pub(super) async fn find_threads_past_grace(self: Rc<Self>) {
        loop {
            self.fence.lock_turned_away.until(|| self.fence.wants_review.take()).await;
            // They are listed first, so that the period which is seen to be over is their own server's.
            let servers = self.kernel_threads("nfsd\0").await;
            if !nfsd::is_in_grace() {
                // The last client's `RECLAIM_COMPLETE` ends it, or else a worker of an unbound queue.
                let workers = self.kernel_threads("kworker/u").await;
                self.await_outside([workers, servers.clone()].concat(), &ENDING_GRACE).await;
                self.await_outside(servers.clone(), &LOCKING).await;
                self.fence.past_grace.replace(servers);
            }
        }
    }

    async fn kernel_threads(&self, name: &'static str) -> Vec<u32> {
        self.lookers.run(move |_| nfsd::kernel_threads(name)).await.unwrap_or_default()
    }

    async fn await_outside(&self, mut threads: Vec<u32>, functions: &'static [&str]) {
        while !threads.is_empty() {
            let mut left = threads.clone();
            let look = move |_: &_| {
                left.retain(|it| !nfsd::is_outside(*it, functions));
                left
            };
            threads = self.lookers.run(look).await.unwrap_or(threads);
            self.host().sleep(KERNEL_POLL).await;
        }
    }
}
