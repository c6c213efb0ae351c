//! Giving an append its true position if it has taken an old end for its offset, after a lapse.
//!
//! Appends that merely race are left alone, since a shared log would pay for a stop of its caller at nearly each.

use std::{cell::RefCell, os::fd::RawFd};

use baton_fuse_coherence::STEP_LIMIT;
use baton_fuse_proto::{abi::IoIn, request::Request};
use baton_fuse_sys::{
    call::Call,
    position::Correction,
    processes::{Descriptor, FileId},
};
use baton_host::Map;
use futures::channel::oneshot;

use crate::ops::Filesystem;

/// By the caller's thread. A call of several pieces has one for them all.
pub(in crate::ops) type Corrections = RefCell<Map<u32, Correction>>;

impl Filesystem {
    /// Whether the request's call is an append that can land anywhere, and leave no wrong position.
    pub(super) async fn can_correct_position(&self, request: &Request, args: &IoIn) -> bool {
        let Some(call) = Call::of(self.host(), request.pid).await else { return false };
        let by_descriptor = args.flags as i32 & libc::O_APPEND != 0;
        call.as_write().is_some_and(|write| write.appends(by_descriptor))
            && match call.advanced_descriptor() {
                Some(fd) => self.catch(request, fd).await,
                None => true,
            }
    }

    /// Call it before the reply to a piece that has landed at `offset`, and not where the kernel supposes.
    pub(in crate::ops) fn correct_position(&self, request: &Request, args: &IoIn, offset: u64) {
        if let Some(correction) = self.corrections.borrow().get(&request.pid) {
            correction.set_ends(args.offset + u64::from(args.size), offset + u64::from(args.size));
        }
    }

    /// Has the caller stop as it leaves the kernel. False if it cannot be traced, as under a debugger.
    async fn catch(&self, request: &Request, fd: RawFd) -> bool {
        let thread = request.pid;
        self.corrections.borrow_mut().retain(|_, it| !it.is_over());
        if self.corrections.borrow().contains_key(&thread) {
            return true;
        }
        let file = FileId { connection: self.holders.connection, ino: request.ino };
        let (correction, (sender, is_caught)) = (Correction::default(), oneshot::channel());
        let (job, descriptor) = (correction.clone(), Descriptor::new(thread, fd, file));
        drop(
            self.caches
                .borrowers
                .run(move |_| job.make(thread, descriptor, || _ = sender.send(()))),
        );
        // Attaching waits for an `execve` in the caller's process, which may be waiting for our reply.
        let _either_way = self.host().timeout(5 * STEP_LIMIT, is_caught).await;
        let is_caught = correction.settle();
        self.corrections.borrow_mut().extend(is_caught.then_some((thread, correction)));
        is_caught
    }
}
