//! Takes `status` at its word in a cluster with uneven racks and nodes in maintenance.

use std::time::Duration;

use baton_wire::{
    admin::{Safety, SetStanding},
    map::Standing,
};
use baton_world::DiskFaults;

use super::{Nemesis, millis};
use crate::check::{Expectation, PROMISED};

impl Nemesis {
    pub(super) async fn strain(&self) -> Expectation {
        let mut stores = self.cluster.nodes();
        stores.retain(|node| self.cluster.stores(*node));
        self.rng.borrow_mut().shuffle(&mut stores);
        let resting = stores[..self.pick(&[0, 1, 2])].to_vec();
        let set_standings = async |standing| {
            for &node in &resting {
                self.note("set standing", (node, standing));
                let _may_be_denied = self.cluster.ask(SetStanding { node, standing }).await;
            }
        };
        set_standings(Standing::Maintenance).await;
        self.cluster.until(|status| status.safety == Safety::Safe).await;

        let slow_down = |node, latency| {
            let faults = DiskFaults { latency: millis(latency), ..DiskFaults::default() };
            self.note("slow disk", (node, &faults.latency)).set_disk_faults(node, faults.clone());
        };
        self.rng.borrow_mut().shuffle(&mut stores);
        let mut dead = Vec::new();
        self.pace.rush();
        if self.chance(0.2) {
            stores.iter().for_each(|node| slow_down(*node, 200..600));
        } else {
            for &node in &stores[..self.pick(&[1, 2, 2])] {
                if self.chance(0.5) {
                    slow_down(node, self.pick(&[200..3000, 5000..7000]));
                } else {
                    self.fell(node);
                    dead.push(node);
                }
            }
        }
        for _ in 0..8 {
            self.world.sleep(Duration::from_secs(5)).await;
            self.pace.rush();
        }
        self.mend_everything();
        set_standings(Standing::Active).await;
        Expectation::new(dead, PROMISED, PROMISED)
    }
}
