//! Overlapping faults of processes, networks and clocks, with no limit on how many nodes they hit.

use std::{ops::RangeInclusive, time::Duration};

use baton_wire::{NodeId, Role};
use baton_world::{DRIFT_MAX_PPM, DiskFaults, Verdict, Weather};

use super::{Nemesis, Snare, millis};

pub type Fault = fn(&Nemesis, NodeId, NodeId);

pub const FAULTS: [Fault; 29] = [
    Nemesis::kill,
    Nemesis::power_cut,
    Nemesis::power_cut_mid_write,
    Nemesis::power_cut_many,
    Nemesis::pause,
    Nemesis::pause_role,
    Nemesis::isolate,
    Nemesis::split,
    Nemesis::deafen_or_mute,
    Nemesis::cut_links,
    |nemesis, a, b| nemesis.flap(a, b, nemesis.span()),
    Nemesis::storm,
    Nemesis::snare,
    Nemesis::snare,
    Nemesis::snare,
    Nemesis::haunt,
    Nemesis::haunt,
    Nemesis::depose,
    Nemesis::depose,
    Nemesis::upset_clock,
    Nemesis::slow_disk,
    Nemesis::wipe,
    Nemesis::roll_back,
    Nemesis::fail_disk,
    Nemesis::fill_disk,
    Nemesis::rot,
    Nemesis::join,
    Nemesis::set_aside,
    Nemesis::evict,
];

/// Methods: renewals, notices, the agent's map, queries, changes, all of a mount's requests,
/// recalls of each kind, the stores', Raft's, and the steps of a transaction.
const SNARED: [RangeInclusive<u16>; 14] = [
    100..=101,
    102..=107,
    108..=108,
    200..=200,
    201..=201,
    200..=299,
    201..=299,
    300..=300,
    300..=399,
    400..=419,
    500..=599,
    600..=601,
    602..=603,
    600..=699,
];

impl Nemesis {
    pub(super) async fn chaos(&self) {
        let faults: Vec<_> = (0..1 + self.below(5)).map(|_| self.pick(&FAULTS)).collect();
        let (end, gap) =
            (self.world.now() + self.duration(4000..22_000), self.pick(&[1500, 4000, 8000]));
        let linger = self.pick(&[0.0, 0.1, 1.0]);
        self.world.set_weather(Weather { linger, ..Weather::default() });
        while self.world.now() < end {
            let (a, b) = self.aim().await;
            self.pick(&faults)(self, a, b);
            self.wait(0..self.pick(&[10, gap, gap])).await;
        }
        if self.chance(0.25) {
            self.blackout().await;
        }
        self.mend_everything();
        self.wait(0..2000).await;
    }

    /// How long a fault lasts: a blink, around an election, around a window, or around a lease.
    pub(super) fn span(&self) -> Duration {
        self.duration(self.pick(&[0..50, 200..1500, 1500..4000, 7000..14_000]))
    }

    /// Stops the node in some way, unless another fault has, and brings it back after `span`.
    pub(super) fn seize(&self, node: NodeId, span: Duration, stop: impl FnOnce()) {
        if self.seized.borrow_mut().insert(node) {
            stop();
            self.after(span, move |this| {
                this.seized.borrow_mut().remove(&node);
                this.world.resume(node);
                this.revive(node);
            });
        }
    }

    pub(super) fn kill(&self, node: NodeId, _: NodeId) {
        self.seize(node, self.span(), || self.note("kill", node).kill(node));
    }

    fn power_cut(&self, node: NodeId, _: NodeId) {
        self.seize(node, self.span(), || self.note("power cut", node).power_cut(node));
    }

    /// It may come while the node is recovering from a crash just before.
    pub(super) fn power_cut_mid_write(&self, node: NodeId, _: NodeId) {
        if self.seized.borrow_mut().insert(node) {
            let restarts = self.chance(0.3);
            if restarts {
                self.note("restart", node);
                self.cluster.restart(node);
            }
            let operations = self.below(if restarts { 40 } else { 8 });
            self.note("power cut within disk operations", (node, operations))
                .power_cut_after(node, operations);
            self.after(self.span(), move |this| {
                this.seized.borrow_mut().remove(&node);
                this.world.power_cut(node);
                this.revive(node);
            });
        }
    }

    pub(super) fn power_cut_many(&self, _: NodeId, _: NodeId) {
        let share = self.pick(&[0.5, 1.0]);
        for node in self.cluster.nodes().into_iter().filter(|_| self.chance(share)) {
            self.seize(node, self.duration(0..1500), || {
                self.note("power cut", node).power_cut(node)
            });
        }
    }

    fn pause(&self, node: NodeId, _: NodeId) {
        self.seize(node, self.span(), || self.note("pause", node).pause(node));
    }

