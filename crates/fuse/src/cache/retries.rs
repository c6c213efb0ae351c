//! Making sure that a removal or a rename which lost a race for its names cannot lose another.
//!
//! The shard refuses such a call with `ESTALE` if the kernel would kill or move the wrong inode. The
//! kernel then looks the names up and tries again, but only once. So the second try is given nothing
//! that could be wrong: its names get no lifetime, and a directory that it is to kill gets a spare
//! id that nobody else has. It can then go ahead whatever the names have come to mean.
//!
//! We cannot see which call a request belongs to, and the second try never comes if the kernel
//! refuses it by itself. So a guard is dropped only for what the thread has really been told since.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::fs::Name;
use serde::{Deserialize, Serialize};

use super::{Caches, nodes::hash};
use crate::kernel::request::{Node, Request};

/// Longer than any request may keep a thread between its two tries.
const MEMORY: Duration = Duration::from_secs(60);
/// A name takes up to two lookups, and a rename may have the same one twice.
const STAND_INS_MAX: u8 = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retries(Map<u32, Retry>);

/// One thread's second try. Names are known by their hashes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retry {
    /// Each name, and whether the thread has looked it up again, which ended any lifetime.
    names: Vec<(u64, bool)>,
    /// The name that is to be removed, and whether what the thread last found there may be killed:
    /// nothing, a file, or a directory under a spare id.
    doomed: Option<(u64, bool)>,
    stand_ins: u8,
    #[serde(skip)]
    lost_at: Time,
}

impl Retry {
    pub fn has_no_lifetime(&self, place: (Node, &Name)) -> bool {
        self.names.contains(&(hash(place), true))
    }

    pub fn kills_nothing_at(&self, place: (Node, &Name)) -> bool {
        self.doomed == Some((hash(place), true))
    }
}

impl Retries {
    fn expect(&mut self, thread: u32, places: &[(Node, &Name)], removes: bool, now: Time) {
        let names: Vec<_> = places.iter().map(|place| (hash(*place), false)).collect();
        let doomed = names.last().copied().filter(|_| removes);
        self.0.insert(thread, Retry { names, doomed, stand_ins: 0, lost_at: now });
    }

    /// Whether a second try relies on this name getting no lifetime.
    pub fn withholds(&self, place: (Node, &Name)) -> bool {
        self.0.values().flat_map(|retry| &retry.names).any(|(name, _)| *name == hash(place))
    }

    /// Notes the answer to a thread's lookup, even if it found nothing. True if it found a directory
    /// that is to get a spare id.
    ///
    /// The call keeps what it has found, under the parent's lock. Another thread, which confirms the
    /// name without that lock, may yet be told something older, but that does not reach this call.
    pub fn looked_up(&mut self, thread: u32, place: (Node, &Name), is_dir: bool) -> bool {
        let Some(retry) = self.0.get_mut(&thread) else { return false };
        let place = hash(place);
        retry.names.iter_mut().filter(|(name, _)| *name == place).for_each(|name| name.1 = true);
        let Some((_, is_safe)) = retry.doomed.as_mut().filter(|(name, _)| *name == place) else {
            return false;
        };
        *is_safe = retry.stand_ins < STAND_INS_MAX;
        let stands_in = is_dir && *is_safe;
        retry.stand_ins += u8::from(stands_in);
        stands_in
    }

    /// The thread asks for a change, which is its second try if it has one.
    pub fn take(&mut self, thread: u32) -> Retry {
        self.0.remove(&thread).unwrap_or_default()
    }

    /// Another thread's rename may have brought a lifetime to this name.
    pub fn disturb(&mut self, place: (Node, &Name)) {
        let marks = self.0.values_mut().flat_map(|r| r.names.iter_mut().chain(&mut r.doomed));
        marks.filter(|(name, _)| *name == hash(place)).for_each(|mark| mark.1 = false);
    }

    /// The second tries that a predecessor expected count as just announced.
    pub fn take_over(&mut self, now: Time) {
        self.0.values_mut().for_each(|retry| retry.lost_at = now);
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, retry| now - retry.lost_at < MEMORY);
    }
}

impl Caches {
    /// Wait for this before refusing a change with `ESTALE`. With `removes`, the last of its names
    /// is to lose its inode.
    pub async fn expect_retry(&self, request: &Request, places: &[(Node, &Name)], removes: bool) {
        self.retries.borrow_mut().expect(request.pid, places, removes, self.host.now());
        // An earlier reply must not start a lifetime after the second try's lookup has ended it.
        for &(dir, name) in places {
            let (tickets, _) = self.in_hand.borrow().concerning(dir, [name].into_iter());
            self.landed(tickets).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether thread 1 may remove a name unguarded after these lookups: by whom, and if of a directory.
    fn goes_ahead_after(lookups: &[(u32, bool)]) -> bool {
        let (mut retries, name) = (Retries::default(), Name::new(b"d").unwrap());
        let place = (Node(1), &name);
        retries.expect(1, &[place], true, Time(0));
        for &(thread, is_dir) in lookups {
            retries.looked_up(thread, place, is_dir);
        }
        retries.take(1).kills_nothing_at(place)
    }

    #[test]
    fn a_second_try_that_found_no_directory_goes_ahead_though_another_thread_then_finds_one() {
        assert!(goes_ahead_after(&[(1, false), (2, true)]));
        assert!(goes_ahead_after(&[(1, true), (1, false), (2, true)]));
    }

    #[test]
    fn a_call_stays_guarded_unless_its_own_thread_was_given_nothing_to_kill() {
        assert!(!goes_ahead_after(&[(2, false)]));
        assert!(goes_ahead_after(&[(1, true); STAND_INS_MAX as usize]));
        assert!(!goes_ahead_after(&[(1, true); STAND_INS_MAX as usize + 1]));
    }
}
