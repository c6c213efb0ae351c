//! The rules of a rolling upgrade, one at a time. The seeds of `NEW_RELEASES` try them among faults.

use baton_council::Founder;
use baton_rpc::{CallError, Rpc};
use baton_sim::{Cluster, Tuning, name};
use baton_wire::{
    Level, NodeId, Role,
    admin::{Denied, FinishUpgrade, SetRebuildCap},
    store::Ping,
};
use baton_world::World;

use crate::{
    format_5::contents,
    script::{A, MILLI, MINUTE, ROOT, SECOND, Stage, big, play_damaging, play_once},
};

const OLD: Level = Level::NEWEST;
const NEW: Level = Level(OLD.0 + 1);
const STORE: NodeId = NodeId(4);
/// A machine that runs no node.
const VISITOR: NodeId = NodeId(99);

async fn reload(stage: &Stage, nodes: &[NodeId], release: Level) {
    for &node in nodes {
        stage.world.install(node, release);
        stage.reload(node, MILLI).await;
        stage.world.sleep(SECOND).await;
    }
}

async fn upgrade(stage: &Stage) {
    reload(stage, &stage.nodes(), NEW).await;
    stage.ask(FinishUpgrade(NEW)).await.unwrap();
}

#[test]
fn an_upgrade_waits_for_each_storage_node_and_each_mounted_workstation() {
    play_once(0, async |stage| {
        reload(stage, &stage.nodes(), NEW).await;
        for node in [STORE, A] {
            reload(stage, &[STORE], NEW).await;
            reload(stage, &[node], OLD).await;
            assert_eq!(stage.ask(FinishUpgrade(NEW)).await, Err(Denied::OldRelease));
        }
        assert_eq!(stage.expiries().await, 0, "no mount has joined again");
        stage.a.stop().await;
        assert_eq!(stage.ask(FinishUpgrade(NEW)).await, Ok(()));
        assert_eq!(stage.status().await.level, NEW);
    });
}

#[test]
fn the_old_release_reads_all_that_the_new_one_has_logged_and_checkpointed() {
    play_once(0, async |stage| {
        reload(stage, &stage.nodes(), NEW).await;
        let saved = stage.a.put(ROOT, &name("saved"), 0, big(1)).await.unwrap();
        stage.world.sleep(2 * MINUTE).await;
        let logged = stage.a.put(ROOT, &name("logged"), 0, big(2)).await.unwrap();
        reload(stage, &stage.nodes(), OLD).await;
        assert!(stage.b.get(saved).await.unwrap() == big(1));
        assert!(stage.b.get(logged).await.unwrap() == big(2));
        stage.heal_and_check(MINUTE).await.unwrap();
    });
}

/// The node starts the old release, which gives this cause, and then the new one again.
async fn goes_back_in_vain(stage: &Stage, words: &str, meanwhile: impl Fn()) {
    stage.world.install(STORE, OLD);
    stage.start(STORE);
    stage.world.sleep(20 * SECOND).await;
    let stops = stage.stops();
    assert!(stops.iter().any(|(_, cause)| cause.contains(words)), "{stops:?}");
    meanwhile();
    stage.world.install(STORE, NEW);
    stage.restart(STORE);
    stage.heal_and_check(MINUTE).await.unwrap();
    assert_eq!(stage.map().await.nodes[&STORE].first_serial, 0);
}

#[test]
fn after_a_finish_the_old_release_refuses_the_disk_and_leaves_it_as_it_was() {
    play_damaging(async |stage| {
        upgrade(stage).await;
        stage.world.sleep(SECOND).await;
        stage.world.kill(STORE);
        let before = contents(&stage.world, STORE);
        let is_untouched = || assert!(contents(&stage.world, STORE) == before);
        goes_back_in_vain(stage, &format!("it is in disk format {NEW}"), is_untouched).await;
    });
}

#[test]
fn a_node_that_missed_the_finish_cannot_go_back_either() {
    play_damaging(async |stage| {
        reload(stage, &stage.nodes(), NEW).await;
        stage.world.kill(STORE);
        stage.ask(FinishUpgrade(NEW)).await.unwrap();
        goes_back_in_vain(stage, &format!("the cluster is in format {NEW}"), || {}).await;
    });
}

#[test]
fn after_a_finish_a_command_of_the_old_release_has_no_effect_and_learns_why() {
    play_once(0, async |stage| {
        upgrade(stage).await;
        let leader = stage.status().await.council_leader;
        let host = stage.world.host(VISITOR, Role::Admin);
        let rpc = Rpc::new(host.clone());
        let command = stage.world.run_on(&host, async move {
            let cap = SetRebuildCap { bytes_per_second: Some(1) };
            assert!(rpc.call(leader, &cap, SECOND).await.is_err());
            rpc.host().level().outdated().await
        });
        assert_eq!(stage.within(SECOND, command).await.unwrap().0, u32::from(NEW.0));
        assert_eq!(stage.status().await.rebuild_cap, None);
    });
}

#[test]
fn a_mount_that_claims_the_next_level_does_not_end_the_way_back() {
    play_once(0, async |stage| {
        reload(stage, &stage.nodes(), NEW).await;
        stage.world.install(VISITOR, NEW);
        let rpc = Rpc::new(stage.world.host(VISITOR, Role::Mount));
        assert!(rpc.call(STORE, &Ping, SECOND).await.is_ok());
        rpc.host().level().learn(NEW);
        assert_eq!(rpc.call(STORE, &Ping, 5 * SECOND).await.err(), Some(CallError::TimedOut));
        assert_eq!(stage.world.host(STORE, Role::Store).level().get(), OLD);
        reload(stage, &stage.nodes(), OLD).await;
        stage.heal_and_check(MINUTE).await.unwrap();
    });
}

#[test]
fn a_cluster_is_founded_at_the_level_of_its_release() {
    let world = World::new(0);
    let founder = |node| Founder { node, endpoint: format!("node-{node}:7000"), rack: "".into() };
    let founders = [0, 1, 2, 3, 4].map(NodeId).map(founder);
    founders.iter().for_each(|it| world.install(it.node, NEW));
    world.block_on(async {
        for Founder { node, .. } in &founders {
            baton_council::found(&*world.disk(*node), 1, &founders).unwrap();
        }
        let cluster = Cluster::resume(world.clone(), 1, vec![String::new(); 5], Tuning::Shipped);
        cluster.heal_and_check(MINUTE).await.unwrap();
        assert_eq!(cluster.status().await.level, NEW);
    });
    world.shutdown();
}
