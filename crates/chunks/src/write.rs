//! Writing a chunk: attempts on one trio after another, until one has three synced copies.

use std::{
    cell::{Cell, RefCell},
    ops::RangeInclusive,
    rc::Rc,
    time::Duration,
};

use baton_host::Time;
use baton_rpc::{CallError, EXCUSE_MAX, Rpc, Traffic};
use baton_wire::{
    ChunkId, Errno, Ino, NodeId, SessionId,
    block::{Blocks, make_image},
    fs::{CHUNK_MAX, ChunkRef},
    map::Standing,
    store::{COPIES, DeleteChunks, PutChunk, PutProgress, PutRefusal, Receipt, TracePut},
    timing::{HOLD, PATIENCE},
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    atlas::Atlas,
    hedge::{Hedger, Terms},
    in_flight::InFlight,
    peers::{Health, Peers},
    place::{Fills, Target, choose},
};

/// The most bytes being written at once. More would only wait in the stores' queues.
/// All of them may be for one store, whose connection holds 64 MiB.
const IN_FLIGHT: RangeInclusive<u64> = 24 << 20..=56 << 20;
/// The most attempts for one chunk that run side by side.
const ATTEMPTS_MAX: usize = 3;
/// A hedge writes three more copies, so few may be wasted.
const HEDGING: Terms = Terms { floor: Duration::from_millis(25), price: 40, burst: 16 };
/// An image is asked after when this long has passed without a reply or any movement, and then after
/// twice as long. It is sent again if the store says that it lacks it.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// The pause before asking a busy store again, and before looking for a trio again.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(320);
/// Sequence numbers start at random below this, so that a cache left from another cluster, or from
/// before a restore of this one, has no chunk of the same name.
const FIRST_SEQ_MAX: u64 = 1 << (ChunkId::COUNT_BITS - 1);
/// By this long after the stores were found full, the map says so.
const MAP_LAG: Duration = Duration::from_secs(5);
/// How many acknowledgements make a write durable.
const ACKS_NEEDED: usize = if cfg!(sabotage = "third-sync") { COPIES - 1 } else { COPIES };

pub struct Writer {
    rpc: Rpc,
    atlas: Atlas,
    peers: Peers,
    traffic: Traffic,
    hedger: Hedger,
    fills: Fills,
    in_flight: InFlight,
    pub next_seq: Cell<u64>,
    last_success: Cell<Time>,
    /// When an attempt was last seen to be waiting only for its turn, on a link or at a disk.
    last_moving: Cell<Option<Time>>,
    last_out_of_room: Cell<Option<Time>>,
}

/// The bytes under one name, on their way to one trio. A name is never used for a second attempt,
/// so what a failed attempt leaves behind is plain garbage.
struct Attempt {
    chunk: ChunkRef,
    target: Target,
    started: Time,
    may_overdraw: bool,
    awaited: RefCell<Vec<NodeId>>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Failure {
    #[error("no trio can take it")]
    NoTrio,
    #[error("the store on node {0} is unreachable")]
    Unreachable(NodeId),
    #[error("the store on node {0} refused it: {1}")]
    Refused(NodeId, PutRefusal),
    #[error("the trio changed meanwhile")]
    EpochsDiffer,
    #[error("the stores did not answer")]
    Silence,
}

impl Attempt {
    fn awaits_only(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.awaited.borrow().iter().all(|node| test(*node))
    }
}

impl Writer {
    pub fn new(rpc: Rpc, atlas: Atlas, peers: Peers) -> Self {
        let (hedger, in_flight) = (Hedger::new(HEDGING), InFlight::new(IN_FLIGHT));
        let (next_seq, last_success) =
            (Cell::new(rpc.host().random_below(FIRST_SEQ_MAX)), Cell::default());
        Self {
            traffic: Traffic(rpc.host().clone()),
            last_moving: Cell::default(),
            last_out_of_room: Cell::default(),
            rpc,
            atlas,
            peers,
            hedger,
            fills: Fills::default(),
            in_flight,
            next_seq,
            last_success,
        }
    }

