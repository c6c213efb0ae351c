//! Passing a contended lock on quickly.
//!
//! Each holder in turn reads, writes and unlocks, and everyone else waits for that. So the next one
//! starts while the unlock is still being logged, the file's read token travels with the lock, and
//! the unlock and those who only join the queue share the sync of the next write.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::{Gate, Map, Permit, Time, race};
use baton_wire::{
    Errno, Ino, SessionId,
    fs::{LockMode, LockShape},
    shard::{Answer, Change, Detail, Handoff, Refusal, ticket},
    token::Token,
};

use super::{Leader, Phase, facts::Report, waits::Waiting};
use crate::state::{
    Command,
    change::{Order, Receipt},
    locks::{Claim, Locks, Obstacles, Waiter},
};

/// How long a request that nobody else is waiting for waits to share a sync.
const COMPANY_WITHIN: Duration = Duration::from_millis(2);
/// How long the leader stays awake after a write that a queue is waiting for: about a commit.
const AWAKE_FOR: Duration = Duration::from_micros(1500);
/// How long a lock's waiter stays behind others in the queue while no holder is in its way.
const OVERTAKE_AFTER: Duration = Duration::from_secs(10);
/// Lock requests for one file that are being carried out at once. Each reads the file's record, which
/// grows with its holders, and a burst of thousands must not keep other files waiting.
const REQUESTS_MAX: u64 = 32;
/// A request counts as one more for each so many locks and waiters in that record.
const LOCKS_PER_REQUEST: u64 = 512;

/// When waiters for each shape of lock were seen to be held up by nothing but the queue, by the log index
/// at that moment. That holds for all who had their places by then, whether or not they were asking. A
/// waiter with no place is timed alone, by its ticket.
pub(super) type Yielding = BTreeMap<((Ino, LockShape, Option<u64>), u64), Time>;

/// The queues as they were read during this tick. Every waiter asks again several times a second,
/// and decoding its file's whole record each time would cost the square of the queue's length.
#[derive(Default)]
pub(super) struct KnownQueues {
    locks: Map<Ino, Rc<Known>>,
    /// The tickets that have left a queue during this tick.
    served: BTreeSet<u64>,
}

/// A file's locks at one index of the log, and what each of its waiters would otherwise search them for.
struct Known {
    applied: u64,
    locks: Locks,
    has_tokens: bool,
    /// The session of the first holder, and whether it has all the locks.
    holder: Option<(SessionId, bool)>,
    by_ticket: OnceCell<Map<u64, Waiter>>,
    obstacles: OnceCell<Obstacles>,
}

impl Known {
    fn new(applied: u64, locks: Locks) -> Self {
        let has_tokens = locks.tokens().next().is_some();
        let has_all = |session| locks.held.iter().all(|it| it.session == session);
        let holder = locks.held.first().map(|it| (it.session, has_all(it.session)));
        let (by_ticket, obstacles) = Default::default();
        Self { applied, locks, has_tokens, holder, by_ticket, obstacles }
    }

    /// Leaves out the backlog.
    fn waiter(&self, ticket: u64) -> Option<Waiter> {
        let all = || self.locks.waiting.iter().map(|it| (it.ticket, *it)).collect();
        self.by_ticket.get_or_init(all).get(&ticket).copied()
    }

    fn has_obstacle(&self, claim: &Claim) -> bool {
        let all = || Obstacles::new(&self.locks.held, std::iter::empty());
        self.obstacles.get_or_init(all).find(claim).is_some()
    }
}

impl KnownQueues {
    fn note_served(&mut self, tickets: &[u64]) {
        if !self.locks.is_empty() {
            self.served.extend(tickets);
        }
    }
}

impl Leader {
    pub(super) async fn await_lock(
        self: &Rc<Self>,
        session: SessionId,
        ino: Ino,
        ticket: u64,
    ) -> Result<Result<Detail, Errno>, Refusal> {
        let waiting = self.ticket_waits.join(ticket);
        loop {
            // A fence or the end of the file also empties the queue, and that is no grant.
            self.check_session(session)?;
            let Some((waiter, locks)) = self.find_waiter(ino, ticket) else {
                return Ok(self.records().inode(ino).map(|_| Detail::Done).ok_or(Errno::STALE));
            };
            if self.heirs.has(&ticket) {
                return Ok(Ok(Detail::GrantedEarly));
            }
            if !locks.has_obstacle(&waiter.claim) {
                self.overtake_when_due(ino, waiter);
            }
            if waiter.claim.lock.mode == LockMode::Exclusive && locks.has_tokens {
                drop(self.recall_lock_tokens(ino));
            }
            drop(locks);
            waiting.signal.wait().await;
        }
    }

    /// A ticket's waiter, and the file's locks. They may be a tick old only if it must go on waiting:
    /// a grant is always read from the table.
    fn find_waiter(&self, ino: Ino, ticket: u64) -> Option<(Waiter, Rc<Known>)> {
        let known = self.known_queues.borrow();
        let may_have_it = known.served.contains(&ticket) || self.heirs.has(&ticket);
        let earlier = known.locks.get(&ino).filter(|_| !may_have_it).cloned();
        drop(known);
        let backlogged = || self.records().backlogged(ino, ticket);
        let find = |locks: Rc<Known>| Some((locks.waiter(ticket).or_else(backlogged)?, locks));
        earlier.and_then(find).or_else(|| find(self.locks_now(ino)))
    }

