//! Counts what happens to each inode, but only while an operator is watching.

use std::{cell::RefCell, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{
    Ino,
    audit::{Busy, Tally},
    token::Token,
};

/// Counting stops this long after it was last asked for.
const WATCHED_FOR: Duration = Duration::from_secs(15);
/// Counts cover about this long.
const PERIOD: Duration = Duration::from_secs(1);
const INODES_MAX: usize = 64 * 1024;
const REPORTED_MAX: usize = 32;

#[derive(Default)]
pub struct Activity(RefCell<Option<Watch>>);

struct Watch {
    asked_at: Time,
    since: Time,
    total: Tally,
    inodes: Map<Ino, Tally>,
    /// The last whole period, so that several watchers can share it.
    last: Busy,
}

impl Activity {
    /// What happens to a name counts for its directory.
    pub fn count(&self, token: &Token, add: impl Fn(&mut Tally)) {
        if let Some(watch) = &mut *self.0.borrow_mut() {
            let ino = &token.ino();
            add(&mut watch.total);
            if watch.inodes.len() < INODES_MAX || watch.inodes.contains_key(ino) {
                add(watch.inodes.entry(*ino).or_default());
            }
        }
    }

    pub fn report(&self, now: Time) -> Busy {
        let mut watch = self.0.borrow_mut();
        let watch = watch.get_or_insert_with(|| {
            let (total, inodes, last) = Default::default();
            Watch { asked_at: now, since: now, total, inodes, last }
        });
        watch.asked_at = now;
        if now - watch.since >= PERIOD {
            let mut inodes: Vec<_> = std::mem::take(&mut watch.inodes).into_iter().collect();
            inodes.sort_by_key(|(ino, tally)| (std::cmp::Reverse(tally.sum()), *ino));
            inodes.truncate(REPORTED_MAX);
            let total = std::mem::take(&mut watch.total);
            watch.last = Busy { over: now - watch.since, total, inodes };
            watch.since = now;
        }
        watch.last.clone()
    }

    pub fn stop_if_unwatched(&self, now: Time) {
        self.0.borrow_mut().take_if(|watch| now - watch.asked_at > WATCHED_FOR);
    }
}
