//! Answers what agents, shards and stores say about disks, seats and trios.

use std::{rc::Rc, time::Duration};

use baton_consensus::NotLeader;
use baton_wire::{
    Life, NodeId, ShardId,
    council::{NeedTrio, ReportComplete, ReportNoLoss, ReportSeats},
    map::MapUpdate,
};

use super::{Answer, Leader};
use crate::{
    messages::{Briefing, CheckIn, CheckedIn, Disclaim, Register, Report, Stamp, Unwelcome},
    plan,
    state::{Command, Completion, GroupId, Registration, Seated},
};

const VOUCH_POLL: Duration = Duration::from_millis(50);

impl Leader {
    pub async fn check_in(self: Rc<Self>, node: NodeId, asked: CheckIn) -> Answer<CheckedIn> {
        self.check_life(asked.life)?;
        self.confirm().await?;
        let next_shard = ShardId(self.council.state().map().shards.len() as u32);
        Ok(CheckedIn { recorded: self.latest_stamp(node), next_shard })
    }

    pub async fn disclaim(self: Rc<Self>, node: NodeId, disclaim: Disclaim) -> Answer<()> {
        if self.council.state().takes_disclaimer(node, disclaim.recorded) {
            self.roster.borrow_mut().discount(node);
            // Before the map changes, since that makes every node report at once.
            self.roster.borrow_mut().note_asking(node);
            self.commit(Command::Disclaim(node, disclaim.recorded)).await?;
        }
        Ok(())
    }

    pub async fn register(
        self: Rc<Self>,
        node: NodeId,
        register: Register,
    ) -> Answer<Result<(), Unwelcome>> {
        let register = Registration::from(register);
        if self.council.state().answer_register(node, &register).is_none() {
            if self.may_need_disk(node)
                && self.council.state().admits(node, register.stamp.disk).is_err()
            {
                return Ok(Err(Unwelcome::Needed));
            }
            self.roster.borrow_mut().forget(node);
            self.registrations.update(|count| count + 1);
            self.commit(Command::Register(node, register.clone())).await?;
        }
        self.council.state().answer_register(node, &register).ok_or(NotLeader)
    }

    /// An agent that knows of a later council must not be given this one's map.
    fn check_life(&self, life: Life) -> Answer<()> {
        (life <= self.council.state().map().life).then_some(()).ok_or(NotLeader)
    }

    fn may_need_disk(&self, node: NodeId) -> bool {
        let mut roster = self.roster.borrow_mut();
        roster.note_asking(node);
        let state = self.council.state();
        let counts = |other| roster.has_heard_since_asking(node, other);
        state.needs_disk(node, counts) || plan::may_hold_last_copy(&state, &roster, node, counts)
    }

    pub(super) fn hear_report(&self, node: NodeId, report: Report) -> Answer<()> {
        self.check_life(report.life)?;
        self.fences.borrow_mut().hear(node, report.have, &report.fenced, self.host().now());
        if self.council.state().admits(node, report.stamp.disk).is_ok() {
            self.roster.borrow_mut().hear(node, report);
        }
        Ok(())
    }

    pub async fn report(
        self: Rc<Self>,
        node: NodeId,
        report: Report,
    ) -> Answer<Result<Briefing, Unwelcome>> {
        let (have, disk) = (report.version(), report.stamp.disk);
        self.hear_report(node, report)?;
        self.confirm().await?;
        let state = self.council.state();
        let is_seat = state.map().council.has_member(node);
        Ok(state.admits(node, disk).map(|()| Briefing {
            leader: self.host().node(),
            update: state.history.since(have),
            wants_trios: self.roster.borrow().trios(node).is_none(),
            seat_counts: if is_seat { self.seat_counts() } else { Vec::new() },
            overdue: if is_seat { self.leases.borrow().overdue() } else { Vec::new() },
            absences: if is_seat { self.roster.borrow().absences(state.map()) } else { Vec::new() },
        }))
    }

    pub async fn report_seats(self: Rc<Self>, _: NodeId, report: ReportSeats) -> Answer<()> {
        let ReportSeats { shard, index, generation, voters, learners, .. } = report;
        self.seat(GroupId::Shard(shard), Seated { index, generation, voters, learners }).await
    }

    /// Completion lets a leaving holder go. So it waits for the report in which the new member
    /// vouches for its copy, or for a moment the trio would have one copy fewer that counts.
    pub async fn report_complete(
        self: Rc<Self>,
        node: NodeId,
        report: ReportComplete,
    ) -> Answer<()> {
        loop {
            let is_early = match self.council.state().map().trios.get(&report.trio) {
                Some(info) if info.epoch > report.epoch => return Ok(()),
                Some(info) if info.epoch == report.epoch => {
                    if info.members.iter().any(|it| it.node == node && it.complete) {
                        return Ok(());
                    }
                    self.roster.borrow().has_yet_to_vouch(node, report.trio, info)
                }
                _ => false,
            };
            if !is_early {
                return self.commit(Command::Complete(node, report.into())).await;
            }
            self.host().sleep(VOUCH_POLL).await;
        }
    }

    pub async fn report_no_loss(self: Rc<Self>, node: NodeId, report: ReportNoLoss) -> Answer<()> {
        let ReportNoLoss { trio, epoch } = report;
        if !self.council.state().suspects_loss(trio) {
            return self.confirm().await;
        }
        self.commit(Command::RuleOutLoss(node, Completion { trio, epoch })).await
    }

    pub async fn need_trio(self: Rc<Self>, node: NodeId, need: NeedTrio) -> Answer<MapUpdate> {
        self.confirm().await?;
        let steps = self.plan(|state, roster| plan::trio_without(state, roster, &need.avoid));
        if !steps.is_empty() {
            for (node, info) in &self.council.state().map().nodes {
                if info.is_serving() && !info.full && need.avoid.contains(node) {
                    self.roster.borrow_mut().note_avoided(*node);
                }
            }
            self.commit(Command::Plan(steps)).await?;
        }
        let update = self.council.state().history.since(need.have);
        self.leases.borrow_mut().show(node, update.version());
        Ok(update)
    }

    pub(super) async fn seat(&self, group: GroupId, seated: Seated) -> Answer<()> {
        let known = self.council.state().seated.get(&group).map(|known| known.index);
        if known.is_some_and(|known| known < seated.index) {
            self.commit(Command::Seated(group, seated)).await?;
        }
        Ok(())
    }

    /// The stamp in the log, or a later one that is yet to be logged.
    fn latest_stamp(&self, node: NodeId) -> Option<Stamp> {
        let logged = *self.council.state().disks.get(&node)?;
        let reported = self.roster.borrow().last_report(node).map(|report| report.stamp);
        Some(reported.filter(|stamp| stamp.continues(logged)).unwrap_or(logged))
    }

    fn seat_counts(&self) -> Vec<(NodeId, u64)> {
        let state = self.council.state();
        let seats = state.map().council.members.iter().map(|seat| seat.node);
        seats.filter_map(|seat| Some((seat, self.latest_stamp(seat)?.count))).collect()
    }
}
