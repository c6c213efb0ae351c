//! The latest map that the data path has seen.
//!
//! When a trio is needed that the mount's map lacks, the council's answer is kept here and not fed
//! to that map. The map is also the bulletin, and its notices are the session's business.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Signal, race};
use baton_rpc::{MapWatch, Rpc};
use baton_wire::{
    NodeId,
    council::NeedTrio,
    map::{ClusterMap, MapUpdate},
};

/// The least time between two questions to the council.
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Atlas(Rc<Maps>);

struct Maps {
    rpc: Rpc,
    watch: MapWatch,
    /// Used until the mount's own map catches up with it.
    ahead: RefCell<ClusterMap>,
    asking: Cell<bool>,
    answered: Signal,
}

impl Atlas {
    pub fn new(rpc: Rpc, watch: MapWatch) -> Self {
        let (ahead, asking, answered) = Default::default();
        Self(Rc::new(Maps { rpc, watch, ahead, asking, answered }))
    }

    pub fn with<T>(&self, look: impl FnOnce(&ClusterMap) -> T) -> T {
        let (map, ahead) = (self.0.watch.get(), self.0.ahead.borrow());
        look(if ahead.version > map.version { &ahead } else { &map })
    }

    /// Waits for a newer map, but no longer than `limit`.
    pub async fn changed(&self, limit: Duration) {
        let changed = race(self.0.watch.changed().wait(), self.0.answered.wait());
        let _ = self.0.rpc.host().timeout(limit, changed).await;
    }

    /// Asks, in the background, for the latest map with a trio that has none of these nodes.
    pub fn ask_for_trio(&self, avoid: Vec<NodeId>) {
        if self.0.asking.replace(true) {
            return;
        }
        let atlas = self.clone();
        self.0.rpc.host().spawn(async move {
            let request = NeedTrio { avoid, have: atlas.with(|map| map.version) };
            if let Some(update) = atlas.0.watch.council().attempt(&request).await {
                atlas.learn(update);
                atlas.0.rpc.host().sleep(ASK_EVERY).await;
            }
            atlas.0.asking.set(false);
        });
    }

    fn learn(&self, update: MapUpdate) {
        if update.version() <= self.with(|map| map.version) {
            return;
        }
        let mut map = self.with(ClusterMap::clone);
        map.update(update);
        for (node, info) in &map.nodes {
            self.0.rpc.host().introduce(*node, &info.endpoint);
        }
        self.0.ahead.replace(map);
        self.0.answered.notify();
    }
}
