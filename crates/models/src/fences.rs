//! A shard's leader that vouches for an expiry, and logs its fence only later or never.
//!
//! One session may write once. A reader that knows of its expiry asks either of two leaders, of which the first goes
//! on answering after it has been deposed. Each leader's map may be as old as it likes. Tokens are left to
//! [`crate::tokens`], where a leader that "has the fence" may be one that has vouched for it.

use stateright::{Model, Property};

use crate::when;

pub const NO_LATE_WRITE: &str = "no write of an expired session follows a read that knew of it";
pub const NO_AUTHOR_SPARED: &str = "the expiry of a session that has written is logged";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A fence that has been vouched for enters the log ahead of the next entry.
    FenceFirst,
    /// A leader does not vouch for a session for which it has proposed anything.
    LogOwnAuthors,
    /// Nor for one that it finds in its table.
    LogInheritedAuthors,
    /// It does not vouch from a map that shows its successor.
    VouchOnlyInOwnTerm,
    /// A new leader takes no change until it knows the expiries that preceded its announcement.
    ExpiryInAnnouncements,
}

pub struct Fences {
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    council: Map,
    leaders: [Leader; 2],
    /// The latest term. Only its leader can commit.
    term: usize,
    /// The checker's knowledge, not the protocol's.
    was_read: bool,
    was_written_late: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    has_expiry: bool,
    term: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    map: Map,
    /// The council's answer to its announcement.
    answer: Option<Map>,
    has_author: bool,
    has_vouched: bool,
    in_flight: Vec<Entry>,
    is_fenced: bool,
    is_written: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Fence,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Expire,
    Elect,
    Announce,
    Hear,
    Vouch,
    ProposeFence,
    ProposeWrite,
    Commit,
    Read,
}

impl Fences {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Leader {
    fn knows_expiry(&self) -> bool {
        self.is_fenced || self.has_vouched
    }

    fn propose(&mut self, entry: Entry) {
        if !self.in_flight.contains(&entry) {
            self.in_flight.push(entry);
        }
    }
}

impl Model for Fences {
    type State = State;
    /// By the leader of this term.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.leaders[0].answer = Some(Map::default());
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        let all = [Expire, Elect, Announce, Hear, Vouch, ProposeFence, ProposeWrite, Commit, Read];
        actions.extend((0..=state.term).flat_map(|term| all.map(|action| (term, action))));
    }

    fn next_state(&self, before: &State, (term, action): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let leader = &mut state.leaders[term];
        match action {
            Action::Expire => state.council.has_expiry = true,
            // Whatever it finds of the old leader's entries counts as committed before this.
            Action::Elect => {
                when(state.term == 0)?;
                let Leader { is_fenced, is_written, .. } = *leader;
                let has_author = is_written && self.obeys(Rule::LogInheritedAuthors);
                state.leaders[1] =
                    Leader { is_fenced, is_written, has_author, ..Leader::default() };
                state.term = 1;
            }
            Action::Announce => {
                when(leader.answer.is_none())?;
                state.council.term = term;
                leader.answer = Some(state.council);
            }
            Action::Hear => leader.map = state.council,
            Action::Vouch => {
                when(leader.map.has_expiry && !leader.has_author)?;
                when(leader.map.term <= term || !self.obeys(Rule::VouchOnlyInOwnTerm))?;
                leader.has_vouched = true;
            }
            Action::ProposeFence => {
                when(leader.map.has_expiry)?;
                leader.propose(Entry::Fence);
            }
            Action::ProposeWrite => {
                let must_know =
                    leader.answer?.has_expiry && self.obeys(Rule::ExpiryInAnnouncements);
                when(!leader.is_written && (leader.knows_expiry() || !must_know))?;
                if leader.has_vouched && self.obeys(Rule::FenceFirst) {
                    leader.propose(Entry::Fence);
                }
                leader.has_author |= self.obeys(Rule::LogOwnAuthors);
                leader.propose(Entry::Write);
            }
            Action::Commit => {
                when(term == state.term && !leader.in_flight.is_empty())?;
                match leader.in_flight.remove(0) {
                    Entry::Fence => leader.is_fenced = true,
                    Entry::Write if leader.is_fenced => {}
                    Entry::Write => {
                        leader.is_written = true;
                        state.was_written_late |= state.was_read;
                    }
                }
            }
            Action::Read => state.was_read |= leader.knows_expiry(),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_WRITE, |_, state: &State| !state.was_written_late),
            Property::always(NO_AUTHOR_SPARED, |_, state: &State| {
                let new = &state.leaders[1];
                !(state.leaders[0].is_written && new.has_vouched && !new.is_fenced)
            }),
            Property::sometimes("two leaders vouch, and log nothing", |_, state: &State| {
                let is_idle = |it: &Leader| !it.is_fenced && it.in_flight.is_empty();
                state.was_read && state.leaders.iter().all(|it| it.has_vouched && is_idle(it))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::{Rule::*, *};
    use crate::{refute, verify};

    #[test]
    fn safe_through_a_change_of_leader() {
        verify(Fences { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        let cases = [
            (FenceFirst, NO_LATE_WRITE),
            (LogOwnAuthors, NO_LATE_WRITE),
            (LogInheritedAuthors, NO_AUTHOR_SPARED),
            (VouchOnlyInOwnTerm, NO_LATE_WRITE),
            (ExpiryInAnnouncements, NO_LATE_WRITE),
        ];
        for (rule, broken) in cases {
            assert_eq!(refute(Fences { without: Some(rule) }), Some(broken), "{rule:?}");
        }
    }
}
