//! Sends each entry at once only to as many followers as a commit needs.
//!
//! A commit costs a wake-up and a sync on every replica that hears of it, and three are enough. The
//! other voters are *spares*: their appends are gathered, and sent together at the next tick. To
//! raft-rs that is only a slow network, so none of this bears on safety. If a commit is late, the
//! spares get their entries at once, and take the places of whoever was slow.

use std::{collections::BTreeMap, mem, time::Duration};

use baton_host::Time;
use baton_wire::ReplicaId;
use raft::ProgressState;

use super::{MESSAGES_IN_FLIGHT, Node};
use crate::{
    membership::raft_id,
    message::{Body, Envelope, Outbox, Raft},
};

/// raft-rs counts gathered messages as in flight, and would stop at its limit.
const GATHERED_MAX: usize = MESSAGES_IN_FLIGHT / 4;
const GATHERED_BYTES_MAX: u64 = 256 * 1024;
/// A commit is late after twice the usual time, but within these bounds.
const LATE_MIN: Duration = Duration::from_millis(2);
const LATE_MAX: Duration = Duration::from_millis(20);
/// The usual time is a moving average over about this many commits.
const AVERAGE_OVER: u32 = 16;

#[derive(Default)]
pub struct Thrift {
    /// The voters that keep up, the leader included, with those that were last slow at the end.
    /// It is empty whenever everyone should get everything at once.
    ranking: Vec<ReplicaId>,
    gathered: BTreeMap<ReplicaId, Gathered>,
    /// Everything gathered goes out with the next flush.
    is_due: bool,
    watched: Option<Watched>,
    usual_time: Option<Duration>,
}

struct Gathered {
    append: Envelope,
    count: usize,
    bytes: u64,
}

/// An entry whose commit is being timed.
struct Watched {
    index: u64,
    sent: Time,
    late_at: Time,
}

impl Node {
    /// When the next flush is needed, if no commit comes first.
    pub fn late_at(&self) -> Option<Time> {
        let watched = self.thrift.watched.as_ref()?;
        (!self.thrift.gathered.is_empty()).then_some(watched.late_at)
    }

    /// At each tick: catches the spares up, and ranks the voters afresh.
    pub(super) fn review_spares(&mut self) {
        let membership = self.stored.log.borrow().applied.membership.clone();
        let raft = &self.raw.raft;
        if !self.store.config.has_spares
            || !membership.outgoing.is_empty()
            || raft.has_pending_conf()
            || raft.lead_transferee.is_some()
        {
            return self.spare_nobody();
        }
        // Starting after the leader spreads the work of different groups over the nodes.
        let voters = membership.voters.range(self.me..).chain(membership.voters.range(..self.me));
        let mut ranking = mem::take(&mut self.thrift.ranking);
        let newcomers: Vec<_> = voters.filter(|voter| !ranking.contains(voter)).collect();
        ranking.extend(newcomers);
        ranking.retain(|voter| *voter != self.me && self.keeps_up(raft_id(*voter)));
        // The leader's own sync has a head start, so it is in the first rank unless it is stuck.
        if raft.raft_log.persisted >= self.earlier_commit {
            ranking.insert(0, self.me);
        }
        (self.thrift.ranking, self.thrift.is_due) = (ranking, true);
    }

    pub(super) fn spare_nobody(&mut self) {
        self.thrift.ranking.clear();
        self.thrift.is_due = true;
    }

    /// Times commits, and sends the gathered entries that should wait no longer.
    pub(super) fn release_gathered(&mut self, outbox: &mut Outbox) {
        if self.is_leader() {
            self.watch_commits();
        } else {
            self.thrift.watched = None;
            self.spare_nobody();
        }
        if mem::take(&mut self.thrift.is_due) {
            mem::take(&mut self.thrift.gathered)
                .into_values()
                .for_each(|it| outbox.push(it.append));
        }
    }

    /// Sends a message, unless it is an append for a spare.
    pub(super) fn send_or_gather(&mut self, envelope: Envelope, outbox: &mut Outbox) {
        if !matches!(envelope.body, Body::Raft(Raft::Append { .. })) {
            return outbox.push(envelope);
        }
        let (to, bytes) = (envelope.to, envelope.size());
        let gathered = match self.thrift.gathered.remove(&to) {
            Some(Gathered { mut append, count, bytes: earlier }) => match append.absorb(envelope) {
                None => Gathered { append, count: count + 1, bytes: earlier + bytes },
                Some(apart) => return [append, apart].into_iter().for_each(|it| outbox.push(it)),
            },
            None => Gathered { append: envelope, count: 1, bytes },
        };
        if self.is_spare(to) && gathered.count < GATHERED_MAX && gathered.bytes < GATHERED_BYTES_MAX
        {
            self.thrift.gathered.insert(to, gathered);
        } else {
            outbox.push(gathered.append);
        }
    }

    fn quorum(&self) -> usize {
        self.stored.log.borrow().applied.membership.voters.len() / 2 + 1
    }

    fn is_spare(&self, peer: ReplicaId) -> bool {
        let progress = self.raw.raft.prs().get(raft_id(peer));
        self.thrift.ranking.iter().skip(self.quorum()).any(|spare| *spare == peer)
            && progress.is_some_and(|progress| progress.state == ProgressState::Replicate)
    }

    fn watch_commits(&mut self) {
        let (raft, now, quorum) = (&self.raw.raft, self.host.now(), self.quorum());
        let (thrift, log) = (&mut self.thrift, &raft.raft_log);
        if let Some(Watched { sent, .. }) = thrift.watched.take_if(|it| it.index <= log.committed) {
            let time = (now - sent).min(LATE_MAX);
            let usual = thrift.usual_time.unwrap_or(time);
            thrift.usual_time = Some((usual * (AVERAGE_OVER - 1) + time) / AVERAGE_OVER);
        }
        let late_at = now + (thrift.usual_time.unwrap_or_default() * 2).clamp(LATE_MIN, LATE_MAX);
        match &mut thrift.watched {
            None if log.committed < log.last_index() => {
                thrift.watched = Some(Watched { index: log.last_index(), sent: now, late_at });
            }
            Some(watched) if watched.late_at <= now => {
                let lacks = |voter: &mut ReplicaId| {
                    raft.prs().get(raft_id(*voter)).is_none_or(|it| it.matched < watched.index)
                };
                let first_rank = ..quorum.min(thrift.ranking.len());
                let slow: Vec<_> = thrift.ranking.extract_if(first_rank, lacks).collect();
                thrift.ranking.extend(slow);
                (watched.late_at, thrift.is_due) = (late_at, true);
            }
            _ => {}
        }
    }
}
