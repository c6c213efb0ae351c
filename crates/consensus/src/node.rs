//! One replica's raft-rs state machine: what goes in, and what may come out when.
//!
//! The disk is never waited for. Records go to the store, and each message is held back only until
//! the records that it vouches for are durable. So a leader replicates while it syncs, and its own
//! copy counts towards a majority only once it is synced (I1). A follower's acknowledgement goes to
//! the store with its entries, and is sent by the thread that has synced them.

mod catch_up;
mod elections;
mod endings;
mod forks;
mod hollow;
mod inbound;
mod lag;
mod leading;
mod pace;
mod probation;
mod recount;
mod thrift;

use std::{collections::VecDeque, rc::Rc};

use baton_host::{Host, Map};
use baton_wire::ReplicaId;
use raft::{
    Progress, RawNode, StateRole,
    eraftpb::{Message, MessageType},
};

pub(crate) use self::inbound::LostEntry;
pub use self::probation::TERM_LEAP;
use self::{
    elections::{ELECTION_TICKS, LOYAL_TICKS},
    pace::Pace,
    probation::{Excuses, Probation},
    recount::Backers,
    thrift::Thrift,
};
use crate::{
    Error,
    log::{Entry, HardState, Point, RaftStorage},
    membership::{Membership, Wanted, raft_id, replica_id},
    message::{Body, Envelope, Fingerprint, Outbox, Raft},
    store::{Store, Stored},
};

const MESSAGE_BYTES: u64 = 512 * 1024;
const MESSAGES_IN_FLIGHT: usize = 256;

pub(crate) struct Node {
    raw: RawNode<RaftStorage>,
    host: Host,
    store: Rc<Store>,
    stored: Rc<Stored>,
    me: ReplicaId,

    /// The store's records that hold this replica's latest vote, and its latest anything.
    vote_record: u64,
    last_record: u64,
    /// raft-rs's batches, and messages, each with the record that it waits for.
    unsynced: VecDeque<(u64, u64)>,
    held: VecDeque<(u64, Envelope)>,
    /// Messages that wait only for the next flush.
    unsent: Vec<Envelope>,

    /// Present until this replica is known to have all that it can ever have acknowledged.
    probation: Option<Probation>,
    pub excuses: Excuses,
    pub is_kept_waiting: Excuses,
    /// What the leader had applied, to be compared when this replica gets that far.
    expected: Option<Fingerprint>,
    /// The most that any leader, of this replica's term or an earlier one, has said that it has applied.
    leader_applied: u64,
    lag: lag::Lag,

    ticks: u64,
    gaps: endings::Gaps,
    election_ticks: usize,
    /// It stands for election at every tick before this one, if there is no leader.
    eager_until: u64,
    /// Its leader's connection has broken, and it will stand unless another does first.
    awaits_turn: bool,
    /// The tick at which it last heard from a leader.
    led_at: u64,
    rounds: elections::Rounds,
    backers: Backers,

    pub wanted: Wanted,
    /// While leading: the tick until which each peer counts as answering.
    heard: Map<u64, u64>,
    /// The commit index a tick ago: a follower that has it is keeping up.
    earlier_commit: u64,
    /// This replica's own while it leads, and otherwise what its leader last said.
    pace: Pace,
    idle_ticks: u64,
    wants_answers: bool,
    hand_over_began: u64,
    congested_ticks: u64,
    catch_ups: catch_up::CatchUps,
    thrift: Thrift,
}

/// What a batch from raft-rs leaves for the replica to do.
#[derive(Default)]
pub(crate) struct Chores {
    /// The latest read to be confirmed: its number, and the index that it must see.
    pub read: Option<(u64, u64)>,
    pub snapshots_for: Vec<ReplicaId>,
}

