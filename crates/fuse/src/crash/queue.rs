//! The requests that a crashed daemon left unanswered.
//!
//! The kernel sends them again when asked to, since Linux 6.9. Those that only look are kept for the
//! successor. A change may have been made already and must not be made twice (I6), so it fails.

use std::{
    collections::VecDeque,
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

use baton_fuse_proto::{
    abi::{RESENT, flag},
    request::{self, Op, Request},
};
use baton_fuse_sys::{caller, connection::BUFFER_LEN, device::Device};
use baton_wire::Errno;
use bytes::Bytes;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno as OsError,
};

use crate::barrier::Barriers;

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// A process that has not gone by then has a thread that waits behind some program's request.
const STUCK_AFTER: Duration = Duration::from_millis(1500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Queue {
    /// The requests that the successor is to serve.
    pub kept: VecDeque<Bytes>,
    /// The handles through which a mapping's pages were being saved. The kernel will not try again.
    pub lost_pages: Vec<u64>,
    /// The numbers of all that the daemon had not answered.
    pub unanswered: baton_host::Set<u64>,
    /// The threads that have been given an error.
    pub failed: baton_host::Set<u32>,
}

/// Empties the kernel's queue. It returns once the dead daemon has let go of its data directory and
/// its port, which may take failing some requests.
pub fn take_over(device: &Device, daemon: Option<(u32, &OwnedFd)>) -> io::Result<Queue> {
    device.resend()?;
    let (mut queue, mut buffer, began) = (Queue::default(), vec![0; BUFFER_LEN], Instant::now());
    loop {
        let has_gone = daemon.is_none_or(|(_, process)| {
            poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(1)
        });
        while let Some(message) = read(device, &mut buffer)? {
            let Some((request, op)) = request::decode(&message) else { continue };
            queue.unanswered.insert(request.unique & !RESENT);
            let is_repeat = request.unique & RESENT != 0 && changes_something(&request, &op);
            if is_repeat
                || (can_fail(&request, &op)
                    && daemon.is_some_and(|(pid, _)| caller::is_from_process(&request, pid)))
            {
                queue.fail(device, &request, &op);
            } else {
                queue.kept.push_back(message);
            }
        }
        if has_gone {
            return Ok(queue);
        }
        if began.elapsed() > GIVE_UP_AFTER {
            return Err(io::Error::other("the dead daemon is stuck in the kernel"));
        }
        if began.elapsed() > STUCK_AFTER {
            queue.fail_oldest(device);
        }
    }
}

fn read(device: &Device, buffer: &mut [u8]) -> io::Result<Option<Bytes>> {
    loop {
        match rustix::io::read(device, &mut *buffer) {
            Ok(len) => return Ok(Some(Bytes::copy_from_slice(&buffer[..len]))),
            Err(OsError::AGAIN) => return Ok(None),
            Err(OsError::NOENT | OsError::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

impl Queue {
    fn fail_oldest(&mut self, device: &Device) {
        let oldest = self.kept.iter().enumerate().find_map(|(at, message)| {
            let (request, op) = request::decode(message)?;
            can_fail(&request, &op).then_some((at, request, op))
        });
        if let Some((at, request, op)) = oldest {
            self.kept.remove(at);
            self.fail(device, &request, &op);
        }
    }

    fn fail(&mut self, device: &Device, request: &Request, op: &Op) {
        if let Op::Write(io, _) = op
            && io.io_flags & flag::WRITE_CACHE != 0
        {
            self.lost_pages.push(io.handle);
        }
        tracing::warn!(pid = request.pid, ino = %request.ino, "EIO: the daemon crashed during this call");
        self.failed.insert(request.pid);
        device.fail(request.unique, Errno::IO);
    }
}

/// The others hold nothing up, and the successor needs them to keep its books.
fn can_fail(request: &Request, op: &Op) -> bool {
    !matches!(op, Op::Forget(_) | Op::Interrupt { .. } | Op::Release { .. })
        && !Barriers::is_trip(request, op)
}

/// Locks have ended with the session, and a flush or a sync only reports what became of writes.
fn changes_something(request: &Request, op: &Op) -> bool {
    let only_looks = matches!(
        op,
        Op::Lookup(_)
            | Op::GetAttr(_)
            | Op::ReadLink
            | Op::Open(_)
            | Op::Read(_)
            | Op::Seek(_)
            | Op::Fsync { .. }
            | Op::Flush(_)
            | Op::OpenDir
            | Op::ReadDir { .. }
            | Op::ReleaseDir { .. }
            | Op::GetXattr { .. }
            | Op::ListXattr { .. }
            | Op::TestLock(_)
            | Op::Lock { .. }
            | Op::Statfs
            | Op::Nothing
            | Op::Refused(_)
    );
    can_fail(request, op) && !only_looks
}
