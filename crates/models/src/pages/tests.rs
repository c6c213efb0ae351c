//! With all its rules no circle of waits is possible, and without any one of them something goes wrong.

use super::{Calls, NEVER_CROPPED, NEVER_OLD, NO_CIRCLE, NO_READER, Pages, Rule, Rule::*};
use crate::{refute, verify};

const CALLS: Calls = Calls { truncations: 2, opens: 1 };

fn broken_without(without: &'static [Rule], calls: Calls) -> Option<&'static str> {
    print!("without {without:?}, ");
    refute(Pages { calls, exclusive: [false; 2], without })
}

#[test]
fn no_circle_of_waits_is_possible_and_no_storable_page_is_old() {
    verify(Pages { calls: CALLS, exclusive: [false; 2], without: &[] });
}

#[test]
fn exclusive_claims_keep_readers_out_and_every_call_ends() {
    for exclusive in [[true, false], [true, true]] {
        verify(Pages { calls: CALLS, exclusive, without: &[] });
    }
}

#[test]
fn every_rule_for_exclusive_claims_is_needed() {
    let cases: [(&[Rule], _); 3] = [
        (&[FillPurgesOther], NO_READER),
        (&[TruncationSharesToken], NO_CIRCLE),
        (&[SettlingGivesWay], NO_CIRCLE),
    ];
    for (without, broken) in cases {
        let model = Pages { calls: CALLS, exclusive: [true, false], without };
        assert_eq!(refute(model), Some(broken), "{without:?}");
    }
}

#[test]
fn a_yield_that_opens_the_file_hangs_with_no_truncation() {
    let calls = Calls { truncations: 0, ..CALLS };
    assert_eq!(broken_without(&[YieldOpensNothing, ReleaseEndsWait], calls), Some(NO_CIRCLE));
}

#[test]
fn one_truncation_that_waits_for_its_last_page_hangs_with_no_release() {
    let calls = Calls { truncations: 1, opens: 0 };
    assert_eq!(broken_without(&[TruncationSkipsDirtyPage], calls), Some(NO_CIRCLE));
}

#[test]
fn every_other_rule_for_pages_is_needed() {
    let cases: [(&[Rule], _); 15] = [
        (&[OwnerYields], NEVER_OLD),
        (&[YielderGoesThrough], NO_CIRCLE),
        (&[ClaimLeavesTurn], NO_CIRCLE),
        (&[YieldGoesRoundReads], NO_CIRCLE),
        (&[ReleaseEndsWait], NO_CIRCLE),
        (&[SizeRisesFirst], NEVER_CROPPED),
        (&[KnockUnderClaim], NEVER_CROPPED),
        (&[OpenAwaitsKnock], NEVER_CROPPED),
        (&[RefreshGoesRoundReads], NO_CIRCLE),
        (&[WriteBackAwaitsPagesOnly], NO_CIRCLE),
        (&[TruncationKeepsToken], NEVER_CROPPED),
        (&[SettlingFreesToken], NO_CIRCLE),
        (&[OpenAwaitsTruncator], NEVER_CROPPED),
        (&[LengtheningAwaitsKnock], NEVER_CROPPED),
        (&[LengtheningGivesWay], NO_CIRCLE),
    ];
    for (without, broken) in cases {
        assert_eq!(broken_without(without, CALLS), Some(broken), "{without:?}");
    }
}
