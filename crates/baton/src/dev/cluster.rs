//! A local cluster's directory: who its nodes are, and where their files go.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    num::NonZeroUsize,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use baton_council::Founder;
use baton_os::{Authority, Credentials, DataDir, Identity, Rights};
use baton_wire::{NodeId, map::VOTERS};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};

use crate::{
    config::{self, Config, Endpoint},
    durable::replace_file,
    typed::{Local, Rack},
};

/// Each cluster has a random block of loopback addresses and a random port, so that several can
/// share a machine, and a firewall can tell one node's packets from another's.
pub const BLOCK_BITS: u32 = 12;
/// Below the ports that the kernel gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 10_000..30_000;
/// Setting a node up is mostly waiting for syncs.
const SET_UP_THREADS: usize = 16;
const STATE: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct Cluster {
    #[serde(skip)]
    pub dir: PathBuf,
    pub block: Ipv4Addr,
    pub port: u16,
    pub racks: Option<NonZeroUsize>,
    pub members: Vec<Member>,
    /// Groups of nodes that are cut off from all others.
    pub isolated: Vec<Vec<usize>>,
    /// Packets from the first node of each pair do not reach the second.
    pub cuts: Vec<(usize, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub stores: bool,
    pub mounts: bool,
    #[serde(default)]
    pub shows_snapshots: bool,
}

impl Member {
    pub fn mounted(stores: bool) -> Self {
        Self { stores, mounts: true, shows_snapshots: false }
    }
}

impl Cluster {
    pub const NODES_MAX: usize = (1 << BLOCK_BITS) - 2;

    pub fn exists(dir: &Path) -> bool {
        dir.join(STATE).exists()
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(STATE);
        let text = fs::read(&path).with_context(|| {
            format!("no cluster in {0}; `baton dev up {0}` makes one", dir.display())
        })?;
        let cluster: Self = serde_json::from_slice(&text)
            .with_context(|| format!("{} is damaged", path.display()))?;
        Ok(Self { dir: dir.canonicalize()?, ..cluster })
    }

    /// Keeps other verbs from changing the cluster's state until the result is dropped.
    pub fn lock(dir: &Path) -> Result<File> {
        let lock = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        lock.lock()?;
        Ok(lock)
    }

    /// Founds a cluster. This is the only time that any of its disks is founded: a node that
    /// starts with an empty disk later has to catch up from the others.
    pub fn found(dir: &Path, members: Vec<Member>, racks: Option<NonZeroUsize>) -> Result<Self> {
        let (block, port) = free_block()?;
        let dir = dir.canonicalize()?;
        let mut cluster =
            Self { dir, block, port, racks, members: vec![], isolated: vec![], cuts: vec![] };
        ensure!(
            fs::read_dir(cluster.dir.join("data")).map_or(0, Iterator::count) == 0,
            "{} has files in data/ but no {STATE}; remove them or choose another directory",
            cluster.dir.display()
        );
        for name in ["conf", "data", "log", "mnt", "pid"] {
            create_public_dir(&cluster.dir.join(name))?;
        }
        let authority = Authority::generate()?;
        authority.save(&cluster.authority_dir())?;
        let name = crate::node::cluster_name(authority.certificate());
        cluster.set_members(members)?;
        let stores: Vec<_> = cluster.nodes().filter(|node| cluster.members[*node].stores).collect();
        let founders: Vec<_> = stores.iter().map(|node| cluster.founder(*node)).collect();
        in_parallel(&stores, |node| {
            let disk = DataDir::lock(&cluster.data_dir(node))?;
            Ok(baton_council::found(&disk, name, &founders)?)
        })?;
        cluster.save()?;
        Ok(cluster)
    }

    /// Writes the files of members that are new or have changed, and returns their numbers.
    pub fn set_members(&mut self, members: Vec<Member>) -> Result<Vec<usize>> {
        let most = Self::NODES_MAX;
        ensure!(members.len() <= most, "a local cluster can have at most {most} nodes");
        let old = std::mem::replace(&mut self.members, members);
        let changed: Vec<_> =
            self.nodes().filter(|node| old.get(*node) != Some(&self.members[*node])).collect();
        let authority = Authority::load(&self.authority_dir())?;
        in_parallel(&changed, |node| self.set_up(node, &authority))?;
        self.set_up_commands(&authority)?;
        Ok(changed)
    }

    /// Commands have a certificate of their own, so that they outlast the removal of any node.
    fn set_up_commands(&self, authority: &Authority) -> Result<()> {
        let path = self.dir.join(config::IN_DEV_CLUSTER);
        let identity = Identity { node: config::DEV_COMMANDS, rights: Rights::Storage };
        if !path.exists() {
            authority.issue(identity)?.save(path.parent().unwrap_or(&self.dir))?;
        }
        let config =
            Config::new(self.address(0).into(), self.address(0), PathBuf::new(), self.seeds());
        Ok(replace_file(&path, config.to_text().as_bytes())?)
    }

    /// The first storage nodes and the latest, since either may have been retired.
    pub fn seeds(&self) -> BTreeMap<u32, Endpoint> {
        let stores = self.nodes().filter(|node| self.members[*node].stores);
        let seeds = stores.clone().take(VOTERS).chain(stores.rev().take(VOTERS));
        seeds.map(|seed| (id(seed).0, self.address(seed).into())).collect()
    }

    fn set_up(&self, node: usize, authority: &Authority) -> Result<()> {
        let Member { stores, mounts, shows_snapshots } = self.members[node];
        let rights = if stores { Rights::Storage } else { Rights::Workstation };
        // A member that only starts or stops mounting keeps its key.
        let (identity, dir) = (Identity { node: id(node), rights }, self.conf_dir(node));
        let is_issued = Credentials::load(&dir).is_ok_and(|it| {
            authority.is_that_of(&it) && it.identity().is_ok_and(|it| it == identity)
        });
        if !is_issued {
            authority.issue(identity)?.save(&dir)?;
        }
        if mounts {
            self.make_mountpoint(node)?;
        }
        if shows_snapshots {
            create_public_dir(&self.dir.join("snapshots"))?;
        }
        let (address, data_dir) = (self.address(node), format!("../../data/{node}").into());
        let config = Config {
            mount: mounts.then(|| format!("../../mnt/{node}").into()),
            snapshots: shows_snapshots.then(|| format!("../../snapshots/{node}").into()),
            rack: Some(Rack(self.rack(node))),
            http: Some(Local(self.web_address(node))),
            ..Config::new(address.into(), address, data_dir, self.seeds())
        };
        Ok(fs::write(self.config_file(node), config.to_text())?)
    }

    /// Without root, a node can replace a dead mount only if its mount point has a parent of its own.
    fn make_mountpoint(&self, node: usize) -> Result<()> {
        let name = self.dir.join(format!("mnt/{node}"));
        let is_new =
            fs::symlink_metadata(&name).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        if rustix::process::geteuid().is_root() || !is_new {
            return create_public_dir(&self.mountpoint(node));
        }
        let target = format!(".{node}.{}/tree", baton_fuse::SLEEVE_EXTENSION);
        create_public_dir(&name.with_file_name(&target))?;
        Ok(std::os::unix::fs::symlink(target, name)?)
    }

    pub fn save(&self) -> Result<()> {
        Ok(replace_file(&self.dir.join(STATE), &serde_json::to_vec_pretty(self)?)?)
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.members.len()
    }

    /// Checks the numbers that a user gave, and drops repeats.
    pub fn select(&self, nodes: &[usize]) -> Result<Vec<usize>> {
        for node in nodes {
            let last = self.members.len().saturating_sub(1);
            ensure!(*node <= last, "there is no node {node}; this cluster's are 0 to {last}");
        }
        Ok(self.nodes().filter(|node| nodes.contains(node)).collect())
    }

    pub fn is_isolated(&self, node: usize) -> bool {
        self.isolated.iter().any(|group| group.contains(&node))
    }

    pub fn has_all_links(&self) -> bool {
        self.isolated.is_empty() && self.cuts.is_empty()
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        (Ipv4Addr::from_bits(self.block.to_bits() + 1 + id(node).0), self.port).into()
    }

    pub fn web_address(&self, node: usize) -> SocketAddr {
        (self.address(node).ip(), self.port + 1).into()
    }

    fn rack(&self, node: usize) -> String {
        format!("rack-{}", self.racks.map_or(node, |racks| node % racks))
    }

    fn founder(&self, node: usize) -> Founder {
        Founder { node: id(node), endpoint: self.address(node).to_string(), rack: self.rack(node) }
    }

    pub fn authority_dir(&self) -> PathBuf {
        self.dir.join("conf/authority")
    }

    pub fn conf_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("conf/{node}"))
    }

    pub fn config_file(&self, node: usize) -> PathBuf {
        self.conf_dir(node).join(config::FILE_NAME)
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("data/{node}"))
    }

    pub fn snapshots(&self, node: usize) -> PathBuf {
        self.dir.join(format!("snapshots/{node}"))
    }

    pub fn mountpoint(&self, node: usize) -> PathBuf {
        let name = self.dir.join(format!("mnt/{node}"));
        fs::read_link(&name).map_or(name, |target| self.dir.join("mnt").join(target))
    }

    pub fn log_file(&self, node: usize) -> PathBuf {
        self.dir.join(format!("log/{node}.log"))
    }

    pub fn supervisor_pid_file(&self, node: usize) -> PathBuf {
        self.dir.join(format!("pid/supervisor-{node}.pid"))
    }

    pub fn sentry_pid_file(&self, node: usize) -> PathBuf {
        self.supervisor_pid_file(node).with_extension(baton_fuse::SENTRY_COMMAND)
    }

    pub fn pid_file(&self, node: usize) -> PathBuf {
        self.dir.join(format!("pid/node-{node}.pid"))
    }
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

