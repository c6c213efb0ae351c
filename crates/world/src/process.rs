//! One life of one role on one machine: the simulated [`Platform`].

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    pin::Pin,
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use baton_host::{ClusterLevel, Disk, NetEvent, PACKET_MAX, Packet, Platform, Prepared, Time};
use baton_wire::{Address, Level, NodeId, fs::Timestamp};
use futures::channel::oneshot;
use futures::future::LocalBoxFuture;

use crate::{
    Envelope, Rng, World,
    clock::Clock,
    disk::Drive,
    executor::{Action, Event, EventKey},
    log::Speaker,
    rng::nanos,
};

/// A timer fires up to this late, as a real one does.
const TIMER_SLACK: Duration = Duration::from_micros(60);

/// What outlasts a node's processes.
pub(crate) struct Machine {
    pub clock: Cell<Clock>,
    pub drive: Drive,
    /// A machine without power does not even refuse connections.
    pub powered: Cell<bool>,
    /// The newest level of the release that is installed.
    pub release: Cell<Level>,
}

type Receiver = Rc<dyn Fn(NetEvent)>;

pub(crate) struct Process {
    pub address: Address,
    pub machine: Rc<Machine>,
    pub release: Level,
    level: ClusterLevel,
    world: World,
    disk: Arc<dyn Disk>,
    rng: RefCell<Rng>,
    alive: Cell<bool>,
    paused: Cell<bool>,
    backlog: RefCell<Vec<Action>>,
    receiver: RefCell<Option<Receiver>>,
    /// The nanoseconds for which each packet, in or out, keeps its thread busy.
    pub packet_cost: Cell<u64>,
    /// The same for each step of a task that is [timed](Platform::time_step).
    pub step_cost: Cell<u64>,
    busy_until: Cell<u64>,
    /// What is waiting for that thread. An [`Event::Turn`] is due while there is any.
    run_queue: RefCell<VecDeque<Action>>,
}

impl Process {
    pub fn new(world: World, address: Address, machine: Rc<Machine>) -> Self {
        let (rng, disk) = (RefCell::new(world.rng()), machine.drive.for_this_life());
        let (level, paused, backlog, receiver, packet_cost, step_cost, busy_until, run_queue) =
            Default::default();
        let (alive, release) = (Cell::new(true), machine.release.get());
        Self {
            address,
            machine,
            release,
            level,
            world,
            disk,
            rng,
            alive,
            paused,
            backlog,
            receiver,
            packet_cost,
            step_cost,
            busy_until,
            run_queue,
        }
    }

    pub fn is_alive(&self) -> bool {
        self.alive.get()
    }

    pub fn is_paused(&self) -> bool {
        self.paused.get()
    }

    pub fn put_off(&self, action: Action) {
        self.backlog.borrow_mut().push(action);
    }

    fn is_busy(&self) -> bool {
        self.world.0.executor.now() < self.busy_until.get() || !self.run_queue.borrow().is_empty()
    }

    /// When its thread has done what it has been charged for.
    fn free_at(&self) -> u64 {
        self.busy_until.get().max(self.world.0.executor.now())
    }

    fn charge(&self, cost: &Cell<u64>) {
        self.busy_until.set(self.free_at() + cost.get());
    }

    pub fn act(self: &Rc<Self>, action: Action) {
        if !self.is_busy() {
            return self.run(action);
        }
        if self.run_queue.borrow().is_empty() {
            self.await_turn();
        }
        self.run_queue.borrow_mut().push_back(action);
    }

    fn await_turn(self: &Rc<Self>) {
        let executor = &self.world.0.executor;
        executor.schedule(self.busy_until.get().max(executor.now() + 1), Event::Turn(self.clone()));
    }

    pub fn take_turn(self: &Rc<Self>) {
        if self.world.0.executor.now() >= self.busy_until.get() {
            let next = self.run_queue.borrow_mut().pop_front();
            next.into_iter().for_each(|action| self.run(action));
        }
        if !self.run_queue.borrow().is_empty() {
            self.await_turn();
        }
    }

    /// A timer that has rung goes to the back of the queue, as it does on a real thread.
    async fn until_free(self: &Rc<Self>) {
        if self.is_busy() {
            let (turn, has_come) = oneshot::channel();
            self.act(Action::Job(Box::new(move || _ = turn.send(()))));
            let _or_has_ended = has_come.await;
        }
    }

    fn run(self: &Rc<Self>, action: Action) {
        if !self.is_alive() {
            self.world.0.executor.speak(Speaker::Dead);
            return;
        }
        if self.is_paused() {
            return self.put_off(action);
        }
        self.world.0.executor.speak(Speaker::Role(self.address, self.release));
        match action {
            Action::Job(job) => job(),
            Action::Step(mut step) => {
                if step() {
                    self.after_disk_wait(Action::Step(step));
                }
            }
            Action::Wake(waker) => waker.wake(),
            Action::Receive(event) => {
                self.charge(&self.packet_cost);
                let receiver = self.receiver.borrow().clone();
                if let Some(receiver) = receiver {
                    receiver(event);
                }
            }
        }
    }

