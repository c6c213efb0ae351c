//! Leases, notices, read tokens, changes of leader and fencing.
//!
//! There is one value on one shard. One mount changes it once. That mount or another reads it
//! whenever it likes, from its kernel, its daemon or a leader. Any message may be late or lost, and
//! a deposed leader goes on answering.
//!
//! There are no clocks. A window is named by the map version that came with it, and may lapse at
//! any step; it then lapses for the mount, its kernel and the council together. That stands for the
//! one assumption about time: a window counted from the sending of a renewal ends no later than the
//! council, counting from its arrival and adding a margin, believes.
//!
//! Logs are taken to work. Write tokens and locks are left out, being entries in a log like the
//! change itself.

mod council;
mod leader;
mod mount;
mod promise;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use self::{council::Council, leader::Leader, mount::Mount};
use crate::when;

pub const NO_STALE_READ: &str = "no read is older than what anyone saw before it began";
pub const NO_LATE_WRITE: &str = "no write of an expired session follows a read that knew of it";

/// Indexes of the mounts, and of the leaders in the order of their terms.
type Who = usize;
type Term = usize;
const WRITER: Who = 0;
const READER: Who = 1;
/// Of the council's map. Each notice raises it by one.
type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A change is proposed only when nobody else has a token.
    RecallFirst,
    /// Nothing is granted between a change's proposal and its application.
    GrantNothingMeanwhile,
    /// A token is returned only when the kernel has dropped the value too.
    ReturnAfterKernel,
    /// A recall or a notice also voids a grant that is still on its way.
    KillGrantsInFlight,
    /// The writer keeps its token, so it is recalled before anyone else is shown the change.
    RecallWhoIsAhead,
    /// The kernel's lifetimes end with the window in which they were given.
    KernelWithinWindow,
    /// A renewal that is slow to come back opens only what is left of its window.
    WindowFromSending,
    /// A notice is acknowledged only when the kernel has been purged.
    AcknowledgeAfterKernel,
    /// A revocation rests on a notice that the mount had not been shown when it was asked for.
    RevokeWithUnseenNotice,
    /// A new council leader assumes that everyone has just been renewed, with an ancient map.
    CouncilAssumesTheWorst,
    /// A new shard leader changes nothing until the notice of its term has settled.
    SettleTerm,
    /// Until then it shows only a value that its predecessor had logged as calm.
    ShowOnlyWhatIsCalm,
    /// A value is not calm while its writer is ahead on it.
    CalmAwaitsWhoIsAhead,
    /// A mount refuses answers from a term earlier than one that it knows.
    RefuseEarlierTerms,
    /// Outside its window, a mount believes only answers that a quorum has confirmed.
    ConfirmOutsideWindow,
    /// Applying a change checks that its session is not fenced.
    FenceInApply,
    /// A request carries the expiries that its sender knows, and the leader logs those first.
    ExpiryInRequests,
    /// So do the return of a token, and the council's answer to a revocation.
    ExpiryInReturns,
    /// So does the council's answer to a new leader, whose notice voids tokens just as well.
    ExpiryInAnnouncements,
    /// An expired session's tokens are void only when the notice has settled.
    SettleExpiry,
    /// A leader logs that it withholds the value from a mount only while that one has no token.
    PromiseOnlyIfUnheld,
    /// Only a leader whose notice has settled can know that.
    PromiseOnlyWhenServing,
    /// No leader grants what is withheld.
    GrantNothingWithheld,
    /// Nor does it show it to that mount without a quorum's recent confirmation.
    ConfirmWhatIsWithheld,
    /// A promise binds from its proposal on.
    HonourPromiseInFlight,
    /// It ends only by another entry in the log.
    LiftPromiseInLog,
    /// A new leader relies on it only when its notice has settled for everyone else.
    OthersSettleFirst,
    /// And only when the old leader's last confirmation has lapsed.
    OutlastConfirmations,
    /// A supervisor reports a crash only when the kernel has dropped the value.
    ReportAfterKernel,
    /// And only when the daemon has gone.
    ReportOnlyTheDead,
}

