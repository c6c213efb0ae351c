//! Where a thread is inside the kernel, for the answers that depend on it. Only root can see that.

use std::time::Duration;

use baton_host::Host;
use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

use crate::{
    caller,
    look::{Seen, Subject, Unseen},
    shortage,
};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Hundreds of times the processor time that the kernel needs to act on a reply.
const ACTING_TAKES: Duration = Duration::from_millis(1);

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
            let read = || caller::read_as_task(host, thread, "stack");
            let stack = read().await?;
            if stack.contains(" fuse_") && read().await? == stack {
                return Some(Self(stack));
            }
            if was_asleep {
                return None;
            }
            was_asleep = state_in(&caller::read_as_task(host, thread, "status").await?)? != 'R';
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

    pub fn is_in_chown(&self) -> bool {
        self.0.contains(" chown_common")
    }

    /// Whether the NFS server is opening a file for a client. That function is called through a table, so it exists.
    pub fn is_in_nfs_open(&self) -> bool {
        self.0.contains(" nfsd4_open+")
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

    /// Whether the kernel does not have the name that it is looking up. Otherwise it only confirms it.
    pub fn looks_up_anew(&self) -> bool {
        self.0.contains(" fuse_lookup+") || self.0.contains(" fuse_atomic_open+")
    }

    /// Whether `CREATE` follows if a program's `open` with `O_CREAT` finds nothing here.
    pub fn looks_up_to_open(&self) -> bool {
        self.0.contains(" fuse_atomic_open+") && !self.0.contains(" ovl_")
    }

    /// Whether that is a program's own walk, and not what a change looks up under a lock.
    pub fn is_in_restartable_walk(&self) -> bool {
        [" link_path_walk", " path_lookupat", " path_openat"].iter().any(|it| self.0.contains(it))
            && !self.0.contains(" ovl_")
    }

    /// Whether an overlay is looking for a name in a layer, in which it then holds no lock.
    pub fn searches_layer(&self) -> bool {
        self.0.contains(" ovl_lookup+")
    }

    /// Whether a program's own path has led to a name that the kernel has, and that the call is not to change.
    pub fn confirms_name_to_use(&self) -> bool {
        let walks = [" link_path_walk", " path_lookupat", " path_openat", " filename_create"];
        walks.iter().any(|function| self.0.contains(function))
            && !self.looks_up_anew()
            && (!self.0.contains(" ovl_") || self.searches_layer())
    }

    /// Whether this is a walk's last word on a name, so that its call is over if there is none.
    pub fn fails_if_absent(&self) -> bool {
        self.looks_up_anew() && self.0.contains("lookup_slow") && !self.0.contains(" ovl_")
    }

    /// Whether a `chdir` or a `chroot` has found its directory. Unlike `fchdir`, they try again after `ESTALE`.
    pub fn enters_path(&self) -> bool {
        self.is_in_chdir() && self.checks_end_of_path()
    }

    pub fn is_in_chdir(&self) -> bool {
        (self.0.contains("sys_chdir+") || self.0.contains("sys_chroot+"))
            && !self.0.contains(" ovl_")
    }

    /// Whether the directory is about to become the thread's working directory, by a path or a descriptor.
    pub fn enters_directory(&self) -> bool {
        self.0.contains("chdir+") && self.checks_end_of_path()
    }

    /// Whether a program is opening a path, which it would walk again after `ESTALE`.
    pub fn opens_path(&self) -> bool {
        self.0.contains(" path_openat") && !self.0.contains(" ovl_")
    }

    /// Whether that is with `O_PATH`, of which we hear nothing but the walk.
    pub fn opens_path_only(&self) -> bool {
        self.opens_path() && self.0.contains(" path_lookupat")
    }

    /// Whether the thread is checking its right to change or open a directory.
    pub fn checks_end_of_path(&self) -> bool {
        self.checks_permission() && !self.is_walking()
    }

    pub fn checks_permission(&self) -> bool {
        self.0.contains(" fuse_permission+")
    }
}

