//! Holds an operator's answer back until the [policy](crate::policy) is on enough disks.

use std::{cell::RefCell, time::Duration};

use super::Leader;
use crate::policy::Policy;

const POLL: Duration = Duration::from_millis(5);

/// The latest policy, and the first version that this leader saw it in. A request that is repeated must
/// not wait for an ever later one.
#[derive(Default)]
pub struct Latest(RefCell<Option<(Policy, u64)>>);

impl Leader {
    /// Waits for most storage nodes, or for all that are in touch if those are fewer.
    pub async fn await_policy_stored(&self) {
        let version = self.policy_version();
        while !self.roster.borrow().is_widely_stored(self.council.state().map(), version) {
            self.host().sleep(POLL).await;
        }
    }

    fn policy_version(&self) -> u64 {
        let (state, mut latest) = (self.council.state(), self.policy.0.borrow_mut());
        let policy = Policy::of(state.map());
        latest.take_if(|(known, _)| *known != policy);
        latest.get_or_insert((policy, state.map().version)).1
    }
}
