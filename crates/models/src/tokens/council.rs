//! The council: notices, windows, and when a notice has settled.

use super::{Fault, READER, Rule, State, Tokens, Version, WRITER, Who, when};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Expire,
    NewLeader,
}

pub const ACTIONS: [Action; 2] = [Action::Expire, Action::NewLeader];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Council {
    pub version: Version,
    /// The versions that the notices made.
    pub term_notice: Option<Version>,
    pub expiry_notice: Option<Version>,
    pub leases: [Lease; 2],
    has_new_leader: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lease {
    pub revocation_notice: Option<Version>,
    /// The mount may have seen the revocation.
    pub was_shown_revocation: bool,
    pub acknowledged: Version,
    /// The windows that have not lapsed, a bit for each version.
    open: u8,
    /// Those of them that an earlier council leader opened, unknown to this one.
    inherited: u8,
}

impl Council {
    pub fn post_notice(&mut self) -> Version {
        self.version += 1;
        self.version
    }

    pub fn shows_expiry(&self, version: Version) -> bool {
        self.expiry_notice.is_some_and(|notice| notice <= version)
    }

    pub fn has_had(&self, fault: Fault) -> bool {
        match fault {
            Fault::Revocation => self.leases.iter().any(|lease| lease.revocation_notice.is_some()),
            Fault::NewShardLeader => self.term_notice.is_some(),
            Fault::NewCouncilLeader => self.has_new_leader,
            Fault::Expiry => self.expiry_notice.is_some(),
            Fault::Crash => self.leases.iter().any(|lease| lease.acknowledged == Version::MAX),
        }
    }

    /// Answers a renewal with the current map, and unless the session has expired, a window.
    pub fn renew(&mut self, who: Who, acknowledged: Version) {
        let has_expired = who == WRITER && self.expiry_notice.is_some();
        let lease = &mut self.leases[who];
        lease.acknowledged = lease.acknowledged.max(acknowledged);
        lease.was_shown_revocation = lease.revocation_notice.is_some();
        if !has_expired {
            lease.open |= 1 << self.version;
        }
    }
}

impl Lease {
    pub fn is_open(&self, window: Version) -> bool {
        self.open & 1 << window != 0
    }

    /// Windows lapse in the order in which they were opened.
    pub fn lapse(&mut self) -> Option<Version> {
        let oldest = self.open.trailing_zeros() as Version;
        when(self.open != 0)?;
        self.open &= !(1 << oldest);
        self.inherited &= self.open;
        Some(oldest)
    }
}

impl Tokens {
    pub(super) fn has_settled_for(&self, council: &Council, who: Who, notice: Version) -> bool {
        let lease = &council.leases[who];
        let is_blind = lease.inherited != 0 && self.obeys(Rule::CouncilAssumesTheWorst);
        let older_windows = lease.open & !lease.inherited & ((1 << notice) - 1);
        lease.acknowledged >= notice || (!is_blind && older_windows == 0)
    }

    pub(super) fn has_settled(&self, council: &Council, notice: Version) -> bool {
        [WRITER, READER].into_iter().all(|who| self.has_settled_for(council, who, notice))
    }

    pub(super) fn council_step(&self, state: &mut State, action: Action) -> Option<()> {
        let council = &mut state.council;
        let fault = match action {
            Action::Expire => Fault::Expiry,
            Action::NewLeader => Fault::NewCouncilLeader,
        };
        when(self.suffers(fault) && !council.has_had(fault))?;
        match action {
            // At any moment: safety does not depend on how long a lease is.
            Action::Expire => council.expiry_notice = Some(council.post_notice()),
            Action::NewLeader => {
                council.has_new_leader = true;
                for lease in &mut council.leases {
                    (lease.inherited, lease.acknowledged) = (lease.open, 0);
                    lease.was_shown_revocation = lease.revocation_notice.is_some();
                }
            }
        }
        Some(())
    }
}
