//! Which of a role's work goes first when there is more than its thread can do (docs/overload.md).
//!
//! *Paced* tasks share a [`SLICE`] of each turn of the thread. Beyond that they are deferred, in the order in which
//! they were woken, until sockets, timers and all other tasks have run. So a backlog delays neither Raft nor replies.
//! What time is left goes to new requests, from one sender after another.
//!
//! Only time on the thread is rationed. A task that waits holds nothing here, so no recall can deadlock on it.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    future::poll_fn,
    rc::{Rc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use baton_host::{Host, Map, Time};
use baton_wire::Address;
use futures::future::LocalBoxFuture;

use crate::lateness::Lateness;

/// Long enough for many changes to share Raft's packets, and short against its heartbeats.
const SLICE: Duration = Duration::from_millis(2);
/// What a request costs shows only once it runs, so no more than these leave their lines before that.
const STARTING_MAX: usize = 32;

/// When a request is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// Ahead of any backlog. It is for small work that shows that somebody is alive.
    AtOnce,
    /// With the work that has begun, since other requests may be waiting for it.
    First,
    /// At its sender's turn. It is dropped if that takes longer than this, for which its sender waits.
    InTurn(Duration),
}

/// A request's handler, which has yet to run.
pub(crate) struct Work {
    pub task: LocalBoxFuture<'static, ()>,
    /// It gets a task only if it has to wait, or if an earlier request has yet to begin.
    pub is_quick: bool,
}

struct Waiting {
    work: Work,
    since: Time,
    awaited_for: Duration,
}

struct Paced {
    /// Gone once it has finished.
    task: RefCell<Option<LocalBoxFuture<'static, ()>>>,
    /// There while it is deferred.
    waker: RefCell<Option<Waker>>,
}

pub(crate) struct Turns {
    host: Host,
    pub lateness: Lateness,
    /// Of this turn's slice.
    spent: Cell<Duration>,
    deferred: RefCell<VecDeque<(Time, Weak<Paced>)>>,
    lines: RefCell<Map<Address, VecDeque<Waiting>>>,
    /// The senders that have a line, in the order of their next turns.
    rotation: RefCell<VecDeque<Address>>,
    /// The requests whose tasks have been spawned, and have not run yet.
    starting: Cell<usize>,
    is_draining: Cell<bool>,
}

impl Turns {
    pub fn new(host: Host) -> Rc<Self> {
        let (lateness, spent, deferred, lines, rotation, starting, is_draining) =
            Default::default();
        Rc::new(Self { host, lateness, spent, deferred, lines, rotation, starting, is_draining })
    }

    pub fn spawn(self: &Rc<Self>, task: LocalBoxFuture<'static, ()>) {
        self.host.spawn(self.pace(task));
    }

    pub fn start(self: &Rc<Self>, Work { mut task, is_quick }: Work) {
        if !(is_quick && self.starting.get() == 0 && self.has_time()) {
            return self.spawn_starting(self.pace(task));
        }
        // A task is polled again when it starts, and so learns its real waker.
        if self.step(&mut task, Waker::noop()).is_pending() {
            self.spawn(task);
        }
    }

    pub fn start_in_turn(self: &Rc<Self>, from: Address, work: Work, awaited_for: Duration) {
        let waiting = Waiting { work, since: self.host.now(), awaited_for };
        match self.starting.get() {
            0 if !self.is_clear() => return self.line_up(from, waiting),
            0 if waiting.work.is_quick => return self.start(waiting.work),
            _ => {}
        }
        // Whether there is time for it shows once the earlier ones have run.
        let turns = self.clone();
        self.spawn_starting(async move {
            match turns.is_clear() {
                true => turns.pace(waiting.work.task).await,
                false => turns.line_up(from, waiting),
            }
        });
    }

    fn spawn_starting(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        self.starting.update(|count| count + 1);
        let turns = self.clone();
        self.host.spawn(async move {
            turns.starting.update(|count| count - 1);
            task.await;
        });
    }

