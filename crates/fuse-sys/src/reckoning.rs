//! What a waiting call has reckoned from the kernel's size of a file, which it takes without asking.
//!
//! These read the caller's memory, which can wait for any file system. Run them on a thread of their own.

use std::{fs::File, os::unix::fs::FileExt};

use baton_wire::Ino;

use crate::{buffer::file_of, call::Call, caller};

/// The numbers of these calls in a 32-bit x86 program.
const COPY_32: libc::c_long = 377;
const FCNTL_32: [libc::c_long; 2] = [55, 221];
/// Its commands whose offsets have 32 bits. The others have 64, and neither layout has padding.
const NARROW_LOCKS: [u64; 3] = [5, 6, 7];

/// Where a lock is counted from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The start of the file, or the descriptor's position.
    Elsewhere,
    /// The end, with this `l_start` and `l_len`.
    End(i64, i64),
}

impl Call {
    pub fn is_copy(self) -> bool {
        self.number() == libc::SYS_copy_file_range
            || cfg!(target_arch = "x86_64") && self.number() == COPY_32
    }

    /// The file that a `copy_file_range` reads. It may be on another mount.
    pub fn copied_file(self, thread: u32) -> Option<Ino> {
        file_of(thread, self.arguments()[0] as u32)
    }

    /// The offset from which a `copy_file_range` reads.
    pub fn copies_from(self, thread: u32) -> Option<u64> {
        match self.arguments() {
            [descriptor, 0, ..] => {
                let info = caller::read(thread, &format!("fdinfo/{}", descriptor as u32))?;
                info.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
            }
            [_, address, ..] => memory(thread, address).map(u64::from_ne_bytes),
        }
    }

    /// The origin of the lock that this call has asked for, or `None` if that cannot be told.
    pub fn lock_origin(self, thread: u32) -> Option<Origin> {
        let is_native = self.number() == libc::SYS_fcntl;
        let is_narrow = cfg!(target_arch = "x86_64") && FCNTL_32.contains(&self.number());
        if !is_native && !is_narrow {
            // The kernel unlocks all of a file by itself, as that is closed.
            return Some(Origin::Elsewhere);
        }
        // Every layout of `struct flock` begins with the type and the origin.
        let [_, command, address, ..] = self.arguments();
        let field = |offset: usize| address.checked_add(offset as u64);
        let whence = memory(thread, field(std::mem::offset_of!(libc::flock, l_whence))?)?;
        if i32::from(i16::from_ne_bytes(whence)) != libc::SEEK_END {
            return Some(Origin::Elsewhere);
        }
        let number = |offset| Some(i64::from_ne_bytes(memory(thread, field(offset)?)?));
        if is_narrow && NARROW_LOCKS.contains(&command) {
            let number = |offset| Some(i32::from_ne_bytes(memory(thread, field(offset)?)?).into());
            return Some(Origin::End(number(4)?, number(8)?));
        }
        if is_narrow {
            return Some(Origin::End(number(4)?, number(12)?));
        }
        Some(Origin::End(
            number(std::mem::offset_of!(libc::flock, l_start))?,
            number(std::mem::offset_of!(libc::flock, l_len))?,
        ))
    }
}

/// The first and last byte of a lock from the end of a file of this size, as Linux would reckon them.
pub fn range_from_end(size: u64, (start, len): (i64, i64)) -> Result<(u64, u64), i32> {
    let from = i128::from(size) + i128::from(start);
    let (first, last) = match i128::from(len) {
        0 => (from, i64::MAX.into()),
        len @ 1.. => (from, from + len - 1),
        len => (from + len, from - 1),
    };
    match (first, from.max(last)) {
        (_, most) if most > i64::MAX.into() => Err(libc::EOVERFLOW),
        (..0, _) => Err(libc::EINVAL),
        _ => Ok((first as u64, last as u64)),
    }
}

fn memory<const LEN: usize>(thread: u32, address: u64) -> Option<[u8; LEN]> {
    let mut bytes = [0; LEN];
    crate::shortage::outwait(|| File::open(format!("/proc/{thread}/mem")))
        .ok()?
        .read_exact_at(&mut bytes, address)
        .ok()?;
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_from_the_end_is_reckoned_as_linux_does() {
        assert_eq!(range_from_end(10, (0, 0)), Ok((10, i64::MAX as u64)));
        assert_eq!(range_from_end(10, (-1, 1)), Ok((9, 9)));
        assert_eq!(range_from_end(10, (2, -5)), Ok((7, 11)));
        assert_eq!(range_from_end(10, (-11, 1)), Err(libc::EINVAL));
        assert_eq!(range_from_end(10, (0, -11)), Err(libc::EINVAL));
        assert_eq!(range_from_end(10, (i64::MAX, -20)), Err(libc::EOVERFLOW));
        assert_eq!(range_from_end(10, (0, i64::MAX)), Err(libc::EOVERFLOW));
    }
}
