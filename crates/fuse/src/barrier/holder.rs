//! The process that puts barriers up.
//!
//! Only a mapping can dirty a page, and a daemon that mapped its own mount could deadlock on its
//! address space. This process has no descriptor of the connection, so it never keeps that open.

use std::{
    ffi::c_void,
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::Shutdown,
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::{fs::FileExt, net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    ptr,
    sync::{Mutex, mpsc},
    thread,
    time::Duration,
};

use rustix::{
    fs::{Mode, OFlags},
    io::retry_on_intr,
    mm::{self, Advice, MapFlags, MlockFlags, ProtFlags},
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags,
    },
    param::page_size,
};

use super::NAME;

/// The argument that must make this program call [`hold_barriers`].
pub const HOLDER_COMMAND: &str = "hold-barriers";
pub(super) const PLACE_OF_WAIT: &str = "/proc/thread-self/wchan";
const LOOK_EVERY: Duration = Duration::from_micros(50);

/// The daemon's end. The process is started when it is first needed, and ends with the socket.
#[derive(Default)]
pub(super) struct Holder(Mutex<Option<(Child, UnixStream)>>);

impl Holder {
    /// Has a barrier put up. It may wait for the last process, and that for its barrier to be lifted.
    pub fn ask(&self, door: BorrowedFd) -> io::Result<()> {
        let mut slot = self.0.try_lock().map_err(|_| io::ErrorKind::ResourceBusy)?;
        if let Some((process, socket)) = &mut *slot {
            if send(socket, door).is_ok() {
                return Ok(());
            }
            process.kill().and_then(|()| process.wait())?;
        }
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default()).arg(HOLDER_COMMAND);
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        send(&slot.insert((command.current_dir("/").spawn()?, ours)).1, door)
    }

    /// Starts ending the process. True once it has gone.
    pub fn end(&self) -> bool {
        let Ok(mut slot) = self.0.try_lock() else { return false };
        slot.take_if(|(process, socket)| {
            let _ = (socket.shutdown(Shutdown::Both), process.kill());
            !matches!(process.try_wait(), Ok(None))
        });
        slot.is_none()
    }
}

fn send(socket: &UnixStream, door: BorrowedFd) -> io::Result<()> {
    let (mut space, doors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [door]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&doors));
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, flags)?;
    Ok(())
}

/// The body of the process. It gets the door anew for each barrier, and so keeps no idle mount busy.
pub fn hold_barriers() -> io::Result<()> {
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        retry_on_intr(|| {
            let parts = &mut [IoSliceMut::new(&mut byte)];
            rustix::net::recvmsg(io::stdin(), parts, &mut control, RecvFlags::empty())
        })?;
        let door = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut fds) => fds.next(),
            _ => None,
        });
        let Some(door) = door else { return Ok(()) };
        thread::Builder::new().spawn(move || hold(door))?;
    }
}

pub(super) fn file_len() -> usize {
    2 * page_size()
}

/// Returns once the barrier has been lifted.
///
/// A close waits for the first page with the inode marked `I_SYNC`. But the flusher may have got to
/// that page first, and then counts the inode as clean. So the second is dirtied once the close is
/// seen to wait, from when on nobody can clean it.
fn hold(door: OwnedFd) -> io::Result<()> {
    let file = rustix::fs::openat(door, NAME, OFlags::RDWR, Mode::empty())?;
    let (pages, copy) = (Pages::map(&file)?, file.try_clone()?);
    pages.dirty(0)?;
    let (sender, status) = mpsc::channel();
    let closer = thread::Builder::new().spawn(move || {
        let _ = sender.send(["/proc/thread-self/syscall", PLACE_OF_WAIT].map(File::open));
        drop(copy);
    })?;
    let [call, place] = status.recv().map_err(io::Error::other)?;
    let (call, place, close) = (call?, place?, format!("{} ", libc::SYS_close));
    while !(begins_with(&call, &close)? && begins_with(&place, "folio_wait")?) {
        thread::sleep(LOOK_EVERY);
    }
    pages.dirty(1)?;
    // This tells the daemon.
    rustix::fs::fstatfs(&file)?;
    let _ = closer.join();
    Ok(())
}

/// It fails once the thread that the file describes has ended.
fn begins_with(status: &File, text: &str) -> io::Result<bool> {
    let mut bytes = [0; 32];
    status.read_at(&mut bytes, 0).map(|_| bytes.starts_with(text.as_bytes()))
}

struct Pages(*mut c_void);

impl Pages {
    fn map(file: &OwnedFd) -> io::Result<Self> {
        let (len, rights) = (file_len(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, and only the kernel touches it.
        unsafe {
            let pages = Self(mm::mmap(ptr::null_mut(), len, rights, MapFlags::SHARED, file, 0)?);
            // Read one by one, the pages cannot share a folio. Locked, they cannot hold reclaim up.
            mm::madvise(pages.0, len, Advice::Random)?;
            let _ = mm::mlock_with(pages.0, len, MlockFlags::ONFAULT);
            Ok(pages)
        }
    }

    /// A store would bring `SIGBUS` if the mount had ended.
    fn dirty(&self, index: usize) -> io::Result<()> {
        let page = self.0.wrapping_byte_add(index * page_size());
        // SAFETY: it changes no byte.
        Ok(unsafe { mm::madvise(page, page_size(), Advice::LinuxPopulateWrite) }?)
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping.
        let _ = unsafe { mm::munmap(self.0, file_len()) };
    }
}
