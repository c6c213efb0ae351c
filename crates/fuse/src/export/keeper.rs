//! A second process, which keeps a gateway's mount and ledger between two daemons. Calls wait meanwhile, and
//! the NFS server notices nothing.
//!
//! It also does whatever waits for the daemon's answers. A thread of the daemon's own that did so would keep a killed
//! daemon from ending.

use std::{
    cell::{Cell, RefCell},
    fs::File,
    io::{self, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            net::{UnixListener, UnixStream},
            process::CommandExt,
        },
    },
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use baton_fuse_coherence::shared::kept::{CONNECTION, Kept};
use baton_fuse_proto::{abi, request::Request};
use baton_fuse_sys::{caller, device::Device, inodes, mount, nfsd};
use baton_os::local;
use baton_wire::Ino;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{AtFlags, StatxFlags, statx},
    net::sockopt::socket_peercred,
    process::geteuid,
};
use zerocopy::IntoBytes;

use super::ledger::LAYOUT;
use crate::Options;

pub const KEEPER_COMMAND: &str = "keep-export";
const LISTENER: &str = "listener";
/// A request is the id and generation of a file to refresh, or this, which asks for the descriptors and the keeper's
/// pid. The daemon keeps that connection open, and sends a byte on it once a successor is to be awaited.
const ATTEND: [u64; 2] = [0; 2];
/// A write, or another refresh, can have the kernel discard a reply.
const FETCHES_MAX: usize = 256;
const SUCCESSOR_LIMIT: Duration = Duration::from_secs(60);
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const EXPIRE_EVERY: Duration = Duration::from_secs(2);

/// The daemon's end.
pub struct Keeper {
    address: Arc<str>,
    mountpoint: PathBuf,
    pid_file: Option<PathBuf>,
    survives_crashes: bool,
    attendance: RefCell<Option<UnixStream>>,
    child: RefCell<Option<Child>>,
    pid: Cell<u32>,
}

impl Keeper {
    pub fn new(options: &Options, mountpoint: &Path, directory: &Path) -> Self {
        let mount = format!("{mountpoint:?} {directory:?} {}", options.restrictions);
        let (owner, mount) =
            (options.supervisor.owner, xxhash_rust::xxh3::xxh3_64(mount.as_bytes()));
        Self {
            address: format!("baton-export-{LAYOUT}-{owner:016x}-{mount:016x}").into(),
            mountpoint: mountpoint.into(),
            pid_file: options.supervisor.pid_file.clone(),
            survives_crashes: options.supervisor.survives_crashes,
            attendance: RefCell::default(),
            child: RefCell::default(),
            pid: Cell::default(),
        }
    }

    /// What the last daemon has left, if that is the mount which this one would make, and it still works.
    pub fn inherit(&mut self) -> Option<Kept> {
        let (kept, attendance) = self.attend().ok()?;
        let works = Device::new(kept.copy_of(CONNECTION).ok()?).is_connected()
            && mount::connection_at(&self.mountpoint).ok()?.is_some();
        works.then(|| self.attendance.replace(Some(attendance))).map(|_| kept)
    }

    /// Starts a keeper, unless there is one.
    pub fn keep(&self, kept: &Kept) -> io::Result<()> {
        if self.attendance.borrow().as_ref().is_some_and(|it| !is_ready(it, Duration::ZERO)) {
            return Ok(());
        }
        if let Some(mut child) = self.child.take() {
            tracing::warn!("the export's keeper has ended");
            let _or_it_stays_a_zombie = thread::Builder::new().spawn(move || child.wait());
        }
        let (mut kept, (ours, theirs)) = (kept.clone(), UnixStream::pair()?);
        kept.set(LISTENER, Some(self.listen()?.into()));
        kept.send(ours)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default());
        command.arg(KEEPER_COMMAND).arg(&self.mountpoint).stdin(OwnedFd::from(theirs));
        let child = command.spawn()?;
        drop((command, kept));
        let pid = self.child.borrow_mut().insert(child).id();
        self.attendance.replace(Some(self.attend()?.1));
        self.pid_file.as_ref().map_or(Ok(()), |file| std::fs::write(file, format!("{pid}\n")))
    }

    /// The keeper of a mount that has just ended may need a moment to notice.
    fn listen(&self) -> io::Result<UnixListener> {
        let give_up = Instant::now() + CONNECT_LIMIT;
        loop {
            match local::listen(&self.address) {
                Err(_) if Instant::now() < give_up => thread::sleep(LOOK_EVERY / 10),
                outcome => return outcome,
            }
        }
    }

    fn attend(&self) -> io::Result<(Kept, UnixStream)> {
        let mut keeper = ask(&self.address, ATTEND)?;
        keeper.set_read_timeout(Some(CONNECT_LIMIT))?;
        let kept = Kept::receive(&keeper)?;
        let mut pid = 0_u32;
        keeper.read_exact(pid.as_mut_bytes())?;
        self.pid.set(pid);
        if self.survives_crashes {
            keeper.write_all(&[1])?;
        }
        Ok((kept, keeper))
    }

    pub fn await_successor(&self) -> io::Result<()> {
        self.attendance.borrow().as_ref().ok_or(io::ErrorKind::NotConnected)?.write_all(&[1])
    }

    pub fn has_sent(&self, request: &Request) -> bool {
        caller::is_from_process(request, self.pid.get())
    }

    /// Drops the file's pages, and has the kernel take its attributes as they are now. It waits for the reads and
    /// writes of those pages to be answered, and makes requests of its own.
    pub async fn refresh(&self, entry: &abi::EntryOut) -> io::Result<()> {
        let keeper = ask(&self.address, [entry.node, entry.generation])?;
        keeper.set_nonblocking(true)?;
        let keeper = tokio::net::UnixStream::from_std(keeper)?;
        loop {
            keeper.readable().await?;
            match keeper.try_read(&mut [0]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome.map(drop),
            }
        }
    }
}

