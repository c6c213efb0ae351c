//! Serving a lock's queue: the bytes that it writes, and its cost at the limit of 16,384 locks and waiters.

use std::hash::Hasher;

use baton_wire::fs::{
    Lock, LockFamily,
    LockMode::{self, Exclusive, Shared, Unlock},
};

use super::{
    backlog::{range, request, with_file},
    *,
};
use crate::state::{
    backlog::Backlog,
    locks::{Claim, Locks, Waiter},
    records::Space,
};

const LIMIT: u64 = 16 * 1024;
const ALL: (u64, u64) = (0, u64::MAX);
/// The holder whose unlock the waiters wait for.
const FIRST: u64 = u64::MAX - 1;

/// A hash of the table and of the tickets served, after each of many random entries of this level.
fn digest_of_history(level: Level) -> u64 {
    #[expect(deprecated, reason = "no other hasher in std is the same in every release")]
    let mut hasher = std::hash::SipHasher::new();
    for seed in 0..400u64 {
        let (shard, ino) = with_file();
        let mut state = seed;
        let mut below = |bound: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % bound
        };
        let (nodes, owners, bytes) = (2 + below(12), 1 + below(4), 2 + below(12));
        let mut incarnations = vec![1; nodes as usize];
        for index in 10..310 {
            let (records, node) = (shard.records(), below(nodes) as usize);
            let mut session =
                SessionId { node: NodeId(node as u32), incarnation: incarnations[node] };
            let (start, mode) = (below(bytes), [Exclusive, Shared][below(2) as usize]);
            let mut lock = Lock { owner: below(owners), ..range(mode, (start, start + below(4))) };
            if below(10) == 0 {
                lock = Lock { family: LockFamily::Flock, start: 0, end: u64::MAX, ..lock };
            }
            let (held, waiters) = (records.locks(ino).held, records.waiters(ino));
            let waiter = waiters.get(below(waiters.len() as u64 + 1) as usize);
            let (ticket, fenced) = (waiter.map_or(0, |it| it.ticket), records.expiries().fenced);
            let change = match below(40) {
                0 => {
                    incarnations[node] += 1;
                    let expired = vec![Expired { session, number: fenced + 1 }];
                    Err(Command::fence(fenced + 1, expired, Vec::new()))
                }
                1 => Err(Command::Settle { through: fenced }),
                2 | 3 => Err(Command::Overtake { ino, ticket }),
                4 | 5 => {
                    session = waiter.map_or(session, |it| it.claim.session);
                    Ok(Change::CancelLock { ino, ticket })
                }
                6..18 if !held.is_empty() => {
                    let holder = held[below(held.len() as u64) as usize];
                    session = holder.session;
                    let end = holder.lock.end.saturating_sub(below(4) / 3).max(holder.lock.start);
                    Ok(request(ino, Lock { mode: Unlock, end, ..holder.lock }))
                }
                kind => {
                    let place = (kind == 39 && level >= Level(8)).then(|| 10 + below(index - 9));
                    let handoff = baton_wire::shard::Handoff { place, ..Default::default() };
                    Ok(Change::Lock { ino, lock, wait: kind != 38, handoff })
                }
            };
            let command = change.map_or_else(
                |command| command,
                |change| {
                    let order = shard.rehearse(Change::CancelLock { ino, ticket: 0 });
                    let order = Order { session, seq: index, done_below: index, change, ..*order };
                    Command::Change(Box::new(order))
                },
            );
            let outcome =
                shard.table.apply(&ShardMachine(ShardId(0)), index, &level.encode(&command));
            hasher.write(&encode(&outcome.unwrap().served));
            let of_locks = [Space::Receipt, Space::Locks, Space::Queue, Space::Backlog];
            for space in of_locks.into_iter().chain([Space::BacklogByLock, Space::BacklogByOwner]) {
                let from = if matches!(space, Space::Receipt) {
                    space.key().and_session(session).and(index)
                } else {
                    space.key()
                };
                for (key, value) in
                    shard.table.range(from.as_slice(), from.end().as_slice(), usize::MAX)
                {
                    hasher.write(&key);
                    hasher.write(&value);
                }
            }
        }
    }
    hasher.finish()
}

/// These digests come from the state machine of release 0.4.0, which searched from the head after each grant.
#[test]
fn entries_of_released_levels_write_the_bytes_that_they_always_did() {
    assert_eq!(
        [7, 9].map(|level| digest_of_history(Level(level))),
        [6992246534264728511, 12586148503917604984]
    );
}

fn claim(owner: u64, mode: LockMode, bytes: (u64, u64)) -> Claim {
    let node = NodeId(if owner == FIRST { 1 } else { 2 + (owner % 10) as u32 });
    Claim {
        session: SessionId { node, incarnation: 1 },
        lock: Lock { owner, ..range(mode, bytes) },
    }
}

