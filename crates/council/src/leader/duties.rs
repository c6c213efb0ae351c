//! What the leader does unasked.
//!
//! Each duty is a loop that compares the state with what it should be. A proposal that fails is
//! therefore not an error: either the term is over, or the next turn makes it again.

use std::{collections::BTreeSet, time::Duration};

use baton_consensus::Members;
use baton_wire::{
    Address, Level, Life, Role,
    council::Nudge,
    map::Standing,
    timing::{HOLD, LEASE},
};
use futures::{FutureExt, future::join_all};

use super::Leader;
use crate::{
    Founder,
    leases::live_sessions,
    plan::{self, Planner},
    state::{Charter, Command, GroupId, Seated},
};

const TICK: Duration = Duration::from_millis(100);
/// A tick that took longer than this was a stall, in which we may have missed what was sent.
const TICK_MAX: Duration = Duration::from_millis(200);
const SETTLE_POLL: Duration = Duration::from_millis(5);
/// In a crowded cluster. Each look goes through all sessions, and may wake a call for each shard.
const CROWDED_SETTLE_POLL: Duration = Duration::from_millis(25);
const CALL_SILENT_EVERY: Duration = Duration::from_secs(3);
const PLAN_EVERY: Duration = Duration::from_secs(1);
const LOG_STAMPS_EVERY: Duration = Duration::from_secs(2);
/// Someone who has been silent for this long may have died.
const MISSED_AFTER: Duration = Duration::from_millis(1200);
/// Balancing waits until no node that stores has been missed for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);
/// Calls that have waited for a window are given this long for their remaining steps.
const LULL_AFTER: Duration = Duration::from_secs(1);
/// A leader hands over once this many commits in a row have each held up renewals.
const SLOW_COMMITS_MAX: u32 = 3;
/// If every disk is slow, handovers must still leave time for a lease to run out.
const TENURE_MIN: Duration = LEASE.saturating_mul(2);

impl Leader {
    /// Starts the cluster, if no earlier leader has. No call is answered before that.
    pub async fn found(&self, founders: &[Founder], charter: Option<&Charter>) {
        while self.council.state().map().version == 0 {
            if let Some(charter) = charter {
                if self.commit(Command::Refound(Box::new(charter.clone()))).await.is_ok() {
                    return tracing::warn!(life = %charter.life, "refounded the council");
                }
            } else if founders.is_empty() {
                tracing::warn!("this node's list of founders is damaged; another must lead");
                self.group.transfer(None);
            } else if self.commit(self.plan_founding(founders.to_vec()).await).await.is_ok() {
                return tracing::info!(nodes = founders.len(), "founded the cluster");
            }
            self.host().sleep(PLAN_EVERY).await;
        }
    }

    /// For a thousand nodes this takes longer than an election timeout.
    async fn plan_founding(&self, founders: Vec<Founder>) -> Command {
        self.host().blocking(move || plan::founding(&founders)).await
    }

    /// Never finishes: drop it when the term ends.
    pub async fn carry_out_duties(&self) {
        join_all([
            self.keep_time().boxed_local(),
            self.expire_sessions().boxed_local(),
            self.track_settling().boxed_local(),
            self.settle_expiries().boxed_local(),
            self.nudge().boxed_local(),
            self.call_the_silent().boxed_local(),
            self.mark_nodes().boxed_local(),
            self.mark_slow_nodes().boxed_local(),
            self.log_stamps().boxed_local(),
            self.steer_council().boxed_local(),
            self.follow_plan().boxed_local(),
            self.follow_schedule().boxed_local(),
            self.forget_the_departed().boxed_local(),
            self.migrate().boxed_local(),
        ])
        .await;
    }

    /// Waits for a good moment to hand over. A successor must assume that every mount has just been
    /// renewed, so calls that are waiting out a silent one's window would begin their wait again.
    pub async fn await_lull(&self) {
        while self.window_awaited_at.get().is_some_and(|at| self.host().now() < at + LULL_AFTER)
            && self.group.leading() == Some(self.term)
        {
            self.host().sleep(TICK).await;
        }
    }