/// How far a thread that we have answered has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    MayBeWaking,
    /// It is on a processor, so its stack shows nothing. It has used this much time on them.
    Running(Duration),
    MovedOn,
}

impl Progress {
    /// `unseen_since` is the thread's processor time at the first of the looks in a row that have found it running.
    pub fn is_unfinished(self, unseen_since: &mut Option<Duration>) -> bool {
        if let Self::Running(used) = self {
            return used < *unseen_since.get_or_insert(used) + ACTING_TAKES;
        }
        // If it is put off again in the midst, that shows.
        *unseen_since = None;
        self == Self::MayBeWaking
    }

    /// A thread that cannot be seen may still have our reply in hand.
    pub fn at_worst(seen: Seen<Self>) -> Self {
        seen.unwrap_or_else(|it| if it == Unseen::Gone { Self::MovedOn } else { Self::MayBeWaking })
    }
}

pub fn progress(thread: Subject) -> Seen<Progress> {
    Ok(match state_of(thread)? {
        // Our reply made it runnable, and until it has acted on that it can wait only for locks.
        'R' | 'D' => match thread.read("stack")? {
            stack if !stack.contains(" fuse_") || waits_for_page(&stack) => {
                elsewhere(thread, &stack)?
            }
            _ => Progress::MayBeWaking,
        },
        _ if waits_for_listings_buffer(thread)? => Progress::MayBeWaking,
        _ => Progress::MovedOn,
    })
}

/// For a thread whose stack has shown nothing of ours. One that has run meanwhile shows nothing, or only a part.
fn elsewhere(thread: Subject, stack: &str) -> Seen<Progress> {
    if !stack.is_empty() && thread.read("stack")? == stack {
        return Ok(Progress::MovedOn);
    }
    processor_time(thread).map(Progress::Running)
}

fn processor_time(thread: Subject) -> Seen<Duration> {
    const USER_TIME_FIELD: usize = 11;
    const TICK: Duration = Duration::from_millis(10);
    let exact = |text: String| Some(Duration::from_nanos(text.split(' ').next()?.parse().ok()?));
    let coarse = |text: String| {
        let times = text.rsplit_once(") ")?.1.split(' ').skip(USER_TIME_FIELD).take(2);
        times.map(|ticks| Some(TICK * ticks.parse().ok()?)).sum::<Option<_>>()
    };
    // Not every kernel keeps the first.
    match thread.read("schedstat").ok().and_then(exact).filter(|it| !it.is_zero()) {
        Some(time) => Ok(time),
        None => coarse(thread.read("stat")?).ok_or(Unseen::CannotTell),
    }
}

/// That is an ordinary sleep if a `userfaultfd` is to supply the page.
fn waits_for_listings_buffer(thread: Subject) -> Seen<bool> {
    match thread.read("stack") {
        Err(Unseen::Hidden) => Ok(false),
        stack => stack.map(|it| it.contains("userfault") && it.contains(" fuse_readdir")),
    }
}

/// The same for the step that follows a check of a directory's permissions: to find a name there, and ask
/// about it, or to enter. Neither waits for a lock while it has the name in hand.
pub fn progress_of_step(thread: Subject) -> Seen<Progress> {
    progress_through(thread, is_in_step)
}

/// The same for such a step on any file system, by a thread that has no reply to act on.
pub fn progress_of_unseen_step(thread: Subject) -> Seen<Progress> {
    match progress_through(thread, |it| is_in_step(it) && !it.contains(" request_wait_answer")) {
        Err(Unseen::Hidden) => Ok(Progress::MovedOn),
        seen => seen,
    }
}

fn progress_through(thread: Subject, is_there: fn(&str) -> bool) -> Seen<Progress> {
    if state_of(thread)? != 'R' {
        return Ok(Progress::MovedOn);
    }
    match thread.read("stack") {
        Ok(stack) if is_there(&stack) => Ok(Progress::MayBeWaking),
        Ok(stack) => elsewhere(thread, &stack),
        Err(Unseen::Hidden) => Ok(Progress::MovedOn),
        Err(unseen) => Err(unseen),
    }
}

