//! Damage to the shards' and the council's files is found and repaired with no operator.

use baton_fsck::Problem;
use baton_rpc::Rpc;
use baton_sim::name;
use baton_wire::{
    Ino, NodeId, Role,
    admin::Safety,
    audit::{Digest, VerifyMetadata},
};
use baton_world::DiskFaults;

use crate::script::{MINUTE, ROOT, SECOND, Stage, big, play_damaging, play_once};

const DIRS: [&str; 2] = ["shard", "council/log"];

/// Most of a log is out of date, so this spoils every sector.
fn flip(stage: &Stage, node: NodeId, path: &str) {
    let size = stage.world.disk(node).open(path, false).unwrap().size().unwrap();
    (20..size).step_by(512).for_each(|at| _ = stage.world.flip_byte(node, path, at));
}

fn truncate(stage: &Stage, node: NodeId, path: &str) {
    stage.world.disk(node).open(path, false).unwrap().set_size(10_000).unwrap();
}

fn delete(stage: &Stage, node: NodeId, path: &str) {
    stage.world.disk(node).remove(path).unwrap();
}

/// Makes some files, and waits until they are in the state files.
async fn fill(stage: &Stage) -> Vec<Ino> {
    let mut files = Vec::new();
    for number in 0..20 {
        files.push(stage.a.put(ROOT, &name(&number.to_string()), 0, big(number)).await.unwrap());
    }
    stage.world.sleep(61 * SECOND).await;
    files
}

async fn first_serial(stage: &Stage, node: NodeId) -> u32 {
    stage.map().await.nodes[&node].first_serial
}

/// Waits until the node's replicas are new ones, and all is well again.
async fn expect_rebuilt(stage: &Stage, node: NodeId, serial_before: u32) {
    let renewed = async {
        while first_serial(stage, node).await == serial_before {
            stage.world.sleep(SECOND).await;
        }
    };
    stage.within(90 * SECOND, renewed).await;
    stage.heal_and_check(30 * SECOND).await.unwrap();
}

#[test]
fn flipped_truncated_and_deleted_files_are_rebuilt_whether_the_node_runs_or_restarts() {
    play_damaging(async |stage| {
        let files = fill(stage).await;
        let harms = [flip, truncate, delete].into_iter();
        let cases = harms.flat_map(|harm| DIRS.map(|dir| (harm, dir)));
        let cases = cases.flat_map(|case| [(case, "state", false), (case, "log", true)]);
        for (((harm, dir), file, restarts), node) in cases.zip((0..5).map(NodeId).cycle()) {
            println!("node {node}: {dir}/{file}");
            let serial = first_serial(stage, node).await;
            harm(stage, node, &format!("{dir}/{file}"));
            if restarts {
                stage.restart(node);
            }
            expect_rebuilt(stage, node, serial).await;
        }
        for (ino, number) in files.into_iter().zip(0..) {
            assert!(stage.b.get(ino).await.unwrap() == big(number));
        }
    });
}

#[test]
fn status_is_not_safe_until_a_disk_that_lost_writes_is_rebuilt() {
    play_damaging(async |stage| {
        let node = NodeId(2);
        let (files, serial) = (fill(stage).await, first_serial(stage, node).await);
        let faults =
            DiskFaults { lost_writes: 1.0, bad_syncs_in: "shard/state", ..DiskFaults::default() };
        stage.world.set_disk_faults(node, faults);
        // The page cache hides the loss from all but the scrub.
        let noticed = async {
            for number in (0..).take_while(|_| !stage.has_stopped(node)) {
                stage.a.put(ROOT, &name(&format!("later-{number}")), 0, big(0)).await.unwrap();
                stage.world.sleep(SECOND).await;
            }
        };
        stage.within(5 * MINUTE, noticed).await;
        stage.world.set_disk_faults(node, DiskFaults::default());
        let renewed = async {
            loop {
                let safety = stage.confirmed_status().await.safety;
                if first_serial(stage, node).await != serial {
                    break;
                }
                assert_ne!(safety, Safety::Safe);
                stage.world.sleep(SECOND / 10).await;
            }
        };
        stage.within(MINUTE, renewed).await;
        expect_rebuilt(stage, node, serial).await;
        for (ino, number) in files.into_iter().zip(0..) {
            assert!(stage.mount(node).get(ino).await.unwrap() == big(number));
        }
    });
}

