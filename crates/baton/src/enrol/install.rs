//! Puts a new node's files on this machine, and starts it.

use std::{
    fs,
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::{Path, PathBuf, absolute},
    process::{Command, ExitCode},
};

use anyhow::{Context, Result, ensure};
use baton_council::Founder;
use baton_os::{Credentials, DataDir, Rights};

use super::protocol::{Admission, Apply};
use crate::{
    config::{self, Config, Endpoint},
    durable::replace_file,
    node::powers,
    places,
    typed::{self, Local, Rack},
};

const WEB_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7449);

const CHOOSE_SNAPSHOTS: &str = "choose a place with --snapshots, or give --no-snapshots";

/// Where a new node keeps things.
#[derive(clap::Args)]
pub struct Place {
    /// Where the tree appears on this machine
    #[arg(long, value_name = "DIR", default_value = "/mnt/baton", value_parser = typed::path)]
    mount: PathBuf,
    /// Only store, without mounting
    #[arg(long, conflicts_with = "mount")]
    no_mount: bool,
    /// Where the snapshots appear on this machine, for users to copy old files from [default: the mount point, with -snapshots at its end]
    #[arg(long, value_name = "DIR", conflicts_with = "no_mount", value_parser = typed::path)]
    snapshots: Option<PathBuf>,
    /// Show no snapshots on this machine, so that its users cannot restore files either
    #[arg(long, conflicts_with = "snapshots")]
    no_snapshots: bool,
    /// Be an NFS gateway: mount only this directory of the tree, for the kernel's NFS server
    #[arg(long, value_name = "PATH", conflicts_with_all = ["no_mount", "snapshots"], value_parser = config::exported_directory)]
    export: Option<PathBuf>,
    /// An empty directory on a local disk, for this node's share of the data
    #[arg(long, value_name = "DIR", default_value = config::DEFAULT_DATA_DIR, value_parser = typed::path)]
    data_dir: PathBuf,
    /// Machines with the same label may fail together, so copies are kept apart
    #[arg(long, value_name = "LABEL", value_parser = typed::rack)]
    rack: Option<Rack>,
    /// The configuration file to write; the certificates go beside it
    #[arg(long, short, value_name = "FILE", default_value = config::DEFAULT_PATH, value_parser = typed::path)]
    config: PathBuf,
}

impl Place {
    pub fn config_dir(&self) -> &Path {
        self.config.parent().filter(|dir| *dir != "").unwrap_or(Path::new("."))
    }

    fn mount(&self) -> Option<&Path> {
        (!self.no_mount).then_some(&self.mount)
    }

    fn snapshots(&self) -> Result<Option<PathBuf>> {
        // A gateway cannot show snapshots, and would refuse to start.
        let is_wanted = !self.no_snapshots && self.export.is_none();
        let Some(mount) = self.mount().filter(|_| is_wanted) else { return Ok(None) };
        if let Some(chosen) = &self.snapshots {
            return Ok(Some(absolute(chosen)?));
        }
        let mount = absolute(mount)?;
        let mut name = mount.file_name().context(CHOOSE_SNAPSHOTS)?.to_owned();
        name.push("-snapshots");
        Ok(Some(mount.with_file_name(name)))
    }

    pub fn ensure_no_node(&self) -> Result<()> {
        let config = self.config.display();
        ensure!(!self.config.exists(), "{config} exists, so this machine is already a node");
        Ok(())
    }

    pub fn has_transient_node(&self) -> bool {
        let identity = Credentials::load(self.config_dir()).and_then(|it| it.identity());
        identity.is_ok_and(|it| it.node.is_transient() && it.rights == Rights::Workstation)
    }

