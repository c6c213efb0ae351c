//! Where a thread is inside the kernel, for the answers that depend on it. Only root can see that.

use std::{fs, path::PathBuf, time::Duration};

use baton_host::Host;
use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

use super::caller;

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The names of the functions that a thread is in.
pub struct Stack(String);

impl Stack {
    /// The stack of a thread that is waiting for our reply. `None` if it cannot be seen.
    ///
    /// A thread that is still on a processor shows none, but it has nothing left to do except sleep.
    pub async fn of_caller(host: &Host, thread: u32) -> Option<Self> {
        let mut was_asleep = false;
        loop {
            // A thread that begins to run meanwhile shows only a part, and not the same part twice.
            let stack = caller::read(thread, "stack")?;
            if stack.contains(" fuse_") && caller::read(thread, "stack")? == stack {
                return Some(Self(stack));
            }
            if was_asleep {
                return None;
            }
            was_asleep = state(thread)? != 'R';
            if !was_asleep {
                host.sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Whether the kernel may compare what this lookup finds with the other name of a rename. Every
    /// way into a rename has that word in its name. An overlay compares inodes of its own.
    pub fn is_in_rename(&self) -> bool {
        self.0.contains("rename") && !self.0.contains(" ovl_")
    }

    /// The kernel calls this function through a table, so it is never inlined.
    pub fn is_in_seek(&self) -> bool {
        self.0.contains(" fuse_file_llseek+")
    }

    pub fn is_in_unlink(&self) -> bool {
        self.0.contains("unlink") && !self.0.contains(" ovl_")
    }

    /// Whether a rename or an `rmdir` is looking up a name that it is to change, and none on the way there.
    pub fn looks_up_name_to_change(&self) -> bool {
        let has = |function| self.0.contains(function);
        (has("rename") || has("rmdir")) && !has(" link_path_walk") && !has(" ovl_")
    }

    /// Whether a `link` is confirming its old name. It holds no lock yet.
    pub fn confirms_name_to_link(&self) -> bool {
        let has = |function| self.0.contains(function);
        (has(" do_linkat+") || has(" filename_linkat+"))
            && has(" filename_lookup+")
            && !has(" fuse_lookup+")
            && !has(" ovl_")
    }

    /// Whether the thread is passing through a directory, to a name in it or to its parent. The walk
    /// has several callers and is large, so it is never inlined.
    pub fn is_walking(&self) -> bool {
        self.0.contains(" link_path_walk") || self.0.contains(" lookup_one")
    }

    /// Whether that is the walk of a program's own path, which comes before any lock is taken.
    pub fn walks_without_locks(&self) -> bool {
        self.0.contains(" link_path_walk") && !self.0.contains(" ovl_")
    }

    /// Whether this is a walk's lookup of a name that the kernel does not have. Its thread then shares
    /// the directory's lock, so no change is between its own two lookups there.
    pub fn looks_up_afresh(&self) -> bool {
        self.0.contains(" fuse_lookup+")
            && self.0.contains("lookup_slow")
            && !self.0.contains("rename")
    }

    /// Whether the thread is checking its right to change or open a directory.
    pub fn checks_end_of_path(&self) -> bool {
        self.0.contains(" fuse_permission+") && !self.is_walking()
    }
}

/// How far a thread that we have answered has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    MayBeWaking,
    /// It is running or waiting for a processor, and its stack shows nothing of ours.
    NoSign,
    MovedOn,
}

pub fn progress(thread: u32) -> Progress {
    match state(thread) {
        // Our reply made it runnable, and until it has acted on that it can wait only for locks.
        Some('R' | 'D') => match caller::read(thread, "stack") {
            Some(stack) if !stack.contains(" fuse_") || waits_for_page(&stack) => Progress::NoSign,
            _ => Progress::MayBeWaking,
        },
        Some(_) => Progress::MovedOn,
        None if has_ended(thread) => Progress::MovedOn,
        None => Progress::MayBeWaking,
    }
}

/// Whether the thread may be in a seek that has been answered. One that is on a processor shows nothing.
pub fn may_be_ending_seek(thread: u32) -> bool {
    let Some(state) = state(thread) else { return !has_ended(thread) };
    let is_there = |stack: Stack| {
        // One that sleeps for a reply, or for the file's lock, is in a later seek.
        let is_later = stack.0.contains(" request_wait_answer") || stack.0.contains(" rwsem_");
        stack.is_in_seek() && (state == 'R' || !is_later)
    };
    matches!(state, 'R' | 'D') && caller::read(thread, "stack").map(Stack).is_none_or(is_there)
}

/// Whether the thread is in an `fallocate`, which freezes the file's size, and is waiting for a page.
pub fn allocation_waits_for_page(thread: u32) -> bool {
    let is_there = |stack: String| {
        stack.contains(" fuse_file_fallocate+") && stack.contains(" folio_wait_bit")
    };
    caller::read(thread, "stack").is_some_and(is_there)
}

/// A thread of this process, by its directory in `/proc`, which may be another pid namespace's.
#[derive(Clone, PartialEq, Eq)]
pub struct OwnThread(Option<PathBuf>);

impl OwnThread {
    pub fn current() -> Self {
        Self(fs::read_link("/proc/thread-self").ok().map(|it| PathBuf::from("/proc").join(it)))
    }

    /// Whether it has got so far in a store into the page cache that it waits for the page's lock.
    pub fn stores_into_locked_page(&self) -> bool {
        let read = |file| fs::read_to_string(self.0.as_ref()?.join(file)).ok();
        let has = |file, text| read(file).is_some_and(|it| it.contains(text));
        if let Some(stack) = read("stack") {
            let has = |function| stack.contains(function);
            // Its own message may have to be swapped in, before the store has done anything.
            return has(" fuse_dev_write+")
                && (has(" folio_wait_bit") || has(" __lock_page") || has(" wait_on_page_bit"))
                && !has("fault");
        }
        // Anyone can see the innermost function. With nothing swapped out, no other page can be meant.
        let is_resident = || has("status", "VmSwap:\t       0 kB");
        let writing = format!("{} ", libc::SYS_writev);
        is_resident()
            && read("syscall").is_some_and(|call| call.starts_with(&writing))
            && has("wchan", "folio_wait_bit")
            && is_resident()
    }
}

/// Whether this process can see threads' stacks.
pub fn is_visible() -> bool {
    caller::read(std::process::id(), "stack").is_some()
}

/// A read or write that has got this far is done with names and attributes.
fn waits_for_page(stack: &str) -> bool {
    stack.contains(" filemap_read+") || stack.contains(" fuse_perform_write+")
}

fn has_ended(thread: u32) -> bool {
    Pid::from_raw(thread as i32).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
}

/// Not from `stat`, which waits for an `execve` that may be waiting for us.
fn state(thread: u32) -> Option<char> {
    caller::read(thread, "status")?.split_once("\nState:\t")?.1.chars().next()
}
