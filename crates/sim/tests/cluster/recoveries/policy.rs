//! What operators had decided while the council's surviving seats were away.

use std::rc::Rc;

use baton_snapshot::Frozen;
use baton_wire::{
    Errno, Level,
    admin::{FinishUpgrade, Invite, InviteLimited},
    limits::Limits,
    map::Quota,
    quota::{SetQuota, WantAccounts},
    store::Ping,
    transient::FORGET_AFTER,
};

use super::*;
use crate::trust::steal;

/// The last two seats miss these decisions. A blackout then destroys the other three.
async fn decide_and_lose<T>(cluster: &Cluster, decisions: impl Future<Output = T>) -> T {
    let seats = nodes_of(&cluster.map().await.council);
    seats[3..].iter().for_each(|node| cluster.world.power_cut(*node));
    let (outcome, lost) = (decisions.await, &seats[..3]);
    destroy(cluster, lost);
    for node in cluster.nodes().into_iter().filter(|node| cluster.stores(*node)) {
        cluster.world.power_cut(node);
        cluster.start(node);
    }
    if try_recover(cluster, lost).await == Err(Refused::TooFewNodes) {
        join(cluster).await;
    }
    recover_and_admit_nobody(cluster, lost).await;
    cluster.world.sleep(3 * SECOND).await;
    outcome
}

async fn add_workstation(cluster: &Cluster, is_read_only: bool) -> NodeId {
    let invite = Invite { node: NodeId(cluster.nodes().len() as u32), endpoint: String::new() };
    assert!(cluster.ask(InviteLimited(Limits { is_read_only }, invite)).await);
    let node = cluster.add(None);
    cluster.mount(node).stat(ROOT).await.unwrap();
    node
}

async fn drain(cluster: &Cluster, node: NodeId) {
    cluster.ask(SetStanding { node, standing: Standing::Removed }).await.unwrap();
}

/// `None` if the node does not even mount.
async fn write_on(cluster: &Cluster, node: NodeId) -> Option<Result<(), Errno>> {
    let (mount, own) = (cluster.mount(node), name(&node.to_string()));
    let made = cluster.world.timeout(30 * SECOND, mount.make(ROOT, &own, Kind::File, 0)).await;
    made.map(|made| made.map(drop))
}

#[test]
fn recovery_keeps_the_decisions_that_any_survivor_had_heard_of() {
    tell(0, 12, async |cluster| {
        let (stolen, away) =
            (add_workstation(cluster, false).await, add_workstation(cluster, false).await);
        [stolen, away].into_iter().for_each(|node| cluster.world.power_cut(node));
        let (map, mount) = (cluster.map().await, cluster.mount(NodeId(11)));
        let shot = loop {
            let made = mount.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
            if keeps_majority(&map.shards[&made.shard()].seats, &nodes_of(&map.council)) {
                break made;
            }
            mount.remove(ROOT, &name("shot"), true).await.unwrap();
        };
        mount.put(shot, &name("scene"), 0, "delivered".into()).await.unwrap();
        let decisions = async {
            let snapshot = cluster.snapshots().await.take("delivery").await.unwrap();
            mount.remove(shot, &name("scene"), false).await.unwrap();
            let quota = Quota { bytes: Some(1 << 30), files: None, is_exceeded: false, top: shot };
            cluster.ask(SetQuota { was: None, quota }).await.unwrap();
            let reader = add_workstation(cluster, true).await;
            drain(cluster, stolen).await;
            (snapshot, reader)
        };
        let (snapshot, reader) = decide_and_lose(cluster, decisions).await;

        let map = cluster.map().await;
        assert_eq!(map.snapshot_named("delivery"), Some(snapshot));
        let listed = cluster.snapshots().await.children(Frozen { snapshot, ino: shot }).await;
        assert_eq!(listed.map(|children| children.len()), Ok(1));
        assert!(map.quota_on(shot).is_some());
        readmit(cluster, &[]).await;
        [stolen, away].into_iter().for_each(|node| cluster.start(node));
        assert_eq!(write_on(cluster, reader).await, Some(Err(Errno::ROFS)));
        assert_eq!(write_on(cluster, stolen).await, None);
        assert_eq!(write_on(cluster, away).await, Some(Ok(())));
    });
}

