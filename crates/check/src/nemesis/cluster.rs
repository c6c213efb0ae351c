//! A local cluster, driven through `baton dev`.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::disk::Disk;
use super::process::Process;

pub const PATIENCE: Duration = Duration::from_secs(120);
/// How soon a node must report a bad disk.
const NOTICE_WITHIN: Duration = Duration::from_secs(10);
/// One byte in each this many of a corrupt log is wrong.
const DAMAGE_EVERY: usize = 4096;

pub struct Cluster {
    baton: PathBuf,
    /// Holds the cluster, the histories, and the output of every command.
    base: PathBuf,
    commands: AtomicU32,
    /// One for each node, or none if the nodes keep their data in plain directories.
    disks: Vec<Disk>,
    pub nodes: u32,
}

impl Cluster {
    /// The spare nodes come last, and run no test programs.
    pub fn up(base: &Path, nodes: u32, spares: u32) -> anyhow::Result<Self> {
        fs::create_dir_all(base.join("output"))
            .with_context(|| format!("creating {}", base.display()))?;
        let cluster = Self {
            baton: std::env::current_exe()?,
            base: base.canonicalize()?,
            commands: AtomicU32::new(0),
            disks: Vec::new(),
            nodes,
        };
        cluster.dev("up", ["--nodes".into(), (nodes + spares).to_string()])?;
        Ok(cluster)
    }

    pub fn give_each_node_a_disk(&mut self, has_journal: bool) -> anyhow::Result<()> {
        self.act("down", &[])?;
        for node in 0..self.nodes {
            let image = self.path(&format!("disk-{node}.img"));
            self.disks.push(Disk::adopt(self.data_dir(node), image, has_journal)?);
        }
        self.act("up", &[])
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

    /// Starts an operator's command.
    pub fn command(&self, words: &[&str]) -> anyhow::Result<Process> {
        self.start(words[0], |baton| baton.args(words).arg("-c").arg(self.path("cluster")))
    }

    /// Runs an operator's command, `baton WORDS NODE`, on each of these nodes.
    pub fn operate(&self, words: &[&str], nodes: &[u32]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| {
            self.command(&[words, &[&node.to_string()]].concat())?.finish(2 * PATIENCE).map(drop)
        })
    }

    /// Signals a node's daemon as its service manager would, and waits for it to end.
    pub fn end(&self, node: u32, signal: Signal) -> anyhow::Result<()> {
        let process = self.signal(node, signal)?;
        let ended = poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&PATIENCE.try_into()?))?;
        ensure!(ended == 1, "node {node} did not end on {signal:?}");
        Ok(())
    }

    /// Signals only the node's daemon, and gives a descriptor for it.
    pub fn signal(&self, node: u32, signal: Signal) -> anyhow::Result<std::os::fd::OwnedFd> {
        let pid = fs::read_to_string(self.path(&format!("cluster/pid/node-{node}.pid")))?;
        let pid = pid.trim().parse().ok().and_then(Pid::from_raw).context("a bad pid file")?;
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        pidfd_send_signal(&process, signal)?;
        Ok(process)
    }

    pub fn grow(&self) -> anyhow::Result<()> {
        self.dev("add", ["--nodes=2"]).map(drop)
    }

    pub fn cut(&self, from: &[u32], to: &[u32], one_way: bool) -> anyhow::Result<()> {
        let from = from.iter().map(|node| format!("--from={node}"));
        let to = to.iter().map(|node| format!("--to={node}"));
        self.dev("cut", from.chain(to).chain(one_way.then(|| "--one-way".into()))).map(drop)
    }

    pub fn council_leader(&self) -> anyhow::Result<u64> {
        let status: serde_json::Value = serde_json::from_str(&self.dev("status", ["--json"])?)?;
        status["council_leader"].as_u64().context("the council has no leader")
    }

    /// Gives repairs time to finish, since a fault may just have cost some copies.
    pub fn fsck(&self) -> anyhow::Result<()> {
        let wait = format!("--wait={}", PATIENCE.as_secs());
        self.command(&["fsck", &wait])?.finish(2 * PATIENCE).map(drop)
    }

    pub fn data_dir(&self, node: u32) -> PathBuf {
        self.path(&format!("cluster/data/{node}"))
    }

    pub fn on_disks(
        &self,
        nodes: &[u32],
        action: impl Fn(&Disk) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|&node| action(&self.disks[node as usize]))
    }

    pub fn wipe(&self, node: u32) -> anyhow::Result<()> {
        self.disks.get(node as usize).map_or_else(|| self.act("wipe", &[node]), Disk::replace)
    }

    /// Damages the log of a stopped node's shards.
    pub fn corrupt_log(&self, node: u32) -> anyhow::Result<()> {
        let path = self.data_dir(node).join("shard/log");
        let mut log = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        log.iter_mut().skip(DAMAGE_EVERY / 2).step_by(DAMAGE_EVERY).for_each(|byte| *byte ^= 0x55);
        Ok(fs::write(path, log)?)
    }

    pub fn expect_in_logs(&self, nodes: &[u32], words: &str) -> anyhow::Result<()> {
        let deadline = Instant::now() + NOTICE_WITHIN;
        for &node in nodes {
            while !self.has_logged(node, words)? {
                ensure!(Instant::now() < deadline, "node {node} did not log {words:?}");
                thread::sleep(NOTICE_WITHIN / 100);
            }
        }
        Ok(())
    }

    pub fn has_logged(&self, node: u32, words: &str) -> anyhow::Result<bool> {
        Ok(fs::read_to_string(self.path(&format!("cluster/log/{node}.log")))?.contains(words))
    }

    pub fn disk_and_copy(&self, node: u32) -> (PathBuf, PathBuf) {
        (self.data_dir(node), self.path(&format!("old-disk-{node}")))
    }

    /// Takes a copy of a stopped node's disk.
    pub fn copy_disk(&self, node: u32) -> anyhow::Result<()> {
        let (disk, copy) = self.disk_and_copy(node);
        self.copy_tree(node, &disk, &copy)
    }

    fn copy_tree(&self, node: u32, from: &Path, to: &Path) -> anyhow::Result<()> {
        let output = self.path(&format!("output/copy-disk-{node}.out"));
        Process::start(Command::new("cp").arg("-aT").arg(from).arg(to), output)?
            .finish(PATIENCE)
            .map(drop)
    }

    /// Puts that copy in the place of a stopped node's disk.
    pub fn restore_disk(&self, node: u32) -> anyhow::Result<()> {
        let (disk, copy) = self.disk_and_copy(node);
        if let Some(device) = self.disks.get(node as usize) {
            device.replace()?;
            self.copy_tree(node, &copy, &disk)?;
            // Or a later power cut would damage the copy.
            rustix::fs::syncfs(fs::File::open(&disk)?)?;
            return Ok(fs::remove_dir_all(copy)?);
        }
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