    pub async fn put(
        &self,
        session: SessionId,
        ino: Ino,
        parts: &[Bytes],
        may_overdraw: bool,
    ) -> Result<ChunkRef, Errno> {
        let len: usize = parts.iter().map(Bytes::len).sum();
        if !(1..=CHUNK_MAX).contains(&len) {
            return Err(Errno::INVAL);
        }
        let called = self.now();
        let _permit = self.in_flight.gate.enter(len as u64).await;
        // Waiting behind writes that succeed is progress. Waiting behind failures is not.
        let deadline = called.max(self.last_success.get()) + PATIENCE;
        let begin = |target: Target| {
            let id = ChunkId { session, ino, seq: self.take_seq() };
            let chunk = ChunkRef { id, trio: target.trio, len: len as u32 };
            let awaited = RefCell::new(target.members.to_vec());
            Rc::new(Attempt { chunk, target, started: self.now(), may_overdraw, awaited })
        };
        let mut running = Vec::new();
        let outcome =
            self.race_attempts(parts, len, may_overdraw, begin, &mut running, deadline).await;
        running.iter().for_each(|loser| self.abandon(loser));
        outcome.map_err(|failure| {
            let is_full = matches!(failure, Failure::Refused(_, PutRefusal::Full));
            if is_full || self.is_cluster_full(may_overdraw) {
                self.last_out_of_room.set(Some(self.now()));
                // Buffered writes can wait for a store that is away.
                return if may_overdraw && self.would_have_room() {
                    Errno::IO
                } else {
                    Errno::NOSPC
                };
            }
            tracing::error!(%ino, "could not store a chunk: {failure}");
            Errno::IO
        })
    }

    /// There must be no await between this and the choice of the attempt's trio.
    fn take_seq(&self) -> u64 {
        let (next, version) = (self.next_seq.get(), self.atlas.with(|map| map.placement_version()));
        let seq = next.max(ChunkId::first_seq(version) + next % (1 << ChunkId::COUNT_BITS));
        self.next_seq.set(seq + 1);
        seq
    }

    pub fn has_run_out(&self) -> bool {
        self.last_out_of_room.get().is_some_and(|seen| self.now() - seen < MAP_LAG)
    }

    pub fn is_sending_slowly(&self) -> bool {
        self.last_moving.get().is_some_and(|seen| self.now() - seen < RESEND_AFTER * 2)
    }

    pub fn has_trio_for_others(&self) -> bool {
        let is_usable =
            |node| !self.peers.is_silent(node) && !self.peers.is_full(node, self.now(), false);
        let health = |node| is_usable(node).then_some(Health::Well);
        !self.has_run_out() && self.atlas.with(|map| choose(map, None, health, 0)).is_some()
    }

    /// Starts an attempt whenever one fails or the latest is late. Those that have not finished
    /// are left in `running`.
    async fn race_attempts(
        &self,
        parts: &[Bytes],
        len: usize,
        may_overdraw: bool,
        begin: impl Fn(Target) -> Rc<Attempt>,
        running: &mut Vec<Rc<Attempt>>,
        mut deadline: Time,
    ) -> Result<ChunkRef, Failure> {
        let mut outcomes = FuturesUnordered::new();
        let (mut failure, mut pause) = (Failure::NoTrio, Duration::ZERO);
        let last_deadline = deadline + EXCUSE_MAX;
        while self.now() < deadline {
            if let Some(target) = self.next_target(running, len, may_overdraw) {
                let attempt = begin(target);
                running.push(attempt.clone());
                outcomes.push(async move { (self.run(&attempt, parts).await, attempt) });
            } else if running.is_empty() {
                if self.is_cluster_full(may_overdraw) {
                    break;
                }
                self.atlas.changed(PAUSE).await;
                continue;
            }
            let waited = self.rpc.host().timeout(self.hedger.delay(len), outcomes.next()).await;
            let Ok(Some((outcome, attempt))) = waited else {
                let is_moving =
                    |node| self.traffic.is_moving(node) || self.peers.is_backlogged(node);
                if running.iter().any(|it| it.awaits_only(is_moving)) {
                    self.last_moving.set(Some(self.now()));
                    deadline = last_deadline.min(self.now() + PATIENCE);
                }
                continue;
            };
            running.retain(|other| other.chunk != attempt.chunk);
            match outcome {
                Ok(()) => {
                    self.hedger.record(len, self.now() - attempt.started);
                    if running.iter().any(|other| other.started < attempt.started) {
                        self.hedger.refund(len);
                    }
                    self.last_success.set(self.now());
                    self.in_flight.got_through(len as u64, self.now());
                    return Ok(attempt.chunk);
                }
                Err(cause) => failure = cause,
            }
            self.abandon(&attempt);
            // The first failure is retried at once, since another trio will probably do.
            if !pause.is_zero() {
                self.atlas.changed(pause).await;
            }
            pause = (pause * 2).clamp(PAUSE / 4, PAUSE_MAX);
        }
        Err(if running.is_empty() { failure } else { Failure::Silence })
    }

