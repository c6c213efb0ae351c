//! Polling for a moment rather than sleeping, while a role is busy.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_host::{Signal, Time};

use crate::clock;

const STREAK_GAP: Duration = Duration::from_millis(2);
const WARM_UP: Duration = Duration::from_millis(4);

/// The variants of `VARIANTS` ("mount,shard,store,pool,near;...") take turns of 100 ms, so that
/// they can be compared on a machine whose speed drifts.
pub(crate) fn knob(index: usize) -> u64 {
    static VARIANTS: std::sync::LazyLock<Vec<Vec<u64>>> = std::sync::LazyLock::new(|| {
        let text = std::env::var("VARIANTS").unwrap_or_default();
        text.split(';').map(|it| it.split(',').filter_map(|n| n.parse().ok()).collect()).collect()
    });
    let turn = clock::now().0 / 100_000_000;
    let turn = turn.wrapping_mul(turn).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    VARIANTS[turn as usize % VARIANTS.len()].get(index).copied().unwrap_or(0)
}

#[derive(Default)]
pub(crate) struct Vigil {
    knob: usize,
    last: Cell<Time>,
    streak_began: Cell<Time>,
    polling: Cell<bool>,
    wanted: Signal,
}

impl Vigil {
    pub(crate) fn start(role: baton_wire::Role) -> Rc<Self> {
        let knob = [9, 1, 2, 0, 9][role as usize];
        let vigil = Rc::new(Self { knob, ..Self::default() });
        tokio::task::spawn_local(vigil.clone().keep());
        vigil
    }

    pub(crate) fn stir(&self) {
        let now = clock::now();
        if now - self.last.replace(now) > STREAK_GAP {
            self.streak_began.set(now);
        } else if knob(self.knob) > 0 && now - self.streak_began.get() > WARM_UP && !self.polling.replace(true) {
            self.wanted.notify();
        }
    }

    async fn keep(self: Rc<Self>) {
        loop {
            self.wanted.until(|| self.polling.get()).await;
            while clock::now() - self.last.get() < Duration::from_micros(knob(self.knob)) {
                tokio::task::yield_now().await;
            }
            self.polling.set(false);
        }
    }
}
