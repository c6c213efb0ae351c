//! Syncs that do not reach the device: those that fail, and those that say that they have not.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rustix::fs::{Advice, fadvise};

use super::cluster::Cluster;

const SYNC_FAILED: &str = "a sync failed";
/// A node that has started vouches for all that it has read in these.
const VOUCHED_FOR: [&str; 5] =
    ["identity", "shard/log", "shard/state", "council/log/log", "council/log/state"];
/// One kind of file loses writes at a time, or damage to the log would hide all the rest.
const TARGETS: [&str; 6] = ["", "shard/state", "shard/state", "shard/log", "council", "store"];
/// The last is a page of the state file's checksums, with the pages that they cover.
const STRETCHES: [usize; 3] = [4096, 16 * 4096, 1025 * 4096];

/// Makes a sync fail, and restarts the node. What it then has must outlast the page cache. If it
/// does, the node is left dead.
pub fn fail_and_restart(cluster: &Cluster, node: u32) -> anyhow::Result<()> {
    let (dir, nodes) = (cluster.data_dir(node), &[node]);
    cluster.on_disks(nodes, |disk| disk.set_refusing(true))?;
    let failed = cluster.expect_in_logs(nodes, SYNC_FAILED);
    cluster.on_disks(nodes, |disk| disk.set_refusing(false)).and(failed)?;
    cluster.act("kill", nodes)?;
    // Each error is reported once. This leaves none to warn the next process.
    for path in files_below(&dir)? {
        let _ = File::open(path)?.sync_all();
    }
    cluster.act("restart", nodes).and_then(|()| cluster.fsck())?;
    cluster.act("kill", nodes)?;
    for path in VOUCHED_FOR.map(|name| dir.join(name)).iter().filter(|path| path.exists()) {
        let (file, cached) = (File::open(path)?, fs::read(path)?);
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        if cached != fs::read(path)? {
            // The audits need every node.
            cluster.act("restart", nodes)?;
            bail!("part of {} was only in memory", path.display());
        }
    }
    Ok(())
}

/// Puts some stretches of a stopped node's files back as they were when its disk was copied.
pub fn lose_writes(cluster: &Cluster, node: u32, rng: &mut fastrand::Rng) -> anyhow::Result<()> {
    let (dir, copy) = cluster.disk_and_copy(node);
    let (target, stretch) = (TARGETS[rng.usize(..TARGETS.len())], STRETCHES[rng.usize(..3)]);
    let mut lost = 0;
    for old_path in files_below(&copy.join(target))? {
        let path = dir.join(old_path.strip_prefix(&copy)?);
        let (Ok(new), old) = (fs::read(&path), fs::read(&old_path)?) else { continue };
        let file = File::options().write(true).open(&path)?;
        for (number, (old, new)) in old.chunks(stretch).zip(new.chunks(stretch)).enumerate() {
            if old != new && (lost == 0 || rng.bool()) {
                file.write_all_at(&old[..old.len().min(new.len())], (number * stretch) as u64)?;
                lost += 1;
            }
        }
    }
    println!("  node {node} lost {lost} stretches of {stretch} bytes in {target:?}");
    Ok(fs::remove_dir_all(copy)?)
}

fn files_below(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(Vec::from_iter(path.is_file().then(|| path.to_owned())));
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path).with_context(|| format!("listing {}", path.display()))? {
        files.extend(files_below(&entry?.path())?);
    }
    files.sort();
    Ok(files)
}
