//! A blackout loses nothing while the old disks and the silent voters are two at most.

use super::{NOTHING_LOST, Probation, Rule::*};
use crate::{refute, verify};

#[test]
fn going_on_without_one_voter_loses_nothing_though_a_disk_is_old() {
    verify(Probation { struck: 4..=5, old_disks: 1, silent: 1, elections: [1, 1], without: None });
}

#[test]
fn two_old_disks_lose_nothing_if_every_voter_answers() {
    verify(Probation { struck: 4..=5, old_disks: 2, silent: 0, elections: [0, 1], without: None });
}

/// The first is why two silent voters take an operator, and the second why one is given a minute.
#[test]
fn a_third_failure_in_a_blackout_can_lose_an_entry() {
    for (old_disks, silent) in [(1, 2), (2, 1)] {
        let model =
            Probation { struck: 4..=5, old_disks, silent, elections: [0, 1], without: None };
        assert_eq!(refute(model), Some(NOTHING_LOST));
    }
}

#[test]
fn every_rule_of_the_probation_is_needed() {
    let cases = [(Floor, [0, 1]), (Abstain, [1, 0]), (Leap, [0, 1]), (Fence, [0, 1])];
    for (rule, elections) in cases {
        print!("without {rule:?}, ");
        let model =
            Probation { struck: 4..=5, old_disks: 1, silent: 1, elections, without: Some(rule) };
        assert_eq!(refute(model), Some(NOTHING_LOST), "{rule:?}");
    }
}

fn lone_restart(elections: [u8; 2], without: Option<super::Rule>) -> Probation {
    Probation { struck: 1..=1, old_disks: 1, silent: 1, elections, without }
}

#[test]
fn an_old_disk_that_restarts_alone_loses_nothing_only_if_it_asks_the_leader() {
    verify(lone_restart([0, 2], None));
    assert_eq!(refute(lone_restart([0, 1], Some(AskLeader))), Some(NOTHING_LOST));
}

#[test]
fn a_forgotten_vote_loses_nothing_only_if_votes_are_recounted() {
    verify(lone_restart([1, 1], None));
    assert_eq!(refute(lone_restart([1, 0], Some(Recount))), Some(NOTHING_LOST));
}
