//! What scripted tests share: five storage nodes, three workstations, and a few verbs.

use std::{ops::Deref, time::Duration};

use baton_sim::{Cluster, Job, Mount, Plan, Trouble, Tuning, name, run};
use baton_wire::{
    Ino, Level, NodeId,
    fs::{Kind, Lock, LockFamily, LockMode},
};
use baton_world::{Envelope, Verdict, World};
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

/// The founders run a release of this level, and so the cluster stays at it.
pub fn play_at(level: Level, script: impl AsyncFn(&Stage)) {
    let (world, racks) = (World::new(0), (0..5).map(|node| format!("rack-{node}")).collect());
    (0..5).for_each(|node| world.install(NodeId(node), level));
    level.set_release();
    let cluster = Cluster::found_in(world, 0, racks, Tuning::Shipped);
    assert_eq!(cluster.world.block_on(cluster.map()).level, level);
    assert_eq!(perform_on(cluster, script), []);
}

/// Runs a job that no seed draws by itself, in calm, among faults and reloads, and across an upgrade.
pub fn run_in_all_weathers(job: Job) {
    let troubles =
        [Trouble::Calm, Trouble::Chaos, Trouble::Upgrade, Trouble::Failures, Trouble::NewRelease];
    for (seed, trouble) in (0..20).zip(troubles.into_iter().cycle()) {
        let plan =
            Plan { jobs: vec![(job, 4)], trouble, tuning: Tuning::Shipped, ..Plan::new(seed) };
        assert_eq!(run(&plan).violations, [], "seed {seed}, {trouble:?}");
    }
}

/// For a script that makes roles give up.
pub fn play_damaging(script: impl AsyncFn(&Stage)) {
    perform(0, script);
}

/// Gives the roles that gave up.
fn perform(seed: u64, script: impl AsyncFn(&Stage)) -> Vec<(NodeId, String)> {
    let seed = seed + seed_offset();
    println!("seed {seed}");
    perform_on(Cluster::new(seed, 5), script)
}

/// `BATON_SEED_OFFSET` gives scripts other histories, as any change to a message's size does.
pub fn seed_offset() -> u64 {
    let parse = |text: String| text.parse().expect("BATON_SEED_OFFSET is a number");
    std::env::var("BATON_SEED_OFFSET").map_or(0, parse)
}

fn perform_on(cluster: Cluster, script: impl AsyncFn(&Stage)) -> Vec<(NodeId, String)> {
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

    /// Gives how many requests the mount has sent to shards during the work.
    pub async fn requests_of(&self, mount: &Mount, work: impl Future<Output = ()>) -> u64 {
        let before = mount.client().shard_traffic().requests;
        work.await;
        mount.client().shard_traffic().requests - before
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
