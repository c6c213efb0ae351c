//! Having a caller make its system call again, with the program none the wiser.
//!
//! Linux does that for a call that ends with `ERESTARTNOINTR`, but takes no such error from a FUSE
//! daemon. So we answer `EINTR`, and change that on the thread's way out of the kernel, as a debugger
//! would. If any step fails, or this process dies, the thread is let go and simply gets its `EINTR`.

use std::{
    ptr,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use baton_host::Host;
use futures::channel::oneshot;

use super::call::Call;

/// Attaching waits for an `execve` in the caller's process, which waits for our reply.
const ATTACH_LIMIT: Duration = Duration::from_secs(2);
/// How long a handover can be held up by a caller that gets no processor.
const RETURN_LIMIT: Duration = Duration::from_secs(2);

/// Runs `refuse`, which must answer the thread's request with `EINTR`, and leave the call with no
/// effect. False if the program may see that error.
pub async fn refuse_and_restart(
    host: &Host,
    thread: u32,
    call: Call,
    refuse: impl FnOnce(),
) -> bool {
    let ((hold, is_held), (restart, is_restarted)) = (oneshot::channel(), oneshot::channel());
    let is_unanswered = Arc::new(Mutex::new(true));
    let still_waits = is_unanswered.clone();
    // Only the thread that has attached can act on the caller, and its end detaches it.
    let tracer = thread::Builder::new().name("fuse-restart".into()).spawn(move || {
        let caller = Tracee::attach(thread)?;
        // Once it has its answer it may be in any other call, which we must not interrupt.
        let waits = still_waits.lock().unwrap_or_else(PoisonError::into_inner);
        waits.then(|| caller.request(libc::PTRACE_INTERRUPT, 0, 0))??;
        drop(waits);
        let _ = hold.send(());
        caller.restart(call)?;
        restart.send(()).ok()
    });
    drop(tracer);
    let _ = host.timeout(ATTACH_LIMIT, is_held).await;
    *is_unanswered.lock().unwrap_or_else(PoisonError::into_inner) = false;
    refuse();
    matches!(host.timeout(RETURN_LIMIT, is_restarted).await, Ok(Ok(())))
}

/// Where the number and the result of a call are, among a thread's saved registers.
#[cfg(target_arch = "x86_64")]
const REGISTERS: Option<[usize; 2]> = Some([8 * libc::ORIG_RAX as usize, 8 * libc::RAX as usize]);
/// Elsewhere Linux has decided against a restart before the thread stops.
#[cfg(not(target_arch = "x86_64"))]
const REGISTERS: Option<[usize; 2]> = None;

const ERESTARTNOINTR: isize = 513;

struct Tracee(libc::pid_t);

impl Tracee {
    fn attach(thread: u32) -> Option<Self> {
        let tracee = REGISTERS.map(|_| Self(thread as libc::pid_t))?;
        tracee.request(libc::PTRACE_SEIZE, 0, 0).map(|()| tracee)
    }

    /// A thread that has been interrupted stops before it takes any signal, so none is lost here.
    fn restart(self, call: Call) -> Option<()> {
        let mut status = 0;
        // SAFETY: it only writes the status.
        let stopped = unsafe { libc::waitpid(self.0, &mut status, libc::__WALL) };
        (stopped == self.0 && libc::WIFSTOPPED(status)).then_some(())?;
        let [number, result] = REGISTERS?;
        let is_refused = self.register(number)? == call.number()
            && self.register(result)? == -libc::c_long::from(libc::EINTR);
        is_refused
            .then(|| self.request(libc::PTRACE_POKEUSER, result, -ERESTARTNOINTR as usize))??;
        self.request(libc::PTRACE_DETACH, 0, 0)
    }

    fn register(&self, place: usize) -> Option<libc::c_long> {
        let mut value = 0;
        let to = ptr::from_mut(&mut value).expose_provenance();
        self.request(libc::PTRACE_PEEKUSER, place, to).map(|()| value)
    }

    fn request(&self, what: impl Into<i64>, address: usize, data: usize) -> Option<()> {
        let (what, thread) = (what.into(), libc::c_long::from(self.0));
        // SAFETY: only `PTRACE_PEEKUSER` touches our memory, and it is given a word to write.
        (unsafe { libc::syscall(libc::SYS_ptrace, what, thread, address, data) } == 0).then_some(())
    }
}
