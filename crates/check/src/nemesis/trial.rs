//! One trial, from an empty directory to a verdict.

use std::path::PathBuf;
use std::process::Command;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};

use super::cluster::Cluster;
use super::process::Process;
use super::scenario::{Blow, CALM, Timing};
use super::{Args, Scenario, faults, operator, snapshots};
use crate::clock::Clock;
use crate::episode::{Episode, Fault, TOLERATED};
use crate::history::{History, Line, Writer};
use crate::record::letting_go;
use crate::verify::{self, Finding, Verdict};

/// How long a job may take to start or to end. It only keeps a hang from lasting for ever.
const PATIENCE: Duration = Duration::from_secs(180);
/// How long a node may take to serve again once its fault has been lifted.
const REJOIN: Duration = Duration::from_secs(30);
const REJOIN_POLL: Duration = Duration::from_millis(100);
/// Jobs end when their marker is removed. This ends them if the nemesis itself is killed.
const JOB_MARGIN_SECONDS: u64 = 600;
/// Programs that share a hoard. One process may not be allowed 20,000 descriptors.
const HOARDERS: u32 = 2;
const MAPPER_KILLED: &str = "killing a program that would read old pages of the dead mount";
const RAN_TO_ITS_END: &str = "the trial ran to its end";

pub fn run(args: &Args, seed: u64) -> anyhow::Result<Verdict> {
    let mut cluster = Cluster::up(&args.dir, args.nodes, args.scenario.spares())?;
    if args.scenario.needs_disks() {
        cluster.give_each_node_a_disk(args.scenario != Scenario::FailedSyncs)?;
    }
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut targets: Vec<_> = (0..args.nodes).collect();
    rng.shuffle(&mut targets);
    if args.leader {
        let leader = cluster.council_leader()?;
        targets.sort_by_key(|&node| u64::from(node) != leader);
    }
    let plan = args.scenario.plan(&targets, args.seconds.into(), &mut rng);
    let episodes = Writer::create(&cluster.path("history"), "nemesis")?;
    let trial = Trial { args, seed, cluster, episodes, recorders: Mutex::default() };

    // Even a trial that was cut short has a history worth judging.
    let conducted = trial.conduct(&plan);
    let history = trial.cluster.path("history");
    drop(trial);
    let mut verdict = verify::judge(&History::load(&[history])?);
    verdict
        .findings
        .extend(conducted.unwrap_or_else(|error| vec![finding(RAN_TO_ITS_END, Err(error))]));
    Ok(verdict)
}

fn finding(promise: &'static str, result: anyhow::Result<()>) -> Finding {
    let evidence: Vec<_> = result.err().map(|error| format!("{error:#}")).into_iter().collect();
    Finding { promise, checked: 1, breaches: evidence.len(), evidence }
}

struct Trial<'a> {
    args: &'a Args,
    seed: u64,
    cluster: Cluster,
    episodes: Writer,
    /// The test programs of each node.
    recorders: Mutex<Vec<Job>>,
}

/// A process that runs until its marker file is removed.
struct Job {
    process: Process,
    marker: PathBuf,
}

impl Job {
    fn under_way(mut self) -> anyhow::Result<Self> {
        self.process.await_marker(&self.marker, PATIENCE).map(|()| self)
    }

    fn stop(self) -> anyhow::Result<Process> {
        fs::remove_file(&self.marker)?;
        Ok(self.process)
    }
}

fn all_under_way(jobs: Vec<Job>) -> anyhow::Result<Vec<Job>> {
    jobs.into_iter().map(Job::under_way).collect()
}

fn stop_all(jobs: Vec<Job>) -> anyhow::Result<()> {
    finish_all(jobs.into_iter().map(Job::stop).collect::<anyhow::Result<_>>()?)
}

fn finish_all(processes: Vec<Process>) -> anyhow::Result<()> {
    let results: Vec<_> =
        processes.into_iter().map(|process| process.finish(PATIENCE).map(drop)).collect();
    results.into_iter().collect()
}

