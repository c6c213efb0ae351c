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
    /// A new authority is saved only when it issues its first certificate. So an `init` that nobody
    /// joined leaves nothing behind, and whatever is on disk may be in use and is never replaced.
    lock: Option<File>,
}

impl Register {
    pub fn create(config_dir: &Path) -> Result<Self> {
        let dir = config_dir.join(DIR);
        ensure!(
            dir.symlink_metadata().is_err(),
            "{} is a cluster's authority, which a new one would replace; give --config a file in \
             another directory, or move that away if its cluster is gone for good",
            dir.display()
        );
        Ok(Self { dir, authority: Authority::generate()?, next: 0, lock: None })
    }

    /// `own` are this machine's credentials, and `map` is the map of their cluster.
    pub fn open(config_dir: &Path, own: &Credentials, map: &ClusterMap) -> Result<Self> {
        let dir = config_dir.join(DIR);
        let authority = load_authority(config_dir, own)?;
        let lock = Some(lock(&dir)?);
        let path = dir.join(NEXT_NODE);
        let recorded = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        let recorded: u32 = recorded.with_context(|| format!("cannot read {}", path.display()))?;
        // A register restored from a backup is behind the map.
        let listed = map.nodes.keys().filter(|node| !node.is_transient());
        let next = listed.map(|node| node.0 + 1).fold(recorded, u32::max);
        Ok(Self { dir, authority, next, lock })
    }

    /// The number is on disk before anyone has a certificate for it, so it is never given twice.
    pub fn draw_number(&mut self) -> Result<NodeId> {
        if self.lock.is_some() {
            self.record(self.next + 1)?;
        }
        self.next += 1;
        Ok(NodeId(self.next - 1))
    }

    pub fn issue(&mut self, identity: Identity) -> Result<Credentials> {
        if self.lock.is_none() {
            self.authority.save(&self.dir)?;
            self.record(self.next)?;
            self.lock = Some(lock(&self.dir)?);
        }
        Ok(self.authority.issue(identity)?)
    }

    fn record(&self, next: u32) -> Result<()> {
        Ok(replace_file(&self.dir.join(NEXT_NODE), format!("{next}\n").as_bytes())?)
    }
}

/// `own` are this machine's credentials.
pub fn load_authority(config_dir: &Path, own: &Credentials) -> Result<Authority> {
    let dir = config_dir.join(DIR);
    let authority = Authority::load(&dir).context(
        "this machine lacks the cluster's authority; run this where `baton init` ran, or \
             restore that machine's authority directory here",
    )?;
    ensure!(
        authority.is_that_of(own),
        "{} is the authority of another cluster, so no node would accept its certificates; \
             restore this cluster's from its backup",
        dir.display()
    );
    Ok(authority)
}

/// The directory has been private since it was made, so no other user can hold its lock.
fn lock(dir: &Path) -> Result<File> {
    let lock = File::open(dir)?;
    ensure!(lock.try_lock().is_ok(), "another `baton init` or `baton invite` is running here");
    Ok(lock)
}
