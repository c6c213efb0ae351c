//! `status` counts a copy only while its store vouches for it, and `fsck` calls data lost only when
//! every holder has answered.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use baton_fsck::{Options, Problem};
use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Call, Ino, NodeId, Role,
    admin::{NodeStatus, Safety, SetStanding, Status, WriteOff, WriteOffDisks},
    block::BLOCK,
    fs::{Name, RenameMode},
    map::{DiskState, Seats, Standing},
    shard::{Detour, Submit},
    store::{DeleteChunks, HandOver, ListChunks, PutChunk, ReadBlocks},
    timing::ORPHAN_GRACE,
};
use baton_world::{Envelope, Snapshot, Verdict};
use futures::future::join;

use crate::script::{MILLI, MINUTE, ROOT, SECOND, big};

/// Where the first chunk's image starts in a segment, and a little more.
pub const FIRST_IMAGE: u64 = 16 * 1024 + 100;

/// A cluster with one file, of one chunk, whose three holders are the majority of no Raft group.
struct Scene {
    cluster: Cluster,
    mount: Mount,
    ino: Ino,
    holders: [NodeId; 3],
}

fn play(script: impl AsyncFnOnce(&Scene, &Cluster)) {
    play_after(5 * SECOND, script)
}

/// The script begins this long after the file has been saved.
fn play_after(pause: Duration, script: impl AsyncFnOnce(&Scene, &Cluster)) {
    for seed in 0.. {
        let cluster = Cluster::new(seed, 12);
        let scene = cluster.world.block_on(Scene::set(&cluster, pause));
        if let Some(scene) = scene {
            let played = cluster.world.timeout(30 * MINUTE, script(&scene, &cluster));
            cluster.world.block_on(played).expect("the script hangs");
            return cluster.world.shutdown();
        }
        cluster.world.shutdown();
    }
}

impl Scene {
    async fn set(cluster: &Cluster, pause: Duration) -> Option<Self> {
        let mount = cluster.mount(cluster.add(None));
        if pause < 5 * SECOND {
            cluster.until(|status| status.safety == Safety::Safe).await;
        }
        let ino = mount.put(ROOT, &name("f"), 0, big(1)).await.unwrap();
        cluster.world.sleep(pause).await;
        let mut holders = cluster.nodes();
        holders.retain(|node| !segments(cluster, *node).is_empty());
        let map = cluster.map().await;
        let is_spared = |seats: &Seats| {
            seats.members.iter().filter(|it| holders.contains(&it.node)).count() < 3
        };
        let mut groups = map.shards.values().map(|shard| &shard.seats).chain([&map.council]);
        groups.all(is_spared).then_some(())?;
        assert_eq!(cluster.status().await.safety, Safety::Safe);
        Some(Self { cluster: cluster.clone(), mount, ino, holders: holders.try_into().ok()? })
    }

    /// Restarts the node without its chunks. With the roll gone too, nothing shows that it had any.
    fn restart_without(&self, node: NodeId, prefixes: &[&str]) {
        let world = &self.cluster.world;
        world.kill(node);
        for (path, _) in world.files(node) {
            if prefixes.iter().any(|prefix| path.starts_with(prefix)) {
                world.disk(node).remove(&path).unwrap();
            }
        }
        self.cluster.start(node);
    }

    /// Two holders die before the third, which has restarted, can compare lists with them.
    async fn restart_one_and_lose_two(&self, lost: &[&str]) -> [NodeId; 2] {
        let [restarted, away @ ..] = self.holders;
        self.drop_packets(ListChunks::METHOD);
        self.restart_without(restarted, lost);
        self.cluster.world.sleep(5 * SECOND).await;
        away.into_iter().for_each(|node| self.cluster.world.kill(node));
        self.cluster.world.clear_filter();
        away
    }

    fn start_empty(&self, nodes: [NodeId; 2]) {
        for node in nodes {
            self.cluster.world.wipe(node);
            self.cluster.start(node);
        }
    }

    /// Starts the nodes on empty directories, and gives the disks that they should have had.
    fn start_unmounted(&self, nodes: &[NodeId]) -> Vec<(NodeId, Snapshot)> {
        let unmount = |&node| {
            self.cluster.world.kill(node);
            let disk = self.cluster.world.snapshot(node);
            self.cluster.world.wipe(node);
            self.cluster.start(node);
            (node, disk)
        };
        nodes.iter().map(unmount).collect()
    }

    fn put_back(&self, disks: &[(NodeId, Snapshot)]) {
        for (node, disk) in disks {
            self.cluster.world.kill(*node);
            self.cluster.world.roll_back(*node, disk);
            self.cluster.start(*node);
        }
    }

    fn drop_packets(&self, method: u16) {
        let verdict = move |it| if it == method { Verdict::Drop } else { Verdict::Pass };
        self.cluster.world.set_filter(move |packet| verdict(packet.method()));
    }

