//! Running on the caller's CPU while one thread makes requests in quick succession.
//!
//! A request between two CPUs wakes each from idle once, which costs ten times as much as serving
//! it. On one CPU it is two context switches. If the scheduler then moves the caller away from us,
//! we [stand aside](aside) for it. This affects speed, never answers.

use std::{
    cell::{Cell, RefCell},
    fs::File,
    os::unix::fs::FileExt,
    rc::Rc,
    time::{Duration, Instant},
};

use baton_fuse_proto::{
    abi::flag,
    request::{Op, Request},
};
use baton_fuse_sys::aside;
use rustix::thread::{CpuSet, sched_setaffinity};

/// A thread is followed once it has made this many requests with no other thread's between them.
const STREAK_MIN: u32 = 8;
/// A look at where the caller runs costs as much as a request. While it stays put, the requests between
/// two looks double up to this many.
const LOOK_EVERY_MAX: u32 = 64;
/// A request that had to be waited for counts as this many: its caller may have left our CPU.
const WAIT_WEIGHT: u32 = 4;
/// A longer silence ends a streak: the caller has work of its own, and should have its CPU.
const GAP_MAX: Duration = Duration::from_millis(1);
/// From this size on, copying in parallel with the caller is worth more than the wake-ups.
const BULK: u32 = 256 * 1024;
/// A request that is read this soon after we get the CPU back was waiting for us.
const AT_ONCE: Duration = Duration::from_micros(100);
/// After that we do not stand aside for a while. One thread that passed by must not slow a whole task, so
/// the while starts short, and grows if the CPU is taken again within [`CROWDED_AGAIN`] of its end.
const CROWDED_MIN: Duration = Duration::from_millis(1);
const CROWDED_GROWTH: u32 = 8;
const CROWDED_MAX: Duration = Duration::from_secs(1);
const CROWDED_AGAIN: Duration = Duration::from_millis(100);
/// The field of `/proc/PID/stat` that names the CPU, counting from the one after the command.
const PROCESSOR_FIELD: usize = 36;

#[derive(Default)]
pub struct Follower {
    caller: Cell<u32>,
    streak: Cell<u32>,
    last_active: Cell<Option<Instant>>,
    /// Requests until the next look.
    next_look: Cell<u32>,
    look_every: Cell<u32>,
    /// The caller's `/proc/PID/stat`.
    status: RefCell<Option<(u32, File)>>,
    pinned_to: Cell<Option<usize>>,
    /// Callers leave the CPU that we join them on, so there are idle ones, and we must stand aside.
    is_shunned: Cell<bool>,
    /// Until then we do not: it would give the CPU to a third thread.
    crowded_until: Cell<Option<Instant>>,
    crowded_for: Cell<Duration>,
    /// The kernel's queue has run empty since the caller's last request.
    has_waited: Cell<bool>,
}

impl Follower {
    /// Call it when a request has had to be waited for.
    pub fn waited(&self) {
        self.has_waited.set(true);
    }

    /// Call it for each request, before serving it.
    pub fn arrived(self: &Rc<Self>, request: &Request, op: &Op, now: Instant) {
        if request.pid == 0 || matches!(op, Op::Forget(_) | Op::Release { .. }) {
            return;
        }
        let has_waited = self.has_waited.take();
        if let Some(back_at) = aside::take_rescue() {
            self.unpin();
            if !has_waited && now - back_at < AT_ONCE {
                self.note_crowd(now);
            }
        }
        let is_bulk = matches!(op, Op::Read(io) | Op::Write(io, _) if io.size >= BULK);
        let is_late = self.last_active.replace(Some(now)).is_none_or(|last| now - last > GAP_MAX);
        if self.caller.replace(request.pid) != request.pid || is_bulk || is_late {
            self.streak.set(0);
            return self.unpin();
        }
        self.streak.update(|streak| streak.saturating_add(1));
        if self.streak.get() >= STREAK_MIN {
            match self.next_look.get().checked_sub(if has_waited { WAIT_WEIGHT } else { 1 }) {
                Some(left) => self.next_look.set(left),
                None if is_safe_to_look(op) => self.join_caller(now),
                None => {}
            }
        }
    }

    /// Runs a request that could not be answered at once.
    pub async fn see_through(self: Rc<Self>, serving: impl Future<Output = ()>) {
        serving.await;
        // The caller has slept, and may have woken elsewhere.
        self.next_look.set(0);
        self.last_active.set(Some(Instant::now()));
    }

