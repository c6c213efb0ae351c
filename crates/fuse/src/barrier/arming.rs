//! Getting the kernel to mark a tripwire's inode dirty: the holder's part, and the daemon's.
//!
//! FUSE never does that on a mount such as ours. But `generic_file_direct_write` does, if it finds the file shorter than
//! what it has just written. Between FUSE's raising the size and that check, it drops the written pages, in order.
//! So we keep one locked, by leaving its read unanswered, and meanwhile set the size back.
//!
//! Linux 7.3 drops them once more, before it raises the size. It waits at the second page, when the first has gone.
//! The first is then locked in its place.

use std::{
    collections::VecDeque,
    io,
    num::NonZero,
    os::fd::OwnedFd,
    thread::{self, ScopedJoinHandle},
    time::Duration,
};

use baton_fuse_proto::request::Op;
use baton_fuse_sys::device::Device;
use rustix::{
    fs::{Advice, AtFlags, StatxFlags, fadvise, flistxattr, fstatfs, statx},
    param::page_size,
};

use super::files::Reply;

const LOOK_EVERY: Duration = Duration::from_micros(50);

pub(super) fn file_len() -> u64 {
    2 * page_size() as u64
}

/// `file` is open with `O_DIRECT`. The calls that need no result are signals to [`Arming`].
pub(super) fn arm(file: &OwnedFd) -> io::Result<()> {
    let size = |flags| {
        statx(file, "", flags | AtFlags::EMPTY_PATH, StatxFlags::SIZE).map(|it| it.stx_size)
    };
    let is_raised = || size(AtFlags::STATX_DONT_SYNC).map(|size| size > file_len());
    let set_back = || size(AtFlags::STATX_FORCE_SYNC);
    let read_page =
        |index| fadvise(file, index * page_size() as u64, NonZero::new(1), Advice::WillNeed);
    if is_raised()? {
        set_back()?;
    }
    thread::scope(|scope| {
        let write = || rustix::io::pwrite(file, &vec![0; file_len() as usize + 1], 0);
        let writer = thread::Builder::new().spawn_scoped(scope, write)?;
        fstatfs(file)?;
        read_page(0).and_then(|()| read_page(1))?;
        poll(&writer, || {
            read_page(0)?;
            Ok(is_raised()? || fstatfs(file).map(|_| false)?)
        })?;
        poll(&thread::Builder::new().spawn_scoped(scope, set_back)?, || Ok(!is_raised()?))?;
        Ok(flistxattr(file, &mut [0u8; 0]).map(drop)?)
    })
}

/// Waits for an effect of the thread's call.
fn poll<T>(cause: &ScopedJoinHandle<T>, is_seen: impl Fn() -> io::Result<bool>) -> io::Result<()> {
    loop {
        match (cause.is_finished(), is_seen()?) {
            (_, true) => return Ok(()),
            (true, false) => return Err(io::Error::other("a call has left the size alone")),
            (false, false) => thread::sleep(LOOK_EVERY),
        }
    }
}

/// The requests of [`arm`] that the daemon is keeping.
#[derive(Default)]
pub(super) struct Arming {
    /// The holder must read no page before the write has come, which begins by dropping them.
    early_signal: Option<Reply>,
    write: Option<Reply>,
    reads: VecDeque<Reply>,
}

impl Arming {
    pub fn serve(&mut self, device: &Device, op: &Op, reply: Reply) {
        let send = |reply: Option<Reply>| reply.into_iter().for_each(|it| it.send(device));
        match op {
            Op::Statfs if self.write.is_none() && self.reads.is_empty() => {
                self.early_signal = Some(reply);
            }
            Op::Write(..) => {
                self.write = Some(reply);
                send(self.early_signal.take());
            }
            Op::Read(io) if io.offset > 0 || self.write.is_none() => {
                self.reads.push_back(reply);
                send(self.write.take());
            }
            Op::Statfs if self.reads.len() > 1 => {
                send(self.reads.pop_front());
                reply.send(device);
            }
            Op::ListXattr { .. } => {
                self.end(device);
                reply.send(device);
            }
            _ => reply.send(device),
        }
    }

    pub fn end(&mut self, device: &Device) {
        let Self { early_signal, write, reads } = std::mem::take(self);
        early_signal.into_iter().chain(write).chain(reads).for_each(|it| it.send(device));
    }
}
