//! Keeping our replies from taking a working directory's name, for `cache::workplaces`.
//!
//! `getcwd` fails in a directory whose name the kernel has dropped. It does that for a lookup that finds
//! anything else there, unless the error is `EINTR` or `ENOMEM`, and for a change that gives `ENOENT`.
//! So each such reply is first put to [`Filesystem::would_strand`]. Its call is otherwise answered as of
//! before the move, if a notice vouches for that, or told to try again.

use std::cell::RefCell;

use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::{init, stack::Stack};
use baton_host::{Map, Time};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name},
    timing::PUSH_LIMIT,
};

use crate::ops::{Filesystem, Result, create::REFUSAL_MEMORY};

/// The threads whose walks have lately been started again, when, and for which directory's move.
#[derive(Default)]
pub(in crate::ops) struct Restarts(RefCell<Map<u32, (Time, Ino)>>);

impl Restarts {
    pub fn sweep(&self, now: Time) {
        self.0.borrow_mut().retain(|_, (at, _)| now - *at < REFUSAL_MEMORY);
    }
}

impl Filesystem {
    /// Whether the directory lives on, and a program works there. If not, none enters it before the
    /// kernel has it under its true name again.
    async fn would_strand(&self, ino: Ino) -> bool {
        if !self.caches.keeps_id(ino) || self.is_removed(ino).await {
            return false;
        }
        self.caches.endanger(ino);
        // While the kernel keeps a lock, every try would fail alike.
        self.caches.following(ino).is_some_and(|it| it.held_for(self.host().now()) < PUSH_LIMIT)
            && self.caches.is_worked_in(ino).await
    }

    /// Call it before a lookup is told what it has found. Gives what to confirm the name with instead.
    pub(in crate::ops) async fn keep_workplace(
        &self,
        request: &Request,
        name: &Name,
        found: Option<Attr>,
    ) -> Result<Option<(Node, Attr)>> {
        let (caches, place) = (&self.caches, (request.node, name));
        let Some(ino) = caches.tenant(place) else { return Ok(None) };
        let is_same = found.is_some_and(|it| it.ino == ino);
        if is_same && (!caches.is_displaced(ino, place) || caches.is_arriving(ino, place)) {
            // A second try's spare id would take the name. Without one the call can only be refused again.
            let is_doomed = caches.retries.borrow().dooms(request.pid, place);
            if is_doomed && Box::pin(self.would_strand(ino)).await {
                caches.retries.borrow_mut().reprieve(request.pid);
            }
            return Ok(None);
        }
        // Our own thread may have to pass, to bring a directory to this name or below it.
        if caches.door.is_thread(request.pid) && found.is_some_and(|it| it.kind == Kind::Dir) {
            return Ok(None);
        }
        let stack = self.stack_of(request).await;
        if stack.as_ref().is_some_and(|it| it.looks_up_anew())
            || !Box::pin(self.would_strand(ino)).await
        {
            return Ok(None);
        }
        let has_replaced = async |old: Ino| {
            self.is_removed(old).await && self.has_name(request.ino, name, ino).await == Ok(true)
        };
        if let Some(found) = found.filter(|_| stack.is_some())
            && (is_same || Box::pin(has_replaced(found.ino)).await)
        {
            // We have lost track of its place, or our own rename has overtaken this lookup. Either way
            // this answer is true, and moves nothing.
            return Ok(caches.show_id(request, name, caches.own_node(ino)));
        }
        // The shard has the last word on a change.
        let shows = |sign: fn(&Stack) -> bool| stack.as_ref().is_some_and(sign);
        if shows(|it| it.looks_up_name_to_change() || it.is_in_unlink())
            && let Some(vouched) = caches.show_vouched(request, name)
        {
            return Ok(Some(vouched));
        }
        // A walk begins without references, and the kernel starts it again, once, after `ECHILD`.
        if init::keeps_names_through_errors()
            && !caches.door.is_thread(request.pid)
            && shows(Stack::is_in_restartable_walk)
            && self.restarts.0.borrow_mut().insert(request.pid, (self.host().now(), ino)).is_none()
        {
            caches.end_lifetime(request.ino).await;
            return Err(Errno(libc::ECHILD));
        }
        Err(Errno::INTR)
    }

