//! Gets from other shards what a change needs, and tells them its outcome.
//!
//! Nothing waits for a claim while it holds one: it aborts and tries again. The lock on directory
//! moves is the exception, and is safe because it is always taken first. A transaction with one participant
//! has no claim until it has all, so it waits in that shard's line.
//!
//! Renames from both ends of two names would abort each other without end. So those that have met a claim
//! take turns at their name, and wait for that with no claim of their own. An end that keeps losing gets a head start.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_host::{Either, Gate, Map, Permit, Time, race};
use baton_wire::{
    Call, Ino, Level, SessionId, ShardId,
    fs::Name,
    map::ShardInfo,
    shard::{Change, Refusal},
};
use futures::{channel::oneshot, future::join_all};

use super::Leader;
use crate::{
    peer::{Ballot, Fate, Finish, Propose, Resolve, Sight},
    relays::Relayable,
    state::{
        change::{Ancestry, Order},
        draft::Stall,
        intents::{Decision, Prepared, TxnId},
        steps::Step,
    },
};

const RETRY: Duration = Duration::from_millis(25);
/// How long to keep asking another shard. Claims elsewhere are held meanwhile, so it is only long
/// enough for a recall from a dead node.
pub const PEER_PATIENCE: Duration = Duration::from_secs(3);
/// How long a new directory waits for another shard before it stays on its parent's.
const HOME_PATIENCE: Duration = Duration::from_millis(250);
/// How long a shard that kept a new directory waiting is given no others.
const HOME_SHUNNED: Duration = Duration::from_secs(5);
/// The bounds of the random pause after meeting another transaction. It doubles each time.
const BACKOFF_MIN: Duration = Duration::from_millis(2);
const BACKOFF_MAX: Duration = Duration::from_millis(100);
/// The longest that a directory takes no new claims, for the sake of a rename out of it that has lost.
const HEAD_START: Duration = Duration::from_millis(40);
/// A mount normally reports within this time that its caches show its own change.
const CATCH_UP: Duration = Duration::from_millis(400);

type Sharers = Vec<oneshot::Sender<Rc<MoveLock>>>;

/// What a leader remembers as a coordinator.
#[derive(Default)]
pub struct Transactions {
    last_number: Cell<u64>,
    /// These may yet commit, or have but must not show it yet.
    undecided: RefCell<BTreeSet<TxnId>>,
    /// These are committed, and all their participants know.
    pub finished: RefCell<Vec<TxnId>>,
    shunned_until: RefCell<Map<ShardId, Time>>,
    turns: RefCell<Map<(Ino, Name), Gate>>,
    /// This shard's moves of directories ask for their lock one at a time.
    moves: OnceCell<Gate>,
    /// Those that are waiting for that, by their old parent and their new one.
    like_moves: RefCell<Map<(Ino, Ino), Sharers>>,
    /// The proposals that are waiting here for each inode's claims, or for the lock on moves.
    lines: RefCell<Map<Ino, Gate>>,
}

impl Transactions {
    pub fn tidy_turns(&self) {
        self.turns.borrow_mut().retain(|_, gate| gate.taken() > 0);
        self.lines.borrow_mut().retain(|_, gate| gate.taken() > 0);
        self.like_moves.borrow_mut().retain(|_, all| all.iter().any(|it| !it.is_canceled()));
    }

    pub fn line_for(&self, ino: Ino) -> Gate {
        self.lines.borrow_mut().entry(ino).or_insert_with(|| Gate::new(1)).clone()
    }
}

/// One attempt. When it is dropped its participants are told to commit if the log says so, and to
/// abort if not. So it must outlive any proposal that names it, or else the term.
struct Transaction {
    leader: Rc<Leader>,
    id: TxnId,
    participants: Vec<ShardId>,
    telltale: Option<Telltale>,
}

/// A participant's link count or parent would show that this shard's names have changed, while the
/// sender's kernel may still resolve them. The participant cannot know that, so its claims stay
/// until the sender has caught up or given those names back (I4).
struct Telltale {
    session: SessionId,
    seq: u64,
    /// How long the sender is left to catch up by itself.
    grace: Duration,
}

impl Drop for Transaction {
    fn drop(&mut self) {
        let (leader, txn) = (&self.leader, self.id);
        // Once the term is over a proposal's fate is unknown here. The participants will ask.
        if leader.check().is_err() {
            return;
        }
        if let Some(decision) = leader.records().decision(txn) {
            return leader.spawn(leader.clone().publish(txn, decision, self.telltale.take()));
        }
        leader.transactions.undecided.borrow_mut().remove(&txn);
        let expiry = leader.records().decided_at(txn);
        for &shard in &self.participants {
            let (leader, abort) = (leader.clone(), Finish { shard, txn, commit: None, expiry });
            self.leader.spawn(async move { leader.call_shard(shard, &abort, PEER_PATIENCE).await });
        }
    }
}

