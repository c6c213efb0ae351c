//! Loading eBPF programs, and using their maps.
//!
//! The programs are short, and are put together when they are loaded, with the offsets that the
//! running kernel gives. So building needs no C compiler, and no object file is checked in.

mod assembler;
mod btf;

use std::{
    ffi::CStr,
    io,
    marker::PhantomData,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
};

pub use assembler::{Assembler, Helper, Label, Register, Test};
pub use btf::{Btf, Field};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// From `linux/bpf.h`.
const MAP_CREATE: i32 = 0;
const MAP_LOOKUP: i32 = 1;
const MAP_UPDATE: i32 = 2;
const MAP_DELETE: i32 = 3;
const PROG_LOAD: i32 = 5;
const PROG_RUN: i32 = 10;
const RAW_TRACEPOINT_OPEN: i32 = 17;
const MAP_LOOKUP_AND_DELETE: i32 = 21;
const MAP_LOOKUP_BATCH: i32 = 24;
const NO_PREALLOC: u32 = 1;
const ONLY_IF_PRESENT: u64 = 2;

/// The kernel lets only a program under a licence like its own read its memory.
pub const LICENCE: &CStr = c"Dual MIT/GPL";

/// Room for the end of the verifier's account of a program that it has refused.
const LOG_LEN: usize = 4096;

#[derive(Clone, Copy)]
pub enum MapKind {
    /// Its memory is taken at once, so only a full one refuses an entry.
    Hash,
    /// It takes memory as it fills.
    GrowingHash,
    /// A new entry may push out one that has not been used lately.
    Lru,
    Array,
    /// Its key is `()`.
    Queue,
}

/// What may be a map's key or value.
pub trait Plain: FromBytes + IntoBytes + Immutable + Copy {}
impl<T: FromBytes + IntoBytes + Immutable + Copy> Plain for T {}

pub struct Map<K, V> {
    fd: OwnedFd,
    capacity: u32,
    types: PhantomData<(K, V)>,
}

impl<K: Plain, V: Plain> Map<K, V> {
    pub fn create(kind: MapKind, capacity: u32) -> io::Result<Self> {
        let (kind, flags) = match kind {
            MapKind::Hash => (1, 0),
            MapKind::GrowingHash => (1, NO_PREALLOC),
            MapKind::Array => (2, 0),
            MapKind::Lru => (9, 0),
            MapKind::Queue => (22, 0),
        };
        let sizes = pair(size_of::<V>() as u32, capacity);
        let mut request = [pair(kind, size_of::<K>() as u32), sizes, pair(flags, 0)];
        // SAFETY: the request holds no address, and the map has the sizes of these types.
        unsafe { Ok(Self::adopt(create(MAP_CREATE, &mut request)?, capacity)) }
    }

    /// # Safety
    ///
    /// The map's keys and values must have the sizes of these types.
    pub unsafe fn adopt(fd: OwnedFd, capacity: u32) -> Self {
        Self { fd, capacity, types: PhantomData }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let mut value = V::new_zeroed();
        self.on_entry(MAP_LOOKUP, key, Some(&mut value), 0).ok().map(|()| value)
    }

    /// For a hash this needs Linux 5.14.
    pub fn take(&self, key: &K) -> Option<V> {
        let mut value = V::new_zeroed();
        self.on_entry(MAP_LOOKUP_AND_DELETE, key, Some(&mut value), 0).ok().map(|()| value)
    }

    pub fn put(&self, key: &K, mut value: V) -> io::Result<()> {
        self.on_entry(MAP_UPDATE, key, Some(&mut value), 0)
    }

    /// False if there is no such entry.
    pub fn replace(&self, key: &K, mut value: V) -> bool {
        self.on_entry(MAP_UPDATE, key, Some(&mut value), ONLY_IF_PRESENT).is_ok()
    }

    pub fn remove(&self, key: &K) {
        let _absent = self.on_entry(MAP_DELETE, key, None, 0);
    }

