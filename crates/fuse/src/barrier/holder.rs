//! The process that puts barriers up.
//!
//! Only a mapping can dirty a page, and a daemon that mapped its own mount could deadlock on its
//! address space. This process has no descriptor of the connection, so it never keeps that open.

use std::{
    ffi::c_void,
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    ptr,
    sync::Mutex,
    thread,
};

use rustix::{
    fs::{Mode, OFlags, openat},
    io::retry_on_intr,
    mm::{self, Advice, MapFlags, MlockFlags, ProtFlags},
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags,
    },
    param::page_size,
};

use super::{
    arming::arm,
    files::{TRIPWIRE, VERDICT},
};

/// The argument that must make this program call [`hold_barriers`].
pub const HOLDER_COMMAND: &str = "hold-barriers";

/// The holder closes a barrier's files once this has been dropped.
pub(super) struct Leash(UnixStream);

impl Drop for Leash {
    fn drop(&mut self) {
        // A child that we are starting may have a copy.
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

/// The daemon's end. The process is started when it is first needed, and ends with the socket.
#[derive(Default)]
pub(super) struct Holder(Mutex<Processes>);

#[derive(Default)]
struct Processes {
    current: Option<(Child, UnixStream)>,
    /// One cannot end before its barriers have been lifted, and those may be waiting for its successor's.
    killed: Vec<Child>,
}

impl Processes {
    fn kill(&mut self) {
        if let Some((mut process, socket)) = self.current.take() {
            let _ = (socket.shutdown(Shutdown::Both), process.kill());
            self.killed.push(process);
        }
    }

    fn reap(&mut self) {
        self.killed.retain_mut(|process| matches!(process.try_wait(), Ok(None)));
    }
}

impl Holder {
    /// Has a barrier put up.
    pub fn ask(&self, door: BorrowedFd, with_trial: bool, copies_pages: bool) -> io::Result<Leash> {
        let (mut ours, theirs) = UnixStream::pair()?;
        ours.write_all(&[with_trial, copies_pages].map(u8::from))?;
        self.pass(&[door, theirs.as_fd()]).map(|()| Leash(ours))
    }

    fn pass(&self, fds: &[BorrowedFd; 2]) -> io::Result<()> {
        let mut processes = self.0.try_lock().map_err(|_| io::ErrorKind::ResourceBusy)?;
        processes.reap();
        if processes.current.as_ref().is_some_and(|(_, socket)| send(socket, fds).is_ok()) {
            return Ok(());
        }
        processes.kill();
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default()).arg(HOLDER_COMMAND);
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        send(&processes.current.insert((command.current_dir("/").spawn()?, ours)).1, fds)
    }

    /// Starts ending the process. True once it has gone.
    pub fn end(&self) -> bool {
        let Ok(mut processes) = self.0.try_lock() else { return false };
        processes.kill();
        processes.reap();
        processes.killed.is_empty()
    }
}

fn send(socket: &UnixStream, fds: &[BorrowedFd; 2]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(fds));
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, flags)?;
    Ok(())
}

/// The body of the process. It gets the door anew for each barrier, and so keeps no idle mount busy.
pub fn hold_barriers() -> io::Result<()> {
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        retry_on_intr(|| {
            let parts = &mut [IoSliceMut::new(&mut byte)];
            rustix::net::recvmsg(io::stdin(), parts, &mut control, RecvFlags::empty())
        })?;
        let fds = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut fds) => fds.next().zip(fds.next()),
            _ => None,
        });
        let Some((door, leash)) = fds else { return Ok(()) };
        thread::Builder::new().spawn(move || hold(door, leash.into()))?;
    }
}

/// Returns once the barrier has been lifted. The flusher comes to the files in the order in which they were dirtied.
fn hold(door: OwnedFd, mut leash: UnixStream) -> io::Result<()> {
    let mut orders = [0; 2];
    leash.read_exact(&mut orders)?;
    let [with_trial, copies_pages] = orders.map(|it| it != 0);
    let tripwire = openat(&door, TRIPWIRE, OFlags::RDWR | OFlags::DIRECT, Mode::empty())?;
    if with_trial {
        // A `close` trips it too, which shows the daemon that it works on this kernel.
        arm(&tripwire)?;
        drop(tripwire.try_clone()?);
    }
    arm(&tripwire)?;
    let verdict = openat(door, VERDICT, OFlags::RDWR, Mode::empty())?;
    let _page = DirtyPage::of(&verdict)?;
    if copies_pages {
        // Such a kernel reports no failure of a write-back that begins after the end of the mount.
        // SAFETY: it takes only numbers.
        unsafe { libc::sync_file_range(verdict.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }
    // This tells the daemon.
    rustix::fs::fstatfs(&verdict)?;
    leash.read_to_end(&mut Vec::new()).map(drop)
}

struct DirtyPage(*mut c_void);

impl DirtyPage {
    fn of(file: &OwnedFd) -> io::Result<Self> {
        let (len, rights) = (page_size(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, and only the kernel touches it.
        unsafe {
            let page = Self(mm::mmap(ptr::null_mut(), len, rights, MapFlags::SHARED, file, 0)?);
            // Then it is not read ahead, and so needs none of the kernel's slots for background requests.
            mm::madvise(page.0, len, Advice::Random)?;
            // Locked, it cannot hold reclaim up.
            let _ = mm::mlock_with(page.0, len, MlockFlags::ONFAULT);
            // A store would bring `SIGBUS` if the mount had ended.
            mm::madvise(page.0, len, Advice::LinuxPopulateWrite)?;
            Ok(page)
        }
    }
}

impl Drop for DirtyPage {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping.
        let _ = unsafe { mm::munmap(self.0, page_size()) };
    }
}
