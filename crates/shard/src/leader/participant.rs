//! Takes part in other shards' transactions.

use std::{rc::Rc, time::Duration};

use baton_host::race;
use baton_wire::{Errno, shard::Refusal};
use futures::future::join_all;

use super::{
    Leader,
    coordinator::PEER_PATIENCE,
    tokens::{Keeps, Moves, Sender},
};
use crate::{
    peer::{Ballot, Fate, Finish, Propose, Resolve, Sight, Sighted},
    state::{
        Command,
        change::Sighting,
        draft::Stall,
        intents::{self, Intent, Prepare, TxnId, Vote},
        steps::Step,
    },
};

/// How long a prepare waits for another transaction. The two may be waiting for each other.
const BUSY_AFTER: Duration = Duration::from_millis(50);
/// How long one with no claim elsewhere stays in line. It answers before its coordinator gives up.
const LINE_LIMIT: Duration = Duration::from_secs(2);
const _: () = assert!(LINE_LIMIT.as_millis() + BUSY_AFTER.as_millis() < PEER_PATIENCE.as_millis());
/// How often a prepare looks whether the mounts that it yields to have had their turn.
const YIELD: Duration = Duration::from_millis(1);

impl Leader {
    pub async fn sight(self: Rc<Self>, Sight { ino, name }: Sight) -> Result<Sighted, Refusal> {
        self.confirm().await?;
        loop {
            let inode = self.records().inode(ino);
            let is_in_doubt = inode.as_ref().is_some_and(|inode| match &name {
                Some(name) => inode.is_name_in_doubt(name.cookie()),
                None => inode.claimed,
            });
            if !is_in_doubt {
                let named_in = inode.iter().flat_map(|it| it.projects_of_names()).collect();
                let sighting = Sighting::of(self.records(), inode, name.as_ref());
                return Ok(Sighted {
                    sighting,
                    expiry: self.records().expiries().fenced,
                    named_in,
                });
            }
            self.await_claims(ino).await;
        }
    }

    pub async fn prepare(self: Rc<Self>, proposal: Propose) -> Result<Ballot, Refusal> {
        self.know_expiry(proposal.expiry).await;
        self.prepares.join_or_start(&self, proposal.txn, self.clone().vote(proposal)).await
    }

    /// Recalls before it logs the intent: from then on the claims keep tokens from being granted,
    /// so the outcome can be applied at any time, by any leader.
    async fn vote(self: Rc<Self>, proposal: Propose) -> Result<Ballot, Refusal> {
        let Propose { txn, session, ref steps, .. } = proposal;
        if steps.iter().any(|step| matches!(step, Step::Unlink { .. })) {
            self.make_room_for_unlink().await;
        }
        let (mut pins, mut recalled) = (self.pins(), Vec::new());
        let (mut busy_at, mut place) = (self.host().now() + BUSY_AFTER, None);
        let leave_at = self.host().now() + LINE_LIMIT;
        loop {
            self.check()?;
            if let Some(intent) = self.records().intent(txn) {
                if let Ok(Some(made)) = &intent.vote.outcome {
                    self.acquaint(made, session);
                }
                let expiry = self.records().expiries().fenced;
                return Ok(Ballot::Cast { vote: intent.vote, expiry });
            }
            let is_cramped = !self.fitness.room.may_grow(self.shard);
            let lacks_room = |step: &Step| match step {
                Step::Bind { was: None, to: Some(_), .. } => is_cramped,
                _ => self.fitness.room.is_exhausted(self.shard) && !self.can_afford_step(step),
            };
            self.check_author(session).await?;
            // A new directory then stays on its parent's shard.
            if is_cramped && intents::is_birth(steps) {
                return Err(Refusal::Unavailable);
            }
            let (now, steps) = (self.host().wall_clock(), steps.clone());
            let mut prepare = Prepare { txn, session, now, steps, cleared: Default::default() };
            let mut draft = self.rehearsal();
            let starves = |(ino, _)| self.starving.has(&ino);
            let must_yield = prepare.steps.iter().filter_map(Step::claim).any(starves);
            match intents::weigh(&mut draft, &prepare) {
                Err(Stall::Fenced) => return Err(Refusal::Fenced),
                Err(Stall::Claimed(ino)) if proposal.is_alone && self.host().now() < leave_at => {
                    // Only the first in line is woken by the end of a claim. It leaves once it has made its own.
                    let wait = async {
                        if place.as_ref().is_some_and(|(at, _)| *at == ino) {
                            return self.inode_waits.wait(ino).await;
                        }
                        place = None;
                        place = Some((ino, self.transactions.line_for(ino).enter(1).await));
                    };
                    race(wait, self.host().sleep_until(leave_at)).await;
                    busy_at = leave_at.min(self.host().now()) + BUSY_AFTER;
                }
                Err(Stall::Claimed(ino)) if self.host().now() < busy_at => {
                    let _either_way =
                        self.host().timeout(BUSY_AFTER, self.inode_waits.wait(ino)).await;
                }
                Ok(_) if must_yield && self.host().now() < busy_at => {
                    self.host().sleep(YIELD).await
                }
                Err(Stall::Stale) => return Ok(Ballot::Stale),
                // An objection that is not logged holds no claim, but room is no fact that a claim could hold.
                Ok(Ok(_)) if prepare.steps.iter().any(lacks_room) => {
                    let vote = Vote { index: 0, outcome: Err(Errno::NOSPC) };
                    return Ok(Ballot::Cast { vote, expiry: self.records().expiries().fenced });
                }
                Ok(_) if !must_yield => {
                    let sender = self.sender_of(&proposal);
                    let waited_for = self.clear(sender, &draft.footprint, &mut pins).await;
                    if waited_for.is_empty() {
                        let (seq, after) = (proposal.own_seq.unwrap_or(0), self.group.applied());
                        let moves = Some(Moves::Across);
                        self.tokens.borrow_mut().keep(sender, seq, after, &draft.footprint, moves);
                        self.note_heat(session, &draft.footprint, &recalled);
                        prepare.cleared = draft.footprint;
                        self.propose(Command::Prepare(Box::new(prepare))).await?;
                    }
                    recalled.extend(waited_for);
                }
                _ => return Ok(Ballot::Busy),
            }
        }
    }

