//! The cut that a snapshot makes through three shards, each of which logs its number when it pleases.
//!
//! Directory B is in A. One mount moves B out, and then writes a note. Another mount removes B's new
//! name, and a third moves A into B. Each move is a transaction between any two shards, under the lock
//! on moves. A snapshot with the second move but not the first would have a loop.

use stateright::{Model, Property};

use crate::when;

pub const NO_HALF: &str = "a snapshot has both halves of a move, or neither";
pub const NO_LOOP: &str = "a snapshot has no loop";
pub const CAUSES: &str = "a snapshot has all that led to what it has";

const SHARDS: usize = 3;
const LOCK_SHARD: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The coordinator logs the number that comes with a vote before it decides.
    VoteCarriesNumber,
    /// A participant logs the decision's number before it finishes.
    FinishCarriesNumber,
    /// So does the lock's shard, although that transaction only ever aborts.
    AbortCarriesNumber,
    /// A shard logs the number that a mount knows before it serves it.
    RequestCarriesNumber,
    /// A participant adds a commit to the snapshots that it has taken since the decision.
    AddLateCommits,
    /// A shard shows nothing of a snapshot that an older intent has claimed.
    ReadsAwaitIntents,
}

pub struct Cut {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Waiting,
    Locked,
    Prepared,
    Decided,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Move {
    coordinator: usize,
    participant: usize,
    stage: Stage,
    is_unlocked: bool,
    /// The lock's shard, and the participant, had logged the number when they voted.
    voted_late: [bool; 2],
    /// Whether the snapshot has the coordinator's half, and the participant's.
    is_in: [bool; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    has_logged: [bool; SHARDS],
    moves: [Move; 2],
    /// Once each has been made, whether the snapshot has it.
    note: Option<bool>,
    removal: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    LogNumber(usize),
    Advance(usize),
    Unlock(usize),
    WriteNote(usize),
    Remove,
}

impl Cut {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Under this rule, a shard waits for a number that the sender knew.
    fn wait(&self, rule: Rule, sender_knew: bool, has_logged: bool) -> Option<()> {
        when(!self.has(rule) || !sender_knew || has_logged)
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let (has_logged, first) = (state.has_logged, state.moves[0]);
        match action {
            Action::LogNumber(shard) => state.has_logged[shard] = true,
            Action::Advance(which) => {
                when(which == 0 || first.is_unlocked)?;
                self.advance(&mut state.moves[which], has_logged)?;
            }
            Action::Unlock(which) => {
                let it = &mut state.moves[which];
                when(it.stage >= Stage::Decided)?;
                self.wait(
                    Rule::AbortCarriesNumber,
                    has_logged[it.coordinator],
                    has_logged[LOCK_SHARD],
                )?;
                it.is_unlocked = true;
            }
            Action::WriteNote(shard) => {
                when(first.stage >= Stage::Decided && state.note.is_none())?;
                self.wait(Rule::RequestCarriesNumber, !first.is_in[0], has_logged[shard])?;
                state.note = Some(!has_logged[shard]);
            }
            Action::Remove => {
                when(first.stage == Stage::Finished && state.removal.is_none())?;
                state.removal = Some(!has_logged[first.participant]);
            }
        }
        Some(())
    }

    fn advance(&self, it: &mut Move, has_logged: [bool; SHARDS]) -> Option<()> {
        let [coordinator, participant] = [it.coordinator, it.participant].map(|it| has_logged[it]);
        match it.stage {
            Stage::Waiting => {
                (it.stage, it.voted_late[0]) = (Stage::Locked, has_logged[LOCK_SHARD])
            }
            Stage::Locked => (it.stage, it.voted_late[1]) = (Stage::Prepared, participant),
            Stage::Prepared => {
                self.wait(Rule::VoteCarriesNumber, it.voted_late.contains(&true), coordinator)?;
                (it.stage, it.is_in[0]) = (Stage::Decided, !coordinator);
            }
            Stage::Decided => {
                self.wait(Rule::FinishCarriesNumber, !it.is_in[0], participant)?;
                it.is_in[1] = !participant || it.is_in[0] && self.has(Rule::AddLateCommits);
                it.stage = Stage::Finished;
            }
            Stage::Finished => return None,
        }
        Some(())
    }

    /// Whether the snapshot shows both of the move's names by now.
    fn shows(&self, state: &State, it: &Move) -> bool {
        let is_claimed = matches!(it.stage, Stage::Prepared | Stage::Decided) && !it.voted_late[1];
        state.has_logged[it.coordinator]
            && state.has_logged[it.participant]
            && !(is_claimed && self.has(Rule::ReadsAwaitIntents))
    }
}

impl Model for Cut {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let pairs =
            (0..SHARDS).flat_map(|a| (0..SHARDS).map(move |b| (a, b))).filter(|(a, b)| a != b);
        let moves = pairs.map(|(coordinator, participant)| Move {
            coordinator,
            participant,
            ..Move::default()
        });
        let both = moves.clone().flat_map(|first| moves.clone().map(move |second| [first, second]));
        both.map(|moves| State { moves, ..State::default() }).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..SHARDS).flat_map(|it| [Action::LogNumber(it), Action::WriteNote(it)]));
        actions.extend((0..2).flat_map(|it| [Action::Advance(it), Action::Unlock(it)]));
        actions.push(Action::Remove);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.step(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_HALF, |model: &Self, state: &State| {
                state.moves.iter().all(|it| !model.shows(state, it) || it.is_in[0] == it.is_in[1])
            }),
            Property::always(NO_LOOP, |_, state: &State| {
                state.moves[0].is_in[0] || !state.moves[1].is_in[0]
            }),
            Property::always(CAUSES, |_, state: &State| {
                state.moves[0].is_in[0] || ![state.note, state.removal].contains(&Some(true))
            }),
            Property::sometimes("the cut passes between the moves", |_, state: &State| {
                let [first, second] = state.moves;
                first.is_in == [true; 2]
                    && second.stage == Stage::Finished
                    && second.is_in == [false; 2]
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::{Rule::*, *};
    use crate::{refute, verify};

    #[test]
    fn a_snapshot_is_a_whole_tree_whenever_each_shard_takes_it() {
        verify(Cut { without: None });
    }

    #[test]
    fn every_rule_of_a_snapshots_cut_is_needed() {
        for (rule, broken) in [
            (VoteCarriesNumber, &[NO_HALF, NO_LOOP][..]),
            (FinishCarriesNumber, &[NO_HALF, CAUSES]),
            (AbortCarriesNumber, &[NO_LOOP]),
            (RequestCarriesNumber, &[CAUSES]),
            (AddLateCommits, &[NO_HALF]),
            (ReadsAwaitIntents, &[NO_HALF]),
        ] {
            print!("without {rule:?}, ");
            let found = refute(Cut { without: Some(rule) });
            assert!(found.is_some_and(|it| broken.contains(&it)), "{rule:?}: {found:?}");
        }
    }
}
