//! Whatever a leader proposes, the log lets no change past pages that another mount may store into.

use std::ops::Range;

use super::*;
use crate::state::owners::{ALL, Yielded};

const RIVAL: SessionId = SessionId { node: NodeId(2), incarnation: 1 };
const SIZE: u64 = 10_000;

fn file() -> (Shard, Ino) {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    shard.change(resize(ino, SIZE)).unwrap();
    (shard, ino)
}

fn resize(ino: Ino, size: u64) -> Change {
    Change::SetAttr { ino, set: SetAttr { size: Some(size), ..SetAttr::default() } }
}

fn write(ino: Ino, offset: u64, claim: Option<u64>) -> Change {
    let extents = vec![Extent { offset, data: Data::Inline("x".into()) }];
    let (mtime, times, token, release, strip) = Default::default();
    Change::Write { ino, extents, mtime, times, token, release, strip, claim }
}

impl Shard {
    /// With its last owner's pages taken. Gives the owner afterwards.
    fn claim(&mut self, ino: Ino, session: SessionId, number: u64) -> Owner {
        let yielded = self.records().other_owner(ino, session);
        self.apply(Command::Own { ino, session, number, yielded });
        self.records().owner(ino).unwrap()
    }

    /// `None` if it has no effect, and so has to be proposed again.
    fn change_by(
        &mut self,
        session: SessionId,
        change: Change,
        yielded: Option<(Owner, Range<u64>)>,
    ) -> Option<Result<(), Errno>> {
        let ino = crate::state::owners::file_at_stake(&change).unwrap();
        let mut order = self.rehearse(change);
        order.session = session;
        order.evidence.yielded = yielded.map(|(owner, bytes)| Yielded { owner, bytes });
        order.cleared.change(baton_wire::token::Token::Inode(ino));
        self.apply(Command::Change(order)).receipt.map(|receipt| receipt.outcome.map(drop))
    }

    fn release(&mut self, session: SessionId) {
        self.apply(Command::fence(1, vec![Expired { session, number: 1 }], Vec::new()));
        self.apply(Command::Settle { through: 1 });
    }
}

#[test]
fn a_change_needs_the_pages_that_it_touches_to_have_been_yielded_since_the_last_claim() {
    let (mut shard, ino) = file();
    let before = shard.claim(ino, RIVAL, 1);
    let owner = shard.claim(ino, RIVAL, 2);
    for yielded in [None, Some((before, ALL)), Some((owner, 0..5000)), Some((owner, 5001..SIZE))] {
        assert_eq!(shard.change_by(SESSION, write(ino, 5000, None), yielded), None);
    }
    assert_eq!(shard.change_by(SESSION, Change::Demand { ino }, Some((owner, 0..SIZE))), None);
    let yielded = Some((owner, 5000..5001));
    assert_eq!(shard.change_by(SESSION, write(ino, 5000, None), yielded), Some(Ok(())));
}

#[test]
fn an_append_needs_another_yield_if_the_owner_has_cut_the_file_meanwhile() {
    let (mut shard, ino) = file();
    let yielded = Some((shard.claim(ino, RIVAL, 1), SIZE..u64::MAX));
    assert_eq!(shard.change_by(RIVAL, resize(ino, 100), None), Some(Ok(())));
    let append = Change::Append { ino, data: Data::Inline("x".into()), strip: Default::default() };
    assert_eq!(shard.change_by(SESSION, append, yielded), None);
}

#[test]
fn a_claim_passes_neither_an_owner_that_has_not_yielded_nor_a_writer() {
    let (mut shard, ino) = file();
    let before = shard.claim(ino, RIVAL, 1);
    let owner = shard.claim(ino, RIVAL, 2);
    for yielded in [None, Some(before)] {
        shard.apply(Command::Own { ino, session: SESSION, number: 1, yielded });
        assert_eq!(shard.records().owner(ino), Some(owner));
    }
    assert_eq!(shard.change_by(SESSION, Change::Demand { ino }, Some((owner, ALL))), Some(Ok(())));
    assert_eq!(shard.claim(ino, RIVAL, 3), owner);
}

#[test]
fn a_write_back_is_refused_if_another_node_has_had_the_pages_since_its_claim() {
    let (mut shard, ino) = file();
    for number in [1, 2] {
        shard.claim(ino, SESSION, number);
        assert_eq!(shard.change(write(ino, 0, Some(1))), Ok(Detail::Done));
    }
    shard.claim(ino, RIVAL, 1);
    assert_eq!(shard.change(write(ino, 0, Some(2))), Err(Errno::IO));
    shard.claim(ino, SESSION, 3);
    assert_eq!(shard.change(write(ino, 0, Some(2))), Err(Errno::IO));
    assert_eq!(shard.change(write(ino, 0, Some(3))), Ok(Detail::Done));
}

/// As after a restart that has outlasted the lease.
#[test]
fn a_nodes_next_session_saves_its_stores_only_if_nobody_has_changed_the_file() {
    let (mut shard, ino) = file();
    let next = SessionId { incarnation: 2, ..SESSION };
    shard.claim(ino, SESSION, 1);
    shard.release(SESSION);
    assert_eq!(shard.change_by(next, write(ino, 0, Some(1)), None), Some(Ok(())));
    assert_eq!(shard.change_by(RIVAL, write(ino, 0, None), None), Some(Ok(())));
    assert_eq!(shard.inode(ino).owner, None);
    assert_eq!(shard.change_by(next, write(ino, 0, Some(1)), None), Some(Err(Errno::IO)));
}

#[test]
fn stray_copies_of_an_earlier_claim_and_of_its_end_leave_a_later_claim_alone() {
    let (mut shard, ino) = file();
    let owner = shard.claim(ino, RIVAL, 2);
    assert_eq!(shard.claim(ino, RIVAL, 1), owner);
    shard.apply(Command::Disown { ino, session: RIVAL, number: 1 });
    assert_eq!(shard.records().owner(ino), Some(owner));
    shard.apply(Command::Disown { ino, session: RIVAL, number: 2 });
    assert_eq!(shard.inode(ino).owner, None);
}
