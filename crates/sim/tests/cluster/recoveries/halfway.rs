//! Recoveries that stop part of the way: each says why, and can be finished.

use super::*;

#[test]
fn recovery_on_two_survivors_is_finished_though_they_restart_before_a_machine_is_added() {
    for (has_blackout, restarts) in [(false, 0), (false, 1), (false, 2), (true, 2)] {
        tell(restarts as u64, 5, async |cluster| {
            let (lost, expected) = prepare(cluster, three_seats).await;
            destroy(cluster, &lost);
            if has_blackout {
                black_out(cluster);
            }
            assert_eq!(try_recover(cluster, &lost).await, Err(Refused::TooFewNodes));
            cluster.world.sleep(3 * SECOND).await;
            match restarts {
                0 => cluster.reload(cluster.nodes()[0], 100 * MILLI).await,
                _ => cluster.nodes()[..restarts].iter().for_each(|node| cluster.restart(*node)),
            }
            cluster.world.sleep(5 * SECOND).await;
            cluster.add(Some("rack-5".into()));
            cluster.world.sleep(5 * SECOND).await;
            let damage = recover(cluster, &lost).await;
            assert!(damage.shards.values().all(|left| *left == 2), "{damage:?}");
            (6..8).for_each(|rack| _ = cluster.add(Some(format!("rack-{rack}"))));
            cluster.world.sleep(MINUTE).await;
            assert_eq!(expect_only(cluster, &expected).await, []);
        });
    }
}

#[test]
fn recovery_names_a_survivor_that_it_needs_and_that_is_set_aside() {
    tell(0, 6, async |cluster| {
        let ((lost, expected), node) = (prepare(cluster, three_seats).await, NodeId(5));
        cluster.ask(SetStanding { node, standing: Standing::Maintenance }).await.unwrap();
        cluster.world.sleep(3 * SECOND).await;
        destroy(cluster, &lost);
        let reason = try_recover(cluster, &lost).await.unwrap_err().to_string();
        assert!(reason.contains("`baton maintenance 5 --end`"), "{reason}");
        cluster.ask(SetStanding { node, standing: Standing::Active }).await.unwrap();
        recover(cluster, &lost).await;
        (6..8).for_each(|rack| _ = cluster.add(Some(format!("rack-{rack}"))));
        assert_eq!(expect_only(cluster, &expected).await, []);
    });
}

#[test]
fn recovery_on_two_survivors_names_the_one_that_has_started_without_its_disk() {
    tell(0, 5, async |cluster| {
        let ((lost, _), node) = (prepare(cluster, three_seats).await, NodeId(4));
        destroy(cluster, &lost);
        cluster.world.kill(node);
        let disk = cluster.world.snapshot(node);
        cluster.world.wipe(node);
        cluster.start(node);
        assert_eq!(try_recover(cluster, &lost).await, Err(Refused::Absent(vec![node])));
        cluster.world.roll_back(node, &disk);
        cluster.start(node);
        assert_eq!(try_recover(cluster, &lost).await, Err(Refused::TooFewNodes));
    });
}

#[test]
fn recovery_names_the_silent_nodes_that_it_would_go_on_without() {
    tell(0, 12, async |cluster| {
        let map = cluster.map().await;
        let lost = nodes_of_a_shard(&map, 3);
        let is_spare = |node: &NodeId| {
            let (mut groups, more) = (
                map.shards.values().map(|it| &it.seats).chain([&map.council]),
                [&lost[..], &[*node]].concat(),
            );
            groups.all(|it| keeps_majority(it, &more) || !nodes_of(it).contains(node))
        };
        let away = cluster.nodes().into_iter().find(is_spare).unwrap();
        cluster.world.power_cut(away);
        destroy(cluster, &lost);
        assert_eq!(cluster.recovery(&lost).assess().await.unwrap().silent, [away]);
    });
}
