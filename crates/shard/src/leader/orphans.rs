//! Reclaims unlinked files: soon if no mount has them open, and otherwise after their grace period.
//!
//! Opening a file tells the shard nothing, so only a census of all mounts can show that an orphan
//! is unused. It is a short cut and no more: whenever anything is unclear, the grace period decides.
//! While there is room, that does not end for what an absent mount has said that it has.
//!
//! A full shard takes an absent mount to have only what it has said, if this leader was there to hear it.
//! An exhausted one cannot wait, since its unlinks do. It believes that of any, and asks at once, about every kind of inode.
//!
//! Between a recovery and its repair nothing is reclaimed, since an inode with no links may have a name.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    time::Duration,
};

use baton_host::Set;
use baton_wire::{
    Ino, NodeId, SessionId, fs::Kind, map::Standing, shard::Refusal, timing::ORPHAN_GRACE,
    token::Census,
};
use futures::future::join_all;

use super::{
    Leader,
    absentees::Absentees,
    chores::Lag,
    recall::{CROWD, DIRECT_MAX},
};
use crate::{
    peer::CensusOfAll,
    relays::COUNT_FOR,
    state::{Command, inode::Inode, reclaim::REAP_MAX},
};

/// How long after its unlink a file is asked about. Most that are open the first time are closed
/// by the second.
const CENSUS_AFTER: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(60)];
/// The pause between censuses, for each mount that they ask. It keeps a leader's cost level as the
/// cluster grows.
const PAUSE_PER_MOUNT: Duration = Duration::from_millis(50);
const CENSUS_PATIENCE: Duration = Duration::from_secs(2);
const CENSUS_BATCH: usize = 4096;
/// How many orphans each tick looks at while the shard may not grow.
const CRAMPED_BATCH: usize = 4096;
/// The most inodes that one entry removes, so that it holds up other changes briefly.
const DISCARD_BATCH: usize = 256;

/// The files of the census under way, and what mounts have said of earlier ones.
#[derive(Default)]
pub struct Suspects {
    /// Nobody has been shown these since it began.
    unseen: RefCell<Set<Ino>>,
    /// Their removal is in the log, so showing them now would let an open succeed in vain.
    doomed: RefCell<Set<Ino>>,
    /// How far in the queue censuses have got while the shard was exhausted.
    pub pressed_through: Cell<(u64, Ino)>,
    pub absentees: RefCell<Absentees>,
}

impl Suspects {
    /// A mount is being told of this inode, and so may open it after it has answered the census.
    pub fn shown(&self, inode: &Inode) {
        if inode.attr.nlink == 0 {
            self.unseen.borrow_mut().remove(&inode.attr.ino);
        }
    }

    pub fn is_doomed(&self, ino: Ino) -> bool {
        self.doomed.borrow().contains(&ino)
    }
}

impl Leader {
    pub(super) async fn reap_orphans(self: Rc<Self>) -> Result<(), Refusal> {
        let (mut lag, mut passed) = (Lag::new(ORPHAN_GRACE), Default::default());
        let absentees = &self.suspects.absentees;
        loop {
            let through = lag.tick(&self).await;
            // Without a council no mount can send a keep-alive, so their silence shows nothing.
            if self.map.is_cut_off() {
                lag = Lag::new(ORPHAN_GRACE);
                continue;
            }
            let (records, may_grow) = (self.records(), self.fitness.room.may_grow(self.shard));
            let has_room =
                may_grow && !self.map.get().nodes.values().any(|it| it.is_serving() && it.full);
            let has_absentees = absentees.borrow_mut().review(&self.map.get(), self.host().now());
            self.log_absences().await?;
            // All that a snapshot has are passed over then, and they may be many.
            if !may_grow && records.keeping().latest > 0 {
                passed = self.reap_all_but(|_| false, passed, through).await?;
            } else if has_absentees && has_room {
                // These have been discarded, and must not wait for a pass over all that are kept.
                self.reap_through(0).await?;
                let may_be_open = |ino| absentees.borrow().may_have(ino);
                passed = self.reap_all_but(may_be_open, passed, through).await?;
            } else {
                self.reap_through(through).await?;
            }
        }
    }

