//! Checks a live cluster: its namespace, its chunks and its shards' replicas.
//!
//! Nothing is stopped or locked, so a survey sees different parts at different times, and a file
//! that is being changed can look wrong. Each suspicion therefore carries the version of what it is
//! about, and counts only if three surveys in a row have it. The middle one then ran from start to
//! end while that thing stood still. A cluster in which nothing looks wrong is surveyed once.
//!
//! A survey remembers directories and chunks, but of the files only those that an earlier one found
//! suspicious. So a flaw in a file takes one more survey, to begin with.

mod accounts;
mod catalogue;
mod copies;
mod namespace;
mod removals;
mod repair;
mod replicas;
mod report;
mod scan;
mod shards;
mod sieve;
mod snapshots;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, time::Duration};

use baton_host::Set;
use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{Ino, NodeId, ShardId, admin::GetMap, map::ClusterMap, timing::PATIENCE};
use futures::{StreamExt, stream};

use crate::{catalogue::Catalogue, copies::Shortfalls, namespace::Namespace, scan::Reading};
pub use removals::{Removals, removals};
pub use repair::repair;
pub use replicas::find_unequal_replicas;
pub use report::{Problem, Report};

/// How much of the cluster a stage may keep busy, as nodes for each job.
const NODES_PER_JOB: usize = 8;
/// Reading a shard keeps only its leader busy, and only between round trips.
const NODES_PER_SCAN: usize = 2;
const JOBS_MAX: usize = 32;
const SURVEYS: usize = 3;
/// The pause between surveys, in which stores mend what was found and transactions finish.
const BETWEEN_SURVEYS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Options {
    /// Take each store's word for which chunks it has, rather than have it read them all.
    pub quick: bool,
    /// A chunk that nothing names has leaked once it is this old. Until then it is only garbage
    /// that the stores' sweep has yet to reach.
    pub leak_after: Duration,
}

impl Default for Options {
    fn default() -> Self {
        // `quick` saves reading the data, by an amount that was not measured, but misses rot that
        // no store has noticed. It is for routine checks of large trees (journal/measurements/what-grows.md).
        Self { quick: false, leak_after: Duration::from_secs(3600) }
    }
}

/// How far a stage of the check has come.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: &'static str,
    pub done: u64,
    pub total: u64,
}

/// The check could not be made, which says nothing about damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the council does not answer")]
    NoCouncil,
    #[error("shard {0} has no leader that answers")]
    NoLeader(ShardId),
    #[error("lost+found cannot be made in the root; move what has that name away")]
    NoShelter,
    #[error("a lost name cannot be noted in lost+found, so it has not been removed")]
    NotNoted,
    #[error("a recovery is waiting for `baton fsck --repair`")]
    AwaitsRepair,
}

/// What the stages share.
struct Checker<'a> {
    rpc: &'a Rpc,
    council: &'a CouncilLink,
    options: &'a Options,
    progress: &'a dyn Fn(Progress),
}

/// Checks the whole cluster. It changes nothing, though a store mends any bad copy that it is
/// asked about.
pub async fn check(
    rpc: &Rpc,
    council: &CouncilLink,
    options: &Options,
    progress: &dyn Fn(Progress),
) -> Result<Report, Error> {
    let checker = Checker { rpc, council, options, progress };
    let survey = checker.survey().await?;
    let lost = survey.shortfalls.lost_from_snapshots(&survey.catalogue);
    let mut report = survey.into_report();
    if !lost.is_empty() {
        report.damaged_snapshots =
            shards::Shards::new(&checker).await?.snapshots_with(&lost).await?;
    }
    checker.compare_replicas(&mut report).await?;
    checker.audit_accounts(&mut report).await?;
    Ok(report)
}

/// What this survey saw, and the suspicions that every survey so far has shared.
struct Survey {
    namespace: Namespace,
    catalogue: Catalogue,
    /// Files that the first survey could not clear, and that no other has looked at yet.
    suspects: Set<Ino>,
    flaws: BTreeSet<namespace::Flaw>,
    /// A suspicion was dropped only because its inode, which still looked wrong, had changed.
    is_unsettled: bool,
    shortfalls: Shortfalls,
    stock: copies::Stock,
}

