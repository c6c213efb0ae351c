//! What mounts had in use when they were last heard.
//!
//! Read-only handles outlive an expiry, so the silence of a mount that is cut off or asleep shows nothing.
//! What an absent one has is logged, for later leaders. The rest is handed over as a term ends.

use std::{cell::RefCell, time::Duration};

use baton_host::{Map, Set, Time};
use baton_wire::{
    Address, Ino, Level, NodeId, Role, ShardId,
    map::{ClusterMap, Standing},
    shard::Refusal,
    timing::{KEEP_ALIVE_EVERY, LEASE},
};

use super::Leader;
use crate::{
    peer::OpenFiles,
    state::{Command, reclaim::Absence},
};

/// A mount that has been away for longer is taken for dead.
const ABSENCE_MAX: Duration = Duration::from_secs(3 * 24 * 3600);
/// The log has the time that is left, since no clock outlasts a leader but the wall clock, which may be wrong. A change of
/// leader lengthens the wait by no more than this.
const LOG_AGAIN_AFTER: Duration = Duration::from_secs(3600);
/// A mount that is in touch names all that it has in this time, with a margin.
const PERIOD: Duration = KEEP_ALIVE_EVERY.saturating_add(Duration::from_secs(30));
/// The most inodes that are noted for one mount in a period.
const NOTED_MAX: usize = 8192;
/// The most that are logged for one while the shard may not grow: about a page.
const CRAMPED_MAX: usize = 400;
/// The most that are handed over, for all mounts together.
const HANDED_MAX: usize = 1 << 16;
/// A leader that is elected later than this may have missed what mounts have told the last since.
const HANDED_FOR: Duration = Duration::from_secs(2);

/// What leaders have sent this node as their terms ended.
#[derive(Default)]
pub struct HandedOver(RefCell<Map<ShardId, (OpenFiles, Time)>>);

impl HandedOver {
    pub fn keep(&self, files: OpenFiles, now: Time) {
        let mut kept = self.0.borrow_mut();
        kept.retain(|_, (_, at)| now - *at < HANDED_FOR);
        kept.insert(files.shard, (files, now));
    }

    /// Nothing unless this term follows directly on the sender's.
    fn take(&self, shard: ShardId, term: u64, now: Time) -> Vec<(NodeId, Vec<Ino>)> {
        let kept = self.0.borrow_mut().remove(&shard);
        let fresh = kept.filter(|(files, at)| files.term + 1 == term && now - *at < HANDED_FOR);
        fresh.map(|(files, _)| files.mounts).unwrap_or_default()
    }
}

#[derive(Default)]
pub struct Absentees {
    mounts: Map<NodeId, Mount>,
    /// Those that have an [`Absence`] in the log.
    logged: Set<NodeId>,
    first_review: Option<Time>,
}

#[derive(Default)]
struct Mount {
    /// What it has named in this period, and in the one before. No period ends while it is away.
    in_use: [Set<Ino>; 2],
    period_began: Time,
    /// When it is taken for dead, if it is away or has only just come back.
    awaited_until: Option<Time>,
    /// The log has its absence, with all that it has named.
    is_logged: bool,
    logged_at: Time,
    /// It has been in touch in this term, or in one that was handed over, and so has named its open files.
    has_said_all: bool,
}

impl Mount {
    fn named(&self) -> impl Iterator<Item = Ino> {
        self.in_use[0].union(&self.in_use[1]).copied()
    }
}

impl Absentees {
    pub fn note_in_use(&mut self, node: NodeId, inos: &[Ino]) {
        let Mount { in_use: [noted, _], is_logged, .. } = self.mounts.entry(node).or_default();
        *is_logged &= inos.iter().all(|ino| noted.contains(ino));
        noted.extend(inos.iter().take(NOTED_MAX - noted.len()));
    }

    pub fn note_closed(&mut self, node: NodeId, ino: Ino) {
        for noted in self.mounts.get_mut(&node).into_iter().flat_map(|it| &mut it.in_use) {
            noted.remove(&ino);
        }
    }

    pub fn may_have(&self, ino: Ino) -> bool {
        self.mounts.values().flat_map(|mount| &mount.in_use).any(|inos| inos.contains(&ino))
    }

    pub fn has_said_all(&self, node: NodeId) -> bool {
        self.mounts
            .get(&node)
            .is_some_and(|it| it.has_said_all && it.in_use.iter().all(|it| it.len() < NOTED_MAX))
    }

    pub fn named_by(&self, is_meant: impl Fn(NodeId) -> bool) -> Set<Ino> {
        self.mounts
            .iter()
            .filter(|(node, _)| is_meant(**node))
            .flat_map(|(_, it)| it.named())
            .collect()
    }

