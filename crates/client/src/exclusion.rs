//! Keeping other mounts from reading a file while this one has pages of it that programs can store into.
//!
//! Where `munmap` waits for no write-back, it is their loads that must wait. So the claim is *exclusive*: it
//! keeps the write token, and no page is filled before the other mounts have dropped theirs. Their next
//! read recalls the token, which goes back at the end of a yield of all the pages.

use std::{rc::Rc, time::Duration};

use baton_wire::Ino;

use crate::{Client, Hold, Result, files::File, stuck::HOLD_MAX};

/// Longer than a silent mount holds up a refresh, and well before the hold is broken.
const STUCK_AFTER: Duration = Duration::from_secs(HOLD_MAX.as_secs() / 2);

impl File {
    pub(crate) fn is_kept_for_pages(&self) -> bool {
        self.exclusion.borrow().as_ref().is_some_and(Hold::lasts)
    }

    pub(crate) fn has_lost_exclusion(&self) -> bool {
        self.exclusion.borrow().as_ref().is_some_and(|hold| !hold.lasts())
    }

    fn is_exclusion_in_the_way(&self) -> bool {
        self.exclusion.borrow().is_some()
            && self.buffer.borrow().as_ref().is_some_and(|it| it.is_wanted_back)
    }
}

impl Client {
    /// Call it once [`Kernel::hides_stores`](crate::Kernel::hides_stores) is true. It ends any other kind of
    /// claim, whether or not that is awaited.
    pub fn exclude_readers(&self, ino: Ino) -> impl Future<Output = Result<()>> {
        let file = self.file(ino);
        if !file.is_kept_for_pages() {
            self.start_yield(&file, 0..u64::MAX);
        }
        async move {
            self.wait_for_buffer(&file, || file.is_kept_for_pages() || !file.is_yielding()).await
        }
    }

    /// Gets the token, if the next claim is to be exclusive. That must come first: a yield waits for
    /// the answer to a claim that has been logged, and the token may be waiting for a yield.
    pub(crate) async fn hold_for_claim(&self, file: &Rc<File>) -> Result<Option<Hold>> {
        if !self.0.kernel.hides_stores(file.ino) {
            return Ok(None);
        }
        let _turn = self.take_turn(file).await?;
        self.hold_for_pages(file).await.map(Some)
    }

    pub(crate) fn yield_if_token_is_wanted(&self, file: &Rc<File>) {
        match (file.is_exclusion_in_the_way(), file.is_yielding()) {
            (true, false) => self.start_yield(file, 0..u64::MAX),
            (true, true) => file.changed.notify(),
            (false, _) => {}
        }
    }

    /// Ends if such a yield has saved nothing for a long time.
    pub async fn until_yield_is_stuck(&self, ino: Ino) {
        let file = self.file(ino);
        loop {
            file.changed.until(|| file.is_exclusion_in_the_way()).await;
            let progress = file.progress.get();
            let moves = || !file.is_exclusion_in_the_way() || file.progress.get() > progress;
            if self.0.host.timeout(STUCK_AFTER, file.changed.until(moves)).await.is_err() {
                return;
            }
        }
    }
}
