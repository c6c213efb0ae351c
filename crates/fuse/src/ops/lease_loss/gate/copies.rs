//! `copy_file_range`, which cuts its length to the kernel's size before it comes to the gate.
//!
//! So one that begins among the bytes that a lapse has hidden would report the end of the file. The gate
//! cannot have it made again, and must refuse it, unless its thread is known to have begun it after the
//! kernel had those bytes. That holds for the next call of a thread that we have answered since. And a
//! copy that is under way is not answered before then, so a loop of them, as in `cp`, never gets that far.

use std::rc::Rc;

use baton_fuse_sys::call::Call;
use baton_wire::{Errno, Ino};

use crate::ops::{Filesystem, Result};

impl Filesystem {
    /// Judges a call at the gate, once its file has been refreshed. After `EPERM`, `cp` and most libraries
    /// go on with `read` if they have copied nothing yet.
    pub(super) async fn check_copy(&self, ino: Ino, thread: u32) -> Result {
        let hidden = self.caches.bytes_hidden_from(ino, thread);
        if hidden.is_empty() {
            return Ok(());
        }
        let Some(copy) = self.copy_by(thread).await else { return Ok(()) };
        match self.lookers.run(move |_| copy.copies_from(thread)).await.flatten() {
            Some(offset) if !hidden.contains(&offset) => Ok(()),
            _ => {
                tracing::warn!(%ino, "EPERM: a copy began at an end that had moved while this node was out of touch");
                Err(Errno::PERM)
            }
        }
    }

    /// Call it before answering a write, which may be a copy's.
    pub(in crate::ops) async fn catch_up_with_source(self: &Rc<Self>, thread: u32) {
        if self.gatekeeper.is_some() && self.caches.gate_may_be_shut() {
            Box::pin(async {
                let source = self.copy_by(thread).await?.copied_file(thread)?;
                self.catch_up_holding_a_lock(source).await;
                self.caches.note_caller(source, thread);
                Some(())
            })
            .await;
        }
    }

    pub(super) async fn copy_by(&self, thread: u32) -> Option<Call> {
        Call::of(self.host(), thread).await.filter(|call| call.is_copy())
    }
}
