//! Promise 5: while few enough nodes have failed, the others get answers, and in good time.

use std::time::Duration;

use baton_wire::NodeId;

use crate::history::{Call, is_failure};

/// The hard limit of promise 5.
pub const PROMISED: Duration = Duration::from_secs(30);

/// Calls that never wait for another node's write token or lock.
const NEVER_WAIT_FOR_A_WRITER: [&str; 8] =
    ["lookup", "stat", "list", "make", "create", "link", "remove", "rename"];

/// What the nemesis says that its faults should allow.
#[derive(Clone, Debug)]
pub struct Expectation {
    /// Calls on these nodes may fail.
    pub except: Vec<NodeId>,
    /// The longest wait for a call that needs no write token or lock of a failed node.
    pub names_within: Duration,
    /// The longest wait for any other, except for a lock that living programs are queuing for.
    pub files_within: Duration,
    /// When a second node failed, if that was later than the first. A new council leader starts
    /// every lease afresh, so the limits count again from then, up to the promised time in all.
    pub second_failure: Option<Duration>,
}

impl Expectation {
    pub fn new(except: Vec<NodeId>, names_within: Duration, files_within: Duration) -> Self {
        Self { except, names_within, files_within, second_failure: None }
    }
}

pub fn calls_succeed_in_time(calls: &[Call], expectations: &[Expectation]) -> Result<(), String> {
    for expected in expectations {
        for call in calls.iter().filter(|call| !expected.except.contains(&call.actor.node)) {
            let limit = match call.call {
                "lock" => Duration::MAX,
                name if NEVER_WAIT_FOR_A_WRITER.contains(&name) => expected.names_within,
                _ => expected.files_within,
            };
            let second = expected.second_failure.filter(|at| (call.start..call.end).contains(at));
            let limit = second
                .map_or(limit, |at| limit.max(PROMISED.min(limit.saturating_add(at - call.start))));
            if call.error.is_some_and(is_failure) {
                return Err(format!("a call failed: {call:?}, despite {expected:?}"));
            } else if call.end - call.start > limit {
                return Err(format!("a call took too long: {call:?}, despite {expected:?}"));
            }
        }
    }
    Ok(())
}
