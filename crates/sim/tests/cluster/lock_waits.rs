//! Queues for a lock that are long, or that meet an outage.

use std::{cell::Cell, time::Duration};

use baton_sim::{Mount, name};
use baton_wire::{
    Errno, Ino, NodeId,
    fs::{Kind, Lock, LockMode},
    shard::{Ask, Detour, Query, Request},
};
use baton_world::Verdict;
use futures::future::{join, join_all};
use rustix::time::{ClockId, clock_gettime};

use crate::script::*;

/// The whole world runs on this thread. Its time on a core does not depend on what else the machine runs.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The CPU time that it takes so many programs to have the lock once each, if all ask at once.
async fn cost_of_queue(s: &Stage, ino: Ino, programs: usize) -> Duration {
    let began = cpu_time();
    let take_turn = async |mount: &Mount| {
        let handle = mount.open(ino, true).await.unwrap();
        mount.lock(handle, whole_file(handle.0, LockMode::Exclusive), 10 * MINUTE).await.unwrap();
        mount.close(handle).await.unwrap();
    };
    join_all([&s.a, &s.b, &s.c].into_iter().cycle().take(programs).map(take_turn)).await;
    cpu_time() - began
}

/// This is about CPU time, which the world does not count: a few thousand waiters must not keep
/// a shard's thread so busy that they get `EIO`.
#[test]
fn a_turn_costs_about_as_much_in_a_long_queue_as_in_a_short_one() {
    play_once(0, async |s| {
        let ino = s.quiet_file("lock", text("")).await;
        let mut short = Duration::ZERO;
        for _ in 0..20 {
            short += cost_of_queue(s, ino, 100).await;
        }
        let long = cost_of_queue(s, ino, 2000).await;
        assert!(long < 3 * short, "{long:?} against {short:?}");
    });
}

/// Its ticket may have been granted before it is cancelled.
#[test]
fn a_wait_that_failed_in_an_outage_does_not_get_the_lock_afterwards() {
    play(async |s| {
        let lock = async |mount: &Mount, ino, patience| {
            let handle = mount.open(ino, true).await.unwrap();
            let outcome = mount.lock(handle, whole_file(handle.0, LockMode::Exclusive), patience);
            outcome.await.map(|()| handle)
        };
        let mut held = Vec::new();
        for number in 0..20 {
            let dir = s.a.make(ROOT, &name(&number.to_string()), Kind::Dir, 0).await.unwrap();
            let ino = s.a.put(dir, &name("lock"), 0, text("x")).await.unwrap();
            held.push((ino, lock(&s.a, ino, SECOND).await.unwrap()));
        }
        let waits = held.iter().map(async |&(ino, _)| {
            let Ok(handle) = lock(&s.b, ino, 10 * MINUTE).await else { return Some(ino) };
            // The outage may fail this too.
            let _ = s.b.close(handle).await;
            None
        });
        let closes = held.iter().zip(1..).map(async |(&(_, handle), turn)| {
            s.world.sleep(turn * 700 * MILLI).await;
            s.a.close(handle).await
        });
        let outage = async {
            let majority = [2, 3, 4].map(NodeId);
            s.world.sleep(2 * SECOND).await;
            majority.into_iter().for_each(|node| s.world.pause(node));
            let end = async {
                s.world.sleep(28 * SECOND).await;
                majority.into_iter().for_each(|node| s.world.resume(node));
            };
            join(join_all(closes), end).await;
        };
        let (failed, ()) = join(join_all(waits), outage).await;
        s.world.sleep(MINUTE).await;
        for ino in failed.into_iter().flatten() {
            assert_eq!(lock(&s.c, ino, Duration::ZERO).await.err(), None, "{ino:?} is locked");
        }
    });
}

#[test]
fn a_wait_that_failed_leaves_its_owner_just_what_it_had() {
    play(async |s| {
        use LockMode::{Exclusive, Shared};
        let ino = s.quiet_file("lock", text("")).await;
        let range = |mode, start, end| Lock { start, end, ..whole_file(1, mode) };
        let open = async |mount: &Mount| mount.open(ino, true).await.unwrap();
        let (a, b, c) = (open(&s.a).await, open(&s.b).await, open(&s.c).await);
        s.a.lock(a, range(Exclusive, 2, 2), SECOND).await.unwrap();
        s.b.lock(b, range(Exclusive, 0, 0), SECOND).await.unwrap();
        s.b.lock(b, range(Shared, 1, 1), SECOND).await.unwrap();
        // The waiter never learns of its turn.
        s.intercept(Verdict::Drop, |packet| {
            let ask = match packet.request::<Detour>() {
                Some(Detour { request: Request::Ask(ask), .. }) => Some(ask),
                _ => packet.request::<Ask>(),
            };
            matches!(ask, Some(Ask { query: Query::AwaitLock { .. }, .. }))
        });
        let unlock = async {
            s.world.sleep(SECOND).await;
            s.a.close(a).await.unwrap();
        };
        let (outcome, ()) = join(s.b.lock(b, range(Exclusive, 0, 2), 10 * MINUTE), unlock).await;
        assert_eq!(outcome, Err(Errno::IO));
        s.world.sleep(SECOND).await;
        let is_free =
            async |mode, at| s.c.lock(c, range(mode, at, at), Duration::ZERO).await.is_ok();
        assert!(!is_free(Shared, 0).await && !is_free(Exclusive, 1).await);
        assert!(is_free(Shared, 1).await && is_free(Exclusive, 2).await);
    });
}

/// A waiter that comes back to its place must not get ahead of one that has been granted the lock early.
#[test]
fn waiters_that_keep_being_interrupted_get_their_turns_and_nobody_elses() {
    play(async |s| {
        let ino = s.quiet_file("lock", text("")).await;
        let (is_taken, turns) = (Cell::new(false), Cell::new(0));
        let contend = async |(mount, number): (&Mount, u32)| {
            let handle = mount.open(ino, true).await.unwrap();
            let set = |mode, patience| mount.lock(handle, whole_file(handle.0, mode), patience);
            let timer = if number % 4 == 0 { 10 * MILLI } else { MINUTE };
            for round in 0..20 {
                let (before, mut tries) = (turns.get(), 0..1000);
                while let Err(error) = set(LockMode::Exclusive, timer).await {
                    assert!(error == Errno::INTR && timer < MINUTE && tries.next().is_some());
                }
                assert!(!is_taken.replace(true), "two have the lock");
                let passed = turns.replace(turns.get() + 1) - before;
                assert!(passed < 120, "{passed} others went first");
                s.world.sleep((1 + round % 4 * 10) * MILLI).await;
                is_taken.set(false);
                set(LockMode::Unlock, Duration::ZERO).await.unwrap();
            }
        };
        join_all([&s.a, &s.b, &s.c].into_iter().cycle().zip(0..12).map(contend)).await;
    });
}
