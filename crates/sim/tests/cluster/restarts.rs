//! A daemon that is replaced, or stopped, on purpose.

use std::time::Duration;

use baton_sim::name;
use baton_wire::{
    Errno, SessionId,
    council::Leave,
    fs::{Kind, LockMode},
    timing::{HOLD, LEASE, WINDOW},
};

use crate::script::*;

#[test]
fn a_successor_goes_on_with_the_sessions_locks_and_numbers() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.lock(handle, whole_file(handle.0, LockMode::Exclusive), SECOND).await.unwrap();
        let rival = s.b.open(ino, true).await.unwrap();
        for fill in 1..4 {
            s.a.write(ino, handle, 0, big(fill)).await.unwrap();
            s.reload(A, SECOND).await;
            assert_eq!(s.b.get(ino).await.unwrap(), big(fill));
            let refusal = s.b.lock(rival, whole_file(9, LockMode::Shared), Duration::ZERO).await;
            assert_eq!(refusal, Err(Errno::AGAIN));
        }
        s.a.close(handle).await.unwrap();
        s.b.lock(rival, whole_file(9, LockMode::Shared), SECOND).await.unwrap();
        assert_eq!(s.expiries().await, 0);
    });
}

#[test]
fn a_gap_that_outlasts_the_lease_fails_writers_only_if_a_lock_was_lost() {
    play(async |s| {
        let (plain, writer) = s.a.create(ROOT, &name("plain"), 0).await.unwrap();
        s.a.write(plain, writer, 0, text("saved")).await.unwrap();
        s.reload(A, 2 * LEASE).await;
        s.a.write(plain, writer, 5, text(" twice")).await.unwrap();

        // The lock may be what allows the program to write the other file.
        let (locked, holder) = s.a.create(ROOT, &name("locked"), 0).await.unwrap();
        s.a.lock(holder, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        s.reload(A, 2 * LEASE).await;
        assert_eq!(s.a.write(locked, holder, 0, text("late")).await, Err(Errno::IO));
        assert_eq!(s.a.write(plain, writer, 0, text("late")).await, Err(Errno::IO));
        assert_eq!(s.b.get(plain).await.unwrap(), b"saved twice");
    });
}

#[test]
fn nobody_waits_for_the_window_or_the_lease_of_a_node_that_was_stopped() {
    play(async |s| {
        s.world.sleep(5 * SECOND).await;
        let node = s.leader_of(ROOT).await;
        let (ino, handle) = s.mount(node).create(ROOT, &name("f"), 0).await.unwrap();
        s.mount(node).write(ino, handle, 0, big(1)).await.unwrap();
        s.mount(node).lock(handle, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        let stop_and_go_on = async {
            s.resign(node).await;
            s.mount(node).stop().await;
            assert_eq!(s.b.get(ino).await.unwrap(), big(1));
            let handle = s.b.open(ino, true).await.unwrap();
            s.b.lock(handle, whole_file(1, LockMode::Exclusive), LEASE).await.unwrap();
            s.b.make(ROOT, &name("g"), Kind::File, 0).await.unwrap();
        };
        s.within(WINDOW / 2, stop_and_go_on).await;
    });
}

#[test]
fn a_mount_cannot_end_another_nodes_session() {
    play_once(0, async |s| {
        let rpc =
            baton_rpc::Rpc::new(s.world.host(baton_wire::NodeId(99), baton_wire::Role::Mount));
        let leave = Leave {
            session: SessionId { node: A, incarnation: 1 },
            is_purged: true,
            holds_nothing: false,
        };
        let leader = s.status().await.council_leader;
        rpc.host().introduce(leader, &s.map().await.nodes[&leader].endpoint);
        assert!(rpc.call(leader, &leave, HOLD * 2).await.unwrap().is_err());
        assert_eq!(s.expiries().await, 0);
    });
}

#[test]
fn a_reload_returns_thousands_of_write_tokens_in_few_changes() {
    const FILES: u64 = 2000;
    play_once(0, async |s| {
        let mut files = Vec::new();
        for number in 0..FILES {
            files.push(s.a.create(ROOT, &name(&number.to_string()), 0).await.unwrap().0);
        }
        s.world.reset_counters();
        s.reload(A, 100 * MILLI).await;
        let changes =
            s.world.counters().requests[&<baton_wire::shard::Submit as baton_wire::Call>::METHOD];
        assert!(changes < FILES / 10, "{changes}");
        s.world.kill(A);
        s.world.sleep(5 * SECOND).await;
        let reads = futures::future::try_join_all(files.iter().map(|ino| s.b.get(*ino)));
        s.within(4 * SECOND, reads).await.unwrap();
    });
}
