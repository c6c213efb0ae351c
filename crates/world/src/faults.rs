//! What can befall a machine: its processes, its clocks and its disk.

use std::{rc::Rc, time::Duration};

use baton_wire::{Address, NodeId, Role};

use crate::{
    DRIFT_MAX_PPM, DiskFaults, Snapshot, World, log::Speaker, process::Process, rng::nanos,
};

impl World {
    /// Whether any of the node's roles has started and not died. A paused node is running.
    pub fn is_running(&self, node: NodeId) -> bool {
        !self.processes_of(node).is_empty()
    }

    /// SIGKILL. Unsynced writes survive, and peers find their connections refused.
    pub fn kill(&self, node: NodeId) {
        if self.is_running(node) {
            self.break_connections(node);
        }
        self.end_processes(node);
    }

    /// Ends one role, as if its thread had returned. The others keep the disk and the network.
    pub fn kill_role(&self, node: NodeId, role: Role) {
        self.end_where(|address| address == Address { node, role });
    }

    /// What was not synced is lost, kept or torn, and peers hear nothing until the next life.
    pub fn power_cut(&self, node: NodeId) {
        self.end_processes(node);
        let machine = self.machine(node);
        machine.powered.set(false);
        machine.drive.lose_power();
    }

    /// Lets the disk carry out this many more writes, syncs and changes of names, and cuts the
    /// power at the next, even in the middle of a job. A kill or power cut before that disarms it.
    pub fn power_cut_after(&self, node: NodeId, operations: u64) {
        self.machine(node).drive.trip_after(operations);
    }

    /// SIGSTOP. Clocks run on, and packets pile up.
    pub fn pause(&self, node: NodeId) {
        self.processes_of(node).iter().for_each(|process| process.pause());
    }

    pub fn resume(&self, node: NodeId) {
        self.processes_of(node).iter().for_each(Process::resume);
    }

    /// Starves one role's thread.
    pub fn pause_role(&self, node: NodeId, role: Role) {
        self.process(Address { node, role }).iter().for_each(|process| process.pause());
    }

    pub fn resume_role(&self, node: NodeId, role: Role) {
        self.process(Address { node, role }).iter().for_each(Process::resume);
    }

    /// For the rest of this life, each packet that the role receives or sends keeps its thread busy for so long.
    /// Other packets, timers and disk jobs wait their turns meanwhile.
    pub fn set_packet_cost(&self, node: NodeId, role: Role, cost: Duration) {
        self.process(Address { node, role }).inspect(|it| it.packet_cost.set(nanos(cost)));
    }

    /// The same for each time that a request's handler, or another of a leader's tasks, is run.
    pub fn set_step_cost(&self, node: NodeId, role: Role, cost: Duration) {
        self.process(Address { node, role }).inspect(|it| it.step_cost.set(nanos(cost)));
    }

    /// Makes the node's clock run fast or slow, by at most [`DRIFT_MAX_PPM`].
    pub fn set_drift(&self, node: NodeId, ppm: i64) {
        assert!(ppm.abs() <= DRIFT_MAX_PPM, "the protocol promises nothing at such a drift");
        let machine = self.machine(node);
        let mut clock = machine.clock.get();
        clock.set_drift(self.0.executor.now(), ppm);
        machine.clock.set(clock);
    }

    pub fn jump_wall_clock(&self, node: NodeId, seconds: i64) {
        let machine = self.machine(node);
        let mut clock = machine.clock.get();
        clock.jump_wall(seconds);
        machine.clock.set(clock);
    }

    /// Kills the node and empties its disk.
    pub fn wipe(&self, node: NodeId) {
        self.roll_back(node, &Snapshot::default());
    }

    /// A copy of the disk as programs see it at this instant.
    pub fn snapshot(&self, node: NodeId) -> Snapshot {
        self.machine(node).drive.snapshot()
    }

    /// Kills the node and puts an older copy of its disk in place.
    pub fn roll_back(&self, node: NodeId, snapshot: &Snapshot) {
        self.kill(node);
        self.machine(node).drive.restore(snapshot);
        self.machine(node).drive.disturb(self.now());
    }

    /// They last until the next call, through restarts and wipes.
    pub fn set_disk_faults(&self, node: NodeId, faults: DiskFaults) {
        self.machine(node).drive.set_faults(faults, self.now());
    }

    /// The path and size of every file on the node's disk.
    pub fn files(&self, node: NodeId) -> Vec<(String, u64)> {
        self.machine(node).drive.files()
    }

    /// Rot: inverts one stored byte. False if there is no such byte.
    pub fn flip_byte(&self, node: NodeId, path: &str, offset: u64) -> bool {
        self.machine(node).drive.disturb(self.now());
        self.machine(node).drive.flip_byte(path, offset)
    }

    /// Rot that only a read from the device sees, until the next power cut empties the page cache.
    pub fn flip_byte_under_cache(&self, node: NodeId, path: &str, offset: u64) -> bool {
        self.machine(node).drive.flip_byte_under_cache(path, offset)
    }

    /// Memory is short, so the kernel forgets its clean pages, with any that never reached the device.
    pub fn empty_page_cache(&self, node: NodeId) {
        self.machine(node).drive.evict();
    }

    /// Whether the disk has been wiped, rolled back, rotted or losing writes within this time, or fails
    /// reads now.
    pub fn is_disk_disturbed(&self, node: NodeId, within: Duration) -> bool {
        self.machine(node).drive.is_disturbed_since(self.now().saturating_sub(within))
    }

    fn processes_of(&self, node: NodeId) -> Vec<Rc<Process>> {
        let processes = self.0.processes.borrow();
        processes.values().filter(|process| process.address.node == node).cloned().collect()
    }

    fn end_processes(&self, node: NodeId) {
        // Files stop working first, so that no destructor can tidy up as no killed program could.
        self.machine(node).drive.end_life();
        self.end_where(|address| address.node == node);
    }

    fn end_where(&self, is_doomed: impl Fn(Address) -> bool) {
        let ended: Vec<_> = self
            .0
            .processes
            .borrow_mut()
            .extract_if(.., |address, _| is_doomed(*address))
            .collect();
        let speaker = self.0.executor.speak(Speaker::Dead);
        ended.iter().for_each(|(_, process)| process.end());
        self.0.executor.reap(false);
        self.0.executor.speak(speaker);
    }
}
