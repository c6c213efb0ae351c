//! The logged side of transactions between shards.
//!
//! Each participant logs an *intent*, which claims what its steps touch so that nobody can read or
//! change it. The coordinator then runs its own steps and logs the decision in one entry, which is
//! the instant at which the whole change happens. It logs nothing before that, so a transaction
//! that its leader is not running and has not committed is aborted.

use baton_wire::{
    Errno, Ino, SessionId, ShardId,
    fs::{Attr, Timestamp},
};
use serde::{Deserialize, Serialize};

use super::{
    Outcome,
    draft::{Draft, Footprint, Stall},
    records::{Key, Records, Space},
    steps::{self, MOVE_LOCK, Step},
};

/// The most transactions that may be prepared in one directory at once.
const CLAIMED_NAMES_MAX: usize = 256;

/// One attempt at a transaction. Only the coordinator's leader in `term` can commit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub coordinator: ShardId,
    pub term: u64,
    pub number: u64,
}

impl TxnId {
    fn key(self, space: Space) -> Key {
        space.key().and(self.coordinator.0.into()).and(self.term).and(self.number)
    }

    fn from_key(key: Key) -> Self {
        let coordinator = ShardId(key.number(0) as u32);
        Self { coordinator, term: key.number(1), number: key.number(2) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub txn: TxnId,
    pub session: SessionId,
    pub now: Timestamp,
    pub steps: Vec<Step>,
    /// What the leader recalled for.
    pub cleared: Footprint,
}

/// A participant's promise. Even an objection holds its claims, so that it is still true when the
/// coordinator logs the failure.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// Where the intent is in the participant's log. A stray copy of a prepare that arrives after
    /// the commit gets another index, and so cannot be committed a second time.
    pub index: u64,
    pub outcome: Result<Option<Attr>, Errno>,
}

/// The steps that other shards have prepared for a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    pub txn: TxnId,
    pub steps: Vec<Step>,
    pub votes: Vec<(ShardId, Vote)>,
}

impl Prepared {
    /// The inode that a participant made or linked.
    pub fn made(&self) -> Option<Attr> {
        self.votes.iter().find_map(|(_, vote)| vote.outcome.ok().flatten())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub vote: Vote,
    now: Timestamp,
    steps: Vec<Step>,
}

impl Intent {
    /// The directory that it has made, which may be in use already.
    pub fn newborn(&self) -> Option<Ino> {
        self.vote.outcome.ok()?.filter(|_| is_birth(&self.steps)).map(|attr| attr.ino)
    }

    /// The inodes that it has made or will change, and those that it will name or unname.
    pub fn inodes(&self) -> impl Iterator<Item = Ino> {
        let named = self.steps.iter().flat_map(|step| match step {
            Step::Bind { was, to, .. } => [*was, *to],
            _ => [None; 2],
        });
        let claimed = self.steps.iter().filter_map(Step::claim).map(|(ino, _)| ino);
        let made = self.vote.outcome.ok().flatten().map(|attr| attr.ino);
        named.flatten().map(|entry| entry.ino).chain(claimed).chain(made)
    }
}

/// The participants of a committed transaction, and the index of each one's intent.
pub type Decision = Vec<(ShardId, u64)>;

impl Records<'_> {
    pub fn intent(self, txn: TxnId) -> Option<Intent> {
        self.get(txn.key(Space::Intent))
    }

    pub fn decision(self, txn: TxnId) -> Option<Decision> {
        self.get(txn.key(Space::Decision))
    }

    /// The highest expiry number that had been logged when the transaction was committed, or else now.
    pub fn decided_at(self, txn: TxnId) -> u64 {
        self.birth(txn.key(Space::Decision)).unwrap_or_else(|| self.expiries().fenced)
    }

    pub fn intents(self) -> impl Iterator<Item = (TxnId, Intent)> + use<> {
        let intents = self.under(Space::Intent.key(), usize::MAX);
        intents.into_iter().map(|(key, intent)| (TxnId::from_key(key), intent))
    }

    /// The inodes that a transaction may yet change in this snapshot.
    pub fn claimed_in(self, snapshot: u64) -> Vec<Ino> {
        let is_older = |txn: TxnId| self.birth(txn.key(Space::Intent)) < Some(snapshot);
        let steps = self.intents().filter(|(txn, _)| is_older(*txn)).flat_map(|(_, it)| it.steps);
        steps.filter_map(|step| step.claim()).map(|(ino, _)| ino).collect()
    }

    pub fn decisions(self) -> impl Iterator<Item = (TxnId, Decision)> + use<> {
        let decisions = self.under(Space::Decision.key(), usize::MAX);
        decisions.into_iter().map(|(key, decision)| (TxnId::from_key(key), decision))
    }
}

