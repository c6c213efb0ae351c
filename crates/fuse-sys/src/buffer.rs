//! Looking at a calling thread's memory: what it is writing out, and what it has submitted.
//!
//! These files take the lock on the thread's address space, whose holder may be waiting for one of
//! our replies. So never read them on the mount's thread.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use baton_wire::Ino;

use crate::{
    call::{Length, Write},
    init::MAX_WRITE,
};

const WORD: u64 = size_of::<u64>() as u64;
/// The most calls in one `io_submit` that are looked at.
const SUBMITTED_MAX: u64 = 1 << 16;
const AIO_READ: u16 = 0;
const AIO_WRITE: u16 = 1;
const AIO_READ_VECTOR: u16 = 7;
const AIO_WRITE_VECTOR: u16 = 8;

/// What a call's arguments say of the memory that it fills or writes out.
#[derive(Clone, Copy)]
pub enum Target {
    One {
        address: u64,
        len: u64,
    },
    /// An array of `struct iovec`.
    Vector {
        address: u64,
        count: u64,
    },
}

impl Target {
    /// How many bytes the call moves, unless it fails on the way.
    pub fn size(self, thread: u32) -> Option<u64> {
        // The kernel's `MAX_RW_COUNT`.
        let most = (1 << 31) - rustix::param::page_size() as u64;
        let lengths = parts_of(thread, self)?.into_iter().map(|part| part.end - part.start);
        Some(lengths.fold(0, u64::saturating_add).min(most))
    }
}

/// Copies these bytes of a buffer, in pieces that a `WRITE` could have. `None` if the thread could not read them all.
pub fn fetch(thread: u32, parts: &[Range<u64>], bytes: Range<u64>) -> Option<Vec<Vec<u8>>> {
    let piece = |start: u64| {
        let mut piece = vec![0_u8; MAX_WRITE.min((bytes.end - start) as usize)];
        let ours = libc::iovec { iov_base: piece.as_mut_ptr().cast(), iov_len: piece.len() };
        let theirs: Vec<_> = (within(parts, start..start + piece.len() as u64).into_iter())
            .map(|it| libc::iovec { iov_base: it.start as _, iov_len: (it.end - it.start) as _ })
            .collect();
        // SAFETY: it writes only into the piece. Unlike `/proc/PID/mem`, it heeds the pages' protection.
        let len = unsafe {
            libc::process_vm_readv(thread as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0)
        };
        (len == piece.len() as isize).then_some(piece)
    };
    bytes.clone().step_by(MAX_WRITE).map(piece).collect()
}

/// The array of pointers to `struct iocb` that `io_submit` takes. The kernel makes each of those
/// calls within that one, since we do not ask for asynchronous direct I/O.
#[derive(Clone, Copy)]
pub struct Batch {
    pub address: u64,
    pub count: u64,
}

/// One read or write of a batch.
pub struct Submitted {
    thread: u32,
    descriptor: u32,
    target: Target,
    offset: u64,
    pub is_write: bool,
    /// Those of `pwritev2`.
    pub flags: i32,
}

impl Batch {
    /// The call that has its `struct iocb` at this address, or else the batch's only one, if that writes.
    pub fn write_at(self, thread: u32, block: Option<u64>) -> Option<(Write, Target)> {
        let call = match block {
            Some(block) => Submitted::at(&Memory::of(thread)?, thread, block),
            None => (self.count == 1).then(|| self.calls(thread)?.pop())?,
        };
        let call = call.filter(|it| it.is_write)?;
        let length = match call.target {
            Target::One { len, .. } => Length::Bytes(len),
            Target::Vector { count, .. } => Length::Buffers(count),
        };
        Some((Write { flags: call.flags, length }, call.target))
    }

    /// One that cannot be read is not under way: it has ended, or will fail.
    pub fn calls(self, thread: u32) -> Option<Vec<Submitted>> {
        let memory = Memory::of(thread)?;
        let blocks = memory.words(self.address, self.count.min(SUBMITTED_MAX))?;
        Some(blocks.into_iter().filter_map(|it| Submitted::at(&memory, thread, it)).collect())
    }
}

impl Submitted {
    fn at(memory: &Memory, thread: u32, block: u64) -> Option<Self> {
        let [_, flags, kind, address, count, offset] = memory.words(block, 6)?[..] else {
            return None;
        };
        let target = match kind as u16 {
            AIO_READ | AIO_WRITE => Target::One { address, len: count },
            AIO_READ_VECTOR | AIO_WRITE_VECTOR => Target::Vector { address, count },
            _ => return None,
        };
        let is_write = matches!(kind as u16, AIO_WRITE | AIO_WRITE_VECTOR);
        let (descriptor, flags) = ((kind >> 32) as u32, (flags >> 32) as i32);
        Some(Self { thread, descriptor, target, offset, is_write, flags })
    }

    /// The addresses that it has for these bytes of the file.
    pub fn parts_for(&self, offset: u64, len: u64) -> Vec<Range<u64>> {
        let Some(before) = offset.checked_sub(self.offset) else { return Vec::new() };
        within(&parts_of(self.thread, self.target).unwrap_or_default(), before..before + len)
    }

    pub fn may_be_for(&self, ino: Ino) -> bool {
        file_of(self.thread, self.descriptor).is_none_or(|it| it == ino)
    }
}

pub(crate) struct Memory(File);

impl Memory {
    pub fn of(thread: u32) -> Option<Self> {
        crate::shortage::outwait(|| File::open(format!("/proc/{thread}/mem"))).ok().map(Self)
    }

    pub fn words(&self, address: u64, count: u64) -> Option<Vec<u64>> {
        let mut bytes = vec![0; (count * WORD) as usize];
        self.0.read_exact_at(&mut bytes, address).ok()?;
        Some(bytes.as_chunks().0.iter().map(|it| u64::from_ne_bytes(*it)).collect())
    }
}

/// The addresses of a buffer.
pub fn parts_of(thread: u32, target: Target) -> Option<Vec<Range<u64>>> {
    let words = match target {
        Target::One { address, len } => vec![address, len],
        Target::Vector { address, count } if count <= libc::UIO_MAXIOV as u64 => {
            Memory::of(thread)?.words(address, 2 * count)?
        }
        _ => return None,
    };
    Some(words.as_chunks().0.iter().map(|&[start, len]| start..start.saturating_add(len)).collect())
}

/// The addresses of these bytes of a buffer that is in parts.
fn within(parts: &[Range<u64>], bytes: Range<u64>) -> Vec<Range<u64>> {
    let mut before = 0_u64;
    let clip = |part: &Range<u64>| {
        let len = part.end - part.start;
        let at = |place: u64| part.start + place.saturating_sub(before).min(len);
        let clipped = at(bytes.start)..at(bytes.end);
        before = before.saturating_add(len);
        clipped
    };
    parts.iter().map(clip).filter(|part| !part.is_empty()).collect()
}

/// The inode number behind a descriptor, from Linux 5.14 on. It asks nothing of the file system.
pub(crate) fn file_of(thread: u32, descriptor: u32) -> Option<Ino> {
    let info = std::fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    info.lines().find_map(|line| line.strip_prefix("ino:"))?.trim().parse().ok().map(Ino)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_may_begin_and_end_inside_the_parts() {
        let parts = [100..110, 50..50, 200..220, 0..5];
        assert_eq!(within(&parts, 4..15), [104..110, 200..205]);
        assert!(within(&parts, 35..36).is_empty());
    }
}
