//! With all its rules a lifetime shows nothing old, and without any one of them it does.

use super::{Lifetimes, NEVER_OLD, Rule::*};
use crate::{refute, verify};

#[test]
fn attributes_are_never_old_through_recalls_lapses_and_suspends() {
    verify(Lifetimes { changes: 3, without: None });
}

#[test]
fn every_rule_of_lifetimes_is_needed() {
    let rules = [
        OnlyValuesSeenInInode,
        OnlyToOwnThreads,
        EndByReply,
        SeeEndLand,
        EndBeforeOwnChange,
        EndBeforeSuspend,
    ];
    for rule in rules {
        print!("without {rule:?}, ");
        assert_eq!(
            refute(Lifetimes { changes: 2, without: Some(rule) }),
            Some(NEVER_OLD),
            "{rule:?}"
        );
    }
}
