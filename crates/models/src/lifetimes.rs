//! The lifetime of one inode's attributes in a mount's kernel.
//!
//! The kernel takes a reply in three steps: it lifts the mask that a notification has set, sets the lifetime, and
//! stores the values. A `stat` looks at all three with no lock, so it can fall between any two. A reply is discarded if
//! another has landed, or a notification has come, since its request was made.
//!
//! A program may act on its reply at any later time. The daemon's own threads do so before the window ends.

#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use crate::when;

pub const NEVER_OLD: &str = "what the kernel shows without asking is true";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    OnlyValuesSeenInInode,
    OnlyToOwnThreads,
    /// A notification alone does not count as ending a lifetime.
    EndByReply,
    SeeEndLand,
    EndBeforeOwnChange,
    EndBeforeSuspend,
}

pub struct Lifetimes {
    pub changes: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    Program,
    Fetcher,
    Ender,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reply {
    values: u8,
    has_lifetime: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Request {
    is_void: bool,
    reply: Option<Reply>,
}

/// The next step of the reply that the kernel is taking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    SetLifetime,
    StoreValues,
}

/// What the daemon knows of the lifetime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Over,
    Running,
    Ending,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    truth: u8,
    values: u8,
    is_masked: bool,
    has_lifetime: bool,
    landing: Option<(Caller, Reply, Stage)>,
    requests: [Option<Request>; 3],
    has_token: bool,
    record: Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ask(Caller),
    Answer(Caller),
    Wake(Caller),
    GoOnLanding,
    /// A notification, for whatever reason.
    Mask,
    BeginEnding,
    ReturnToken,
    OwnChange,
    OthersChange,
    WindowEnds,
    /// The window ends while the kernel's clock stands still.
    Suspend,
}

impl State {
    fn mask(&mut self) -> Option<()> {
        when(self.landing.is_none())?;
        self.is_masked = true;
        self.void_requests();
        Some(())
    }

    fn void_requests(&mut self) {
        self.requests.iter_mut().flatten().for_each(|request| request.is_void = true);
    }

    fn shows_unasked(&self) -> bool {
        self.has_lifetime && !self.is_masked
    }

    fn own_replies_have_landed(&self) -> bool {
        let in_hand = |it: Caller| self.requests[it as usize].is_some_and(|it| it.reply.is_some());
        self.landing.is_none() && !in_hand(Caller::Fetcher) && !in_hand(Caller::Ender)
    }
}

impl Lifetimes {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn answer(&self, state: &mut State, caller: Caller) -> Option<Reply> {
        when((caller == Caller::Ender) == (state.record == Record::Ending))?;
        if caller == Caller::Ender {
            return Some(Reply { values: state.values, has_lifetime: false });
        }
        state.has_token = true;
        let has_lifetime = (caller == Caller::Fetcher || !self.obeys(Rule::OnlyToOwnThreads))
            && (state.values == state.truth || !self.obeys(Rule::OnlyValuesSeenInInode));
        if has_lifetime {
            state.record = Record::Running;
        }
        Some(Reply { values: state.truth, has_lifetime })
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Ask(caller) => _ = state.requests[caller as usize].get_or_insert_default(),
            Action::Answer(caller) => {
                when(state.requests[caller as usize]?.reply.is_none())?;
                let reply = self.answer(state, caller)?;
                state.requests[caller as usize].as_mut()?.reply = Some(reply);
            }
            Action::Wake(caller) => {
                when(state.landing.is_none())?;
                let request = state.requests[caller as usize].take()?;
                let reply = request.reply?;
                if !request.is_void {
                    state.void_requests();
                    state.is_masked = false;
                    state.landing = Some((caller, reply, Stage::SetLifetime));
                } else if caller == Caller::Ender && !self.obeys(Rule::SeeEndLand) {
                    state.record = Record::Over;
                }
            }
            Action::GoOnLanding => match state.landing.take()? {
                (caller, reply, Stage::SetLifetime) => {
                    state.has_lifetime = reply.has_lifetime;
                    state.landing = Some((caller, reply, Stage::StoreValues));
                }
                (caller, reply, Stage::StoreValues) => {
                    state.values = reply.values;
                    if caller == Caller::Ender && state.record == Record::Ending {
                        state.record = Record::Over;
                    }
                }
            },
            Action::Mask => state.mask()?,
            Action::BeginEnding => {
                when(state.record == Record::Running)?;
                state.mask()?;
                state.record =
                    if self.obeys(Rule::EndByReply) { Record::Ending } else { Record::Over };
            }
            Action::ReturnToken => {
                when(state.record == Record::Over)?;
                state.has_token = false;
            }
            Action::OwnChange => {
                when(state.record == Record::Over || !self.obeys(Rule::EndBeforeOwnChange))?;
                state.truth += 1;
            }
            Action::OthersChange => {
                when(!state.has_token)?;
                state.truth += 1;
            }
            Action::WindowEnds => {
                when(state.own_replies_have_landed())?;
                (state.has_token, state.has_lifetime, state.record) = (false, false, Record::Over);
            }
            Action::Suspend => {
                when(state.record == Record::Over || !self.obeys(Rule::EndBeforeSuspend))?;
                (state.has_token, state.record) = (false, Record::Over);
            }
        }
        when(state.truth <= self.changes)
    }
}

impl Model for Lifetimes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for caller in [Caller::Program, Caller::Fetcher, Caller::Ender] {
            actions.extend([Ask(caller), Answer(caller), Wake(caller)]);
        }
        actions.extend([GoOnLanding, Mask, BeginEnding, ReturnToken]);
        actions.extend([OwnChange, OthersChange, WindowEnds, Suspend]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.step(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_OLD, |_, state: &State| {
                !state.shows_unasked() || state.values == state.truth
            }),
            Property::sometimes("the last values get a lifetime", |model: &Self, state: &State| {
                state.shows_unasked() && state.values == model.changes
            }),
        ]
    }
}