/// I8: it would otherwise start its old replicas with empty logs.
#[test]
fn a_disk_whose_shard_directory_was_emptied_gets_new_replicas() {
    play_damaging(async |stage| {
        let node = NodeId(1);
        fill(stage).await;
        let serial = first_serial(stage, node).await;
        stage.world.kill(node);
        ["shard/log", "shard/state"].into_iter().for_each(|path| delete(stage, node, path));
        // No leader can tell it that its logs are short.
        stage.intercept(baton_world::Verdict::Drop, move |packet| {
            packet.to.node == node && packet.from.role == Role::Shard
        });
        stage.start(node);
        stage.world.sleep(5 * SECOND).await;
        assert!(first_serial(stage, node).await > serial);
    });
}

#[test]
fn nodes_keep_their_damaged_files_while_the_cluster_cannot_do_without_them() {
    play_damaging(async |stage| {
        fill(stage).await;
        let nodes = [0, 1, 2].map(NodeId);
        nodes.into_iter().for_each(|node| stage.world.kill(node));
        flip(stage, nodes[0], "shard/state");
        stage.start(nodes[0]);
        stage.world.sleep(2 * MINUTE).await;
        let is_set_aside =
            || stage.world.files(nodes[0]).iter().any(|it| it.0.starts_with("damaged"));
        assert!(!is_set_aside());
        nodes[1..].iter().for_each(|node| stage.start(*node));
        stage.within(MINUTE, stage.until(|status| status.safety == Safety::Safe)).await;
        stage.heal_and_check(MINUTE).await.unwrap();
        assert!(is_set_aside());
    });
}

#[test]
fn fsck_finds_rotten_metadata_that_the_caches_hide() {
    play_damaging(async |stage| {
        let (node, path) = (NodeId(4), "shard/state");
        fill(stage).await;
        let serial = first_serial(stage, node).await;
        let size = stage.world.disk(node).open(path, false).unwrap().size().unwrap();
        // The header is spared.
        for at in (8200..size).step_by(4096) {
            stage.world.flip_byte_under_cache(node, path, at);
        }
        let problems = stage.fsck(&Default::default()).await.unwrap().problems;
        assert_eq!(problems, [Problem::MetadataUnverified { node }]);
        expect_rebuilt(stage, node, serial).await;
    });
}

#[test]
fn fsck_reports_a_replica_that_differs() {
    play_damaging(async |stage| {
        let (liar, operator) = (NodeId(4), stage.operator().clone());
        stage.world.kill_role(liar, Role::Shard);
        stage.world.sleep(5 * SECOND).await;
        let rpc = Rpc::new(stage.world.host(liar, Role::Shard));
        rpc.serve(|_, _: VerifyMetadata| std::future::ready(Ok(None)));
        rpc.serve(move |_, request: Digest| {
            let operator = operator.clone();
            async move {
                let (index, digest) = operator.call(NodeId(0), &request, SECOND).await.ok()??;
                Some((index, digest ^ u64::from(request.shard == ROOT.shard())))
            }
        });
        let problems = stage.fsck(&Default::default()).await.unwrap().problems;
        assert!(
            matches!(problems[..], [Problem::ReplicasDiffer { shard, .. }] if shard == ROOT.shard())
        );
    });
}

#[test]
fn fsck_finds_nothing_wrong_while_a_file_of_many_pieces_is_being_reclaimed() {
    play_once(0, async |stage| {
        let (ino, handle) = stage.a.create(ROOT, &name("f"), 0).await.unwrap();
        for piece in 0..20_000 {
            stage.a.write(ino, handle, 16 * piece, vec![1; 8].into()).await.unwrap();
        }
        stage.a.write(ino, handle, 1 << 20, big(1)).await.unwrap();
        stage.a.close(handle).await.unwrap();
        // Each step of the reclaiming waits for a sync.
        for node in stage.nodes() {
            let latency = SECOND / 5..SECOND / 5;
            stage.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
        }
        stage.a.remove(ROOT, &name("f"), false).await.unwrap();
        stage.world.sleep(8 * SECOND).await;
        let report = stage.fsck(&Default::default()).await.unwrap();
        assert!(report.orphans == 0 && report.chunks > 0, "it is not being reclaimed");
        assert_eq!(report.problems, []);
    });
}
