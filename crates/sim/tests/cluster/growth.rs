//! What one node pays as mounts are added. Set `SIM_MOUNTS` for another size than CI's.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use baton_sim::{Cluster, name};
use baton_wire::{Address, Cast, NodeId, Role, council::Nudge, fs::SetAttr, timing::LEASE};
use baton_world::Verdict;
use futures::future::join_all;

use crate::script::{MILLI, ROOT, SECOND, text};

const STORAGE: u32 = 10;
/// Each measurement lasts this many seconds, in which renewals and reports fit evenly.
const SPAN: u32 = 8;

/// In packets, sent and received.
#[derive(Debug)]
struct Costs {
    all: u64,
    nudges: u64,
    /// The most for any one role of each kind.
    mount: u64,
    shard: u64,
    council: u64,
    /// The council's.
    leader: u64,
}

#[derive(Debug)]
struct Farm {
    idle: Costs,
    visits: Costs,
    deaths: Costs,
    recall: Costs,
}

async fn measure(cluster: &Cluster, work: impl Future<Output = ()>) -> Costs {
    let (world, counts) = (&cluster.world, Rc::new(RefCell::new(BTreeMap::new())));
    let tally = counts.clone();
    world.set_filter(move |packet| {
        for end in [packet.from, packet.to] {
            *tally.borrow_mut().entry(end).or_insert(0) += 1;
        }
        Verdict::Pass
    });
    world.reset_counters();
    let end = world.now() + SPAN * SECOND;
    work.await;
    world.sleep(end - world.now()).await;
    let most = |role| counts.borrow().iter().filter(|it| it.0.role == role).map(|it| *it.1).max();
    let [mount, shard, council] =
        [Role::Mount, Role::Shard, Role::Council].map(|role| most(role).unwrap());
    let all = world.counters();
    let nudges = all.requests.get(&Nudge::METHOD).copied().unwrap_or(0);
    let node = cluster.status().await.council_leader;
    let leader = counts.borrow()[&Address { node, role: Role::Council }];
    Costs { all: all.packets, nudges, mount, shard, council, leader }
}

async fn visit(cluster: &Cluster) -> NodeId {
    let node = cluster.admit().await;
    cluster.mount(node).stat(ROOT).await.unwrap();
    node
}

fn farm_of(mounts: u32) -> Farm {
    let cluster = Cluster::new(1, STORAGE);
    let world = &cluster.world;
    let farm = world.block_on(async {
        let mut nodes = Vec::new();
        for _ in 0..mounts / 20 {
            nodes.extend(join_all((0..20).map(|_| cluster.admit())).await);
        }
        let editor = cluster.mount(NodeId(0));
        let scene = editor.put(ROOT, &name("scene"), 0, text("old")).await.unwrap();
        cluster.mount(visit(&cluster).await).stop().await;
        cluster.until(|status| status.steady).await;
        world.sleep(SECOND).await;
        for node in nodes.drain(..5) {
            world.power_cut(node);
            world.sleep(SECOND).await;
        }
        world.sleep(LEASE - 6 * SECOND).await;
        let deaths = measure(&cluster, async {}).await;
        assert_eq!(cluster.map().await.expiry_settled, 6);

        let each_second = |turn| world.sleep(turn * SECOND);

        let idle = measure(&cluster, async {}).await;
        let visits = join_all((0..5).map(async |turn| {
            each_second(turn).await;
            cluster.mount(visit(&cluster).await).stop().await;
        }));
        let visits = measure(&cluster, async { _ = visits.await }).await;

        let modes = || join_all(nodes.iter().map(async |it| cluster.mount(*it).stat(scene).await));
        modes().await;
        let chmod = editor.set_attr(scene, SetAttr { mode: Some(0o600), ..SetAttr::default() });
        let chmod = async { world.timeout(100 * MILLI, chmod).await.unwrap().unwrap() };
        let recall = measure(&cluster, chmod).await;
        assert!(modes().await.iter().all(|attr| attr.as_ref().unwrap().mode == 0o600));
        Farm { idle, visits, deaths, recall }
    });
    world.shutdown();
    println!("{mounts} mounts: {farm:#?}");
    farm
}

#[test]
fn each_cost_for_one_node_stays_flat_as_mounts_are_added() {
    let many = std::env::var("SIM_MOUNTS").map_or(1200, |mounts| mounts.parse().unwrap());
    let (small, large) = (farm_of(200), farm_of(many));
    for (mounts, Farm { idle, visits, deaths, recall }) in [(200, &small), (many, &large)] {
        // In a small cluster a visitor's calls have read-indexes to themselves.
        let each = if mounts == many { 100 } else { 130 };
        for turnover in [visits, deaths] {
            assert!(turnover.all < idle.all + 5 * each && turnover.nudges <= 5);
            assert!(turnover.mount <= small.idle.mount + 4);
            assert!(turnover.shard <= small.idle.shard + 60);
        }
        assert!(recall.mount <= small.idle.mount + 6);
        // Each storage node passes a recall on to its share of the holders, in crowds of 64.
        let share = u64::from(mounts.div_ceil(64).div_ceil(STORAGE - 1) + 1) * 64;
        assert!(recall.shard <= small.idle.shard + 2 * share + 100);
        // Batches and read-indexes have a fixed pace, and a mount asks the leader itself about once a minute.
        assert!(idle.leader <= u64::from(2000 * SPAN + mounts / 2));
        // Four seats share the renewals.
        assert!(idle.council <= u64::from(2000 * SPAN) + idle.mount * u64::from(mounts) / 4);
    }
}

#[test]
fn workstations_are_numbered_round_the_operators() {
    let cluster = Cluster::new(1, 5);
    for _ in 5..1000 {
        cluster.world.kill(cluster.add(None));
    }
    let last = cluster.add(None);
    cluster.world.block_on(cluster.mount(last).stat(ROOT)).unwrap();
    assert!(cluster.world.block_on(cluster.map()).sessions.contains_key(&last));
}
