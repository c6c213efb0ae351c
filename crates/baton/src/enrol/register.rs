//! The cluster's authority, and its record of the node numbers that it has given out.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use baton_os::{Authority, Credentials, Identity};
use baton_wire::{NodeId, map::ClusterMap};

use crate::durable::replace_file;

const DIR: &str = "authority";
const NEXT_NODE: &str = "next-node";

pub struct Register {
    dir: PathBuf,
    authority: Authority,
    next: u32,
    _lock: File,
}

impl Register {
    /// Replaces what an `init` that never finished may have left.
    pub fn create(config_dir: &Path) -> Result<Self> {
        let (dir, authority) = (config_dir.join(DIR), Authority::generate()?);
        fs::create_dir_all(config_dir)?;
        let _lock = lock(config_dir)?;
        authority.save(&dir)?;
        Ok(Self { dir, authority, next: 0, _lock })
    }

    pub fn open(config_dir: &Path, map: &ClusterMap) -> Result<Self> {
        let dir = config_dir.join(DIR);
        let authority = Authority::load(&dir).context(
            "this machine lacks the cluster's authority; run this where `baton init` ran, or \
             restore that machine's authority directory here",
        )?;
        let _lock = lock(config_dir)?;
        let path = dir.join(NEXT_NODE);
        let recorded = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        let recorded: u32 = recorded.with_context(|| format!("cannot read {}", path.display()))?;
        // A register restored from a backup is behind the map.
        let next = map.nodes.keys().map(|node| node.0 + 1).fold(recorded, u32::max);
        Ok(Self { dir, authority, next, _lock })
    }

    /// The number is on disk before anyone has it, so it is never given twice.
    pub fn draw_number(&mut self) -> Result<NodeId> {
        replace_file(&self.dir.join(NEXT_NODE), format!("{}\n", self.next + 1).as_bytes())?;
        self.next += 1;
        Ok(NodeId(self.next - 1))
    }

    pub fn issue(&self, identity: Identity) -> Result<Credentials> {
        Ok(self.authority.issue(identity)?)
    }
}

fn lock(dir: &Path) -> Result<File> {
    let lock = File::open(dir)?;
    ensure!(lock.try_lock().is_ok(), "another `baton init` or `baton invite` is running here");
    Ok(lock)
}
