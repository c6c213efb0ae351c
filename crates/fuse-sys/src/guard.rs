//! Keeps a late reply from giving the kernel a lifetime that outlasts the window (I5).
//!
//! The kernel counts a lifetime from when it gets the reply. A daemon that is stopped between
//! reading the clock and writing would hand out, on waking, a whole lifetime that it no longer has.
//! No check of ours can close that gap, but a signal can: a thread that resumes runs its handler
//! before anything else. So lifetimes are counted from a deadline, and at the deadline a timer's
//! handler spoils the header of the reply, which the kernel then refuses.

use std::{
    cell::Cell,
    io, mem,
    os::fd::AsRawFd,
    ptr,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    time::Duration,
};

use baton_fuse_proto::abi;
use baton_host::Time;
use rustix::io::Errno as OsError;
use zerocopy::IntoBytes;

use crate::{aside, device::Device};

/// How far ahead the deadline is set. One timer serves all replies until then.
const SLICE: Duration = Duration::from_millis(50);
/// A deadline nearer than this is moved on, so that few replies are spoiled.
const NEAR: Duration = Duration::from_millis(1);

thread_local! {
    /// The length field of the reply that this thread is about to write.
    static LENGTH: AtomicU32 = const { AtomicU32::new(0) };
    static FIRED: AtomicBool = const { AtomicBool::new(false) };
}

extern "C" fn spoil(_signal: libc::c_int) {
    FIRED.with(|fired| fired.store(true, SeqCst));
    LENGTH.with(|length| length.store(0, SeqCst));
}

/// It belongs to the thread that made it.
pub struct Guard {
    timer: libc::timer_t,
    deadline: Cell<Time>,
}

impl Guard {
    pub fn new() -> io::Result<Self> {
        let signal = libc::SIGRTMIN() + 1;
        let mut timer = ptr::null_mut();
        // SAFETY: these C structures are valid when zeroed, and the handler only stores to
        // thread-locals that need no initialisation.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = spoil as extern "C" fn(libc::c_int) as usize;
            action.sa_flags = libc::SA_RESTART;
            check(libc::sigaction(signal, &action, ptr::null_mut()))?;

            let mut signals: libc::sigset_t = mem::zeroed();
            libc::sigaddset(&mut signals, signal);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());

            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = signal;
            event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_nonzero().get();
            check(libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer))?;
        }
        Ok(Self { timer, deadline: Cell::default() })
    }

    /// The time from which to count the lifetimes in the next guarded reply.
    pub fn deadline(&self, now: Time) -> Time {
        if self.deadline.get() < now + NEAR || FIRED.with(|fired| fired.load(SeqCst)) {
            // Cleared before the timer is set, so that its signal cannot be lost.
            FIRED.with(|fired| fired.store(false, SeqCst));
            self.deadline.set(now + SLICE);
            if self.set_timer(now + SLICE).is_err() {
                spoil(0);
            }
        }
        self.deadline.get()
    }

    /// Writes the reply before the deadline, or returns false and leaves the request unanswered.
    pub fn reply(&self, device: &Device, unique: u64, body: &[u8]) -> bool {
        let header = abi::OutHeader { unique, ..Default::default() };
        let after_length = &header.as_bytes()[size_of::<u32>()..];
        let length = LENGTH.with(|length| {
            length.store((size_of_val(&header) + body.len()) as u32, SeqCst);
            length.as_ptr()
        });
        if FIRED.with(|fired| fired.load(SeqCst)) {
            return false;
        }
        let parts = [
            libc::iovec { iov_base: length.cast(), iov_len: size_of::<u32>() },
            libc::iovec { iov_base: after_length.as_ptr() as _, iov_len: after_length.len() },
            libc::iovec { iov_base: body.as_ptr() as _, iov_len: body.len() },
        ];
        let failure = aside::for_reply(|| {
            // SAFETY: all three parts outlive the call, which only reads them.
            let len =
                unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as i32) };
            (len < 0).then(io::Error::last_os_error)
        });
        let Some(failure) = failure else { return true };
        let error = OsError::from_io_error(&failure).unwrap_or(OsError::IO);
        if error != OsError::INVAL {
            device.report(Err(error));
        }
        error != OsError::INVAL
    }

    fn set_timer(&self, time: Time) -> io::Result<()> {
        let since_boot = Duration::from_nanos(time.0);
        // SAFETY: the structure is valid when zeroed, and the timer lives as long as `self`.
        unsafe {
            let mut setting: libc::itimerspec = mem::zeroed();
            setting.it_value.tv_sec = since_boot.as_secs() as _;
            setting.it_value.tv_nsec = since_boot.subsec_nanos().into();
            check(libc::timer_settime(self.timer, libc::TIMER_ABSTIME, &setting, ptr::null_mut()))
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // SAFETY: the timer was made in `new`, and is not used again.
        unsafe { libc::timer_delete(self.timer) };
    }
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::{io::Read, thread::sleep};

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    fn now() -> Time {
        let time = clock_gettime(ClockId::Boottime);
        Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }

    #[test]
    fn a_reply_is_written_before_its_deadline_and_never_after() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (device, guard) = (Device::new(writer.into()), Guard::new().unwrap());

        guard.deadline(now());
        sleep(SLICE * 2);
        assert!(!guard.reply(&device, 1, b"late"));

        guard.deadline(now() + Duration::from_secs(3600));
        assert!(guard.reply(&device, 2, b"soon"));
        drop(device);
        let mut written = Vec::new();
        reader.read_to_end(&mut written).unwrap();
        assert_eq!((written[0], written.len(), &written[16..]), (20, 20, &b"soon"[..]));
    }
}
