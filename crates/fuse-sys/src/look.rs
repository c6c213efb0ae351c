//! Looking at a thread that is not waiting for our reply.
//!
//! It may have gone on into an `execve`. Its `stack`, `stat`, `io`, `syscall` and `wchan` then wait for a lock
//! under which some kernels close its files, and each `close` waits for the mount. So only helper threads read
//! those, and nobody waits long for a helper.

use std::{
    io,
    sync::{
        Arc, LazyLock, Mutex, PoisonError, Weak,
        atomic::{AtomicU32, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use baton_host::Host;
use futures::channel::oneshot;

use crate::{caller, processes};

const LIMIT: Duration = Duration::from_millis(100);
/// A thread keeps about one of them for as long as its `execve` lasts.
const HELPERS_MAX: usize = 256;

static HELPERS: LazyLock<Arc<baton_os::Pool>> =
    LazyLock::new(|| baton_os::Pool::for_short_jobs("fuse-proc".into(), HELPERS_MAX));
/// The looks that nobody waits for any more.
static OVERDUE: Mutex<Vec<Weak<Look>>> = Mutex::new(Vec::new());

/// A thread whose files may be read from here.
#[derive(Clone, Copy)]
pub struct Subject(pub(crate) u32);

/// Why a look has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unseen {
    /// The thread has ended, or is in an `execve`. So it has left every earlier call.
    Gone,
    /// It is outside our pid namespace, or we are not root. No other look would do better.
    Hidden,
    /// Another look may.
    CannotTell,
}

pub type Seen<T> = Result<T, Unseen>;

struct Look {
    thread: u32,
    /// 0 while it is queued.
    helper: AtomicU32,
}

impl From<io::Error> for Unseen {
    fn from(error: io::Error) -> Self {
        match processes::unless_gone::<()>(Err(error)) {
            Ok(_) => Self::Gone,
            Err(error) if processes::is_refusal(&error) => Self::Hidden,
            Err(_) => Self::CannotTell,
        }
    }
}

impl Subject {
    /// One of our own threads, which make no `execve`.
    pub fn ours(thread: u32) -> Self {
        Self(thread)
    }

    /// A thread that is waiting for our reply to a request that no `execve` sends under that lock.
    pub fn waiting(thread: u32) -> Self {
        Self(thread)
    }

    pub(crate) fn read(self, file: &str) -> Seen<String> {
        caller::try_read(self.0, file).map_err(|error| match Unseen::from(error) {
            // The kernel has no such file, or `/proc` hides the thread.
            Unseen::Gone if !crate::stack::has_ended(self.0) => Unseen::Hidden,
            unseen => unseen,
        })
    }
}

pub async fn at<T: Send + 'static>(
    host: &Host,
    thread: u32,
    look: impl FnOnce(Subject) -> Seen<T> + Send + 'static,
) -> Seen<T> {
    let (sender, seen) = oneshot::channel();
    let begun = Look::begin(thread, move |it| _ = sender.send(look(it)))?;
    host.timeout(LIMIT, seen)
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or_else(|| Err(begun.give_up()))
}

/// The same for a process that has no tasks.
pub fn at_blocking<T: Send + 'static>(
    thread: u32,
    look: impl FnOnce(Subject) -> Seen<T> + Send + 'static,
) -> Seen<T> {
    let (sender, seen) = mpsc::channel();
    let begun = Look::begin(thread, move |it| _ = sender.send(look(it)))?;
    seen.recv_timeout(LIMIT).unwrap_or_else(|_| Err(begun.give_up()))
}

impl Look {
    fn begin(thread: u32, job: impl FnOnce(Subject) + Send + 'static) -> Seen<Arc<Self>> {
        if crate::stack::has_ended(thread) {
            return Err(Unseen::Gone);
        }
        let mut overdue = OVERDUE.lock().unwrap_or_else(PoisonError::into_inner);
        overdue.retain(|it| it.strong_count() > 0);
        if let Some(ahead) = overdue.iter().filter_map(Weak::upgrade).find(|it| it.thread == thread)
        {
            return Err(ahead.cause_of_delay());
        }
        let look = Arc::new(Self { thread, helper: AtomicU32::new(0) });
        let begun = look.clone();
        HELPERS.run(Box::new(move || {
            look.helper.store(rustix::thread::gettid().as_raw_nonzero().get() as u32, SeqCst);
            job(Subject(thread));
            look.helper.store(0, SeqCst);
        }));
        Ok(begun)
    }

    fn give_up(self: Arc<Self>) -> Unseen {
        OVERDUE.lock().unwrap_or_else(PoisonError::into_inner).push(Arc::downgrade(&self));
        self.cause_of_delay()
    }

    /// These functions sleep for no other lock, and only an `execve` keeps readers from it.
    fn cause_of_delay(&self) -> Unseen {
        let helper = self.helper.load(SeqCst);
        let stack = || caller::read(helper, "stack").unwrap_or_default();
        let (seen, is_asleep) = (stack(), caller::is_held_up(helper) == Some(true));
        let top = seen.lines().find(|frame| !frame.contains(" rwsem_")).unwrap_or_default();
        let takers = [" lock_trace+", " proc_pid_stack+", " do_task_stat+", " do_io_accounting+"];
        let is_at_lock = is_asleep && takers.iter().any(|it| top.contains(it)) && stack() == seen;
        match is_at_lock && self.helper.load(SeqCst) != 0 {
            true => Unseen::Gone,
            false => Unseen::CannotTell,
        }
    }
}
