//! The council's leader, for the length of one term.
//!
//! Its handlers may be dropped at any await, since a caller is told after `timing::HOLD` to ask
//! again. So each first looks whether an earlier copy of the request has done the work.

mod acls;
mod admin;
mod books;
mod crash_loops;
mod duties;
mod levels;
mod members;
mod nudges;
mod policy;
mod quotas;
mod recovery;
mod rounds;
mod sessions;
mod snapshots;
mod status;
mod transients;

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_consensus::{Group, NotLeader};
use baton_host::{Host, Signal, Time};
use baton_rpc::Rpc;
use baton_wire::{Level, Life, NodeId, admin::Denied, council::Usage, transient};
use crash_loops::CrashLoops;
use futures::{
    FutureExt,
    future::{LocalBoxFuture, Shared},
};
use sessions::Revocations;
use status::Progress;

use crate::{
    fences::{ExpiryDates, Fences},
    laggards::Laggards,
    leases::{Commits, Leases, Overdue},
    roster::{Absences, Roster},
    state::{Command, Council, State, Step},
};

/// How long, for each node in the cluster, requests gather before they share a read-index. It
/// keeps the followers' work the same at any size.
const GATHER_PER_NODE: Duration = Duration::from_micros(20);
/// A shard that lacks a new session or an expiry holds requests up for one read-index.
const GATHER_MAX: Duration = Duration::from_millis(10);

pub type Answer<T> = Result<T, NotLeader>;

type ReadIndex = Shared<LocalBoxFuture<'static, Answer<()>>>;

pub struct Leader {
    rpc: Rpc,
    group: Group<Council>,
    council: Rc<Council>,
    term: u64,
    took_office: Time,
    leases: RefCell<Leases>,
    fences: RefCell<Fences>,
    roster: RefCell<Roster>,
    revocations: RefCell<Revocations>,
    crash_loops: RefCell<CrashLoops>,
    laggards: RefCell<Laggards>,
    /// How many have been proposed in this term.
    registrations: Cell<u64>,
    usage: Cell<Usage>,
    spare: Cell<u64>,
    progress: RefCell<Progress>,
    pinned: snapshots::Pinned,
    books: RefCell<books::Books>,
    policy: policy::Latest,
    haste: nudges::Haste,
    acl_survey: acls::Survey,
    /// The read-index that requests are gathering for, until it is taken.
    gathering: Rc<Cell<Option<ReadIndex>>>,
    /// Notices up to this version have settled for every session.
    settled: Cell<u64>,
    /// Notices up to this version have settled for all but this node's sessions.
    nearly_settled: Cell<Option<(NodeId, u64)>>,
    /// The latest version that anyone is waiting for to settle.
    awaited: Cell<u64>,
    /// Notified when any of those three changes.
    settling: Signal,
    /// How long it has been since anyone was missed.
    calm_for: Cell<Duration>,
    /// When a mount that had stopped renewing was last seen to have an open window.
    window_awaited_at: Cell<Option<Time>>,
    /// When the latest of the regular commits was proposed, until it is done.
    committing_since: Cell<Option<Time>>,
}

impl Leader {
    /// The replica must have applied an entry of this term.
    pub fn new(
        rpc: Rpc,
        group: Group<Council>,
        council: Rc<Council>,
        life: Life,
        term: u64,
        commits: &Commits,
        expiries: ExpiryDates,
    ) -> Self {
        let leases = RefCell::new(Leases::new(council.state().map(), commits, rpc.host().now()));
        let fences = RefCell::new(Fences::new(expiries, rpc.host().now()));
        let usage = Cell::new(Roster::default().usage(council.state().map()));
        let (roster, revocations, progress, gathering, settled, awaited, settling, calm_for) =
            Default::default();
        Self {
            took_office: rpc.host().now(),
            rpc,
            group,
            council,
            term,
            leases,
            fences,
            roster,
            revocations,
            crash_loops: RefCell::default(),
            laggards: RefCell::default(),
            registrations: Cell::new(0),
            usage,
            spare: Cell::new(0),
            progress,
            pinned: Default::default(),
            books: RefCell::new(books::Books::new(life, term)),
            policy: Default::default(),
            haste: Default::default(),
            acl_survey: Default::default(),
            gathering,
            settled,
            nearly_settled: Cell::new(None),
            awaited,
            settling,
            calm_for,
            window_awaited_at: Cell::new(None),
            committing_since: Cell::new(None),
        }
    }

    pub fn inherit(&self, overdue: &Overdue, absences: &Absences) {
        self.roster.borrow_mut().inherit(self.council.state().map(), absences);
        self.leases.borrow_mut().inherit(overdue);
    }

    pub fn tenure(&self) -> Duration {
        self.host().now() - self.took_office
    }

    fn host(&self) -> &Host {
        self.rpc.host()
    }

    fn per_node(&self, time: Duration) -> Duration {
        time * self.council.state().map().nodes.len() as u32
    }

    /// A node may have joined since the last tick, so the roll is called first.
    fn plan(&self, planner: impl FnOnce(&State, &Roster) -> Vec<Step>) -> Vec<Step> {
        let (state, mut roster) = (self.council.state(), self.roster.borrow_mut());
        roster.call_roll(state.map());
        planner(&state, &roster)
    }

    async fn log(&self, command: Command) -> Answer<Result<(), Denied>> {
        self.log_quietly(command).await.inspect(|_| self.hurry())
    }

    /// If it changes nothing but transient mounts, it brings no [nudges].
    async fn log_quietly(&self, command: Command) -> Answer<Result<(), Denied>> {
        // An entry of an earlier level would write the counters without the turnover.
        if self.council.state().map().turnover > 0 {
            self.host().level().learn(transient::LEVEL);
        }
        // Or a node without its marks.
        if self.host().level().get() < Level(9)
            && self.council.state().map().nodes.values().any(|it| it.is_slow || it.parked.is_some())
        {
            self.host().level().learn(Level(9));
        }
        // Or a trio without what is known of its loss.
        if self.council.state().map().level >= baton_wire::map::Loss::LEVEL {
            self.host().level().learn(baton_wire::map::Loss::LEVEL);
        }
        self.group.propose(self.term, &command).await
    }

    /// For the commands that are never denied.
    async fn commit(&self, command: Command) -> Answer<()> {
        self.log(command).await.map(drop)
    }

    async fn commit_quietly(&self, command: Command) -> Answer<()> {
        self.log_quietly(command).await.map(drop)
    }

    /// Finishes once the state is known to include all that was committed before this call.
    async fn confirm(&self) -> Answer<()> {
        let batch = self.gathering.take().unwrap_or_else(|| {
            let pause = self.host().sleep(self.per_node(GATHER_PER_NODE).min(GATHER_MAX));
            let (gathering, group, term) =
                (Rc::downgrade(&self.gathering), self.group.clone(), self.term);
            let batch = async move {
                pause.await;
                // Whoever arrives from now on needs a later read-index than this one.
                drop(gathering.upgrade().and_then(|gathering| gathering.take()));
                group.confirm(term).await
            };
            batch.boxed_local().shared()
        });
        self.gathering.set(Some(batch.clone()));
        batch.await
    }

    /// Finishes once the notices up to this version of the map have settled for every session.
    async fn settle(&self, version: u64) {
        if version > self.awaited.get() {
            self.awaited.set(version);
            self.settling.notify();
        }
        self.settling.until(|| self.settled.get() >= version).await;
    }
}
