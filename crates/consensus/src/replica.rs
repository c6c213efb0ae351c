//! A running replica: it applies what is committed, and answers those who wait for that.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    mem,
    rc::Rc,
    time::Duration,
};

use baton_host::{Host, Signal};
use baton_wire::{Level, NodeId, ReplicaId};
use bytes::Bytes;
use futures::channel::oneshot;

use crate::{
    Error, Machine,
    log::{Content, Entry},
    membership::Membership,
    message::Outbox,
    node::Node,
    snapshot::Transfers,
    store::{Store, Stored},
};

/// The most entries applied before other tasks get a turn.
const APPLY_BATCH: usize = 1024;
/// The same in time. A node that is catching up with some groups may be leading others.
const APPLY_FOR: Duration = Duration::from_millis(5);

pub(crate) struct Replica<M: Machine> {
    pub me: ReplicaId,
    pub stored: Rc<Stored>,
    pub machine: Rc<M>,
    /// Never borrowed while the machine runs, so the machine may use its group.
    pub node: RefCell<Node>,
    pub transfers: Transfers,
    pub changed: Signal,
    store: Rc<Store>,
    is_stopped: Cell<bool>,
    leader: Cell<Option<NodeId>>,
    /// Present while leading. Dropping it tells everyone who waits that the term is over.
    reign: RefCell<Option<Reign<M::Outcome>>>,
}

/// When a replica needs its next flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NextFlush {
    Soon,
    /// Once the tasks that it has woken, and those that they wake, have had their turn.
    AfterAnswers,
}

/// Whoever has proposed a command.
struct Proposer<O> {
    outcome: oneshot::Sender<O>,
    is_urgent: bool,
}

/// Those who wait for a leader, in one term.
struct Reign<O> {
    term: u64,
    /// Commands that are not in the log yet. They are never refused while the term lasts, so a
    /// later one cannot overtake them; their number is bounded by the callers that wait.
    queued: VecDeque<(Bytes, Proposer<O>)>,
    appended: VecDeque<(u64, Proposer<O>)>,
    /// One round of heartbeats confirms all the reads that were waiting when it began.
    next_reads: Vec<oneshot::Sender<()>>,
    round: Option<ReadRound>,
    rounds: u64,
}

struct ReadRound {
    reads: Vec<oneshot::Sender<()>>,
    /// Once a majority has answered: the index to apply first.
    index: Option<u64>,
}

impl<M: Machine> Replica<M> {
    pub fn new(host: Host, store: Rc<Store>, stored: Rc<Stored>, machine: Rc<M>) -> Self {
        Self {
            me: stored.replica(),
            node: RefCell::new(Node::new(host, store.clone(), stored.clone())),
            transfers: Transfers::default(),
            changed: Signal::default(),
            is_stopped: Cell::new(false),
            leader: Cell::new(None),
            reign: RefCell::new(None),
            stored,
            machine,
            store,
        }
    }

    pub fn is_running(&self) -> bool {
        !self.is_stopped.get() && !self.store.health.has_failed()
    }

    pub fn stop(&self) {
        self.is_stopped.set(true);
        self.reign.take();
        self.transfers.abandon();
        self.changed.notify();
    }

    pub fn leading(&self) -> Option<u64> {
        self.reign.borrow().as_ref().map(|reign| reign.term).filter(|_| self.is_running())
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader.get().filter(|_| self.is_running())
    }

    pub fn applied(&self) -> u64 {
        self.stored.log.borrow().applied.last.index
    }

    pub fn propose(
        &self,
        term: u64,
        command: Bytes,
        is_urgent: bool,
    ) -> oneshot::Receiver<M::Outcome> {
        let (outcome, receiver) = oneshot::channel();
        let proposer = Proposer { outcome, is_urgent };
        self.in_term(term, |reign| reign.queued.push_back((command, proposer)));
        receiver
    }

