//! The verbs that do something to a node's process or disk.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_os::DataDir;
use rustix::process::{Signal, geteuid};

use super::{Cluster, mounts, process::Process, ready};

/// How long a killed daemon gets to go before it is taken to be stuck on its own mount.
const PROMPT_DEATH: Duration = Duration::from_millis(300);
/// How long a sentry gets to drop the pages and end the mount.
const SENTRY_PATIENCE: Duration = Duration::from_secs(5);
/// A signal only waits for the kernel, which at worst is finishing a sync.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(60);

pub fn kill(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    let daemons = Process::find_all(cluster, nodes.iter().copied());
    // In this order, since neither is found once a dying daemon has gone, and a sentry must then be waited for.
    let sentries: Vec<_> = daemons.iter().filter_map(|it| it.sentry(cluster)).collect();
    let supervisors: Vec<_> = daemons.iter().filter_map(|it| it.supervisor(cluster)).collect();
    let mut processes: Vec<_> = supervisors.into_iter().chain(daemons).collect();
    processes.iter().try_for_each(|process| process.signal(Signal::KILL))?;
    let deadline = Instant::now() + SENTRY_PATIENCE;
    for sentry in sentries {
        sentry.ends_within(deadline.saturating_duration_since(Instant::now()));
        sentry.signal(Signal::KILL)?;
        processes.push(sentry);
    }
    let deadline = Instant::now() + PROMPT_DEATH;
    for process in &processes {
        let node = process.node;
        // A thread that is invalidating can be waiting, unkillably, for a request that the daemon
        // will now never answer.
        if !process.ends_within(deadline.saturating_duration_since(Instant::now())) {
            if mounts::table()?.contains(&cluster.mountpoint(node)) {
                baton_fuse::abort(&cluster.mountpoint(node))
                    .with_context(|| format!("cannot abort the mount of node {node}"))?;
            }
            if !geteuid().is_root() && !process.ends_within(Duration::ZERO) {
                baton_fuse::abort_remains(process.pid as u32);
            }
        }
        ensure!(process.ends_within(SIGNAL_PATIENCE), "node {node} is stuck in the kernel");
    }
    // The pids may soon be someone else's.
    let files = nodes.iter().flat_map(|it| {
        [cluster.pid_file(*it), cluster.supervisor_pid_file(*it), cluster.sentry_pid_file(*it)]
    });
    files.for_each(|file| drop(fs::remove_file(file)));
    Ok(())
}

pub fn pause(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    let processes = running(cluster, nodes)?;
    processes.iter().try_for_each(|process| process.signal(Signal::STOP))?;
    let deadline = Instant::now() + SIGNAL_PATIENCE;
    for process in &processes {
        while !process.is_paused() && !process.ends_within(Duration::from_millis(1)) {
            ensure!(Instant::now() < deadline, "node {} will not stop", process.node);
        }
    }
    Ok(())
}

pub fn resume(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    running(cluster, nodes)?.iter().try_for_each(|process| process.signal(Signal::CONT))
}

pub fn restart(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    kill(cluster, nodes)?;
    let started = nodes.iter().map(|node| Process::start(cluster, *node));
    ready::await_rejoin(cluster, &started.collect::<Result<Vec<_>>>()?)
}

pub fn wipe(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    for node in nodes {
        ensure!(Process::find(cluster, *node).is_none(), "node {node} is running; kill it first");
    }
    nodes.iter().try_for_each(|node| {
        empty_disk(cluster, *node).with_context(|| format!("cannot wipe node {node}"))
    })
}

/// The directory itself stays, since it may be a disk's mount point.
fn empty_disk(cluster: &Cluster, node: usize) -> std::io::Result<()> {
    let dir = cluster.data_dir(node);
    let _lock = DataDir::lock(&dir)?;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

fn running(cluster: &Cluster, nodes: &[usize]) -> Result<Vec<Process>> {
    let find = |node: &usize| {
        Process::find(cluster, *node).with_context(|| format!("node {node} is not running"))
    };
    nodes.iter().map(find).collect()
}