    fn line_up(self: &Rc<Self>, from: Address, waiting: Waiting) {
        let mut lines = self.lines.borrow_mut();
        let line = lines.entry(from).or_insert_with(|| {
            self.rotation.borrow_mut().push_back(from);
            VecDeque::new()
        });
        line.push_back(waiting);
        self.drain_soon();
    }

    /// Its connection has broken, which has ended its calls.
    pub fn forget(&self, sender: Address) {
        let line = self.lines.borrow_mut().get_mut(&sender).map(std::mem::take);
        drop(line);
    }

    /// Handlers hold their role's state, which holds this.
    pub fn close(&self) {
        drop((self.rotation.take(), self.lines.take()));
    }

    fn has_time(&self) -> bool {
        self.spent.get() < SLICE && self.deferred.borrow().is_empty()
    }

    fn is_clear(&self) -> bool {
        self.has_time() && self.rotation.borrow().is_empty()
    }

    fn may_start(&self) -> bool {
        self.has_time() && self.starting.get() < STARTING_MAX
    }

    fn pace(
        self: &Rc<Self>,
        task: LocalBoxFuture<'static, ()>,
    ) -> impl Future<Output = ()> + use<> {
        let paced = Rc::new(Paced { task: RefCell::new(Some(task)), waker: RefCell::default() });
        let turns = self.clone();
        poll_fn(move |context| {
            if paced.waker.borrow().is_some() {
                return Poll::Pending;
            }
            if turns.has_time() || paced.task.borrow().is_none() {
                return turns.resume(&paced, context.waker());
            }
            paced.waker.replace(Some(context.waker().clone()));
            turns.deferred.borrow_mut().push_back((turns.host.now(), Rc::downgrade(&paced)));
            turns.drain_soon();
            Poll::Pending
        })
    }

    fn resume(&self, paced: &Paced, waker: &Waker) -> Poll<()> {
        let mut task = paced.task.borrow_mut();
        let outcome = task.as_mut().map_or(Poll::Ready(()), |task| self.step(task, waker));
        outcome.map(|()| *task = None)
    }

    fn step(&self, task: &mut LocalBoxFuture<'static, ()>, waker: &Waker) -> Poll<()> {
        let (mut context, mut outcome) = (Context::from_waker(waker), Poll::Pending);
        let took = self.host.time_step(&mut || outcome = task.as_mut().poll(&mut context));
        self.spent.update(|spent| spent + took);
        outcome
    }

    fn drain_soon(self: &Rc<Self>) {
        if !self.is_draining.replace(true) {
            self.host.spawn(self.clone().drain());
        }
    }

    async fn drain(self: Rc<Self>) {
        while !self.deferred.borrow().is_empty() || !self.rotation.borrow().is_empty() {
            self.host.sleep(Duration::ZERO).await;
            self.spent.take();
            while self.spent.get() < SLICE && self.resume_next().is_some() {}
            // One starts in any case, or a flood of those that go first would keep all others out.
            while self.start_next().is_some() && self.may_start() {}
        }
        self.is_draining.set(false);
    }

    fn resume_next(&self) -> Option<()> {
        let (since, paced) = self.deferred.borrow_mut().pop_front()?;
        self.lateness.note_wait(since, self.host.now());
        if let Some(paced) = paced.upgrade()
            && let Some(waker) = paced.waker.take()
            && self.resume(&paced, &waker).is_ready()
        {
            waker.wake();
        }
        Some(())
    }

    /// Gives the next sender its turn.
    fn start_next(self: &Rc<Self>) -> Option<()> {
        let (sender, now) = (self.rotation.borrow_mut().pop_front()?, self.host.now());
        let mut line = self.lines.borrow_mut().remove(&sender)?;
        line.front().inspect(|first| self.lateness.note_wait(first.since, now));
        let next =
            std::iter::from_fn(|| line.pop_front()).find(|it| now - it.since < it.awaited_for);
        if !line.is_empty() {
            self.lines.borrow_mut().insert(sender, line);
            self.rotation.borrow_mut().push_back(sender);
        }
        next.into_iter().for_each(|it| self.start(it.work));
        Some(())
    }
}