    async fn reap_through(&self, through: u64) -> Result<(), Refusal> {
        let due = |limit| self.records().orphans((0, Ino(0)), through, limit);
        let mut passed = Default::default();
        while !due(1).is_empty() && !self.map.get().awaits_repair() {
            if self.records().keeping().latest > 0 {
                passed = self.reap_all_but(|_| false, passed, through).await?;
                if passed == Default::default() || !self.fitness.room.may_grow(self.shard) {
                    break;
                }
                continue;
            }
            let command = match self.fitness.room.batch(self.shard, REAP_MAX) {
                REAP_MAX => Command::Reap { through },
                few => Command::ReapSome { orphans: due(few) },
            };
            self.propose(command).await?;
        }
        Ok(())
    }

    /// Reaps the others in one stretch of the queue, and says where the next begins. What a snapshot has
    /// would only move, so it stays where it is unless there is room for that.
    async fn reap_all_but(
        &self,
        is_kept: impl Fn(Ino) -> bool,
        after: (u64, Ino),
        through: u64,
    ) -> Result<(u64, Ino), Refusal> {
        let records = self.records();
        let mut due = VecDeque::from(records.orphans(after, through, CRAMPED_BATCH));
        let next = due.get(CRAMPED_BATCH - 1).copied().unwrap_or_default();
        due.retain(|(_, ino)| !is_kept(*ino));
        let cost = |&(_, ino): &_| records.cost_of_clearing(ino) + records.cost_of_xattrs(ino);
        while !self.map.get().awaits_repair() {
            let orphans = self.next_step(&mut due, REAP_MAX, cost);
            if orphans.is_empty() {
                return Ok(next);
            }
            self.propose(Command::ReapSome { orphans: orphans.clone() }).await?;
            let unfinished = orphans.into_iter().filter(|orphan| records.is_queued(*orphan));
            unfinished.rev().for_each(|orphan| due.push_front(orphan));
        }
        Ok(after)
    }

    pub(super) async fn discard_unused_orphans(self: Rc<Self>) -> Result<(), Refusal> {
        // This map lists every session that an earlier leader can have told of a file.
        let term = || self.map.get().shards.get(&self.shard).map(|info| info.term);
        self.map.changed().until(|| term() >= Some(self.term)).await;
        let mut passes = CENSUS_AFTER.map(|delay| (Lag::new(delay), Cell::default()));
        loop {
            for (lag, done) in &mut passes {
                let through = lag.tick(&self).await;
                self.ask_about(done, through, false).await?;
                self.press_if_exhausted().await?;
            }
            let mounts = self.map.get().sessions.len() as u32;
            let next = self.host().now() + PAUSE_PER_MOUNT * mounts;
            while self.host().now() < next {
                self.tick().await;
                self.press_if_exhausted().await?;
            }
        }
    }

    async fn press_if_exhausted(&self) -> Result<(), Refusal> {
        if !self.fitness.room.is_exhausted(self.shard) {
            return Ok(());
        }
        self.ask_about(&self.suspects.pressed_through, self.group.applied(), true).await
    }

    /// Takes censuses of the queue behind `done`, until a mount does not answer.
    async fn ask_about(
        &self,
        done: &Cell<(u64, Ino)>,
        through: u64,
        is_pressed: bool,
    ) -> Result<(), Refusal> {
        while let batch = self.records().orphans(done.get(), through, CENSUS_BATCH)
            && let Some(&last) = batch.last()
            && !self.map.get().awaits_repair()
            && self.take_census(batch.iter().map(|(_, ino)| *ino), is_pressed).await?
        {
            done.set(last);
        }
        Ok(())
    }

