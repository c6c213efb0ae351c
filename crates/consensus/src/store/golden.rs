//! The layout of the log file and the state file, and of what replicas say to each other.

use baton_golden::{check_messages, check_stored, types};

use super::{recovery::Record, state::Manifest};
use crate::{membership::Membership, message::Batch};

#[test]
fn golden_log_records_and_manifest() {
    check_stored(types![Vec<(u32, Record)>, Manifest, Membership]);
}

#[test]
fn golden_messages_between_replicas() {
    check_messages(types![Batch]);
}
