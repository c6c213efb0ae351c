//! What a node that keeps restarting, or whose disk is of no use, costs the programs on it and beside it.

use std::{cell::Cell, time::Duration};

use baton_sim::{Mount, name};
use baton_wire::{
    Errno, Ino, NodeId,
    admin::Safety,
    fs::{Lock, LockFamily, LockMode, RenameMode},
    shard::{Change, Submit},
};
use baton_world::{DiskFaults, Verdict};
use futures::future::{join, join3};

use crate::script::*;

const LOOP: Duration = Duration::from_secs(30);

async fn write_under_lock(s: &Stage, mount: &Mount, ino: Ino) -> Result<(), Errno> {
    let handle = mount.open(ino, true).await?;
    mount.lock(handle, whole_file(1, LockMode::Exclusive), MINUTE).await?;
    mount.write(ino, handle, 0, text("new")).await?;
    s.world.sleep(20 * MILLI).await;
    mount.close(handle).await
}

/// Repeats the call for as long as the loop lasts, and gives the times of those that were slow.
async fn stalls(s: &Stage, call: impl AsyncFn()) -> Vec<Duration> {
    let (end, mut stalls) = (s.world.now() + LOOP, Vec::new());
    while s.world.now() < end {
        let began = s.world.now();
        call().await;
        stalls.extend(Some(s.world.now() - began).filter(|took| *took > SECOND));
        s.world.sleep(50 * MILLI).await;
    }
    stalls
}

#[test]
fn a_node_that_restarts_every_second_stalls_its_shard_once_and_starves_nobody() {
    play(async |s| {
        let (far, file) = (s.far_directory().await, name("f"));
        s.quiet_file("f", text("")).await;
        let shared = s.quiet_file("shared", text("old")).await;
        let (victim, end) = (s.leader_of(ROOT).await, s.world.now() + LOOP);
        let crash_loop = async {
            while s.world.now() < end {
                s.restart(victim);
                let program = async {
                    loop {
                        let _ = write_under_lock(s, &s.mount(victim), shared).await;
                        s.world.sleep(10 * MILLI).await;
                    }
                };
                s.world.timeout(SECOND, program).await;
            }
            s.restart(victim);
        };
        let dirs = Cell::new((ROOT, far));
        let moves = stalls(s, async || {
            let (from, to) = dirs.get();
            s.a.rename((from, &file), (to, &file), RenameMode::Replace).await.unwrap();
            dirs.set((to, from));
        });
        let writes = stalls(s, async || write_under_lock(s, &s.b, shared).await.unwrap());
        let ((), moves, writes) = join3(crash_loop, moves, writes).await;
        assert!(moves.iter().sum::<Duration>() < 4 * SECOND, "{moves:?}");
        assert!(writes.iter().all(|wait| *wait < 13 * SECOND), "{writes:?}");
    });
}

/// Thirty programs in a queue for the file's lock wait as long as these turns take together.
#[test]
fn a_node_that_keeps_restarting_does_not_hold_up_each_turn_at_a_file_that_it_reads() {
    play(async |s| {
        let (shared, victim) = (s.quiet_file("shared", text("old")).await, NodeId(3));
        let crash_loop = async {
            loop {
                s.restart(victim);
                let program = async {
                    loop {
                        let _ = s.mount(victim).open(shared, false).await;
                        s.world.sleep(10 * MILLI).await;
                    }
                };
                s.world.timeout(SECOND, program).await;
            }
        };
        let turns = async {
            for _ in 0..30 {
                write_under_lock(s, &s.b, shared).await.unwrap();
                s.world.sleep(100 * MILLI).await;
            }
        };
        let began = s.world.now();
        baton_host::race(crash_loop, turns).await;
        let took = s.world.now() - began;
        assert!(took < 13 * SECOND, "{took:?}");
    });
}

/// Gives the mount of a node that counts as silent because its disk hangs.
pub async fn mount_on_a_hung_disk(s: &Stage) -> (NodeId, Mount) {
    let (node, latency) = (NodeId(3), 60 * MINUTE..60 * MINUTE);
    s.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
    s.until(|status| status.nodes[3].info.silent).await;
    s.world.sleep(5 * SECOND).await;
    (node, s.mount(node))
}

#[test]
fn a_mount_that_answers_recalls_is_not_revoked_for_its_nodes_disk() {
    play(async |s| {
        let (node, mount) = mount_on_a_hung_disk(s).await;
        let ino = s.quiet_file("f", text("old")).await;
        assert_eq!(mount.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        s.b.remove(ROOT, &name("f"), false).await.unwrap();
        s.world.sleep(SECOND).await;
        assert_eq!(mount.lookup(ROOT, &name("f")).await, Ok(None));
        assert_eq!(s.map().await.sessions[&node].revocations, 0);
    });
}

#[test]
fn a_lock_is_free_once_it_has_been_closed_on_such_a_node() {
    play(async |s| {
        let (_, mount) = mount_on_a_hung_disk(s).await;
        let ino = s.quiet_file("f", text("")).await;
        let flock = Lock { family: LockFamily::Flock, ..whole_file(1, LockMode::Exclusive) };
        let [holder, rival] =
            [mount.open(ino, false).await, s.b.open(ino, false).await].map(Result::unwrap);
        mount.lock(holder, flock, SECOND).await.unwrap();
        s.intercept(Verdict::Hold, |packet| {
            let change = packet.request::<Submit>().map(|submit| submit.change);
            matches!(change, Some(Change::Lock { lock, .. }) if lock.mode == LockMode::Unlock)
        });
        mount.close(holder).await.unwrap();
        let deliver = async {
            s.world.sleep(50 * MILLI).await;
            s.release();
        };
        assert_eq!(join(s.b.lock(rival, flock, Duration::ZERO), deliver).await.0, Ok(()));
    });
}

#[test]
fn a_lock_is_free_once_it_has_been_closed_though_its_unlock_takes_seconds() {
    play(async |s| {
        let ino = s.quiet_file("f", text("")).await;
        let flock = Lock { family: LockFamily::Flock, ..whole_file(1, LockMode::Exclusive) };
        let [holder, rival] =
            [s.a.open(ino, false).await, s.b.open(ino, false).await].map(Result::unwrap);
        s.a.lock(holder, flock, SECOND).await.unwrap();
        s.intercept(Verdict::Hold, |packet| {
            let change = packet.request::<Submit>().map(|submit| submit.change);
            matches!(change, Some(Change::Lock { lock, .. }) if lock.mode == LockMode::Unlock)
        });
        s.a.close(holder).await.unwrap();
        let deliver = async {
            s.world.sleep(3 * SECOND).await;
            s.release();
        };
        assert_eq!(join(s.b.lock(rival, flock, Duration::ZERO), deliver).await.0, Ok(()));
    });
}

#[test]
fn a_shard_that_such_a_node_cannot_give_up_counts_as_unavailable() {
    /// The method of `Offer`, which is private to the shards.
    const OFFER: u16 = 604;
    play_once(0, async |s| {
        let (node, latency) = (s.leader_of(ROOT).await, 60 * MINUTE..60 * MINUTE);
        s.intercept(Verdict::Drop, move |it| it.from.node == node && it.method() == OFFER);
        s.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
        s.world.sleep(MINUTE).await;
        let status = s.status().await;
        assert_eq!((status.ready, status.safety), (false, Safety::Unavailable));
        s.release();
        s.within(MINUTE, s.until(|it| it.ready && it.safety == Safety::Degraded)).await;
    });
}