    fn flip(&self, node: NodeId) {
        self.flip_block(node, 0);
    }

    fn flip_block(&self, node: NodeId, block: u64) {
        let at = FIRST_IMAGE + block * BLOCK as u64;
        assert!(self.cluster.world.flip_byte(node, &segments(&self.cluster, node)[0], at));
    }

    async fn safety_after(&self, seconds: u32) -> Safety {
        self.cluster.world.sleep(seconds * SECOND).await;
        self.cluster.status().await.safety
    }

    async fn problems(&self, quick: bool) -> Vec<Problem> {
        self.cluster.fsck(&Options { quick, ..Options::default() }).await.unwrap().problems
    }

    /// The trio is back at three copies, of all but the file's chunk.
    async fn expect_loss_until_the_file_is_deleted(&self) {
        self.cluster.until(has_three_copies).await;
        assert_eq!(self.safety_after(60).await, Safety::Lost);
        self.mount.remove(ROOT, &name("f"), false).await.unwrap();
        self.cluster.until(|status| status.safety == Safety::Safe).await;
    }

    /// As soon as the status is safe, the chunk must be on three disks.
    async fn await_safe(&self) {
        self.cluster.until(|status| status.safety == Safety::Safe).await;
        let running =
            self.cluster.nodes().into_iter().filter(|it| self.cluster.world.is_running(*it));
        assert!(running.filter(|node| !segments(&self.cluster, *node).is_empty()).count() >= 3);
        let fresh = self.cluster.mount(self.cluster.add(None));
        assert!(fresh.get(self.ino).await.unwrap() == big(1));
    }
}

/// What `Safe` asks for, but for the chunks that have been written off.
pub fn has_three_copies(status: &Status) -> bool {
    status.trios_by_copies[..3] == [0; 3] && status.groups_by_voters[..5] == [0; 5]
}

pub fn segments(cluster: &Cluster, node: NodeId) -> Vec<String> {
    let paths = cluster.world.files(node).into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with("store/segments/")).collect()
}

const FILES: &[&str] = &["store/segments/"];
const FILES_AND_ROLL: &[&str] = &["store/segments/", "store/roll/0"];

#[test]
fn a_store_that_restarts_without_a_chunk_does_not_count_until_it_has_it_again() {
    for lost in [FILES, FILES_AND_ROLL] {
        play(async |scene, cluster| {
            scene.drop_packets(ReadBlocks::METHOD);
            scene.restart_without(scene.holders[0], lost);
            assert_eq!(scene.safety_after(20).await, Safety::Degraded);
            cluster.world.clear_filter();
            scene.await_safe().await;
        });
    }
}

#[test]
fn a_copy_that_is_known_to_be_bad_counts_neither_in_the_status_nor_in_a_quick_check() {
    play(async |scene, cluster| {
        scene.drop_packets(ReadBlocks::METHOD);
        scene.flip(scene.holders[0]);
        scene.problems(false).await;
        assert_eq!(scene.safety_after(2).await, Safety::Degraded);
        assert!(matches!(scene.problems(true).await[..], [Problem::FewCopies { copies: 2, .. }]));
        cluster.world.clear_filter();
        scene.await_safe().await;
        assert_eq!(scene.problems(false).await, []);
    });
}

#[test]
fn a_chunk_that_is_bad_everywhere_shows_as_lost_until_its_file_is_deleted() {
    play(async |scene, cluster| {
        scene.holders.into_iter().for_each(|node| scene.flip(node));
        assert!(matches!(scene.problems(false).await[..], [Problem::LostData { .. }]));
        assert_eq!(scene.safety_after(5).await, Safety::Lost);
        scene.mount.remove(ROOT, &name("f"), false).await.unwrap();
        cluster.heal_and_check(MINUTE).await.unwrap();
    });
}

#[test]
fn a_store_that_hangs_does_not_count_although_its_agent_reports() {
    play(async |scene, cluster| {
        cluster.world.pause_role(scene.holders[0], Role::Store);
        assert_eq!(scene.safety_after(6).await, Safety::Degraded);
        cluster.world.resume_role(scene.holders[0], Role::Store);
        scene.await_safe().await;
    });
}

#[test]
fn a_death_or_a_deletion_of_a_moment_ago_shows_in_the_confirmed_status() {
    let harms: [fn(&Cluster, NodeId); 2] = [
        |cluster, node| cluster.world.power_cut(node),
        |cluster, node| cluster.world.disk(node).remove(&segments(cluster, node)[0]).unwrap(),
    ];
    for harm in harms {
        play(async |scene, cluster| {
            let before = cluster.confirmed_status().await;
            assert_eq!(before.safety, Safety::Safe);
            harm(cluster, *scene.holders.iter().find(|it| **it != before.council_leader).unwrap());
            cluster.world.sleep(MILLI).await;
            assert_eq!(cluster.confirmed_status().await.safety, Safety::Degraded);
        });
    }
}