    /// A transient node that has stopped cannot start again, and has kept nothing but a cache and seeds.
    pub fn clear_transient_node(&self) -> Result<()> {
        if !self.has_transient_node() || !self.config.exists() {
            return Ok(());
        }
        let clear = || -> Result<()> {
            let data_dir = Config::load(&self.config)?.data_dir;
            let stopped = DataDir::lock(&data_dir).context("stop it first")?;
            baton_rpc::seeds::forget(&stopped);
            match fs::remove_dir_all(data_dir.join(baton_chunks::DISK_CACHE_DIR)) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => fs::remove_file(&self.config)?,
            }
            Ok(Credentials::remove_from(self.config_dir())?)
        };
        clear().with_context(|| {
            format!("cannot replace the transient node of {}", self.config.display())
        })
    }

    /// Checks that nothing would be overwritten, before any other machine comes to depend on this.
    pub fn claim(&self) -> Result<DataDir> {
        let (config, data_dir) = (self.config.display(), self.data_dir.display());
        self.ensure_no_node()?;
        let check_places = || places::check(&self.data_dir, self.config_dir(), self.mount());
        check_places()?;
        if let Some(mount) = self.mount() {
            powers::check()?;
            crate::doctor::vet_mount(self.export.is_some())?;
            let entries = fs::read_dir(mount);
            ensure!(
                !entries.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotADirectory),
                "{} is not a directory; choose another with --mount",
                mount.display()
            );
            ensure!(
                !entries.is_ok_and(|mut it| it.next().is_some()),
                "{} is not empty, and the tree would hide its files; choose another with --mount",
                mount.display()
            );
            if let Some(snapshots) = &self.snapshots()? {
                places::check_snapshots(&self.data_dir, self.config_dir(), mount, snapshots)?;
                // A dead mount of snapshots gives another error, and will be replaced.
                let is_taken = match fs::read_dir(snapshots) {
                    Ok(mut entries) => entries.next().is_some(),
                    Err(error) => error.kind() == ErrorKind::NotADirectory,
                };
                ensure!(
                    !is_taken,
                    "{} is no empty directory; {CHOOSE_SNAPSHOTS}",
                    snapshots.display()
                );
            }
        }
        Credentials::ensure_none_in(self.config_dir())
            .context("the configuration file needs a directory of its own")?;
        let ensure_unused = || -> Result<()> {
            ensure!(
                DataDir::is_unused(&self.data_dir)
                    .with_context(|| format!("cannot use {data_dir}"))?,
                "{data_dir} is not empty, and may hold another cluster's data; choose another with --data-dir"
            );
            Ok(())
        };
        ensure_unused()?;
        let disk =
            DataDir::lock(&self.data_dir).with_context(|| format!("cannot use {data_dir}"))?;
        // Only now can nobody else change them.
        check_places().and_then(|()| ensure_unused())?;
        fs::create_dir_all(self.config_dir()).with_context(|| format!("cannot write {config}"))?;
        Ok(disk)
    }

    pub fn application(&self, endpoint: &Endpoint) -> Apply {
        let rack = self.rack.as_ref().map_or(endpoint.host(), |it| &it.0).into();
        Apply { endpoint: endpoint.clone(), rack }
    }

    /// The configuration file comes last, since it is what makes this machine a node.
    pub fn install(&self, disk: &DataDir, me: &Apply, admission: &Admission) -> Result<()> {
        let Admission { authority, certificate, key, seeds, founders } = admission;
        let [authority, certificate, key] = [authority, certificate, key].map(String::clone);
        Credentials { authority, certificate, key }.save(self.config_dir())?;
        if !founders.is_empty() {
            let founders = founders.iter().map(|(node, Apply { endpoint, rack })| Founder {
                node: *node,
                endpoint: endpoint.to_string(),
                rack: rack.clone(),
            });
            baton_council::found(
                disk,
                crate::node::cluster_name(&admission.authority),
                &founders.collect::<Vec<_>>(),
            )?;
        }
        let mount = self.mount().map(absolute).transpose()?;
        mount.as_deref().map_or(Ok(()), places::make_mount_point)?;
        let (listen, data_dir) = (listen_address(&me.endpoint), absolute(&self.data_dir)?);
        let config = Config {
            mount,
            export: self.export.clone(),
            snapshots: self.snapshots()?,
            rack: self.rack.clone(),
            http: Some(Local(WEB_ADDRESS)),
            ..Config::new(me.endpoint.clone(), listen, data_dir, seeds.clone())
        };
        Ok(replace_file(&self.config, config.to_text().as_bytes())?)
    }

    /// Only after [`Self::install`], which has shown that the files are our own.
    pub fn uninstall(&self) {
        let _ = fs::remove_file(&self.config)
            .and_then(|()| Credentials::remove_from(self.config_dir()));
        let _ = self.mount().map(baton_fuse::unseal);
    }

    fn warn_of_shared_disk(&self) {
        let identity = Credentials::load(self.config_dir()).and_then(|it| it.identity());
        if identity.is_ok_and(|it| it.rights == Rights::Storage)
            && places::shares_file_system(&self.data_dir).unwrap_or(false)
        {
            eprintln!(
                "Warning: {} shares its file system with other files. If other programs fill the \
                 disks of three storage nodes, the tree refuses new data, and can stop until space \
                 is freed. Give the data directory a file system of its own if you can.",
                self.data_dir.display()
            );
        }
    }

    /// Starts the packaged service if there is one, and otherwise says how to start the node.
    pub fn start(&self) -> Result<ExitCode> {
        self.warn_of_shared_disk();
        let systemctl = |verb| {
            let output = Command::new("systemctl").args([verb, "baton.service"]).output();
            output.is_ok_and(|output| output.status.success())
        };
        let config = self.config.display();
        let has_systemd = || sd_notify::booted().unwrap_or(false);
        // A transient node must join afresh at each boot, so its service only has to exist.
        let prepare = if self.has_transient_node() { "cat" } else { "enable" };
        if self.config != Path::new(config::DEFAULT_PATH) || !has_systemd() || !systemctl(prepare) {
            eprintln!("Wrote {config}. Start the node with:\n\n    baton node --config {config}");
            return Ok(ExitCode::SUCCESS);
        }
        eprintln!("Wrote {config}, and starting baton.service.");
        ensure!(
            systemctl("start"),
            "this machine has joined, but its node is not ready; see `journalctl -u baton`"
        );
        self.mount().inspect(|mount| eprintln!("The tree is at {}.", mount.display()));
        Ok(ExitCode::SUCCESS)
    }
}

/// The endpoint itself if it is one of this machine's addresses, and otherwise all of them: those for
/// IPv4, unless the name has only IPv6 addresses.
pub fn listen_address(endpoint: &Endpoint) -> SocketAddr {
    match endpoint.as_str().parse::<SocketAddr>() {
        Ok(address) if UdpSocket::bind((address.ip(), 0)).is_ok() => address,
        Ok(address) => (wildcard(address), endpoint.port()).into(),
        Err(_) => {
            let addresses = endpoint.as_str().to_socket_addrs().into_iter().flatten();
            let like = addresses.min_by_key(SocketAddr::is_ipv6);
            (like.map_or(Ipv4Addr::UNSPECIFIED.into(), wildcard), endpoint.port()).into()
        }
    }
}

/// This machine's address on the route to another. Connecting a UDP socket sends nothing.
pub fn address_facing(other: &Endpoint, port: u16) -> Result<Endpoint> {
    let find = || -> Result<_> {
        let other = other.as_str().to_socket_addrs()?.next().context("it has no address")?;
        let socket = UdpSocket::bind((wildcard(other), 0))?;
        socket.connect(other)?;
        Ok(SocketAddr::new(socket.local_addr()?.ip(), port).into())
    };
    find().with_context(|| format!("found no route to {other}"))
}

fn wildcard(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}
