//! Finds the council's leader and keeps asking it, through another seat if need be.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Either, KeepAlive, Map, Signal, Time, race};
use baton_wire::{
    Call, Level, NodeId, Role,
    council::{Led, Redirect, Relay},
    map::ClusterMap,
    timing::HOLD,
};

use crate::{CallError, Rpc};

/// A leader says that it is working after [`HOLD`], so silence for this long means trouble.
const ATTEMPT: Duration = HOLD.saturating_add(Duration::from_millis(300));
/// For a call that has a direct way to fall back on.
const SHORT_ATTEMPT: Duration = Duration::from_millis(250);
/// A seat that has a crowd to serve is late with all its answers, and asking again elsewhere only adds to the work. So
/// after more silences in a row than a death explains, each attempt waits twice as long, up to so many times.
const DOUBLINGS_MAX: u32 = 2;
const SILENCES_EXPLAINED: u32 = 1;
const PAUSE: Duration = Duration::from_millis(25);
/// How long a node that failed to answer is reached through others, before it is tried again.
const DETOUR: Duration = Duration::from_secs(5);
/// The same after a first failure. A leader that is starting or busy fails everyone once, and they
/// must not all crowd on to one seat for long.
const FIRST_DETOUR: Duration = Duration::from_millis(300);

/// A node to ask first, and where it listens. Any storage node can point to the council.
pub type Seed = (NodeId, String);

/// Clones share what they learn.
#[derive(Clone)]
pub struct CouncilLink(Rc<Link>);

struct Link {
    rpc: Rpc,
    seeds: Vec<NodeId>,
    /// The seats first, since only they can relay.
    candidates: RefCell<Vec<NodeId>>,
    route: Cell<Option<Route>>,
    last_leader: Cell<Option<NodeId>>,
    /// The way by which a leader was last heard from.
    proven: Cell<Option<Route>>,
    /// What is added to each attempt, since this role's own thread is late.
    slack: Cell<Duration>,
    /// What the map says of that, once there is one.
    is_crowded: Cell<Option<bool>>,
    /// How many attempts have timed out since one was answered promptly.
    silences: Cell<u32>,
    /// The nodes that failed to answer when they were last asked.
    failures: RefCell<Map<NodeId, Failure>>,
    /// The last node that pointed to a leader, and so the first to ask when that one fails.
    guide: Cell<Option<NodeId>>,
    /// Notified when a hint changes the route.
    rerouted: Signal,
}

struct Failure {
    at: Time,
    detour: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Direct(NodeId),
    Through { seat: NodeId, until: Time },
}

impl CouncilLink {
    pub fn new(rpc: Rpc, seeds: &[Seed]) -> Self {
        for (node, endpoint) in seeds {
            rpc.host().introduce(*node, endpoint);
        }
        let seeds: Vec<_> = seeds.iter().map(|(node, _)| *node).collect();
        let candidates = RefCell::new(seeds.clone());
        let (route, last_leader, failures, guide, rerouted) = Default::default();
        Self(Rc::new(Link {
            rpc,
            seeds,
            candidates,
            route,
            last_leader,
            proven: Cell::default(),
            slack: Cell::default(),
            is_crowded: Cell::default(),
            silences: Cell::default(),
            failures,
            guide,
            rerouted,
        }))
    }

    /// Takes a whole map, after which any node in it can be called.
    pub fn learn(&self, map: &ClusterMap) {
        for (node, info) in &map.nodes {
            self.0.rpc.host().introduce(*node, &info.endpoint);
        }
        self.observe(map);
    }

    /// Learns who sits on the council now.
    pub fn observe(&self, map: &ClusterMap) {
        let seats = map.council.members.iter().chain(&map.council.wanted).map(|seat| seat.node);
        let mut candidates = Vec::new();
        for node in seats.chain(self.0.seeds.iter().copied()) {
            if !candidates.contains(&node) {
                candidates.push(node);
            }
        }
        self.0.candidates.replace(candidates);
        self.0.is_crowded.set(Some(map.is_crowded()));
    }