#[test]
fn a_holder_that_has_lost_files_waits_for_the_others_however_long_they_are_away() {
    play(async |scene, cluster| {
        let [depleted, away @ ..] = scene.holders;
        away.into_iter().for_each(|node| cluster.world.kill(node));
        scene.restart_without(depleted, FILES);
        assert_eq!(scene.safety_after(700).await, Safety::Unavailable);
        assert!(!cluster.status().await.stranded_trios.is_empty());
        away.into_iter().for_each(|node| cluster.start(node));
        scene.await_safe().await;
    });
}

#[test]
fn after_a_write_off_the_members_count_once_they_have_compared_and_a_dead_holder_may_yet_help() {
    play(async |scene, cluster| {
        let [depleted, dead @ ..] = scene.holders;
        dead.into_iter().for_each(|node| cluster.world.kill(node));
        scene.restart_without(depleted, FILES);
        cluster.world.sleep(3 * MINUTE).await;
        scene.drop_packets(ListChunks::METHOD);
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        assert_eq!(scene.safety_after(10).await, Safety::Lost);
        assert!(!has_three_copies(&cluster.status().await));
        cluster.world.clear_filter();
        cluster.until(has_three_copies).await;
        assert_eq!(scene.safety_after(60).await, Safety::Lost);
        assert!(matches!(scene.problems(false).await[..], [Problem::LostData { .. }]));
        cluster.start(dead[0]);
        cluster.heal_and_check(MINUTE).await.unwrap();
        scene.await_safe().await;
    });
}

#[test]
fn after_a_write_off_a_holder_that_returns_is_needed_until_it_has_handed_over() {
    play(async |scene, cluster| {
        let back = scene.holders[0];
        let is_needed = async || cluster.status().await.nodes[back.0 as usize].may_have_last_copies;
        scene.holders.into_iter().for_each(|node| cluster.world.kill(node));
        cluster.world.sleep(3 * MINUTE).await;
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        cluster.until(has_three_copies).await;
        assert!(is_needed().await);

        // A new leader of the council knows of the write-off too.
        let leader = cluster.status().await.council_leader;
        cluster.world.kill(leader);
        cluster.world.sleep(10 * SECOND).await;
        cluster.start(leader);
        scene.drop_packets(HandOver::METHOD);
        cluster.start(back);
        cluster.until(|status| !status.nodes[back.0 as usize].info.silent).await;
        for _ in 0..120 {
            assert_ne!(scene.safety_after(1).await, Safety::Safe);
            assert!(!has_three_copies(&cluster.status().await));
        }
        assert!(is_needed().await);

        cluster.world.clear_filter();
        scene.await_safe().await;
        assert!(!is_needed().await);
        assert_eq!(
            scene.problems(false).await.iter().find(|it| matches!(it, Problem::LostData { .. })),
            None
        );
    });
}

#[test]
fn a_file_is_not_lost_while_a_former_holder_has_yet_to_hand_it_over() {
    play(async |scene, cluster| {
        let back = scene.holders[0];
        scene.holders.into_iter().for_each(|node| cluster.world.kill(node));
        cluster.world.sleep(3 * MINUTE).await;
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        scene.drop_packets(HandOver::METHOD);
        cluster.start(back);
        cluster.until(|status| !status.nodes[back.0 as usize].info.silent).await;
        for quick in [false, true] {
            let problems = scene.problems(quick).await;
            assert!(matches!(problems[..], [Problem::UnreachableData { .. }]), "{problems:?}");
        }
    });
}

/// The holders die before they have reported their trio's first chunk.
#[test]
fn a_silent_nodes_last_report_does_not_clear_it_of_written_off_data() {
    play_after(MILLI, async |Scene { holders, .. }, cluster| {
        holders.iter().for_each(|node| cluster.world.kill(*node));
        cluster.world.sleep(3 * MINUTE).await;
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        cluster.world.sleep(MINUTE).await;
        let rows = cluster.status().await.nodes;
        assert!(holders.iter().all(|node| rows[node.0 as usize].may_have_last_copies));
    });
}

