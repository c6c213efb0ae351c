//! Renames between shards.
//!
//! Two shards have one name each, and each coordinates a rename of its name onto the other's, so
//! each is also a participant in a rival transaction. Messages may be late, lost or repeated without
//! limit. An attempt may time out and be made again, a leader may be deposed, and it then goes on
//! answering from what it knew.
//!
//! The checker keeps its own copy of the two names, and renames in it atomically. Whatever a lookup
//! could return must match that copy. Tokens are left to [`crate::tokens`], except for the one that
//! is peculiar to renames: the old name in the sender's kernel, which stays there until the answer.

mod steps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

pub const ATOMIC: &str = "every lookup sees whole renames only";
pub const AT_MOST_ONCE: &str = "no rename is applied twice";
pub const SENDER_IN_STEP: &str = "the sender's kernel has no old name once others see the new";

/// An index of the shards. A rename is known by the shard of its old name, which coordinates it.
type Side = usize;
/// What a name means.
type Entry = Option<char>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A prepared name can be neither looked up nor changed.
    Claim,
    /// A prepare checks that the name still means what it did when it was sighted.
    CheckSighting,
    /// A commit names the intent's place in the log, which a stray copy of the prepare cannot have.
    CommitByIndex,
    /// A coordinator that is still running a transaction does not call it aborted.
    ResolveKnowsRunning,
    /// A leader says nothing of a transaction from a later term.
    ResolveOnlyOwnPast,
    /// A participant confirms that it leads before it says that it has no intent left.
    ConfirmFinished,
    /// The outcome is logged with the decision, and a retry gets that.
    Receipts,
    /// The participant counts the sender as a holder of the new name, and its recall drops both.
    SenderHoldsNewName,
    /// A notice of the participant's new term also drops both names of a rename in flight.
    NoticeDropsBothNames,
}

pub struct Rename {
    /// How many transactions each coordinator may begin.
    pub attempts: [u8; 2],
    /// How many times a leader may be deposed.
    pub elections: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    shards: [Shard; 2],
    /// What each shard's previous leader knew when it was deposed.
    deposed: [Option<Shard>; 2],
    /// Every message ever sent about each rename. Any of them may arrive at any time.
    sent: [BTreeSet<Message>; 2],
    /// The kernel of the mount that asked for rename 0 can still serve the old name.
    sender_has_old_name: bool,
    /// Shard 1's leader will recall that mount before it shows anyone the new name.
    sender_is_ahead: bool,
    was_replaced: bool,
    /// The checker's knowledge.
    truth: [Entry; 2],
    renames: [u8; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    term: u8,
    entry: Entry,
    intent: Option<Intent>,
    /// How often each of the other's transactions has been prepared. It stands for a log index.
    prepares: BTreeMap<Txn, u8>,
    decisions: BTreeMap<Txn, u8>,
    has_receipt: bool,
    attempts: u8,
    /// Only in the leader's memory.
    running: Option<Plan>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Txn {
    term: u8,
    number: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Plan {
    txn: Txn,
    moved: char,
    /// What the new name meant when it was sighted.
    other: Entry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Intent {
    plan: Plan,
    index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Propose(Plan),
    Vote { txn: Txn, index: u8 },
    Finish { txn: Txn, commit: Option<u8> },
    Finished(Txn),
}

/// Which of a shard's leaders is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asked {
    Current,
    Deposed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Begin(Side),
    /// After a timeout, or a participant's refusal.
    Abort(Side),
    Deliver(Side, Message, Asked),
    /// The participant asks what has become of its intent.
    Resolve(Side, Asked),
    Elect(Side),
    /// A change within shard 1 gives its name to another file.
    Replace,
    RecallSender,
}

impl Rename {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What a lookup or a change would find, unless it has to wait.
    fn visible(&self, shard: &Shard) -> Option<Entry> {
        (shard.intent.is_none() || !self.obeys(Rule::Claim)).then_some(shard.entry)
    }
}

impl Model for Rename {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |truth: [Entry; 2]| State {
            shards: truth.map(|entry| Shard { entry, ..Shard::default() }),
            sender_has_old_name: true,
            truth,
            ..State::default()
        };
        vec![start([Some('a'), None]), start([Some('a'), Some('b')])]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for side in [0, 1] {
            actions.extend([Action::Begin(side), Action::Abort(side), Action::Elect(side)]);
            for asked in [Asked::Current, Asked::Deposed] {
                actions.push(Action::Resolve(side, asked));
                actions.extend(state.sent[side].iter().map(|it| Action::Deliver(side, *it, asked)));
            }
        }
        actions.extend([Action::Replace, Action::RecallSender]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.step(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ATOMIC, |model: &Self, state: &State| {
                let mut names = state.shards.iter().zip(state.truth);
                names.all(|(shard, truth)| model.visible(shard).is_none_or(|entry| entry == truth))
            }),
            Property::always(AT_MOST_ONCE, |_, state: &State| {
                state.renames.iter().all(|n| *n <= 1)
            }),
            Property::always(SENDER_IN_STEP, |model: &Self, state: &State| {
                let is_shown = model.visible(&state.shards[1]).is_some() && !state.sender_is_ahead;
                !(state.renames[0] > 0 && is_shown && state.sender_has_old_name)
            }),
            Property::always("some step can end every claim", |model: &Self, state: &State| {
                [0, 1].into_iter().all(|side| model.can_end_claim(state, side))
            }),
            Property::sometimes("both renames commit and are forgotten", |_, state: &State| {
                state.renames == [1, 1] && state.shards.iter().all(|it| it.decisions.is_empty())
            }),
        ]
    }
}
