//! Quotas on directories.
//!
//! The map gives each such directory, its *top*, a project, and all below the top inherits that. Each shard
//! counts what its inodes of each project take. It tells the council, and hears the sum over all shards.
//! So a leader judges a change by its own exact count, and by the other shards' of a moment ago.
//! Those figures cannot justify a refusal, or bound a move of any size, so for those it asks to [`Reserve`] room.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::{Add, Mul, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    Ino, Level, ProjectId, ShardId, Since, call, cast,
    council::Led,
    fs::Attr,
    map::{ClusterMap, Quota},
    shard::Refusal,
};

/// An earlier release would not keep the counts.
pub const LEVEL: Level = Level(7);
/// Every map lists them all.
pub const QUOTAS_MAX: usize = 1000;

/// The least time between two reports of a shard. It grows with the cluster, so that the council gets no
/// more than a thousand a second.
pub fn report_gap(shards: usize) -> Duration {
    Duration::from_millis(shards.max(50) as u64)
}

impl ProjectId {
    pub const NONE: Self = Self(0);
}

impl ClusterMap {
    pub fn quota_on(&self, top: Ino) -> Option<(ProjectId, Quota)> {
        self.quotas.iter().find(|(_, it)| it.top == top).map(|(project, it)| (*project, *it))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amount {
    /// Of one copy, without holes.
    pub bytes: u64,
    /// Inodes of any kind.
    pub files: u64,
}

impl Amount {
    pub fn of(attr: &Attr) -> Self {
        Self { bytes: attr.allocated, files: 1 }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, Self { bytes, files }: Self) -> Self {
        Self { bytes: self.bytes.saturating_add(bytes), files: self.files.saturating_add(files) }
    }
}

impl Mul<u64> for Amount {
    type Output = Self;

    fn mul(self, times: u64) -> Self {
        Self { bytes: self.bytes.saturating_mul(times), files: self.files.saturating_mul(times) }
    }
}

/// Neither figure goes below zero.
impl Sub for Amount {
    type Output = Self;

    fn sub(self, Self { bytes, files }: Self) -> Self {
        Self { bytes: self.bytes.saturating_sub(bytes), files: self.files.saturating_sub(files) }
    }
}

/// What a change would add to the quotas that cover `to`, and do not cover `from`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Growth {
    pub from: ProjectId,
    pub to: ProjectId,
    pub amount: Amount,
    /// The one that would count it.
    pub shard: ShardId,
}

impl Growth {
    pub fn new(to: ProjectId, amount: Amount, shard: ShardId) -> Self {
        Self { from: ProjectId::NONE, to, amount, shard }
    }

    /// A tree that has no bytes left takes no new files either.
    pub fn exceeds(&self, quota: &Quota, used: Amount) -> bool {
        let (Amount { bytes, files }, after) = (self.amount, used + self.amount);
        let lacks_bytes = |limit| after.bytes > limit || used.bytes == limit;
        (bytes > 0 || files > 0) && quota.bytes.is_some_and(lacks_bytes)
            || files > 0 && quota.files.is_some_and(|limit| after.files > limit)
    }
}

/// Adds to the sum under this key.
pub fn add_to<K: Ord>(sums: &mut BTreeMap<K, Amount>, key: K, amount: Amount) {
    let sum = sums.entry(key).or_default();
    *sum = *sum + amount;
}

/// What one shard has counted, or the sum for several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accounts {
    /// Without what the projects inside each one take.
    pub used: BTreeMap<ProjectId, Amount>,
    /// The project that each one's top belongs to itself, or did when that one ended.
    pub outer: BTreeMap<ProjectId, ProjectId>,
    /// Some inodes have yet to join the project of their directory.
    pub is_counting: bool,
}

impl Accounts {
    pub fn merge(&mut self, other: &Self) {
        other.used.iter().for_each(|(project, used)| add_to(&mut self.used, *project, *used));
        self.outer.extend(&other.outer);
        self.is_counting |= other.is_counting;
    }

    /// Takes away the amounts that merging `part` has added.
    pub fn deduct(&mut self, part: &Self) {
        self.used.retain(|project, used| {
            *used = *used - part.used.get(project).copied().unwrap_or_default();
            *used != Amount::default()
        });
    }

    /// A project and those around it, innermost first. Shards report at different times, so after
    /// tops have been moved this may meet a loop, where it ends.
    pub fn lineage(&self, project: ProjectId) -> Vec<ProjectId> {
        let mut lineage = Vec::new();
        for next in successors(Some(project), |it| self.outer.get(it).copied()) {
            if next == ProjectId::NONE || lineage.contains(&next) {
                break;
            }
            lineage.push(next);
        }
        lineage
    }

    /// The projects around `to` that are not around `from`.
    pub fn entered(&self, from: ProjectId, to: ProjectId) -> Vec<ProjectId> {
        let (left, mut entered) = (self.lineage(from), self.lineage(to));
        entered.retain(|it| !left.contains(it));
        entered
    }