/// Of five nodes, it is the only one that can replace a member. A long hand-over is cut short by that.
#[test]
fn a_silent_node_keeps_its_written_off_data_though_a_repair_has_made_it_a_member() {
    let cluster = Cluster::new(0, 5);
    let world = &cluster.world;
    let script = async {
        let mount = cluster.mount(cluster.add(None));
        let ino = mount.put(ROOT, &name("f"), 0, big(1)).await.unwrap();
        world.sleep(5 * SECOND).await;
        let (holders, others): (Vec<_>, Vec<_>) =
            (0..5).map(NodeId).partition(|node| !segments(&cluster, *node).is_empty());
        let holders: [_; 3] = holders.try_into().unwrap();
        let [_, back, lost] = holders;
        let scene = Scene { cluster: cluster.clone(), mount, ino, holders };
        // The groups keep their majority through the restart, and the holder cannot compare lists.
        scene.restart_one_and_lose_two(FILES).await;
        scene.drop_packets(HandOver::METHOD);
        world.sleep(3 * MINUTE).await;
        cluster.ask(WriteOff { trios: cluster.status().await.stranded_trios }).await;
        cluster.start(back);
        world.sleep(10 * SECOND).await;
        world.kill(others[0]);
        cluster.until(|status| !status.nodes[back.0 as usize].may_have_last_copies).await;
        world.wipe(lost);
        [lost, others[0]].into_iter().for_each(|node| cluster.start(node));
        scene.await_safe().await;
    };
    world.block_on(world.timeout(30 * MINUTE, script)).expect("the script hangs");
    world.shutdown();
}

#[test]
fn a_file_whose_holders_are_only_switched_off_is_not_called_lost() {
    play(async |scene, cluster| {
        scene.holders.into_iter().for_each(|node| cluster.world.kill(node));
        cluster.world.sleep(20 * SECOND).await;
        let problems = scene.problems(false).await;
        assert!(!problems.iter().any(|it| matches!(it, Problem::LostData { .. })), "{problems:?}");
        assert!(problems.iter().any(|it| matches!(it, Problem::UnreachableData { .. })));
    });
}

#[test]
fn a_file_is_not_called_lost_for_damage_to_bytes_that_it_no_longer_has() {
    play(async |scene, cluster| {
        scene.mount.truncate(scene.ino, 100).await.unwrap();
        scene.holders.into_iter().for_each(|node| scene.flip_block(node, 1));
        let problems = scene.problems(false).await;
        let fresh = cluster.mount(cluster.add(None));
        assert!(fresh.get(scene.ino).await.unwrap() == big(1)[..100]);
        assert!(matches!(problems[..], [Problem::FewCopies { copies: 0, .. }]), "{problems:?}");
    });
}

#[test]
fn a_file_is_not_called_lost_before_its_stores_have_pieced_its_blocks_together() {
    play(async |scene, cluster| {
        let is_mending =
            |it: &Envelope| it.from.role == Role::Store && it.request::<ReadBlocks>().is_some();
        cluster
            .world
            .set_filter(move |it| if is_mending(it) { Verdict::Drop } else { Verdict::Pass });
        scene.holders.into_iter().zip([0, 1, 1]).for_each(|(node, at)| scene.flip_block(node, at));
        let problems = scene.problems(false).await;
        assert!(matches!(problems[..], [Problem::FewCopies { copies: 0, .. }]), "{problems:?}");
        cluster.world.clear_filter();
        scene.await_safe().await;
    });
}

#[test]
fn a_lost_files_path_cannot_be_taken_for_that_of_another() {
    play(async |scene, _| {
        let odd = Name::new(&b"whole\nalso\\whole\xff"[..]).unwrap();
        scene.mount.rename((ROOT, &name("f")), (ROOT, &odd), RenameMode::Replace).await.unwrap();
        scene.holders.into_iter().for_each(|node| scene.flip(node));
        let problems = scene.problems(false).await;
        let [Problem::LostData { path, .. }] = &problems[..] else { panic!("{problems:?}") };
        assert_eq!(path, r"./whole\x0aalso\\whole\xff");
    });
}

#[test]
fn an_open_unlinked_file_outlasts_a_long_outage_of_the_council() {
    play(async |scene, cluster| {
        let handle = scene.mount.open(scene.ino, false).await.unwrap();
        scene.mount.remove(ROOT, &name("f"), false).await.unwrap();
        // Only the council stops. The shard keeps its quorum and its leader.
        let seats = cluster.map().await.council.members;
        seats.iter().for_each(|seat| cluster.world.pause_role(seat.node, Role::Council));
        cluster.world.sleep(ORPHAN_GRACE + MINUTE).await;
        seats.iter().for_each(|seat| cluster.world.resume_role(seat.node, Role::Council));
        cluster.world.sleep(MINUTE).await;
        assert!(scene.mount.read(handle, 0, 100_000).await.unwrap() == big(1));
    });
}

#[test]
fn holders_that_an_operator_went_on_without_bring_their_last_copies_back() {
    play(async |scene, cluster| {
        scene.holders.iter().for_each(|node| cluster.world.power_cut(*node));
        cluster.world.sleep(5 * SECOND).await;
        cluster.carry_on(&scene.holders).await;
        cluster.world.sleep(2 * MINUTE).await;
        scene.holders.iter().for_each(|node| cluster.start(*node));
        scene.await_safe().await;
    });
}

