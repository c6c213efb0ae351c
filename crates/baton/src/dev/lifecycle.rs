//! `up`, `add`, `reload` and `down`.

use std::{
    num::NonZeroUsize,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_wire::{admin::Invite, map::VOTERS};
use rustix::process::Signal;

use super::{
    Cluster,
    cluster::{Member, create_public_dir, id},
    delay, faults, firewall, mounts,
    process::Process,
    ready,
};
use crate::{admin::Target, node::powers};

/// How long nodes get to stop by themselves.
const GRACE: Duration = Duration::from_secs(5);

pub fn up(
    dir: &Path,
    nodes: Option<usize>,
    mounts: Option<usize>,
    racks: Option<NonZeroUsize>,
    round_trip: Option<Duration>,
    snapshots: bool,
) -> Result<()> {
    ensure!(nodes.is_none_or(|nodes| nodes >= VOTERS), crate::TOO_FEW_NODES);
    baton_os::raise_file_limit();
    create_public_dir(dir)?;
    let lock = Cluster::lock(dir)?;
    let is_new = !Cluster::exists(dir);
    let cluster = if !is_new {
        let mut cluster = Cluster::open(dir)?;
        cluster.racks = racks.or(cluster.racks);
        let changed = cluster
            .set_members(with_snapshots(plan(&cluster.members, nodes, mounts)?, snapshots))?;
        cluster.save()?;
        stop(&cluster, &changed)?;
        cluster
    } else {
        Cluster::found(
            dir,
            with_snapshots(plan(&[], nodes.or(Some(VOTERS)), mounts)?, snapshots),
            racks,
        )?
    };
    round_trip.map(|round_trip| delay::set(&cluster, round_trip)).transpose()?;
    let (running, stopped): (Vec<_>, Vec<_>) =
        cluster.nodes().partition(|node| Process::find(&cluster, *node).is_some());
    faults::resume(&cluster, &running)?;
    let started: Result<Vec<_>> =
        stopped.iter().map(|node| Process::start(&cluster, *node)).collect();
    drop(lock);

    let ready = started.and_then(|started| {
        firewall::heal(&cluster, &[])?;
        ready::await_cluster(&cluster, &started, is_new)
    });
    if ready.is_err() {
        stop(&cluster, &stopped)?;
        if running.is_empty() {
            delay::change(dir, Duration::ZERO)?;
        }
    }
    ready.inspect(|()| report(&cluster))
}

/// Once any mount shows them, all do.
fn with_snapshots(mut members: Vec<Member>, are_wanted: bool) -> Vec<Member> {
    let are_shown = are_wanted || members.iter().any(|member| member.shows_snapshots);
    members.iter_mut().for_each(|member| member.shows_snapshots = are_shown && member.mounts);
    members
}

/// The members that `--nodes` and `--mounts` ask for, given those that exist.
fn plan(existing: &[Member], nodes: Option<usize>, mounts: Option<usize>) -> Result<Vec<Member>> {
    let mut members = existing.to_vec();
    let stores = members.iter().filter(|member| member.stores).count();
    let new_stores = nodes.unwrap_or(stores).checked_sub(stores).with_context(|| {
        format!(
            "this cluster has data on {stores} nodes; leave --nodes out, or use a new directory"
        )
    })?;
    ensure!(
        new_stores.max(mounts.unwrap_or(0)) <= Cluster::NODES_MAX,
        "a local cluster can have at most {} nodes",
        Cluster::NODES_MAX
    );
    members.extend(std::iter::repeat_n(Member::mounted(true), new_stores));
    if let Some(mounts) = mounts {
        members.resize(members.len().max(mounts), Member::mounted(false));
        for (node, member) in members.iter_mut().enumerate() {
            member.mounts = node < mounts || !member.stores;
        }
    }
    Ok(members)
}

fn report(cluster: &Cluster) {
    let stores = cluster.members.iter().filter(|member| member.stores).count();
    let mounts = cluster.members.iter().filter(|member| member.mounts).count();
    let place = cluster.dir.join("mnt");
    eprintln!("{stores} storage nodes are ready, with {mounts} mounts in {}", place.display());
    eprintln!("Watch them at http://{}/", cluster.web_address(0));
    if let Some(lack) = powers::lack().filter(|_| mounts > 0) {
        eprintln!("Each node {lack}. {}.", powers::GIVEN_UP);
    }
}

pub fn add(dir: &Path, count: usize, stores: bool) -> Result<()> {
    let lock = Cluster::lock(dir)?;
    let mut cluster = Cluster::open(dir)?;
    let mut members = cluster.members.clone();
    let count = count.min(Cluster::NODES_MAX);
    members.extend(std::iter::repeat_n(Member::mounted(stores), count));
    let members = with_snapshots(members, false);
    let added = cluster.set_members(members)?;
    cluster.save()?;
    drop(lock);
    if let Err(error) = invite(&cluster, &added) {
        eprintln!("Starting them uninvited, which a recovered cluster refuses: {error:#}");
    }
    faults::restart(&cluster, &added)?;
    added.iter().for_each(|node| println!("{node}"));
    Ok(())
}

fn invite(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    Target::at(&cluster.dir).run(async |admin| {
        for &node in nodes {
            admin
                .ask(&Invite { node: id(node), endpoint: cluster.address(node).to_string() })
                .await?;
        }
        Ok(())
    })
}

pub fn reload(cluster: &Cluster, nodes: &[usize], binary: Option<&Path>) -> Result<()> {
    for node in nodes {
        crate::node::control::reload(&cluster.config_file(*node), binary)
            .with_context(|| format!("cannot reload node {node}"))?;
    }
    Ok(())
}

pub fn down(cluster: &Cluster) -> Result<()> {
    baton_os::raise_file_limit();
    stop(cluster, &cluster.nodes().collect::<Vec<_>>())?;
    delay::change(&cluster.dir, Duration::ZERO)?;
    firewall::heal(cluster, &[])
}

fn stop(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    let processes = Process::find_all(cluster, nodes.iter().copied());
    for process in &processes {
        process.signal(Signal::QUIT)?;
        process.signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + GRACE;
    for process in &processes {
        process.ends_within(deadline.saturating_duration_since(Instant::now()));
    }
    faults::kill(cluster, nodes)?;
    unmount_all(cluster, nodes)
}

/// Removes what killed nodes have left, even one mount on top of another, and the seals, which would
/// keep the directory from being deleted.
fn unmount_all(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    const LAYERS_MAX: usize = 1_000;
    nodes.iter().try_for_each(|node| baton_fuse::unmount_snapshots(&cluster.snapshots(*node)))?;
    for _ in 0..LAYERS_MAX {
        let paths = nodes.iter().map(|node| cluster.mountpoint(*node));
        paths.clone().try_for_each(|path| baton_fuse::unseal(&path))?;
        let table = mounts::table()?;
        let mounted: Vec<_> = paths.filter(|path| table.contains(path)).collect();
        if mounted.is_empty() {
            return Ok(());
        }
        for path in mounted {
            baton_fuse::unmount(&path)
                .with_context(|| format!("cannot unmount {}", path.display()))?;
        }
    }
    anyhow::bail!("something stays mounted in {}", cluster.dir.join("mnt").display())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter each: stores and mounts (B), only stores (S), only mounts (W).
    fn letters(members: &[Member]) -> String {
        let letter = |member: &Member| match member {
            Member { stores: true, mounts: true, .. } => 'B',
            Member { stores: true, .. } => 'S',
            _ => 'W',
        };
        members.iter().map(letter).collect()
    }

    #[test]
    fn the_first_nodes_mount_and_the_surplus_are_workstations() {
        assert_eq!(letters(&plan(&[], Some(5), None).unwrap()), "BBBBB");
        assert_eq!(letters(&plan(&[], Some(6), Some(2)).unwrap()), "BBSSSS");
        assert_eq!(letters(&plan(&[], Some(5), Some(7)).unwrap()), "BBBBBWW");
    }

    #[test]
    fn an_existing_cluster_stays_as_it_was_or_grows() {
        let existing = plan(&[], Some(6), Some(7)).unwrap();
        assert_eq!(letters(&plan(&existing, None, None).unwrap()), "BBBBBBW");
        assert_eq!(letters(&plan(&existing, Some(8), None).unwrap()), "BBBBBBWBB");
        assert!(plan(&existing, Some(5), None).is_err());
    }
}