/// Stores them as if they had come one by one, which would take minutes.
fn crowded(held: Vec<Claim>, wanted: impl Iterator<Item = Claim>) -> (Shard, Ino) {
    let (mut shard, ino) = with_file();
    let since = Timestamp::default();
    let waiting =
        wanted.zip(1..).map(|(claim, place)| Waiter { ticket: place, claim, since, place });
    let mut locks = Locks::default();
    (locks.held, locks.waiting) = (held, waiting.collect());
    assert!((LIMIT - 4..=LIMIT).contains(&((locks.held.len() + locks.waiting.len()) as u64)));
    let mut draft = Draft::new(shard.records(), ShardId(0), 1);
    Backlog::of(shard.records(), ino).save(&mut draft, locks.shed());
    draft.put(Space::Locks.of(ino), &locks);
    draft.put(Space::Queue.of(ino), &());
    draft.commit();
    shard.index = 2 * LIMIT;
    (shard, ino)
}

/// Gives how many it served.
fn apply_cheaply(shard: &mut Shard, command: Command) -> u64 {
    let before = work::done();
    let served = shard.apply(command).served.len() as u64;
    let work = (work::done() - before) as u64;
    assert!(work < 100 * LIMIT, "{} steps for each lock", work / LIMIT);
    served
}

fn unlock_first(shard: &mut Shard, ino: Ino, bytes: (u64, u64)) -> u64 {
    let order = shard.rehearse(Change::CancelLock { ino, ticket: 0 });
    let change = request(ino, claim(FIRST, Unlock, bytes).lock);
    apply_cheaply(shard, Command::Change(Box::new(Order { change, ..*order })))
}

fn record(number: u64) -> (u64, u64) {
    (4 * number, 4 * number + 1)
}

#[test]
fn one_unlock_serves_a_full_queue_in_one_sweep() {
    type Crowd = fn(u64) -> Claim;
    let crowds: [(Crowd, u64); 5] = [
        (|it| claim(it, Exclusive, record(it)), LIMIT - 2),
        (|it| claim(it, Exclusive, record(it / 2)), LIMIT / 2 - 1),
        (|it| claim(0, Exclusive, record(it)), LIMIT - 2),
        (|it| claim(it, Shared, (it, u64::MAX)), LIMIT - 2),
        // Ten processes' threads, and two writers that keep a backlog in being.
        (
            |it| {
                if it < LIMIT - 4 { claim(it % 10, Shared, ALL) } else { claim(it, Exclusive, ALL) }
            },
            LIMIT - 4,
        ),
    ];
    for (wanted, served) in crowds {
        let (mut shard, ino) =
            crowded(vec![claim(FIRST, Exclusive, ALL)], (0..LIMIT - 2).map(wanted));
        assert_eq!(unlock_first(&mut shard, ino, ALL), served);
        assert_eq!(unlock_first(&mut shard, ino, ALL), 0);
    }
}

#[test]
fn each_downgrade_may_free_an_earlier_waiter() {
    // Each owner waits to share its own byte and the next owner's, so the last is served first.
    let count = LIMIT / 2 - 1;
    let held =
        (0..=count).map(|it| claim(if it < count { it } else { FIRST }, Exclusive, (it, it)));
    let (mut shard, ino) =
        crowded(held.collect(), (0..count).map(|it| claim(it, Shared, (it, it + 1))));
    assert_eq!(unlock_first(&mut shard, ino, ALL), count);
}

#[test]
fn waiters_that_only_the_queue_holds_up_cost_no_search_of_it() {
    let half = LIMIT / 2;
    let wanted =
        (0..LIMIT - 1).map(|it| claim(it, Exclusive, if it == half { ALL } else { record(it) }));
    let (mut shard, ino) = crowded(vec![claim(FIRST, Exclusive, (0, 4 * half - 1))], wanted);
    assert_eq!(unlock_first(&mut shard, ino, record(0)), 1);
}

#[test]
fn an_expiry_removes_and_serves_in_one_sweep() {
    let wanted = (0..LIMIT - 1).map(|it| claim(it, Exclusive, record(it / 10)));
    let (mut shard, ino) = crowded(vec![claim(FIRST, Exclusive, ALL)], wanted);
    let expire =
        |node| Expired { session: SessionId { node: NodeId(node), incarnation: 1 }, number: 1 };
    shard.apply(Command::fence(1, (1..11).map(expire).collect(), Vec::new()));
    assert_eq!(apply_cheaply(&mut shard, Command::Settle { through: 1 }), LIMIT / 10);
    assert!(shard.records().waiters(ino).is_empty());
}
