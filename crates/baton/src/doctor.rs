//! `baton doctor`: whether this machine can be a node, and what it would do without.

use std::{
    fs::File,
    io::{self, ErrorKind},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::FileExt,
    path::{Path, PathBuf, absolute},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use baton_fuse::{Outcome, Probe, probe_kernel};
use rustix::{
    fs::{Mode, OFlags, statfs},
    process::{Resource, getrlimit},
};

use crate::{
    config::{self, Config},
    enrol,
    node::powers,
    places, typed,
};

const SYNCS: usize = 9;
/// Every commit waits for three disks' syncs.
const SYNC_MAX: Duration = Duration::from_millis(10);
/// A node of a large farm has several connections to each of the others.
const OPEN_FILES_MIN: u64 = 16_384;

#[derive(clap::Args)]
#[command(after_help = "\
It needs no cluster, and changes nothing. Exit status: 1 if a node would not work here.

Examples:
  baton doctor                       by this machine's node.toml, or else by the defaults
  baton doctor --data-dir /disk1     before `baton join --data-dir /disk1`")]
pub struct Args {
    /// The node's configuration file [default: /etc/baton/node.toml, if it exists]
    #[arg(long, short, value_name = "FILE", value_parser = typed::path)]
    config: Option<PathBuf>,
    /// Try the disk that has this directory, or would have it
    #[arg(long, value_name = "DIR", value_parser = typed::path)]
    data_dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let default = Some(PathBuf::from(config::DEFAULT_PATH)).filter(|it| it.exists());
    let config = args.config.clone().or(default).map(|it| Config::load(&it)).transpose()?;
    let data_dir = args.data_dir.as_ref().or(config.as_ref().map(|it| &it.data_dir));
    let data_dir = absolute(data_dir.map_or(Path::new(config::DEFAULT_DATA_DIR), |it| it))?;

    let mut probes = Vec::new();
    if config.as_ref().is_none_or(|it| it.mount.is_some()) {
        probes.extend(probe_mount(config.as_ref().is_some_and(|it| it.export.is_some())));
    }
    probes.extend(probe_disk(&data_dir));
    probes.push(probe_port(config.as_ref()));
    probes.extend([probe_clock(), probe_limits()]);

    println!("Linux {}", std::fs::read_to_string("/proc/sys/kernel/osrelease")?.trim());
    for Probe { subject, outcome } in &probes {
        match outcome {
            Outcome::Works => println!("ok       {subject}"),
            Outcome::Limited(loss) => println!("limited  {subject}: {loss}"),
            Outcome::Fails(cause) => println!("FAILS    {subject}: {cause}"),
        }
    }
    Ok(if first_failure(&probes).is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// For `init` and `join`, before any other machine comes to depend on this one.
pub fn vet_mount(is_gateway: bool) -> Result<()> {
    match (!powers::is_trial()).then(|| probe_mount(is_gateway)).as_deref().and_then(first_failure)
    {
        Some((subject, cause)) => bail!("{subject}: {cause}. `baton doctor` has the whole list"),
        None => Ok(()),
    }
}

fn first_failure(probes: &[Probe]) -> Option<(&str, &str)> {
    probes.iter().find_map(|it| match &it.outcome {
        Outcome::Fails(cause) => Some((it.subject, &**cause)),
        _ => None,
    })
}

fn probe_mount(is_gateway: bool) -> Vec<Probe> {
    let lack = powers::lack().map(|it| format!("this process {it}, so a node could only store"));
    let mut probes = vec![Probe::needed("root on the host", lack.map_or(Ok(()), Err))];
    if rustix::process::geteuid().is_root() {
        probes.extend(probe_kernel(is_gateway));
    }
    probes
}

fn probe_disk(data_dir: &Path) -> Vec<Probe> {
    const SUBJECT: &str = "the data directory";
    let dir = data_dir.ancestors().find(|it| places::exists(it)).unwrap_or(data_dir);
    let tried = || -> Result<_> {
        places::check(data_dir, Path::new("/"), None)?;
        match statfs(dir)?.f_type {
            libc::TMPFS_MAGIC => bail!("it is in memory; choose a local disk"),
            libc::NFS_SUPER_MAGIC | libc::FUSE_SUPER_MAGIC => bail!("it is not on a local disk"),
            _ => Ok((time_syncs(dir)?, places::shares_file_system(dir)? || dir != data_dir)),
        }
    };
    match tried().with_context(|| format!("cannot use {}", data_dir.display())) {
        Err(error) => vec![Probe::needed(SUBJECT, Err(error))],
        Ok((sync, is_shared)) => vec![
            Probe { subject: SUBJECT, outcome: Outcome::Works },
            Probe::wanted(
                "quick syncs",
                sync <= SYNC_MAX,
                &format!(
                    "One takes {sync:.0?}, and every change waits for some. A storage node wants an SSD."
                ),
            ),
            Probe::wanted(
                "a file system of its own",
                !is_shared,
                "Other programs can fill the disk. Give a storage node one, if you can.",
            ),
        ],
    }
}

/// Gives the median. The file has no name, so a running node does not see it.
fn time_syncs(dir: &Path) -> io::Result<Duration> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let (file, mut times) =
        (File::from(rustix::fs::open(dir, flags, Mode::RUSR)?), [Duration::ZERO; SYNCS]);
    for time in &mut times {
        let began = Instant::now();
        file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data())?;
        *time = began.elapsed();
    }
    times.sort();
    Ok(times[SYNCS / 2])
}

fn probe_port(config: Option<&Config>) -> Probe {
    let default = SocketAddr::from((Ipv4Addr::UNSPECIFIED, enrol::default_port()));
    let address = config.map_or(default, |it| it.listen);
    let bound = match TcpListener::bind(address) {
        // The node may be running.
        Err(error) if error.kind() == ErrorKind::AddrInUse && config.is_some() => Ok(()),
        bound => bound.map(drop),
    };
    Probe::needed("the port", bound.with_context(|| format!("cannot listen on {address}")))
}

fn probe_clock() -> Probe {
    // SAFETY: all zeros are a valid request, which sets nothing.
    let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
    let loss =
        "No promise rests on it, but files get their times from it. Run chrony, or the like.";
    Probe::wanted("a clock that is kept right", !matches!(state, libc::TIME_ERROR | -1), loss)
}

fn probe_limits() -> Probe {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let loss = format!(
        "This shell may have {limit}, too few for a large farm. The service has its own limit."
    );
    Probe::wanted("open files", limit >= OPEN_FILES_MIN, &loss)
}
