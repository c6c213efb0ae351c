//! The *brake*: a process that delays every suspend of the machine, whoever asks for it.
//!
//! Each kind begins with the freezer, which waits, while the kernel's clock runs on, until every thread has run and
//! put itself to sleep. But a thread of the deadline class that has yielded gets no CPU until its period is over,
//! whatever signal it is sent. The brake always has some in that state. Nor can they be killed sooner, which is why
//! they are not the daemon's own.

use std::{
    convert::Infallible,
    fs,
    io::{self, BufRead, BufReader, Lines, PipeReader, Write},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use rustix::{
    thread::{CpuSet, gettid, sched_setaffinity, sched_yield},
    time::{ClockId, clock_gettime},
};

use crate::{processes::unless_gone, stack};

/// The argument that must make this program call [`delay_suspends`].
pub const BRAKE_COMMAND: &str = "delay-suspends";
/// Linux allows 4.19 s by default, and its freezer waits for 20.
const PERIOD: Duration = Duration::from_secs(4);
/// Ample for a thread that only yields and ends.
const RUNTIME: Duration = Duration::from_millis(20);
const THREAD_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Another program can make this wait, so it is for helper threads.
pub fn can_suspend() -> io::Result<bool> {
    // Without this, the file's absence says nothing.
    fs::metadata("/sys/kernel")?;
    let states = unless_gone(fs::read_to_string("/sys/power/state"))?;
    Ok(states.is_some_and(|states| !states.trim().is_empty()))
}

/// The daemon's end. The process ends soon after it is dropped.
pub struct Brake(Lines<BufReader<PipeReader>>);

impl Brake {
    pub fn start() -> io::Result<Self> {
        let (ours, theirs) = io::pipe()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default()).arg(BRAKE_COMMAND);
        command.stdin(Stdio::null()).stdout(theirs.try_clone()?).stderr(theirs).status()?;
        Ok(Self(BufReader::new(ours).lines()))
    }

    /// Waits for a further time of `CLOCK_MONOTONIC` before which that clock cannot stop, even if the brake is killed.
    pub fn next_bound(&mut self) -> io::Result<Duration> {
        let line = self.0.next().ok_or_else(|| io::Error::other("the brake has ended"))??;
        line.parse().map(Duration::from_nanos).map_err(|_| io::Error::other(line))
    }
}

/// The body of the process, which must have one thread.
pub fn delay_suspends() -> io::Result<Infallible> {
    // It outlives the daemon's program, and after a reload nothing would know to reap it.
    // SAFETY: there is no other thread whose locks the child could inherit.
    if unsafe { libc::daemon(0, 1) } != 0 {
        return Err(io::Error::last_os_error());
    }
    rustix::thread::set_name(c"baton-brake")?;
    loop {
        writeln!(io::stdout(), "{}", park_thread()?.as_nanos())?;
        thread::sleep(THREAD_EVERY);
    }
}

/// Gives a time before which the new thread will not run again.
fn park_thread() -> io::Result<Duration> {
    let now = || Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let (bound, joined) = (now() + PERIOD, Arc::new(OnceLock::new()));
    let theirs = joined.clone();
    thread::Builder::new().spawn(move || {
        let outcome = join_deadline_class().map(|()| gettid().as_raw_nonzero().get() as u32);
        theirs.get_or_init(|| outcome);
        sched_yield();
    })?;
    // Until it is seen to have yielded, the freezer can take it at once. A bound that has passed promises nothing.
    while now() < bound {
        thread::sleep(LOOK_EVERY);
        match joined.get() {
            Some(Ok(thread)) if stack::is_yielding(*thread) => break,
            Some(Err(error)) => {
                let needs = "it takes CAP_SYS_NICE, and a cpuset with all of the CPUs";
                return Err(io::Error::other(format!(
                    "cannot use SCHED_DEADLINE: {error}; {needs}"
                )));
            }
            _ => {}
        }
    }
    Ok(bound)
}

/// The calling thread's first period begins here.
fn join_deadline_class() -> io::Result<()> {
    // Linux admits only a thread that may run anywhere.
    let mut cpus = CpuSet::new();
    (0..CpuSet::MAX_CPU).for_each(|cpu| cpus.set(cpu));
    sched_setaffinity(None, &cpus)?;
    let class = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_DEADLINE as u32,
        sched_flags: 0,
        sched_nice: 0,
        sched_priority: 0,
        sched_runtime: RUNTIME.as_nanos() as u64,
        sched_deadline: PERIOD.as_nanos() as u64,
        sched_period: PERIOD.as_nanos() as u64,
    };
    // SAFETY: the call only reads the structure, which gives its own size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const class, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
