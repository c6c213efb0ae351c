//! Checks a live cluster: its namespace, its chunks and its shards' replicas.
//!
//! Nothing is stopped or locked, so a survey sees different parts at different times, and a file
//! that is being changed can look wrong. Each suspicion therefore carries the version of what it is
//! about, and counts only if three surveys in a row have it. The middle one then ran from start to
//! end while that thing stood still. A cluster in which nothing looks wrong is surveyed once.

mod copies;
mod namespace;
mod replicas;
mod report;
mod scan;

use std::{collections::BTreeSet, time::Duration};

use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{NodeId, ShardId, admin::GetMap, map::ClusterMap, timing::PATIENCE};
use futures::{StreamExt, stream};

use crate::{copies::Shortfalls, namespace::Namespace};
pub use report::{Problem, Report};

const NODES_PER_JOB: usize = 8;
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
}

/// What the stages share.
struct Checker<'a> {
    rpc: &'a Rpc,
    council: &'a CouncilLink,
    options: &'a Options,
    progress: &'a dyn Fn(Progress),
}

/// Checks the whole cluster. It changes nothing, though a store mends any bad copy that it is
/// asked about. The names and attributes of all files are held in memory meanwhile.
pub async fn check(
    rpc: &Rpc,
    council: &CouncilLink,
    options: &Options,
    progress: &dyn Fn(Progress),
) -> Result<Report, Error> {
    let checker = Checker { rpc, council, options, progress };
    let mut survey = checker.survey(None).await?;
    for _ in 1..SURVEYS {
        if survey.is_suspicious() {
            rpc.host().sleep(BETWEEN_SURVEYS).await;
            survey = checker.survey(Some(survey)).await?;
        }
    }
    let mut report = survey.into_report();
    checker.compare_replicas(&mut report).await?;
    Ok(report)
}

/// What this survey saw, and the suspicions that every survey so far has shared.
struct Survey {
    namespace: Namespace,
    flaws: BTreeSet<namespace::Flaw>,
    shortfalls: Shortfalls,
    stock: copies::Stock,
}

impl Checker<'_> {
    async fn survey(&self, earlier: Option<Survey>) -> Result<Survey, Error> {
        let earlier = earlier.map(|survey| (survey.flaws, survey.shortfalls, survey.stock));
        let namespace = self.scan().await?;
        let map = self.map().await?;
        let mut flaws = namespace.flaws();
        let mut stock = self.take_stock(&map, &namespace).await;
        let shortfalls = match earlier {
            None => self.count_copies(&map, &namespace, &stock).await,
            Some((old_flaws, old_shortfalls, old_stock)) => {
                flaws.retain(|flaw| old_flaws.contains(flaw));
                stock.keep_common(&old_stock);
                self.recount_copies(&map, &namespace, old_shortfalls).await
            }
        };
        Ok(Survey { namespace, flaws, shortfalls, stock })
    }

    /// Does a stage's jobs, each of which keeps a few nodes busy. A large cluster takes several at
    /// once, or its thousands of round trips would take minutes.
    async fn stage<T>(
        &self,
        stage: &'static str,
        map: &ClusterMap,
        jobs: impl ExactSizeIterator<Item = impl Future<Output = T>>,
    ) -> Vec<T> {
        let (total, mut results) = (jobs.len() as u64, Vec::new());
        let at_once = (map.nodes.len() / NODES_PER_JOB).clamp(1, JOBS_MAX);
        let mut jobs = stream::iter(jobs).buffer_unordered(at_once);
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
        !self.flaws.is_empty() || !self.shortfalls.is_empty() || self.stock.is_suspicious()
    }

    fn into_report(self) -> Report {
        let mut report = self.namespace.census();
        report.problems.extend(self.flaws.iter().map(|flaw| self.namespace.describe(flaw)));
        report.problems.extend(self.shortfalls.describe(&self.namespace));
        self.stock.add_to(&mut report);
        report
    }
}

fn is_silent(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|info| info.silent)
}
