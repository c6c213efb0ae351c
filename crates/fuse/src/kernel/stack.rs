//! Where a thread is inside the kernel, for the answers that depend on it. Only root can see that.

use std::time::Duration;

use baton_host::Host;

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
}

/// Not from `stat`, which waits for an `execve` that may be waiting for us.
fn state(thread: u32) -> Option<char> {
    caller::read(thread, "status")?.split_once("\nState:\t")?.1.chars().next()
}
