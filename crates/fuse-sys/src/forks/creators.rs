//! Who has made a process, where that is not its parent.
//!
//! With `CLONE_PARENT` a process makes a sibling, and the report of that birth names their parent.
//! But a socket's filter runs in the thread that sends the report, which is the one that made the
//! call. So an eBPF filter notes that thread's process in a map, before the report is queued.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
};

use super::{Event, FORK, HEADERS, KIND, PARENT, PROCESS, THREAD, set_option};
use crate::bpf::{
    Assembler, Btf, Field, Helper, LICENCE, Map, MapKind, Program, ProgramKind, Register::*,
    Test::*,
};

/// With this many unread, the filter drops the report, which leaves the birth unwitnessed.
const UNREAD_MAX: u32 = 16_384;

pub struct Creators(Map<Event, u32>);

impl Creators {
    /// Replaces the socket's filter with one that admits the same reports. It needs `CAP_BPF`.
    ///
    /// Before Linux 6.10 a filter cannot ask for its process. It reads that from its task instead, which
    /// needs `CAP_PERFMON` and BTF too.
    pub fn attach(socket: &OwnedFd) -> io::Result<Self> {
        let map = Map::create(MapKind::GrowingHash, UNREAD_MAX)?;
        let load =
            |process| Program::load(ProgramKind::SocketFilter, filter(&map, process), LICENCE);
        let program = load(None)
            .or_else(|_| load(Some(Btf::of_kernel_with("fuse")?.field("task_struct.tgid")?)))?;
        // SAFETY: the value holds no address.
        unsafe { set_option(socket, libc::SO_ATTACH_BPF, &program.0.as_raw_fd()) }?;
        Ok(Self(map))
    }

    /// `None` if the parent itself has made the process.
    pub fn take(&self, event: &Event) -> Option<u32> {
        self.0.take(event)
    }
}

/// `process` is where a task has its process's id, if the filter is not to ask for that.
fn filter(map: &Map<Event, u32>, process: Option<Field>) -> Assembler {
    // The event is copied to the stack, below the word that a fetch uses, and the creator goes beneath it.
    let size = size_of::<Event>() as i16;
    let (event, creator) = (-8 - size, -8 - size - 4);
    let word = |word: usize| (Stack, event + 4 * (word - HEADERS) as i16);
    let mut code = Assembler::default();
    let [admit, refuse] = code.labels();
    code.set(R2, 4 * HEADERS as i32).point(R3, event).set(R4, i32::from(size));
    code.call(Helper::LoadPacketBytes).jump_if(R0, IsNot, 0, refuse);
    code.load(R1, word(KIND), 4).jump_if(R1, IsNot, FORK as i32, refuse);
    code.load(R1, word(THREAD), 4).load(R2, word(PROCESS), 4).jump_if(R1, IsNot, R2, refuse);
    match process {
        None => code.call(Helper::CurrentPidTgid).shift_right(R0, 32),
        Some(process) => code.call(Helper::CurrentTask).fetch(R0, R0, &[process]),
    };
    code.load(R1, word(PARENT), 4).jump_if(R0, Is, R1, admit);
    code.store((Stack, creator), R0, 4).put(map, event, creator).jump_if(R0, IsNot, 0, refuse);
    code.here(admit).exit(i32::MAX);
    code.here(refuse).exit(0);
    code
}