#[test]
fn recovery_gives_no_workstation_rights_that_only_the_lost_nodes_knew_it_to_lack() {
    tell(0, 5, async |cluster| {
        let add = async || add_workstation(cluster, false).await;
        let (stolen, dismissed, away, working) =
            (add().await, add().await, add().await, add().await);
        [stolen, away].into_iter().for_each(|node| cluster.world.power_cut(node));
        let decisions = async {
            drain(cluster, stolen).await;
            drain(cluster, dismissed).await;
            let reader = add_workstation(cluster, true).await;
            cluster.world.sleep(3 * SECOND).await;
            reader
        };
        let reader = decide_and_lose(cluster, decisions).await;

        assert_eq!(write_on(cluster, working).await, Some(Err(Errno::IO)));
        readmit(cluster, &[stolen, dismissed, away]).await;
        assert_eq!(write_on(cluster, working).await, Some(Ok(())));
        for node in [stolen, dismissed, reader, away] {
            cluster.restart(node);
            assert_eq!(write_on(cluster, node).await, None, "node {node}");
        }
        assert!(steal(cluster, stolen, Role::Mount).call(NodeId(4), &Ping, SECOND).await.is_err());
        cluster.ask(SetStanding { node: away, standing: Standing::Active }).await.unwrap();
        cluster.restart(away);
        assert_eq!(write_on(cluster, away).await, Some(Ok(())));
    });
}

#[test]
fn recovery_needs_neither_a_council_disk_nor_a_node_that_has_kept_running() {
    tell(0, 12, async |cluster| {
        let (lost, expected) = prepare(cluster, |map| nodes_of(&map.council)).await;
        destroy(cluster, &lost);
        black_out(cluster);
        recover(cluster, &lost).await;
        cluster.world.sleep(MINUTE).await;
        expect_only(cluster, &expected).await;
    });
}

#[test]
fn recovery_does_not_undo_the_end_of_an_upgrade() {
    tell(0, 8, async |cluster| {
        let next = Level(Level::NEWEST.0 + 1);
        cluster.world.install(cluster.operator().host().node(), next);
        for node in cluster.nodes() {
            cluster.world.install(node, next);
            cluster.reload(node, MILLI).await;
            cluster.world.sleep(SECOND).await;
        }
        decide_and_lose(cluster, cluster.ask(FinishUpgrade(next))).await.unwrap();
        assert_eq!(cluster.map().await.level, next);
    });
}

/// A shard's leader may outlive the council, and takes a poll below the last one for answered.
#[test]
fn a_refounded_councils_polls_for_quota_counts_come_after_the_old_ones() {
    tell(0, 12, async |cluster| {
        for _ in 0..3 {
            cluster.resign(cluster.status().await.council_leader).await;
        }
        let mount = cluster.mount(cluster.add(None));
        let top = mount.make(ROOT, &name("top"), Kind::Dir, 0).await.unwrap();
        cluster.accountant().set(top, |it| it.files = Some(4)).await.unwrap();
        cluster.accountant().settle(|_| ()).await.unwrap();
        let overfill = async |label: &str| {
            let polls = Rc::new(RefCell::new(BTreeSet::new()));
            let seen = polls.clone();
            cluster.world.set_filter(move |it| {
                seen.borrow_mut().extend(it.cast::<WantAccounts>().map(|it| it.poll));
                Verdict::Pass
            });
            for number in 0..8 {
                let _may_be_refused =
                    mount.make(top, &name(&format!("{label}{number}")), Kind::Dir, 0).await;
            }
            cluster.world.sleep(3 * SECOND).await;
            assert_eq!(mount.make(top, &name(label), Kind::Dir, 0).await, Err(Errno::DQUOT));
            polls.take()
        };
        let before = overfill("old").await;
        let lost = three_seats(&cluster.map().await);
        destroy(cluster, &lost);
        recover(cluster, &lost).await;
        cluster.world.sleep(3 * SECOND).await;
        let after = overfill("new").await;
        assert!(after.first().unwrap() > before.last().unwrap(), "{before:?} and then {after:?}");
    });
}

#[test]
fn a_transient_mount_that_has_stayed_up_goes_on_after_a_recovery_from_a_stored_map() {
    tell(0, 8, async |cluster| {
        cluster.world.sleep(5 * SECOND).await;
        let arrival = async {
            let node = cluster.admit().await;
            cluster.world.sleep(8 * SECOND).await;
            node
        };
        let node = decide_and_lose(cluster, arrival).await;
        cluster.world.sleep(FORGET_AFTER + MINUTE).await;
        readmit(cluster, &[]).await;
        assert_eq!(write_on(cluster, node).await, Some(Ok(())));
    });
}