    /// Takes a hint, such as the sender of a nudge. That the leader reaches us does not show that
    /// we reach it, so a recent failure outweighs the hint.
    pub fn suggest(&self, leader: NodeId) {
        let direct = Some(Route::Direct(leader));
        if self.avoided_until(leader).is_none() && self.0.route.replace(direct) != direct {
            self.0.proven.set(direct);
            self.0.rerouted.notify();
        }
    }

    /// Waits this much longer for each answer, so that the caller's own lateness does not turn it away from the leader.
    pub fn set_slack(&self, slack: Duration) {
        self.0.slack.set(slack);
    }

    /// Has the request repeated for as long as this role's thread is too late to call this again.
    pub fn keep_alive<C: Call>(&self, request: impl Fn(Duration, Duration) -> C + Send + 'static) {
        let (rpc, level) = (&self.0.rpc, self.0.rpc.host().level().get());
        let keep_alive = self.0.proven.get().map(|route| match route {
            Route::Direct(node) => rpc.keep_alive(node, request),
            Route::Through { seat, .. } => rpc.keep_alive(seat, move |took, used| Relay {
                method: C::METHOD,
                request: level.encode(&request(took, used)).into(),
            }),
        });
        // With slack, asking every seat in turn can take longer than a lease.
        if let Some(KeepAlive { to, make }) = &keep_alive
            && !self.0.slack.get().is_zero()
            && self.0.route.get() != self.0.proven.get()
        {
            rpc.host().send(*to, make(Duration::ZERO, Duration::ZERO));
        }
        rpc.host().keep_alive(keep_alive);
    }

    /// The leader that gave the last answer, if that came directly.
    pub fn last_leader(&self) -> Option<NodeId> {
        self.0.last_leader.get()
    }

    /// Whom the next call would ask, if directly.
    pub fn presumed_leader(&self) -> Option<NodeId> {
        if let Some(Route::Direct(node)) = self.0.route.get() { Some(node) } else { None }
    }

    /// Repeats the request until a leader answers, however long that takes.
    pub async fn call<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> T {
        loop {
            if let Some(reply) = self.attempt(request).await {
                return reply;
            }
        }
    }

    /// Asks one node once. After a failure it pauses, so it may be called in a loop.
    pub async fn attempt<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Option<T> {
        if let Some(route) = self.choose_route() {
            let (Route::Direct(node) | Route::Through { seat: node, .. }) = route;
            // Word of a new leader ends the wait for the old one, which may be dead.
            let rerouted = self.0.rerouted.wait();
            let Either::Left(reply) = race(self.send(route, request), rerouted).await else {
                return None;
            };
            // Another call may have found a better route in the meantime.
            let is_current = self.0.route.get() == Some(route);
            match reply {
                Some(Ok(reply)) => {
                    self.0.last_leader.set((route == Route::Direct(node)).then_some(node));
                    self.0.proven.set(Some(route));
                    return Some(reply);
                }
                Some(Err(Redirect::Working)) => return None,
                Some(Err(Redirect::NotLeader(Some((leader, endpoint)))))
                    if is_current && leader != node && route == Route::Direct(node) =>
                {
                    self.0.rpc.host().introduce(leader, &endpoint);
                    self.follow(node, leader);
                }
                _ if is_current => self.give_up_on(node),
                _ => {}
            }
        }
        self.0.rpc.host().sleep(PAUSE).await;
        None
    }

    /// Has this seat pass the request on, whichever way leads to the leader. It does not pause after a failure.
    pub async fn attempt_through<C: Call<Reply = Led<T>>, T>(
        &self,
        seat: NodeId,
        request: &C,
    ) -> Option<T> {
        self.relay(seat, request, SHORT_ATTEMPT + self.0.slack.get()).await.ok()??.ok()
    }

