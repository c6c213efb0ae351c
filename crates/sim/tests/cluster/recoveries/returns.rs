//! Nodes that were declared lost, and come back with their disks.

use baton_council::recover::Recovery;

use super::*;

/// Grows five founders to nine, and recovers without the five, once they have marked the rest silent.
async fn outlive_the_founders(cluster: &Cluster) -> (Vec<NodeId>, NodeId) {
    let lost = cluster.nodes();
    for _ in 0..4 {
        join(cluster).await;
    }
    let workstation = cluster.add(None);
    cluster.heal_and_check(3 * MINUTE).await.unwrap();
    cluster.world.isolate(&lost);
    cluster.world.sleep(15 * SECOND).await;
    let seeds = [(NodeId(8), String::new())];
    let recovery = Recovery { seeds: &seeds, ..cluster.recovery(&lost) };
    recovery.carry_out(&recovery.assess().await.unwrap()).await.unwrap();
    recovery.readmit(&[]).await.unwrap();
    cluster.world.sleep(10 * SECOND).await;
    // It has stayed up, and all the seats and seeds that it knows are lost.
    cluster.mount(workstation).put(ROOT, &name("late"), 0, "words".into()).await.unwrap();
    cluster.world.power_cut(workstation);
    (lost, workstation)
}

#[test]
fn a_whole_council_that_was_declared_lost_serves_nobody_when_it_boots() {
    for seed in 0..3 {
        tell(seed, 5, async |cluster| {
            let (lost, workstation) = outlive_the_founders(cluster).await;
            destroy(cluster, &lost);
            cluster.world.heal();
            lost.iter().chain([&workstation]).for_each(|node| cluster.start(*node));
            let look = async |node| {
                let (mount, late) = (cluster.mount(node), name("late"));
                cluster.world.timeout(20 * SECOND, mount.lookup(ROOT, &late)).await
            };
            let (ours, theirs) = futures::future::join(look(workstation), look(lost[0])).await;
            assert!(matches!(ours, Some(Ok(Some(_)))), "{ours:?}");
            assert!(theirs.is_none_or(|it| it.is_err()), "{theirs:?}");
            assert!(lost.iter().all(|node| cluster.has_stopped(*node)));
        });
    }
}

#[test]
fn a_whole_council_that_was_only_cut_off_stops_as_soon_as_the_link_is_back() {
    tell(0, 5, async |cluster| {
        let (lost, _) = outlive_the_founders(cluster).await;
        cluster.world.heal();
        cluster.world.sleep(2 * SECOND).await;
        assert!(lost.iter().all(|node| cluster.has_stopped(*node)), "{:?}", cluster.stops());
    });
}
