//! Passing the connection and the handover from a supervisor to the next daemon.
//!
//! 1. The daemon connects to a socket whose name it can work out from the mount table.
//! 2. The supervisor sends its pid and the handover's length, with the connection; then the handover; then
//!    the other descriptors that are [kept](baton_fuse_coherence::shared::kept).
//! 3. The daemon enters all that in its ledger, and starts its own supervisor, which sends one byte. The old one
//!    stops listening and hangs up.
//!
//! A daemon does nothing in the session before step 3. So if it fails earlier, the handover is
//! still true, and goes to whoever comes next. Every release must speak this same protocol.

use std::{
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::{UnixListener, UnixStream},
    },
    path::Path,
    process::{Child, Command},
    sync::atomic::Ordering::SeqCst,
    thread,
    time::Duration,
};

use baton_fuse_coherence::shared::{
    Supervisor,
    kept::{CONNECTION, Kept, OFFER, TABLE},
    now,
    table::Shared,
    watch::Process,
};
use baton_fuse_sys::{device::Device, mount};
use baton_os::local;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, sockopt::socket_peercred,
    },
    process::{Pid, WaitOptions, geteuid, waitpid},
};
use zerocopy::IntoBytes;

use crate::handover::Handover;

/// How long the intended successor has. A stand-in must still get there well within the lease.
const STAND_IN_AFTER: Duration = Duration::from_secs(3);
/// How soon a stand-in is tried again. A failing successor may have had the data directory.
const STAND_IN_EVERY: Duration = Duration::from_millis(700);
/// How long calls wait for any daemon before they fail.
pub const KEEP_LIMIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// How long either side waits for the other's next step.
const STEP_LIMIT: Duration = Duration::from_secs(5);
const EXECUTOR_POLL: Duration = Duration::from_millis(2);

pub struct Keeper(UnixListener);

impl Keeper {
    pub fn listen(owner: u64, connection: u32) -> io::Result<Self> {
        local::listen(&name(owner, connection)).map(Self)
    }

    /// `None` if no daemon has taken the mount, or it has been unmounted. One that has taken it does
    /// nothing until its socket has been dropped.
    pub fn pass_on(
        &self,
        device: &Device,
        is_in_place: impl Fn() -> bool,
        legacy: (&[u8], &Kept),
        mut stand_in: Command,
    ) -> Option<UnixStream> {
        let (give_up, mut stand_in_at) = (now() + KEEP_LIMIT, now() + STAND_IN_AFTER);
        let mut standing_in = None::<Child>;
        // A daemon finds a connection only at its mount point, though open files keep a detached one alive.
        while device.is_connected() && is_in_place() {
            if poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(1) {
                match self.0.accept().and_then(|(daemon, _)| offer(daemon, device, legacy)) {
                    Ok(successor) => return Some(successor),
                    Err(error) => tracing::warn!(%error, "a daemon did not take the mount over"),
                }
            }
            if now() > give_up {
                tracing::error!("no daemon has taken the mount over; its files now give ENOTCONN");
                break;
            }
            standing_in.take_if(|child| !matches!(child.try_wait(), Ok(None)));
            if standing_in.is_none() && now() > stand_in_at {
                stand_in_at = now() + STAND_IN_EVERY;
                let failed = |error: &_| tracing::warn!(%error, "cannot start a stand-in");
                standing_in = stand_in.spawn().inspect_err(failed).ok();
            }
        }
        None
    }
}

fn offer(
    mut daemon: UnixStream,
    device: &Device,
    (handover, kept): (&[u8], &Kept),
) -> io::Result<UnixStream> {
    admit(&daemon)?;
    send_header(&daemon, device.as_fd(), [std::process::id().into(), handover.len() as u64])?;
    daemon.write_all(handover)?;
    kept.send(&daemon)?;
    // It has the data directory, so no stand-in could start if we gave up sooner.
    daemon.set_read_timeout(Some(KEEP_LIMIT))?;
    daemon.read_exact(&mut [0])?;
    Ok(daemon)
}

