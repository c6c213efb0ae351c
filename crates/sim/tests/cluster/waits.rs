//! How long a change waits for names and attributes that a troubled mount has cached.

use std::{cell::Cell, time::Duration};

use baton_sim::name;
use baton_wire::{
    NodeId,
    fs::{Kind, RenameMode},
};
use futures::future::join;

use crate::script::*;

/// What a call on files that no failed node was writing may take.
const TARGET: Duration = Duration::from_secs(4);

/// The longest that an exchange of two directories takes, when a node that has them cached is struck
/// as it begins, and the council's leader at any moment while it waits.
fn longest_wait(first: impl Fn(&Stage, NodeId), second: impl AsyncFn(&Stage, NodeId)) -> Duration {
    let longest = Cell::new(Duration::ZERO);
    for (seed, delay) in (0..2400).step_by(100).enumerate() {
        play_once(seed as u64, async |s| {
            let names = ["latest", "next"].map(name);
            for name in &names {
                s.c.make(ROOT, name, Kind::Dir, 0).await.unwrap();
            }
            s.world.sleep(8 * SECOND).await;
            let leaders = [s.status().await.council_leader, s.leader_of(ROOT).await];
            let victim = (0..5).map(NodeId).find(|node| !leaders.contains(node)).unwrap();
            for name in &names {
                let dir = s.mount(victim).lookup(ROOT, name).await.unwrap().unwrap();
                s.mount(victim).stat(dir).await.unwrap();
            }
            first(s, victim);
            let exchange = async {
                let began = s.world.now();
                let places = names.each_ref().map(|name| (ROOT, name));
                s.a.rename(places[0], places[1], RenameMode::Exchange).await.unwrap();
                longest.update(|it| it.max(s.world.now() - began));
            };
            let strike = async {
                s.world.sleep(delay * MILLI).await;
                second(s, leaders[0]).await;
            };
            join(exchange, strike).await;
        });
    }
    longest.get()
}

fn kill(s: &Stage, node: NodeId) {
    s.world.kill(node);
}

fn isolate(s: &Stage, node: NodeId) {
    s.world.isolate(&[node]);
}

fn restart(s: &Stage, node: NodeId) {
    s.restart(node);
}

#[test]
fn a_reload_of_the_councils_leader_does_not_start_the_wait_for_a_window_again() {
    let waits = [kill, isolate, restart]
        .map(|fault| longest_wait(fault, async |s, node| s.reload(node, 300 * MILLI).await));
    assert!(waits.iter().all(|wait| *wait < TARGET), "{waits:?}");
}

#[test]
fn the_death_of_the_councils_leader_does_not_start_the_wait_for_a_window_again() {
    let wait = longest_wait(isolate, async |s, node| kill(s, node));
    assert!(wait < TARGET, "{wait:?}");
}

#[test]
fn a_mount_that_cannot_finish_a_recall_holds_a_change_up_no_longer_than_the_target() {
    let wait = longest_wait(|s, node| s.mount(node).stall_recalls(), async |_, _| {});
    assert!(wait < TARGET, "{wait:?}");
}

/// The council's leader has nothing of this shard cached, and does not lead it.
#[test]
fn a_new_leader_of_the_council_goes_on_with_the_wait_for_a_revoked_mount() {
    let waits = std::cell::RefCell::new(Vec::new());
    for (seed, delay) in (1000..2400).step_by(100).enumerate() {
        play_once(seed as u64, async |s| {
            let dirs = [ROOT, s.far_directory().await];
            for dir in dirs {
                s.c.make(dir, &name("latest"), Kind::File, 0).await.unwrap();
            }
            s.world.sleep(8 * SECOND).await;
            let council = s.status().await.council_leader;
            let dir = dirs[usize::from(s.leader_of(ROOT).await == council)];
            s.a.lookup(dir, &name("latest")).await.unwrap().unwrap();
            isolate(s, A);
            let removal = async {
                let began = s.world.now();
                s.b.remove(dir, &name("latest"), false).await.unwrap();
                waits.borrow_mut().push(s.world.now() - began);
                let cached = s.world.timeout(MILLI, s.a.lookup(dir, &name("latest"))).await;
                assert_eq!(cached, None);
            };
            let strike = async {
                s.world.sleep(delay * MILLI).await;
                kill(s, council);
            };
            join(removal, strike).await;
        });
    }
    assert!(waits.borrow().iter().all(|wait| *wait < 3 * SECOND), "{waits:?}");
}

/// Every mount keeps exchanging two names on different shards, from both ends, while one node dies.
#[test]
fn contended_renames_between_shards_keep_to_the_target_through_a_death() {
    let longest = Cell::new(Duration::ZERO);
    for victim in 0..5 {
        play_once(victim.into(), async |s| {
            let mounts = Vec::from_iter((0..24).map(|_| s.mount(s.add(None))));
            let (dirs, file) = ([ROOT, s.far_directory().await], name("latest"));
            for dir in dirs {
                s.c.make(dir, &file, Kind::File, 0).await.unwrap();
            }
            for node in (0..5).map(NodeId) {
                let latency = 2 * MILLI..6 * MILLI;
                s.world.set_disk_faults(
                    node,
                    baton_world::DiskFaults { latency, ..Default::default() },
                );
            }
            let end = s.world.now() + 12 * SECOND;
            let exchange = async |number: usize| {
                let [from, to] = [number, number + 1].map(|it| (dirs[it % 2], &file));
                while let began = s.world.now()
                    && began < end
                {
                    mounts[number].rename(from, to, RenameMode::Exchange).await.unwrap();
                    longest.update(|it| it.max(s.world.now() - began));
                }
            };
            let strike = async {
                s.world.sleep(3 * SECOND).await;
                kill(s, NodeId(victim));
            };
            join(futures::future::join_all((0..mounts.len()).map(exchange)), strike).await;
        });
    }
    assert!(longest.get() < TARGET, "{longest:?}");
}