impl Trial<'_> {
    fn conduct(&self, plan: &[Blow]) -> anyhow::Result<Vec<Finding>> {
        let render = self.start_render(plan)?.under_way()?;
        *self.recorders() =
            all_under_way(self.on_every_node(|node| self.start_job("mix", node, &[]))?)?;
        if self.args.scenario == Scenario::Calm {
            thread::sleep(Duration::from_secs(self.args.seconds.into()).saturating_sub(CALM));
        }
        // A soak's plan leaves out the time that nodes take to return, so it is longer than need be.
        let end = Instant::now() + Duration::from_secs(self.args.seconds.into());
        let is_over = || self.args.scenario == Scenario::Soak && Instant::now() > end;
        let rounds = plan.chunk_by(|_, next| matches!(next.timing, Timing::Into(_)));
        // Whatever ends the faults early, everything is still read back.
        let strike = || {
            rounds.take_while(|_| !is_over()).try_for_each(|together| {
                match together[0].timing {
                    Timing::OnceSafe => operator::await_safety(&self.cluster)?,
                    _ => thread::sleep(CALM),
                }
                self.strike_together(together)
            })
        };
        let (struck, taken) = snapshots::take_during(&self.cluster, strike)?;
        thread::sleep(CALM);
        let render = render.stop()?;
        let ended = struck.and(stop_all(std::mem::take(&mut self.recorders())));
        let outage = plan.iter().any(|blow| blow.victims.len() > TOLERATED);
        let rendered = finding(
            "the render job got no wrong answer, and no error on a healthy node",
            judge_render(render, outage),
        );
        let audited =
            finish_all(self.on_every_node(|node| self.record("audit", node, |baton| baton))?);
        let history = History::load(&[self.cluster.path("history")])?;
        Ok(vec![
            finding(RAN_TO_ITS_END, ended),
            rendered,
            finding("every node can read everything afterwards", audited),
            finding("fsck finds no damage", self.cluster.fsck()),
            finding(snapshots::PROMISE, snapshots::check(&self.cluster, &taken, &history)),
        ])
    }

    fn recorders(&self) -> MutexGuard<'_, Vec<Job>> {
        self.recorders.lock().expect("a bug in the nemesis")
    }

    fn cancel_and_rerun(&self, node: u32) -> anyhow::Result<()> {
        let job = &mut self.recorders()[node as usize];
        job.process.kill(REJOIN)?;
        fs::remove_file(&job.marker)?;
        *job = self.start_job("mix", node, &[])?.under_way()?;
        Ok(())
    }

    fn on_every_node<T>(&self, start: impl Fn(u32) -> anyhow::Result<T>) -> anyhow::Result<Vec<T>> {
        (0..self.cluster.nodes).map(start).collect()
    }

    fn record(
        &self,
        job: &str,
        node: u32,
        more: impl FnOnce(&mut Command) -> &mut Command,
    ) -> anyhow::Result<Process> {
        self.cluster.start(&format!("{job}-{node}"), |baton| {
            baton
                .args(["check", "record", "--job", job])
                .arg(self.cluster.mount(node).join("check"));
            baton.args([
                format!("--node={node}"),
                format!("--nodes={}", self.cluster.nodes),
                format!("--seed={}", self.seed),
            ]);
            more(baton.arg("--history").arg(self.cluster.path("history")))
        })
    }

    fn longest_job(&self) -> String {
        format!("--seconds={}", 2 * u64::from(self.args.seconds) + JOB_MARGIN_SECONDS)
    }

    fn start_job(&self, job: &str, node: u32, options: &[String]) -> anyhow::Result<Job> {
        let marker = self.cluster.path(&format!("{job}-{node}{}.running", options.concat()));
        let process = self.record(job, node, |baton| {
            baton.args(options).arg(self.longest_job()).arg("--while-exists").arg(&marker)
        })?;
        Ok(Job { process, marker })
    }

    fn start_hoard(&self, node: u32) -> anyhow::Result<Vec<Job>> {
        let start = |part| {
            self.start_job(
                "hoard",
                node,
                &[format!("--part={part}"), format!("--parts={HOARDERS}")],
            )
        };
        all_under_way((0..HOARDERS).map(start).collect::<anyhow::Result<_>>()?)
    }

    fn start_render(&self, plan: &[Blow]) -> anyhow::Result<Job> {
        let marker = self.cluster.path("render.running");
        let victims = plan
            .iter()
            .filter(|blow| blow.fault.disables() && blow.victims.len() <= TOLERATED)
            .flat_map(|blow| &blow.victims)
            .filter(|&&node| node < self.cluster.nodes);
        let process = self.cluster.start("render", |baton| {
            baton.args(["bench", "render", "--quick", "--keep", "--json"]).arg(self.longest_job());
            baton
                .arg(format!("--rate={}", self.args.load))
                .args(victims.map(|node| format!("--victim={node}")));
            baton
                .arg("--while-exists")
                .arg(&marker)
                .args((0..self.cluster.nodes).map(|node| self.cluster.mount(node)))
        })?;
        Ok(Job { process, marker })
    }

    fn strike_together(&self, blows: &[Blow]) -> anyhow::Result<()> {
        thread::scope(|scope| {
            let strikes: Vec<_> =
                blows.iter().map(|blow| scope.spawn(|| self.strike(blow))).collect();
            strikes.into_iter().try_for_each(|strike| strike.join().expect("a bug in the nemesis"))
        })
    }

    fn strike(&self, blow: &Blow) -> anyhow::Result<()> {
        match blow.timing {
            Timing::AfterRepair => self.cluster.fsck()?,
            Timing::AfterCalm | Timing::OnceSafe => {}
            Timing::Into(delay) | Timing::After(delay) => thread::sleep(delay),
        }
        println!("  {:?} {:?} for {:?}", blow.fault, blow.victims, blow.length);
        let hoarders = if blow.hoard { self.start_hoard(blow.victims[0])? } else { Vec::new() };
        let from = Clock::Shared.now();
        let mut episode = Episode {
            fault: blow.fault,
            victims: blow.victims.clone(),
            from,
            lifted: from,
            until: from,
            let_go: from,
        };
        let raiders = self.inflict_and_lift(blow, &mut episode);
        let deadline = Instant::now() + REJOIN;
        let raiders = raiders.and_then(|it| self.await_rejoin(blow, deadline).map(|()| it));
        episode.until = Clock::Shared.now();
        let raiders = raiders.and_then(|it| self.await_letting_go(blow, deadline).map(|()| it));
        episode.let_go = Clock::Shared.now();
        self.episodes.write(&Line::Episode(episode))?;
        finish_all(raiders?)?;
        stop_all(hoarders)
    }

    /// Returns the processes that are rewriting the hoard, if there is one.
    fn inflict_and_lift(&self, blow: &Blow, episode: &mut Episode) -> anyhow::Result<Vec<Process>> {
        faults::inflict(&self.cluster, blow)?;
        if blow.fault == Fault::Cancel {
            blow.victims.iter().try_for_each(|&node| self.cancel_and_rerun(node))?;
        }
        let until = Instant::now() + blow.length;
        let raiders = if blow.hoard { self.start_raid(blow.victims[0])? } else { Vec::new() };
        faults::sustain(&self.cluster, blow, until, self.seed ^ blow.length.as_secs())?;
        episode.lifted = Clock::Shared.now();
        faults::lift(&self.cluster, blow).map(|()| raiders)
    }

    fn start_raid(&self, hoarder: u32) -> anyhow::Result<Vec<Process>> {
        let parts = format!("--parts={}", self.cluster.nodes - 1);
        let raid = |(part, node)| {
            self.record("raid", node, |baton| baton.arg(format!("--part={part}")).arg(&parts))
        };
        (0..self.cluster.nodes).filter(|&node| node != hoarder).enumerate().map(raid).collect()
    }

    /// Nobody helps: a node must save a file again by itself, and after an outage so must all the others.
    fn await_rejoin(&self, blow: &Blow, deadline: Instant) -> anyhow::Result<()> {
        for node in self.struck_by(blow) {
            while let Err(error) = self.record("probe", node, |baton| baton)?.finish(REJOIN) {
                ensure!(
                    Instant::now() < deadline,
                    "node {node} was not serving {REJOIN:?} after the fault was lifted: {error}"
                );
                thread::sleep(REJOIN_POLL);
            }
        }
        Ok(())
    }

    fn struck_by(&self, blow: &Blow) -> impl Iterator<Item = u32> {
        let struck = |node: &u32| blow.victims.contains(node) || blow.victims.len() > TOLERATED;
        (0..self.cluster.nodes).filter(struck)
    }

    /// A node that finds a mapping of its dead mount kills that program, and a farm would run it again.
    /// Only the node's own word excuses the death, and only after a fault that ends its mount.
    fn was_killed_for_a_mapping(&self, blow: &Blow, node: u32) -> anyhow::Result<bool> {
        let process = &mut self.recorders()[node as usize].process;
        Ok(blow.fault.ends_mounts()
            && blow.victims.contains(&node)
            && process.was_killed()?
            && self.cluster.has_logged(node, &format!("{MAPPER_KILLED} pid={}\n", process.id()))?)
    }

    fn await_letting_go(&self, blow: &Blow, deadline: Instant) -> anyhow::Result<()> {
        let ask = |node: u32| {
            let question = letting_go::question(&self.recorders()[node as usize].marker);
            fs::write(&question, "").map(|()| (node, question))
        };
        let questions: Result<Vec<_>, _> = self.struck_by(blow).map(ask).collect();
        for (node, question) in questions? {
            while question.exists() {
                if self.was_killed_for_a_mapping(blow, node)? {
                    self.cancel_and_rerun(node)?;
                }
                ensure!(
                    Instant::now() < deadline,
                    "node {node}'s programs had dead descriptors {REJOIN:?} after the fault was lifted"
                );
                thread::sleep(REJOIN_POLL / 10);
            }
        }
        Ok(())
    }
}

/// During an outage every node's calls may fail, so only wrong answers count.
fn judge_render(mut render: Process, outage: bool) -> anyhow::Result<()> {
    render.wait(PATIENCE)?;
    let report: serde_json::Value =
        serde_json::from_str(&render.output()).context("the render job gave no report")?;
    println!(
        "  render: {} tasks on healthy nodes, p99 {} ms, longest {} ms",
        report["tasks"], report["p99_ms"], report["max_ms"]
    );
    ensure!(report["wrong"] == 0, "wrong answers: {}", report["wrong_by_kind"]);
    ensure!(outage || report["errors"] == 0, "failed calls: {}", report["errors_by_kind"]);
    Ok(())
}
