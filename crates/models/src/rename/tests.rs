//! With all its rules a rename is atomic, and without any one of them it is not.

use super::{AT_MOST_ONCE, ATOMIC, Rename, Rule::*, SENDER_IN_STEP};
use crate::{refute, verify};

#[test]
fn atomic_against_a_rival_through_retries_and_a_change_of_leader() {
    verify(Rename { attempts: [2, 2], elections: 1, without: None });
}

#[test]
fn atomic_when_both_leaders_change() {
    verify(Rename { attempts: [2, 1], elections: 2, without: None });
}

#[test]
fn every_rule_is_needed() {
    let cases = [
        (Claim, ATOMIC),
        (CheckSighting, ATOMIC),
        (CommitByIndex, ATOMIC),
        (ResolveKnowsRunning, ATOMIC),
        (ResolveOnlyOwnPast, ATOMIC),
        (ConfirmFinished, ATOMIC),
        (Receipts, AT_MOST_ONCE),
        (SenderHoldsNewName, SENDER_IN_STEP),
        (NoticeDropsBothNames, SENDER_IN_STEP),
    ];
    for (rule, broken) in cases {
        print!("without {rule:?}, ");
        let model = Rename { attempts: [2, 1], elections: 1, without: Some(rule) };
        assert_eq!(refute(model), Some(broken), "{rule:?}");
    }
}
