//! A logged promise that one mount has no token for the value, and gets none. With it, a new leader
//! need not wait for that mount, which has probably died with the old leader.
//!
//! The real promise rides on a change. Here it is an entry of its own, which may come before, with
//! or after the change, and may be made and lifted any number of times.
//!
//! A quorum's confirmation is good for a while, and may lapse at any step, like a window.

use super::{READER, Rule, State, Term, Tokens, WRITER, Who, leader::Leader, when};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Propose,
    Apply,
    /// The new leader finds in its log a promise that the old one had not applied.
    Inherit,
    Lift,
    Confirm,
    Lapse,
    /// The council says that the notice has settled for all but the one mount.
    OthersHaveSettled,
}

pub const ACTIONS: [Action; 7] = [
    Action::Propose,
    Action::Apply,
    Action::Inherit,
    Action::Lift,
    Action::Confirm,
    Action::Lapse,
    Action::OthersHaveSettled,
];

/// What one leader knows of the promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Promise {
    /// Only the first leader can be deposed, so only its confirmation is kept track of.
    pub is_confirmed: bool,
    is_proposed: bool,
    is_logged: bool,
    /// It is still in the log, but this leader no longer keeps it.
    is_ignored: bool,
    have_others_settled: bool,
}

impl Promise {
    pub fn inherited(self) -> Self {
        Self { is_logged: self.is_logged, ..Self::default() }
    }
}

impl Leader {
    pub fn may_change(&self) -> bool {
        self.is_serving || self.promise.is_logged && self.promise.have_others_settled
    }
}

impl Tokens {
    pub(super) fn promise_step(&self, state: &mut State, term: Term, action: Action) -> Option<()> {
        let (who, can_commit) = (self.withheld_from?, term == state.term);
        let (first, council) = (state.leaders[0].promise, &state.council);
        let leader = &mut state.leaders[term];
        let lacks_fence = council.expiry_notice.is_some() && !leader.has_fence;
        let promise = &mut leader.promise;
        match action {
            Action::Propose => {
                when(can_commit && !promise.is_logged)?;
                when(leader.is_serving || !self.obeys(Rule::PromiseOnlyWhenServing))?;
                when(!leader.holders[who].holds || !self.obeys(Rule::PromiseOnlyIfUnheld))?;
                promise.is_proposed = true;
            }
            Action::Apply => {
                when(promise.is_proposed)?;
                (promise.is_proposed, promise.is_logged) = (false, true);
            }
            Action::Inherit => promise.is_logged |= first.is_proposed && !leader.is_serving,
            Action::Lift => {
                when(leader.is_serving && can_commit && promise.is_logged)?;
                match self.obeys(Rule::LiftPromiseInLog) {
                    true => promise.is_logged = false,
                    false => promise.is_ignored = true,
                }
            }
            Action::Confirm => promise.is_confirmed |= can_commit && term == 0,
            Action::Lapse => promise.is_confirmed = false,
            Action::OthersHaveSettled => {
                when(!first.is_confirmed || !self.obeys(Rule::OutlastConfirmations))?;
                let other = if who == WRITER { READER } else { WRITER };
                let has_settled = self.has_settled_for(council, other, council.term_notice?);
                when(term == 1 && (has_settled || !self.obeys(Rule::OthersSettleFirst)))?;
                when(!lacks_fence || !self.obeys(Rule::ExpiryInAnnouncements))?;
                promise.have_others_settled = true;
            }
        }
        Some(())
    }

    pub(super) fn withholds(&self, Leader { promise, .. }: &Leader, who: Who) -> bool {
        let is_in_flight = promise.is_proposed && self.obeys(Rule::HonourPromiseInFlight);
        self.withheld_from == Some(who)
            && (promise.is_logged && !promise.is_ignored || is_in_flight)
    }
}