/// The lock on directory moves, which moves from one directory into one other may share. Each is refused if it would
/// move an ancestor of either, so none changes the ancestry by which the rest are judged.
struct MoveLock {
    ancestry: Ancestry,
    _held: (Transaction, Option<Permit>),
}

/// The transactions of one change.
pub struct Coordinator<'a> {
    leader: &'a Rc<Leader>,
    prepared: Option<Transaction>,
    move_lock: Option<Rc<MoveLock>>,
    move_turn: Option<Permit>,
    backoff: Duration,
    turn: Option<(Ino, Permit)>,
    /// Dropping it ends a head start.
    head_start: Option<oneshot::Sender<()>>,
}

impl<'a> Coordinator<'a> {
    pub fn new(leader: &'a Rc<Leader>) -> Self {
        Self {
            leader,
            prepared: None,
            move_lock: None,
            move_turn: None,
            backoff: BACKOFF_MIN,
            turn: None,
            head_start: None,
        }
    }

    /// Does something about a stall, after which the order is worth rehearsing again.
    pub async fn overcome(&mut self, stall: Stall, order: &mut Order) -> Result<(), Refusal> {
        let had_claims = self.prepared.take().is_some();
        order.evidence.prepared = None;
        match stall {
            Stall::Claimed(_) if self.take_turn(order).await => {}
            Stall::Claimed(ino) => {
                self.leader.await_claims(ino).await;
                if had_claims {
                    self.back_off().await;
                }
            }
            Stall::Sighting(ino, name) => {
                let sight = Sight { ino, name };
                let sighted = self.leader.call_shard(ino.shard(), &sight, PEER_PATIENCE).await?;
                order.evidence.sighting = Some(sighted.sighting);
            }
            Stall::Ancestry(from, to) => self.lock_moves(from, to, order).await?,
            Stall::Prepare(steps) => self.prepare(steps, order).await?,
            _ => return Err(Refusal::Unavailable),
        }
        Ok(())
    }

    /// The order is about to be proposed.
    pub fn before_commit(&mut self, order: &Order) {
        let (Some(transaction), Some(prepared)) = (&mut self.prepared, &order.evidence.prepared)
        else {
            return;
        };
        let tells = |step: &Step| matches!(step, Step::Link { .. } | Step::Unlink { .. });
        if prepared.steps.iter().any(tells) || order.evidence.ancestry.is_some() {
            // Hardly anyone looks at a removed directory, and `rm -r` needs its tokens.
            let is_rmdir = matches!(order.change, Change::Remove { directory: true, .. });
            let grace = if is_rmdir { CATCH_UP } else { Duration::ZERO };
            transaction.telltale = Some(Telltale { session: order.session, seq: order.seq, grace });
        }
    }

    async fn lock_moves(&mut self, from: Ino, to: Ino, order: &mut Order) -> Result<(), Refusal> {
        let Transactions { moves, like_moves, .. } = &self.leader.transactions;
        if self.move_turn.is_none() {
            let (sender, shared) = oneshot::channel();
            like_moves.borrow_mut().entry((from, to)).or_default().push(sender);
            match race(shared, moves.get_or_init(|| Gate::new(1)).enter(1)).await {
                Either::Left(lock) => self.move_lock = lock.ok(),
                Either::Right(turn) => self.move_turn = Some(turn),
            }
        }
        if self.move_turn.is_some()
            && let Some((transaction, _)) = self.gather(vec![Step::LockMoves], order).await?
        {
            let lineages = futures::future::join(self.lineage(from), self.lineage(to)).await;
            let ancestry = Ancestry { from: lineages.0?, to: lineages.1? };
            let lock = Rc::new(MoveLock { ancestry, _held: (transaction, self.move_turn.take()) });
            // Those that come later take the lock anew, so that other moves get their turn.
            let others = like_moves.borrow_mut().remove(&(from, to)).unwrap_or_default();
            others.into_iter().for_each(|other| drop(other.send(lock.clone())));
            self.move_lock = Some(lock);
        }
        order.evidence.ancestry = self.move_lock.as_ref().map(|it| it.ancestry.clone());
        Ok(())
    }