    async fn keep_time(&self) {
        loop {
            let before = self.host().now();
            self.host().sleep(TICK).await;
            let now = self.host().now();
            let listened = if now - before > TICK_MAX { TICK } else { now - before };
            let state = self.council.state();
            let (mut leases, mut roster) = (self.leases.borrow_mut(), self.roster.borrow_mut());
            for session in leases.tick(state.map(), now, listened) {
                tracing::warn!(%session, "expiring a session");
            }
            if leases.is_any_window_running_out(now) {
                self.window_awaited_at.set(Some(now));
            }
            roster.tick(state.map(), listened);
            self.revocations.borrow_mut().forget_old(now);
            self.usage.set(roster.usage(state.map()));
            self.spare.set(roster.spare(state.map()));
            let is_missed = |&node| (MISSED_AFTER..LEASE).contains(&roster.silence(node));
            let is_calm = leases.longest_silence_of_a_store(state.map()) < MISSED_AFTER
                && !state.map().nodes.keys().any(is_missed);
            self.calm_for.set(if is_calm {
                self.calm_for.get() + listened
            } else {
                Duration::ZERO
            });
        }
    }

    async fn expire_sessions(&self) {
        loop {
            self.host().sleep(TICK).await;
            let condemned = self.leases.borrow().condemned(self.council.state().map());
            if !condemned.is_empty() {
                let _ = self.commit_quietly(Command::Expire(condemned)).await;
            }
        }
    }

    fn settle_poll(&self) -> Duration {
        if self.council.state().map().is_crowded() { CROWDED_SETTLE_POLL } else { SETTLE_POLL }
    }

    async fn track_settling(&self) {
        loop {
            self.settling.until(|| self.awaited.get() > self.settled.get()).await;
            let holdouts = self.leases.borrow().holdouts(self.host().now());
            let version = self.council.state().map().version;
            let settled = holdouts.settled_through(self.council.state().map());
            let nearly = holdouts.settled_but_for_one(self.council.state().map());
            if self.nearly_settled.replace(nearly) != nearly {
                self.settling.notify();
            }
            if settled > self.settled.get() {
                self.settled.set(settled);
                self.settling.notify();
            }
            self.host().sleep(self.settle_poll()).await;
            while self.awaited.get() > self.settled.get()
                && self.council.state().map().version == version
                && self.leases.borrow().are_unmoved(&holdouts, self.host().now())
            {
                self.host().sleep(SETTLE_POLL).await;
            }
        }
    }

    /// Whatever a session held passes on by this alone, however it ended. That takes two things: no mount trusts a cache
    /// that is older than the expiry, and no shard takes the session's changes.
    async fn settle_expiries(&self) {
        loop {
            self.council.until(|state| state.map().expiry > state.map().expiry_settled).await;
            let (number, version) = {
                let state = self.council.state();
                (state.map().expiry, state.map().version)
            };
            self.settle(version).await;
            let settled = || self.council.state().map().expiry_settled;
            while settled() < number {
                let now = self.host().now();
                let fenced =
                    self.fences.borrow().through(self.council.state().map(), now).min(number);
                if fenced <= settled() {
                    self.host().sleep(self.settle_poll()).await;
                } else if self.commit_quietly(Command::SettleExpiry(fenced)).await.is_err() {
                    self.host().sleep(TICK).await;
                }
            }
        }
    }

    /// A node that was away while the seats changed may know nobody who can point to us. Nor may a
    /// workstation whose session a recovery has ended.
    async fn call_the_silent(&self) {
        loop {
            self.host().sleep(CALL_SILENT_EVERY).await;
            let state = self.council.state();
            let version = state.map().version;
            let mounted = BTreeSet::from_iter(live_sessions(state.map()).map(|it| it.node));
            let is_refounded = state.map().life > Life::default();
            for (&node, info) in
                state.map().nodes.iter().filter(|it| it.1.standing != Standing::Removed)
            {
                if info.silent {
                    self.rpc.cast(Address { node, role: Role::Council }, &Nudge { version });
                } else if is_refounded && !info.stores && !mounted.contains(&node) {
                    self.rpc.cast(Address { node, role: Role::Mount }, &Nudge { version });
                }
            }
        }
    }