/// Runs the steps in the draft, to see how the participant would vote.
pub fn weigh(draft: &mut Draft, prepare: &Prepare) -> Result<Result<Option<Attr>, Errno>, Stall> {
    if draft.records.is_fenced(prepare.session) {
        return Err(Stall::Fenced);
    }
    for (ino, _) in prepare.steps.iter().filter_map(Step::claim) {
        if draft.load(ino).is_ok_and(|inode| inode.claimed_names.len() >= CLAIMED_NAMES_MAX) {
            return Err(Stall::Claimed(ino));
        }
    }
    draft.now = prepare.now;
    let outcome = steps::run(draft, &prepare.steps)?;
    if outcome.is_err() {
        draft.discard();
    }
    Ok(outcome)
}

pub fn prepare(draft: &mut Draft, prepare: Prepare) {
    if draft.records.intent(prepare.txn).is_some() {
        return;
    }
    let outcome = match weigh(draft, &prepare) {
        Ok(outcome) if prepare.cleared.covers(&draft.footprint) => outcome,
        _ => return draft.discard(),
    };
    // A new directory is made at once and needs no claim: its number gets out only by a commit.
    // So whoever made it can fill it without waiting for the outcome to reach this shard.
    if !is_birth(&prepare.steps) {
        draft.discard();
        set_claims(draft, &prepare.steps, true);
    }
    let vote = Vote { index: draft.index, outcome };
    let intent = Intent { vote, now: prepare.now, steps: prepare.steps };
    draft.put(prepare.txn.key(Space::Intent), &intent);
}

/// `decided_at` is the expiry number that the coordinator had logged when it decided. A commit belongs
/// to every later snapshot, including those that this shard has taken meanwhile.
pub fn finish(mut draft: Draft, txn: TxnId, commit: Option<u64>, decided_at: u64) -> Outcome {
    let Draft { records, shard, index, .. } = draft;
    let Some(intent) = records.intent(txn) else { return draft.commit() };
    let Intent { vote, ref steps, .. } = intent;
    let commits = commit == Some(vote.index) && vote.outcome.is_ok();
    draft.delete(txn.key(Space::Intent));
    set_claims(&mut draft, steps, false);
    draft.outcome.freed.extend(steps.iter().filter_map(Step::claim).map(|(ino, _)| ino));
    let is_due = commits && !is_birth(steps);
    match vote.outcome {
        _ if is_due => carry_out(&mut draft, txn, &intent),
        Ok(Some(unborn)) if is_birth(steps) && !commits => draft.remove(unborn.ino),
        _ => {}
    }
    let outcome = draft.commit();
    if is_due && decided_at < records.keeping().latest && !cfg!(sabotage = "late-commits") {
        // Each has the claims, since the coordinator had logged the number that came with the vote.
        for snapshot in records.snapshots().into_iter().filter(|it| decided_at < *it) {
            let mut draft = Draft::new(records.at(snapshot), shard, index);
            set_claims(&mut draft, steps, false);
            carry_out(&mut draft, txn, &intent);
            draft.commit();
        }
    }
    outcome
}

fn carry_out(draft: &mut Draft, txn: TxnId, Intent { now, steps, .. }: &Intent) {
    draft.now = *now;
    // The claims have kept true whatever the vote rested on.
    let result = steps::run(draft, steps);
    if !matches!(result, Ok(Ok(_))) {
        tracing::error!(?txn, ?steps, ?result, "a committed transaction did not apply");
    }
}

/// Commits, at the coordinator.
pub fn decide(draft: &mut Draft, prepared: &Prepared) {
    let decision: Decision = prepared.votes.iter().map(|(shard, v)| (*shard, v.index)).collect();
    draft.put(prepared.txn.key(Space::Decision), &decision);
}

pub fn forget(records: Records, txns: &[TxnId]) {
    txns.iter().for_each(|txn| records.delete(txn.key(Space::Decision)));
}

pub fn is_birth(steps: &[Step]) -> bool {
    matches!(steps, [Step::Bear { .. }])
}

fn set_claims(draft: &mut Draft, steps: &[Step], claimed: bool) {
    for (ino, cookie) in steps.iter().filter_map(Step::claim) {
        match (ino, claimed) {
            (MOVE_LOCK, true) => draft.put(Space::MoveLock.key(), &()),
            (MOVE_LOCK, false) => draft.delete(Space::MoveLock.key()),
            _ => match (draft.amend(ino), cookie) {
                (Ok(inode), None) => inode.claimed = claimed,
                (Ok(dir), Some(cookie)) if claimed => dir.claimed_names.push(cookie),
                (Ok(dir), Some(cookie)) => dir.claimed_names.retain(|other| *other != cookie),
                // An inode that is gone stays gone, so it needs no claim.
                (Err(_), _) => {}
            },
        }
    }
}
