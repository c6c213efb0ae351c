//! Runs tasks in the order in which they were woken, and events in the order of their times.
//!
//! No borrow is held while a task, a job or a destructor runs, since any of them may call back.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Wake, Waker},
};

use baton_host::NetEvent;
use baton_wire::Address;
use baton_wire::Level;
use futures::future::LocalBoxFuture;

use crate::{
    Envelope,
    disk::lock,
    log::{self, Speaker},
    process::Process,
};

/// The virtual nanoseconds that a poll takes, so that time passes even for a task that spins.
const POLL_COST: u64 = 20;

pub(crate) enum Event {
    Wake(Waker),
    Arrive(Envelope),
    /// Tells `to` that its connection to `peer` was refused or broke.
    Reset {
        to: Address,
        peer: Address,
    },
    Act(Rc<Process>, Action),
    /// A busy process may be free for the next of its actions.
    Turn(Rc<Process>),
}

/// What a process does, and puts off while it is paused.
pub(crate) enum Action {
    Receive(NetEvent),
    Job(Box<dyn FnOnce() + Send>),
    /// It says whether to run it again.
    Step(Box<dyn FnMut() -> bool + Send>),
    Wake(Waker),
}

/// An event's time, and a number that breaks ties.
pub(crate) type EventKey = (u64, u64);

#[derive(Default)]
pub(crate) struct Executor {
    /// Of all that have been installed. The test itself runs this one.
    pub latest_release: Cell<Level>,
    now: Cell<u64>,
    events: RefCell<BTreeMap<EventKey, Event>>,
    next_event: Cell<u64>,
    tasks: RefCell<Vec<Option<Task>>>,
    vacant: RefCell<Vec<usize>>,
    ready: Arc<Mutex<VecDeque<usize>>>,
    /// Tasks that a dead process spawned. The spawner may hold a borrow that their drop needs.
    stillborn: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
    /// Timers whose numbers are below this wait in `postponed` when their time comes.
    postponed_below: Cell<u64>,
    postponed: RefCell<Vec<Waker>>,
}

pub(crate) struct Task {
    future: LocalBoxFuture<'static, ()>,
    /// `None` for the test's own tasks, which no fault touches.
    owner: Option<Rc<Process>>,
    bell: Arc<Bell>,
    waker: Waker,
}

struct Bell {
    slot: usize,
    /// Stays set once the task has ended, so that a stale waker does nothing.
    rung: AtomicBool,
    ready: Arc<Mutex<VecDeque<usize>>>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.rung.swap(true, Relaxed) {
            lock(&self.ready).push_back(self.slot);
        }
    }
}

impl Executor {
    pub fn now(&self) -> u64 {
        self.now.get()
    }

    pub fn schedule(&self, at: u64, event: Event) -> EventKey {
        let key = (at.max(self.now()), self.next_event.replace(self.next_event.get() + 1));
        self.events.borrow_mut().insert(key, event);
        key
    }

    pub fn cancel(&self, key: EventKey) {
        let event = self.events.borrow_mut().remove(&key);
        drop(event);
    }

    /// Moves time on to the next event, unless a task is ready to run before it.
    pub fn next_event(&self) -> Option<Event> {
        let mut events = self.events.borrow_mut();
        loop {
            let first = events.first_entry()?;
            let (at, number) = *first.key();
            if at > self.now() && !lock(&self.ready).is_empty() {
                return None;
            }
            self.now.set(self.now().max(at));
            match first.remove() {
                Event::Wake(waker) if number < self.postponed_below.get() => {
                    self.postponed.borrow_mut().push(waker);
                }
                event => return Some(event),
            }
        }
    }

    pub fn postpone_timers(&self) {
        self.postponed_below.set(self.next_event.get());
    }

    pub fn resume_timers(&self) {
        self.postponed_below.set(0);
        self.postponed.take().into_iter().for_each(Waker::wake);
    }

    pub fn spawn(&self, owner: Option<Rc<Process>>, future: LocalBoxFuture<'static, ()>) {
        if owner.as_ref().is_some_and(|owner| !owner.is_alive()) {
            return self.stillborn.borrow_mut().push(future);
        }
        let mut tasks = self.tasks.borrow_mut();
        let slot = self.vacant.borrow_mut().pop().unwrap_or_else(|| {
            tasks.push(None);
            tasks.len() - 1
        });
        let bell = Arc::new(Bell { slot, rung: AtomicBool::new(false), ready: self.ready.clone() });
        let waker = Waker::from(bell.clone());
        waker.wake_by_ref();
        tasks[slot] = Some(Task { future, owner, bell, waker });
    }

    /// Polls one task. Gives `None` if none is ready, and otherwise the task's owner, if any.
    pub fn poll_next(&self) -> Option<Option<Rc<Process>>> {
        let slot = lock(&self.ready).pop_front()?;
        let Some(mut task) = self.tasks.borrow_mut()[slot].take() else { return Some(None) };
        let owner = task.owner.clone();
        task.bell.rung.store(false, Relaxed);
        let finished = match &owner {
            Some(owner) if owner.is_paused() => {
                owner.put_off(Action::Wake(task.waker.clone()));
                false
            }
            _ => {
                self.now.set(self.now() + POLL_COST);
                self.speak(
                    owner.as_ref().map_or(Speaker::Test, |o| Speaker::Role(o.address, o.release)),
                );
                task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready()
            }
        };
        if finished || owner.as_ref().is_some_and(|owner| !owner.is_alive()) {
            self.retire(task);
        } else {
            self.tasks.borrow_mut()[slot] = Some(task);
        }
        Some(owner)
    }

    pub fn speak(&self, speaker: Speaker) -> Speaker {
        match speaker {
            Speaker::Role(_, release) => release.set_release(),
            Speaker::Test | Speaker::Dead => {
                self.latest_release.get().max(Level::NEWEST).set_release()
            }
        }
        log::stamp(self.now(), speaker)
    }

    /// Drops the tasks of dead processes, and with `all` every other task and event too.
    pub fn reap(&self, all: bool) {
        let doomed = |task: &mut Task| all || task.owner.as_ref().is_some_and(|o| !o.is_alive());
        loop {
            let tasks: Vec<_> =
                self.tasks.borrow_mut().iter_mut().filter_map(|t| t.take_if(doomed)).collect();
            let stillborn = self.stillborn.take();
            let events = if all { self.events.take() } else { BTreeMap::new() };
            if tasks.is_empty() && stillborn.is_empty() && events.is_empty() {
                return;
            }
            tasks.into_iter().for_each(|task| self.retire(task));
        }
    }

    /// True if there were any.
    pub fn bury_stillborn(&self) -> bool {
        let any = !self.stillborn.borrow().is_empty();
        if any {
            self.speak(Speaker::Dead);
            drop(self.stillborn.take());
        }
        any
    }

    fn retire(&self, task: Task) {
        task.bell.rung.store(true, Relaxed);
        self.vacant.borrow_mut().push(task.bell.slot);
    }
}
