//! Syncs that leave bytes in the page cache only: some say so, and some do not.
//!
//! A disk that reports a failed sync has lost nothing that was promised, so any number may do it and
//! none may be found damaged afterwards. One that loses writes in silence counts as one of the two
//! that may be lost. Either way, the cluster must heal with no operator but for restarts.

use std::time::Duration;

use baton_wire::NodeId;
use baton_world::DiskFaults;

use super::{Nemesis, chaos::Fault};
use crate::Violation;

const HEALING: Duration = Duration::from_secs(120);
const PAGE: usize = 4096;
const CRC: usize = 4;
/// Most runs pick on one kind of file, or damage to the log would hide all the rest.
const TARGETS: [&str; 10] = [
    "",
    "shard/state",
    "shard/state",
    "shard/state",
    "shard/log",
    "shard/log",
    "council/log/state",
    "council/log/log",
    "identity",
    "store/",
];
/// These harm no disk. The first makes a replica fall behind, and so need a snapshot.
const BESIDES: [Fault; 5] = [
    Nemesis::isolate,
    Nemesis::kill,
    Nemesis::depose,
    Nemesis::power_cut_many,
    Nemesis::power_cut_mid_write,
];

impl Nemesis {
    pub(super) async fn bad_syncs(&self) -> Result<(), Violation> {
        match self.below(3) {
            0 => self.lose_writes().await,
            1 => self.age_pages().await,
            _ => self.fail_syncs().await,
        }
    }

    /// Takes a few pages of a state file back, each with its checksum. Writes that are lost at random
    /// seldom spare every page that has no earlier version, and one of those gives the rest away.
    async fn age_pages(&self) -> Result<(), Violation> {
        self.keep_busy(self.pick(&[8, 16])).await;
        let (node, _) = self.aim().await;
        let path = self.pick(&["shard/state", "shard/state", "shard/state", "council/log/state"]);
        let old = self.contents(node, path);
        self.keep_busy(self.pick(&[4, 10])).await;
        if self.may_injure(node) {
            self.note("kill", node).kill(node);
            let (new, share) = (self.contents(node, path), self.pick(&[0.1, 0.3, 1.0]));
            // The first page holds the checksums of those that follow, of which the first is the header.
            let pages = old.chunks(PAGE).zip(new.chunks(PAGE)).skip(1).take(PAGE / CRC);
            for (number, (page, new)) in pages.enumerate().skip(1) {
                let crc = &old[number * CRC..][..CRC];
                if page != new && crc != [0; CRC] && self.chance(share) {
                    let disk = self.note("put an old page back", (node, path, number)).disk(node);
                    let file = disk.open(path, false).expect("it has just been read");
                    for (bytes, at) in [(page, (1 + number) * PAGE), (crc, number * CRC)] {
                        file.write_at(bytes, at as u64).expect("the disk has no faults");
                    }
                }
            }
            self.cluster.start(node);
        }
        self.keep_busy(6).await;
        self.bring_all_back();
        self.expect_healing().await
    }

    /// Nothing, if the node has no such file.
    fn contents(&self, node: NodeId, path: &str) -> Vec<u8> {
        let read = self.world.disk(node).open(path, false).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(&mut bytes, 0).map(|()| bytes)
        });
        read.unwrap_or_default()
    }

    async fn lose_writes(&self) -> Result<(), Violation> {
        // An old page can pass for a new one only where there has been a page before.
        self.keep_busy(self.pick(&[0, 8, 16])).await;
        let (a, b) = self.aim().await;
        let mut victims = self.pick(&[vec![a], vec![a, b]]);
        victims.retain(|node| self.may_injure(*node));
        for _ in 0..self.pick(&[1, 1, 3]) {
            let (lost_writes, bad_syncs_in) = (self.pick(&[0.05, 0.4, 1.0]), self.pick(&TARGETS));
            let faults = DiskFaults { lost_writes, bad_syncs_in, ..DiskFaults::default() };
            for node in &victims {
                self.note("lose writes", (node, &faults)).set_disk_faults(*node, faults.clone());
            }
            if self.chance(0.4) {
                self.pick(&BESIDES)(self, self.pick(&[a, b]), b);
            }
            self.keep_busy(self.pick(&[1, 4, 10])).await;
            for node in &victims {
                self.world.set_disk_faults(*node, DiskFaults::default());
                self.forget_cache(*node);
            }
            self.keep_busy(self.below(6)).await;
        }
        self.bring_all_back();
        // Whatever has been lost and is still needed comes to light now.
        victims.iter().for_each(|node| self.reboot(*node));
        self.keep_busy(4).await;
        self.expect_healing().await
    }

    async fn fail_syncs(&self) -> Result<(), Violation> {
        let (mut victims, bad_syncs_in) = (self.cluster.nodes(), self.pick(&TARGETS));
        victims.retain(|node| self.cluster.stores(*node));
        self.rng.borrow_mut().shuffle(&mut victims);
        victims.truncate(self.pick(&[1, 3, 5]));
        for together in victims.chunks(self.pick(&[1, 1, 5])) {
            self.aim().await;
            let faults = DiskFaults {
                sync_errors: self.pick(&[0.3, 1.0]),
                caches_failed_syncs: true,
                bad_syncs_in,
                ..DiskFaults::default()
            };
            for node in together {
                self.note("fail syncs", (node, &faults)).set_disk_faults(*node, faults.clone());
            }
            for _ in 0..8 {
                if !together.iter().all(|node| self.cluster.has_stopped(*node)) {
                    self.keep_busy(1).await;
                }
            }
            for node in together {
                self.note("restart", node).set_disk_faults(*node, DiskFaults::default());
                self.cluster.restart(*node);
            }
            self.keep_busy(self.below(3)).await;
        }
        let stops_before = self.cluster.stops().len();
        match self.below(3) {
            0 => victims.iter().for_each(|node| self.forget_cache(*node)),
            1 => self.cut_all_power(),
            _ => {
                self.expect_healing().await?;
                self.blackout().await;
            }
        }
        self.bring_all_back();
        self.keep_busy(4).await;
        if let Some(stop) = self.cluster.stops().get(stops_before) {
            return Err(Violation::new("recovery from the device", format!("{stop:?}")));
        }
        self.injured.borrow_mut().extend(victims);
        self.expect_healing().await
    }

    fn forget_cache(&self, node: NodeId) {
        match self.below(3) {
            0 => self.note("empty the page cache of", node).empty_page_cache(node),
            1 => self.reboot(node),
            _ => {
                self.note("restart", node);
                self.cluster.restart(node);
            }
        }
    }

    fn reboot(&self, node: NodeId) {
        self.note("power cut", node).power_cut(node);
        self.cluster.start(node);
    }

    /// Mending everything would replace a disk whose node has stopped, so those are restarted first.
    fn bring_all_back(&self) {
        let stopped = self.cluster.nodes().into_iter().filter(|it| self.cluster.has_stopped(*it));
        stopped.for_each(|node| self.cluster.restart(node));
        self.mend_everything();
    }

    async fn keep_busy(&self, seconds: u64) {
        for _ in 0..seconds {
            self.pace.rush();
            self.wait(500..1500).await;
        }
    }

    async fn expect_healing(&self) -> Result<(), Violation> {
        let healed = self.cluster.heal_and_check(HEALING).await;
        healed.map(drop).map_err(|complaint| Violation::new("healing by itself", complaint))
    }
}