#[test]
fn a_ruined_file_does_not_keep_a_node_from_mending_its_metadata() {
    play(async |scene, cluster| {
        scene.holders.into_iter().for_each(|node| scene.flip(node));
        scene.problems(false).await;
        assert_eq!(scene.safety_after(5).await, Safety::Lost);
        let node = cluster.nodes().into_iter().find(|it| !scene.holders.contains(it)).unwrap();
        let world = &cluster.world;
        world.kill(node);
        let size = world.disk(node).open("shard/state", false).unwrap().size().unwrap();
        (20..size).step_by(512).for_each(|at| _ = world.flip_byte(node, "shard/state", at));
        cluster.start(node);
        world.sleep(30 * SECOND).await;
        let info = cluster.map().await.nodes[&node].clone();
        assert!(info.is_serving() && info.first_serial > 0, "{info:?}");
    });
}

/// Nothing tells a store of rot until it reads the block. So the status says since when there may be some.
#[test]
fn rot_is_never_older_than_the_status_says_that_it_may_be() {
    play_after(7 * MINUTE, async |scene, cluster| {
        scene.drop_packets(ReadBlocks::METHOD);
        scene.flip(scene.holders[0]);
        let rotted = cluster.world.now();
        loop {
            let (asked, status) = (cluster.world.now(), cluster.confirmed_status().await);
            if status.safety != Safety::Safe {
                break;
            }
            let unverified = status.unverified().unwrap();
            assert!(!unverified.may_be_older && unverified.age < 6 * MINUTE, "{unverified:?}");
            assert!(asked - rotted <= unverified.age, "{unverified:?}");
            cluster.world.sleep(SECOND).await;
        }
    });
}

#[test]
fn the_status_calls_a_scrub_overdue_after_three_weeks_and_until_the_next_pass() {
    play(async |scene, cluster| {
        let node = scene.holders[0];
        let is_overdue = |status: &Status| status.nodes[node.0 as usize].is_scrub_overdue();
        assert!(!is_overdue(&cluster.status().await));
        cluster.world.power_cut(node);
        cluster.world.jump_wall_clock(node, 22 * 86_400);
        cluster.start(node);
        cluster.until(is_overdue).await;
        assert!(cluster.status().await.unverified().unwrap().is_overdue());
        cluster.world.sleep(MINUTE).await;
        assert!(!is_overdue(&cluster.status().await));
    });
}

#[test]
fn a_store_with_no_record_of_a_scrub_does_not_claim_one() {
    play(async |scene, cluster| {
        let is_unknown = async || cluster.status().await.unverified().unwrap().may_be_older;
        assert!(!is_unknown().await);
        scene.restart_without(scene.holders[0], &["store/scrub"]);
        cluster.world.sleep(20 * SECOND).await;
        assert!(is_unknown().await);
        cluster.world.sleep(MINUTE).await;
        assert!(!is_unknown().await);
    });
}

#[test]
fn the_status_is_not_safe_while_a_chunk_is_only_on_two_nodes_that_are_away() {
    play(async |scene, cluster| {
        let [old, away @ ..] = scene.holders;
        scene.drop_packets(ListChunks::METHOD);
        scene.restart_without(old, FILES_AND_ROLL);
        cluster.world.sleep(5 * SECOND).await;
        away.into_iter().for_each(|node| cluster.world.kill(node));
        cluster.world.clear_filter();
        assert_ne!(scene.safety_after(180).await, Safety::Safe);
    });
}

#[test]
fn a_repair_waits_for_a_chunk_of_a_snapshot_that_only_absent_nodes_have() {
    play(async |scene, cluster| {
        let snapshot = cluster.snapshots().await.take("before").await.unwrap();
        scene.mount.truncate(scene.ino, 0).await.unwrap();
        let away = scene.restart_one_and_lose_two(FILES_AND_ROLL).await;
        assert_eq!(scene.safety_after(180).await, Safety::Unavailable);
        cluster.start(away[0]);
        cluster.until(|status| status.safety == Safety::Safe).await;
        cluster.world.kill(away[0]);
        let picture = baton_sim::picture(&cluster.snapshots().await, snapshot).await.unwrap();
        assert!(picture["/f"].bytes == big(1));
    });
}

#[test]
fn a_chunk_that_only_absent_nodes_have_is_waited_for_until_there_is_a_way_out() {
    for way_out in ["return", "deletion", "write-off"] {
        play(async |scene, cluster| {
            let away = scene.restart_one_and_lose_two(FILES_AND_ROLL).await;
            assert_eq!(scene.safety_after(180).await, Safety::Unavailable);
            let problems = scene.problems(false).await;
            assert!(problems.iter().any(|it| matches!(it, Problem::UnreachableData { .. })));
            let trios = cluster.status().await.stranded_trios;
            assert_eq!(trios.len(), 1);
            match way_out {
                "return" => {
                    cluster.start(away[0]);
                    return scene.await_safe().await;
                }
                "deletion" => scene.mount.remove(ROOT, &name("f"), false).await.unwrap(),
                _ => {
                    cluster.ask(WriteOff { trios }).await;
                    return scene.expect_loss_until_the_file_is_deleted().await;
                }
            }
            cluster.until(|status| status.safety == Safety::Safe).await;
        });
    }
}

