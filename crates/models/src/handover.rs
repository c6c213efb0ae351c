//! The passing on of an ended session's locks and files, while a shard may still have a change of it in hand.
//!
//! The session ends in any of its ways at any time, with one change on its way to either of two leaders of a shard.
//! Time is reduced to the age of each leader's map. [`crate::fences`] has what a fence is, and [`crate::tokens`] the
//! waiting for windows.

use stateright::{Model, Property};

use crate::when;

pub const NO_LATE_CHANGE: &str = "no change of a session is taken after its lock has passed on";
pub const NO_LATE_WRITE: &str = "no write of an expired session follows a read that knew of it";

/// A leader whose map is this many ticks old is cut off.
const CUT_OFF: u8 = 2;

/// Most do not differ here, since none says anything of the shard: even after a whole lease of silence, a change may
/// be waiting at a leader that has only just been cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    Silence,
    Eviction,
    DeclaredDead,
    Rejoin,
    CrashReport,
    Leave,
    /// A transient mount leaves, and its lock passes on when it has been forgotten.
    Forgetting,
    /// A new council takes over, and knows nothing of the reports to the last.
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An expiry settles only when the shard has fenced it, or its leader must be cut off.
    AwaitShards,
    /// A leader that is cut off takes no change.
    StopWhenCutOff,
    /// Nor does it take one of a session that its map shows as expired, though it has yet to fence that.
    HeedTheMap,
    /// A new leader takes none until it has the map that preceded its announcement.
    ExpiryInAnnouncements,
    /// A new council assumes that every leader has just been answered.
    AssumeFreshMaps,
    /// A mount uses a short lease only while it knows of no expiry that the leader did not.
    DateShortLeases,
}

pub struct Handover {
    pub end: End,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// How long ago the session expired.
    expiry_age: Option<u8>,
    /// The latest term, and the latest that the council knows of.
    term: usize,
    announced: usize,
    /// How long the council has not heard from each leader's node.
    silences: [u8; 2],
    has_word_of_fence: bool,
    is_settled: bool,
    is_forgotten: bool,
    leaders: [Leader; 2],
    /// The reader's short lease, and whether its leader had the fence.
    short_lease: Option<bool>,
    /// The checker's knowledge, not the protocol's.
    has_passed_on: bool,
    was_read: bool,
    was_taken: bool,
    was_taken_late: bool,
    was_taken_after_read: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    map_age: u8,
    map_has_expiry: bool,
    /// Once it has been announced, whether the answer had the expiry.
    answer: Option<bool>,
    is_fenced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    End,
    Elect,
    Announce,
    /// The answer may be lost.
    Report {
        is_answered: bool,
    },
    Fence,
    Settle,
    Forget,
    PassOn,
    TakeChange,
    GrantShortLease,
    /// By a mount that knows of the expiry.
    ReadUnderLease,
    EndShortLease,
}

impl Handover {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Handover {
    type State = State;
    /// By the leader of this term.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.leaders[0].answer = Some(false);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        let reports = [true, false].map(|is_answered| Report { is_answered });
        let of_council = [Tick, End, Elect, Settle, Forget, PassOn];
        let of_leader = [Announce, Fence, TakeChange];
        let of_leases = [GrantShortLease, ReadUnderLease, EndShortLease];
        let all = [&reports[..], &of_council, &of_leader, &of_leases].concat();
        actions.extend((0..=state.term).flat_map(|term| all.iter().map(move |it| (term, *it))));
    }

