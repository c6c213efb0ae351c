//! Whatever is logged after a waiter has been named heir, nobody else gets its lock before it does.

use baton_wire::{
    fs::{Lock, LockFamily, LockMode},
    shard::Handoff,
};

use super::*;
use crate::state::locks::Claim;

#[derive(Clone, Copy, Debug)]
enum Event {
    Request { lock: Lock, wait: bool },
    Cancel,
    Overtake,
    Fence,
    Settle,
}

/// Each with the node that it concerns, which has one owner.
fn events() -> impl Strategy<Value = Vec<(u32, Event)>> {
    use LockMode::{Exclusive, Shared, Unlock};
    let mode = prop::sample::select(vec![Exclusive, Exclusive, Exclusive, Shared, Unlock]);
    let range = prop::sample::select(vec![(0, 1), (0, 1), (0, 1), (0, 0), (1, 2), (2, 2)]);
    let request =
        (mode, range, prop::bool::weighted(0.8)).prop_map(|(mode, (start, end), wait)| {
            let lock = Lock { family: LockFamily::Range, owner: 1, pid: 1, mode, start, end };
            Event::Request { lock, wait }
        });
    let other =
        prop::sample::select(vec![Event::Cancel, Event::Overtake, Event::Fence, Event::Settle]);
    prop::collection::vec((0..5u32, prop_oneof![2 => request, 1 => other]), 0..16)
}

fn log(shard: &mut Shard, ino: Ino, (node, event): (u32, Event)) {
    let session = SessionId { node: NodeId(node), incarnation: 1 };
    let waiting = shard.records().locks(ino).waiting;
    let ticket = waiting.iter().find(|it| it.claim.session == session).map_or(0, |it| it.ticket);
    let through = shard.records().expiries().fenced + 1;
    let submit = |change| Command::Change(Box::new(Order { session, ..*shard.rehearse(change) }));
    shard.apply(match event {
        Event::Request { lock, wait } => {
            submit(Change::Lock { ino, lock, wait, handoff: Handoff::default() })
        }
        Event::Cancel => submit(Change::CancelLock { ino, ticket }),
        Event::Overtake => Command::Overtake { ino, ticket },
        Event::Fence => {
            Command::fence(through, vec![Expired { session, number: through }], Vec::new())
        }
        // The latest expiry is left unsettled.
        Event::Settle => Command::Settle { through: through.saturating_sub(2) },
    });
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn nobody_comes_between_a_holder_and_its_heir(before in events(), after in events()) {
        let mut shard = Shard::new();
        let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
        before.into_iter().for_each(|event| log(&mut shard, ino, event));
        let locks = shard.records().locks(ino);
        let Some(&holder) = locks.held.first() else { return Ok(()) };
        let unlock = Lock { mode: LockMode::Unlock, ..holder.lock };
        let Some(ticket) = locks.heir(&Claim { lock: unlock, ..holder }) else { return Ok(()) };
        let heir = locks.waiter(ticket).unwrap().claim;
        for (node, mut event) in after {
            if matches!(event, Event::Request { .. } | Event::Cancel) {
                if node == heir.session.node.0 {
                    continue;
                } else if node == holder.session.node.0 {
                    event = Event::Request { lock: unlock, wait: false };
                }
            }
            log(&mut shard, ino, (node, event));
            let locks = shard.records().locks(ino);
            let is_next = locks.held.contains(&holder) && locks.waiter(ticket).is_some();
            let has_it = locks.waiter(ticket).is_none() && locks.held.iter().any(|it| it.session == heir.session);
            prop_assert!(is_next || has_it || shard.records().is_released(heir.session), "{locks:?}");
        }
    }
}
