//! `isolate`, `cut` and `heal`: one nftables table for each cluster that has nodes cut off.

use std::{
    io::Write,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use super::{Cluster, cluster::BLOCK_BITS};

pub fn isolate(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    change(cluster, |Cluster { isolated, .. }| {
        take_out(isolated, nodes);
        isolated.push(nodes.into());
    })
}

pub fn cut(cluster: &Cluster, from: &[usize], to: &[usize], one_way: bool) -> Result<()> {
    let (from, to) = (cluster.select(from)?, cluster.select(to)?);
    ensure!(!from.iter().any(|node| to.contains(node)), "a node cannot be cut from itself");
    change(cluster, |Cluster { cuts, .. }| {
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            cuts.push((from, to));
            cuts.extend((!one_way).then_some((to, from)));
        }
    })
}

/// With no nodes named, it heals all.
pub fn heal(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    let nodes = if nodes.is_empty() { cluster.nodes().collect() } else { nodes.to_vec() };
    change(cluster, |Cluster { isolated, cuts, .. }| {
        take_out(isolated, &nodes);
        cuts.retain(|(from, to)| !nodes.contains(from) && !nodes.contains(to));
    })
}

fn take_out(groups: &mut Vec<Vec<usize>>, nodes: &[usize]) {
    groups.iter_mut().for_each(|group| group.retain(|node| !nodes.contains(node)));
    groups.retain(|group| !group.is_empty());
}

fn change(cluster: &Cluster, edit: impl FnOnce(&mut Cluster)) -> Result<()> {
    let _lock = Cluster::lock(&cluster.dir)?;
    let mut cluster = Cluster::open(&cluster.dir)?;
    let was_whole = cluster.has_all_links();
    edit(&mut cluster);
    // A cluster that is never cut needs neither root nor nftables.
    if was_whole && cluster.has_all_links() {
        return Ok(());
    }
    load(&script(&cluster)).context("cannot change the firewall, which needs root and nftables")?;
    cluster.save()
}

/// Replaces the cluster's table in one transaction. Packets are dropped as they arrive, so their
/// senders learn nothing, as with a pulled cable.
fn script(cluster: &Cluster) -> String {
    let Cluster { block, port, .. } = cluster;
    let table = format!("ip baton_{}_{port}", block.to_string().replace('.', "_"));
    let mut script = format!("add table {table}\ndelete table {table}\n");
    if !cluster.has_all_links() {
        script += &format!("add table {table}\n");
        script += &format!("add chain {table} cut {{ type filter hook input priority 0; }}\n");
    }
    let block = format!("{block}/{}", 32 - BLOCK_BITS);
    for group in &cluster.isolated {
        let group: Vec<_> =
            group.iter().map(|node| cluster.address(*node).ip().to_string()).collect();
        let group = format!("{{ {} }}", group.join(", "));
        for (inside, outside) in [("saddr", "daddr"), ("daddr", "saddr")] {
            for end in ["sport", "dport"] {
                script += &format!(
                    "add rule {table} cut tcp {end} {port} ip {inside} {group} \
                     ip {outside} {block} ip {outside} != {group} drop\n"
                );
            }
        }
    }
    for (from, to) in &cluster.cuts {
        let (from, to) = (cluster.address(*from).ip(), cluster.address(*to).ip());
        for end in ["sport", "dport"] {
            script += &format!(
                "add rule {table} cut tcp {end} {port} ip saddr {from} ip daddr {to} drop\n"
            );
        }
    }
    script
}

fn load(script: &str) -> Result<()> {
    let mut nft = Command::new("nft");
    let mut nft = nft.args(["-f", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    nft.stdin.take().context("nft has no input")?.write_all(script.as_bytes())?;
    let output = nft.wait_with_output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