/// What may happen in a run, each at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A leader has the council revoke the caching mount's tokens.
    Revocation,
    NewShardLeader,
    NewCouncilLeader,
    /// The writer's session expires: by silence, or on an operator's word.
    Expiry,
    /// The caching mount's daemon dies, and its supervisor tells the council.
    Crash,
}

pub struct Tokens {
    /// The mount that reads and caches. A stale read has one victim, and the other mount's tokens
    /// could only make leaders wait, so it is enough to try each in turn.
    pub caching: Who,
    /// The mount that leaders may withhold the value from.
    pub withheld_from: Option<Who>,
    pub faults: Vec<Fault>,
    pub without: Option<Rule>,
}

/// The value is `false` before the change and `true` after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    council: Council,
    leaders: [Leader; 2],
    /// The latest term. Only its leader can commit.
    term: Term,
    mounts: [Mount; 2],
    change: Change,
    /// What programs have seen. This is the checker's knowledge, not the protocol's.
    new_was_seen: bool,
    stale_was_read: bool,
    old_was_read_after_expiry: bool,
}

/// The writer's side of its change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Change {
    #[default]
    Unsent,
    Sent,
    /// The daemon has the answer, and the kernel is yet to act on it.
    Answered,
    Returned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Council(council::Action),
    Leader(Term, leader::Action),
    Mount(Who, mount::Action),
    Promise(Term, promise::Action),
}

impl Tokens {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn suffers(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }
}

impl State {
    /// What a program on this mount could read now without asking anyone.
    fn cached(&self, who: Who) -> Option<bool> {
        self.mounts[who].kernel.map(|(value, _)| value)
    }
}

impl Model for Tokens {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (state.leaders[0].is_serving, state.leaders[0].is_calm) = (true, true);
        if self.caching == READER {
            // The writer's side then adds nothing to what `Show` does.
            state.change = Change::Sent;
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(council::ACTIONS.map(Action::Council));
        for term in 0..=state.term {
            actions.extend(leader::ACTIONS.map(|action| Action::Leader(term, action)));
            actions.extend(promise::ACTIONS.map(|action| Action::Promise(term, action)));
        }
        actions.extend(mount::READING.map(|action| Action::Mount(self.caching, action)));
        actions.extend(
            (self.caching == WRITER).then_some(Action::Mount(WRITER, mount::Action::Write)),
        );
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Council(action) => self.council_step(&mut state, action),
            Action::Leader(term, action) => self.leader_step(&mut state, term, action),
            Action::Mount(who, action) => self.mount_step(&mut state, who, action),
            Action::Promise(term, action) => self.promise_step(&mut state, term, action),
        }?;
        for (term, leader) in state.leaders.iter_mut().enumerate() {
            leader.forget_what_cannot_matter(term < state.term);
        }
        // Programs that read all the time are the worst case, and they cost no extra states.
        for who in [WRITER, READER] {
            mount::refill_kernel(&mut state, who);
            state.new_was_seen |= state.cached(who) == Some(true);
        }
        let knows_expiry = state.mounts[READER].knows_expiry;
        state.old_was_read_after_expiry |= knows_expiry && state.cached(READER) == Some(false);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |_, state: &State| {
                let has_old = [WRITER, READER].iter().any(|who| state.cached(*who) == Some(false));
                !(state.stale_was_read || state.new_was_seen && has_old)
            }),
            Property::always(NO_LATE_WRITE, |_, state: &State| {
                !(state.old_was_read_after_expiry && state.leaders[state.term].value)
            }),
            Property::sometimes(
                "the change is made and cached, with every fault",
                |model: &Self, state: &State| {
                    let happened = |fault: &Fault| state.council.has_had(*fault);
                    let is_changed = match model.suffers(Fault::Crash) {
                        true => state.new_was_seen,
                        false => state.cached(model.caching) == Some(true),
                    };
                    is_changed && model.faults.iter().all(happened)
                },
            ),
            Property::sometimes(
                "with a promise, a new leader makes the change before its notice has settled",
                |model: &Self, state: &State| {
                    let [old, new] = &state.leaders;
                    model.withheld_from.is_none() || !old.value && new.value && !new.is_serving
                },
            ),
        ]
    }
}
