//! Keeps a role's thread polling for a moment, on a CPU that would otherwise be idle.
//!
//! Waking a thread on an idle CPU costs more than most messages do. But a thread that polls loses
//! the precedence that a sleeper has over busy programs, so it stops as soon as it meets one.

use std::{cell::Cell, rc::Rc, thread, time::Duration};

use baton_host::Time;

use crate::clock;

/// Our own threads give a CPU back sooner than this. A program that computes keeps it for longer.
const RIVAL_KEEPS: Duration = Duration::from_millis(1);
/// How long there is no polling after that.
const REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Vigil {
    /// There while the task runs.
    until: Cell<Option<Time>>,
    rests_until: Cell<Time>,
}

impl Vigil {
    pub(crate) fn extend(self: &Rc<Self>, time: Duration) {
        let now = clock::now();
        if now >= self.rests_until.get() && self.until.replace(Some(now + time)).is_none() {
            tokio::task::spawn_local(self.clone().keep());
        }
    }

    async fn keep(self: Rc<Self>) {
        loop {
            // The role's other tasks and its sockets have their turn, and then other threads.
            tokio::task::yield_now().await;
            let offered = clock::now();
            thread::yield_now();
            let now = clock::now();
            if now - offered >= RIVAL_KEEPS {
                self.rests_until.set(now + REST);
                break;
            }
            if self.until.get().is_none_or(|until| now >= until) {
                break;
            }
        }
        self.until.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_lets_timers_run_and_ends_by_itself() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::LocalSet::new().block_on(&runtime, async {
            let vigil = Rc::new(Vigil::default());
            vigil.extend(Duration::from_millis(2));
            vigil.extend(Duration::from_millis(2));
            assert_eq!(Rc::strong_count(&vigil), 2, "one task polls");
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            assert_eq!((Rc::strong_count(&vigil), vigil.until.get()), (1, None));
        });
    }
}
