//! Who has made a process, where that is not its parent.
//!
//! With `CLONE_PARENT` a process makes a sibling, and the report of that birth names their parent.
//! But a socket's filter runs in the thread that sends the report, which is the one that made the
//! call. So an eBPF filter notes that thread's process in a map, before the report is queued.

use std::{
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use zerocopy::IntoBytes;

use super::{Event, FORK, HEADERS, KIND, PARENT, PROCESS, THREAD, set_option};

/// With this many unread, the filter drops the report, which leaves the birth unwitnessed.
const UNREAD_MAX: u32 = 16_384;

/// From `linux/bpf.h`: commands, types and a flag, the kernel's helpers, and operations.
const MAP_CREATE: i32 = 0;
const PROG_LOAD: i32 = 5;
const MAP_LOOKUP_AND_DELETE: i32 = 21;
const HASH: u32 = 1;
const SOCKET_FILTER: u32 = 1;
const NO_PREALLOC: u32 = 1;
const MAP_UPDATE: i32 = 2;
const CURRENT_PID_TGID: i32 = 14;
const LOAD_BYTES: i32 = 26;
const ADD: u8 = 0x07;
const SET_WIDE: u8 = 0x18;
const SKIP_IF_SAME: u8 = 0x1d;
const SKIP_UNLESS: u8 = 0x55;
const SKIP_UNLESS_SAME: u8 = 0x5d;
const LOAD: u8 = 0x61;
const STORE: u8 = 0x63;
const SHIFT_RIGHT: u8 = 0x77;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;
const SET: u8 = 0xb7;
const COPY: u8 = 0xbf;
/// The register that points above the stack, and the source that marks a value as a map's descriptor.
const STACK: u8 = 10;
const A_MAP: u8 = 1;

pub struct Creators(OwnedFd);

impl Creators {
    /// Replaces the socket's filter with one that admits the same reports. It needs `CAP_BPF` and
    /// Linux 6.10, before which a filter cannot ask for its process.
    pub fn attach(socket: &OwnedFd) -> io::Result<Self> {
        let sizes = [size_of::<Event>(), size_of::<u32>()].map(|it| it as u32);
        // SAFETY: the request holds no address.
        let map =
            unsafe { create(MAP_CREATE, &[HASH, sizes[0], sizes[1], UNREAD_MAX, NO_PREALLOC]) }?;
        let (steps, licence) = (filter(&map), c"");
        let mut request = [0, steps.as_ptr() as u64, licence.as_ptr() as u64];
        request[0].as_mut_bytes().copy_from_slice([SOCKET_FILTER, steps.len() as u32].as_bytes());
        // SAFETY: the kernel copies the steps and the licence, which outlive the call.
        let program = unsafe { create(PROG_LOAD, &request) }?;
        // SAFETY: the value holds no address.
        unsafe { set_option(socket, libc::SO_ATTACH_BPF, &program.as_raw_fd()) }?;
        Ok(Self(map))
    }

    /// `None` if the parent itself has made the process.
    pub fn take(&self, event: &Event) -> Option<u32> {
        let mut creator = 0_u32;
        let mut request = [0, event.as_ptr() as u64, &raw mut creator as u64];
        request[0].as_mut_bytes()[..4].copy_from_slice(self.0.as_raw_fd().as_bytes());
        // SAFETY: the key and the value have the map's sizes, and outlive the call.
        unsafe { bpf(MAP_LOOKUP_AND_DELETE, &request) }.ok().map(|_| creator)
    }
}

/// An operation, its two registers, an offset and a value.
#[derive(Clone, Copy)]
#[repr(C)]
struct Step(u8, u8, i16, i32);

fn filter(map: &OwnedFd) -> Vec<Step> {
    let step = |operation, to: u8, from: u8, offset, value| {
        let registers =
            if cfg!(target_endian = "little") { from << 4 | to } else { to << 4 | from };
        Step(operation, registers, offset, value)
    };
    // The event is copied to the top of the stack, and the creator goes beneath it.
    let size = size_of::<Event>() as i16;
    let (event, creator) = (-size, -size - 4);
    let load = |to, word: usize| step(LOAD, to, STACK, event + 4 * (word - HEADERS) as i16, 0);
    let set = |to, value| step(SET, to, 0, 0, value);
    let point = |to, at: i16| [step(COPY, to, STACK, 0, 0), step(ADD, to, 0, 0, at.into())];
    let call = |helper| step(CALL, 0, 0, 0, helper);
    let skip_unless = |register, value, steps| step(SKIP_UNLESS, register, 0, steps, value);
    let exit = step(EXIT, 0, 0, 0, 0);
    let refuse = [set(0, 0), exit];
    [
        &point(3, event)[..],
        &[set(2, 4 * HEADERS as i32), set(4, size.into()), call(LOAD_BYTES)],
        // What is no new process goes to the first refusal.
        &[skip_unless(0, 0, 5), load(1, KIND), skip_unless(1, FORK as i32, 3)],
        &[load(1, THREAD), load(2, PROCESS), step(SKIP_IF_SAME, 1, 2, 2, 0)],
        &refuse,
        &[call(CURRENT_PID_TGID), step(SHIFT_RIGHT, 0, 0, 0, 32), load(1, PARENT)],
        &[step(SKIP_UNLESS_SAME, 0, 1, 2, 0), set(0, i32::MAX), exit],
        &[step(STORE, STACK, 0, creator, 0)],
        &[step(SET_WIDE, 1, A_MAP, 0, map.as_raw_fd()), step(0, 0, 0, 0, 0)],
        &point(2, event),
        &point(3, creator),
        &[set(4, 0), call(MAP_UPDATE), skip_unless(0, 0, 2), set(0, i32::MAX), exit],
        &refuse,
    ]
    .concat()
}

/// # Safety
///
/// As for [`bpf`], and the command must give a descriptor.
unsafe fn create<T>(command: i32, request: &T) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is new.
    unsafe { bpf(command, request).map(|fd| OwnedFd::from_raw_fd(fd)) }
}

/// # Safety
///
/// Each address in the request must be good for what the command does with it.
unsafe fn bpf<T>(command: i32, request: &T) -> io::Result<i32> {
    // SAFETY: the request has the size given, and the caller answers for the rest.
    let outcome =
        unsafe { libc::syscall(libc::SYS_bpf, command, &raw const *request, size_of::<T>()) };
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(outcome as i32) }
}
