//! Shared locks that a mount grants by itself exclude and free others as logged ones do.

use std::time::Duration;

use baton_client::Handle;
use baton_sim::{Job, Mount};
use baton_wire::{
    Errno, Ino, Level,
    fs::{Lock, LockFamily, LockMode},
    timing::LEASE,
};
use futures::future::join_all;

use crate::script::*;

const AT_ONCE: Duration = Duration::ZERO;

fn byte(at: u64, mode: LockMode) -> Lock {
    Lock { start: at, end: at, ..whole_file(1, mode) }
}

async fn query(mount: &Mount, handle: Handle) {
    for mode in [LockMode::Shared, LockMode::Unlock] {
        mount.lock(handle, byte(0, mode), AT_ONCE).await.unwrap();
    }
}

async fn reader(mount: &Mount, ino: Ino) -> Handle {
    let handle = mount.open(ino, false).await.unwrap();
    for _ in 0..10 {
        query(mount, handle).await;
    }
    handle
}

/// The handles of `a`, which has the token, and of `b`.
async fn reader_and_writer(s: &Stage) -> (Handle, Handle) {
    let ino = s.quiet_file("db", text("x")).await;
    let (writer, reader) = (s.b.open(ino, true).await.unwrap(), reader(&s.a, ino).await);
    assert_eq!(s.requests_of(&s.a, query(&s.a, reader)).await, 0);
    (reader, writer)
}

#[test]
fn no_mount_has_one_below_level_9() {
    play_at(Level(8), async |s| {
        let reader = reader(&s.a, s.quiet_file("db", text("x")).await).await;
        assert_eq!(s.requests_of(&s.a, query(&s.a, reader)).await, 2);
    });
}

#[test]
fn a_token_refuses_nobody_and_a_lock_under_it_does() {
    for (at, outcome) in [(0, Err(Errno::AGAIN)), (1, Ok(()))] {
        play(async |s| {
            let (reader, writer) = reader_and_writer(s).await;
            s.a.lock(reader, byte(0, LockMode::Shared), AT_ONCE).await.unwrap();
            let locking = s.b.lock(writer, byte(at, LockMode::Exclusive), AT_ONCE);
            assert_eq!(s.within(100 * MILLI, locking).await, outcome);
            s.a.lock(reader, byte(0, LockMode::Unlock), AT_ONCE).await.unwrap();
            s.b.lock(writer, byte(0, LockMode::Exclusive), AT_ONCE).await.unwrap();
            assert_eq!(
                s.a.lock(reader, byte(0, LockMode::Shared), AT_ONCE).await,
                Err(Errno::AGAIN)
            );
        });
    }
}

#[test]
fn a_test_finds_the_programs_lock_from_either_mount() {
    for is_own in [false, true] {
        play(async |s| {
            let (reader, writer) = reader_and_writer(s).await;
            s.a.lock(reader, byte(5, LockMode::Shared), AT_ONCE).await.unwrap();
            let (mount, handle) = if is_own { (&s.a, reader) } else { (&s.b, writer) };
            let found = mount.test_lock(handle, whole_file(2, LockMode::Exclusive)).await;
            assert_eq!(found, Ok(Some(Lock { pid: is_own.into(), ..byte(5, LockMode::Shared) })));
        });
    }
}

#[test]
fn a_waiter_gets_the_lock_from_many_readers_that_never_stop() {
    play(async |s| {
        let ino = s.quiet_file("db", text("x")).await;
        let mounts = Vec::from_iter((0..40).map(|_| s.mount(s.add(None))));
        let handles = join_all(mounts.iter().map(|mount| reader(mount, ino))).await;
        let writer = s.b.open(ino, true).await.unwrap();
        let read = async |(mount, handle): (&Mount, &Handle)| -> () {
            loop {
                mount.lock(*handle, byte(0, LockMode::Shared), MINUTE).await.unwrap();
                s.world.sleep(MILLI).await;
                mount.lock(*handle, byte(0, LockMode::Unlock), AT_ONCE).await.unwrap();
            }
        };
        let locking = s.within(SECOND, s.b.lock(writer, byte(0, LockMode::Exclusive), MINUTE));
        let reading =
            async { unreachable!("{:?}", join_all(mounts.iter().zip(&handles).map(read)).await) };
        baton_host::race(locking, reading).await.into_inner().unwrap();
    });
}