    pub fn confirm(&self, term: u64) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.in_term(term, |reign| reign.next_reads.push(sender));
        receiver
    }

    /// The first half of a flush: everything that leads to a message or a record. It returns the
    /// peers that need a snapshot.
    pub fn advance(&self, outbox: &mut Outbox) -> Vec<ReplicaId> {
        self.observe();
        let (mut node, mut reign) = (self.node.borrow_mut(), self.reign.borrow_mut());
        if let Some(reign) = &mut *reign {
            reign.submit(&mut node);
        }
        let chores = node.advance(outbox);
        if let (Some(reign), Some((number, index))) = (&mut *reign, chores.read)
            && let Some(round) = reign.round.as_mut().filter(|_| number == reign.rounds)
        {
            round.index = Some(index);
        }
        chores.snapshots_for
    }

    /// The second half of a flush. It says whether another is needed.
    pub fn apply_committed(&self, host: &Host) -> Option<NextFlush> {
        let (mut needs_flush, mut has_urgent_answer) = (false, false);
        let (mut next, mut until) = (None, None);
        for count in 1.. {
            let Some((index, entry)) = self.next_committed() else { break };
            if has_urgent_answer {
                next = Some(NextFlush::AfterAnswers);
                break;
            }
            let until = *until.get_or_insert_with(|| host.now() + APPLY_FOR);
            has_urgent_answer = self.is_urgent(index);
            needs_flush |= matches!(entry.content, Content::Membership(_));
            self.store.health.check(self.apply(index, entry));
            if count == APPLY_BATCH || host.now() >= until {
                needs_flush = true;
                break;
            }
        }
        self.observe();
        if let Some(reign) = self.reign.borrow_mut().as_mut().filter(|_| self.is_running()) {
            needs_flush |= reign.finish_reads(self.applied());
        }
        needs_flush.then_some(NextFlush::Soon).or(next)
    }

    fn is_urgent(&self, index: u64) -> bool {
        let reign = self.reign.borrow();
        let first = reign.as_ref().and_then(|reign| reign.appended.front());
        first.is_some_and(|(at, proposer)| *at == index && proposer.is_urgent)
    }

    /// Publishes changes of leadership. A reign ends before anything from a later term is applied,
    /// and begins only when everything from earlier terms has been.
    pub fn observe(&self) {
        if !self.is_running() {
            return;
        }
        let node = self.node.borrow();
        let is_current = self.stored.log.borrow().applied.last.term == node.term();
        let leading = (node.is_leader() && is_current).then(|| node.term());
        let leader = node.leader().map(|leader| leader.node);
        if (leading, leader) == (self.leading(), self.leader.get()) {
            return;
        }
        if leading != self.leading() {
            let (group, term) = (self.stored.group, node.term());
            tracing::debug!(group, term, is_leader = leading.is_some(), "leadership changed");
            if let Some(ended) = self.leading() {
                let (why, stalled) = (node.why_term_ended(ended), node.recent_stall());
                tracing::info!(group, term = ended, ?stalled, "this node no longer leads: {why}");
            }
            self.reign.replace(leading.map(Reign::new));
        }
        self.leader.set(leader);
        self.changed.notify();
    }

    fn in_term(&self, term: u64, act: impl FnOnce(&mut Reign<M::Outcome>)) {
        if self.leading() == Some(term) {
            self.reign.borrow_mut().as_mut().map(act);
        }
    }

    fn next_committed(&self) -> Option<(u64, Entry)> {
        let log = self.stored.log.borrow();
        let index = log.applied.last.index + 1;
        let entry = log.get(index).filter(|_| index <= log.hard.commit && self.is_running())?;
        let must_wait =
            matches!(entry.content, Content::Command(_)) && self.store.holds_commands_back();
        (!must_wait).then(|| (index, entry.clone()))
    }

    fn apply(&self, index: u64, entry: Entry) -> Result<(), Error> {
        let group = self.stored.group;
        let undecodable =
            |error| Error::undecodable(format_args!("entry {index} of group {group}"), error);
        self.node.borrow_mut().applied(index, &entry);
        match entry.content {
            Content::Blank => {}
            Content::Command(_) if self.stored.is_hollow() => {}
            Content::Command(bytes) => {
                let outcome = self.stored.table.apply(&*self.machine, index, &bytes);
                let outcome = outcome.map_err(undecodable)?;
                // The outcome is worthless if the table was poisoned on the way.
                if self.is_running()
                    && let Some(reign) = &mut *self.reign.borrow_mut()
                    && let Some((_, caller)) = reign.appended.pop_front_if(|(at, _)| *at == index)
                {
                    let _ = caller.outcome.send(outcome);
                }
            }
            Content::Membership(bytes) => {
                let next = Membership { index, ..Level::decode(&bytes).map_err(undecodable)? };
                tracing::debug!(group, ?next, "membership changed");
                self.node.borrow_mut().change_membership(next)?;
                self.changed.notify();
            }
        }
        Ok(())
    }
}

impl<O> Reign<O> {
    fn new(term: u64) -> Self {
        let (queued, appended, next_reads) = Default::default();
        Self { term, queued, appended, next_reads, round: None, rounds: 0 }
    }

    fn submit(&mut self, node: &mut Node) {
        let room = if self.queued.is_empty() { 0 } else { node.room() as usize };
        let count = node.admit(self.queued.iter().take(room).map(|(it, _)| it.len() as u64));
        if count > 0 {
            let commands = self.queued.iter().take(count);
            let first = node.append(commands.map(|(bytes, _)| Content::Command(bytes.clone())));
            self.appended
                .extend((first..).zip(self.queued.drain(..count).map(|(_, caller)| caller)));
        }
        if self.round.is_none() && !self.next_reads.is_empty() {
            self.rounds += 1;
            self.round = Some(ReadRound { reads: mem::take(&mut self.next_reads), index: None });
            node.start_read(self.rounds);
        }
    }

    /// Returns whether the next round can start.
    fn finish_reads(&mut self, applied: u64) -> bool {
        let finished =
            self.round.take_if(|round| round.index.is_some_and(|index| index <= applied));
        for reader in finished.into_iter().flat_map(|round| round.reads) {
            let _ = reader.send(());
        }
        self.round.is_none() && !self.next_reads.is_empty()
    }
}