/// Other users must be able to reach the mounts, whatever the umask.
pub fn create_public_dir(path: &Path) -> Result<()> {
    if let Some(parent) = path.parent().filter(|parent| !parent.is_dir() && *parent != "") {
        create_public_dir(parent)?;
    }
    match fs::create_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result
            .and_then(|()| fs::set_permissions(path, fs::Permissions::from_mode(0o755)))
            .with_context(|| format!("cannot make {}", path.display())),
    }
}

fn free_block() -> Result<(Ipv4Addr, u16)> {
    const TRIES: usize = 20;
    for _ in 0..TRIES {
        let mut random = [0; 4];
        getrandom(&mut random, GetRandomFlags::empty())?;
        let block = Ipv4Addr::new(127, 1 + random[0] % 254, random[1] << (BLOCK_BITS - 8), 0);
        let port = PORTS.start + u16::from_le_bytes([random[2], random[3]]) % PORTS.len() as u16;
        if TcpListener::bind((Ipv4Addr::from_bits(block.to_bits() + 1), port)).is_ok() {
            return Ok((block, port));
        }
    }
    anyhow::bail!("found no loopback address to listen on; is the interface `lo` up?")
}

fn in_parallel(nodes: &[usize], work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let one = |node: &usize| work(*node).with_context(|| format!("cannot set up node {node}"));
    std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(SET_UP_THREADS).max(1));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(one))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the command"))
    })
}
