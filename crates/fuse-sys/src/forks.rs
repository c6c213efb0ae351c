//! The kernel's feed of new processes: the process events connector.

mod creators;

use std::{
    fs, io,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::fs::MetadataExt,
    },
};

use rustix::{
    io::Errno as OsError,
    net::{
        AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, bind,
        netlink::{self, SocketAddrNetlink},
        recvfrom, send, socket_with, sockopt,
    },
    time::{ClockId, clock_gettime},
};
use zerocopy::IntoBytes;

use self::creators::Creators;

/// Events have the numbers and the clock of the machine's first namespaces, whose inodes are fixed.
const FIRST_NAMESPACES: [(&str, u64); 3] =
    [("pid", 0xefff_fffc), ("user", 0xefff_fffd), ("time", 0xefff_fffa)];
/// Room for some 80,000 births while the daemon is stopped. Only what is queued takes memory.
const QUEUE_BYTES: usize = 32 << 20;
/// `CN_IDX_PROC`, `CN_VAL_PROC`, `PROC_CN_MCAST_LISTEN` and `PROC_EVENT_FORK`.
const CONNECTOR: [u32; 2] = [1, 1];
const LISTEN: u32 = 1;
const FORK: u32 = 1;
/// The headers of netlink and of the connector take this many words.
const HEADERS: usize = 9;
/// Where an event's words are.
const KIND: usize = HEADERS;
const TIME: usize = HEADERS + 2;
const PARENT: usize = HEADERS + 5;
const THREAD: usize = HEADERS + 6;
const PROCESS: usize = HEADERS + 7;
const NANOS_PER_TICK: u64 = 10_000_000;

type Event = [u32; PROCESS + 1 - HEADERS];

pub struct Fork {
    /// The process that made the call, as far as the kernel can tell us.
    pub parent: u32,
    pub child: u32,
    /// No earlier than the child's start as `/proc` gives it, and in the same unit.
    pub at: u64,
}

pub struct Forks {
    socket: OwnedFd,
    creators: Option<Creators>,
}

impl Forks {
    /// This fails in a container, and may without `CAP_NET_ADMIN`.
    pub fn subscribe() -> io::Result<Self> {
        for (kind, first) in FIRST_NAMESPACES {
            if fs::metadata(format!("/proc/self/ns/{kind}")).is_ok_and(|it| it.ino() != first) {
                return Err(io::Error::other(format!("the node has its own {kind} namespace")));
            }
        }
        let (flags, protocol) = (SocketFlags::CLOEXEC, Some(netlink::CONNECTOR));
        let socket = socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol)?;
        sockopt::set_socket_recv_buffer_size_force(&socket, QUEUE_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, QUEUE_BYTES))?;
        admit_only_new_processes(&socket)?;
        let creators = Creators::attach(&socket);
        if let Err(error) = &creators {
            tracing::debug!(%error, "cannot tell who has made a process with CLONE_PARENT");
        }
        bind(&socket, &SocketAddrNetlink::new(0, CONNECTOR[0]))?;
        // The longer request spares the kernel the other events. Before 6.6 it is ignored.
        for request in [&[LISTEN][..], &[LISTEN, FORK]] {
            let mut words = [&[0; 4][..], &CONNECTOR, &[0; 3], request].concat();
            words[0] = words.as_bytes().len() as u32;
            let length = (request.as_bytes().len() as u16).to_ne_bytes();
            words[HEADERS - 1].as_mut_bytes()[..2].copy_from_slice(&length);
            send(&socket, words.as_bytes(), SendFlags::empty())?;
        }
        Ok(Self { socket, creators: creators.ok() })
    }

    /// If not, a process that another has made its sibling is reported as made by their parent.
    pub fn knows_creators(&self) -> bool {
        self.creators.is_some()
    }

    /// Gives what is queued, in order, and whether later events have been dropped. A process's
    /// birth is queued before it first runs.
    pub fn drain(&self) -> (Vec<Fork>, bool) {
        self.drain_with(|| {})
    }

    /// `before_read` lets a test choose the moment of a birth.
    fn drain_with(&self, mut before_read: impl FnMut()) -> (Vec<Fork>, bool) {
        let nanos = |clock| {
            let now = clock_gettime(clock);
            now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
        };
        let (mut forks, mut overflowed_by) = (Vec::new(), None);
        loop {
            before_read();
            let mut words = [0_u32; PROCESS + 1];
            let sender = match recvfrom(&self.socket, words.as_mut_bytes(), RecvFlags::DONTWAIT) {
                Ok((.., sender)) => sender.and_then(|it| SocketAddrNetlink::try_from(it).ok()),
                // The kernel says so at once, and queues no more until the older events are read.
                Err(OsError::NOBUFS) => {
                    overflowed_by.get_or_insert_with(|| nanos(ClockId::Monotonic));
                    continue;
                }
                Err(error) => return (forks, overflowed_by.is_some() || error != OsError::AGAIN),
            };
            if sender.is_some_and(|it| it.pid() == 0) {
                let mut time = 0_u64;
                time.as_mut_bytes().copy_from_slice(words[TIME..][..2].as_bytes());
                let event = words.last_chunk().zip(self.creators.as_ref());
                let creator = event.and_then(|(event, creators)| creators.take(event));
                // It comes after the gap, in which its parent's number may have changed hands.
                if overflowed_by.is_some_and(|it| it <= time) {
                    continue;
                }
                // The event's clock stands still in a suspension. In this order we can only err late.
                let awake = nanos(ClockId::Monotonic);
                let at = (time + nanos(ClockId::Boottime) - awake) / NANOS_PER_TICK;
                let parent = creator.unwrap_or(words[PARENT]);
                forks.push(Fork { parent, child: words[PROCESS], at });
            }
        }
    }
}

