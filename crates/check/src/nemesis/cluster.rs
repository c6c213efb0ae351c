//! A local cluster, driven through `baton dev`.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;

use super::process::Process;

const PATIENCE: Duration = Duration::from_secs(120);

pub struct Cluster {
    baton: PathBuf,
    /// Holds the cluster, the histories, and the output of every command.
    base: PathBuf,
    commands: AtomicU32,
    pub nodes: u32,
}

impl Cluster {
    pub fn up(base: &Path, nodes: u32) -> anyhow::Result<Self> {
        fs::create_dir_all(base.join("output"))
            .with_context(|| format!("creating {}", base.display()))?;
        let cluster = Self {
            baton: std::env::current_exe()?,
            base: base.canonicalize()?,
            commands: AtomicU32::new(0),
            nodes,
        };
        cluster.dev("up", ["--nodes".into(), nodes.to_string()])?;
        Ok(cluster)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.base.join(name)
    }

    pub fn mount(&self, node: u32) -> PathBuf {
        self.path(&format!("cluster/mnt/{node}"))
    }

    /// Starts `baton`, with the arguments that `arguments` adds.
    pub fn start(
        &self,
        label: &str,
        arguments: impl FnOnce(&mut Command) -> &mut Command,
    ) -> anyhow::Result<Process> {
        let number = self.commands.fetch_add(1, Relaxed);
        Process::start(
            arguments(&mut Command::new(&self.baton)),
            self.path(&format!("output/{number:03}-{label}.out")),
        )
    }

    fn dev(
        &self,
        verb: &str,
        rest: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> anyhow::Result<String> {
        self.start(verb, |baton| baton.args(["dev", verb]).arg(self.path("cluster")).args(rest))?
            .finish(PATIENCE)
    }

    /// Runs `baton dev VERB` on these nodes.
    pub fn act(&self, verb: &str, nodes: &[u32]) -> anyhow::Result<()> {
        self.dev(verb, nodes.iter().map(u32::to_string)).map(drop)
    }

    pub fn council_leader(&self) -> anyhow::Result<u64> {
        let status: serde_json::Value = serde_json::from_str(&self.dev("status", ["--json"])?)?;
        status["council_leader"].as_u64().context("the council has no leader")
    }

    /// Gives repairs time to finish, since a fault may just have cost some copies.
    pub fn fsck(&self) -> anyhow::Result<()> {
        let wait = format!("--wait={}", PATIENCE.as_secs());
        let fsck = self
            .start("fsck", |baton| baton.args(["fsck", &wait, "-c"]).arg(self.path("cluster")))?;
        fsck.finish(2 * PATIENCE).map(drop)
    }

    fn disk_and_copy(&self, node: u32) -> (PathBuf, PathBuf) {
        (self.path(&format!("cluster/data/{node}")), self.path(&format!("old-disk-{node}")))
    }

    /// Takes a copy of a stopped node's disk.
    pub fn copy_disk(&self, node: u32) -> anyhow::Result<()> {
        let (disk, copy) = self.disk_and_copy(node);
        let output = self.path(&format!("output/copy-disk-{node}.out"));
        Process::start(Command::new("cp").arg("-aT").arg(disk).arg(copy), output)?
            .finish(PATIENCE)
            .map(drop)
    }

    /// Puts that copy in the place of a stopped node's disk.
    pub fn restore_disk(&self, node: u32) -> anyhow::Result<()> {
        let (disk, copy) = self.disk_and_copy(node);
        fs::remove_dir_all(&disk)
            .and_then(|()| fs::rename(copy, &disk))
            .with_context(|| format!("replacing {}", disk.display()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.act("down", &[]) {
            eprintln!("{error:#}");
        }
    }
}
