//! `baton recover` and `fsck --repair`, after more disks are destroyed than a group can bear.

mod halfway;
mod leftovers;
mod policy;
mod quotas;
mod returns;
mod snapshots;
mod versions;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use baton_council::recover::{CouncilDamage, Damage, Refused};
use baton_fsck::Problem;
use baton_host::race;
use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Call, Ino, NodeId, Role, ShardId,
    admin::{GetMap, SetStanding},
    fs::{Kind, Name, RenameMode},
    map::{ClusterMap, Seats, Standing, VOTERS},
    recovery::Mend,
    timing::{LEASE, ORPHAN_GRACE},
};
use baton_world::{DiskFaults, Envelope, Verdict};

use crate::{
    disk_changes::{fill, tell},
    script::{MILLI, MINUTE, ROOT, SECOND, big, seed_offset},
};

const FILES: u8 = 36;
/// The method of the call that has the council refound shards.
const REFOUND_SHARDS: u16 = 741;
/// That by which an agent has its disk recorded.
const REGISTER: u16 = 121;

/// Each path, with its directory, its last name, and what that means.
type Tree = BTreeMap<String, (Ino, Name, Ino)>;

fn nodes_of(seats: &Seats) -> Vec<NodeId> {
    seats.members.iter().map(|it| it.node).collect()
}

fn keeps_majority(seats: &Seats, lost: &[NodeId]) -> bool {
    nodes_of(seats).iter().filter(|node| lost.contains(node)).count() < 3
}

fn destroy(cluster: &Cluster, lost: &[NodeId]) {
    for &node in lost {
        cluster.world.power_cut(node);
        cluster.retire(node);
    }
}

fn black_out(cluster: &Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.world.power_cut(node));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
}

async fn try_recover(cluster: &Cluster, lost: &[NodeId]) -> Result<Damage, Refused> {
    let damage = cluster.recovery(lost).assess().await?;
    cluster.recovery(lost).carry_out(&damage).await.map(|_| damage)
}

/// Also lets the workstations in, as the runbook does.
async fn recover(cluster: &Cluster, lost: &[NodeId]) -> Damage {
    let damage = recover_and_admit_nobody(cluster, lost).await;
    readmit(cluster, &[]).await;
    damage
}

async fn readmit(cluster: &Cluster, except: &[NodeId]) {
    if !cluster.recovery(&[]).readmit(except).await.unwrap().is_empty() {
        cluster.world.sleep(LEASE + SECOND).await;
    }
}

async fn recover_and_admit_nobody(cluster: &Cluster, lost: &[NodeId]) -> Damage {
    let damage = try_recover(cluster, lost).await.unwrap();
    let serving = cluster.world.timeout(30 * SECOND, cluster.until(|status| status.ready));
    assert!(serving.await.is_some(), "{:?}", cluster.status().await);
    damage
}

async fn walk(mount: &Mount) -> Tree {
    let (mut tree, mut dirs) = (Tree::new(), vec![(".".to_owned(), ROOT)]);
    while let Some((above, dir)) = dirs.pop() {
        for (name, entry) in mount.list(dir).await.unwrap() {
            let path = format!("{above}/{}", String::from_utf8_lossy(&name.0));
            dirs.extend((entry.kind == Kind::Dir).then(|| (path.clone(), entry.ino)));
            tree.insert(path, (dir, name, entry.ino));
        }
    }
    tree
}

/// Those of `fill`'s files whose chunk and whose shard have a copy on some node that is not lost.
async fn survivors(cluster: &Cluster, files: &[Ino], lost: &[NodeId]) -> BTreeMap<Ino, u8> {
    let (map, mut survivors) = (cluster.map().await, BTreeMap::new());
    for (&ino, number) in files.iter().zip(0..) {
        let (shard, explain) = (&map.shards[&ino.shard()], baton_wire::audit::Explain { ino });
        let reply = cluster.operator().call(shard.leader.unwrap(), &explain, SECOND).await;
        let trio = &map.trios[&reply.unwrap().unwrap().unwrap().trios[0].0];
        if trio.members.iter().any(|it| !lost.contains(&it.node))
            && nodes_of(&shard.seats).iter().any(|node| !lost.contains(node))
        {
            survivors.insert(ino, number);
        }
    }
    survivors
}