    /// What counts against each quota.
    pub fn totals(&self) -> BTreeMap<ProjectId, Amount> {
        let mut totals = BTreeMap::new();
        for (project, used) in &self.used {
            self.lineage(*project).into_iter().for_each(|it| add_to(&mut totals, it, *used));
        }
        totals
    }
}

/// What `df` shows: for each figure, the quota that leaves the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    pub bytes: Option<Allowance>,
    pub files: Option<Allowance>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Allowance {
    pub free: u64,
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejected {
    #[error(
        "that needs format level {LEVEL}: install this release on every node, and run \
         `baton upgrade finish`"
    )]
    OldLevel,
    #[error("there are {QUOTAS_MAX} quotas already; remove some first")]
    TooMany,
    #[error("somebody else has just changed that quota; see `baton quota list`")]
    Changed,
}

/// Sets or changes the quota on a directory, if it is still as it `was`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetQuota {
    pub was: Option<Quota>,
    pub quota: Quota,
}
call!(780, Council, SetQuota => Led<Result<(), Rejected>>);

/// No project's number is used twice, so a stray copy cannot remove a later quota.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RemoveQuota(pub ProjectId);
call!(781, Council, RemoveQuota => Led<()>);

/// From a shard's leader, for as long as there are quotas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareAccounts {
    pub shard: ShardId,
    /// How far it had applied its log, which orders reports.
    pub index: u64,
    pub accounts: Accounts,
    /// The projects whose tops have been removed.
    pub gone: Vec<ProjectId>,
    /// The accounts have every change that was answered before this poll began.
    #[serde(with = "Since::<8>")]
    pub answers: Poll,
    #[serde(with = "Since::<8>")]
    pub under_way: UnderWay,
    #[serde(with = "Since::<8>")]
    pub orphans: Orphans,
    #[serde(with = "Since::<8>")]
    pub shifts: Shifts,
}
call!(782, Council, ShareAccounts => Led<Shared>);

/// What recounts have been doing since a shard's last report, and may have handed on to other shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shifts {
    /// They take inodes from the first project to the second.
    pub between: BTreeSet<(ProjectId, ProjectId)>,
    /// An earlier leader or a repair began some, so they may concern any project.
    pub has_unknown: bool,
    /// For each pair, the last poll that had been answered before the earliest of the moves that caused them.
    #[serde(with = "Since::<9>")]
    pub dates: BTreeMap<(ProjectId, ProjectId), Poll>,
}

/// The projects whose counts include unlinked files, which may have been closed by now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orphans {
    pub projects: Vec<ProjectId>,
    /// Their holders have been asked since this began.
    pub checked_for: Poll,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shared {
    /// The sum for the other shards.
    pub others: Accounts,
    /// False if the council's leader has yet to hear from some of them.
    pub is_whole: bool,
    /// The council is waiting for a report that answers this.
    #[serde(with = "Since::<8>")]
    pub poll: Option<Poll>,
}

/// A moment at which the council's leader of that term came to need new reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Poll {
    pub term: u64,
    pub number: u64,
}

/// From level 8: tells an idle shard of [`Shared::poll`] sooner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WantAccounts {
    pub shard: ShardId,
    pub poll: Poll,
}
cast!(784, WantAccounts);

/// Names a reservation among those of a shard, whose leader of that term made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub term: u64,
    pub number: u64,
}

/// Which of a shard's reservations, up to the `last`, it still needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnderWay {
    pub last: Ticket,
    pub tickets: BTreeSet<Ticket>,
}

impl UnderWay {
    pub fn has_ended(&self, ticket: Ticket) -> bool {
        ticket <= self.last && !self.tickets.contains(&ticket)
    }
}

/// From level 8: holds room until the change has ended, and the counts show what it took. Otherwise it gives
/// the projects that lack room, by counts that were all taken after it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    pub report: ShareAccounts,
    pub ticket: Ticket,
    pub growths: Vec<Growth>,
    /// What is moved may turn out to be under the quota already.
    pub is_move: bool,
}
call!(783, Council, Reserve => Led<Vec<ProjectId>>);

/// The reply comes once the shard has logged the quotas of this version of the map, or of a later one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetAccounts {
    pub shard: ShardId,
    pub map_version: u64,
    /// The shard is to fetch the others' counts before it judges another change.
    pub refresh: bool,
}
call!(280, Shard, GetAccounts => Result<Statement, Refusal>);

/// From level 9: the same with no `refresh`, so that an onlooker may ask.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadAccounts {
    pub shard: ShardId,
    pub map_version: u64,
}
call!(291, Shard, ReadAccounts => Result<Statement, Refusal>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub accounts: Accounts,
    /// The index at which it last began to count a directory.
    pub last_begun: u64,
}

/// For `fsck`: adds up a page of the inodes after this one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AuditAccounts {
    pub shard: ShardId,
    pub after: Ino,
}
call!(281, Shard, AuditAccounts => Result<Audited, Refusal>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audited {
    pub found: BTreeMap<ProjectId, Amount>,
    /// The whole shard's counts, each with the index at which it last changed. Project 0 stands for all
    /// that have nothing there.
    pub recorded: BTreeMap<ProjectId, (Amount, u64)>,
    pub next: Option<Ino>,
}
