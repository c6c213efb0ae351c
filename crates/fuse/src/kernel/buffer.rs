//! Looking at the memory into which a thread is reading.
//!
//! These files take the lock on the thread's address space, whose holder may be waiting for one of
//! our replies. So never read them on the mount's thread.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use baton_wire::Ino;

/// In an entry of `pagemap`.
const IS_PRESENT: u64 = 1 << 63;
const WORD: u64 = size_of::<u64>() as u64;
/// The most reads in one `io_submit` that are looked at.
const SUBMITTED_MAX: u64 = 1 << 16;
const AIO_READ: u16 = 0;
const AIO_READ_VECTOR: u16 = 7;

/// What a call's arguments say of the memory that it fills.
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
    /// An array of pointers to `struct iocb`. The kernel makes each of those reads within the call,
    /// since we do not ask for asynchronous direct I/O.
    Submitted {
        address: u64,
        count: u64,
    },
}

/// The part of a call that one request asks for.
#[derive(Clone, Copy)]
pub struct Piece {
    pub ino: Ino,
    pub offset: u64,
    pub len: u64,
    /// How much earlier requests have filled.
    pub filled: u64,
}

pub struct Buffer {
    thread: u32,
    parts: Vec<Range<u64>>,
    /// The call has room for more after it.
    pub has_sequel: bool,
}

impl Buffer {
    pub fn of(thread: u32, target: Target, piece: Piece) -> Option<Self> {
        let whole = |target| parts_of(thread, target);
        let Target::Submitted { address, count } = target else {
            let (whole, end) = (whole(target)?, piece.filled + piece.len);
            let has_sequel = !within(&whole, end..end + 1).is_empty();
            return Some(Self { thread, parts: within(&whole, piece.filled..end), has_sequel });
        };
        // Nothing says which of the reads this is, so it is all those that it could be.
        let (memory, mut parts) = (Memory::of(thread)?, Vec::new());
        for pointer in memory.words(address, count.min(SUBMITTED_MAX))? {
            let Some(&[_, _, kind, address, count, offset]) = memory.words(pointer, 6).as_deref()
            else {
                continue;
            };
            let target = match kind as u16 {
                AIO_READ => Target::One { address, len: count },
                AIO_READ_VECTOR => Target::Vector { address, count },
                _ => continue,
            };
            let Some(filled) = piece.offset.checked_sub(offset) else { continue };
            let own = within(&whole(target).unwrap_or_default(), filled..filled + piece.len);
            if !own.is_empty()
                && file_of(thread, (kind >> 32) as u32).is_none_or(|it| it == piece.ino)
            {
                parts.extend(own);
            }
        }
        Some(Self { thread, parts, has_sequel: false })
    }

    /// Whether every page of it is in the thread's page table.
    pub fn is_mapped(&self) -> Option<bool> {
        let page = rustix::param::page_size() as u64;
        let table = Memory(File::open(format!("/proc/{}/pagemap", self.thread)).ok()?);
        for part in &self.parts {
            let (first, end) = (part.start / page, part.end.div_ceil(page));
            if table.words(first * WORD, end - first)?.iter().any(|it| it & IS_PRESENT == 0) {
                return Some(false);
            }
        }
        Some(true)
    }

    /// The files whose shared mappings it lies in, and where in each.
    pub fn places(&self) -> Option<Vec<(Ino, Range<u64>)>> {
        let maps = std::fs::read(format!("/proc/{}/maps", self.thread)).ok()?;
        let mut places = Vec::new();
        for (mapping, offset, ino) in
            String::from_utf8_lossy(&maps).lines().filter_map(shared_mapping)
        {
            let at =
                |address: u64| offset + (address.clamp(mapping.start, mapping.end) - mapping.start);
            let parts = self.parts.iter().map(|part| at(part.start)..at(part.end));
            places.extend(parts.filter(|part| !part.is_empty()).map(|part| (ino, part)));
        }
        Some(places)
    }
}

struct Memory(File);

impl Memory {
    fn of(thread: u32) -> Option<Self> {
        File::open(format!("/proc/{thread}/mem")).ok().map(Self)
    }

    fn words(&self, address: u64, count: u64) -> Option<Vec<u64>> {
        let mut bytes = vec![0; (count * WORD) as usize];
        self.0.read_exact_at(&mut bytes, address).ok()?;
        Some(bytes.as_chunks().0.iter().map(|it| u64::from_ne_bytes(*it)).collect())
    }
}

fn parts_of(thread: u32, target: Target) -> Option<Vec<Range<u64>>> {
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
fn file_of(thread: u32, descriptor: u32) -> Option<Ino> {
    let info = std::fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    info.lines().find_map(|line| line.strip_prefix("ino:"))?.trim().parse().ok().map(Ino)
}

/// A line of `maps` has addresses, permissions, an offset, a device and an inode number.
fn shared_mapping(line: &str) -> Option<(Range<u64>, u64, Ino)> {
    let mut words = line.split_whitespace();
    let (start, end) = words.next()?.split_once('-')?;
    words.next().filter(|permissions| permissions.ends_with('s'))?;
    let hex = |word| u64::from_str_radix(word, 16).ok();
    Some((hex(start)?..hex(end)?, hex(words.next()?)?, Ino(words.nth(1)?.parse().ok()?)))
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

    #[test]
    fn only_shared_mappings_count() {
        let line = |mode| format!("7f00-8f00 rw-{mode} 00003000 00:2f 77    /farm/a b");
        assert_eq!(shared_mapping(&line('s')), Some((0x7f00..0x8f00, 0x3000, Ino(77))));
        assert_eq!(shared_mapping(&line('p')), None);
    }
}