    fn locks_lately(&self, ino: Ino) -> Rc<Known> {
        let known = self.known_queues.borrow().locks.get(&ino).cloned();
        known.unwrap_or_else(|| self.locks_now(ino))
    }

    /// All the answers that follow from one entry share one decoding.
    fn locks_now(&self, ino: Ino) -> Rc<Known> {
        let (mut known, applied) = (self.known_queues.borrow_mut(), self.group.applied());
        if let Some(locks) = known.locks.get(&ino).filter(|it| it.applied == applied) {
            return locks.clone();
        }
        let locks = Rc::new(Known::new(applied, self.records().locks(ino)));
        known.locks.insert(ino, locks.clone());
        locks
    }

    /// Nothing but the queue is in this waiter's way. It asks again at least every `HOLD`.
    fn overtake_when_due(self: &Rc<Self>, ino: Ino, Waiter { ticket, claim, place, .. }: Waiter) {
        let (mut yielding, now) = (self.yielding.borrow_mut(), self.host().now());
        let alike = (ino, claim.lock.shape(), (place == 0).then_some(ticket));
        yielding.entry((alike, self.group.applied())).or_insert(now);
        let first = yielding.range((alike, place)..=(alike, u64::MAX)).next();
        if first.is_some_and(|(_, since)| now - *since >= OVERTAKE_AFTER)
            && self.overtaking.borrow_mut().insert(ticket)
        {
            let leader = self.clone();
            self.spawn(async move {
                let _turn = leader.lock_turn(ino).await;
                let _unless_deposed = leader.propose(Command::Overtake { ino, ticket }).await;
                leader.overtaking.borrow_mut().remove(&ticket);
            });
        }
    }

    /// Forgets what was noted of the queues, once each tick.
    pub(super) fn tidy_queues(&self) {
        let now = self.host().now();
        self.yielding.borrow_mut().retain(|_, since| now - *since < OVERTAKE_AFTER * 2);
        self.lock_turns.borrow_mut().retain(|_, gate| gate.taken() > 0);
        self.known_queues.take();
        self.lock_tokens.tidy(now);
    }

    pub(super) async fn await_lock_turn(&self, order: &Order) -> Option<Permit> {
        let (Change::Lock { ino, .. } | Change::CancelLock { ino, .. }) = order.change else {
            return None;
        };
        Some(self.lock_turn(ino).await)
    }

    async fn lock_turn(&self, ino: Ino) -> Permit {
        let new = || Gate::new(REQUESTS_MAX);
        let gate = self.lock_turns.borrow_mut().entry(ino).or_insert_with(new).clone();
        // Only a request that would join others need know what it weighs.
        let locks = (gate.taken() > 0).then(|| self.locks_lately(ino));
        let size = locks.map_or(0, |it| it.locks.held.len() + it.locks.waiting.len()) as u64;
        gate.enter(REQUESTS_MAX.min(1 + size / LOCKS_PER_REQUEST)).await
    }

    /// Whether it is a write that a whole queue is waiting for. If so this thread stays awake, since
    /// the commit would wake it four times.
    pub(super) fn hurry_for_queue(&self, command: &Command) -> bool {
        let is_awaited = matches!(command, Command::Change(order)
            if matches!(order.change, Change::Write { ino, token: None, .. } if self.records().has_queue(ino)));
        if is_awaited {
            self.host().stay_awake(AWAKE_FOR);
        }
        is_awaited
    }

