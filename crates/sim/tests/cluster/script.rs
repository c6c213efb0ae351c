//! What scripted tests share: five storage nodes, three workstations, and a few verbs.

use std::{ops::Deref, time::Duration};

use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Ino, NodeId,
    fs::{Kind, Lock, LockFamily, LockMode},
};
use baton_world::{Envelope, Verdict};
use bytes::Bytes;

pub const ROOT: Ino = Ino::ROOT;
pub const MILLI: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
/// The first workstation. A fault on it disturbs no Raft group.
pub const A: NodeId = NodeId(5);

pub struct Stage {
    cluster: Cluster,
    pub a: Mount,
    pub b: Mount,
    pub c: Mount,
}

impl Deref for Stage {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

/// Plays the script once for each of a few seeds.
pub fn play(script: impl AsyncFn(&Stage)) {
    (0..3).for_each(|seed| play_once(seed, &script));
}

pub fn play_once(seed: u64, script: impl AsyncFn(&Stage)) {
    assert_eq!(perform(seed, script), []);
}

/// For a script that makes roles give up.
pub fn play_damaging(script: impl AsyncFn(&Stage)) {
    perform(0, script);
}

/// Gives the roles that gave up.
fn perform(seed: u64, script: impl AsyncFn(&Stage)) -> Vec<(NodeId, String)> {
    println!("seed {seed}");
    let cluster = Cluster::new(seed, 5);
    let [a, b, c] = [(); 3].map(|()| cluster.mount(cluster.add(None)));
    let stage = Stage { cluster, a, b, c };
    stage.world.run_for(SECOND);
    stage.world.block_on(script(&stage));
    stage.world.shutdown();
    stage.stops()
}

pub fn text(text: &'static str) -> Bytes {
    Bytes::from_static(text.as_bytes())
}

/// Enough bytes to need a chunk.
pub fn big(fill: u8) -> Bytes {
    vec![fill; 40_000].into()
}

pub fn whole_file(owner: u64, mode: LockMode) -> Lock {
    Lock { family: LockFamily::Range, owner, pid: 1, mode, start: 0, end: u64::MAX }
}

impl Stage {
    /// Gives this verdict on the packets that match, and lets the rest pass.
    pub fn intercept(&self, verdict: Verdict, matches: impl Fn(&Envelope) -> bool + 'static) {
        self.world.set_filter(move |packet| if matches(packet) { verdict } else { Verdict::Pass });
    }

    pub fn release(&self) {
        self.world.clear_filter();
        self.world.release_held();
    }

    /// Makes a file in the root, and waits until it is quiet enough for tokens to be granted.
    pub async fn quiet_file(&self, file: &str, data: Bytes) -> Ino {
        let ino = self.c.put(ROOT, &name(file), 0, data).await.unwrap();
        self.world.sleep(5 * SECOND).await;
        ino
    }

    /// Makes a directory on another shard than the root's.
    pub async fn far_directory(&self) -> Ino {
        for number in 0..100 {
            let dir = self.c.make(ROOT, &name(&format!("d{number}")), Kind::Dir, 0).await.unwrap();
            if dir.shard() != ROOT.shard() {
                return dir;
            }
        }
        panic!("directories do not spread over the shards");
    }

    pub async fn leader_of(&self, ino: Ino) -> NodeId {
        self.map().await.shards[&ino.shard()].leader.expect("a leader")
    }

    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> T {
        let outcome = self.world.timeout(limit, work).await;
        outcome.unwrap_or_else(|| panic!("it took longer than {limit:?}"))
    }

    pub async fn expiries(&self) -> u64 {
        self.map().await.sessions.values().map(|info| u64::from(info.expired_through)).sum()
    }
}