#[test]
fn more_rivals_than_a_file_has_turns_leave_room_for_the_recall() {
    play(async |s| {
        let (_, writer) = reader_and_writer(s).await;
        let lock =
            |at| s.b.lock(writer, Lock { owner: at, ..byte(at, LockMode::Exclusive) }, AT_ONCE);
        assert_eq!(s.within(SECOND, join_all((0..50).map(lock))).await, [Ok(()); 50]);
    });
}

#[test]
fn a_lock_under_it_outlasts_a_pause_a_reload_and_the_leader() {
    for fault in 0..3 {
        play(async |s| {
            let (leader, (reader, writer)) = (s.leader_of(ROOT).await, reader_and_writer(s).await);
            s.a.lock(reader, byte(0, LockMode::Shared), AT_ONCE).await.unwrap();
            let trouble = async {
                match fault {
                    0 => {
                        s.world.pause(A);
                        s.world.sleep(5 * SECOND).await;
                        s.world.resume(A);
                    }
                    1 => s.reload(A, SECOND).await,
                    _ => s.world.kill(leader),
                }
            };
            let locking = s.b.lock(writer, byte(0, LockMode::Exclusive), AT_ONCE);
            assert_eq!(futures::future::join(trouble, locking).await.1, Err(Errno::AGAIN));
            s.a.lock(reader, byte(0, LockMode::Unlock), AT_ONCE).await.unwrap();
            s.b.lock(writer, byte(0, LockMode::Exclusive), AT_ONCE).await.unwrap();
        });
    }
}

#[test]
fn a_lost_lease_fails_the_handle_only_if_it_had_a_lock() {
    for is_locked in [false, true] {
        play(async |s| {
            let (reader, writer) = reader_and_writer(s).await;
            if is_locked {
                s.a.lock(reader, byte(0, LockMode::Shared), AT_ONCE).await.unwrap();
            }
            s.world.pause(A);
            let locking = s.b.lock(writer, byte(0, LockMode::Exclusive), AT_ONCE);
            s.within(2 * LEASE, locking).await.unwrap();
            s.world.resume(A);
            let refusal = if is_locked { Errno::IO } else { Errno::AGAIN };
            assert_eq!(s.a.lock(reader, byte(0, LockMode::Shared), AT_ONCE).await, Err(refusal));
        });
    }
}

#[test]
fn a_signal_ends_the_wait_for_a_silent_holder_and_changes_no_lock() {
    for family in [LockFamily::Range, LockFamily::Flock] {
        play(async |s| {
            let (ino, lock) = (s.quiet_file("db", text("x")).await, |mode| Lock {
                family,
                ..whole_file(1, mode)
            });
            let [reader, writer, rival] =
                [&s.a, &s.b, &s.c].map(async |mount| mount.open(ino, true).await.unwrap());
            let (reader, writer, rival) = (reader.await, writer.await, rival.await);
            for mode in [LockMode::Shared, LockMode::Unlock].repeat(10) {
                s.a.lock(reader, lock(mode), AT_ONCE).await.unwrap();
            }
            s.b.lock(writer, lock(LockMode::Shared), AT_ONCE).await.unwrap();
            s.world.pause(A);
            let upgrade =
                s.b.lock_until_signal(writer, lock(LockMode::Exclusive), false, Some(MILLI));
            assert_eq!(s.within(2 * SECOND, upgrade).await, Err(Errno::INTR));
            s.world.sleep(2 * LEASE).await;
            let found = s.c.test_lock(rival, lock(LockMode::Exclusive)).await.unwrap();
            assert_eq!(found.map(|it| it.mode), Some(LockMode::Shared));
        });
    }
}

#[test]
fn a_signal_does_not_end_the_wait_for_a_holder_that_answers() {
    play(async |s| {
        let (_, writer) = reader_and_writer(s).await;
        let lock = byte(0, LockMode::Exclusive);
        assert_eq!(s.b.lock_until_signal(writer, lock, false, Some(AT_ONCE)).await, Ok(()));
    });
}

#[test]
fn a_reader_that_has_closed_the_file_or_gone_idle_delays_nobody_by_dying() {
    for closes in [false, true] {
        play(async |s| {
            let (reader, writer) = reader_and_writer(s).await;
            if closes {
                s.a.close(reader).await.unwrap();
            }
            s.world.sleep(if closes { 50 * MILLI } else { 5 * SECOND }).await;
            s.world.kill(A);
            let locking = s.b.lock(writer, byte(0, LockMode::Exclusive), AT_ONCE);
            s.within(100 * MILLI, locking).await.unwrap();
        });
    }
}

#[test]
fn nothing_changes_under_a_shared_lock_in_all_weathers() {
    run_in_all_weathers(Job::Queries);
}
