//! The world itself: its machines and processes, and the loop that drives them.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::pin,
    rc::{Rc, Weak},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use baton_host::{Disk, Either, Host, race};
use baton_wire::{Address, Level, NodeId, Role};
use futures::{FutureExt, channel::oneshot};

use crate::{
    Envelope, Rng,
    clock::Clock,
    disk::Drive,
    executor::{Action, Event, Executor},
    log::Speaker,
    net::Net,
    process::{Machine, Process, Simulated, Sleep},
    rng::{nanos, scramble},
};

/// A [`World::block_on`] that lasts this long in virtual time is taken to be stuck.
const STUCK_AFTER: Duration = Duration::from_secs(4 * 3600);

/// Clones are the same world. Nodes come into being when they are first named.
#[derive(Clone)]
pub struct World(pub(crate) Rc<Core>);

pub(crate) struct Core {
    pub executor: Executor,
    pub net: RefCell<Net>,
    pub processes: RefCell<BTreeMap<Address, Rc<Process>>>,
    rng: RefCell<Rng>,
    machines: RefCell<BTreeMap<NodeId, Rc<Machine>>>,
    ever_started: RefCell<Vec<Weak<Process>>>,
    counters: RefCell<Counters>,
    trace: Cell<u64>,
}

/// What has happened since the start, or since [`World::reset_counters`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Sent from one node to another.
    pub packets: u64,
    pub bytes: u64,
    /// Requests and casts by method, including those within a node.
    pub requests: BTreeMap<u16, u64>,
    /// Of files and directories, on all disks.
    pub syncs: u64,
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl World {
    pub fn new(seed: u64) -> Self {
        // Logs show what each role did, in virtual time. They are off because nearly every run
        // passes; what they cost was not measured. Set this to study a failure
        // (journal/decisions/testing/simulator.md).
        if let Ok(filter) = std::env::var("BATON_LOG") {
            crate::show_logs(&filter);
        }
        // An earlier world on this thread may have left another.
        Level::NEWEST.set_release();
        let mut rng = Rng::new(seed);
        let (net, rng) = (RefCell::new(Net::new(rng.fork())), RefCell::new(rng));
        let (executor, processes, machines, ever_started, counters, trace) = Default::default();
        Self(Rc::new(Core {
            executor,
            net,
            processes,
            rng,
            machines,
            ever_started,
            counters,
            trace,
        }))
    }

    /// The role's host in the node's current life. After a kill, this starts the next life.
    pub fn host(&self, node: NodeId, role: Role) -> Host {
        let address = Address { node, role };
        let process = self.process(address).unwrap_or_else(|| {
            let machine = self.machine(node);
            machine.powered.set(true);
            let process = Rc::new(Process::new(self.clone(), address, machine));
            self.0.ever_started.borrow_mut().push(Rc::downgrade(&process));
            self.0.processes.borrow_mut().insert(address, process.clone());
            process
        });
        Host::new(Rc::new(Simulated(process)))
    }

    /// The node's later processes run a release whose newest level is this one.
    pub fn install(&self, node: NodeId, release: Level) {
        self.machine(node).release.set(release);
        self.0.executor.latest_release.update(|latest| latest.max(release));
    }

    /// The node's disk. It works in every life, but a file opened on it only in the current one.
    pub fn disk(&self, node: NodeId) -> Arc<dyn Disk> {
        self.machine(node).drive.for_all_lives()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.0.machines.borrow().keys().copied().collect()
    }

    /// The true time since the world began.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.executor.now())
    }

    /// A new stream of choices that follows from the seed.
    pub fn rng(&self) -> Rng {
        self.0.rng.borrow_mut().fork()
    }

    /// Runs the world until the future finishes. Panics if it never can.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let (mut future, flag) = (pin!(future), Arc::new(Flag(AtomicBool::new(true))));
        let (waker, limit) = (Waker::from(flag.clone()), self.now() + STUCK_AFTER);
        loop {
            if flag.0.swap(false, Relaxed) {
                self.0.executor.speak(Speaker::Test);
                if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                    return value;
                }
            }
            let moved = self.step() || flag.0.load(Relaxed);
            assert!(moved, "stuck at {:?}: nothing is left to happen", self.now());
            assert!(self.now() < limit, "still waiting after {STUCK_AFTER:?} of virtual time");
        }
    }

    pub fn run_for(&self, duration: Duration) {
        self.block_on(self.sleep(duration));
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        Sleep::new(self.clone(), self.0.executor.now().saturating_add(nanos(duration)))
    }

    /// `None` if the time ran out first.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match race(work, self.sleep(limit)).await {
            Either::Left(value) => Some(value),
            Either::Right(()) => None,
        }
    }

    /// Starts a task that belongs to no node, so that no fault touches it.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.executor.spawn(None, Box::pin(task));
    }

    /// Starts a task of that host now. Gives its result, or `None` if the node died first.
    pub fn run_on<F>(
        &self,
        host: &Host,
        task: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F>
    where
        F: Future + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        host.spawn(task.map(|value| drop(sender.send(value))));
        receiver.map(Result::ok)
    }

    pub fn counters(&self) -> Counters {
        let syncs = self.0.machines.borrow().values().map(|machine| machine.drive.syncs()).sum();
        Counters { syncs, ..self.0.counters.borrow().clone() }
    }

    /// One node's share of [`Counters::syncs`].
    pub fn syncs(&self, node: NodeId) -> u64 {
        self.machine(node).drive.syncs()
    }

    pub fn reset_counters(&self) {
        self.0.counters.take();
        self.0.machines.borrow().values().for_each(|machine| machine.drive.reset_syncs());
    }

    /// No timer that has been set so far fires until [`Self::resume_timers`]. That stops the ticks,
    /// renewals and reports, so that the counters show only what is started from now on.
    pub fn postpone_timers(&self) {
        self.0.executor.postpone_timers();
    }

    pub fn resume_timers(&self) {
        self.0.executor.resume_timers();
    }

    /// A hash of every packet so far and of when it was sent. Two runs of a seed must agree on it.
    pub fn trace(&self) -> u64 {
        self.0.trace.get()
    }

    /// Ends every process and task, which frees the world's memory.
    pub fn shutdown(&self) {
        self.clear_filter();
        self.resume_timers();
        self.nodes().into_iter().for_each(|node| self.kill(node));
        let speaker = self.0.executor.speak(Speaker::Dead);
        self.0.executor.reap(true);
        self.0.executor.speak(speaker);
    }

    /// The dead processes whose hosts are still held. After a shutdown, each is a leak.
    pub fn leaks(&self) -> Vec<Address> {
        let started = self.0.ever_started.borrow();
        let held = started.iter().filter_map(Weak::upgrade);
        held.filter(|process| !process.is_alive()).map(|process| process.address).collect()
    }

    pub(crate) fn machine(&self, node: NodeId) -> Rc<Machine> {
        let mut machines = self.0.machines.borrow_mut();
        let machine = machines.entry(node).or_insert_with(|| {
            let mut rng = self.rng();
            let clock = Cell::new(Clock::new(self.0.executor.now(), &mut rng));
            Rc::new(Machine {
                clock,
                drive: Drive::new(rng),
                release: Cell::new(Level::NEWEST),
                powered: Cell::new(true),
            })
        });
        machine.clone()
    }

    pub(crate) fn process(&self, address: Address) -> Option<Rc<Process>> {
        self.0.processes.borrow().get(&address).cloned()
    }

    pub(crate) fn act(&self, process: &Rc<Process>, action: Action) {
        process.act(action);
        self.after_running(process);
    }

    pub(crate) fn record(&self, envelope: &Envelope) {
        let Envelope { from, to, packet } = envelope;
        let mut counters = self.0.counters.borrow_mut();
        if from.node != to.node {
            counters.packets += 1;
            counters.bytes += (packet.head.len() + packet.bulk.len()) as u64;
        }
        if !envelope.is_reply() {
            *counters.requests.entry(envelope.method()).or_default() += 1;
        }
        let route = u64::from(from.node.0) << 32 | u64::from(to.node.0);
        let head = xxhash_rust::xxh3::xxh3_64(&packet.head);
        let facts = [self.0.executor.now(), route, head, packet.bulk.len() as u64];
        self.0.trace.set(facts.into_iter().fold(self.trace(), |hash, fact| scramble(hash ^ fact)));
    }

    /// False if nothing is left to happen.
    fn step(&self) -> bool {
        if self.0.executor.bury_stillborn() {
            return true;
        }
        match self.0.executor.next_event() {
            Some(Event::Wake(waker)) => waker.wake(),
            Some(Event::Arrive(envelope)) => self.arrive(envelope),
            Some(Event::Reset { to, peer }) => self.reset_arrives(to, peer),
            Some(Event::Act(process, action)) => self.act(&process, action),
            Some(Event::Turn(process)) => {
                process.take_turn();
                self.after_running(&process);
            }
            None => match self.0.executor.poll_next() {
                Some(owner) => owner.into_iter().for_each(|owner| self.after_running(&owner)),
                None => return false,
            },
        }
        true
    }

    /// Finishes a power cut that began in the middle of the process's disk work.
    fn after_running(&self, process: &Process) {
        if process.machine.drive.has_tripped() {
            self.power_cut(process.address.node);
        }
    }
}