/// Repairs, deletes what is listed as lost, and expects a healthy cluster in which exactly these files
/// have names. Gives what the repair listed.
async fn expect_only(cluster: &Cluster, expected: &BTreeMap<Ino, u8>) -> Vec<Problem> {
    let affected = cluster.repair().await.unwrap();
    let mount = cluster.mount(cluster.nodes()[0]);
    let mut tree = walk(&mount).await;
    for problem in cluster.fsck(&Default::default()).await.unwrap().problems {
        if let Problem::LostData { path, .. } = problem {
            let (dir, name, _) = tree.remove(&path).unwrap();
            mount.remove(dir, &name, false).await.unwrap();
        }
    }
    cluster.heal_and_check(3 * MINUTE).await.unwrap();
    let named = tree.values().filter(|it| it.1 == name("frame")).map(|it| it.2);
    assert_eq!(BTreeSet::from_iter(named), expected.keys().copied().collect());

    // The cluster must be as sound as a new one, and must not give a lost inode's number out again.
    let mut files = expected.clone();
    for number in 100..124 {
        let dir = mount.make(ROOT, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
        let file = mount.put(dir, &name("new"), 0, big(number)).await.unwrap();
        assert_eq!(files.insert(file, number), None);
    }
    black_out(cluster);
    cluster.heal_and_check(3 * MINUTE).await.unwrap();
    let fresh = cluster.mount(cluster.add(None));
    for (ino, number) in files {
        assert!(fresh.get(ino).await.unwrap() == big(number), "file {number}");
    }
    affected
}

/// Fills a cluster, and gives the nodes that `choose` picks, with the files that should survive them.
async fn prepare(
    cluster: &Cluster,
    choose: impl FnOnce(&ClusterMap) -> Vec<NodeId>,
) -> (Vec<NodeId>, BTreeMap<Ino, u8>) {
    let (files, lost) = (fill(cluster, FILES).await, choose(&cluster.map().await));
    let expected = survivors(cluster, &files, &lost).await;
    (lost, expected)
}

fn three_seats(map: &ClusterMap) -> Vec<NodeId> {
    nodes_of(&map.council)[..3].into()
}

/// A majority of the council that is also one of the root's shard.
fn three_seats_with_the_root(map: &ClusterMap) -> Vec<NodeId> {
    let mut seats = nodes_of(&map.council);
    seats.retain(|node| nodes_of(&map.shards[&ROOT.shard()].seats).contains(node));
    seats[..3].into()
}

/// So many nodes of a shard other than the root's that the council and the root can do without.
fn nodes_of_a_shard(map: &ClusterMap, count: usize) -> Vec<NodeId> {
    let sets = map.shards.values().skip(1).map(|info| nodes_of(&info.seats)[..count].to_vec());
    let root = &map.shards[&ROOT.shard()].seats;
    sets.rev().find(|it| keeps_majority(&map.council, it) && keeps_majority(root, it)).unwrap()
}

#[test]
fn recovery_refounds_a_shard_on_its_one_or_two_survivors() {
    for count in [3, 4] {
        tell(count as u64, 12, async |cluster| {
            let (lost, expected) = prepare(cluster, |map| nodes_of_a_shard(map, count)).await;
            destroy(cluster, &lost);
            let damage = recover(cluster, &lost).await;
            assert_eq!(damage.council, CouncilDamage::None);
            assert_eq!(damage.shards.values().min(), Some(&(5 - count)));
            assert_eq!(expect_only(cluster, &expected).await, []);
        });
    }
}

#[test]
fn recovery_keeps_a_snapshot_and_marks_it_as_suspect() {
    tell(3, 12, async |cluster| {
        let (lost, _) = prepare(cluster, |map| nodes_of_a_shard(map, 3)).await;
        let reader = cluster.snapshots().await;
        let root = baton_snapshot::Frozen::root_of(reader.take("before").await.unwrap());
        let listed = reader.children(root).await.unwrap();
        destroy(cluster, &lost);
        recover(cluster, &lost).await;
        assert_eq!(reader.children(root).await.as_ref(), Ok(&listed));
        cluster.repair().await.unwrap();
        reader.take("after").await.unwrap();
        assert_eq!(reader.children(root).await, Ok(listed));
        let snapshots = cluster.map().await.snapshots.into_values();
        assert_eq!(Vec::from_iter(snapshots.map(|it| it.is_suspect)), [true, false]);
    });
}

#[test]
fn recovery_from_three_destroyed_council_disks_costs_no_file_whose_chunks_survive() {
    for (seed, has_blackout) in [(0, false), (1, true)] {
        tell(seed, 12, async |cluster| {
            let (lost, expected) = prepare(cluster, three_seats).await;
            destroy(cluster, &lost);
            if has_blackout {
                black_out(cluster);
            }
            let behind = has_blackout.into();
            assert_eq!(recover(cluster, &lost).await.council, CouncilDamage::Lost { behind });
            assert!(cluster.recovery(&lost).assess().await.unwrap().is_none());
            assert_eq!(expect_only(cluster, &expected).await, []);
        });
    }
}

#[test]
fn a_refounded_council_gives_no_transient_number_out_again() {
    let cluster = Cluster::new(0, 8);
    cluster.world.block_on(async {
        let [gone, stayer] = [cluster.admit().await, cluster.admit().await];
        cluster.world.sleep(SECOND).await;
        cluster.mount(gone).stop().await;
        cluster.world.sleep(5 * SECOND).await;
        let lost = three_seats(&cluster.map().await);
        destroy(&cluster, &lost);
        recover(&cluster, &lost).await;
        let (map, unlogged) = (cluster.map().await, NodeId(stayer.0 + 1));
        assert!(map.has_forgotten(gone) && map.has_forgotten(unlogged));
        for node in [stayer, cluster.admit().await] {
            cluster.mount(node).make(ROOT, &name(&node.to_string()), Kind::File, 0).await.unwrap();
        }
    });
    cluster.world.shutdown();
}

#[test]
fn recovery_needs_no_council_disk_while_some_node_still_has_the_map() {
    tell(0, 12, async |cluster| {
        let (lost, expected) = prepare(cluster, |map| nodes_of(&map.council)).await;
        destroy(cluster, &lost);
        recover(cluster, &lost).await;
        expect_only(cluster, &expected).await;
    });
}

#[test]
fn recovery_from_a_wholly_lost_shard_lists_its_directories_and_frees_their_names() {
    tell(0, 12, async |cluster| {
        let (lost, expected) = prepare(cluster, |map| nodes_of_a_shard(map, 5)).await;
        let before = walk(&cluster.mount(NodeId(0))).await;
        destroy(cluster, &lost);
        let damage = recover(cluster, &lost).await;
        let gone = before.into_iter().filter_map(|(path, (dir, _, ino))| {
            let is_gone = dir == ROOT && damage.shards.get(&ino.shard()) == Some(&0);
            is_gone.then_some(Problem::LostInode { path, ino, is_directory: true })
        });
        let gone = Vec::from_iter(gone);
        assert_ne!(gone, []);
        assert_eq!(expect_only(cluster, &expected).await, gone);
    });
}

/// The first name takes 14 fixes.
#[test]
fn a_repair_that_is_cut_short_after_any_fix_forgets_no_name_and_leaves_no_litter() {
    for fixes in 1..=14 {
        tell(0, 12, async |cluster| {
            let (lost, _) = prepare(cluster, |map| nodes_of_a_shard(map, 5)).await;
            let before = walk(&cluster.mount(NodeId(0))).await;
            destroy(cluster, &lost);
            recover(cluster, &lost).await;
            let sent = Rc::new(Cell::new(0));
            let counter = sent.clone();
            cluster.world.set_filter(move |it| {
                let is_fix = it.method() == Mend::METHOD && it.to.role == Role::Shard;
                counter.set(counter.get() + u32::from(is_fix));
                if is_fix && counter.get() > fixes { Verdict::Drop } else { Verdict::Pass }
            });
            let cut = async {
                while sent.get() <= fixes {
                    cluster.world.sleep(MILLI).await;
                }
            };
            race(cluster.repair(), cut).await;
            cluster.world.clear_filter();
            cluster.repair().await.unwrap();
            let after = walk(&cluster.mount(cluster.add(None))).await;
            let gone =
                before.iter().filter(|(path, it)| it.0 == ROOT && !after.contains_key(*path));
            let gone = BTreeSet::from_iter(
                gone.map(|it| format!("{}: NAME LOST in an earlier repair", it.0)),
            );
            let listed = cluster.repair().await.unwrap();
            assert!(!gone.is_empty());
            assert_eq!(BTreeSet::from_iter(listed.iter().map(Problem::to_string)), gone);
            assert!(
                after.keys().all(|it| before.contains_key(it) || it.starts_with("./lost+found"))
            );
        });
    }
}

#[test]
fn recovery_from_a_wholly_lost_root_puts_the_rest_in_lost_and_found() {
    tell(0, 12, async |cluster| {
        let (lost, expected) =
            prepare(cluster, |map| nodes_of(&map.shards[&ROOT.shard()].seats)).await;
        destroy(cluster, &lost);
        recover(cluster, &lost).await;
        let mut affected = expect_only(cluster, &expected).await;
        let root = Problem::LostInode { path: ".".into(), ino: ROOT, is_directory: true };
        assert_eq!(affected.pop(), Some(root));
        assert!(affected.len() >= expected.len() && !expected.is_empty());
        let is_rescued = |it: &Problem| matches!(it, Problem::Rescued { path, .. } if path.starts_with("./lost+found/"));
        assert!(affected.iter().all(is_rescued), "{affected:?}");
    });
}

/// The survivors miss the shard's half of each of these changes, and the root's shard has its own.
#[test]
fn repair_mends_the_halves_of_changes_that_a_refounded_shard_has_lost() {
    tell(0, 12, async |cluster| {
        let (map, mount) = (cluster.map().await, cluster.mount(cluster.add(None)));
        let lost = nodes_of_a_shard(&map, 3);
        let (&shard, info) =
            map.shards.iter().rfind(|it| nodes_of(&it.1.seats)[..3] == lost).unwrap();
        let make_on = async |shard, dir, text| loop {
            match mount.make(dir, &name(text), Kind::Dir, 0).await.unwrap() {
                made if made.shard() == shard => break made,
                _ => mount.remove(dir, &name(text), true).await.unwrap(),
            }
        };
        let rename = async |from, text, to| {
            mount
                .rename((from, &name(text)), (to, &name(text)), RenameMode::NoReplace)
                .await
                .unwrap()
        };
        let far = make_on(shard, ROOT, "far").await;
        mount.put(far, &name("out"), 0, "out".into()).await.unwrap();
        mount.put(ROOT, &name("in"), 0, "in".into()).await.unwrap();
        mount.put(ROOT, &name("removed"), 0, "removed".into()).await.unwrap();
        mount.put(ROOT, &name("lost+found"), 0, "a user's".into()).await.unwrap();
        rename(ROOT, "removed", far).await;
        make_on(ROOT.shard(), far, "moved").await;
        let before = walk(&mount).await;
        let _keeps_the_orphan = mount.open(before["./far/removed"].2, false).await.unwrap();
        cluster.world.sleep(SECOND).await;

        let behind = nodes_of(&info.seats)[3..].to_vec();
        cluster.world.set_filter(move |it| {
            match it.to.role == Role::Shard && behind.contains(&it.to.node) {
                true => Verdict::Drop,
                false => Verdict::Pass,
            }
        });
        rename(far, "out", ROOT).await;
        rename(ROOT, "in", far).await;
        rename(far, "moved", ROOT).await;
        mount.remove(far, &name("removed"), false).await.unwrap();
        mount.put(far, &name("young"), 0, "young".into()).await.unwrap();
        rename(far, "young", ROOT).await;
        cluster.world.sleep(SECOND).await;
        destroy(cluster, &lost);
        cluster.world.sleep(SECOND).await;
        cluster.world.clear_filter();

        recover(cluster, &lost).await;
        let rescued = format!("./lost+found.1/{}", before["./in"].2);
        let affected = cluster.repair().await.unwrap();
        let listed = BTreeSet::from_iter(
            affected.iter().map(|it| it.to_string().split(':').next().unwrap().to_owned()),
        );
        let halves =
            ["./far/moved", "./far/out", "./far/removed", &rescued, "./moved", "./out", "./young"];
        assert_eq!(Vec::from_iter(listed), halves);

        // One name of two can go, and no grace period ends what has a name again.
        mount.remove(far, &name("out"), false).await.unwrap();
        cluster.world.sleep(ORPHAN_GRACE + MINUTE).await;
        cluster.heal_and_check(MINUTE).await.unwrap();
        let after = walk(&mount).await;
        let kept = [
            "./far",
            "./far/removed",
            "./lost+found",
            "./lost+found.1",
            &rescued,
            "./lost+found.1/to-restore",
            "./lost+found.1/to-restore/1",
            "./lost+found.1/to-restore/1/young",
            "./moved",
            "./out",
        ];
        assert_eq!(Vec::from_iter(after.keys()), kept);
        for (path, text) in [("./out", "out"), ("./far/removed", "removed"), (&rescued, "in")] {
            assert_eq!(mount.get(after[path].2).await.unwrap(), text.as_bytes());
        }
    });
}

/// The survivors miss a file's move out of their shard, so that it has two names and one link.
#[test]
fn a_half_moved_file_outlives_the_removal_of_one_name_before_the_repair() {
    tell(0, 12, async |cluster| {
        let (map, mount) = (cluster.map().await, cluster.mount(cluster.add(None)));
        let nodes = nodes_of_a_shard(&map, 5);
        let far = loop {
            match mount.make(ROOT, &name("far"), Kind::Dir, 0).await.unwrap() {
                made if nodes_of(&map.shards[&made.shard()].seats) == nodes => break made,
                _ => mount.remove(ROOT, &name("far"), true).await.unwrap(),
            }
        };
        let frame = name("frame");
        let file = mount.put(far, &frame, 0, "pixels".into()).await.unwrap();
        cluster.world.sleep(SECOND).await;
        let behind = nodes[3..].to_vec();
        cluster.world.set_filter(move |it| {
            let is_missed = it.to.role == Role::Shard && behind.contains(&it.to.node);
            if is_missed { Verdict::Drop } else { Verdict::Pass }
        });
        mount.rename((far, &frame), (ROOT, &frame), RenameMode::NoReplace).await.unwrap();
        cluster.world.sleep(SECOND).await;
        destroy(cluster, &nodes[..3]);
        cluster.world.sleep(SECOND).await;
        cluster.world.clear_filter();
        recover(cluster, &nodes[..3]).await;

        let mount = cluster.mount(cluster.add(None));
        let junk = mount.put(ROOT, &name("junk"), 0, "junk".into()).await.unwrap();
        mount.remove(ROOT, &name("junk"), false).await.unwrap();
        mount.remove(far, &frame, false).await.unwrap();
        cluster.world.sleep(ORPHAN_GRACE + MINUTE).await;
        assert_eq!(mount.get(file).await.unwrap(), b"pixels");

        assert!(cluster.status().await.awaits_repair);
        let recounted = Problem::Recounted { path: "./frame".into(), ino: file };
        assert_eq!(cluster.repair().await.unwrap(), [recounted]);
        cluster.world.sleep(MINUTE).await;
        let fresh = cluster.mount(cluster.add(None));
        assert_eq!(fresh.get(file).await.unwrap(), b"pixels");
        assert!(fresh.get(junk).await.is_err());
    });
}

/// The nodes die in the instant after a `close`, which one survivor has synced and not yet applied. That
/// survivor is then cut off for minutes, just as the shard is refounded.
#[test]
fn recovery_keeps_a_write_that_only_one_survivor_has() {
    for behind in [3, 4] {
        tell(0, 12, async |cluster| {
            let (map, mount) = (cluster.map().await, cluster.mount(cluster.add(None)));
            let nodes = nodes_of(&map.shards[&ROOT.shard()].seats);
            [nodes[2], nodes[behind]].into_iter().for_each(|node| cluster.world.power_cut(node));
            let file = mount.put(ROOT, &name("last"), 0, "words".into()).await.unwrap();
            destroy(cluster, &nodes[..3]);
            cluster.start(nodes[behind]);
            let (best, is_cut_off) = (nodes[7 - behind], Cell::new(false));
            cluster.world.set_filter(move |it| {
                is_cut_off.update(|was| was || it.method() == REFOUND_SHARDS);
                if is_cut_off.get() && it.to.node == best { Verdict::Drop } else { Verdict::Pass }
            });
            let _cut_short = try_recover(cluster, &nodes[..3]).await;
            cluster.world.sleep(3 * MINUTE).await;
            cluster.world.clear_filter();
            recover(cluster, &nodes[..3]).await;
            assert_eq!(cluster.mount(cluster.add(None)).get(file).await.unwrap(), b"words");
            cluster.heal_and_check(3 * MINUTE).await.unwrap();
        });
    }
}

#[test]
fn recovery_is_refused_while_a_lost_node_answers_or_a_survivor_does_not() {
    for of_council in [false, true] {
        tell(0, 12, async |cluster| {
            let map = cluster.map().await;
            let group = if of_council { nodes_of(&map.council) } else { nodes_of_a_shard(&map, 5) };
            let (files, lost) = (fill(cluster, 5).await, &group[..3]);
            let stranger = NodeId(99);
            assert_eq!(try_recover(cluster, &[stranger]).await, Err(Refused::Unknown(stranger)));
            group[1..4].iter().for_each(|node| cluster.world.power_cut(*node));
            assert_eq!(try_recover(cluster, lost).await, Err(Refused::Answering(vec![group[0]])));
            cluster.world.power_cut(group[0]);
            assert_eq!(try_recover(cluster, lost).await, Err(Refused::Absent(vec![group[3]])));
            group[..4].iter().for_each(|node| cluster.start(*node));
            crate::disk_changes::expect_all_well(cluster, &files).await;
        });
    }
}

#[test]
fn council_seats_that_were_declared_lost_never_return_as_a_rival() {
    for were_running in [false, true] {
        tell(0, 12, async |cluster| {
            let (world, (lost, expected)) = (&cluster.world, prepare(cluster, three_seats).await);
            match were_running {
                true => world.isolate(&lost),
                false => destroy(cluster, &lost),
            }
            recover(cluster, &lost).await;
            world.heal();
            for &node in &lost {
                cluster.retire(node);
                if !were_running {
                    cluster.start(node);
                }
            }
            // Nodes that start have only their disks to tell them which council to believe.
            black_out(cluster);
            world.sleep(20 * SECOND).await;
            for &node in &lost {
                assert!(cluster.has_stopped(node), "node {node}");
                assert!(cluster.operator().call(node, &GetMap, SECOND).await.is_err());
                let (mount, frame) = (cluster.mount(node), name("frame"));
                let saved = world.timeout(MINUTE, mount.put(ROOT, &frame, 0, big(0))).await;
                assert!(saved.is_none_or(|it| it.is_err()));
            }
            assert_eq!(expect_only(cluster, &expected).await, []);
        });
    }
}

/// The surviving seats are off while nodes are added and drained, and then every map in memory is lost.
#[test]
fn recovery_on_an_old_council_log_finds_replicas_and_chunks_that_have_moved() {
    tell(0, 12, async |cluster| {
        let seats = nodes_of(&cluster.map().await.council);
        let (lost, behind) = (&seats[..3], &seats[3..]);
        behind.iter().for_each(|node| cluster.world.power_cut(*node));
        for node in [9, 10].map(NodeId) {
            cluster.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        }
        (12..17).for_each(|rack| _ = cluster.add(Some(format!("rack-{rack}"))));
        cluster.world.sleep(35 * SECOND).await;
        let expected = survivors(cluster, &fill(cluster, FILES).await, lost).await;
        destroy(cluster, lost);
        black_out(cluster);
        let damage = recover(cluster, lost).await;
        assert!(matches!(damage.council, CouncilDamage::Lost { behind: 1.. }), "{damage:?}");
        cluster.world.sleep(MINUTE).await;
        assert_eq!(expect_only(cluster, &expected).await, []);
    });
}

/// The surviving seats miss only the last seconds, so no disk's record shows that their map is old.
#[test]
fn recovery_keeps_a_write_that_only_a_replica_added_just_before_the_loss_has() {
    // Disks write that record every two seconds.
    for phase in 0..4 {
        tell(0, 12, async |cluster| {
            let (map, mount) = (cluster.map().await, cluster.mount(cluster.add(None)));
            let holders = async || nodes_of(&cluster.map().await.shards[&ROOT.shard()].seats);
            let (lost, old) = (three_seats_with_the_root(&map), holders().await);
            let switch_off_the_rest = |mut nodes: Vec<NodeId>| {
                nodes.retain(|node| !lost.contains(node));
                nodes.iter().for_each(|node| cluster.world.power_cut(*node));
                nodes
            };
            let node = switch_off_the_rest(old.clone())[0];
            let file = mount.put(ROOT, &name("last"), 0, "words".into()).await.unwrap();
            cluster.world.sleep(30 * SECOND + phase * 500 * MILLI).await;
            switch_off_the_rest(nodes_of(&map.council));
            cluster.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
            while holders().await.contains(&node) {
                cluster.world.sleep(10 * MILLI).await;
            }
            destroy(cluster, &lost);
            black_out(cluster);
            recover(cluster, &lost).await;
            assert_eq!(cluster.mount(cluster.add(None)).get(file).await.unwrap(), b"words");
            cluster.heal_and_check(3 * MINUTE).await.unwrap();
        });
    }
}

async fn join(cluster: &Cluster) -> NodeId {
    let node = cluster.add(Some(format!("rack-{}", cluster.nodes().len())));
    while !cluster.map().await.nodes.get(&node).is_some_and(|info| info.stores) {
        cluster.world.sleep(MILLI).await;
    }
    node
}

/// Saves a file while two of the five founders are off. The other three are destroyed as soon as a new node
/// has a replica of it, and all but that node restart. Gives those three, the new node and the file.
async fn leave_a_file_to_a_newcomer(cluster: &Cluster) -> ([NodeId; 3], NodeId, Ino) {
    let (world, lost) = (&cluster.world, [0, 1, 2].map(NodeId));
    [3, 4].into_iter().for_each(|node| world.power_cut(NodeId(node)));
    let file = cluster.mount(lost[0]).put(ROOT, &name("last"), 0, "words".into()).await.unwrap();
    world.sleep(70 * SECOND).await;
    let newcomer = join(cluster).await;
    loop {
        let holders = nodes_of(&cluster.map().await.shards[&ROOT.shard()].seats);
        if holders.contains(&newcomer) && holders.len() == VOTERS {
            break;
        }
        world.sleep(10 * MILLI).await;
    }
    destroy(cluster, &lost);
    for node in cluster.nodes().into_iter().filter(|node| *node != newcomer) {
        world.power_cut(node);
        cluster.start(node);
    }
    (lost, newcomer, file)
}

/// Drops these packets for ten seconds, from when the node next asks to register.
fn drop_as_it_registers(
    cluster: &Cluster,
    node: NodeId,
    these: impl Fn(&Envelope) -> bool + 'static,
) {
    let (host, until) = (cluster.operator().host().clone(), Cell::new(None));
    cluster.world.set_filter(move |it| {
        if it.method() == REGISTER && it.from.node == node {
            until.update(|it| it.or(Some(host.now() + 10 * SECOND)));
        }
        if these(it) && Some(host.now()) < until.get() { Verdict::Drop } else { Verdict::Pass }
    });
}

fn slow_down_disk(cluster: &Cluster, node: NodeId) {
    let latency = 3 * SECOND..3 * SECOND;
    cluster.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
}

#[test]
fn recovery_waits_for_a_node_that_joined_just_before_the_loss_and_is_off() {
    for mistyped in [&[][..], &[NodeId(99)]] {
        tell(0, 5, async |cluster| {
            // This one is given no replica. It only sees the other join, and is slow to record that.
            let node = join(cluster).await;
            cluster.ask(SetStanding { node, standing: Standing::Maintenance }).await.unwrap();
            slow_down_disk(cluster, node);
            let (lost, newcomer, file) = leave_a_file_to_a_newcomer(cluster).await;
            cluster.world.power_cut(newcomer);
            cluster.world.set_disk_faults(node, DiskFaults::default());
            assert_eq!(try_recover(cluster, &lost).await, Err(Refused::Absent(vec![newcomer])));
            // A full disk has no map, but only its count of the nodes.
            cluster.world.disk(node).remove("council/map").unwrap();
            let named = [&lost, mistyped].concat();
            assert_eq!(try_recover(cluster, &named).await, Err(Refused::Unlisted(1)));
            cluster.start(newcomer);
            recover(cluster, &lost).await;
            assert_eq!(cluster.mount(cluster.add(None)).get(file).await.unwrap(), b"words");
        });
    }
}

#[test]
fn recovery_finds_a_running_node_that_no_other_survivor_has_heard_of() {
    for has_restarted in [true, false] {
        tell(0, 5, async |cluster| {
            let node = join(cluster).await;
            cluster.world.sleep(5 * SECOND).await;
            cluster.world.power_cut(node);
            cluster.world.sleep(2 * MINUTE).await;
            let (lost, newcomer, file) = leave_a_file_to_a_newcomer(cluster).await;
            drop_as_it_registers(cluster, newcomer, move |it| {
                it.method() == REGISTER && it.from.node == newcomer
            });
            if has_restarted {
                cluster.world.power_cut(newcomer);
                cluster.start(newcomer);
            }
            let damage = recover(cluster, &lost).await;
            assert_eq!(
                cluster.mount(cluster.add(None)).get(file).await.unwrap(),
                b"words",
                "{damage:?}"
            );
        });
    }
}

#[test]
fn a_new_node_is_given_nothing_while_a_node_in_touch_has_not_recorded_it() {
    tell(0, 8, async |cluster| {
        let seats = nodes_of(&cluster.map().await.council);
        let slow = cluster.nodes().into_iter().find(|node| !seats.contains(node)).unwrap();
        slow_down_disk(cluster, slow);
        let newcomer = join(cluster).await;
        let has_a_seat = |map: &ClusterMap| {
            map.shards.values().flat_map(|info| &info.seats.wanted).any(|it| it.node == newcomer)
        };
        for _ in 0..29 {
            let map = cluster.map().await;
            assert!(!map.nodes[&slow].silent);
            assert!(!has_a_seat(&map));
            cluster.world.sleep(100 * MILLI).await;
        }
        // A dead node must not keep its own replacement out.
        cluster.world.power_cut(slow);
        cluster.world.sleep(30 * SECOND).await;
        assert!(has_a_seat(&cluster.map().await));
    });
}

#[test]
fn what_cut_off_nodes_save_after_being_declared_lost_stays_on_their_disks() {
    tell(0, 12, async |cluster| {
        let (world, lost) = (&cluster.world, three_seats_with_the_root(&cluster.map().await));
        let others = Vec::from_iter(cluster.nodes().into_iter().filter(|it| !lost.contains(it)));
        world.isolate(&lost);
        recover(cluster, &lost).await;
        let file = cluster.mount(lost[0]).put(ROOT, &name("theirs"), 0, big(1)).await.unwrap();
        world.heal();
        world.sleep(2 * MINUTE).await;
        assert!(lost.iter().any(|node| cluster.has_stopped(*node)));

        cluster.nodes().into_iter().for_each(|node| world.power_cut(node));
        lost.iter().for_each(|node| cluster.start(*node));
        while cluster.try_carry_on(&others).await.is_err() {
            world.sleep(SECOND).await;
        }
        world.sleep(30 * SECOND).await;
        assert!(cluster.mount(lost[0]).get(file).await.unwrap() == big(1));
    });
}

/// To the nodes that were named as lost, this is a partition in which they are the majority.
#[test]
fn nodes_that_were_declared_lost_but_are_only_cut_off_serve_no_old_data() {
    tell(0, 12, async |cluster| {
        let lost = three_seats_with_the_root(&cluster.map().await);
        let (theirs, late) = (cluster.mount(lost[0]), name("late"));
        cluster.world.isolate(&lost);
        recover(cluster, &lost).await;
        cluster.mount(NodeId(11)).put(ROOT, &late, 0, "words".into()).await.unwrap();
        assert_ne!(theirs.lookup(ROOT, &late).await, Ok(None));
    });
}

#[test]
fn recovery_of_five_nodes_from_two_goes_on_once_machines_are_added() {
    tell(0, 5, async |cluster| {
        let (lost, expected) = prepare(cluster, three_seats).await;
        destroy(cluster, &lost);
        assert_eq!(try_recover(cluster, &lost).await, Err(Refused::TooFewNodes));
        cluster.add(Some("rack-5".into()));
        cluster.world.sleep(5 * SECOND).await;
        recover(cluster, &lost).await;
        (6..8).for_each(|rack| _ = cluster.add(Some(format!("rack-{rack}"))));
        assert_eq!(expect_only(cluster, &expected).await, []);
    });
}

/// Two operators at once, on a network that loses packets, are stopped at some moment by a power cut.
#[test]
fn recovery_that_is_cut_short_by_crashes_is_finished_by_the_next_run() {
    for seed in 0..6 {
        tell(seed, 9, async |cluster| {
            let (world, host) = (&cluster.world, cluster.operator().host());
            let mut nodes = cluster.nodes();
            nodes.truncate(if seed % 2 == 0 { 5 } else { 9 });
            nodes.sort_by_cached_key(|_| host.random());
            let (lost, expected) =
                prepare(cluster, |_| nodes[..3 + host.random_below(2) as usize].into()).await;
            destroy(cluster, &lost);
            for _ in 0..3 {
                let (recovery, dice) = (cluster.recovery(&lost), host.clone());
                let damage = recovery.assess().await.unwrap();
                let loss = host.random_below(3) * 2;
                world.set_filter(move |_| {
                    if dice.random_below(100) < loss { Verdict::Drop } else { Verdict::Pass }
                });
                let (mut victims, share) = (cluster.nodes(), 1 + host.random_below(3));
                victims.retain(|_| host.random_below(share) == 0);
                for &node in victims.iter().filter(|_| host.random_below(4) == 0) {
                    world.power_cut_after(node, host.random_below(40));
                }
                let both =
                    futures::future::join(recovery.carry_out(&damage), recovery.carry_out(&damage));
                race(both, world.sleep(MILLI * (1 << host.random_below(14)))).await;
                world.clear_filter();
                victims.iter().for_each(|node| world.power_cut(*node));
                victims.iter().for_each(|node| cluster.start(*node));
            }
            recover(cluster, &lost).await;
            world.sleep(MINUTE).await;
            assert_eq!(expect_only(cluster, &expected).await, []);
        });
    }
}

/// Mounts make, link, move and remove at random, while two replicas of a shard fall ever further behind.
#[test]
fn repair_leaves_a_sound_tree_whatever_a_shard_under_load_has_forgotten() {
    for seed in 0..6 {
        tell(seed, 8, async |cluster| {
            let (world, host) = (&cluster.world, cluster.operator().host());
            let mounts = [(); 3].map(|()| cluster.mount(cluster.add(None)));
            let dirs = RefCell::new(vec![ROOT]);
            let place = || {
                let dirs = dirs.borrow();
                (
                    dirs[host.random_below(dirs.len() as u64) as usize],
                    name(&host.random_below(3).to_string()),
                )
            };
            let work = async |mount: &Mount| loop {
                let ((dir, name), (to_dir, to_name)) = (place(), place());
                match (host.random_below(8), mount.lookup(dir, &name).await) {
                    (0..4, Ok(None)) if dirs.borrow().len() < 16 => {
                        let made = mount.make(dir, &name, Kind::Dir, 0).await;
                        dirs.borrow_mut().extend(made);
                    }
                    (0..2, Ok(None)) => drop(mount.put(dir, &name, 0, "text".into()).await),
                    (0, Ok(Some(ino))) => drop(mount.link(ino, to_dir, &to_name).await),
                    (1 | 2, _) => drop(mount.remove(dir, &name, false).await),
                    _ => drop(
                        mount.rename((dir, &name), (to_dir, &to_name), RenameMode::Replace).await,
                    ),
                }
                world.sleep(2 * MILLI).await;
            };
            let nodes =
                nodes_of(&cluster.map().await.shards[&ShardId(host.random_below(8) as u32)].seats);
            let disaster = async {
                world.sleep(3 * SECOND).await;
                nodes[3..].iter().for_each(|node| world.kill(*node));
                world.sleep(MILLI * host.random_below(6000) as u32).await;
                destroy(cluster, &nodes[..3]);
                nodes[3..].iter().for_each(|node| cluster.start(*node));
                recover(cluster, &nodes[..3]).await;
                // Nobody has stopped the jobs.
                world.sleep(SECOND).await;
                cluster.repair().await.unwrap();
            };
            race(futures::future::join_all(mounts.iter().map(work)), disaster).await;
            world.sleep(5 * SECOND).await;
            cluster.repair().await.unwrap();
            let report = cluster.heal_and_check(3 * MINUTE).await.unwrap();
            let tree = walk(&cluster.mount(cluster.add(None))).await;
            let reached = BTreeSet::from_iter(tree.values().map(|it| it.2));
            assert_eq!(reached.len() as u64 + 1, report.files + report.directories);
        });
    }
}
