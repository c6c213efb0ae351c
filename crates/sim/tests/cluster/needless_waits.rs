//! Calls that have nothing to wait for.

use std::time::Duration;

use baton_host::race;
use baton_wire::{
    Errno, NodeId,
    fs::{LockMode, SetAttr},
};
use baton_world::DiskFaults;
use futures::future::join_all;

use crate::{script::*, slow_nodes};

#[test]
fn a_shared_lock_under_a_token_can_be_released_on_full_disks() {
    play_once(0, async |s| {
        let (db, other) = (s.quiet_file("db", text("x")).await, s.quiet_file("f", text("")).await);
        let reader = s.a.open(db, false).await.unwrap();
        let lock = async |mode| s.a.lock(reader, whole_file(1, mode), Duration::ZERO).await;
        for _ in 0..20 {
            lock(LockMode::Shared).await.unwrap();
            lock(LockMode::Unlock).await.unwrap();
        }
        lock(LockMode::Shared).await.unwrap();
        // Another program leaves each disk too little for any change but a deletion.
        for _ in 0..30 {
            for node in (0..5).map(NodeId) {
                let (disk, capacity) = (s.world.disk(node), 100 << 20);
                s.world.set_disk_faults(node, DiskFaults { capacity, ..Default::default() });
                let filler =
                    disk.open("filler", false).or_else(|_| disk.open("filler", true)).unwrap();
                let more = disk.space().unwrap().free.saturating_sub(600 << 10);
                filler.write_at(&vec![1; more as usize], filler.size().unwrap()).unwrap();
            }
            lock(LockMode::Shared).await.unwrap();
            s.world.sleep(100 * MILLI).await;
        }
        let chmod = s.b.set_attr(other, SetAttr { mode: Some(0o600), ..SetAttr::default() });
        assert_eq!(chmod.await, Err(Errno(libc::ENOSPC)));
        s.world.sleep(10 * SECOND).await;
        let unlocked = s.world.timeout(5 * SECOND, lock(LockMode::Unlock)).await;
        assert!(unlocked == Some(Ok(())), "the lock cannot be released: {unlocked:?}");
    });
}

#[test]
fn no_save_waits_for_a_slow_mount_that_only_polls_the_file() {
    play_once(0, async |s| {
        let status = s.quiet_file("status", text("0")).await;
        let _starving = slow_nodes::starve(s, &[A]);
        let poll = async || {
            loop {
                s.a.stat(status).await.unwrap();
                s.world.sleep(10 * MILLI).await;
            }
        };
        let save = async {
            s.world.sleep(15 * SECOND).await;
            for _ in 0..8 {
                let (began, writer) = (s.world.now(), s.b.open(status, true).await.unwrap());
                s.b.write(status, writer, 0, text("1")).await.unwrap();
                s.b.close(writer).await.unwrap();
                let wait = s.world.now() - began;
                assert!(wait < 50 * MILLI, "it waited for the slow mount: {wait:?}");
                s.world.sleep(700 * MILLI).await;
            }
        };
        race(save, join_all([(); 8].map(|()| poll()))).await;
        assert_eq!(slow_nodes::slow_nodes(s).await, [A]);
    });
}
