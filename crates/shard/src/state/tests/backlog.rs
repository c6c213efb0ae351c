//! A queue with a backlog serves its waiters just as one that is all in its file's record.

use baton_wire::{
    Level,
    fs::{
        Lock, LockFamily,
        LockMode::{self, Exclusive, Shared, Unlock},
    },
    shard::Handoff,
};

use super::*;
use crate::state::{locks::Claim, records::Space};

#[derive(Clone, Copy, Debug)]
enum Event {
    Request(LockMode, (u64, u64)),
    /// By whoever has held a lock longest.
    Unlock,
    Cancel,
    Overtake,
    Fence,
    Settle,
}

fn events() -> impl Strategy<Value = Vec<(u32, Event)>> {
    let mode = prop::sample::select(vec![Exclusive, Exclusive, Shared]);
    let range = prop::sample::select(vec![(0, 1), (0, 1), (0, 1), (1, 2), (3, 3)]);
    let event = prop_oneof![
        12 => (mode, range).prop_map(|(mode, range)| Event::Request(mode, range)),
        4 => Just(Event::Unlock),
        3 => prop::sample::select(vec![Event::Cancel, Event::Overtake, Event::Fence, Event::Settle]),
    ];
    prop::collection::vec((0..24u32, event), 0..120)
}

pub(super) fn range(mode: LockMode, (start, end): (u64, u64)) -> Lock {
    Lock { family: LockFamily::Range, owner: 1, pid: 1, mode, start, end }
}

pub(super) fn request(ino: Ino, lock: Lock) -> Change {
    Change::Lock { ino, lock, wait: true, handoff: Handoff::default() }
}

pub(super) fn with_file() -> (Shard, Ino) {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    (shard, ino)
}

fn command(shard: &Shard, ino: Ino, node: u32, event: Event) -> Command {
    let session = SessionId { node: NodeId(node), incarnation: 1 };
    let waiter = shard.records().waiters(ino).into_iter().find(|it| it.claim.session == session);
    let ticket = waiter.map_or(0, |it| it.ticket);
    let through = shard.records().expiries().fenced + 1;
    let submit =
        |session, change| Command::Change(Box::new(Order { session, ..*shard.rehearse(change) }));
    match event {
        // In a backlog, a waiter does not pass others just because its owner is ahead of them with another wish.
        Event::Request(mode, bytes) => {
            submit(session, request(ino, waiter.map_or(range(mode, bytes), |it| it.claim.lock)))
        }
        Event::Unlock => {
            let holder = shard.records().locks(ino).held.first().map_or(session, |it| it.session);
            submit(holder, request(ino, range(Unlock, (0, 9))))
        }
        Event::Cancel => submit(session, Change::CancelLock { ino, ticket }),
        Event::Overtake => Command::Overtake { ino, ticket },
        Event::Fence => {
            Command::fence(through, vec![Expired { session, number: through }], Vec::new())
        }
        Event::Settle => Command::Settle { through: through - 1 },
    }
}

proptest! {
    #[test]
    fn a_backlog_changes_nobodys_turn(events in events()) {
        let ((mut new, ino), (old, _)) = (with_file(), with_file());
        let state = |shard: &Shard| {
            let waiters = shard.records().waiters(ino).into_iter();
            (shard.records().locks(ino).held, Vec::from_iter(waiters.map(|it| it.ticket)))
        };
        for (node, event) in events {
            let command = command(&new, ino, node, event);
            let entry = Level(7).encode(&command);
            let served = new.apply(command).served;
            let expected = old.table.apply(&ShardMachine(ShardId(0)), new.index, &entry).unwrap().served;
            prop_assert_eq!((served, state(&new)), (expected, state(&old)));
            for index in [Space::BacklogByLock, Space::BacklogByOwner] {
                let keys = new.records().under::<()>(index.key(), usize::MAX).len();
                prop_assert_eq!(keys, new.records().backlog(ino).count());
            }
        }
    }
}

#[test]
fn a_waiter_that_comes_back_has_its_old_place() {
    let (mut shard, ino) = with_file();
    let lock = |owner, mode| Lock { owner, ..range(mode, (0, 0)) };
    let queued =
        Vec::from_iter((0..20).map(|owner| shard.change(request(ino, lock(owner, Exclusive)))));
    for owner in [1, 12] {
        let Ok(Detail::Queued { ticket, place }) = queued[owner as usize] else { panic!() };
        assert_eq!(shard.change(Change::CancelLock { ino, ticket }), Ok(Detail::Cancelled));
        let handoff = Handoff { place, ..Handoff::default() };
        shard
            .change(Change::Lock { ino, lock: lock(owner, Exclusive), wait: true, handoff })
            .unwrap();
    }
    for owner in 0..20 {
        assert_eq!(shard.records().locks(ino).held[0].lock.owner, owner);
        shard.change(request(ino, lock(owner, Unlock))).unwrap();
    }
}

#[test]
fn the_limit_on_locks_refuses_just_what_would_exceed_it() {
    let (mut shard, ino) = with_file();
    let mut locks = shard.records().locks(ino);
    let claim = |at: u64| Claim { session: SESSION, lock: range(Shared, (4 * at, 4 * at + 2)) };
    locks.held = (0..16 * 1024).map(claim).collect();
    shard.records().put(Space::Locks.of(ino), &locks);
    let mut set = |mode, bytes| shard.change(request(ino, range(mode, bytes)));
    assert_eq!(set(Shared, (1 << 20, 1 << 20)), Err(Errno::NOLCK));
    assert_eq!(set(Unlock, (1, 1)), Ok(Detail::Done));
    assert_eq!(set(Exclusive, (5, 5)), Err(Errno::NOLCK));
    assert_eq!(set(Unlock, (2, 2)), Ok(Detail::Done));
    assert_eq!(set(Shared, (0, u64::MAX)), Ok(Detail::Done));
}

#[test]
fn unlocks_cannot_split_ranges_without_end() {
    let (mut shard, ino) = with_file();
    let mut locks = shard.records().locks(ino);
    let claim = |at: u64| Claim { session: SESSION, lock: range(Shared, (4 * at, 4 * at + 2)) };
    locks.held = (0..128 * 1024).map(claim).collect();
    shard.records().put(Space::Locks.of(ino), &locks);
    assert_eq!(shard.change(request(ino, range(Unlock, (1, 1)))), Err(Errno::NOLCK));
    assert_eq!(shard.change(request(ino, range(Unlock, (0, u64::MAX)))), Ok(Detail::Done));
}