#[test]
fn unmounted_disks_stay_needed_while_the_holder_that_is_left_lacks_a_chunk() {
    for (lost, is_written_off) in [(FILES_AND_ROLL, false), (FILES_AND_ROLL, true), (FILES, false)]
    {
        play(async |scene, cluster| {
            let away = scene.restart_one_and_lose_two(lost).await;
            let disks = away.map(|node| (node, cluster.world.snapshot(node)));
            scene.start_empty(away);
            assert_eq!(scene.safety_after(180).await, Safety::Unavailable);
            assert_eq!(cluster.status().await.needed_disks, away);
            let problems = scene.problems(false).await;
            assert!(!problems.iter().any(|it| matches!(it, Problem::LostData { .. })));
            if is_written_off {
                cluster.ask(WriteOffDisks { nodes: away.into() }).await;
                return scene.expect_loss_until_the_file_is_deleted().await;
            }
            for (node, disk) in &disks {
                cluster.world.kill(*node);
                cluster.world.roll_back(*node, disk);
                cluster.start(*node);
            }
            scene.await_safe().await;
        });
    }
}

#[test]
fn unmounted_disks_stay_needed_while_the_holder_that_is_left_has_a_damaged_chunk() {
    for is_written_off in [false, true] {
        play(async |scene, cluster| {
            let [damaged, away @ ..] = scene.holders;
            away.into_iter().for_each(|node| cluster.world.kill(node));
            scene.flip(damaged);
            scene.problems(false).await;
            cluster.world.sleep(10 * SECOND).await;
            let disks = away.map(|node| (node, cluster.world.snapshot(node)));
            scene.start_empty(away);
            assert_ne!(scene.safety_after(120).await, Safety::Safe);
            assert_eq!(cluster.status().await.needed_disks, away);
            let problems = scene.problems(false).await;
            assert!(!problems.iter().any(|it| matches!(it, Problem::LostData { .. })));
            if is_written_off {
                cluster.ask(WriteOffDisks { nodes: away.into() }).await;
                let is_present = |row: &NodeStatus| row.info.disk == DiskState::Present;
                return cluster.until(|status| status.nodes.iter().all(is_present)).await;
            }
            for (node, disk) in &disks {
                cluster.world.kill(*node);
                cluster.world.roll_back(*node, disk);
                cluster.start(*node);
            }
            scene.await_safe().await;
        });
    }
}

/// The council takes two seconds to call a node silent, and still has its last report meanwhile.
#[test]
fn an_unmounted_disk_stays_needed_if_the_holder_that_vouched_has_just_died() {
    play(async |scene, cluster| {
        let (leader, mut holders) = (cluster.status().await.council_leader, scene.holders);
        holders.sort_by_key(|node| *node != leader);
        let [old, dead, unmounted] = holders;
        scene.drop_packets(ListChunks::METHOD);
        scene.restart_without(old, FILES_AND_ROLL);
        cluster.world.sleep(10 * SECOND).await;
        cluster.world.power_cut(dead);
        let disks = scene.start_unmounted(&[unmounted]);
        cluster.world.sleep(MILLI).await;
        cluster.world.clear_filter();
        assert_eq!(scene.safety_after(30).await, Safety::Unavailable);
        assert_eq!(cluster.status().await.needed_disks, [unmounted]);
        scene.put_back(&disks);
        scene.await_safe().await;
    });
}

/// No vouch covers rot that nothing has read, or what befalls its holder next. So voiding a disk
/// must destroy nothing.
#[test]
fn a_disk_that_was_voided_brings_back_what_the_holder_that_vouched_turns_out_to_lack() {
    for is_rot in [true, false] {
        play(async |scene, cluster| {
            let [left, away @ ..] = scene.holders;
            scene.drop_packets(ReadBlocks::METHOD);
            if is_rot {
                scene.flip(left);
            }
            let disks = scene.start_unmounted(&away);
            cluster.world.sleep(10 * SECOND).await;
            let nodes = cluster.map().await.nodes;
            assert!(away.iter().all(|node| nodes[node].first_serial > 0));
            if !is_rot {
                scene.restart_without(left, FILES);
            }
            cluster.world.clear_filter();
            cluster.world.sleep(10 * MINUTE).await;
            assert!(matches!(scene.problems(false).await[..], [Problem::LostData { .. }]));
            scene.put_back(&disks[..1]);
            cluster.heal_and_check(10 * MINUTE).await.unwrap();
            scene.await_safe().await;
        });
    }
}

