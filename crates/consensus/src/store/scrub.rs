//! Finding rot and lost writes in the state file before a restart or a cold read does.
//!
//! A free page may be torn or blank, so the file cannot simply be checked from end to end. Instead
//! every table is read once, after which each page in use has been read or written by this process,
//! and those pages are checked again and again. That reads the device, past redb's cache and the
//! kernel's.

use std::{rc::Rc, time::Duration};

use super::Store;
use crate::Error;

/// What is checked at a time, and the rest after it: 2 MiB a second.
const STEP_BYTES: u64 = 256 << 10;
const STEP_REST: Duration = Duration::from_millis(125);
/// The first reading goes at up to 32 MiB a second. A disk that ignores flushes loses writes as its
/// power goes, so damage is likeliest at a start, and the replica counts as a copy until it is found.
const FIRST_STEP_REST: Duration = Duration::from_millis(8);

impl Store {
    /// Ends when it finds damage, or the store has failed for another reason.
    pub async fn scrub(self: Rc<Self>) -> Option<()> {
        for (group, _) in self.replicas() {
            self.read_table(group).await?;
        }
        loop {
            self.host.sleep(self.config.checkpoint_every).await;
            self.check_pages().await?;
        }
    }

    async fn read_table(&self, group: u32) -> Option<()> {
        let mut after = None;
        // A view that was kept for long would keep redb from reusing pages.
        while let Some(view) = { self.groups.borrow().get(&group).map(|it| it.table.saved_view()) }
        {
            let reading = self.host.blocking(move || view.piece(after.as_deref(), STEP_BYTES));
            let (mut pairs, is_last) = self.health.check(reading.await)?;
            after = pairs.pop().map(|(key, _)| key);
            self.host.sleep(FIRST_STEP_REST).await;
            if is_last {
                break;
            }
        }
        Some(())
    }

    async fn check_pages(&self) -> Option<()> {
        let mut next = Some(0);
        while let Some(from) = next {
            next = self.check_stretch(from, STEP_BYTES).await?;
            self.host.sleep(STEP_REST).await;
        }
        Some(())
    }

    /// Checks about `bytes` of the pages that have been read or written, and gives where to go on.
    /// `None` if the store has failed, by this or otherwise.
    pub async fn check_stretch(&self, from: u64, bytes: u64) -> Option<Option<u64>> {
        // A page and its checksum are not written atomically.
        let _turn = self.state_writer.enter(1).await;
        if self.health.has_failed() {
            return None;
        }
        let (state, directory) = (self.state.borrow().clone(), self.directory.clone());
        let checking = self.host.blocking(move || {
            directory.check_names()?;
            let device = |buffer: &mut [u8], at| directory.read_state_from_device(buffer, at);
            Ok::<_, Error>(state.pages.check_known(from, bytes, device)?)
        });
        self.health.check(checking.await)
    }
}
