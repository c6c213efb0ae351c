//! What the mount does each second. Its cost follows the files that have changed, and not those that are open or fenced.

use std::{rc::Rc, time::Duration};

use baton_fuse_coherence::TIDY_EVERY;
use baton_host::Task;
use baton_wire::Ino;

use super::Filesystem;

/// A lost lease changes every file at once. Requests and renewals are served between batches of so many.
const REVIEW_BATCH: usize = 256;
const REVIEW_PAUSE: Duration = Duration::from_millis(1);

impl Filesystem {
    pub fn start_upkeep(self: &Rc<Self>) -> Task {
        // The first walk to the door needs the root's lock, so take it while nobody else wants it.
        self.caches.door.hold();
        let filesystem = self.clone();
        self.host().spawn_owned(async move {
            loop {
                filesystem.host().sleep(TIDY_EVERY).await;
                filesystem.tidy().await;
            }
        })
    }

    async fn tidy(self: &Rc<Self>) {
        let caches = &self.caches;
        let may_stay = caches.renewer.keeps_open || caches.door.is_held_aside();
        if !self.files.borrow().is_empty() || may_stay && caches.door.is_attached() {
            caches.door.hold();
        } else {
            self.let_go_of_gate_if_detached();
        }
        caches.tidy();
        self.tend_witness().await;
        self.forget_held_pages();
        self.forget_mappers();
        self.forget_closed_paths();
        self.forget_followed_strays();
        self.refusals.sweep(self.host().now());
        self.restarts.sweep(self.host().now());
        let may_be_last_try = |thread| self.refusals.may_be_last_try(thread);
        self.turns.retain(may_be_last_try);
        self.second_opens.retain(may_be_last_try);
        caches.prune(self.client.files_max());
        self.activity.borrow_mut().inodes = caches.inodes() as u64;
        self.barriers.review();
        self.review_in_batches().await;
        self.look_for_report().await;
        self.samba_reads.borrow_mut().retain(|(handle, _), _| self.is_open(*handle));
        self.holders.review();
    }

    async fn review_in_batches(&self) {
        self.tend_debts();
        let inos = Vec::from_iter(self.client.take_files_to_review());
        for (number, batch) in inos.chunks(REVIEW_BATCH).enumerate() {
            if number > 0 {
                self.host().sleep(REVIEW_PAUSE).await;
            }
            batch.iter().for_each(|ino| self.review(*ino));
        }
        if !inos.is_empty() {
            self.holders.forget_ended_locks(&self.client, |handle| self.is_open(handle));
        }
    }

    /// For a new daemon, before it serves anything.
    pub(super) fn review_at_once(&self) {
        self.client.take_files_to_review().into_iter().for_each(|ino| self.review(ino));
    }

    /// Brings up to date what the supervisor and the next daemon would go by.
    fn review(&self, ino: Ino) {
        self.mark_fenced_handles(ino);
        self.caches.review_stakes(ino);
        self.update_debt(ino);
        self.review_locked_handles(ino);
        self.caches.heed_fences(ino);
    }

    fn is_open(&self, handle: u64) -> bool {
        self.files.borrow().contains_key(&handle)
    }
}
