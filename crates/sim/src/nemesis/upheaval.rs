//! Changes of members that meet lost disks, old disks and blackouts.
//!
//! Chaos brings these together once in a hundred thousand seeds. Here they are all that happens.
//! A disk may go back by any amount, even one that no stamp shows. It then stays away until the
//! other faults have ended: with two more nodes out of reach, it would be a third failure.

use baton_wire::NodeId;
use baton_world::Weather;

use super::{
    Nemesis, Snare,
    chaos::{FAULTS, Fault},
};

/// Each of these changes some group's members, or is soon made good by doing so.
const MOVES: [Fault; 6] = [
    Nemesis::join,
    Nemesis::drain,
    Nemesis::drain,
    Nemesis::drain,
    Nemesis::wipe,
    Nemesis::fail_disk,
];

/// Each of these leaves some node ignorant of a change.
const LAGS: [Fault; 9] = [
    Nemesis::kill,
    Nemesis::power_cut_mid_write,
    Nemesis::power_cut_many,
    Nemesis::isolate,
    Nemesis::deafen_or_mute,
    Nemesis::depose,
    Nemesis::keep_in_the_dark,
    Nemesis::keep_in_the_dark,
    Nemesis::slip,
];

impl Nemesis {
    /// `extras` is how many kinds of fault to borrow from chaos.
    pub(super) async fn upheaval(&self, extras: usize) {
        let mut faults = vec![self.pick(&MOVES), self.pick(&MOVES)];
        faults.extend((0..1 + self.below(3)).map(|_| self.pick(&LAGS)));
        faults.extend((0..extras).map(|_| self.pick(&FAULTS)));
        let (end, gap) = (self.world.now() + self.duration(1500..9000), self.pick(&[400, 1500]));
        let linger = self.pick(&[0.0, 0.1, 1.0]);
        self.world.set_weather(Weather { linger, ..Weather::default() });
        while self.world.now() < end {
            let (a, b) = self.aim().await;
            self.pick(&faults)(self, a, b);
            self.wait(0..gap).await;
        }
        match self.below(4) {
            0 => self.mend_everything(),
            1 => {
                self.blackout().await;
                self.mend_everything();
            }
            _ => self.blackout_with_old_disks().await,
        }
        self.wait(0..2000).await;
    }

    /// Holds up a node's map, its shards' reports of their members, or its Raft messages.
    fn keep_in_the_dark(&self, node: NodeId, _: NodeId) {
        let (methods, replies) =
            self.pick(&[(108..=108, true), (105..=105, false), (500..=599, false)]);
        self.set_snare(Snare { node, methods, replies, verdict: self.hindrance() });
    }

    /// Puts back a copy of the disk that was taken a moment ago.
    fn slip(&self, node: NodeId, _: NodeId) {
        if self.may_injure(node) && self.seized.borrow_mut().insert(node) {
            let copy = self.note("copy the disk of", node).snapshot(node);
            self.after(self.duration(0..self.pick(&[20, 300, 3000])), move |this| {
                this.note("roll back", node).roll_back(node, &copy);
            });
        }
    }

    /// One node loses its last moments, as if its disk had ignored syncs. Another does too, or is
    /// wiped, or is late in coming back.
    async fn blackout_with_old_disks(&self) {
        let (first, second) = self.aim().await;
        let copies = [first, second].map(|node| self.world.snapshot(node));
        self.wait(0..self.pick(&[5, 50, 600])).await;
        self.cut_all_power();
        if self.may_injure(first) {
            self.note("roll back", first).roll_back(first, &copies[0]);
        }
        let fate = self.may_injure(second).then(|| self.below(3));
        match fate {
            Some(0) => self.note("roll back", second).roll_back(second, &copies[1]),
            Some(1) => self.note("wipe", second).wipe(second),
            _ => {}
        }
        self.mend_everything();
        if fate == Some(2) {
            self.note("keep away", second).power_cut(second);
            self.wait(0..10_000).await;
            self.revive(second);
        }
    }
}
