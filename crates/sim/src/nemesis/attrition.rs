//! Stores that lack chunks, or cannot read them, while the other holders are away or lost.
//!
//! Some disk always keeps a good copy, unless `status` has said that two may be lost when they may
//! not. So calls may fail, and nothing may be lost.

use std::time::Duration;

use baton_wire::{NodeId, admin::Safety};
use baton_world::{DiskFaults, Verdict};

use super::{Nemesis, Snare};
use crate::Violation;

/// Where the images begin in a file of chunks.
const IMAGES: u64 = 16 * 1024;
const CHUNK_FILES: &str = "store/segments";
const HEALING: Duration = Duration::from_secs(120);

impl Nemesis {
    pub(super) async fn attrition(&self) -> Result<(), Violation> {
        for _ in 0..self.pick(&[1, 2]) {
            let (first, _) = self.aim().await;
            let nodes = self.trio_around(first).await;
            let [one, two @ ..] = nodes;
            match self.below(4) {
                0 => {
                    let snare = self.shorten_store(one).await;
                    self.take_away(two, || self.lift(&snare)).await;
                }
                1 => {
                    let snare = self.shorten_store(one).await;
                    self.after(self.duration(0..8000), move |this| this.lift(&snare));
                    self.lose_when_safe(two).await?;
                }
                2 => self.take_away(two, || self.rot_chunks(one)).await,
                _ => {
                    self.lose_when_safe(two).await?;
                    let unreadable =
                        DiskFaults { unreadable: Some(CHUNK_FILES), ..DiskFaults::default() };
                    self.note("read errors", one).set_disk_faults(one, unreadable);
                    self.wait(0..30_000).await;
                    self.world.set_disk_faults(one, DiskFaults::default());
                }
            }
            let healed = self.cluster.heal_and_check(HEALING).await;
            healed.map_err(|complaint| Violation::new("repair", complaint))?;
        }
        self.mend_everything();
        Ok(())
    }

    /// The members of a trio, in any order. It has this node in it if any has.
    pub(super) async fn trio_around(&self, node: NodeId) -> [NodeId; 3] {
        let trios = self.cluster.map().await.trios.into_values();
        let mut trios: Vec<_> =
            trios.map(|trio| [0, 1, 2].map(|at| trio.members[at].node)).collect();
        self.rng.borrow_mut().shuffle(&mut trios);
        let mut members = *trios.iter().find(|it| it.contains(&node)).unwrap_or(&trios[0]);
        self.rng.borrow_mut().shuffle(&mut members);
        members
    }

    /// Restarts the node without its latest chunks, which it may or may not be able to tell. It
    /// hears from no other store until the snare is lifted.
    async fn shorten_store(&self, node: NodeId) -> Snare {
        let earlier = self.world.snapshot(node);
        for _ in 0..6 {
            self.pace.rush();
            self.wait(0..1000).await;
        }
        let snare = Snare { node, methods: 402..=404, replies: true, verdict: Verdict::Drop };
        self.lookout.snares.borrow_mut().push(snare.clone());
        let dir = self.pick(&["store", CHUNK_FILES]);
        let disk = self.world.snapshot(node).with_files_of(&earlier, dir);
        self.note("roll back", (node, dir)).roll_back(node, &disk);
        self.cluster.start(node);
        self.wait(2000..4000).await;
        snare
    }

    fn lift(&self, snare: &Snare) {
        self.lookout.snares.borrow_mut().retain(|other| other != snare);
    }

    pub(super) fn rot_chunks(&self, node: NodeId) {
        let files = self.world.files(node).into_iter();
        for (path, size) in
            files.filter(|(path, size)| path.starts_with(CHUNK_FILES) && *size > IMAGES)
        {
            for offset in (0..8).map(|_| IMAGES + self.below(size - IMAGES)) {
                self.note("flip a byte", (node, &path, offset)).flip_byte(node, &path, offset);
            }
        }
    }

    /// For long enough that the trios which have both are given other members.
    async fn take_away(&self, nodes: [NodeId; 2], meanwhile: impl FnOnce()) {
        for node in nodes {
            match self.chance(0.5) {
                true => self.note("pause", node).pause(node),
                false => self.note("kill", node).kill(node),
            }
        }
        meanwhile();
        self.wait(8000..25_000).await;
        for node in nodes {
            self.world.resume(node);
            self.revive(node);
        }
    }

    /// Wipes two disks as soon as `status` says that any two nodes may fail.
    async fn lose_when_safe(&self, nodes: [NodeId; 2]) -> Result<(), Violation> {
        let is_safe = async {
            while self.cluster.confirmed_status().await.safety != Safety::Safe {
                self.wait(0..10).await;
            }
        };
        let never = || Violation::new("repair", "the status never became safe");
        self.world.timeout(HEALING, is_safe).await.ok_or_else(never)?;
        for node in nodes {
            self.note("wipe", node).wipe(node);
            self.cluster.start(node);
        }
        Ok(())
    }
}