/// The trio's new members cannot become complete without the chunk, and the map has forgotten the disks.
#[test]
fn a_disk_that_was_voided_mends_a_trio_that_has_moved_elsewhere() {
    for is_leaving in [false, true] {
        play(async |scene, cluster| {
            let [damaged, away @ ..] = scene.holders;
            away.into_iter().for_each(|node| cluster.world.kill(node));
            scene.flip(damaged);
            cluster.world.sleep(20 * SECOND).await;
            if is_leaving {
                let drain = SetStanding { node: damaged, standing: Standing::Draining };
                cluster.ask(drain).await.unwrap();
            }
            let disks = scene.start_unmounted(&away);
            cluster.world.sleep(10 * SECOND).await;
            cluster.ask(WriteOffDisks { nodes: away.into() }).await;
            assert_eq!(scene.safety_after(60).await, Safety::Lost);
            scene.put_back(&disks[..1]);
            assert_eq!(scene.safety_after(120).await, Safety::Safe);
            scene.await_safe().await;
        });
    }
}

#[test]
fn a_write_off_lets_in_an_older_disk_that_has_the_only_good_copy() {
    play(async |scene, cluster| {
        let [older, damaged @ ..] = scene.holders;
        let disk = cluster.world.snapshot(older);
        cluster.world.sleep(20 * SECOND).await;
        cluster.world.kill(older);
        damaged.into_iter().for_each(|node| scene.flip(node));
        cluster.world.sleep(5 * SECOND).await;
        scene.problems(false).await;
        scene.put_back(&[(older, disk)]);
        assert_ne!(scene.safety_after(30).await, Safety::Safe);
        assert_eq!(cluster.status().await.needed_disks, [older]);
        cluster.ask(WriteOffDisks { nodes: vec![older] }).await;
        scene.await_safe().await;
    });
}

#[test]
fn a_new_disk_waits_while_a_trio_has_a_chunk_that_nobody_can_mend_and_no_longer() {
    play(async |scene, cluster| {
        let replaced = scene.holders[0];
        scene.holders.into_iter().for_each(|node| scene.flip(node));
        scene.problems(false).await;
        cluster.world.sleep(5 * SECOND).await;
        scene.start_unmounted(&[replaced]);
        assert_eq!(scene.safety_after(120).await, Safety::Lost);
        assert_eq!(cluster.status().await.needed_disks, [replaced]);
        scene.mount.remove(ROOT, &name("f"), false).await.unwrap();
        cluster.heal_and_check(MINUTE).await.unwrap();
        assert!(cluster.map().await.nodes[&replaced].is_serving());
    });
}

/// The list is worth all that its store had, and by the time of the read the store has less.
#[test]
fn a_chunk_that_its_source_lists_and_then_loses_does_not_count_as_copied() {
    play(async |scene, cluster| {
        let ([source, away @ ..], world) = (scene.holders, &cluster.world);
        let copiers = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = copiers.clone();
        world.set_filter(move |packet| {
            let list = packet.reply::<ListChunks>().flatten();
            if list.is_some_and(|list| !list.chunks.is_empty()) {
                noted.borrow_mut().insert(packet.to.node);
                return Verdict::Hold;
            }
            Verdict::Pass
        });
        away.into_iter().for_each(|node| world.kill(node));
        while copiers.borrow().len() < 2 {
            world.sleep(10 * MILLI).await;
        }
        // This stands for the wait for a turn to copy, which can take minutes.
        copiers.borrow().iter().for_each(|node| world.pause_role(*node, Role::Store));
        world.clear_filter();
        world.release_held();
        world.sleep(100 * MILLI).await;
        scene.restart_without(source, FILES_AND_ROLL);
        world.sleep(1500 * MILLI).await;
        copiers.borrow().iter().for_each(|node| world.resume_role(*node, Role::Store));
        assert_eq!(scene.safety_after(180).await, Safety::Unavailable);
        cluster.start(away[0]);
        scene.await_safe().await;
    });
}

#[test]
fn a_blackout_that_takes_two_disks_of_a_trio_mends_itself() {
    play(async |scene, cluster| {
        let map = cluster.map().await;
        let nodes = || map.nodes.iter().filter(|(_, info)| info.stores).map(|(node, _)| *node);
        nodes().for_each(|node| cluster.world.power_cut(node));
        scene.holders[1..].iter().for_each(|node| cluster.world.wipe(*node));
        nodes().for_each(|node| cluster.start(node));
        assert_eq!(scene.safety_after(60).await, Safety::Safe);
        scene.await_safe().await;
    });
}

#[test]
fn a_restart_and_two_new_disks_heal_at_once_if_the_one_that_is_left_has_all_that_files_name() {
    play(async |scene, _| {
        scene.start_empty(scene.restart_one_and_lose_two(&[]).await);
        assert_eq!(scene.safety_after(40).await, Safety::Safe);
        scene.await_safe().await;
    });
}

#[test]
fn a_restart_and_two_deaths_heal_if_the_one_that_is_left_has_all_that_files_name() {
    play(async |scene, _| {
        scene.restart_one_and_lose_two(&[]).await;
        assert_eq!(scene.safety_after(180).await, Safety::Safe);
        scene.await_safe().await;
    });
}

