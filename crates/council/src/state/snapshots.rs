//! Snapshots in the log.

use baton_wire::{
    map::{MapChange, Snapshot},
    snapshot::{self, Declined, SNAPSHOTS_MAX},
};

use super::{State, Writer};

impl State {
    pub fn may_take(&self, new: &Snapshot) -> Result<(), Declined> {
        let map = self.map();
        let named = map.snapshots.values().filter(|it| !it.is_scheduled);
        if map.level < snapshot::LEVEL {
            Err(Declined::OldLevel)
        } else if map.snapshot_named(&new.name).is_some() {
            Err(Declined::Exists)
        } else if !new.is_scheduled && named.count() >= SNAPSHOTS_MAX {
            Err(Declined::TooMany)
        } else {
            Ok(())
        }
    }
}

impl Writer<'_> {
    pub(super) fn take_snapshot(&mut self, snapshot: Snapshot) {
        if self.may_take(&snapshot).is_ok() {
            self.change(MapChange::Snapshot(self.map().expiry + 1, Some(snapshot)));
            self.forget_dropped_snapshots();
        }
    }

    pub(super) fn drop_snapshots(&mut self, numbers: &[u64]) {
        for &number in numbers {
            if self.map().snapshots.contains_key(&number) {
                self.change(MapChange::Snapshot(number, None));
            }
        }
    }

    /// A group is being refounded, and may have forgotten a part of any of them.
    pub(super) fn suspect_snapshots(&mut self) {
        for (number, snapshot) in self.map().snapshots.clone() {
            if !snapshot.is_suspect {
                let snapshot = Snapshot { is_suspect: true, ..snapshot };
                self.change(MapChange::Snapshot(number, Some(snapshot)));
            }
        }
    }
}