impl Node {
    pub fn new(host: Host, store: Rc<Store>, stored: Rc<Stored>) -> Self {
        let me = stored.replica();
        let config = raft::Config {
            id: raft_id(me),
            applied: stored.log.borrow().applied.last.index,
            heartbeat_tick: 1,
            election_tick: LOYAL_TICKS,
            min_election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            max_size_per_msg: MESSAGE_BYTES,
            max_inflight_msgs: MESSAGES_IN_FLIGHT,
            check_quorum: true,
            pre_vote: true,
            read_only_option: raft::ReadOnlyOption::Safe,
            // Followers answer no reads, so the commit index can wait for the next message.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raw = RawNode::new(&config, RaftStorage(stored.log.clone()), &logger)
            .expect("the settings are constant, and only sound memberships are stored");
        let mut node = Self {
            raw,
            vote_record: store.recorded(),
            last_record: store.recorded(),
            unsynced: VecDeque::new(),
            held: VecDeque::new(),
            unsent: Vec::new(),
            probation: Some(Probation::default()),
            excuses: Box::new(|_| false),
            is_kept_waiting: Box::new(|_| false),
            expected: None,
            leader_applied: 0,
            lag: lag::Lag::new(host.now()),
            ticks: 0,
            gaps: endings::Gaps::new(host.now()),
            election_ticks: ELECTION_TICKS.start,
            eager_until: 0,
            awaits_turn: false,
            led_at: 0,
            rounds: Default::default(),
            backers: Backers::default(),
            wanted: Wanted::default(),
            heard: Map::default(),
            earlier_commit: 0,
            pace: Pace::Busy,
            idle_ticks: 0,
            wants_answers: true,
            hand_over_began: 0,
            congested_ticks: 0,
            catch_ups: Default::default(),
            thrift: Thrift::default(),
            host,
            store,
            stored,
            me,
        };
        node.serve_probation();
        node
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        let raft = &self.raw.raft;
        // A learner never stands for election, so raft-rs has it follow a dead leader for ever.
        let is_heard = raft.election_elapsed < ELECTION_TICKS.end;
        (raft.leader_id != raft::INVALID_ID && is_heard).then(|| replica_id(raft.leader_id))
    }

    /// `beat` counts the role's ticks, so that its groups' heartbeats fall together.
    pub fn tick(&mut self, beat: u64) {
        self.ticks += 1;
        self.gaps.note_tick(self.host.now());
        self.trim();
        self.serve_probation();
        self.measure_lag();
        if self.is_leader() {
            self.end_rounds();
            self.tick_as_leader(beat);
        } else {
            self.tick_as_follower();
        }
    }

    /// Passes on what raft-rs has to store and to say.
    pub fn advance(&mut self, outbox: &mut Outbox) -> Chores {
        let mut chores = Chores::default();
        self.note_syncs();
        self.unsent.drain(..).for_each(|envelope| outbox.push(envelope));
        self.release_gathered(outbox);
        if self.raw.has_ready() {
            self.take_batch(&mut chores, outbox);
        }
        let synced = self.store.synced();
        while let Some((_, envelope)) = self.held.pop_front_if(|(record, _)| *record <= synced) {
            outbox.push(envelope);
        }
        chores
    }

    /// Whether the end of a sync may let this replica do something at once. Otherwise it can hear
    /// of that with its next message or tick.
    pub fn awaits_sync(&self) -> bool {
        let raft = &self.raw.raft;
        let could_decide = || match raft.state {
            StateRole::Follower => self.probation.is_some(),
            // Its own copy commits nothing before another replica has the entry too.
            StateRole::Leader => {
                let is_ahead = |(id, peer): (&u64, &Progress)| {
                    *id != raft.id && peer.matched > raft.raft_log.committed
                };
                raft.prs().is_singleton() || raft.prs().iter().any(is_ahead)
            }
            StateRole::PreCandidate | StateRole::Candidate => true,
        };
        !self.held.is_empty() || !self.unsynced.is_empty() && could_decide()
    }

    /// Notes that an entry has been applied. That may be before this replica has synced it: it is
    /// committed, so a majority has. raft-rs 0.7 would wait, and a leader's slow disk would then
    /// hold up its whole group.
    pub fn applied(&mut self, index: u64, entry: &Entry) {
        {
            let applied = &mut self.stored.log.borrow_mut().applied;
            applied.last = Point { index, term: entry.term };
            applied.checksum = crc32c::crc32c_append(applied.checksum, entry.data());
        }
        self.raw.raft.raft_log.applied = index;
        self.compare_fingerprints();
    }

    /// Applies an entry that changes the membership.
    pub fn change_membership(&mut self, next: Membership) -> Result<(), Error> {
        let changes = self.stored.log.borrow().applied.membership.changes_to(&next);
        let impossible =
            || Error::corrupt(format!("the log leads to impossible members: {next:?}"));
        let changes = changes.ok_or_else(impossible)?;
        self.stored.log.borrow_mut().applied.membership = next;
        for change in changes {
            self.raw.apply_conf_change(&change).map_err(Error::corrupt)?;
        }
        if !self.raw.raft.promotable() && self.raw.raft.state != StateRole::Follower {
            let term = self.term();
            self.raw.raft.become_follower(term, raft::INVALID_ID);
        }
        Ok(())
    }

    pub fn envelope(&self, to: ReplicaId, term: u64, body: Body) -> Envelope {
        Envelope { group: self.stored.group, from: self.me.serial, to, term, body }
    }

    fn note_syncs(&mut self) {
        let synced = self.store.synced();
        let mut latest = None;
        while let Some((_, batch)) = self.unsynced.pop_front_if(|(record, _)| *record <= synced) {
            latest = Some(batch);
        }
        if let Some(batch) = latest {
            self.raw.on_persist_ready(batch);
        }
    }

    fn take_batch(&mut self, chores: &mut Chores, outbox: &mut Outbox) {
        let mut ready = self.raw.ready();
        let raft = &self.raw.raft;
        let hard = HardState { term: raft.term, vote: raft.vote, commit: raft.raft_log.committed };
        let before = self.stored.log.borrow().hard;
        if ready.must_sync() {
            // The commit index rides along, and that matters: whoever has a change of membership
            // in its log must know that the one before it was committed.
            let first = ready.entries().first().map_or(0, |entry| entry.index);
            let entries = ready.take_entries().into_iter().map(Entry::from_raft).collect();
            self.store.append(&self.stored, hard, first, entries);
            self.last_record = self.store.recorded();
        } else {
            self.stored.log.borrow_mut().hard = hard;
        }
        if (hard.term, hard.vote) != (before.term, before.vote) {
            self.vote_record = self.last_record;
        }
        chores.read = ready.read_states().last().and_then(|read| {
            Some((u64::from_le_bytes(read.request_ctx.as_slice().try_into().ok()?), read.index))
        });
        for message in ready.take_messages().into_iter().chain(ready.take_persisted_messages()) {
            match message.msg_type {
                MessageType::MsgSnapshot => chores.snapshots_for.push(replica_id(message.to)),
                _ => self.post(message, outbox),
            }
        }
        match self.unsynced.back_mut() {
            Some((record, batch)) if *record == self.last_record => *batch = ready.number(),
            _ => self.unsynced.push_back((self.last_record, ready.number())),
        }
        self.raw.advance_append_async(ready);
        self.note_syncs();
    }

    fn post(&mut self, message: Message, outbox: &mut Outbox) {
        /// Past this many, messages that wait for a stuck disk are lost, as any message may be.
        const HELD_MAX: usize = 4096;

        let (to, term) = (replica_id(message.to), message.term);
        let term_at = |index| self.stored.log.borrow().term(index);
        let Some(mut message) = Raft::from_raft(message, term_at) else { return };
        match &mut message {
            Raft::Heartbeat { applied, read, answer, dozing, .. } => {
                *applied = self.fingerprint();
                *answer = self.wants_answers || !read.is_empty();
                *dozing = self.pace == Pace::Dozing;
            }
            Raft::Ballot { granted: true, .. } => self.give_way(),
            _ => {}
        }
        let needs = match message {
            // It vouches for nothing on disk, so a slow disk does not look like a dead follower.
            Raft::Alive { .. } => 0,
            Raft::Append { .. } | Raft::Heartbeat { .. } | Raft::TakeOver => self.vote_record,
            _ => self.last_record,
        };
        let acknowledged = match message {
            Raft::Appended { index } => Some(Point { index, term }),
            _ => None,
        };
        let envelope = self.envelope(to, term, Body::Raft(message));
        if needs <= self.store.synced() {
            return self.send_or_gather(envelope, outbox);
        }
        if let Some(point) = acknowledged.filter(|_| self.store.has_pending()) {
            return self.store.acknowledge(self.stored.group, point, outbox.prepare(envelope));
        }
        if self.held.len() == HELD_MAX {
            self.held.pop_front();
        }
        self.held.push_back((needs, envelope));
    }
}