    /// A trio for a first attempt, or for a hedge if the running attempts deserve one.
    fn next_target(
        &self,
        running: &[Rc<Attempt>],
        len: usize,
        may_overdraw: bool,
    ) -> Option<Target> {
        if running.iter().any(|it| it.awaits_only(|node| self.traffic.excuses(node))) {
            return None;
        }
        let (host, now) = (self.rpc.host(), self.now());
        let mut late: Vec<_> = running.iter().flat_map(|a| a.awaited.borrow().clone()).collect();
        // When no member at all has answered, the delay is more likely on this side than on theirs.
        let is_telling =
            |a: &&Rc<Attempt>| a.awaited.borrow().len() < COPIES || now - a.started > HOLD;
        for attempt in running.iter().filter(is_telling) {
            for node in attempt.awaited.borrow().iter().filter(|it| !self.traffic.excuses(**it)) {
                self.peers.suspect(*node);
            }
        }
        let is_down = |node: &NodeId| self.peers.health(*node, now) == Health::Down;
        // Once a late store is known to be down, it alone is to blame.
        let blames_down = late.iter().any(is_down);
        late.retain(|node| !blames_down || is_down(node));
        if !running.is_empty() && !blames_down {
            let backlogged = self.peers.backlogged();
            let is_queued = |it: &Rc<Attempt>| it.awaits_only(|node| backlogged.contains(&node));
            // That is overload. A hedge would only go to the end of another queue, and make it longer.
            if backlogged.len() >= COPIES && running.iter().any(is_queued) {
                return None;
            }
            late.extend(backlogged);
        }

        let health = |node| {
            let is_usable = !late.contains(&node) && !self.peers.is_full(node, now, may_overdraw);
            is_usable.then(|| self.peers.health(node, now))
        };
        let target = self.atlas.with(|map| {
            let near = Some(host.node()).filter(|us| !self.fills.is_ahead(map, *us));
            choose(map, near, health, host.random())
        });
        let is_sound = target.is_some_and(|target| target.health != Health::Down);
        // The racks may put a slow store in every trio.
        let has_straggler = |it: &Rc<Attempt>| {
            it.awaited.borrow().len() < COPIES && now - it.started > RESEND_AFTER
        };
        let is_stuck = running.is_empty() || blames_down;
        if !is_sound && (is_stuck || running.iter().all(has_straggler)) {
            let is_unfit = |node: &NodeId| is_down(node) || health(*node).is_none();
            let (unfit, fit): (Vec<_>, Vec<_>) = self.stores().into_iter().partition(is_unfit);
            if is_stuck || fit.len() >= COPIES {
                self.atlas.ask_for_trio(unfit);
            }
        }
        let Some(latest) = running.last() else { return target };
        // An attempt that waits for a dead store does not count: it must not keep out a good one.
        let is_alive = |attempt: &&Rc<Attempt>| !attempt.awaited.borrow().iter().any(is_down);
        let alive = running.iter().filter(is_alive).count();
        let has_room = alive < ATTEMPTS_MAX && running.len() < 2 * ATTEMPTS_MAX;
        let is_due =
            || alive == 0 || is_telling(&latest) && self.hedger.allows(len, now - latest.started);
        target.filter(|_| is_sound && has_room && is_due())
    }

    async fn run(&self, attempt: &Attempt, parts: &[Bytes]) -> Result<(), Failure> {
        let (chunk, parts) = (attempt.chunk, parts.to_vec());
        // A lone chunk would only wait for two hand-offs.
        let apart = Blocks::all(chunk).is_bulk() && self.in_flight.gate.taken() > chunk.len.into();
        let image = self.rpc.host().compute(apart, move || make_image(chunk, &parts)).await;
        let request =
            PutChunk { chunk, epoch: attempt.target.epoch, may_overdraw: attempt.may_overdraw };
        let send = async |node| (node, self.send(node, &request, &image).await);
        let mut replies: FuturesUnordered<_> =
            attempt.target.members.map(send).into_iter().collect();
        let mut epochs = Vec::new();
        while epochs.len() < ACKS_NEEDED
            && let Some((node, reply)) = replies.next().await
        {
            epochs.push(reply?);
            attempt.awaited.borrow_mut().retain(|other| *other != node);
        }
        // Only members acknowledge, so three of one epoch are all the members at that epoch. Any
        // store that is later sealed and listed for a repair will therefore have the chunk.
        epochs.iter().all(|epoch| *epoch == epochs[0]).then_some(()).ok_or(Failure::EpochsDiffer)
    }