    fn next_state(&self, before: &State, (term, action): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let (leader, has_expired) = (&mut state.leaders[term], state.expiry_age.is_some());
        match action {
            Action::Tick => {
                let maps = state.leaders.iter_mut().map(|it| &mut it.map_age);
                for age in maps.chain(&mut state.silences).chain(&mut state.expiry_age) {
                    *age = CUT_OFF.min(*age + 1);
                }
            }
            Action::End => {
                when(!has_expired)?;
                state.expiry_age = Some(0);
                if self.end == End::Recovery {
                    state.silences =
                        [if self.obeys(Rule::AssumeFreshMaps) { 0 } else { CUT_OFF }; 2];
                }
            }
            Action::Elect => state.term = 1,
            Action::Announce => {
                when(leader.answer.is_none())?;
                (leader.answer, state.announced) = (Some(has_expired), term);
            }
            Action::Report { is_answered } => {
                state.silences[term] = 0;
                state.has_word_of_fence |= leader.is_fenced && term >= state.announced;
                if is_answered {
                    (leader.map_age, leader.map_has_expiry) = (0, has_expired);
                }
            }
            Action::Fence => leader.is_fenced |= leader.map_has_expiry,
            Action::Settle => {
                let is_cut_off = state.expiry_age?.max(state.silences[state.announced]) == CUT_OFF;
                when(state.has_word_of_fence || is_cut_off || !self.obeys(Rule::AwaitShards))?;
                state.is_settled = true;
            }
            Action::Forget => state.is_forgotten |= state.is_settled && self.end == End::Forgetting,
            Action::PassOn => {
                when(state.is_settled && state.is_forgotten == (self.end == End::Forgetting))?;
                state.has_passed_on = true;
            }
            Action::TakeChange => {
                let must_know = leader.answer? && self.obeys(Rule::ExpiryInAnnouncements);
                when(term == state.term && !state.was_taken && state.short_lease.is_none())?;
                when(!leader.is_fenced && !must_know)?;
                when(leader.map_age < CUT_OFF || !self.obeys(Rule::StopWhenCutOff))?;
                when(!leader.map_has_expiry || !self.obeys(Rule::HeedTheMap))?;
                state.was_taken = true;
                state.was_taken_late = state.has_passed_on;
                state.was_taken_after_read = state.was_read;
            }
            Action::GrantShortLease => {
                when(term == 0 && state.term == 0)?;
                state.short_lease = Some(leader.is_fenced);
            }
            Action::ReadUnderLease => {
                when(state.short_lease? || !self.obeys(Rule::DateShortLeases))?;
                state.was_read |= has_expired;
            }
            Action::EndShortLease => state.short_lease = None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_CHANGE, |_, state: &State| !state.was_taken_late),
            Property::always(NO_LATE_WRITE, |_, state: &State| !state.was_taken_after_read),
            Property::sometimes("the lock passes on with no wait", |_, state: &State| {
                state.has_passed_on && state.expiry_age == Some(0) && state.silences == [0; 2]
            }),
            Property::sometimes("and beside a shard that says nothing", |_, state: &State| {
                state.has_passed_on && state.leaders.iter().all(|it| !it.map_has_expiry)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::{End::*, Rule::*, *};
    use crate::{refute, verify};

    const ENDS: [End; 8] =
        [Silence, Eviction, DeclaredDead, Rejoin, CrashReport, Leave, Forgetting, Recovery];

    #[test]
    fn safe_however_the_session_ends() {
        ENDS.into_iter().for_each(|end| verify(Handover { end, without: None }));
    }

    #[test]
    fn no_end_is_safe_without_the_shards() {
        for end in ENDS {
            let model = Handover { end, without: Some(AwaitShards) };
            assert_eq!(refute(model), Some(NO_LATE_CHANGE), "{end:?}");
        }
    }

    #[test]
    fn every_other_rule_is_needed() {
        let cases = [
            (StopWhenCutOff, NO_LATE_CHANGE),
            (HeedTheMap, NO_LATE_CHANGE),
            (ExpiryInAnnouncements, NO_LATE_CHANGE),
            (AssumeFreshMaps, NO_LATE_CHANGE),
            (DateShortLeases, NO_LATE_WRITE),
        ];
        for (rule, broken) in cases {
            assert_eq!(
                refute(Handover { end: Recovery, without: Some(rule) }),
                Some(broken),
                "{rule:?}"
            );
        }
    }
}