/// The shards are asked before the file names the chunk.
#[test]
fn the_status_is_not_safe_after_a_late_commit_of_a_chunk_that_only_absent_nodes_have() {
    play(async |scene, cluster| {
        let (world, file) = (&cluster.world, name("late"));
        scene.mount.remove(ROOT, &name("f"), false).await.unwrap();
        world.sleep(MINUTE).await;
        let stored = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = stored.clone();
        let is_commit = |it: &Envelope| [Submit::METHOD, Detour::METHOD].contains(&it.method());
        // Once the chunk is on its way, its commit is held up, and so is any comparing of lists.
        world.set_filter(move |packet| {
            if packet.request::<PutChunk>().is_some() {
                noted.borrow_mut().insert(packet.to.node);
            }
            let is_held = is_commit(packet) || packet.method() == ListChunks::METHOD;
            if is_held && !noted.borrow().is_empty() { Verdict::Drop } else { Verdict::Pass }
        });
        let faults = async {
            world.sleep(2 * SECOND).await;
            let holders = Vec::from_iter(stored.borrow().iter().copied());
            scene.restart_without(holders[0], FILES_AND_ROLL);
            world.sleep(3 * SECOND).await;
            holders[1..].iter().for_each(|node| world.kill(*node));
            world.set_filter(move |it| if is_commit(it) { Verdict::Drop } else { Verdict::Pass });
            world.sleep(20 * SECOND).await;
            world.clear_filter();
        };
        // Whether or not the program waited, the mount goes on with the commit.
        let _ = join(scene.mount.put(ROOT, &file, 0, big(2)), faults).await;
        let safety = scene.safety_after(180).await;
        let problems = scene.problems(false).await;
        let is_unreadable =
            |it: &Problem| matches!(it, Problem::LostData { .. } | Problem::UnreachableData { .. });
        assert!(safety != Safety::Safe || !problems.iter().any(is_unreadable), "{problems:?}");
    });
}

#[test]
fn the_status_stays_safe_while_a_healthy_node_is_drained() {
    play(async |scene, cluster| {
        let node = scene.holders[0];
        cluster.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        loop {
            let status = cluster.status().await;
            assert_eq!(status.trios_by_copies[..3], [0; 3]);
            if status.nodes.iter().any(|row| row.node == node && row.holds_nothing()) {
                break;
            }
            cluster.world.sleep(10 * MILLI).await;
        }
    });
}

/// The drained node offers its garbage to the new members, which note that they lack it.
#[test]
fn nobody_stays_in_doubt_for_garbage_that_a_removed_node_once_offered() {
    play(async |scene, cluster| {
        let (node, world) = (scene.holders[0], &cluster.world);
        // It misses the deletion, the new member is filled by the others, and no debt is paid.
        let lost = [DeleteChunks::METHOD, ListChunks::METHOD, ReadBlocks::METHOD];
        world.set_filter(move |it| match lost.contains(&it.method()) && it.to.node == node {
            true => Verdict::Drop,
            false => Verdict::Pass,
        });
        scene.mount.remove(ROOT, &name("f"), false).await.unwrap();
        world.sleep(MINUTE).await;
        assert!(cluster.status().await.nodes[node.0 as usize].stored > 0);
        cluster.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        let is_empty = |row: &NodeStatus| row.holds_nothing() && row.stored == 0;
        cluster.until(|status| is_empty(&status.nodes[node.0 as usize])).await;
        cluster.ask(SetStanding { node, standing: Standing::Removed }).await.unwrap();
        assert_eq!(scene.safety_after(30).await, Safety::Safe);
    });
}

#[test]
fn an_old_disk_that_is_put_back_after_a_write_off_is_one_copy_until_it_has_shared_its_chunks() {
    play(async |scene, cluster| {
        let away = scene.restart_one_and_lose_two(FILES_AND_ROLL).await;
        let (back, disk) = (away[0], cluster.world.snapshot(away[0]));
        scene.start_empty(away);
        cluster.world.sleep(3 * SECOND).await;
        cluster.ask(WriteOffDisks { nodes: away.into() }).await;
        cluster.until(|status| has_three_copies(status) && status.steady).await;
        scene.drop_packets(ReadBlocks::METHOD);
        scene.put_back(&[(back, disk)]);
        cluster.world.sleep(3 * SECOND).await;
        for _ in 0..20 {
            assert_eq!(scene.safety_after(1).await, Safety::Lost);
            assert_eq!(cluster.status().await.trios_by_copies[..2], [0, 1]);
        }
        cluster.world.clear_filter();
        // The periodic comparison of lists would take minutes.
        let shared = cluster.world.timeout(30 * SECOND, scene.await_safe());
        shared.await.expect("the chunk is not shared at once");
    });
}