fn send_header(daemon: &UnixStream, connection: BorrowedFd, header: [u64; 2]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, fds) = (SendAncillaryBuffer::new(&mut space), [connection]);
    control.push(SendAncillaryMessage::ScmRights(&fds));
    let header = [IoSlice::new(header.as_bytes())];
    rustix::net::sendmsg(daemon, &header, &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// It fails if the old supervisor has given up on us, and may be offering the same to another.
pub fn accept(mut offer: &UnixStream) -> io::Result<()> {
    offer.write_all(&[1])?;
    offer.set_read_timeout(None)?;
    offer.read_to_end(&mut Vec::new()).map(drop)
}

/// Takes the offer out of a new supervisor's descriptors, if there is one, and accepts it.
pub fn accept_offer(kept: &mut Kept) -> io::Result<()> {
    if kept.get(OFFER).is_some() {
        accept(&kept.copy_of(OFFER)?.into())?;
        kept.set(OFFER, None);
    }
    Ok(())
}

pub struct Inheritance {
    pub device: Device,
    pub handover: Handover,
    pub kept: Kept,
    /// Unless this is [accepted](accept), all of it goes to the next daemon.
    pub offer: UnixStream,
}

/// Takes what the node's last daemon left at this mountpoint, if anything. After an error it is
/// still there for another. `deposited` is what the service manager has kept.
pub fn inherit(
    how: &Supervisor,
    mountpoint: &Path,
    deposited: Kept,
) -> io::Result<Option<Inheritance>> {
    let mut inheritance = take_over(how, mountpoint)?;
    if inheritance.is_none()
        && let Some(mut executor) = start_executor(how, mountpoint, &deposited)
    {
        inheritance = take_over(how, mountpoint)?;
        let give_up = now() + STEP_LIMIT;
        while inheritance.is_none() && matches!(executor.try_wait(), Ok(None)) && now() < give_up {
            thread::sleep(EXECUTOR_POLL);
        }
    }
    if inheritance.is_none() {
        deposited.iter().for_each(|(name, _)| Kept::deposit(name, None));
    }
    Ok(inheritance)
}

/// If the last daemon died together with its supervisor, this starts another on what they have left. That
/// purges the mount, and then passes it on or ends it, as the first would have.
fn start_executor(how: &Supervisor, mountpoint: &Path, deposited: &Kept) -> Option<Child> {
    let device = Device::new(deposited.copy_of(CONNECTION).ok()?);
    let shared = Shared::open(deposited.copy_of(TABLE).ok()?).ok()?;
    let table = shared.table();
    let is_left = device.is_connected()
        && table.is_of_this_binary()
        && table.owner.load(SeqCst) == how.owner
        && table.is_spent.load(SeqCst) == 0;
    if !is_left {
        return None;
    }
    tracing::warn!("the last daemon and its supervisor have both died; purging their mount");
    table.daemon.store(0, SeqCst);
    table.can_keep.store(false.into(), SeqCst);
    let failed = |error: &_| tracing::warn!(%error, "cannot purge the dead mount");
    let mut executor = Process::start(how, mountpoint, deposited).inspect_err(failed).ok()?.0;
    let give_up = now() + STEP_LIMIT;
    while table.can_keep.load(SeqCst) == 0
        && matches!(executor.try_wait(), Ok(None))
        && now() < give_up
    {
        thread::sleep(EXECUTOR_POLL);
    }
    Some(executor)
}

fn take_over(how: &Supervisor, mountpoint: &Path) -> io::Result<Option<Inheritance>> {
    let Some((offer, fd, pid, handover)) = hear_offer(how.owner, mountpoint)? else {
        return Ok(None);
    };
    let kept = Kept::receive(&offer)?;
    reap(pid);
    Ok(Some(Inheritance { device: Device::new(fd), handover, kept, offer }))
}

/// Fails if a mount is being kept there that this release cannot take over. It stays where it is.
pub fn vet_inheritance(how: &Supervisor, mountpoint: &Path) -> io::Result<()> {
    hear_offer(how.owner, mountpoint).map(drop)
}

/// Whether this node's mount is waiting there for a daemon.
pub fn is_kept(owner: u64, path: &Path) -> bool {
    mount::resolve(path).and_then(|it| hear_offer(owner, &it)).is_ok_and(|it| it.is_some())
}

/// Gives the supervisor's socket, the connection, the supervisor's pid and the handover.
fn hear_offer(
    owner: u64,
    mountpoint: &Path,
) -> io::Result<Option<(UnixStream, OwnedFd, u64, Handover)>> {
    let Some(connection) = mount::connection_at(mountpoint)? else { return Ok(None) };
    let Ok(keeper) = local::connect_within(&name(owner, connection), None, STEP_LIMIT) else {
        return Ok(None);
    };
    // A supervisor that has nothing to pass on hangs up.
    let Ok((fd, [pid, len])) = admit(&keeper).and_then(|()| receive_header(&keeper)) else {
        return Ok(None);
    };
    let mut bytes = Vec::new();
    (&keeper).take(len).read_to_end(&mut bytes)?;
    let handover = Handover::decode(&bytes)?;
    Ok(Some((keeper, fd, pid, handover)))
}

fn receive_header(keeper: &UnixStream) -> io::Result<(OwnedFd, [u64; 2])> {
    let mut header = [0_u64; 2];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::WAITALL;
    let mut parts = [IoSliceMut::new(header.as_mut_bytes())];
    // Since the socket has a timeout, even a stop and a continue interrupt the call.
    retry_on_intr(|| rustix::net::recvmsg(keeper, &mut parts, &mut control, flags))?;
    let fd = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut fds) => fds.next(),
        _ => None,
    });
    Ok((fd.ok_or(io::ErrorKind::UnexpectedEof)?, header))
}

