//! One role's [`Platform`].

use std::{
    cell::Cell,
    hash::{BuildHasher, RandomState},
    io,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_host::{ClusterLevel, Disk, KeepAlive, NetEvent, Packet, Platform, Prepared, Time};
use baton_wire::{Address, NodeId, Role, fs::Timestamp, transient::Forgotten};
use futures::future::LocalBoxFuture;

use crate::{
    clock,
    machine::thread_name,
    net::Switch,
    pool::Pool,
    timers::{self, Timers},
    vigil::Vigil,
};

pub(crate) struct OsPlatform {
    switch: Rc<Switch>,
    disk: Arc<dyn Disk>,
    level: ClusterLevel,
    pool: Arc<Pool>,
    timers: Rc<Timers>,
    vigil: Rc<Vigil>,
    random_key: RandomState,
    draws: Cell<u64>,
}

/// How many of a role's disk jobs run at once.
fn disk_threads(role: Role) -> usize {
    match role {
        Role::Council | Role::Admin | Role::Onlooker => 4,
        Role::Shard => 8,
        Role::Store | Role::Mount => 32,
    }
}

impl OsPlatform {
    pub(crate) fn new(switch: Rc<Switch>, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let role = switch.address().role;
        let pool = Pool::new(format!("{}-disk", thread_name(role)), disk_threads(role));
        Ok(Self {
            timers: Timers::start()?,
            switch,
            disk,
            level: ClusterLevel::default(),
            pool,
            vigil: Rc::default(),
            random_key: RandomState::new(),
            draws: Cell::new(0),
        })
    }
}

impl Platform for OsPlatform {
    fn address(&self) -> Address {
        self.switch.address()
    }

    fn level(&self) -> &ClusterLevel {
        &self.level
    }

    fn now(&self) -> Time {
        clock::now()
    }

    fn wall_clock(&self) -> Timestamp {
        clock::wall_clock()
    }

    fn cpu_time(&self) -> Duration {
        let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        used.try_into().unwrap_or_default()
    }

    /// A keyed hash of a counter, with a key from the kernel.
    fn random(&self) -> u64 {
        self.random_key.hash_one(self.draws.replace(self.draws.get() + 1))
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        tokio::task::spawn_local(task);
    }

    fn sleep_until(&self, time: Time) -> LocalBoxFuture<'static, ()> {
        match time - clock::now() {
            left if left >= timers::LONG => self.timers.sleep(left),
            _ => clock::sleep_until(time),
        }
    }

    fn stay_awake(&self, time: Duration) {
        self.vigil.extend(time);
        self.vigil.until().inspect(|until| self.pool.poll_until(*until));
    }

    fn run_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.pool.run(job);
    }

    fn run_computation(&self, job: Box<dyn FnOnce() + Send>) {
        self.switch.workers.run(job);
    }

    fn introduce(&self, node: NodeId, endpoint: &str) {
        self.switch.introduce(node, endpoint);
    }

    fn banish(&self, node: NodeId) {
        self.switch.banish(node);
    }

    fn forget(&self, forgotten: Forgotten) {
        self.switch.forget(forgotten);
    }

    fn keep_alive(&self, with: Option<KeepAlive>) {
        self.switch.keep_alive(with);
    }

    fn backlogs(&self) -> Vec<(Address, Time)> {
        self.switch.backlogs()
    }

    fn send(&self, to: Address, packet: Packet) {
        self.switch.send(to, packet);
    }

    fn prepare_send(&self, to: Address, packet: Packet) -> Prepared {
        self.switch.prepare_send(to, packet)
    }

    fn on_net_event(&self, receiver: Box<dyn Fn(NetEvent)>) {
        self.switch.set_receiver(receiver);
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }
}