    /// A renaming session keeps its tokens in the new directory, unless it has given up waiting.
    fn sender_of(&self, proposal: &Propose) -> Sender {
        let session = proposal.session;
        let waits =
            proposal.own_seq.is_some_and(|s| !self.tokens.borrow().is_abandoned(session, s, false));
        let keeps = proposal.steps.iter().find_map(|step| match step {
            Step::Bind { dir, .. } if waits => Some(Keeps::Within(*dir)),
            _ => None,
        });
        Sender { session, keeps: keeps.unwrap_or(Keeps::Nothing), searches: None }
    }

    pub async fn finish(self: Rc<Self>, finish: Finish) -> Result<(), Refusal> {
        let Finish { txn, commit, expiry, .. } = finish;
        self.prepares.landed(txn).await;
        if self.records().intent(txn).is_none() {
            // The coordinator forgets its decision on this word, so a deposed leader, which may
            // never have seen the intent, must not give it.
            return self.confirm().await;
        }
        self.know_expiry(expiry).await;
        let leader = self.clone();
        let logging =
            async move { leader.propose(Command::Finish { txn, commit, expiry }).await.map(drop) };
        self.finishes.join_or_start(&self, txn, logging).await
    }

    /// Asks about the intents that have been here since the log reached `through`. Their
    /// coordinators may have lost their leaders, or a prepare may have come after its abort.
    pub(super) async fn resolve_intents(self: &Rc<Self>, through: u64) {
        let old = self.records().intents().filter(|(_, intent)| intent.vote.index <= through);
        let resolve = async |(txn, intent): (TxnId, Intent)| {
            let ask = Resolve { txn, participant: self.shard };
            if let Fate::Decided { commit, expiry } =
                self.call_shard(txn.coordinator, &ask, PEER_PATIENCE).await?
            {
                let commit =
                    commit.or(self.may_be_in_use(txn, &intent).then_some(intent.vote.index));
                self.clone().finish(Finish { shard: self.shard, txn, commit, expiry }).await?;
            }
            Ok::<_, Refusal>(())
        };
        join_all(old.map(resolve)).await;
    }

    /// A refounded coordinator may have forgotten that it committed a new directory. That is kept
    /// without a name, which the repair gives it. Its files show as much if our map is late.
    fn may_be_in_use(&self, txn: TxnId, intent: &Intent) -> bool {
        let map = self.map.get();
        let origin = map.shards.get(&txn.coordinator).and_then(|it| it.seats.origin.as_ref());
        let dir = intent.newborn().and_then(|ino| self.records().inode(ino));
        dir.is_some_and(|dir| dir.parts > 0 || origin.is_some_and(|it| it.term > txn.term))
    }
}
