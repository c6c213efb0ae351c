//! A test's processes. The sandbox adopts their orphans, so all of them are its descendants.
//!
//! A pid namespace would do the same, but daemons learn of forks only in the machine's first one.

use std::{
    collections::BTreeSet,
    fmt::Write,
    fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    io::Errno,
    process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Exited(i32),
    Killed,
    Hung,
    Interrupted,
}

/// The channel tells how the test has ended, and closes when its last descendant has.
pub struct Family(Receiver<End>);

impl Family {
    pub fn start(test: &mut Command) -> io::Result<Self> {
        extern "C" fn note(_: i32) {
            INTERRUPTED.store(true, Relaxed);
        }
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM] {
            // SAFETY: the handler only stores to an atomic.
            unsafe { libc::signal(signal, note as *const () as libc::sighandler_t) };
        }
        set_child_subreaper(Some(getpid()))?;
        // In a group of its own, so that it cannot kill the sandbox by signalling its group.
        let first = Pid::from_child(&test.process_group(0).spawn()?);
        let (tell, ends) = mpsc::channel();
        thread::spawn(move || {
            loop {
                match wait(WaitOptions::empty()) {
                    Ok(Some((pid, status))) if pid == first => {
                        let _ = tell.send(status.exit_status().map_or(End::Killed, End::Exited));
                    }
                    Ok(_) | Err(Errno::INTR) => {}
                    Err(_) => return,
                }
            }
        });
        Ok(Self(ends))
    }

    pub fn wait(&self, limit: Duration) -> End {
        let began = Instant::now();
        loop {
            match self.0.recv_timeout(LOOK_EVERY) {
                Ok(end) => return end,
                Err(_) if INTERRUPTED.load(Relaxed) => return End::Interrupted,
                Err(_) if began.elapsed() > limit => return End::Hung,
                Err(_) => {}
            }
        }
    }

    /// Kills them all, and says whether they went. `wake` must free any that wait in the kernel.
    pub fn kill(self, limit: Duration, wake: impl Fn()) -> bool {
        let began = Instant::now();
        while self.0.recv_timeout(LOOK_EVERY) != Err(RecvTimeoutError::Disconnected) {
            if began.elapsed() > limit {
                return false;
            }
            for pid in descendants().into_iter().filter_map(Pid::from_raw) {
                let _gone_already = kill_process(pid, Signal::KILL);
            }
            wake();
        }
        true
    }
}

/// A line for each thread: where in the kernel it waits.
pub fn describe() -> String {
    let mut text = String::new();
    for pid in descendants() {
        for (thread, dir) in numbered(Path::new(&format!("/proc/{pid}/task"))) {
            let [name, state] = ["Name", "State"].map(|it| status(&dir, it).unwrap_or_default());
            let place = fs::read_to_string(dir.join("wchan")).unwrap_or_default();
            let _ = writeln!(text, "{pid} {thread} {name}: {state} {place}");
        }
    }
    text
}

/// The threads that are stopped, or wait for a mount or a disk, in one line.
pub fn unusual_waits() -> String {
    let threads = describe();
    let is_unusual = |line: &&str| {
        [": D ", ": T ", "request_wait_answer", "fanotify"].iter().any(|it| line.contains(it))
    };
    let waits = threads.lines().filter(is_unusual).filter_map(|line| line.splitn(3, ' ').nth(2));
    BTreeSet::from_iter(waits).iter().flat_map(|wait| ["; ", wait]).collect()
}

/// Of the descendants that have ended.
pub fn cpu_time() -> Duration {
    // SAFETY: zeros are a valid `rusage`, and the call only fills it in.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &raw mut usage);
        usage
    };
    let time = |it: libc::timeval| Duration::new(it.tv_sec as u64, it.tv_usec as u32 * 1000);
    time(usage.ru_utime) + time(usage.ru_stime)
}

fn descendants() -> Vec<i32> {
    let parent_of = |(pid, dir): (i32, PathBuf)| Some((pid, status(&dir, "PPid")?.parse().ok()?));
    let parents: Vec<(i32, i32)> = numbered(Path::new("/proc")).filter_map(parent_of).collect();
    let mut family = vec![getpid().as_raw_pid()];
    let mut next = 0;
    while let Some(&ancestor) = family.get(next) {
        family.extend(parents.iter().filter(|(_, parent)| *parent == ancestor).map(|it| it.0));
        next += 1;
    }
    family.split_off(1)
}

fn numbered(dir: &Path) -> impl Iterator<Item = (i32, PathBuf)> + use<> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path())))
}

/// Unlike `stat`, `status` does not wait for a process that is stuck in `execve`.
fn status(dir: &Path, field: &str) -> Option<String> {
    let text = fs::read(dir.join("status")).ok()?;
    let text = String::from_utf8_lossy(&text);
    Some(text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?.trim().into())
}