impl Checker<'_> {
    /// Surveys as often as it takes to confirm or to drop every suspicion.
    async fn survey(&self) -> Result<Survey, Error> {
        let mut survey = self.first_survey().await?;
        for _ in usize::from(survey.suspects.is_empty())..SURVEYS {
            if survey.is_suspicious() {
                self.rpc.host().sleep(BETWEEN_SURVEYS).await;
                survey = self.next_survey(survey).await?;
            }
        }
        Ok(survey)
    }

    async fn first_survey(&self) -> Result<Survey, Error> {
        let Reading { namespace, sieve, chunks, .. } = self.scan(Set::default()).await?;
        let (map, catalogue) = (self.map().await?, Catalogue::new(chunks));
        let (suspects, flaws) = (sieve.suspects(), namespace.flaws());
        let stock = self.take_stock(&map, &catalogue).await;
        let shortfalls = self.count_copies(&map, &catalogue, &stock).await;
        Ok(Survey { namespace, catalogue, suspects, flaws, is_unsettled: false, shortfalls, stock })
    }

    async fn next_survey(&self, earlier: Survey) -> Result<Survey, Error> {
        let mut watched = earlier.suspects.clone();
        watched.extend(earlier.flaws.iter().map(namespace::Flaw::ino));
        watched.extend(earlier.shortfalls.files(&earlier.catalogue));
        let pending = earlier.namespace.pending.clone();
        drop((earlier.namespace, earlier.catalogue));

        let Reading { mut namespace, chunks, used, .. } = self.scan(watched).await?;
        namespace.pending.extend(pending);
        let (map, catalogue) = (self.map().await?, Catalogue::new(chunks));
        let mut flaws = namespace.flaws();
        let flawed = Set::from_iter(earlier.flaws.iter().map(namespace::Flaw::ino));
        let is_unsettled = earlier.is_unsettled
            || flaws.difference(&earlier.flaws).any(|flaw| flawed.contains(&flaw.ino()));
        flaws.retain(|flaw| earlier.flaws.contains(flaw) || earlier.suspects.contains(&flaw.ino()));
        let mut stock = self.take_stock(&map, &catalogue).await;
        stock.keep_common(&earlier.stock);
        let mut shortfalls = self.recount_copies(&map, &catalogue, earlier.shortfalls).await;
        self.try_blocks(&map, &catalogue, &used, &mut shortfalls).await;
        let suspects = Set::default();
        Ok(Survey { namespace, catalogue, suspects, flaws, is_unsettled, shortfalls, stock })
    }

    /// Does a stage's jobs, each of which keeps a few nodes busy. A large cluster takes several at
    /// once, or its thousands of round trips would take minutes.
    async fn stage<T>(
        &self,
        stage: &'static str,
        at_once: usize,
        jobs: impl ExactSizeIterator<Item = impl Future<Output = T>>,
    ) -> Vec<T> {
        let (total, mut results) = (jobs.len() as u64, Vec::new());
        let mut jobs = stream::iter(jobs).buffer_unordered(at_once.clamp(1, JOBS_MAX));
        (self.progress)(Progress { stage, done: 0, total });
        while let Some(result) = jobs.next().await {
            results.push(result);
            (self.progress)(Progress { stage, done: results.len() as u64, total });
        }
        results
    }

    /// Fetches the map, after which any node in it can be called.
    async fn map(&self) -> Result<ClusterMap, Error> {
        let map = self.rpc.host().timeout(PATIENCE, self.council.call(&GetMap)).await;
        let map = *map.map_err(|_| Error::NoCouncil)?;
        self.council.learn(&map);
        Ok(map)
    }
}

impl Survey {
    fn is_suspicious(&self) -> bool {
        !self.suspects.is_empty()
            || !self.flaws.is_empty()
            || !self.shortfalls.is_empty()
            || self.stock.is_suspicious()
    }

    fn into_report(self) -> Report {
        let mut report = self.namespace.census();
        report.chunks = self.catalogue.all().len() as u64;
        report.chunk_bytes = self.catalogue.all().iter().map(|(it, _)| u64::from(it.len)).sum();
        let pinned = self.catalogue.all().iter().filter(|(_, user)| *user == catalogue::SNAPSHOTS);
        report.snapshot_bytes = pinned.map(|(it, _)| u64::from(it.len)).sum();
        report.problems.extend(self.flaws.iter().map(|flaw| self.namespace.describe(flaw)));
        report.problems.extend(self.shortfalls.describe(&self.catalogue, &self.namespace));
        self.stock.add_to(&mut report);
        report
    }
}

fn is_silent(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|info| info.silent)
}