/// Where the caller of a write, a truncation or an `fallocate` is, some time after its reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changer {
    /// It sleeps outside such a call, or before the reply to another piece or call.
    Done,
    /// In that call or in another.
    WaitsForPage,
    /// It needs a CPU, or sleeps for something else, such as memory.
    MayBeAtWork,
}

pub fn changer(thread: Subject) -> Seen<Changer> {
    let (stack, state) = (thread.read("stack")?, state_of(thread)?);
    // One that has run meanwhile may have shown only a part.
    let is_sure = state != 'R' && !stack.is_empty() && thread.read("stack")? == stack;
    Ok(if is_sure { sleeping_changer(&stack) } else { Changer::MayBeAtWork })
}

fn sleeping_changer(stack: &str) -> Changer {
    let is_in = |functions: &[&str]| functions.iter().any(|it| stack.contains(it));
    let changes = [
        " fuse_file_write_iter",
        " fuse_direct_write_iter",
        " fuse_cache_write_iter",
        " fuse_do_setattr",
        " fuse_file_fallocate",
    ];
    // Most kernels leave the functions of a lock out of a stack.
    let top = stack.lines().find(|frame| !frame.contains(" rwsem_")).unwrap_or_default();
    let waits_for_file = top.contains("_write_iter+") || top.contains(" fuse_file_fallocate+");
    if !is_in(&changes) || waits_for_file || is_in(&[" request_wait_answer", "handle_mm_fault+"]) {
        Changer::Done
    } else if sleeps_on_page(stack) {
        Changer::WaitsForPage
    } else {
        Changer::MayBeAtWork
    }
}

/// Whether a thread of ours is asleep in the kernel, and not for a reply. True also if it cannot be seen.
pub fn waits_for_lock(thread: u32) -> bool {
    state(thread).is_none_or(|state| state == 'D')
        && !caller::read(thread, "stack").is_some_and(|it| it.contains(" request_wait_answer"))
}

/// Whether a thread of ours has found no dentry for a name, and is asleep until it can share the directory's lock.
pub fn waits_to_look_up(thread: u32) -> bool {
    let is_there = |stack: String| {
        let top = stack.lines().find(|frame| !frame.contains(" rwsem_")).unwrap_or_default();
        // The first may have been inlined into the second, which sleeps nowhere else.
        [" lookup_slow+", " walk_component+"].iter().any(|function| top.contains(function))
    };
    state(thread) == Some('D')
        && caller::read(thread, "stack").is_some_and(is_there)
        && state(thread) == Some('D')
}

fn is_in_step(stack: &str) -> bool {
    let signs = [" link_path_walk", " path_lookupat", " path_openat", " lookup_one", "chdir+"];
    signs.iter().any(|it| stack.contains(it))
}

/// Whether the thread is in an `fallocate`, which freezes the file's size, and is waiting for a page.
pub fn allocation_waits_for_page(thread: Subject) -> Seen<bool> {
    thread.read("stack").map(|it| it.contains(" fuse_file_fallocate+") && sleeps_on_page(&it))
}

/// Whether a thread that has brought the kernel a file's size has cleared what lies beyond that, and is
/// only left dropping the other pages.
pub fn is_past_clearing(thread: Subject) -> Seen<bool> {
    thread.read("stack").map(|it| it.contains(" invalidate_inode_pages2") && sleeps_on_page(&it))
}

/// Whether such a thread is asleep until it can have a page that it is to clear.
pub fn waits_to_clear(thread: Subject) -> Seen<bool> {
    let stack = thread.read("stack")?;
    Ok(stack.contains(" truncate_inode_pages")
        && sleeps_on_page(&stack)
        && state_of(thread)? == 'D')
}