    /// Discards those of the orphans that no mount has open. Gives false if one did not answer.
    async fn take_census(
        &self,
        orphans: impl Iterator<Item = Ino>,
        is_pressed: bool,
    ) -> Result<bool, Refusal> {
        self.log_fences().await;
        let (sessions, absent) = self.possible_users();
        let (born_from, named) = self.beyond_asking(absent, is_pressed);
        let is_suspect = |inode: Inode| {
            let writer = self.records().writer(&inode);
            writer.inspect(|it| self.note_holder(inode.attr.ino, it.session.node));
            (inode.attr.kind == Kind::File || is_pressed)
                && !inode.attr.is_unnamed_clone()
                && writer.is_none()
        };
        let inos: Vec<_> = orphans
            .filter(|ino| {
                ino.index() >= born_from
                    && !named.contains(ino)
                    && self.records().inode(*ino).is_some_and(is_suspect)
            })
            .collect();
        if inos.is_empty() {
            return Ok(true);
        }
        self.suspects.unseen.replace(inos.iter().copied().collect());
        let answers = self.ask_everyone(sessions, &inos).await;
        let mut unused = self.suspects.unseen.take();
        let Some(answers) = answers else { return Ok(false) };
        for open in answers.iter().flatten() {
            unused.remove(open);
        }

        let mut inos: Vec<_> = inos.into_iter().filter(|ino| unused.contains(ino)).collect();
        // Neighbours share pages.
        inos.sort_unstable();
        self.suspects.doomed.replace(unused);
        let (mut queue, cost) = (inos.into(), |ino: &Ino| self.records().cost_of_xattrs(*ino));
        while let inos = self.next_step(&mut queue, DISCARD_BATCH, cost)
            && !inos.is_empty()
        {
            self.propose(Command::Discard { inos }).await?;
        }
        self.suspects.doomed.take();
        Ok(true)
    }

    /// What each has open, if all answer. In a large cluster a leader has no connection to most of them, and
    /// each crowd's relay has.
    async fn ask_everyone(
        &self,
        sessions: BTreeSet<SessionId>,
        inos: &[Ino],
    ) -> Option<Vec<Vec<Ino>>> {
        let relays = if sessions.len() > DIRECT_MAX { self.relays() } else { Vec::new() };
        let (sessions, shard) = (Vec::from_iter(sessions), self.shard);
        let finish = async |(session, answer): (SessionId, Option<Vec<Ino>>)| {
            let open = match answer {
                Some(open) => open,
                None => {
                    let census = Census { session, shard, inos: inos.to_vec() };
                    self.routes.call_within(session.node, &census, CENSUS_PATIENCE).await??
                }
            };
            self.suspects.absentees.borrow_mut().note_in_use(session.node, &open);
            open.iter().for_each(|ino| self.note_holder(*ino, session.node));
            Some(open)
        };
        let ask_crowd = async |crowd: &[SessionId]| {
            let answers = match ((crowd[0].node.0 / CROWD) as usize).checked_rem(relays.len()) {
                Some(at) => {
                    let all = CensusOfAll { sessions: crowd.to_vec(), shard, inos: inos.to_vec() };
                    self.rpc.call(relays[at], &all, COUNT_FOR * 2).await.unwrap_or_default()
                }
                None => Vec::new(),
            };
            let answers = answers.into_iter().chain(std::iter::repeat(None));
            join_all(crowd.iter().copied().zip(answers).map(&finish)).await
        };
        let crowds = sessions.chunk_by(|a, b| a.node.0 / CROWD == b.node.0 / CROWD);
        join_all(crowds.map(ask_crowd)).await.into_iter().flatten().collect()
    }

    /// What these absent mounts may have open: whatever was born before an index, and what they have said.
    fn beyond_asking(&self, absent: Vec<NodeId>, is_pressed: bool) -> (u64, Set<Ino>) {
        let (absentees, is_full) =
            (self.suspects.absentees.borrow(), !self.fitness.room.may_grow(self.shard));
        let has_left = |node| self.map.get().sessions.get(&node).is_some_and(|it| it.has_left);
        let is_believed =
            |node| is_pressed || is_full && (has_left(node) || absentees.has_said_all(node));
        let fences =
            absent.iter().filter(|it| !is_believed(**it)).map(|it| self.records().fenced_at(*it));
        (fences.max().unwrap_or(0), absentees.named_by(|node| absent.contains(&node)))
    }

    /// The sessions to ask, and the mounts that cannot be asked: read-only handles outlive an expiry.
    fn possible_users(&self) -> (BTreeSet<SessionId>, Vec<NodeId>) {
        let (map, records) = (self.map.get(), self.records());
        let mut sessions: BTreeSet<_> = self.tokens.borrow().sessions().collect();
        sessions.retain(|session| !records.is_fenced(*session));
        let mut absent = Vec::new();
        for (&node, info) in &map.sessions {
            let session = SessionId { node, incarnation: info.incarnation };
            if !records.is_fenced(session) {
                sessions.insert(session);
            } else if map.nodes.get(&node).is_some_and(|n| n.standing != Standing::Removed) {
                absent.push(node);
            }
        }
        (sessions, absent)
    }
}
