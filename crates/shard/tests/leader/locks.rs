//! The lock queue: fair, interruptible, and proof against deaths and leader changes.

use baton_wire::{
    Errno, Ino,
    fs::{
        Kind, Lock, LockFamily,
        LockMode::{self, Exclusive, Shared, Unlock},
    },
    shard::{Change, Detail, Handoff, Query},
    timing::LEASE,
};

use crate::{allocations::allocated_during, farm::*};

fn range(mode: LockMode, start: u64, end: u64) -> Lock {
    Lock { family: LockFamily::Range, owner: 1, pid: 7, mode, start, end }
}

fn flock(mode: LockMode) -> Lock {
    Lock { family: LockFamily::Flock, ..range(mode, 0, u64::MAX) }
}

fn request(ino: Ino, lock: Lock, wait: bool) -> Change {
    Change::Lock { ino, lock, wait, handoff: Handoff::default() }
}

async fn try_lock(mount: &Mount, ino: Ino, lock: Lock) -> Result<(), Errno> {
    mount.submit(ino, request(ino, lock, false)).await.map(drop)
}

/// Asks for a lock that has to wait.
async fn queue(farm: &Farm, mount: &Mount, ino: Ino, lock: Lock) -> (u64, Background<()>) {
    let outcome = mount.submit(ino, request(ino, lock, true)).await;
    let Ok(Detail::Queued { ticket, .. }) = outcome else { panic!("{outcome:?}") };
    let mount = mount.clone();
    let granted = async move { drop(mount.ask(ino, Query::AwaitLock { ino, ticket }).await) };
    (ticket, farm.background(granted))
}

async fn obstacle(mount: &Mount, ino: Ino, lock: Lock) -> Option<(LockMode, u64, u64)> {
    let outcome = mount.ask(ino, Query::TestLock { ino, lock, after: Vec::new() }).await.outcome;
    let Ok(Detail::Conflict(lock)) = outcome else { panic!("{outcome:?}") };
    lock.map(|(_, lock)| (lock.mode, lock.start, lock.end))
}

async fn set_up(farm: &Farm) -> ([Mount; 3], Ino) {
    let mounts = [farm.mount().await, farm.mount().await, farm.mount().await];
    let ino = mounts[0].make(ROOT, "f", Kind::File).await.unwrap();
    (mounts, ino)
}

#[test]
fn ranges_split_merge_and_convert() {
    script(async |farm| {
        let ([a, b, _], ino) = set_up(&farm).await;
        for lock in [range(Shared, 0, 9), range(Shared, 10, 99), range(Exclusive, 40, 49)] {
            try_lock(&a, ino, lock).await.unwrap();
        }
        try_lock(&a, ino, range(Unlock, 45, 59)).await.unwrap();
        let probe = async |at| obstacle(&b, ino, range(Exclusive, at, at)).await;
        assert_eq!(probe(5).await, Some((Shared, 0, 39)));
        assert_eq!(probe(44).await, Some((Exclusive, 40, 44)));
        assert_eq!(probe(50).await, None);
        assert_eq!(probe(60).await, Some((Shared, 60, 99)));
        assert_eq!(try_lock(&b, ino, flock(Exclusive)).await, Ok(()));
    });
}

#[test]
fn a_flock_that_cannot_be_converted_is_lost() {
    script(async |farm| {
        let ([a, b, _], ino) = set_up(&farm).await;
        try_lock(&a, ino, flock(Shared)).await.unwrap();
        try_lock(&b, ino, flock(Shared)).await.unwrap();
        assert_eq!(try_lock(&a, ino, flock(Exclusive)).await, Err(Errno::AGAIN));
        assert_eq!(try_lock(&b, ino, flock(Exclusive)).await, Ok(()));
    });
}

#[test]
fn waiters_are_served_in_order_through_a_change_of_leader() {
    script(async |farm| {
        let ([a, b, c], ino) = set_up(&farm).await;
        try_lock(&a, ino, range(Exclusive, 0, 0)).await.unwrap();
        let (_, first) = queue(&farm, &b, ino, range(Exclusive, 0, 0)).await;
        let (_, second) = queue(&farm, &c, ino, range(Exclusive, 0, 0)).await;
        farm.kill(a.leader(ino.shard()));
        try_lock(&a, ino, range(Unlock, 0, 0)).await.unwrap();
        first.result().await;
        farm.sleep(ms(1000)).await;
        assert!(!second.is_done());
        try_lock(&b, ino, range(Unlock, 0, 0)).await.unwrap();
        second.result().await;
    });
}

#[test]
fn a_reader_queues_behind_a_writer_but_not_for_ever() {
    script(async |farm| {
        let ([a, b, c], ino) = set_up(&farm).await;
        try_lock(&a, ino, range(Shared, 0, 0)).await.unwrap();
        let (_, writer) = queue(&farm, &b, ino, range(Exclusive, 0, 0)).await;
        // `a` may be waiting for `c` on another file, which no shard can know.
        let (_, reader) = queue(&farm, &c, ino, range(Shared, 0, 0)).await;
        farm.sleep(ms(9000)).await;
        assert!(!reader.is_done());
        reader.result().await;
        assert!(!writer.is_done());
    });
}

#[test]
fn a_holder_does_not_queue_behind_one_that_waits_for_it() {
    script(async |farm| {
        let ([a, b, _], ino) = set_up(&farm).await;
        try_lock(&a, ino, range(Shared, 0, 0)).await.unwrap();
        queue(&farm, &b, ino, range(Exclusive, 0, 9)).await;
        let upgrade = request(ino, range(Exclusive, 0, 9), true);
        assert_eq!(a.submit(ino, upgrade).await, Ok(Detail::Done));
    });
}

#[test]
fn a_cancelled_waiter_gets_nothing_and_a_dead_holder_passes_its_lock_on() {
    script(async |farm| {
        let ([a, b, c], ino) = set_up(&farm).await;
        try_lock(&a, ino, range(Exclusive, 0, 0)).await.unwrap();
        let (ticket, _) = queue(&farm, &b, ino, range(Exclusive, 0, 0)).await;
        let (_, heir) = queue(&farm, &c, ino, range(Shared, 0, 0)).await;
        assert_eq!(b.submit(ino, Change::CancelLock { ino, ticket }).await, Ok(Detail::Cancelled));
        farm.power_cut(a.session.node);
        let ((), took) = farm.timed(heir.result()).await;
        assert!((LEASE - ms(200)..LEASE + ms(1000)).contains(&took), "{took:?}");
        assert_eq!(obstacle(&b, ino, range(Exclusive, 0, 0)).await, Some((Shared, 0, 0)));
    });
}

#[test]
fn the_work_for_a_queue_grows_only_with_its_length() {
    script(async |farm| {
        let ([a, b, _], ino) = set_up(&farm).await;
        try_lock(&a, ino, flock(Exclusive)).await.unwrap();
        let (mut waiters, mut work) = (Vec::new(), Vec::new());
        for length in [250, 1000] {
            while waiters.len() < length {
                let lock = Lock { owner: waiters.len() as u64, ..flock(Exclusive) };
                waiters.push(queue(&farm, &b, ino, lock).await.1);
            }
            farm.sleep(ms(1000)).await;
            work.push(allocated_during(farm.sleep(ms(3000))).await);
        }
        assert!(work[1] < 5 * work[0], "four times the waiters took {work:?}");
        try_lock(&a, ino, flock(Unlock)).await.unwrap();
        let ((), took) = farm.timed(waiters.swap_remove(0).result()).await;
        assert!(took < ms(50), "{took:?}");
    });
}