    fn pause_role(&self, node: NodeId, _: NodeId) {
        let role = self.pick(&[Role::Council, Role::Shard, Role::Store, Role::Mount, Role::Mount]);
        self.seize(node, self.span(), || self.note("pause", (node, role)).pause_role(node, role));
    }

    fn cut(&self, side: Vec<NodeId>, other: Vec<NodeId>, both_ways: bool) {
        self.note(if both_ways { "cut" } else { "cut one way" }, (&side, &other));
        self.world.partition_one_way(&side, &other);
        if both_ways {
            self.world.partition_one_way(&other, &side);
        }
        self.after(self.span(), move |this| {
            tracing::info!("nemesis: heal {side:?} {other:?}");
            this.world.heal_between(&side, &other);
        });
    }

    fn others(&self, side: &[NodeId]) -> Vec<NodeId> {
        self.cluster.nodes().into_iter().filter(|node| !side.contains(node)).collect()
    }

    pub(super) fn isolate(&self, node: NodeId, _: NodeId) {
        self.cut(vec![node], self.others(&[node]), true);
    }

    fn split(&self, a: NodeId, b: NodeId) {
        self.cut(vec![a, b], self.others(&[a, b]), true);
    }

    pub(super) fn deafen_or_mute(&self, node: NodeId, _: NodeId) {
        match self.chance(0.5) {
            true => self.cut(vec![node], self.others(&[node]), false),
            false => self.cut(self.others(&[node]), vec![node], false),
        }
    }

    fn cut_links(&self, a: NodeId, b: NodeId) {
        let mut others = self.others(&[a]);
        others.retain(|node| *node == b || self.chance(0.4));
        self.cut(vec![a], others, self.chance(0.6));
    }

    pub(super) fn storm(&self, _: NodeId, _: NodeId) {
        let weather = Weather {
            delay: Duration::from_micros(50)..Duration::from_millis(self.pick(&[1, 1, 20, 200])),
            loss: self.pick(&[0.0, 0.02, 0.2]),
            reset: self.pick(&[0.0, 0.5]),
            duplication: self.pick(&[0.0, 0.05, 0.5]),
            reordering: self.pick(&[0.0, 0.05, 0.5]),
            straggle: Duration::from_millis(self.pick(&[20, 2000, 20_000])),
            linger: self.pick(&[0.0, 0.5]),
        };
        self.note("storm", &weather).set_weather(weather);
        self.after(self.span() * 2, |this| this.world.set_weather(Weather::default()));
    }

    /// Many races need one kind of message to be late while all else goes on.
    pub(super) fn snare(&self, node: NodeId, _: NodeId) {
        let (verdict, methods) = (self.hindrance(), self.pick(&SNARED));
        self.set_snare(Snare { node, methods, replies: self.chance(0.5), verdict });
    }

    pub(super) fn hindrance(&self) -> Verdict {
        if self.chance(0.3) { Verdict::Drop } else { Verdict::Delay(self.span() / 2) }
    }

    pub(super) fn set_snare(&self, snare: Snare) {
        self.note("snare", &snare);
        self.lookout.snares.borrow_mut().push(snare.clone());
        self.after(self.span() * 2, move |this| {
            this.lookout.snares.borrow_mut().retain(|s| *s != snare)
        });
    }

    /// Holds a mount's changes up until after its session has ended and others have moved on.
    fn haunt(&self, node: NodeId, _: NodeId) {
        let verdict = Verdict::Delay(self.duration(3000..6000));
        let snare = Snare { node, methods: 201..=299, replies: false, verdict };
        self.note("haunt", node);
        self.lookout.snares.borrow_mut().push(snare.clone());
        self.after(self.duration(10..900), move |this| {
            this.lookout.snares.borrow_mut().retain(|other| *other != snare);
            this.seize(node, Duration::ZERO, || this.note("kill", node).kill(node));
        });
    }

    /// Starves a node's replicas for just long enough that others are elected.
    pub(super) fn depose(&self, node: NodeId, _: NodeId) {
        let role = self.pick(&[Role::Council, Role::Shard, Role::Shard]);
        self.seize(node, self.duration(900..1500), || {
            self.note("depose", (node, role)).pause_role(node, role)
        });
    }

    fn upset_clock(&self, node: NodeId, _: NodeId) {
        self.note("upset the clocks of", node)
            .jump_wall_clock(node, self.pick(&[-86_400, -1, 3600]));
        self.world.set_drift(node, self.pick(&[-DRIFT_MAX_PPM, DRIFT_MAX_PPM]));
    }

    fn slow_disk(&self, node: NodeId, _: NodeId) {
        let latency = millis(0..self.pick(&[20, 500, 5000]));
        self.afflict_disk(node, DiskFaults { latency, ..DiskFaults::default() });
    }
}
