//! A shard's leader for one term. It may take a token back at any time, needed or not.

use super::{
    Change, Fault, READER, Rule, State, Term, Tokens, WRITER, Who,
    mount::{Answer, Query},
    promise::Promise,
    when,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Answer(Who),
    /// Answers some other mount, at once.
    Show,
    Propose,
    Apply,
    /// The writer says that its kernel has caught up with its change.
    HearSeen,
    MarkCalm,
    Recall(Who),
    Revoke(Who),
    /// The mount's or the council's word arrives that the token is gone.
    Repossess(Who),
    LogFence,
    ReleaseExpired,
    /// Another is elected, and knows of a proposed change or not.
    Depose {
        change_survives: bool,
    },
    Announce,
    Serve,
}

pub const ACTIONS: [Action; 19] = [
    Action::MarkCalm,
    Action::Show,
    Action::Answer(WRITER),
    Action::Answer(READER),
    Action::Propose,
    Action::Apply,
    Action::HearSeen,
    Action::Recall(WRITER),
    Action::Recall(READER),
    Action::Revoke(WRITER),
    Action::Revoke(READER),
    Action::Repossess(WRITER),
    Action::Repossess(READER),
    Action::LogFence,
    Action::ReleaseExpired,
    Action::Depose { change_survives: false },
    Action::Depose { change_survives: true },
    Action::Announce,
    Action::Serve,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leader {
    pub is_serving: bool,
    pub value: bool,
    /// The log says that the value has not changed since a calm mark.
    pub is_calm: bool,
    pub holders: [Holder; 2],
    pub has_fence: bool,
    pub promise: Promise,
    is_proposing: bool,
    writer_is_ahead: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    pub taking: Option<Taking>,
    pub holds: bool,
    /// It has a grant with a later serial than the recall or revocation.
    was_granted_again: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Taking {
    Recalling,
    /// The daemon has dropped the token, and the kernel has been told to.
    Forgetting,
    Done {
        knew_expiry: bool,
    },
    Revoking,
}

impl Tokens {
    pub(super) fn leader_step(&self, state: &mut State, term: Term, action: Action) -> Option<()> {
        let can_commit = term == state.term;
        let leader = &mut state.leaders[term];
        match action {
            Action::Answer(who) => self.answer(state, term, who)?,
            Action::Show => {
                when(
                    self.may_show(leader)
                        && (!leader.writer_is_ahead || !self.obeys(Rule::RecallWhoIsAhead)),
                )?;
                state.new_was_seen |= leader.value;
            }
            Action::Propose => {
                when(leader.may_change() && can_commit && state.change == Change::Sent)?;
                when(!leader.value && !leader.is_proposing)?;
                when(!leader.holders[READER].holds || !self.obeys(Rule::RecallFirst))?;
                leader.is_proposing = true;
                leader.writer_is_ahead = leader.holders[WRITER].holds;
            }
            Action::Apply => {
                // A deposed leader may still learn of a commit.
                when(state.leaders[term].is_proposing && (can_commit || state.leaders[1].value))?;
                let leader = &mut state.leaders[term];
                leader.is_proposing = false;
                leader.value = !(leader.has_fence && self.obeys(Rule::FenceInApply));
                leader.is_calm &= !leader.value;
            }
            Action::HearSeen => leader.writer_is_ahead &= state.change != Change::Returned,
            Action::MarkCalm => {
                when(leader.is_serving && can_commit)?;
                leader.is_calm |=
                    !leader.writer_is_ahead || !self.obeys(Rule::CalmAwaitsWhoIsAhead);
            }
            Action::Recall(who) => leader.start_taking(who, Taking::Recalling)?,
            Action::Revoke(who) => self.revoke(state, term, who)?,
            Action::Repossess(who) => self.repossess(state, term, who)?,
            // It may pass a proposed change, which is to say that it was proposed earlier.
            Action::LogFence => {
                leader.has_fence |= can_commit && state.council.expiry_notice.is_some()
            }
            Action::ReleaseExpired => {
                let has_settled = self.has_settled(&state.council, state.council.expiry_notice?);
                when(leader.has_fence && (has_settled || !self.obeys(Rule::SettleExpiry)))?;
                (leader.holders[WRITER], leader.writer_is_ahead) = Default::default();
            }
            Action::Depose { change_survives } => {
                when(self.suffers(Fault::NewShardLeader) && state.term == 0)?;
                let applies = change_survives && leader.is_proposing && !leader.has_fence;
                let (value, has_fence) = (leader.value || applies, leader.has_fence);
                let is_calm = leader.is_calm && !applies;
                let promise = leader.promise.inherited();
                state.leaders[1] =
                    Leader { value, is_calm, has_fence, promise, ..Leader::default() };
                state.term = 1;
            }
            Action::Announce => {
                when(term == 1 && state.council.term_notice.is_none())?;
                state.council.term_notice = Some(state.council.post_notice());
            }
            Action::Serve => {
                let has_settled = self.has_settled(&state.council, state.council.term_notice?);
                let lacks_fence = state.council.expiry_notice.is_some() && !leader.has_fence;
                when(!lacks_fence || !self.obeys(Rule::ExpiryInAnnouncements))?;
                leader.is_serving |= has_settled || !self.obeys(Rule::SettleTerm);
            }
        }
        Some(())
    }

    fn may_show(&self, leader: &Leader) -> bool {
        leader.may_change() || leader.is_calm || !self.obeys(Rule::ShowOnlyWhatIsCalm)
    }

    fn answer(&self, state: &mut State, term: Term, who: Who) -> Option<()> {
        let leader = &mut state.leaders[term];
        let query: &mut Query = state.mounts[who].query.as_mut()?;
        let is_withheld = self.withholds(leader, who);
        let needs_quorum = is_withheld && !leader.promise.is_confirmed;
        let confirms = query.confirm || needs_quorum && self.obeys(Rule::ConfirmWhatIsWithheld);
        when(self.may_show(leader) && query.answer.is_none() && (!confirms || term == state.term))?;
        when(!(who == WRITER && leader.has_fence))?;
        when(!query.knew_expiry || leader.has_fence || !self.obeys(Rule::ExpiryInRequests))?;

        let is_pinned = leader.is_proposing && self.obeys(Rule::GrantNothingMeanwhile);
        let is_refused = is_withheld && self.obeys(Rule::GrantNothingWithheld);
        let granted = !query.confirm && !is_pinned && !is_refused;
        let holder = &mut leader.holders[who];
        holder.holds |= granted;
        holder.was_granted_again |= granted && holder.taking.is_some();
        query.answer = Some(Answer { value: leader.value, term, granted });
        Some(())
    }

    fn revoke(&self, state: &mut State, term: Term, who: Who) -> Option<()> {
        when(self.suffers(Fault::Revocation))?;
        let council = &mut state.council;
        when(
            !council.leases[who].was_shown_revocation || !self.obeys(Rule::RevokeWithUnseenNotice),
        )?;
        if council.leases[who].revocation_notice.is_none() {
            council.leases[who].revocation_notice = Some(council.post_notice());
        }
        state.leaders[term].start_taking(who, Taking::Revoking)
    }

    fn repossess(&self, state: &mut State, term: Term, who: Who) -> Option<()> {
        let (leader, council) = (&mut state.leaders[term], &state.council);
        let knew_expiry = match leader.holders[who].taking? {
            Taking::Done { knew_expiry } => knew_expiry,
            Taking::Revoking => {
                when(self.has_settled_for(council, who, council.leases[who].revocation_notice?))?;
                council.expiry_notice.is_some()
            }
            Taking::Recalling | Taking::Forgetting => return None,
        };
        when(!knew_expiry || leader.has_fence || !self.obeys(Rule::ExpiryInReturns))?;
        let holds = leader.holders[who].was_granted_again;
        leader.holders[who] = Holder { holds, ..Holder::default() };
        leader.writer_is_ahead &= who != WRITER || holds;
        Some(())
    }
}

impl Leader {
    /// Merges states. A leader that will propose nothing more waits for no token but one that is
    /// ahead, and a recall that nobody waits for can only make a mount safer.
    pub fn forget_what_cannot_matter(&mut self, is_deposed: bool) {
        self.is_calm &= !is_deposed;
        if is_deposed || self.value {
            self.holders[READER] = Holder::default();
            if !self.writer_is_ahead {
                self.holders[WRITER] = Holder::default();
            }
        }
    }

    fn start_taking(&mut self, who: Who, how: Taking) -> Option<()> {
        let holder = &mut self.holders[who];
        when(holder.holds && holder.taking.is_none())?;
        holder.taking = Some(how);
        Some(())
    }
}
