//! What coordinators and participants do. `side` is always the coordinator's.

use super::{Action, Asked, Intent, Message, Plan, Rename, Rule, Shard, Side, State, Txn};
use crate::when;

/// A prepare and one stray copy of it.
const PREPARES_MAX: u8 = 2;

impl State {
    fn leader(&self, side: Side, asked: Asked) -> Option<&Shard> {
        match asked {
            Asked::Current => Some(&self.shards[side]),
            Asked::Deposed => self.deposed[side].as_ref(),
        }
    }

    fn send(&mut self, side: Side, message: Message) -> Option<()> {
        self.sent[side].insert(message);
        Some(())
    }
}

impl Rename {
    pub(super) fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Begin(side) => self.begin(state, side),
            Action::Abort(side) => {
                let txn = state.shards[side].running.take()?.txn;
                state.send(side, Message::Finish { txn, commit: None })
            }
            Action::Deliver(side, message, Asked::Current) => match message {
                Message::Propose(plan) => self.prepare(state, side, plan),
                Message::Vote { txn, index } => self.decide(state, side, txn, index),
                Message::Finish { txn, commit } => self.finish(state, side, txn, commit),
                Message::Finished(txn) => state.shards[side].decisions.remove(&txn).map(drop),
            },
            // A deposed leader can log nothing, so this is all that it might say.
            Action::Deliver(side, Message::Finish { txn, commit: Some(_) }, Asked::Deposed) => {
                let intent = state.leader(1 - side, Asked::Deposed)?.intent;
                when(
                    intent.is_none_or(|it| it.plan.txn != txn)
                        && !self.obeys(Rule::ConfirmFinished),
                )?;
                state.send(side, Message::Finished(txn))
            }
            Action::Deliver(_, _, Asked::Deposed) => None,
            Action::Resolve(side, asked) => self.resolve(state, side, asked),
            Action::Elect(side) => self.elect(state, side),
            Action::Replace => {
                when(
                    !state.was_replaced
                        && self.visible(&state.shards[1]).is_some()
                        && !state.sender_is_ahead,
                )?;
                (state.shards[1].entry, state.truth[1], state.was_replaced) =
                    (Some('c'), Some('c'), true);
                Some(())
            }
            Action::RecallSender => {
                when(state.sender_is_ahead)?;
                (state.sender_is_ahead, state.sender_has_old_name) = (false, false);
                Some(())
            }
        }
    }

    /// Whether giving up and asking the coordinator ends the intent, if every other message is lost.
    pub(super) fn can_end_claim(&self, state: &State, side: Side) -> bool {
        if state.shards[1 - side].intent.is_none() {
            return true;
        }
        let mut state = State { shards: state.shards.clone(), ..State::default() };
        state.shards[side].running = None;
        self.resolve(&mut state, side, Asked::Current);
        for message in state.sent[side].clone() {
            self.step(&mut state, Action::Deliver(side, message, Asked::Current));
        }
        state.shards[1 - side].intent.is_none()
    }

    /// Nothing is logged, and nothing is held.
    fn begin(&self, state: &mut State, side: Side) -> Option<()> {
        let other = self.visible(&state.shards[1 - side])?;
        let shard = &mut state.shards[side];
        when(shard.running.is_none() && shard.attempts < self.attempts[side])?;
        when(!shard.has_receipt || !self.obeys(Rule::Receipts))?;
        shard.attempts += 1;
        let txn = Txn { term: shard.term, number: shard.attempts };
        let plan = Plan { txn, moved: self.visible(shard)??, other };
        shard.running = Some(plan);
        state.send(side, Message::Propose(plan))
    }

    fn prepare(&self, state: &mut State, side: Side, plan: Plan) -> Option<()> {
        let shard = &mut state.shards[1 - side];
        when(
            shard.intent.is_none()
                && (shard.entry == plan.other || !self.obeys(Rule::CheckSighting)),
        )?;
        let prepares = shard.prepares.entry(plan.txn).or_default();
        when(*prepares < PREPARES_MAX)?;
        *prepares += 1;
        let index = *prepares;
        shard.intent = Some(Intent { plan, index });
        state.sender_is_ahead |= side == 0 && self.obeys(Rule::SenderHoldsNewName);
        state.send(side, Message::Vote { txn: plan.txn, index })
    }

    /// The one entry in which the whole rename happens.
    fn decide(&self, state: &mut State, side: Side, txn: Txn, index: u8) -> Option<()> {
        let shard = &mut state.shards[side];
        let plan = shard.running.take_if(|plan| plan.txn == txn)?;
        when(self.visible(shard)? == Some(plan.moved))?;
        (shard.entry, shard.has_receipt) = (None, true);
        shard.decisions.insert(txn, index);

        // The caller is told what was replaced, and its links are counted down.
        let is_true = state.truth[1 - side] == plan.other;
        state.truth[1 - side] = if is_true { state.truth[side].take() } else { Some('?') };
        state.renames[side] += 1;
        state.send(side, Message::Finish { txn, commit: Some(index) })
    }

    fn finish(&self, state: &mut State, side: Side, txn: Txn, commit: Option<u8>) -> Option<()> {
        let shard = &mut state.shards[1 - side];
        if let Some(intent) = shard.intent.take_if(|intent| intent.plan.txn == txn)
            && commit.is_some_and(|index| index == intent.index || !self.obeys(Rule::CommitByIndex))
        {
            shard.entry = Some(intent.plan.moved);
        }
        if commit.is_some() {
            state.send(side, Message::Finished(txn));
        }
        Some(())
    }

    fn resolve(&self, state: &mut State, side: Side, asked: Asked) -> Option<()> {
        let txn = state.shards[1 - side].intent?.plan.txn;
        let leader = state.leader(side, asked)?;
        when(txn.term <= leader.term || !self.obeys(Rule::ResolveOnlyOwnPast))?;
        let is_running = leader.running.is_some_and(|plan| plan.txn == txn);
        when(!is_running || !self.obeys(Rule::ResolveKnowsRunning))?;
        let commit = leader.decisions.get(&txn).copied();
        state.send(side, Message::Finish { txn, commit })
    }

    /// The new leader is taken to serve at once, with the notice of its term settled.
    fn elect(&self, state: &mut State, side: Side) -> Option<()> {
        when(state.shards.iter().map(|shard| shard.term).sum::<u8>() < self.elections)?;
        let shard = &mut state.shards[side];
        let (intent, decisions) = (shard.intent, shard.decisions.clone());
        let knew = Shard {
            term: shard.term,
            running: shard.running.take(),
            intent,
            decisions,
            ..Shard::default()
        };
        state.deposed[side] = Some(knew);
        shard.term += 1;
        state.sender_has_old_name &= side == 1 && !self.obeys(Rule::NoticeDropsBothNames);
        state.sender_is_ahead &= side == 0;
        Some(())
    }
}
