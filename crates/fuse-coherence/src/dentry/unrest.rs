//! Guessing from a directory's recent past which of its names are about to be recalled.
//!
//! Such names get no lifetime, which affects speed and never answers. Dropping a name is cheap,
//! unless a local change holds the directory's lock while it waits for the shard. So we are far more
//! wary of a directory that this mount is changing too.

use std::time::Duration;

use baton_host::Time;

/// How long a recall or a change is remembered.
pub const COOL_DOWN: Duration = Duration::from_secs(5);
/// After this long with no recall, other nodes may have finished adding names.
const PAUSE: Duration = Duration::from_millis(500);

/// What a reply says of a name.
#[derive(Clone, Copy)]
pub enum News {
    Absent,
    /// This mount has just made it.
    Made,
    /// It exists, and its inode has not changed for this long.
    Found(Duration),
}

#[derive(Default)]
pub struct Unrest {
    recalled_at: Option<Time>,
    /// When names were last seen to go, rather than just to be added.
    lost_at: Option<Time>,
    changed_here_at: Option<Time>,
}

impl Unrest {
    /// Another node is about to change something in the directory.
    pub fn recalled(&mut self, now: Time) {
        self.recalled_at = Some(now);
    }

    /// One name is recalled. A name that was made here rather than found says little by that: it is
    /// recalled as soon as another node looks. Names at risk are not cached, but keep the alarm up.
    pub fn recalled_name(&mut self, was_found: bool, now: Time) {
        self.recalled(now);
        if was_found || is_within(self.lost_at, COOL_DOWN, now) {
            self.lost_at = Some(now);
        }
    }

    pub fn changed_here(&mut self, now: Time) {
        self.changed_here_at = Some(now);
    }

    pub fn is_hot(&self, now: Time) -> bool {
        is_within(self.recalled_at, COOL_DOWN, now)
    }

    pub fn is_forgotten(&self, now: Time) -> bool {
        !self.is_hot(now) && !self.is_changed_here(now)
    }

    /// A directory that is only being added to threatens no name that is found there, however young.
    pub fn threatens(&self, news: News, now: Time) -> bool {
        let is_changed_here = self.is_changed_here(now);
        match news {
            News::Absent if !is_changed_here => is_within(self.recalled_at, PAUSE, now),
            News::Absent | News::Made => self.is_hot(now),
            News::Found(age) => {
                is_within(self.lost_at, COOL_DOWN, now) && (age < COOL_DOWN || is_changed_here)
            }
        }
    }

    fn is_changed_here(&self, now: Time) -> bool {
        is_within(self.changed_here_at, COOL_DOWN, now)
    }
}

fn is_within(event: Option<Time>, span: Duration, now: Time) -> bool {
    event.is_some_and(|time| time + span > now)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(0);

    #[test]
    fn names_are_trusted_until_one_goes_and_old_ones_until_this_mount_joins_in() {
        let mut unrest = Unrest::default();
        let threatened = |unrest: &Unrest| {
            [Duration::ZERO, COOL_DOWN].map(|age| unrest.threatens(News::Found(age), START))
        };
        unrest.recalled_name(false, START);
        assert_eq!(threatened(&unrest), [false, false]);
        assert!(unrest.threatens(News::Made, START));
        unrest.recalled_name(true, START);
        assert_eq!(threatened(&unrest), [true, false]);
        unrest.changed_here(START);
        assert_eq!(threatened(&unrest), [true, true]);
    }

    #[test]
    fn names_stay_at_risk_for_as_long_as_recalls_go_on() {
        let mut unrest = Unrest::default();
        unrest.recalled_name(true, START);
        unrest.recalled_name(false, START + PAUSE);
        assert!(unrest.threatens(News::Found(Duration::ZERO), START + COOL_DOWN));
        assert!(!unrest.threatens(News::Found(Duration::ZERO), START + PAUSE + COOL_DOWN));
    }

    #[test]
    fn absences_are_trusted_after_a_pause_unless_this_mount_changes_the_directory() {
        let mut unrest = Unrest::default();
        unrest.recalled(START);
        assert!(
            unrest.threatens(News::Absent, START) && !unrest.threatens(News::Absent, START + PAUSE)
        );
        unrest.changed_here(START);
        assert!(unrest.threatens(News::Absent, START + PAUSE));
    }
}
