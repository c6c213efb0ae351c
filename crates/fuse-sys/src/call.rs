//! The system call behind a `WRITE` or a `SETATTR`, which says things that the request does not.
//!
//! `/proc` shows it, but not for a thread outside our pid namespace, and perhaps not to a daemon that
//! is not root. `io_uring` keeps its arguments elsewhere. All those calls count as hidden.
//!
//! Reading these files waits for an `execve` in the caller's process. That is safe here: an `execve`
//! takes that lock only once all other threads have ended, and this one is waiting for our reply.

use std::{os::fd::RawFd, time::Duration};

use baton_host::Host;

use crate::{
    buffer::{Batch, Memory, Target},
    caller,
};

const YIELDS_MAX: usize = 2;
/// How soon, and at last how often, a caller that has yet to fall asleep is looked at.
const LOOK_FIRST: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(8);

/// A system call's number and arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call(libc::c_long, [u64; 6]);

/// What a call that writes says of itself.
#[derive(Clone, Copy)]
pub struct Write {
    /// Those of `pwritev2`.
    pub flags: i32,
    pub length: Length,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Length {
    Bytes(u64),
    Buffers(u64),
    Unknown,
}

impl Write {
    /// Whether it appends, given whether its descriptor does.
    pub fn appends(self, by_descriptor: bool) -> bool {
        self.flags & libc::RWF_APPEND != 0 || by_descriptor && self.flags & libc::RWF_NOAPPEND == 0
    }
}

impl Call {
    /// The call of a thread that is waiting for our reply. `None` if it is hidden.
    ///
    /// A call shows only while its thread sleeps. That thread may have been put off the processor
    /// after it sent the request, most often by us, but it has nothing left to do except sleep.
    ///
    /// No time proves that a call is hidden, and only the starved caller waits for the answer. So there is no limit.
    pub async fn of(host: &Host, thread: u32) -> Option<Self> {
        let (mut yields, mut pause) = (0..YIELDS_MAX, LOOK_FIRST);
        loop {
            match caller::read_as_task(host, thread, "syscall").await? {
                text if !text.starts_with("running") => return Self::parse(&text),
                _ if yields.next().is_some() => std::thread::yield_now(),
                _ => {
                    host.sleep(pause).await;
                    pause = LOOK_EVERY.min(pause * 2);
                }
            }
        }
    }

    /// The same, but a thread that has yet to fall asleep counts as hidden.
    pub fn if_asleep(thread: u32) -> Option<Self> {
        Self::parse(&caller::read(thread, "syscall")?)
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut words = text.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let hex = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let words: [u64; 8] = words.map(hex).collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [args @ .., _stack, counter] = words;
        // A worker of `io_uring` shows the call during which it was made, but has no program counter.
        (counter != 0).then_some(Self(number, args))
    }

    pub fn number(self) -> libc::c_long {
        self.0
    }

    pub fn arguments(self) -> [u64; 6] {
        self.1
    }

    /// The numbers of a 32-bit program differ. None of its calls that write has one of these.
    pub fn as_write(self) -> Option<Write> {
        let Self(number, [_, _, count, _, _, flags]) = self;
        let (length, flags) = match number {
            libc::SYS_write | libc::SYS_pwrite64 => (Length::Bytes(count), 0),
            libc::SYS_writev | libc::SYS_pwritev => (Length::Buffers(count), 0),
            libc::SYS_pwritev2 => (Length::Buffers(count), flags as i32),
            libc::SYS_splice | libc::SYS_copy_file_range => (Length::Unknown, 0),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_sendfile => (Length::Unknown, 0),
            _ => return None,
        };
        Some(Write { flags, length })
    }

    /// The descriptor whose position the write moves.
    pub fn advanced_descriptor(self) -> Option<RawFd> {
        match self {
            Self(libc::SYS_write | libc::SYS_writev, [fd, ..])
            | Self(libc::SYS_pwritev2, [fd, _, _, u64::MAX, ..]) => Some(fd as RawFd),
            _ => None,
        }
    }

    /// Whether it moves bytes from one descriptor to another.
    pub fn splices(self) -> bool {
        self.as_write().is_some_and(|write| write.length == Length::Unknown)
    }

