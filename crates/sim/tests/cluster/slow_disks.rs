//! Disks so slow that no quick majority is left. That may cost time, but not the council.

use std::time::Duration;

use baton_sim::name;
use baton_wire::NodeId;
use baton_world::DiskFaults;

use crate::script::{MILLI, MINUTE, ROOT, SECOND, Stage, play, text};

fn slow_down(stage: &Stage, nodes: impl IntoIterator<Item = NodeId>, latency: Duration) {
    for node in nodes {
        let latency = latency..latency + latency / 4;
        stage.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
    }
}

#[test]
fn slow_syncs_on_every_disk_do_not_depose_the_councils_leader() {
    play(async |stage| {
        let ino = stage.quiet_file("scene", text("scene")).await;
        let leader = stage.status().await.council_leader;
        slow_down(stage, (0..5).map(NodeId), SECOND);
        for _ in 0..90 {
            assert_eq!(stage.a.get(ino).await.unwrap(), b"scene");
            assert_eq!(stage.within(MINUTE, stage.status()).await.council_leader, leader);
            stage.world.sleep(SECOND).await;
        }
    });
}

#[test]
fn leaders_are_elected_though_every_disk_is_slow() {
    for latency in [500 * MILLI, SECOND, 2 * SECOND] {
        play(async |stage| {
            let leader = stage.status().await.council_leader;
            slow_down(stage, (0..5).map(NodeId), latency);
            stage.a.put(ROOT, &name("before"), 0, text("saved")).await.unwrap();
            stage.world.power_cut(leader);
            stage.within(15 * latency, stage.map()).await;
            stage.world.sleep(15 * SECOND).await;
            stage.a.put(ROOT, &name("after"), 0, text("saved")).await.unwrap();
        });
    }
}

#[test]
fn a_leader_is_elected_though_the_third_vote_is_on_a_slow_disk() {
    play(async |stage| {
        let leader = stage.status().await.council_leader;
        let [dead, slow] = [1, 2].map(|step| NodeId((leader.0 + step) % 5));
        slow_down(stage, [slow], 2 * SECOND);
        stage.world.sleep(10 * SECOND).await;
        [leader, dead].into_iter().for_each(|node| stage.world.power_cut(node));
        stage.within(25 * SECOND, stage.map()).await;
    });
}