    /// Wait for this before telling the kernel a directory's attributes. A walk that was started again holds no name yet.
    pub(in crate::ops) async fn hold_restarted_walk(&self, request: &Request) {
        let moved = self.restarts.0.borrow().get(&request.pid).map(|it| it.1);
        if let Some(ino) = moved.filter(|it| self.caches.following(*it).is_some())
            && self.stack_of(request).await.is_some_and(|it| it.walks_without_locks())
        {
            Box::pin(self.followed(ino, |_| false)).await;
        }
    }

    /// The error for a lookup that the cluster has not answered. Older kernels would drop the name for `EIO`,
    /// and programs repeat a call for `EINTR`.
    pub(in crate::ops) async fn error_in_outage(&self, request: &Request, name: &Name) -> Errno {
        if let Some(ino) = self.caches.tenant((request.node, name))
            && !init::keeps_names_through_errors()
            && !self.looks_up_anew(request).await
            && self.caches.workplaces().await.contains(&ino)
        {
            tracing::warn!(%ino, "ENOMEM for EIO, so that a working directory keeps its path");
            return Errno::NOMEM;
        }
        Errno::IO
    }

    /// Makes a change after which the kernel will take `victim` for dead. A last try still has one if a
    /// program works there. If another node has removed that meanwhile, nothing is left to guard.
    pub(in crate::ops) async fn sparing<T, F: Future<Output = Result<T>>>(
        &self,
        request: &Request,
        victim: Option<Ino>,
        change: impl Fn(Option<Ino>) -> F,
    ) -> Result<T> {
        let outcome = change(victim).await;
        if let (Err(Errno::STALE), Some(victim)) = (&outcome, victim)
            && self.refusals.may_be_last_try(request.pid)
            && self.is_removed(victim).await
        {
            return Box::pin(change(None)).await;
        }
        outcome
    }

    pub(in crate::ops) async fn is_removed(&self, ino: Ino) -> bool {
        matches!(self.client.stat(ino).await, Err(Errno::STALE) | Ok(Attr { nlink: 0, .. }))
    }

    /// The outcome to give for a change of these names. After `ESTALE` the kernel walks to them again.
    pub(in crate::ops) async fn keep_workplaces<T>(
        &self,
        request: &Request,
        places: &[(Node, &Name)],
        outcome: Result<T>,
    ) -> Result<T> {
        if matches!(outcome, Err(Errno::NOENT)) {
            for ino in places.iter().filter_map(|place| self.caches.tenant(*place)) {
                if Box::pin(self.would_strand(ino)).await {
                    return Err(Errno::STALE);
                }
            }
            self.caches.await_landing(request.pid);
        }
        outcome
    }

    /// A second try at a rename into a removed directory is refused when it checks its rights there. After `ENOENT` for the change
    /// itself, the kernel would drop the source's name.
    pub(in crate::ops) async fn refuse_move_into_removed(
        &self,
        request: &Request,
        dir: &Attr,
    ) -> Result {
        let is_move = |it: Stack| it.is_in_rename() && it.checks_end_of_path();
        match dir.nlink == 0
            && self.turns.is_target_parent(request)
            && self.stack_of(request).await.is_some_and(is_move)
        {
            true => Err(Errno::NOENT),
            false => Ok(()),
        }
    }

    /// Has a `chdir` wait while its directory may lack a name. True if it has waited, and must look again.
    pub(in crate::ops) async fn await_name(&self, request: &Request) -> bool {
        self.caches.is_endangered(request.ino)
            && self.stack_of(request).await.is_some_and(|it| it.enters_directory())
            // Otherwise there is nothing to wait for, and the caller would loop without ever yielding.
            && self.caches.keeps_id(request.ino)
            && Box::pin(self.followed(request.ino, |_| false)).await
    }
}
