//! Who waits for whom around the pages that programs can store into (I10).
//!
//! Two mounts have a file of two pages, and its end moves within the second. Programs fault, store,
//! truncate, sync, and open or release the last descriptor that can store. The rest is what they set off: reads,
//! claims, yields, write-backs, refreshes, and the knocks that lower a kernel's size.
//!
//! These waits are the kernel's, and no rule can change them:
//!
//! - A read has its page locked until it is answered, and one that ends early needs the size to fall first.
//! - A purge, a knock and the caller of a truncation each wait for every page's read and write-back.
//! - A knock and that caller set the size first, and clear the last page from there on at any later time.
//! - Until a truncation is answered no page is written back, and until its caller is done no knock lands.
//!
//! Where `munmap` waits for nothing, a claim is exclusive: it keeps the write token until its yield has ended.
//!
//! There is no clock here, so no wait is given up. Nothing fails either: that is left to [`crate::tokens`].

mod steps;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

pub const NO_CIRCLE: &str = "every call ends, with no help from a further one";
pub const NEVER_OLD: &str = "a page that can be stored into is on one mount, and is never old";
pub const NEVER_CROPPED: &str = "no such page is filled with bytes that the kernel may clear";
pub const NO_READER: &str = "no other mount has a page beside that of an exclusive claim";

/// More steps than all the work of any state takes.
const STEPS_MAX: usize = 200;
const LAST_PAGE: usize = 1;
const SIZES: [u8; 3] = [1, 2, 3];

/// An index of the mounts.
type Side = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The owner yields before another mount's claim or change.
    OwnerYields,
    /// A change by the mount that is yielding does not wait for the turn.
    YielderGoesThrough,
    /// A claim waits for another mount's write token outside the turn.
    ClaimLeavesTurn,
    /// A yield does not wait for reads.
    YieldGoesRoundReads,
    /// Nor does it open the file, whose attributes may wait for a purge.
    YieldOpensNothing,
    /// A read stops waiting for its claim when the last descriptor that can store is released.
    ReleaseEndsWait,
    /// The size rises before a page that can be stored into is filled.
    SizeRisesFirst,
    /// A knock on such pages runs under the claim, and a yield waits for it.
    KnockUnderClaim,
    /// The first descriptor that can store is opened only once a knock with no claim has returned.
    OpenAwaitsKnock,
    /// A refresh does not wait for reads.
    RefreshGoesRoundReads,
    /// A write-back waits only until other mounts have dropped their pages, and not for their sizes.
    WriteBackAwaitsPagesOnly,
    /// A truncation does not wait for a dirty last page, even while reads are under way.
    TruncationSkipsDirtyPage,
    /// It keeps the write token until its caller is done.
    TruncationKeepsToken,
    /// But not while it waits for other mounts' refreshes.
    SettlingFreesToken,
    /// It has none if the file is not open, so the first `open` waits for its caller.
    OpenAwaitsTruncator,
    /// One that lengthens the file first waits until a knock has cleared the last page.
    LengtheningAwaitsKnock,
    /// But it is refused if it holds that page back.
    LengtheningGivesWay,
    /// Under an exclusive claim a page is filled only once the other mount has dropped its own.
    FillPurgesOther,
    /// A truncation does not wait for a token that its own mount keeps for pages.
    TruncationSharesToken,
    /// It fails if it holds those pages back, and a refresh that it waits for needs the token.
    SettlingGivesWay,
}