    async fn mark_nodes(&self) {
        loop {
            self.host().sleep(TICK).await;
            let corrections = self.roster.borrow().corrections(self.council.state().map());
            for (node, _) in corrections.iter().filter(|(_, condition)| condition.silent) {
                tracing::warn!(%node, "a node has gone silent");
            }
            if !corrections.is_empty() {
                let _ = self.commit(Command::Conditions(corrections)).await;
            }
        }
    }

    async fn mark_slow_nodes(&self) {
        loop {
            self.host().sleep(TICK).await;
            if self.host().level().get() < Level(9) {
                continue;
            }
            let now = self.host().now();
            let marks = self.laggards.borrow_mut().review(self.council.state().map(), now);
            for (node, is_slow) in marks {
                match is_slow {
                    true => tracing::warn!(%node, "setting a slow node aside"),
                    false => tracing::info!(%node, "a node is no longer slow"),
                }
                let _ = self.commit(Command::MarkSlow(node, is_slow)).await;
            }
        }
    }

    /// These commits also show whether the council can commit at all, and whether another should lead.
    /// Slow disks are no reason: a commit waits for the quickest majority, whoever leads.
    async fn log_stamps(&self) {
        let mut slow_commits = 0;
        loop {
            self.host().sleep(LOG_STAMPS_EVERY).await;
            let is_news = |(node, stamp): &_| self.council.state().disks.get(node) != Some(stamp);
            let stamps = self.roster.borrow().stamps().filter(is_news).collect();
            let proposed = self.host().now();
            self.committing_since.set(Some(proposed));
            let _ = self.commit_quietly(Command::Stamps(stamps)).await;
            self.committing_since.set(None);
            let now = self.host().now();
            let is_slow = now - proposed > HOLD
                && self.host().timeout(HOLD / 2, self.group.confirm(self.term)).await.is_err();
            slow_commits = if is_slow { slow_commits + 1 } else { 0 };
            if slow_commits >= SLOW_COMMITS_MAX && self.tenure() > TENURE_MIN {
                tracing::warn!(took = ?(now - proposed), "commits are slow; handing the council over");
                self.group.transfer(None);
                slow_commits = 0;
            }
        }
    }

    async fn steer_council(&self) {
        loop {
            let seats = self.council.state().map().council.clone();
            self.group.steer(seats.generation, &seats.wanted);
            let Members { index, generation, voters, learners, is_swapping } = self.group.members();
            if !is_swapping {
                let seated = Seated { index, generation, voters, learners };
                let _ = self.seat(GroupId::Council, seated).await;
            }
            // A swap may follow within a tick, and none of that is reported.
            let has_changed = self.group.changed().until(|| self.group.members().index != index);
            let _ = self.host().timeout(HOLD, has_changed).await;
            self.hand_over_if_set_aside();
        }
    }

    fn hand_over_if_set_aside(&self) {
        let state = self.council.state();
        let nodes = &state.map().nodes;
        let me = self.host().node();
        if nodes.get(&me).is_some_and(|info| info.standing != Standing::Active || info.is_slow)
            || self.roster.borrow().is_sick(me)
        {
            let mut voters = state.working_voters(GroupId::Council).filter(|node| *node != me);
            let successor = voters.find(|node| nodes.get(node).is_some_and(|it| it.may_lead()));
            successor.into_iter().for_each(|node| self.group.transfer(Some(node)));
        }
    }

    async fn follow_plan(&self) {
        let mut planner = Planner::default();
        loop {
            self.host().sleep(PLAN_EVERY).await;
            self.progress.borrow_mut().sample(
                self.host().now(),
                self.council.state().map(),
                &self.roster.borrow(),
            );
            let calm = self.calm_for.get() >= CALM_AFTER;
            let steps = self.plan(|state, roster| planner.plan(state, roster, calm));
            if !steps.is_empty() {
                tracing::info!(steps = steps.len(), "rearranging replicas, leaders or trios");
                tracing::debug!(?steps);
                let _ = self.commit(Command::Plan(steps)).await;
            }
        }
    }
}