    fn after_disk_wait(self: &Rc<Self>, action: Action) {
        let executor = &self.world.0.executor;
        let due = executor.now() + nanos(self.machine.drive.latency());
        executor.schedule(due, Event::Act(self.clone(), action));
    }

    pub fn pause(&self) {
        self.paused.set(true);
    }

    /// Overdue timers run either before or after the packets that have piled up.
    pub fn resume(self: &Rc<Self>) {
        self.paused.set(false);
        let executor = &self.world.0.executor;
        let lag = self.rng.borrow_mut().pick(&[0, 20_000]);
        for action in self.backlog.take() {
            let lag = if matches!(action, Action::Wake(_)) { 0 } else { lag };
            executor.schedule(executor.now() + lag, Event::Act(self.clone(), action));
        }
    }

    pub fn end(&self) {
        self.alive.set(false);
        self.paused.set(false);
        drop((self.receiver.take(), self.backlog.take(), self.run_queue.take()));
    }

    fn now(&self) -> Time {
        self.machine.clock.get().read(self.world.0.executor.now())
    }
}

/// What a role's [`Host`](baton_host::Host) points to.
pub(crate) struct Simulated(pub Rc<Process>);

impl Platform for Simulated {
    fn address(&self) -> Address {
        self.0.address
    }

    fn now(&self) -> Time {
        self.0.now()
    }

    fn wall_clock(&self) -> Timestamp {
        self.0.machine.clock.get().wall(self.0.world.0.executor.now())
    }

    fn random(&self) -> u64 {
        self.0.rng.borrow_mut().draw()
    }

    fn time_step(&self, step: &mut dyn FnMut()) -> Duration {
        let began = self.0.free_at();
        self.0.charge(&self.0.step_cost);
        step();
        Duration::from_nanos(self.0.free_at() - began)
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.0.world.0.executor.spawn(Some(self.0.clone()), task);
    }

    fn sleep_until(&self, time: Time) -> LocalBoxFuture<'static, ()> {
        let process = self.0.clone();
        Box::pin(async move {
            // It always yields once, and goes round again only if the clock's rate has changed.
            loop {
                let due =
                    process.machine.clock.get().when(time).max(process.world.0.executor.now());
                let slack = process.rng.borrow_mut().within(1..nanos(TIMER_SLACK));
                Sleep::new(process.world.clone(), due.saturating_add(slack)).await;
                if process.now() >= time {
                    return process.until_free().await;
                }
            }
        })
    }

    /// The job waits out the disk's latency and then runs in an instant, so jobs overtake each
    /// other, and a sync has no effect until the moment that it is known to be done.
    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.after_disk_wait(Action::Job(job));
    }

    fn run_blocking_steps(&self, step: Box<dyn FnMut() -> bool + Send>) {
        self.0.after_disk_wait(Action::Step(step));
    }

    fn introduce(&self, _: NodeId, _: &str) {}

    fn send(&self, to: Address, packet: Packet) {
        let size = packet.head.len() + packet.bulk.len();
        assert!(size <= PACKET_MAX, "{:?} sent {size} bytes in one packet", self.0.address);
        if self.0.is_alive() && !self.0.machine.drive.has_tripped() {
            self.0.charge(&self.0.packet_cost);
            self.0.world.send(Envelope { from: self.0.address, to, packet });
        }
    }

    fn prepare_send(&self, to: Address, packet: Packet) -> Prepared {
        let ((release, released), sender) = (oneshot::channel(), Self(self.0.clone()));
        self.spawn_boxed(Box::pin(async move {
            if released.await.is_ok() {
                sender.send(to, packet);
            }
        }));
        Box::new(move || _ = release.send(()))
    }

    fn backlogs(&self) -> Vec<(Address, Time)> {
        let now = self.0.world.0.executor.now();
        let backlogs = self.0.world.0.net.borrow().backlogs(self.0.address, now).into_iter();
        let ago = |moved: u64| Duration::from_nanos(now - moved);
        backlogs.map(|(peer, moved)| (peer, self.now() - ago(moved))).collect()
    }

    fn on_net_event(&self, receiver: Box<dyn Fn(NetEvent)>) {
        if self.0.is_alive() {
            drop(self.0.receiver.replace(Some(receiver.into())));
        }
    }

    fn level(&self) -> &ClusterLevel {
        &self.0.level
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.0.disk.clone()
    }
}

/// Waits for a true time.
pub(crate) struct Sleep {
    world: World,
    due: u64,
    timer: Option<(EventKey, Waker)>,
}

impl Sleep {
    pub fn new(world: World, due: u64) -> Self {
        Self { world, due, timer: None }
    }

    fn disarm(&mut self) {
        if let Some((key, _)) = self.timer.take() {
            self.world.0.executor.cancel(key);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.world.0.executor.now() >= self.due {
            return Poll::Ready(());
        }
        let waker = context.waker();
        if !self.timer.as_ref().is_some_and(|(_, armed)| armed.will_wake(waker)) {
            self.disarm();
            let key = self.world.0.executor.schedule(self.due, Event::Wake(waker.clone()));
            self.timer = Some((key, waker.clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.disarm();
    }
}
