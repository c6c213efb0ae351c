//! Promise 5: while few enough nodes have failed, the others get answers, and in good time.

use std::time::Duration;

use baton_wire::NodeId;

use crate::history::{Call, is_failure};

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
}

impl Expectation {
    pub fn new(except: Vec<NodeId>, names_within: Duration, files_within: Duration) -> Self {
        Self { except, names_within, files_within }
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
            if call.error.is_some_and(is_failure) {
                return Err(format!("a call failed: {call:?}, despite {expected:?}"));
            } else if call.end - call.start > limit {
                return Err(format!("a call took too long: {call:?}, despite {expected:?}"));
            }
        }
    }
    Ok(())
}
