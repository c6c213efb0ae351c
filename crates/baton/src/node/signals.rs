//! The signals that a node obeys.
//!
//! They are blocked in every thread, and read from a descriptor. A handler could run on a thread that has no
//! descriptors with which to pass one on, and `exec` would forget what it had taken. A blocked signal stays
//! pending until the node is ready for it, even across a reload.

use std::io;

use futures::{Stream, stream};
use nix::sys::{
    signal::{SigSet, Signal},
    signalfd::{SfdFlags, SignalFd},
};
use tokio::io::{Interest, unix::AsyncFd};

fn obeyed() -> SigSet {
    Signal::SIGTERM | Signal::SIGINT | Signal::SIGQUIT | Signal::SIGUSR2 | Signal::SIGHUP
}

/// Call it before starting any thread.
pub fn block() -> io::Result<()> {
    Ok(obeyed().thread_block()?)
}

/// For a program that a node starts, since that inherits the mask.
pub fn unblock() {
    obeyed().thread_unblock().expect("the set is valid");
}

/// A signal is taken only as it is given out.
pub fn arrivals() -> io::Result<impl Stream<Item = Signal>> {
    // SAFETY: the queue owns its one descriptor for as long as it lives.
    let queue = unsafe { AsyncFd::register_with_interest(queue()?, Interest::READABLE) }?;
    Ok(stream::unfold(queue, async |queue| {
        let signal = queue.async_io(Interest::READABLE, take).await.ok()?;
        Some((signal, queue))
    }))
}

fn queue() -> io::Result<SignalFd> {
    Ok(SignalFd::with_flags(&obeyed(), SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?)
}

fn take(queue: &SignalFd) -> io::Result<Signal> {
    let taken = queue.read_signal()?.ok_or(io::ErrorKind::WouldBlock)?;
    Ok(Signal::try_from(taken.ssi_signo as i32)?)
}
