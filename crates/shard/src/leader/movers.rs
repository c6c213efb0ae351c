//! The queue of mounts that are to claim the turn to move a directory, which the root's leader keeps.
//!
//! A claim goes to every mount, and all but the first in rank are withdrawn and made again. So only the head of this
//! queue makes one. The claims still decide who moves: to lose the queue, or let two through, costs only messages.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    SessionId,
    shard::Detail,
    timing::{HOLD, PUSH_LIMIT},
};

use super::{Leader, waits::Waits};

/// A waiter asks again after each [`HOLD`], so one that has not for this long may have failed.
const PLACE_LASTS: Duration = HOLD.saturating_mul(3);

/// Its rank, and its session.
type Mover = (u64, SessionId);

#[derive(Default)]
pub struct Movers {
    /// When each last asked.
    waiting: RefCell<BTreeMap<Mover, Time>>,
    /// Who has been let through, and when. Mounts heed a claim for [`PUSH_LIMIT`], and so do we.
    holder: Cell<Option<(Mover, Time)>>,
    wakes: Waits<Mover>,
}

impl Movers {
    fn first(&self, now: Time) -> Option<Mover> {
        let mut waiting = self.waiting.borrow_mut();
        while let Some(first) = waiting.first_entry() {
            if now - *first.get() < PLACE_LASTS {
                return Some(*first.key());
            }
            first.remove();
        }
        None
    }

    /// True if it has the turn.
    fn ask(&self, mover: Mover, now: Time) -> bool {
        let holder = self.holder.get().filter(|(_, since)| now - *since < PUSH_LIMIT);
        if holder.is_some_and(|(it, _)| it == mover) {
            return true;
        }
        self.waiting.borrow_mut().insert(mover, now);
        let is_next = holder.is_none() && self.first(now) == Some(mover);
        if is_next {
            self.waiting.borrow_mut().remove(&mover);
            self.holder.set(Some((mover, now)));
        }
        is_next
    }

    fn leave(&self, mover: Mover, now: Time) {
        self.waiting.borrow_mut().remove(&mover);
        self.holder.update(|holder| holder.filter(|(it, _)| *it != mover));
        self.first(now).inspect(|next| self.wakes.notify(next));
    }
}

impl Leader {
    pub(super) async fn queue_mover(&self, mover: Mover, is_over: bool) -> Detail {
        if is_over {
            self.movers.leave(mover, self.host().now());
        }
        // Nothing wakes it when another has run out of time.
        while !is_over && !self.movers.ask(mover, self.host().now()) {
            let _either_way = self.host().timeout(HOLD, self.movers.wakes.wait(mover)).await;
        }
        Detail::Done
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::NodeId;

    use super::*;

    fn mover(rank: u64) -> Mover {
        (rank, SessionId { node: NodeId(1), incarnation: 1 })
    }

    #[test]
    fn movers_go_one_at_a_time_in_the_order_of_their_ranks() {
        let (movers, now) = (Movers::default(), Time(0));
        let ask = |rank| movers.ask(mover(rank), now);
        assert_eq!([5, 9, 7, 5].map(ask), [true, false, false, true]);
        movers.leave(mover(5), now);
        assert_eq!([9, 7, 9].map(ask), [false, true, false]);
    }

    #[test]
    fn failed_movers_hold_the_others_up_once_and_not_each() {
        let (movers, start) = (Movers::default(), Time(0));
        (1..100).for_each(|rank| _ = movers.ask(mover(rank), start));
        assert!(!movers.ask(mover(100), start + PLACE_LASTS));
        assert!(movers.ask(mover(100), start + PUSH_LIMIT));
    }
}
