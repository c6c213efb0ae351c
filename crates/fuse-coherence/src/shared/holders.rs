//! The record of which files' appends were held in time, and its way to the next daemon.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
};

use baton_fuse_sys::stack;
use baton_host::{Map, Time};
use baton_wire::Ino;
use zerocopy::IntoBytes;

pub const THREAD_NAME: &str = "hold-appends";
/// No thread id has more.
const THREAD_BITS: u32 = 22;
const MILLISECOND: u64 = 1_000_000;
/// The list is at the very end of the table's file, where another release can find it: pairs of an inode
/// number and a holder, their count, and this.
const LIST_MARK: u64 = u64::from_le_bytes(*b"holders1");
type Pair = [u64; 2];

/// A thread that has gone for a file's lock, and when it was seen there. It is one word, and never 0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Holder(pub(crate) u64);

impl Holder {
    /// Release 0.2.0 holds appends too, but leaves no list. To distrust it would fail calls at an upgrade.
    const UNLISTED: Self = Self(u64::MAX);

    /// It has yet to be seen.
    pub(crate) fn this_thread() -> Self {
        Self(u64::MAX << THREAD_BITS | rustix::thread::gettid().as_raw_nonzero().get() as u64)
    }

    /// `None` if it has not got to the lock. It cannot note that itself: it could stall before its call.
    pub(crate) fn look(self) -> Option<Self> {
        let seen = || super::now().0.div_ceil(MILLISECOND) << THREAD_BITS;
        self.is_at_lock().then(|| Self(self.0.min(seen() | u64::from(self.thread()))))
    }

    /// Whether its call has the lock, or sleeps in the queue for it. Linux may leave out the frames of that
    /// sleep. A trial node that sees no stacks assumes so.
    fn is_at_lock(self) -> bool {
        let Ok(frames) = fs::read_to_string(format!("/proc/self/task/{}/stack", self.thread()))
        else {
            return !stack::is_visible();
        };
        let frames = baton_fuse_sys::symbols::with_plain_names(frames);
        let top = frames.lines().find(|frame| !frame.contains("down_write"));
        frames.contains(" fuse_removexattr+") || top.is_some_and(|it| it.contains("removexattr"))
    }

    pub(crate) fn seen_at(self) -> Time {
        Time((self.0 >> THREAD_BITS) * MILLISECOND)
    }

    pub(crate) fn thread(self) -> u32 {
        (self.0 % (1 << THREAD_BITS)) as u32
    }

    /// One that has been killed has let the lock go, with no chance to say so.
    pub fn is_waiting(self) -> bool {
        let name = || fs::read_to_string(format!("/proc/{}/comm", self.thread()));
        self == Self::UNLISTED || name().is_ok_and(|name| name.trim_end() == THREAD_NAME)
    }
}

#[derive(Default)]
pub struct Holders(Option<Map<Ino, Holder>>);

impl Holders {
    pub fn of(&self, ino: Ino) -> Option<Holder> {
        self.0.as_ref().map_or(Some(Holder::UNLISTED), |list| list.get(&ino).copied())
    }

    /// Whether the gate was open as the daemon ended, and no call was left there from an earlier lapse. The list
    /// then has the door, which an older release ignores.
    pub fn was_gate_clear(&self) -> bool {
        self.0.as_ref().is_some_and(|list| list.contains_key(&crate::DOOR))
    }

    pub fn write(
        table: &File,
        list: impl Iterator<Item = (Ino, Holder)>,
        was_gate_clear: bool,
    ) -> io::Result<()> {
        let list = list.chain(was_gate_clear.then_some((crate::DOOR, Holder::UNLISTED)));
        let mut pairs = Vec::from_iter(list.map(|(ino, holder)| [ino.0, holder.0]));
        pairs.push([pairs.len() as u64, LIST_MARK]);
        table.write_all_at(pairs.as_bytes(), table.metadata()?.len())
    }

    pub(crate) fn read(table: &File) -> io::Result<Self> {
        let last = |count: u64| {
            let len = count.saturating_mul(size_of::<Pair>() as u64);
            let start = table.metadata()?.len().checked_sub(len);
            let start = start.ok_or(io::ErrorKind::InvalidData)?;
            let mut pairs = vec![Pair::default(); count as usize];
            table.read_exact_at(pairs.as_mut_bytes(), start).map(|()| pairs)
        };
        let [[count, LIST_MARK]] = last(1)?[..] else { return Ok(Self(None)) };
        let pairs = last(count.saturating_add(1))?.into_iter().take(count as usize);
        Ok(Self(Some(pairs.map(|[ino, holder]| (Ino(ino), Holder(holder))).collect())))
    }
}