    /// A request was waiting while some third thread had the CPU.
    fn note_crowd(&self, now: Instant) {
        let is_again = self.crowded_until.get().is_some_and(|end| now < end + CROWDED_AGAIN);
        let last = if is_again { self.crowded_for.get() } else { Duration::ZERO };
        self.crowded_for.set((last * CROWDED_GROWTH).clamp(CROWDED_MIN, CROWDED_MAX));
        self.crowded_until.set(Some(now + self.crowded_for.get()));
        self.is_shunned.set(false);
    }

    fn look_after(&self, requests: u32) {
        self.look_every.set(requests);
        self.next_look.set(requests);
    }

    fn join_caller(self: &Rc<Self>, now: Instant) {
        self.look_after((self.look_every.get() * 2 + 1).min(LOOK_EVERY_MAX));
        let Some(cpu) = self.callers_cpu().filter(|cpu| Some(*cpu) != self.pinned_to.get()) else {
            return;
        };
        // An operator's choice of CPUs for this process stands.
        if cpu >= CpuSet::MAX_CPU || !aside::allowed_cpus().is_some_and(|it| it.is_set(cpu)) {
            return self.unpin();
        }
        let mut only = CpuSet::new();
        only.set(cpu);
        if !self.is_shunned.get() && self.crowded_until.get().is_none_or(|end| end < now) {
            self.is_shunned.set(self.pinned_to.get().is_some());
            self.look_after(0);
        }
        aside::want(self.is_shunned.get());
        if sched_setaffinity(None, &only).is_ok() && self.pinned_to.replace(Some(cpu)).is_none() {
            tokio::task::spawn_local(self.clone().unpin_when_quiet());
        }
    }

    fn callers_cpu(&self) -> Option<usize> {
        let (pid, mut status) = (self.caller.get(), self.status.borrow_mut());
        if status.as_ref().is_none_or(|(known, _)| *known != pid) {
            // The whole process's entry would add up all of its threads.
            *status = File::open(format!("/proc/{pid}/task/{pid}/stat")).ok().map(|f| (pid, f));
        }
        let mut line = [0; 1024];
        let len = status.as_ref()?.1.read_at(&mut line, 0).ok()?;
        let fields = line[..len].rsplit(|byte| *byte == b')').next()?;
        str::from_utf8(fields).ok()?.split_ascii_whitespace().nth(PROCESSOR_FIELD)?.parse().ok()
    }

    async fn unpin_when_quiet(self: Rc<Self>) {
        while self.pinned_to.get().is_some() {
            tokio::time::sleep(GAP_MAX * 5).await;
            if self.last_active.get().is_none_or(|last| last.elapsed() > GAP_MAX * 5) {
                self.unpin();
            }
        }
    }

    fn unpin(&self) {
        self.next_look.set(0);
        if self.pinned_to.take().is_some() {
            aside::want(false);
            aside::run_anywhere(0);
        }
    }
}

/// On some kernels, reading `/proc/PID/stat` waits for an `execve`, which may be waiting for us to
/// close its files or save its pages. So the caller must be held in this request, and not by `execve`.
fn is_safe_to_look(op: &Op) -> bool {
    match op {
        Op::Read(io) => io.io_flags & flag::READ_LOCK_OWNER != 0,
        Op::Write(io, _) => io.io_flags & flag::WRITE_CACHE == 0,
        Op::Flush(_) | Op::ReleaseDir { .. } => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use baton_fuse_proto::{
        abi::{InHeader, opcode},
        request::decode,
    };
    use zerocopy::IntoBytes;

    use super::*;

    #[test]
    fn a_caller_that_may_be_inside_execve_is_not_looked_at() {
        for opcode in [opcode::FLUSH, opcode::READ, opcode::RELEASEDIR] {
            let header = InHeader { opcode, pid: std::process::id(), ..Default::default() };
            let (request, op) = decode(&[header.as_bytes(), &[0; 64]].concat()).unwrap();
            let (follower, now) = (Rc::<Follower>::default(), Instant::now());
            (0..LOOK_EVERY_MAX).for_each(|_| follower.arrived(&request, &op, now));
            assert!(follower.status.borrow().is_none(), "{op:?}");
        }
    }
}