impl AsFd for Forks {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// New threads are reported too, and would fill the queue.
fn admit_only_new_processes(socket: &OwnedFd) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC, BPF_RET, BPF_TAX, BPF_W, BPF_X};
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |word: usize| step(BPF_LD | BPF_W | BPF_ABS, 4 * word as u32, 0);
    let mut steps = [
        load(KIND),
        step(BPF_JMP | BPF_JEQ, FORK.to_be(), 5),
        load(THREAD),
        step(BPF_MISC | BPF_TAX, 0, 0),
        load(PROCESS),
        step(BPF_JMP | BPF_JEQ | BPF_X, 0, 1),
        step(BPF_RET, u32::MAX, 0),
        step(BPF_RET, 0, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the kernel copies the steps, which outlive the call.
    unsafe { set_option(socket, libc::SO_ATTACH_FILTER, &program) }
}

/// # Safety
///
/// Each address in the value must be good for what the option does with it.
unsafe fn set_option<T>(socket: &OwnedFd, option: i32, value: &T) -> io::Result<()> {
    let (value, size) = ((&raw const *value).cast(), size_of::<T>() as u32);
    // SAFETY: the value has that size, and the caller answers for the rest.
    let status =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, option, value, size) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    fn beget() -> u32 {
        let mut child = Command::new("true").spawn().unwrap();
        child.wait().unwrap();
        child.id()
    }

    /// The kernel begins to queue again as soon as the older events have been read.
    #[test]
    fn a_birth_that_follows_an_overflow_is_not_given_with_those_before_it() {
        let Ok(forks) = Forks::subscribe() else { return eprintln!("births cannot be followed") };
        let set_room = |bytes| sockopt::set_socket_recv_buffer_size(&forks, bytes).unwrap();
        let early = beget();
        set_room(0);
        (0..20).for_each(|_| _ = beget());
        set_room(QUEUE_BYTES);
        let mut late = None;
        let (born, has_overflowed) = forks.drain_with(|| {
            let mut queue = [PollFd::new(&forks, PollFlags::IN)];
            if poll(&mut queue, Some(&Timespec::default())) == Ok(0) {
                late.get_or_insert_with(beget);
            }
        });
        let is_given = |pid| born.iter().any(|it| it.child == pid);
        assert!(has_overflowed && is_given(early));
        assert!(!late.is_some_and(is_given));
    }
}