    /// What a lock request goes through before it is carried out. If it gives a ticket, that may be
    /// granted early for as long as the result is kept.
    pub(super) async fn hand_off(self: &Rc<Self>, order: &Order) -> Option<Waiting<'_, u64>> {
        let Change::Lock { ino, ref handoff, .. } = order.change else { return None };
        self.await_early_grants(ino, &handoff.after).await;
        let ticket = self.heir_of(order)?;
        let heir = self.heirs.join(ticket);
        self.passable.borrow_mut().remove(&ticket);
        self.ticket_waits.notify(&ticket);
        self.recall_from_holder(order);
        // In a file that holders take turns to change, the heir's write is about to come.
        if self.heat.borrow().has_rivals(ino, self.host().now()) {
            self.await_company().await;
        }
        Some(heir)
    }

    /// A waiter that comes back to its place must stay behind any that may have been granted early, by this
    /// leader or an earlier one. No more are while the result is kept.
    pub(super) fn readmit(&self, order: &mut Order) -> Option<Waiting<'_, Ino>> {
        let Change::Lock { ino, handoff: Handoff { place: Some(place), .. }, .. } =
            &mut order.change
        else {
            return None;
        };
        let (known, passable) = (self.locks_now(*ino), self.passable.borrow());
        let promised = known.locks.waiting.iter().filter(|it| !passable.contains(&it.ticket));
        *place = promised.map(|it| it.place).fold(*place, u64::max);
        Some(self.returning.join(*ino))
    }

    /// Logs an order. If it joins a queue, it counts as passable from before anyone can find it there.
    pub(super) async fn propose_order(
        self: &Rc<Self>,
        order: Order,
    ) -> Result<Option<Receipt>, Refusal> {
        let may_queue = matches!(order.change, Change::Lock { wait: true, .. });
        let ticket = may_queue.then(|| ticket(order.session, order.seq));
        self.passable.borrow_mut().extend(ticket);
        let receipt = self.propose(Command::Change(Box::new(order))).await?.receipt;
        if !matches!(receipt, Some(Receipt { outcome: Ok(Detail::Queued { .. }), .. })) {
            ticket.inspect(|ticket| _ = self.passable.borrow_mut().remove(ticket));
        }
        Ok(receipt)
    }

    pub(super) fn note_served(&self, tickets: &[u64]) {
        let mut passable = self.passable.borrow_mut();
        tickets.iter().for_each(|ticket| _ = passable.remove(ticket));
        self.known_queues.borrow_mut().note_served(tickets);
    }

    /// The waiter that will get the lock next even if this entry is lost with its leader. The sender
    /// of a final unlock repeats it for as long as its session lasts, and then loses the lock anyway.
    fn heir_of(&self, order: &Order) -> Option<u64> {
        let Change::Lock { ino, lock, ref handoff, .. } = order.change else { return None };
        if lock.mode != LockMode::Unlock || handoff.final_in != Some(self.term) {
            return None;
        }
        // Above this floor, a write that the holder gave up on could still land behind the heir's read.
        let floor = self.records().floors(order.session).unbuffered;
        let is_next = (order.abandoned_below..=order.seq).contains(&floor);
        let may_pass = is_next
            && !self.returning.has(&ino)
            && self.phase.get() == Phase::Serving
            && self.check().is_ok();
        may_pass.then(|| self.locks_now(ino).locks.heir(&Claim { session: order.session, lock }))?
    }

    /// Waits until the log shows these early grants, so that their holder's next request finds them.
    pub(super) async fn await_early_grants(&self, ino: Ino, tickets: &[u64]) {
        for &ticket in tickets {
            let is_logged = || self.locks_now(ino).waiter(ticket).is_none();
            if !is_logged() {
                // The unlock before it need wait for no company now.
                self.proposing.notify();
                self.ticket_waits.join(ticket).signal.until(is_logged).await;
            }
        }
    }

    /// Whether the order will only queue behind other waiters.
    pub(super) fn only_queues(&self, order: &Order) -> bool {
        let Change::Lock { ino, lock, wait: true, .. } = order.change else { return false };
        lock.mode != LockMode::Unlock
            && self.records().has_queue(ino)
            && !self.locks_now(ino).locks.admits_newcomer(&Claim { session: order.session, lock })
    }

    /// Waits until something else is proposed. A log syncs once at a time, so an entry that went
    /// alone would hold up the holder's next one.
    pub(super) async fn await_company(&self) {
        race(self.proposing.wait(), self.host().sleep(COMPANY_WITHIN)).await;
    }

    /// Recalls a holder's token while its write or its unlock commits, so that it is free for the next.
    pub(super) fn recall_from_holder(self: &Rc<Self>, order: &Order) {
        let ino = match order.change {
            Change::Lock { ino, lock, .. } if lock.mode == LockMode::Unlock => ino,
            Change::Write { ino, token: None, .. } if self.records().has_queue(ino) => ino,
            _ => return,
        };
        if self.heat.borrow().has_rivals(ino, self.host().now())
            && self.tokens.borrow().holds(&Token::Inode(ino), order.session)
        {
            self.recall(vec![(order.session, Token::Inode(ino))]);
        }
    }

    /// Whether the answer to a write brings the token back that was recalled during its commit. It spares the holder's
    /// `fsync` a question, and since it hides no change the next holder can have one beside it.
    pub(super) fn may_lend_to_holder(&self, ino: Ino, session: SessionId) -> bool {
        self.records().has_queue(ino)
            && session.node != self.host().node()
            && !self.tokens.borrow().holds(&Token::Inode(ino), session)
            && self.locks_now(ino).holder == Some((session, true))
    }

    /// Tells a waiter that it has the lock. If nobody else has one, it gets the file's token too,
    /// however contended that is.
    pub(super) fn grant_with_lock(
        &self,
        session: SessionId,
        ino: Ino,
        how: Detail,
        may_grant: bool,
    ) -> Answer {
        let mut report = Report::new(self, session, may_grant);
        let known = self.locks_now(ino);
        let is_alone = match how {
            Detail::GrantedEarly => known.locks.held.len() == 1,
            _ => known.holder.is_none_or(|holder| holder == (session, true)),
        };
        if is_alone {
            report.heeds_heat = false;
            report.view_if_granted(ino);
        }
        report.finish(Ok(how))
    }
}