/// Drains a workstation that has stayed mounted while it is cut off, and expects a recovery to keep it out. Gives
/// it, and those that the operator is told had been drained.
async fn drain_one_that_is_cut_off(cluster: &Cluster) -> (NodeId, Vec<NodeId>) {
    let stolen = add_workstation(cluster, false).await;
    let seats = nodes_of(&cluster.map().await.council);
    cluster.world.isolate(&[stolen, seats[3], seats[4]]);
    cluster.world.sleep(20 * SECOND).await;
    drain(cluster, stolen).await;
    cluster.world.sleep(2 * SECOND).await;
    destroy(cluster, &seats[..3]);
    cluster.world.heal();
    let drained = cluster.recovery(&seats[..3]).assess().await.unwrap().drained;
    if try_recover(cluster, &seats[..3]).await == Err(Refused::TooFewNodes) {
        join(cluster).await;
    }
    recover_and_admit_nobody(cluster, &seats[..3]).await;
    cluster.world.sleep(3 * SECOND).await;
    assert_ne!(write_on(cluster, stolen).await, Some(Ok(())));
    (stolen, drained)
}

#[test]
fn recovery_keeps_a_drain_that_only_another_workstation_had_heard_of() {
    tell(0, 5, async |cluster| {
        let witness = add_workstation(cluster, false).await;
        let (stolen, drained) = drain_one_that_is_cut_off(cluster).await;
        assert_eq!(drained, [stolen]);
        readmit(cluster, &drained).await;
        assert_eq!(write_on(cluster, witness).await, Some(Ok(())));
        assert_ne!(write_on(cluster, stolen).await, Some(Ok(())));
    });
}

#[test]
fn recovery_keeps_a_drain_that_no_survivor_had_heard_of() {
    tell(0, 5, async |cluster| drop(drain_one_that_is_cut_off(cluster).await));
}

#[test]
fn recovery_keeps_a_drain_that_most_storage_nodes_were_away_for() {
    tell(0, 8, async |cluster| {
        let stolen = add_workstation(cluster, false).await;
        let lost = three_seats(&cluster.map().await);
        let away = Vec::from_iter(cluster.nodes().into_iter().filter(|it| !lost.contains(it)));
        away.iter().for_each(|node| cluster.world.power_cut(*node));
        cluster.world.sleep(20 * SECOND).await;
        drain(cluster, stolen).await;
        destroy(cluster, &lost);
        away.iter().for_each(|node| cluster.start(*node));
        recover_and_admit_nobody(cluster, &lost).await;
        assert_eq!(write_on(cluster, stolen).await, None);
    });
}

#[test]
fn one_step_lets_400_workstations_in_after_a_recovery() {
    tell(0, 8, async |cluster| {
        let nodes = Vec::from_iter((100..500).map(NodeId));
        for &node in &nodes {
            cluster.ask(Invite { node, endpoint: String::new() }).await;
        }
        let lost = three_seats(&cluster.map().await);
        destroy(cluster, &lost);
        assert_eq!(recover_and_admit_nobody(cluster, &lost).await.held, nodes);
        let (recovery, mistyped) = (cluster.recovery(&[]), NodeId(1000));
        assert_eq!(recovery.readmit(&[mistyped]).await, Err(Refused::NoWorkstation(mistyped)));
        assert_eq!(recovery.readmit(&nodes[..1]).await.unwrap(), nodes[1..]);
        let map = cluster.map().await;
        assert!(nodes.iter().all(|node| map.lets_mount(*node) == (*node != nodes[0])));
    });
}

#[test]
fn after_a_recovery_a_list_outwaits_each_workstation_that_may_have_cached_that_there_is_none() {
    use baton_wire::acl::{DeclareAcls, Stage};

    use crate::acls::{give_list, stage_of};

    for is_declared in [false, true] {
        tell(0, 12, async |cluster| {
            let frozen = add_workstation(cluster, false).await;
            assert!(!is_declared || cluster.ask(DeclareAcls::default()).await);
            decide_and_lose(cluster, async { cluster.world.pause(frozen) }).await;
            let store = cluster.nodes().into_iter().find(|node| cluster.stores(*node)).unwrap();
            assert_eq!(cluster.map().await.is_marked(frozen), !is_declared);
            assert_eq!(give_list(&cluster.mount(store), ROOT).await, Ok(()));
            let map = cluster.map().await;
            assert!(is_declared || !map.is_mounted(frozen) && !map.has_marks());
            assert_eq!(stage_of(cluster).await == Stage::Declared, is_declared);
        });
    }
}