    /// Says whether the grace period alone could end too soon for something that a mount has named.
    pub fn review(&mut self, map: &ClusterMap, now: Time) -> bool {
        if now - *self.first_review.get_or_insert(now) > 2 * LEASE {
            for (node, _) in
                map.sessions.iter().filter(|(_, it)| it.expired_through < it.incarnation)
            {
                self.mounts.entry(*node).or_default().has_said_all = true;
            }
        }
        self.mounts.retain(|node, mount| {
            let is_listed = map.nodes.get(node).is_some_and(|it| it.standing != Standing::Removed);
            let Some(info) = map.sessions.get(node).filter(|_| is_listed) else { return false };
            if info.expired_through >= info.incarnation {
                mount.period_began = now;
                return !info.has_left
                    && now < *mount.awaited_until.get_or_insert(now + ABSENCE_MAX);
            }
            if now - mount.period_began >= PERIOD {
                mount.in_use[1] = std::mem::take(&mut mount.in_use[0]);
                (mount.period_began, mount.awaited_until, mount.is_logged) = (now, None, false);
            }
            true
        });
        self.mounts.values().any(|it| it.awaited_until.is_some() && it.named().next().is_some())
    }
}

impl Leader {
    /// Call it once the entries of earlier terms have been applied.
    pub(super) fn load_absences(&self) {
        let now = self.host().now();
        let mut absentees = self.suspects.absentees.borrow_mut();
        for (node, Absence { inos, left, .. }) in self.records().absences() {
            let left = left.unwrap_or(ABSENCE_MAX);
            let mount = absentees.mounts.entry(node).or_default();
            mount.in_use[1].extend(inos);
            (mount.period_began, mount.awaited_until) = (now, Some(now + left.min(ABSENCE_MAX)));
            absentees.logged.insert(node);
        }
    }

    pub fn take_open_files(&self) {
        let (now, mut absentees) = (self.host().now(), self.suspects.absentees.borrow_mut());
        for (node, inos) in self.handed_over.take(self.shard, self.term, now) {
            let mount = absentees.mounts.entry(node).or_default();
            mount.in_use[1].extend(inos);
            (mount.period_began, mount.has_said_all) = (now, true);
        }
    }

    /// Leaders change as disks fill, and a mount that died just then would never tell the next what it has open.
    /// The log would do too, but has no room for all mounts at that time.
    pub(super) fn hand_open_files_over(&self) {
        if self.host().level().get() < Level(9) {
            return;
        }
        self.remember_open_files(|_| true);
        let mounts = {
            let (absentees, mut left) = (self.suspects.absentees.borrow(), HANDED_MAX);
            let known = absentees.mounts.iter().filter(|(node, _)| absentees.has_said_all(**node));
            Vec::from_iter(known.filter_map(|(node, mount)| {
                let inos = Vec::from_iter(mount.named());
                left = left.checked_sub(inos.len())?;
                Some((*node, inos))
            }))
        };
        let files = OpenFiles { shard: self.shard, term: self.term, mounts };
        let map = self.map.get();
        let members = map.shards.get(&self.shard).into_iter().flat_map(|it| &it.seats.members);
        for node in members.map(|it| it.node).filter(|it| *it != self.host().node()) {
            self.rpc.cast(Address { node, role: Role::Shard }, &files);
        }
    }

    pub(super) async fn log_absences(&self) -> Result<(), Refusal> {
        while let Some(command) = self.next_absence_command() {
            self.propose(command).await?;
        }
        Ok(())
    }

    fn next_absence_command(&self) -> Option<Command> {
        let Absentees { mounts, logged, .. } = &mut *self.suspects.absentees.borrow_mut();
        let is_over = |node: &NodeId| mounts.get(node).is_none_or(|it| it.awaited_until.is_none());
        if let Some(node) = logged.iter().copied().find(is_over) {
            logged.remove(&node);
            return Some(Command::NoteAbsence { node, absence: None });
        }
        let (now, may_grow) = (self.host().now(), self.fitness.room.may_grow(self.shard));
        let limit = if may_grow { usize::MAX } else { CRAMPED_MAX };
        mounts.iter_mut().find_map(|(&node, mount)| {
            let is_due = !mount.is_logged || may_grow && now - mount.logged_at >= LOG_AGAIN_AFTER;
            let left = mount.awaited_until.filter(|_| is_due)? - now;
            mount.named().next()?;
            (mount.is_logged, mount.logged_at) = (true, now);
            logged.insert(node);
            let until = self.host().wall_clock().secs + left.as_secs() as i64;
            let left = (self.host().level().get() >= Level(10)).then_some(left);
            let absence = Some(Absence { until, inos: mount.named().take(limit).collect(), left });
            Some(Command::NoteAbsence { node, absence })
        })
    }
}
