//! Faults that lose or spoil what a disk holds. The promises allow that on two nodes.

use std::time::Duration;

use baton_wire::NodeId;
use baton_world::DiskFaults;

use super::Nemesis;

const INJURED_MAX: usize = 2;

impl Nemesis {
    /// False if the node has no disk, or if two others have been injured.
    pub(super) fn may_injure(&self, node: NodeId) -> bool {
        let mut injured = self.injured.borrow_mut();
        if self.cluster.stores(node) && injured.len() < INJURED_MAX {
            injured.insert(node);
        }
        injured.contains(&node)
    }

    pub(super) fn afflict_disk(&self, node: NodeId, faults: DiskFaults) {
        self.note("disk faults", (node, &faults)).set_disk_faults(node, faults);
        self.after(self.span(), move |this| {
            this.world.set_disk_faults(node, DiskFaults::default())
        });
    }

    pub(super) fn wipe(&self, node: NodeId, _: NodeId) {
        if self.may_injure(node) {
            self.seize(node, self.span(), || self.note("wipe", node).wipe(node));
        }
    }

    /// The design promises to notice a copy of a disk only if the council has recorded a later
    /// stamp. So this restarts the node, and waits for the council to check it in, before it
    /// puts the copy back.
    pub(super) fn roll_back(&self, node: NodeId, _: NodeId) {
        if !self.may_injure(node) || !self.seized.borrow_mut().insert(node) {
            return;
        }
        let (this, copy) = (self.clone(), self.note("copy the disk of", node).snapshot(node));
        self.lookout.checked.borrow_mut().remove(&node);
        self.cluster.restart(node);
        self.world.spawn(async move {
            this.lookout.news.until(|| this.lookout.checked.borrow().contains(&node)).await;
            this.after(this.span() / 4, move |this| {
                this.seized.borrow_mut().remove(&node);
                this.seize(node, this.span(), || {
                    this.note("roll back", node).roll_back(node, &copy)
                });
            });
        });
    }

    pub(super) fn fail_disk(&self, node: NodeId, _: NodeId) {
        if self.may_injure(node) {
            let [read_errors, write_errors, sync_errors] =
                [(); 3].map(|()| self.pick(&[0.0, 0.05, 1.0]));
            self.afflict_disk(
                node,
                DiskFaults { read_errors, write_errors, sync_errors, ..DiskFaults::default() },
            );
        }
    }

    /// Another program takes all the space that is left.
    pub(super) fn fill_disk(&self, node: NodeId, _: NodeId) {
        if self.may_injure(node) {
            let used = self.world.disk(node).space().map_or(0, |space| space.total - space.free);
            self.afflict_disk(node, DiskFaults { capacity: used, ..DiskFaults::default() });
        }
    }

    /// Flips bytes that are not zero, since most of a file may be space that is set aside.
    pub(super) fn rot(&self, node: NodeId, _: NodeId) {
        let files = self.world.files(node);
        if files.is_empty() || !self.may_injure(node) {
            return;
        }
        for _ in 0..self.pick(&[1, 4, 30]) {
            let (path, size) = self.pick(&files);
            let Ok(file) = self.world.disk(node).open(&path, false) else { return };
            let is_in_use = |offset: &u64| {
                let mut byte = [0];
                file.read_at(&mut byte, *offset).is_ok() && byte != [0]
            };
            if let Some(offset) = (0..64).map(|_| self.below(size) >> self.below(8)).find(is_in_use)
            {
                self.note("flip a byte", (node, &path, offset)).flip_byte(node, &path, offset);
            }
        }
        if self.chance(0.5) {
            self.seize(node, Duration::ZERO, || self.note("kill", node).kill(node));
        }
    }

    /// The worst that promise 1 covers: all nodes lose power at once, and two lose their disks.
    pub(super) async fn blackout(&self) {
        let (a, b) = self.aim().await;
        self.cut_all_power();
        for node in [a, b].into_iter().filter(|node| self.may_injure(*node)) {
            self.note("wipe", node).wipe(node);
        }
        self.wait(0..500).await;
    }

    pub(super) fn cut_all_power(&self) {
        self.over.set(true);
        self.cluster.nodes().into_iter().for_each(|node| self.world.power_cut(node));
        self.note("power cut", "everywhere");
    }
}