/// After an `exec`, the old supervisor is our child. It ends when its last purge has.
fn reap(pid: u64) {
    if let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) {
        drop(thread::Builder::new().spawn(move || waitpid(Some(pid), WaitOptions::empty())));
    }
}

/// Anyone can reach a socket that has no file, so both sides check who is there.
fn admit(peer: &UnixStream) -> io::Result<()> {
    if socket_peercred(peer)?.uid != geteuid() {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it runs as another user"));
    }
    peer.set_read_timeout(Some(STEP_LIMIT))?;
    peer.set_write_timeout(Some(STEP_LIMIT))
}

fn name(owner: u64, connection: u32) -> String {
    format!("baton/{owner:016x}/mount/{connection}")
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        sync::{atomic::AtomicBool, mpsc},
    };

    use super::*;

    /// Interrupts `receive` once it is waiting, and only then runs `send`.
    fn interrupted<T: Send>(
        receive: impl FnOnce(&UnixStream) -> io::Result<T> + Send,
        send: impl FnOnce(&UnixStream) -> io::Result<()>,
    ) -> T {
        static IS_HANDLED: AtomicBool = AtomicBool::new(false);
        extern "C" fn handle(_: libc::c_int) {
            IS_HANDLED.store(true, SeqCst);
        }
        let (ours, theirs) = UnixStream::pair().unwrap();
        theirs.set_read_timeout(Some(KEEP_LIMIT)).unwrap();
        let (tell, hear) = mpsc::channel();
        thread::scope(|scope| {
            let receiver = scope.spawn(|| {
                tell.send(rustix::thread::gettid().as_raw_pid()).unwrap();
                receive(&theirs)
            });
            let tid = hear.recv().unwrap();
            let status = format!("/proc/self/task/{tid}/status");
            while !fs::read_to_string(&status).unwrap().contains("(sleeping)") {
                thread::yield_now();
            }
            // SAFETY: the handler only stores to an atomic.
            unsafe {
                libc::signal(libc::SIGUSR2, handle as *const () as libc::sighandler_t);
                libc::syscall(libc::SYS_tgkill, std::process::id(), tid, libc::SIGUSR2);
            }
            while !IS_HANDLED.swap(false, SeqCst) {
                thread::yield_now();
            }
            send(&ours).unwrap();
            receiver.join().unwrap().unwrap()
        })
    }

    #[test]
    fn a_signal_does_not_end_the_wait_for_an_offer() {
        let (_, header) = interrupted(receive_header, |it| send_header(it, it.as_fd(), [1, 2]));
        assert_eq!(header, [1, 2]);
        let mut kept = Kept::default();
        kept.set(TABLE, Some(fs::File::open("/dev/null").unwrap().into()));
        assert!(interrupted(|it| Kept::receive(it), |it| kept.send(it)).get(TABLE).is_some());
    }
}