    /// A directory and its ancestors. A removed one may have lost some, but takes no new names.
    async fn lineage(&self, dir: Ino) -> Result<Vec<Ino>, Refusal> {
        let (mut lineage, mut ino) = (vec![dir], dir);
        while ino != Ino::ROOT {
            let sight = Sight { ino, name: None };
            match self.leader.call_shard(ino.shard(), &sight, PEER_PATIENCE).await?.sighting.attr {
                Some(attr) if attr.nlink > 0 && attr.parent != ino => ino = attr.parent,
                _ => break,
            }
            lineage.push(ino);
            if Ancestry::is_too_deep(&lineage) {
                tracing::warn!(%dir, "ELOOP: a directory is too deep to move others into or out of");
                break;
            }
        }
        Ok(lineage)
    }

    async fn prepare(&mut self, steps: Vec<Step>, order: &mut Order) -> Result<(), Refusal> {
        match (self.gather(steps, order).await, order.evidence.home) {
            (Ok(gathered), _) => (self.prepared, order.evidence.prepared) = gathered.unzip(),
            (Err(Refusal::Unavailable), Some(home)) => {
                let until = self.leader.host().now() + HOME_SHUNNED;
                self.leader.transactions.shunned_until.borrow_mut().insert(home, until);
                order.evidence.home = None;
            }
            (Err(refusal), _) => return Err(refusal),
        }
        Ok(())
    }

    /// Has every shard prepare its steps, all at once. Gives nothing if that is to be tried again.
    async fn gather(
        &mut self,
        steps: Vec<Step>,
        order: &mut Order,
    ) -> Result<Option<(Transaction, Prepared)>, Refusal> {
        let leader = self.leader;
        let (transaction, proposals) = leader.begin(&steps, order);
        let patience = if order.evidence.home.is_some() { HOME_PATIENCE } else { PEER_PATIENCE };
        let ballots = join_all(proposals.iter().map(|p| leader.call_shard(p.shard, p, patience)));
        let mut votes = Vec::new();
        for (proposal, ballot) in proposals.iter().zip(ballots.await) {
            match ballot? {
                Ballot::Cast { vote, expiry } => {
                    let known = leader.host().timeout(PEER_PATIENCE, leader.know_expiry(expiry));
                    known.await.map_err(|_| Refusal::Unavailable)?;
                    votes.push((proposal.shard, vote));
                }
                Ballot::Stale | Ballot::Busy => {
                    drop(transaction);
                    order.evidence.sighting = None;
                    if !self.take_turn(order).await {
                        self.back_off().await;
                    }
                    return Ok(None);
                }
            }
        }
        let prepared = Prepared { txn: transaction.id, steps, votes };
        Ok(Some((transaction, prepared)))
    }

    /// False, and without yielding, if it needs none or has one.
    async fn take_turn(&mut self, order: &mut Order) -> bool {
        let (Change::Rename { dir, name, .. }, None, None, None) =
            (&order.change, &self.turn, &self.move_turn, &self.move_lock)
        else {
            return false;
        };
        let turns = &self.leader.transactions.turns;
        let gate =
            turns.borrow_mut().entry((*dir, name.clone())).or_insert_with(|| Gate::new(1)).clone();
        self.turn = Some((*dir, gate.enter(1).await));
        order.evidence.sighting = None;
        true
    }

    async fn back_off(&mut self) {
        self.head_start = None;
        let host = self.leader.host();
        host.sleep(Duration::from_nanos(host.random_below(self.backoff.as_nanos() as u64))).await;
        self.backoff = BACKOFF_MAX.min(self.backoff * 2);
        if let Some((dir, _)) = self.turn {
            let ((start, ended), leader) = (oneshot::channel(), self.leader.clone());
            self.head_start = Some(start);
            self.leader.spawn(async move {
                let _starving = leader.starving.join(dir);
                leader.host().timeout(HEAD_START, ended).await
            });
        }
    }
}

impl Leader {
    /// Picks a shard for a new directory, among those that are likely to answer.
    pub(super) fn choose_home(&self) -> Option<ShardId> {
        let (map, now) = (self.map.get(), self.host().now());
        let shunned = self.transactions.shunned_until.borrow();
        let is_fit = |shard: &ShardId, info: &ShardInfo| {
            info.leader.and_then(|node| map.nodes.get(&node)).is_some_and(|node| !node.silent)
                && self.fitness.room.may_grow(*shard)
                && shunned.get(shard).is_none_or(|until| *until <= now)
        };
        let mut fit = map.shards.iter().filter(|(shard, info)| is_fit(shard, info));
        let choice = self.host().random_below(fit.clone().count() as u64);
        fit.nth(choice as usize).map(|(shard, _)| *shard).filter(|shard| *shard != self.shard)
    }