    async fn relay<C: Call>(
        &self,
        seat: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Result<Option<C::Reply>, CallError> {
        let request = self.0.rpc.host().level().get().encode(request).into();
        let reply = self.0.rpc.call(seat, &Relay { method: C::METHOD, request }, timeout).await?;
        Ok(reply.and_then(|bytes| Level::decode(&bytes).ok()))
    }

    async fn send<C: Call>(&self, route: Route, request: &C) -> Option<C::Reply> {
        let (rpc, sent) = (&self.0.rpc, self.0.rpc.host().now());
        let timeout = ATTEMPT * (1 << self.doublings(route)) + self.0.slack.get();
        let (node, reply) = match route {
            Route::Direct(node) => (node, rpc.call(node, request, timeout).await.map(Some)),
            Route::Through { seat, .. } => (seat, self.relay(seat, request, timeout).await),
        };
        match reply {
            Err(CallError::TimedOut) => self.0.silences.update(|count| count.saturating_add(1)),
            Ok(_) if rpc.host().now() - sent < ATTEMPT => self.0.silences.set(0),
            _ => {}
        }
        let mut failures = self.0.failures.borrow_mut();
        let detour = if failures.remove(&node).is_some() { DETOUR } else { FIRST_DETOUR };
        if reply.is_err() {
            failures.insert(node, Failure { at: rpc.host().now(), detour });
        }
        reply.ok().flatten()
    }

    fn doublings(&self, route: Route) -> u32 {
        let is_member = matches!(self.0.rpc.host().address().role, Role::Mount | Role::Council);
        let silences = self.0.silences.get();
        match self.0.is_crowded.get() {
            Some(false) => 0,
            None if !is_member => 0,
            // The whole map is on its way, and there is no window to lose.
            None if silences == 0 && self.0.proven.get() == Some(route) => DOUBLINGS_MAX,
            None => silences.saturating_sub(SILENCES_EXPLAINED).min(DOUBLINGS_MAX),
            // A mount would take any longer wait for a pause of its own, and so be late to find that it is cut off.
            Some(true) => (silences > SILENCES_EXPLAINED).into(),
        }
    }

    fn choose_route(&self) -> Option<Route> {
        let route = match self.0.route.get() {
            Some(Route::Through { seat, until }) if until <= self.0.rpc.host().now() => {
                Some(Route::Direct(seat))
            }
            None => self.0.guide.take().or_else(|| self.next_candidate()).map(Route::Direct),
            route => route,
        };
        self.0.route.set(route);
        route
    }

    fn follow(&self, guide: NodeId, leader: NodeId) {
        self.0.guide.set(Some(guide));
        self.0.route.set(Some(match self.avoided_until(leader) {
            Some(until) => Route::Through { seat: guide, until },
            None => Route::Direct(leader),
        }));
    }

    fn give_up_on(&self, node: NodeId) {
        self.0.route.set(None);
        if self.0.guide.get() == Some(node) {
            self.0.guide.set(None);
        }
    }

    /// Takes the candidates in turn. One that has just failed costs a whole attempt to ask again,
    /// so it is left out until the others have all been asked a few times.
    fn next_candidate(&self) -> Option<NodeId> {
        let mut candidates = self.0.candidates.borrow_mut();
        let now = self.0.rpc.host().now();
        let failures = self.0.failures.borrow();
        let is_rested = |node| failures.get(node).is_none_or(|it| now - it.at > ATTEMPT * 2);
        let index = candidates.iter().position(is_rested).unwrap_or(0);
        let node = *candidates.get(index)?;
        candidates[index..].rotate_left(1);
        Some(node)
    }

    fn avoided_until(&self, node: NodeId) -> Option<Time> {
        let until = self.0.failures.borrow().get(&node).map(|it| it.at + it.detour)?;
        (self.0.rpc.host().now() < until).then_some(until)
    }
}