/// Whether the thread sleeps in the last step of a write past the page cache, which drops the written pages
/// after the size has been raised. The drops that come before that are made by other functions.
pub fn waits_at_end_of_write(thread: Subject) -> Seen<bool> {
    let stack = thread.read("stack")?;
    let mut frames = stack.lines().skip_while(|it| !it.contains(" invalidate_inode_pages2_range+"));
    let writes = [" fuse_direct_write_iter+", " fuse_file_write_iter+"];
    Ok(frames.nth(1).is_some_and(|frame| writes.iter().any(|function| frame.contains(function)))
        && thread.read("stack")? == stack)
}

/// Whether a freezer has taken the thread on its way out of the kernel.
pub fn is_frozen_between_calls(thread: u32) -> bool {
    caller::read(thread, "stack")
        .is_some_and(|it| it.contains(" __refrigerator+") && it.contains(" get_signal+"))
}

pub fn is_yielding(thread: u32) -> bool {
    caller::read(thread, "stack").is_some_and(|stack| stack.contains("sched_yield"))
}

pub fn is_renaming(thread: Subject) -> Seen<bool> {
    shows(thread, Stack::is_in_rename)
}

pub fn is_changing_name(thread: Subject) -> Seen<bool> {
    shows(thread, |it| it.0.contains("rename") || it.0.contains("rmdir"))
}

pub fn is_setting_attributes(thread: Subject) -> Seen<bool> {
    shows(thread, |it| it.0.contains(" fuse_do_setattr+"))
}

fn shows(thread: Subject, sign: impl Fn(&Stack) -> bool) -> Seen<bool> {
    match Stack(thread.read("stack")?) {
        stack if sign(&stack) => Ok(true),
        // One that is on a CPU shows nothing, or a part.
        Stack(stack) if stack.is_empty() || thread.read("stack")? != stack => {
            Err(Unseen::CannotTell)
        }
        _ => Ok(false),
    }
}

/// Before Linux 6.16 FUSE has a wait of its own for a write-back.
fn sleeps_on_page(stack: &str) -> bool {
    let waits = [" folio_wait_bit", " wait_on_page_bit", " fuse_wait_on_", " fuse_launder_"];
    waits.iter().any(|function| stack.contains(function))
}

/// Whether this process can see threads' stacks.
pub fn is_visible() -> bool {
    let own = caller::try_read(std::process::id(), "stack");
    // Or a move would count as one that need not be followed.
    own.is_ok() || shortage::is_cause_of(&own)
}

/// A read or write that has got this far is done with names and attributes.
fn waits_for_page(stack: &str) -> bool {
    stack.contains(" filemap_read+") || stack.contains(" fuse_perform_write+")
}

/// If so, the caller of a change has acted on its reply: that woke it, and it waits only for locks until then.
pub fn is_idle_or_gone(thread: u32) -> bool {
    state(thread).map_or_else(|| has_ended(thread), |state| !matches!(state, 'R' | 'D'))
}

pub fn has_ended(thread: u32) -> bool {
    Pid::from_raw(thread as i32).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
}

/// Not from `stat`, which waits for an `execve` that may be waiting for us.
pub(crate) fn state(thread: u32) -> Option<char> {
    state_in(&caller::read(thread, "status")?)
}

fn state_of(thread: Subject) -> Seen<char> {
    state_in(&thread.read("status")?).ok_or(Unseen::CannotTell)
}

fn state_in(status: &str) -> Option<char> {
    status.split_once("\nState:\t")?.1.chars().next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_sleeps_for_memory_has_not_finished() {
        let changer =
            |inner| sleeping_changer(&format!("[<0>] {inner}+0x1\n[<0>] fuse_file_write_iter+0x1"));
        assert!(changer("reclaim_throttle") == Changer::MayBeAtWork);
        assert!(changer("folio_wait_bit_common") == Changer::WaitsForPage);
        assert!(changer("request_wait_answer") == Changer::Done);
    }
}
