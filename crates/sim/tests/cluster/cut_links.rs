//! One cut link costs no error and holds nothing up, also for chunks, replicas and commands.

use std::time::Duration;

use baton_feed::{Cursor, News, Reader};
use baton_rpc::{CouncilLink, Rpc};
use baton_sim::name;
use baton_wire::{
    NodeId, Role,
    admin::{GetStatus, Safety, SetStanding, Status},
    feed::Filter,
    map::Standing,
};
use baton_world::Verdict;

use crate::script::*;

/// Long enough for any rebuild of these few files.
const PATIENT: Duration = Duration::from_secs(180);

fn is_safe(status: &Status) -> bool {
    status.safety == Safety::Safe
}

fn storage_nodes_but(nodes: &[NodeId]) -> Vec<NodeId> {
    (0..5).map(NodeId).filter(|it| !nodes.contains(it)).collect()
}

async fn cut_operator_from_roots_leader(stage: &Stage) {
    let (operator, leader) = (stage.operator().host().node(), stage.leader_of(ROOT).await);
    stage.intercept(Verdict::Drop, move |it| {
        it.from.node == operator && it.to.node == leader && it.to.role == Role::Shard
    });
}

#[test]
fn a_file_is_read_though_the_link_to_its_last_running_store_is_cut() {
    play_once(0, async |stage| {
        let file = stage.quiet_file("frame", big(1)).await;
        let [first, second] = [0, 1].map(NodeId);
        // With two stores stopped, the reader reaches none of the rest directly, whichever has the file.
        stage.intercept(Verdict::Drop, move |it| {
            it.from.node == A && it.to.role == Role::Store && ![first, second].contains(&it.to.node)
        });
        [first, second].into_iter().for_each(|node| stage.world.pause_role(node, Role::Store));
        assert_eq!(stage.b.get(file).await.unwrap(), big(1));
        assert!(stage.a.get(file).await.is_ok(), "the read took no way round the cut");
    });
}

#[test]
fn a_dead_nodes_vote_is_replaced_though_its_successor_is_cut_from_the_leader() {
    play_once(0, async |stage| {
        let leader = stage.leader_of(ROOT).await;
        let successor = stage.add(Some("rack-5".into()));
        stage.world.partition(&[leader], &[successor]);
        stage.world.power_cut(storage_nodes_but(&[leader])[0]);
        stage.until(|it| !is_safe(it)).await;
        let rebuilt = stage.world.timeout(5 * PATIENT, stage.until(is_safe)).await;
        assert!(rebuilt.is_some(), "the vote was not replaced beside a cut");
    });
}

#[test]
fn a_node_that_restarts_beside_a_cut_link_votes_again() {
    play_once(0, async |stage| {
        let leader = stage.leader_of(ROOT).await;
        let node = storage_nodes_but(&[leader, stage.status().await.council_leader])[0];
        stage.world.partition(&[leader], &[node]);
        stage.world.kill(node);
        stage.until(|it| !is_safe(it)).await;
        stage.restart(node);
        let is_back = stage.world.timeout(PATIENT, stage.until(is_safe)).await.is_some();
        assert!(is_back, "the replica stayed out beside a cut");
    });
}

#[test]
fn a_command_reaches_a_shard_round_a_cut() {
    play_once(0, async |stage| {
        stage.a.put(ROOT, &name("f"), 0, text("x")).await.unwrap();
        cut_operator_from_roots_leader(stage).await;
        let checked = stage.fsck(&Default::default()).await;
        assert!(checked.is_ok(), "the command took no way round the cut: {checked:?}");
    });
}

#[test]
fn a_watcher_hears_from_a_shard_round_a_cut() {
    play_once(0, async |stage| {
        let (link, map) = ((stage.operator().clone(), stage.council().clone()), stage.map().await);
        let start = Some(Cursor::default());
        let mut reader = Reader::new(link, &map, Filter::default(), start, true).await.unwrap();
        cut_operator_from_roots_leader(stage).await;
        stage.a.put(ROOT, &name("f"), 0, text("x")).await.unwrap();
        let heard = async {
            while reader
                .next()
                .await
                .unwrap()
                .iter()
                .all(|it| !matches!(it.news, Some(News::Event(_))))
            {}
        };
        assert!(stage.world.timeout(MINUTE, heard).await.is_some(), "no event came round the cut");
    });
}

#[test]
fn a_workstations_command_reaches_the_council_round_a_cut() {
    play_once(0, async |stage| {
        let rpc = Rpc::new(stage.world.host(A, Role::Onlooker));
        let map = stage.map().await;
        let seeds = (0..5).map(NodeId).map(|node| (node, map.nodes[&node].endpoint.clone()));
        let council = CouncilLink::new(rpc, &Vec::from_iter(seeds));
        stage.within(MINUTE, council.call(&GetStatus)).await;
        stage.world.partition(&[A], &[stage.status().await.council_leader]);
        let status = stage.world.timeout(MINUTE, council.call(&GetStatus)).await;
        assert!(status.is_some(), "no status came round the cut");
    });
}

#[test]
fn a_drain_ends_though_one_of_the_nodes_links_is_cut() {
    play_once(0, async |stage| {
        stage.add(Some("rack-5".into()));
        stage.until(|it| it.nodes.iter().filter(|it| it.info.stores).count() == 6).await;
        for number in 0..40 {
            stage.a.put(ROOT, &name(&format!("f{number}")), 0, big(1)).await.unwrap();
        }
        stage.world.sleep(5 * SECOND).await;
        let node = stage.status().await.nodes.iter().max_by_key(|it| it.stored).unwrap().node;
        let other = storage_nodes_but(&[node])[0];
        stage.intercept(Verdict::Drop, move |it| {
            (it.from.node, it.to.node, it.to.role) == (node, other, Role::Store)
        });
        stage.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        let drained = stage.until(|it| it.nodes[node.0 as usize].is_drained());
        assert!(stage.world.timeout(PATIENT, drained).await.is_some(), "the drain did not end");
    });
}