    /// Starts a transaction, and divides its steps among their shards.
    fn begin(self: &Rc<Self>, steps: &[Step], order: &Order) -> (Transaction, Vec<Propose>) {
        let number = self.transactions.last_number.get() + 1;
        self.transactions.last_number.set(number);
        let txn = TxnId { coordinator: self.shard, term: self.term, number };
        let (session, expiry) = (order.session, self.known_expiry());
        let mut parts: BTreeMap<ShardId, Vec<Step>> = BTreeMap::new();
        steps.iter().for_each(|step| parts.entry(step.shard()).or_default().push(step.clone()));
        let own_seq = match order.change {
            Change::Rename { to_seq, .. } => Some(to_seq),
            _ => None,
        };
        let is_alone = parts.len() == 1 && self.host().level().get() >= Level(10);
        let propose =
            |(shard, steps)| Propose { shard, txn, session, expiry, own_seq, steps, is_alone };
        self.transactions.undecided.borrow_mut().insert(txn);
        let participants = parts.keys().copied().collect();
        let transaction =
            Transaction { leader: self.clone(), id: txn, participants, telltale: None };
        (transaction, parts.into_iter().map(propose).collect())
    }

    async fn publish(self: Rc<Self>, txn: TxnId, decision: Decision, telltale: Option<Telltale>) {
        if let Some(Telltale { session, seq, grace }) = telltale {
            let kept = || self.tokens.borrow().kept_through(session, seq);
            let waiting = self.recalls.progress.join(session);
            let progress = &waiting.signal;
            if !grace.is_zero() {
                let _either_way =
                    self.host().timeout(grace, progress.until(|| kept().is_empty())).await;
            }
            while !kept().is_empty() {
                self.recall(kept());
                progress.wait().await;
            }
        }
        self.transactions.undecided.borrow_mut().remove(&txn);
        self.spread(txn, decision);
    }

    /// Tells the participants of a committed transaction.
    pub(super) fn spread(self: &Rc<Self>, txn: TxnId, decision: Decision) {
        let (leader, expiry) = (self.clone(), self.records().decided_at(txn));
        self.spawn(async move {
            let tell = async |&(shard, index): &_| {
                let finish = Finish { shard, txn, commit: Some(index), expiry };
                while leader.call_shard(shard, &finish, PEER_PATIENCE).await.is_err() {}
            };
            join_all(decision.iter().map(tell)).await;
            leader.transactions.finished.borrow_mut().push(txn);
        });
    }

    /// This needs no quorum. A leader has applied whatever earlier terms committed, and knows
    /// what it is running itself.
    pub async fn resolve(self: Rc<Self>, ask: Resolve) -> Result<Fate, Refusal> {
        if ask.txn.term > self.term {
            return Err(self.deposed());
        }
        if self.transactions.undecided.borrow().contains(&ask.txn) {
            return Ok(Fate::Undecided);
        }
        let decision = self.records().decision(ask.txn).unwrap_or_default();
        let commit = decision.iter().find(|(shard, _)| *shard == ask.participant);
        Ok(Fate::Decided {
            commit: commit.map(|(_, index)| *index),
            expiry: self.records().decided_at(ask.txn),
        })
    }

    /// Asks another shard's leader, wherever it is, until it answers or `patience` has passed.
    pub(super) async fn call_shard<C, T>(
        &self,
        shard: ShardId,
        request: &C,
        patience: Duration,
    ) -> Result<T, Refusal>
    where
        C: Call<Reply = Result<T, Refusal>> + Relayable,
    {
        let asking = async {
            let announced = || self.map.get().shards.get(&shard).and_then(|info| info.leader);
            let mut next = announced();
            loop {
                let known = announced();
                let replaced = self.map.changed().until(|| announced() != known);
                let reply = match next {
                    Some(node) => match race(self.routes.call(node, request), replaced).await {
                        Either::Left(reply) => reply,
                        Either::Right(()) => Some(Err(Refusal::NotLeader(announced()))),
                    },
                    None => None,
                };
                next = match reply {
                    Some(answer @ (Ok(_) | Err(Refusal::Fenced))) => return answer,
                    Some(Err(Refusal::Working | Refusal::Advancing)) => continue,
                    Some(Err(Refusal::NotLeader(Some(hint)))) => Some(hint),
                    _ => self.map.guess_leader(shard, next),
                };
                self.host().sleep(RETRY).await;
            }
        };
        self.host().timeout(patience, asking).await.unwrap_or(Err(Refusal::Unavailable))
    }
}
