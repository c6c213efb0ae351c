//! With all its rules the protocol is safe, and without any one of them it is not.

use super::{Fault::*, NO_LATE_WRITE, NO_STALE_READ, READER, Rule::*, Tokens, WRITER};
use crate::{refute, verify};

#[test]
fn safe_for_a_reader_through_changes_of_both_leaders() {
    let faults = vec![Revocation, NewShardLeader, NewCouncilLeader];
    verify(Tokens { caching: READER, faults, withheld_from: None, without: None });
}

#[test]
fn safe_for_a_reader_through_an_expiry() {
    for faults in [vec![Expiry, NewShardLeader], vec![Expiry, NewCouncilLeader, Revocation]] {
        verify(Tokens { caching: READER, faults, withheld_from: None, without: None });
    }
}

#[test]
fn safe_for_the_writer_through_a_change_of_shard_leader() {
    verify(Tokens {
        caching: WRITER,
        faults: vec![NewShardLeader, NewCouncilLeader],
        withheld_from: None,
        without: None,
    });
}

#[test]
fn safe_for_the_writer_through_the_other_faults() {
    let faults = vec![Revocation, NewCouncilLeader, Expiry];
    verify(Tokens { caching: WRITER, faults, withheld_from: None, without: None });
}

#[test]
fn safe_when_a_supervisor_reports_a_crash() {
    for (caching, faults) in [
        (READER, vec![Crash, Revocation, NewCouncilLeader]),
        (READER, vec![Crash, NewShardLeader]),
        (WRITER, vec![Crash, Expiry]),
    ] {
        verify(Tokens { caching, faults, withheld_from: None, without: None });
    }
}

#[test]
fn every_rule_is_needed() {
    let cases = [
        (RecallFirst, READER, vec![], NO_STALE_READ),
        (GrantNothingMeanwhile, READER, vec![], NO_STALE_READ),
        (ReturnAfterKernel, READER, vec![], NO_STALE_READ),
        (KillGrantsInFlight, READER, vec![], NO_STALE_READ),
        (RecallWhoIsAhead, WRITER, vec![], NO_STALE_READ),
        (KernelWithinWindow, READER, vec![Revocation], NO_STALE_READ),
        (WindowFromSending, READER, vec![Revocation], NO_STALE_READ),
        (AcknowledgeAfterKernel, READER, vec![Revocation], NO_STALE_READ),
        (RevokeWithUnseenNotice, READER, vec![Revocation], NO_STALE_READ),
        (CouncilAssumesTheWorst, READER, vec![Revocation, NewCouncilLeader], NO_STALE_READ),
        (SettleTerm, READER, vec![NewShardLeader], NO_STALE_READ),
        (ShowOnlyWhatIsCalm, READER, vec![NewShardLeader], NO_STALE_READ),
        (CalmAwaitsWhoIsAhead, WRITER, vec![NewShardLeader], NO_STALE_READ),
        (RefuseEarlierTerms, READER, vec![NewShardLeader], NO_STALE_READ),
        (ConfirmOutsideWindow, READER, vec![NewShardLeader], NO_STALE_READ),
        (FenceInApply, READER, vec![Expiry], NO_LATE_WRITE),
        (ExpiryInRequests, READER, vec![Expiry], NO_LATE_WRITE),
        (ExpiryInReturns, READER, vec![Expiry], NO_LATE_WRITE),
        (ExpiryInAnnouncements, READER, vec![Expiry, NewShardLeader], NO_LATE_WRITE),
        (SettleExpiry, WRITER, vec![Expiry], NO_STALE_READ),
        (ReportAfterKernel, READER, vec![Crash, Revocation], NO_STALE_READ),
        (ReportOnlyTheDead, READER, vec![Crash, Revocation], NO_STALE_READ),
    ];
    for (rule, caching, faults, broken) in cases {
        print!("without {rule:?}, ");
        assert_eq!(
            refute(Tokens { caching, faults, withheld_from: None, without: Some(rule) }),
            Some(broken),
            "{rule:?}"
        );
    }
}

#[test]
fn safe_when_the_value_is_withheld_from_either_mount() {
    for (caching, who) in [(READER, READER), (READER, WRITER), (WRITER, WRITER)] {
        let faults = vec![NewShardLeader];
        verify(Tokens { caching, faults, withheld_from: Some(who), without: None });
    }
}

#[test]
fn every_rule_of_withholding_is_needed() {
    let cases = [
        (PromiseOnlyIfUnheld, READER),
        (PromiseOnlyWhenServing, READER),
        (GrantNothingWithheld, READER),
        (ConfirmWhatIsWithheld, READER),
        (HonourPromiseInFlight, READER),
        (LiftPromiseInLog, READER),
        (OutlastConfirmations, READER),
        (OthersSettleFirst, WRITER),
    ];
    for (rule, who) in cases {
        print!("without {rule:?}, ");
        let (faults, withheld_from) = (vec![NewShardLeader], Some(who));
        let model = Tokens { caching: READER, faults, withheld_from, without: Some(rule) };
        assert_eq!(refute(model), Some(NO_STALE_READ), "{rule:?}");
    }
}
