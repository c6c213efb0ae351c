//! Keeping the machine from being suspended while attributes have lifetimes, for `cache::suspend`.
//!
//! Whoever suspends it first opens one of the [`Switches`]. That `open` waits at the gate until every lifetime is
//! over, and no more are given until nobody has such a file open.

use std::{rc::Rc, sync::Arc, time::Duration};

use crate::{
    kernel::{call::Call, gate::Gate, power::Switches, stack},
    ops::{Filesystem, OpenFlags},
};

/// How soon, and at last how often, all descriptors are searched while a switch is in use.
const LOOK_FIRST: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_secs(30);

impl Filesystem {
    pub(super) async fn watch_suspends(self: Rc<Self>, gate: Arc<Gate>) {
        let switches = match self.lookers.run(move |_| Switches::watch(&gate)).await {
            Some(Ok(switches)) => switches,
            Some(Err(error)) => {
                return tracing::warn!(%error, "a suspend could not be foreseen, so the kernel caches no attributes");
            }
            None => return,
        };
        let (suspends, mut pause) = (&self.caches.suspends, LOOK_FIRST);
        loop {
            let (switches, openers) = (switches.clone(), suspends.until_possible().await);
            let count = openers.len();
            let is_over = self.lookers.run(move |_| {
                !openers.into_iter().any(stack::may_be_opening)
                    && switches.are_unused().unwrap_or(false)
            });
            if is_over.await == Some(true) {
                suspends.rule_out(count);
                pause = LOOK_FIRST;
            } else {
                self.host().sleep(pause).await;
                pause = LOOK_EVERY.min(pause * 2);
            }
        }
    }

    /// Wait for this before the thread may open a switch.
    pub(super) async fn hold_suspender(&self, thread: u32) {
        let flags = Call::of(self.host(), thread).await.and_then(Call::as_open);
        if flags.is_none_or(|flags| OpenFlags::new(flags as u32, 0).writes()) {
            self.caches.suspends.expect(thread);
            self.caches.outlive_lifetimes().await;
        }
    }
}