    /// A hash's entries. One that is there throughout is given once, whatever else changes.
    pub fn entries(&self) -> io::Result<Vec<(K, V)>> {
        let capacity = self.capacity as usize;
        let (mut keys, mut values) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut cursor = 0_u64;
        let [to_cursor, to_keys, to_values] =
            [&raw mut cursor as u64, keys.as_mut_ptr() as u64, values.as_mut_ptr() as u64];
        let mut request = [0, to_cursor, to_keys, to_values, pair(self.capacity, number(self))];
        // SAFETY: both lists have room for the count that is asked for.
        match unsafe { bpf(MAP_LOOKUP_BATCH, &mut request) } {
            // That is how the kernel says that it has come to the end.
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let [count, _] = halves(request[4]);
        // SAFETY: the kernel has filled this many, and any bits will do.
        unsafe { (keys.set_len(count as usize), values.set_len(count as usize)) };
        Ok(keys.into_iter().zip(values).collect())
    }

    fn on_entry(&self, command: i32, key: &K, value: Option<&mut V>, flags: u64) -> io::Result<()> {
        let key = if size_of::<K>() == 0 { 0 } else { &raw const *key as u64 };
        let value = value.map_or(0, |value| &raw mut *value as u64);
        // SAFETY: the key and the value have the map's sizes, and outlive the call.
        unsafe { bpf(command, &mut [pair(number(self), 0), key, value, flags]) }.map(drop)
    }
}

impl<K, V> AsFd for Map<K, V> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

#[derive(Clone, Copy)]
pub enum ProgramKind {
    SocketFilter = 1,
    RawTracepoint = 17,
}

pub struct Program(pub OwnedFd);

impl Program {
    /// The kernel lends some helpers only to a program whose `licence` is compatible with its own.
    pub fn load(kind: ProgramKind, code: Assembler, licence: &CStr) -> io::Result<Self> {
        let steps = code.finish();
        let load = |log: &mut [u8]| {
            let mut request = [
                pair(kind as u32, steps.len() as u32),
                steps.as_ptr() as u64,
                licence.as_ptr() as u64,
                pair((!log.is_empty()).into(), log.len() as u32),
                if log.is_empty() { 0 } else { log.as_mut_ptr() as u64 },
            ];
            // SAFETY: the steps, the licence and the log outlive the call.
            unsafe { create(PROG_LOAD, &mut request) }.map(Self)
        };
        // Writing the log is slow, so it is asked for only after a refusal.
        load(&mut []).map_err(|error| {
            let mut log = [0; LOG_LEN];
            let _refused_again = load(&mut log);
            let log = CStr::from_bytes_until_nul(&log).unwrap_or_default().to_string_lossy();
            match log.lines().rfind(|line| !line.starts_with("processed ")) {
                Some(cause) => io::Error::new(error.kind(), format!("{error}: {cause}")),
                None => error,
            }
        })
    }

    /// For a tracepoint.
    pub fn tracing(code: Assembler) -> io::Result<Self> {
        Self::load(ProgramKind::RawTracepoint, code, LICENCE)
    }

    /// It runs at that tracepoint until the last copy of the descriptor is closed.
    pub fn attach(&self, tracepoint: &CStr) -> io::Result<OwnedFd> {
        let mut request = [tracepoint.as_ptr() as u64, pair(number(self), 0)];
        // SAFETY: the name outlives the call.
        unsafe { create(RAW_TRACEPOINT_OPEN, &mut request) }
    }

    /// Runs a tracepoint's program now, with these arguments.
    pub fn run(&self, arguments: &[u64]) -> io::Result<u32> {
        let (size, place) = (size_of_val(arguments) as u32, arguments.as_ptr() as u64);
        let mut request = [pair(number(self), 0), 0, 0, 0, 0, pair(size, 0), place];
        // SAFETY: the arguments outlive the call.
        unsafe { bpf(PROG_RUN, &mut request) }?;
        Ok(halves(request[0])[1])
    }
}

impl AsFd for Program {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Two 32-bit fields of a request, in their order in memory.
fn pair(first: u32, second: u32) -> u64 {
    zerocopy::transmute!([first, second])
}

fn halves(word: u64) -> [u32; 2] {
    zerocopy::transmute!(word)
}

fn number(fd: impl AsFd) -> u32 {
    fd.as_fd().as_raw_fd() as u32
}

/// # Safety
///
/// As for [`bpf`], and the command must give a descriptor.
unsafe fn create(command: i32, request: &mut [u64]) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is new.
    unsafe { bpf(command, request).map(|fd| OwnedFd::from_raw_fd(fd)) }
}

/// # Safety
///
/// Each address in the request must be good for what the command does with it.
unsafe fn bpf(command: i32, request: &mut [u64]) -> io::Result<i32> {
    // The kernel writes its results into the request, whatever size that is said to have.
    let mut whole = [0_u64; 32];
    whole[..request.len()].copy_from_slice(request);
    // SAFETY: the request has the size given, and the caller answers for the rest.
    let outcome =
        unsafe { libc::syscall(libc::SYS_bpf, command, whole.as_mut_ptr(), size_of_val(request)) };
    request.copy_from_slice(&whole[..request.len()]);
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(outcome as i32) }
}