    /// Sends the image to one store until that acknowledges or refuses it.
    async fn send(&self, node: NodeId, request: &PutChunk, image: &Bytes) -> Result<u64, Failure> {
        let (mut timeout, mut pause) = (RESEND_AFTER, PAUSE);
        // The answer to an earlier copy will do, however late it is.
        let (mut calls, mut is_queued) = (FuturesUnordered::new(), false);
        loop {
            if !std::mem::take(&mut is_queued) || calls.is_empty() {
                calls.push(self.rpc.call_with(node, request, image.clone(), EXCUSE_MAX));
            }
            let reply = self.traffic.timeout(node, timeout, calls.next()).await;
            match reply.ok().flatten().unwrap_or(Err(CallError::TimedOut)) {
                Ok((Ok(Receipt { epoch, stored }), _)) => {
                    self.fills.note(node, stored);
                    return Ok(epoch);
                }
                Ok((Err(PutRefusal::Busy), _)) => {
                    if pause == PAUSE_MAX {
                        self.trace(node, request.chunk.id).await;
                    }
                    self.rpc.host().sleep(pause).await;
                    pause = PAUSE_MAX.min(pause * 2);
                }
                Ok((Err(refusal), _)) => {
                    match refusal {
                        PutRefusal::Full => self.peers.found_full(node, request.may_overdraw),
                        PutRefusal::WrongTrio => self.atlas.ask_for_trio(Vec::new()),
                        _ => self.peers.suspect(node),
                    }
                    return Err(Failure::Refused(node, refusal));
                }
                Err(CallError::TimedOut) => {
                    timeout = RESEND_AFTER * 2;
                    // If the question is stuck behind the image, so would another image be.
                    is_queued =
                        self.trace(node, request.chunk.id).await.is_none_or(|it| it.is_queued);
                }
                Err(CallError::Unreachable | CallError::Garbled) => {
                    self.peers.suspect(node);
                    return Err(Failure::Unreachable(node));
                }
            }
        }
    }

    async fn trace(&self, node: NodeId, id: ChunkId) -> Option<PutProgress> {
        let progress = self.rpc.call(node, &TracePut { id }, RESEND_AFTER).await.ok()?;
        if progress.is_working {
            self.peers.found_backlogged(node);
        }
        Some(progress)
    }

    /// Nobody else knows this attempt's name, so its copies may go at once. The stores' sweep
    /// finds any that this misses.
    fn abandon(&self, attempt: &Attempt) {
        for node in attempt.target.members {
            let rpc = self.rpc.clone();
            let request = DeleteChunks { chunks: vec![(attempt.chunk.trio, attempt.chunk.id)] };
            self.rpc.host().spawn(async move {
                let _ = rpc.call(node, &request, RESEND_AFTER).await;
            });
        }
    }

    /// Whether it is lack of space that leaves too few stores for a trio.
    fn is_cluster_full(&self, may_overdraw: bool) -> bool {
        let (now, mut stores) = (self.now(), self.stores());
        stores.retain(|node| !self.peers.is_silent(*node));
        let with_room =
            stores.iter().filter(|node| !self.peers.is_full(**node, now, may_overdraw)).count();
        with_room < COPIES && stores.len() >= COPIES
    }

    /// Whether a trio would have room, if every store answered.
    fn would_have_room(&self) -> bool {
        let mut stores = self.stores();
        self.atlas.with(|map| stores.retain(|node| map.nodes[node].has_room_for_chunks()));
        stores.retain(|node| !self.peers.is_full(*node, self.now(), false));
        stores.len() >= COPIES
    }

    fn stores(&self) -> Vec<NodeId> {
        self.atlas.with(|map| {
            let stores =
                map.nodes.iter().filter(|(_, n)| n.stores && n.standing != Standing::Removed);
            stores.map(|(node, _)| *node).collect()
        })
    }

    fn now(&self) -> Time {
        self.rpc.host().now()
    }
}