    /// Where the call finds what it writes.
    pub fn source(self) -> Option<Target> {
        let Self(_, [_, address, ..]) = self;
        match self.as_write()?.length {
            Length::Bytes(len) => Some(Target::One { address, len }),
            Length::Buffers(count) => Some(Target::Vector { address, count }),
            Length::Unknown => None,
        }
    }

    pub fn as_batch(self) -> Option<Batch> {
        let Self(number, [_, count, address, ..]) = self;
        (number == libc::SYS_io_submit).then_some(Batch { address, count })
    }

    /// The flags, if the call opens a file.
    pub fn as_open(self) -> Option<i32> {
        match self {
            Self(libc::SYS_openat, [_, _, flags, ..]) => Some(flags as i32),
            #[cfg(target_arch = "x86_64")]
            Self(libc::SYS_open, [_, flags, ..]) => Some(flags as i32),
            #[cfg(target_arch = "x86_64")]
            Self(libc::SYS_creat, _) => Some(libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC),
            _ => None,
        }
    }

    /// An `openat2` has its flags and mode in the thread's memory. This gives the `openat` that has the same.
    pub fn with_plain_open(self, thread: u32) -> Option<Self> {
        let Self(libc::SYS_openat2, [dir, path, how, ..]) = self else { return Some(self) };
        let how = Memory::of(thread)?.words(how, 2)?;
        Some(Self(libc::SYS_openat, [dir, path, how[0], how[1], 0, 0]))
    }

    /// The descriptor through which the call sets a lock or a time.
    pub fn descriptor(self) -> Option<RawFd> {
        match self {
            Self(libc::SYS_fcntl | libc::SYS_flock, [fd, ..])
            | Self(libc::SYS_utimensat, [fd, 0, ..]) => Some(fd as RawFd),
            _ => None,
        }
    }

    /// The descriptor to whose file the call may be giving another name.
    pub fn linked_descriptor(self) -> Option<RawFd> {
        let Self(number, [fd, _, _, _, flags, _]) = self;
        (number == libc::SYS_linkat && flags as i32 & libc::AT_EMPTY_PATH != 0)
            .then_some(fd as RawFd)
    }

    /// The descriptor from which the call reads.
    pub fn read_descriptor(self) -> Option<RawFd> {
        let Self(number, [first, second, ..]) = self;
        let fd = match number {
            libc::SYS_read | libc::SYS_pread64 | libc::SYS_splice | libc::SYS_copy_file_range => {
                first
            }
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => first,
            // That leaves `sendfile`.
            _ if self.splices() => second,
            _ => return None,
        };
        Some(fd as RawFd)
    }

    /// The bytes that a `pread` asks for.
    pub fn as_positioned_read(self) -> Option<std::ops::Range<u64>> {
        let Self(number, [_, _, count, offset, ..]) = self;
        (number == libc::SYS_pread64).then_some(offset..offset.checked_add(count)?)
    }

    pub fn is_truncation_to(self, size: u64) -> bool {
        self.0 == libc::SYS_ftruncate && self.1[1] == size
    }
}

/// Whether the thread is seen to be making a write of its own. An `io_uring` can also put it to work on its way
/// out of any call.
pub async fn is_plain_write(host: &Host, thread: u32) -> bool {
    let writes = |call: Call| call.as_write().is_some() || call.as_batch().is_some();
    Call::of(host, thread).await.is_some_and(writes) && !caller::is_in_ring_write(thread)
}

/// Whether the sleeping thread's `SETATTR` began as a request to change attributes, and not inside
/// a write. `None` if its stack does not say.
pub fn asked_for_attributes(thread: u32) -> Option<bool> {
    // The first is called through a table, and the second has its address taken, so both exist.
    let is_within = |function| caller::is_within(thread, function);
    is_within(" fuse_setattr+").then_some(true).or(is_within(" fuse_direct_IO+").then_some(false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_programs_own_thread_shows_its_call() {
        let text = |end| format!("{} 0x3 0x10 0x0 0x0 0x0 0x0 {end}\n", libc::SYS_ftruncate);
        assert!(Call::parse(&text("0x7ffc 0x7fda")).is_some_and(|call| call.is_truncation_to(16)));
        assert_eq!(Call::parse(&text("0x0 0x0")), None);
        assert_eq!(Call::parse("-1 0x7ffc 0x7fda\n"), None);
    }
}
