//! Finding the buffer behind a `WRITE` that was submitted through `io_uring`, or in a batch of AIO.
//!
//! No argument of a system call says which that is. But the request points to the call's `kiocb`, which lies within the
//! kernel's record of the submission. That record stays as it is until the request has been answered.

use std::{
    io,
    ops::Range,
    sync::{Mutex, PoisonError},
};

use super::{Listing, appends::find_kiocb, search_request};
use crate::{
    bpf::{Assembler, Btf, Field, Map, MapKind, Program, Register::*},
    caller,
    device::Device,
};

const WORD: Field = Field { offset: 0, size: size_of::<u64>() };
/// What the search gives if it has left a word.
const FOUND: i32 = 8;
const IORING_OP_WRITE: u64 = 23;

pub struct Submissions {
    find: Program,
    read: Program,
    /// A program can return only half a word, so each leaves its result here.
    word: Mutex<Map<u32, u64>>,
    flags: Field,
    position: Field,
    /// These are missing from a kernel that has been built without that interface.
    ring: Option<RingLayout>,
    aio: Option<(i32, Field)>,
}

struct RingLayout {
    kiocb: i32,
    total: Field,
    operation: Field,
    address: Field,
    state: Field,
    iterator: i32,
    kind: Field,
    /// The kinds for one buffer and for a vector. A registered buffer's has pages, and no addresses.
    kinds: [u32; 2],
    base: Field,
    skipped: Field,
    left: Field,
    parts: Field,
}

/// A write through `io_uring`. It looks the same at each of its pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RingWrite {
    kiocb: u64,
    pub appends: bool,
    pub total: u64,
    /// The offset that the kernel gave its first piece.
    pub start: u64,
}

impl RingLayout {
    fn of(btf: &Btf) -> io::Result<Self> {
        let kind = |name| btf.constant("iter_type", name);
        Ok(Self {
            kiocb: btf.offset("io_kiocb.cmd")?,
            total: btf.field("io_kiocb.cqe.res")?,
            operation: btf.field("io_kiocb.opcode")?,
            address: btf.field("io_rw.addr")?,
            state: btf.field("io_kiocb.async_data")?,
            // The second is its place before Linux 6.10.
            iterator: btf
                .offset("io_async_rw.iter")
                .or_else(|_| btf.offset("io_async_rw.s.iter"))?,
            kind: btf.field("iov_iter.iter_type")?,
            kinds: [kind("ITER_UBUF")?, kind("ITER_IOVEC")?],
            // The pointer to a vector is in the same union.
            base: btf.field("iov_iter.ubuf")?,
            skipped: btf.field("iov_iter.iov_offset")?,
            left: btf.field("iov_iter.count")?,
            parts: btf.field("iov_iter.nr_segs")?,
        })
    }
}

impl Submissions {
    pub fn load() -> io::Result<Self> {
        const KEY: i16 = -16;
        const VALUE: i16 = -24;
        let (btf, word) = (Btf::of_kernel_with("fuse")?, Map::create(MapKind::Array, 1)?);
        let leave_word = |code: &mut Assembler| {
            code.set(R0, 0).store((Stack, KEY), R0, size_of::<u32>());
            code.store((Stack, VALUE), R6, WORD.size).put(&word, KEY, VALUE).exit(FOUND);
        };
        let mut read = Assembler::default();
        leave_word(read.load(R6, (R1, 0), WORD.size).fetch(R6, R6, &[WORD]));
        Ok(Self {
            find: find_kiocb(&btf, leave_word)?,
            read: Program::tracing(read)?,
            word: word.into(),
            flags: btf.field("kiocb.ki_flags")?,
            position: btf.field("kiocb.ki_pos")?,
            ring: RingLayout::of(&btf).ok(),
            aio: btf.offset("aio_kiocb.rw").ok().zip(btf.field("aio_kiocb.ki_res.obj").ok()),
        })
    }

    /// The address of the caller's `struct iocb`, for an unanswered write whose thread is in `io_submit`.
    pub fn aio_block(&self, device: &Device, unique: u64) -> Option<u64> {
        let (kiocb, block) = self.aio?;
        self.read(self.kiocb(device, unique)? - kiocb as u64, block)
    }

    /// For an unanswered write whose thread is asleep. `None` if that is not working for a ring.
    pub fn ring_write(&self, device: &Device, unique: u64, thread: u32) -> Option<RingWrite> {
        caller::is_in_ring_write(thread).then(|| self.ring_write_at(self.kiocb(device, unique)?))?
    }

    /// Whether an unanswered write is of the same call as that earlier one.
    pub fn continues(&self, device: &Device, unique: u64, first: RingWrite) -> bool {
        self.kiocb(device, unique).and_then(|kiocb| self.ring_write_at(kiocb)) == Some(first)
    }

    /// The addresses of what follows the bytes that have been `sent`, with the unanswered request's. The kernel's copy
    /// of a vector is read, since the program may have used its own again.
    pub fn rest_of(&self, write: RingWrite, sent: u64) -> Option<Vec<Range<u64>>> {
        let (layout, left) = (self.ring.as_ref()?, write.total - sent);
        let one_part = |start: u64| Vec::from_iter(std::iter::once(start..start + left));
        let submission = write.kiocb - layout.kiocb as u64;
        let state = self.read(submission, layout.state)?;
        // Before Linux 6.10 the iterator of a single buffer is on the thread's stack.
        if state == 0 {
            let is_single = self.read(submission, layout.operation)? == IORING_OP_WRITE;
            return is_single
                .then(|| Some(one_part(self.read(write.kiocb, layout.address)? + sent)))?;
        }
        let field = |field| self.read(state + layout.iterator as u64, field);
        let (kind, base, skipped) =
            (field(layout.kind)? as u32, field(layout.base)?, field(layout.skipped)?);
        if field(layout.left)? != left {
            return None;
        }
        if kind == layout.kinds[0] {
            return Some(one_part(base + skipped));
        }
        let count = field(layout.parts).filter(|it| *it <= libc::UIO_MAXIOV as u64)?;
        let part = |number: u64| {
            let word = |at: u64| self.read(base + (2 * number + at) * WORD.size as u64, WORD);
            let (start, len) = (word(0)?, word(1)?);
            Some(start + if number == 0 { skipped } else { 0 }..start + len)
        };
        (kind == layout.kinds[1]).then(|| (0..count).map(part).collect())?
    }

    fn ring_write_at(&self, kiocb: u64) -> Option<RingWrite> {
        let layout = self.ring.as_ref()?;
        let total = self.read(kiocb - layout.kiocb as u64, layout.total)?;
        // The kernel's `IOCB_APPEND` is that flag.
        let appends = self.read(kiocb, self.flags)? as i32 & libc::RWF_APPEND != 0;
        // `fuse_direct_io` moves the position only after the last piece.
        Some(RingWrite { kiocb, appends, total, start: self.read(kiocb, self.position)? })
    }

    fn kiocb(&self, device: &Device, unique: u64) -> Option<u64> {
        let word = self.word.lock().unwrap_or_else(PoisonError::into_inner);
        let found = search_request(&self.find, device, unique).ok()?;
        (found != Listing::Done as u32).then(|| word.get(&0))?
    }

    fn read(&self, address: u64, Field { offset, size }: Field) -> Option<u64> {
        let word = self.word.lock().unwrap_or_else(PoisonError::into_inner);
        self.read.run(&[address.wrapping_add(offset as u64)]).ok()?;
        let (word, spare) = (word.get(&0)?, 8 * (WORD.size - size));
        Some(if cfg!(target_endian = "little") { word << spare >> spare } else { word >> spare })
    }
}