pub struct Pages {
    /// How many of these calls the programs make in all. They fault and store without limit.
    pub calls: Calls,
    /// Whose claims are exclusive.
    pub exclusive: [bool; 2],
    pub without: &'static [Rule],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Calls {
    pub truncations: u8,
    /// Of the first descriptor on a mount that can store, or releases of the last.
    pub opens: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    mounts: [Mount; 2],
    left: Calls,
    /// What the log says.
    size: u8,
    owner: Option<Side>,
    writer: Option<Side>,
    /// Only in the leader's memory.
    turn: Option<(Side, Request)>,
    /// The checker's knowledge.
    has_cropped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mount {
    pages: [Page; 2],
    /// What its kernel believes.
    size: u8,
    /// No descriptor can read the file.
    is_closed: bool,
    can_store: bool,
    is_granted: bool,
    keeps_token: bool,
    yielding: Option<Yield>,
    knock: Option<Knock>,
    truncation: Option<Truncation>,
    must_refresh: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Page {
    #[default]
    Absent,
    Reading {
        needs_claim: bool,
    },
    Clean {
        is_old: bool,
    },
    Dirty,
    /// Its write-back is waiting for its commit, and then for the other mount.
    Committing,
    Publishing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Yield {
    EndingGrant,
    Opening,
    Purging,
}

/// It has set the size, and will clear the last page from there on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Knock {
    is_claimed: bool,
    /// It is only left dropping the pages.
    has_cleared: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Truncation {
    AwaitingKnock,
    Committing,
    Settling,
    RetakingToken,
    PurgingLastPage,
    /// It has been answered, and its caller is dropping the pages.
    Waking,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Claim,
    WriteToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Fault(usize),
    Store(usize),
    Truncate,
    /// A truncation to beyond the size from which a knock is to clear.
    Lengthen,
    /// With no descriptor, no `close` will follow that could wait for the other mount.
    Commit {
        size: u8,
        is_by_name: bool,
    },
    /// The other mount's `fsync` finds a truncation that has been committed here, and has yet to return.
    SyncElsewhere,
    Open,
    Release,
    Fill(usize),
    WriteBack(usize),
    Refresh,
    Knock,
    Truncation,
    Yield,
    Recall,
    EndTurn,
    TakeTurn(Request),
}

/// What the kernels, the mounts and the leader do by themselves. Claims come last, so that whoever has been
/// granted one gets to use it, as the real timing sees to.
const WORK: [Step; 14] = [
    Step::Fill(0),
    Step::Fill(1),
    Step::WriteBack(0),
    Step::WriteBack(1),
    Step::Commit { size: SIZES[0], is_by_name: false },
    Step::Commit { size: SIZES[1], is_by_name: false },
    Step::Refresh,
    Step::Knock,
    Step::Truncation,
    Step::Yield,
    Step::EndTurn,
    Step::TakeTurn(Request::WriteToken),
    Step::Recall,
    Step::TakeTurn(Request::Claim),
];

impl Pages {
    fn obeys(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    fn next_work(&self, state: &State) -> Option<(Step, State)> {
        let mut work = WORK.into_iter().flat_map(|step| [(0, step), (1, step)]);
        work.find_map(|action| Some((action.1, self.next_state(state, action)?)))
    }

    /// Whether all that is under way gets done. Mounts that pass the claim to and fro for good do not count.
    fn finishes(&self, mut state: State) -> bool {
        // Only claims can repeat. After any other step comes a state that is checked in its turn.
        if self.next_work(&state).is_some_and(|(step, _)| step != Step::TakeTurn(Request::Claim)) {
            return true;
        }
        for _ in 0..STEPS_MAX {
            match self.next_work(&state) {
                Some((_, next)) => state = next,
                None => return state.mounts.iter().all(|it| it.is_idle(state.size)),
            }
        }
        false
    }
}

impl Model for Pages {
    type State = State;
    type Action = (Side, Step);

    fn init_states(&self) -> Vec<State> {
        let size = SIZES[1];
        let start = |can_store: [bool; 2]| State {
            mounts: can_store.map(|can_store| Mount { size, can_store, ..Mount::default() }),
            left: self.calls,
            size,
            ..State::default()
        };
        let mut half_open = start([true, false]);
        half_open.mounts[1].is_closed = true;
        vec![half_open, start([true, false]), start([true, true])]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(Side, Step)>) {
        let commits =
            SIZES.map(|size| [false, true].map(|is_by_name| Step::Commit { size, is_by_name }));
        let calls =
            [Step::Truncate, Step::Lengthen, Step::SyncElsewhere, Step::Open, Step::Release];
        let touches = [0, LAST_PAGE].map(|page| [Step::Fault(page), Step::Store(page)]);
        let others = WORK.iter().filter(|step| !matches!(step, Step::Commit { .. }));
        let steps =
            calls.iter().chain(touches.as_flattened()).chain(commits.as_flattened()).chain(others);
        actions.extend(steps.flat_map(|step| [(0, *step), (1, *step)]));
    }

    fn next_state(&self, before: &State, (side, step): (Side, Step)) -> Option<State> {
        let mut state = *before;
        self.step(&mut state, side, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_OLD, |_, state: &State| {
                let storable =
                    state.mounts.map(|it| if it.can_store { it.pages } else { Default::default() });
                !storable.iter().all(|pages| pages.iter().any(|page| page.has_bytes()))
                    && !storable.as_flattened().contains(&Page::Clean { is_old: true })
            }),
            Property::always(NEVER_CROPPED, |_, state: &State| !state.has_cropped),
            Property::always(NO_READER, |model: &Self, state: &State| {
                !state.mounts.iter().all(|it| it.pages.iter().any(|page| page.has_bytes()))
                    || !(0..2).any(|side| model.exclusive[side] && state.mounts[side].can_store)
            }),
            Property::always(NO_CIRCLE, |model: &Self, state: &State| model.finishes(*state)),
            Property::sometimes(
                "a truncation holds back a page that is wanted",
                |_, state: &State| {
                    state.mounts.iter().any(|it| {
                        it.is_frozen() && it.yielding.is_some() && it.pages.contains(&Page::Dirty)
                    })
                },
            ),
            Property::sometimes(
                "a knock waits for a read of a file that has grown",
                |_, state: &State| {
                    state
                        .mounts
                        .iter()
                        .any(|it| it.knock.is_some() && it.is_reading() && it.size < state.size)
                },
            ),
        ]
    }
}