fn ask(address: &str, request: [u64; 2]) -> io::Result<UnixStream> {
    let mut keeper = local::connect_within(address, None, CONNECT_LIMIT)?;
    keeper.write_all(request.as_bytes()).map(|()| keeper)
}

fn is_ready(socket: impl AsFd, patience: Duration) -> bool {
    let patience = Timespec::try_from(patience).ok();
    poll(&mut [PollFd::new(&socket, PollFlags::IN)], patience.as_ref()).is_ok_and(|it| it > 0)
}

struct Keeping {
    mountpoint: PathBuf,
    kept: Kept,
    device: Device,
    /// How many daemons are attending, and when to end the mount if there is none.
    daemons: Mutex<(usize, Instant)>,
}

/// The keeper's own life. It ends with the mount, which it ends if no daemon is coming.
pub fn keep_export(mountpoint: &Path) -> io::Result<()> {
    let mut kept = Kept::receive(io::stdin())?;
    let listener = UnixListener::from(kept.copy_of(LISTENER)?);
    kept.set(LISTENER, None);
    let (connection, device) = (mount::connection_at(mountpoint)?, kept.copy_of(CONNECTION)?);
    let daemons = Mutex::new((0, Instant::now() + SUCCESSOR_LIMIT));
    let keeping = Arc::new(Keeping {
        mountpoint: mountpoint.into(),
        kept,
        device: Device::new(device),
        daemons,
    });
    thread::Builder::new().spawn(|| {
        nfsd::forget_mounts();
        loop {
            thread::sleep(EXPIRE_EVERY);
            nfsd::expire_absent_lock_holders();
        }
    })?;
    while keeping.device.is_connected() {
        if keeping.with_daemons(|(count, give_up)| *count == 0 && *give_up <= Instant::now()) {
            // A thread may be waiting for an answer, and would keep the connection open.
            connection.map(mount::abort_by_number);
            break;
        }
        if is_ready(&listener, LOOK_EVERY)
            && let Ok((daemon, _)) = listener.accept()
            && socket_peercred(&daemon).is_ok_and(|it| it.uid == geteuid())
        {
            let keeping = keeping.clone();
            let _or_the_request_fails = thread::Builder::new().spawn(move || keeping.serve(daemon));
        }
    }
    Ok(())
}

impl Keeping {
    fn with_daemons<T>(&self, look: impl FnOnce(&mut (usize, Instant)) -> T) -> T {
        look(&mut self.daemons.lock().expect("a panic ends the process"))
    }

    /// The first step has the kernel discard every reply that is on its way, so none can bring older attributes back.
    fn refresh(&self, [id, generation]: [u64; 2]) -> io::Result<()> {
        self.device.drop_pages(Ino(id), 0, 0);
        let anchor = File::open(&self.mountpoint)?;
        let fetch = || {
            let inode = inodes::open_handle(anchor.as_fd(), id, generation as u32)?;
            let look = |how| {
                let it = statx(&inode, "", how | AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS)?;
                Ok((it.stx_size, it.stx_mode, it.stx_uid, it.stx_gid))
            };
            Ok(look(AtFlags::STATX_FORCE_SYNC)? == look(AtFlags::STATX_DONT_SYNC)?)
        };
        for _ in 0..FETCHES_MAX {
            match fetch() {
                // The file has gone.
                Ok(true) | Err(rustix::io::Errno::STALE) => return Ok(()),
                Ok(false) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn serve(&self, mut daemon: UnixStream) -> io::Result<()> {
        let mut request = ATTEND;
        daemon.read_exact(request.as_mut_bytes())?;
        if request != ATTEND {
            let warn = |error: &io::Error| tracing::warn!(%error, "cannot refresh a file");
            return self.refresh(request).inspect_err(warn).and_then(|()| daemon.write_all(&[1]));
        }
        let is_too_late = self.with_daemons(|(count, give_up)| {
            let is_too_late = *count == 0 && *give_up <= Instant::now();
            *count += usize::from(!is_too_late);
            is_too_late
        });
        if is_too_late {
            return Ok(());
        }
        let mut said = Vec::new();
        let attended = self
            .kept
            .send(&daemon)
            .and_then(|()| daemon.write_all(std::process::id().as_bytes()))
            .and_then(|()| daemon.read_to_end(&mut said));
        let patience = if said.is_empty() { Duration::ZERO } else { SUCCESSOR_LIMIT };
        self.with_daemons(|it| *it = (it.0 - 1, Instant::now() + patience));
        attended.map(drop)
    }
}
