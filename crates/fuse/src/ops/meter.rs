//! Counts and times requests.

use std::{cell::RefCell, rc::Rc};

use baton_client::Client;
use baton_fuse_coherence::Waits;
use baton_fuse_proto::request::Op;
use baton_wire::{
    Role,
    activity::{Activity, GetActivity, GetWaits, Work},
};

/// Starts answering questions about the waits, and about the totals, which the caller keeps up.
pub(super) fn publish(client: &Client, waits: Waits) -> Rc<RefCell<Activity>> {
    let activity = Rc::<RefCell<Activity>>::default();
    let (totals, mount) = (activity.clone(), client.clone());
    client.rpc().serve(move |from, GetActivity| {
        let (is_renewing, traffic) = (mount.is_renewing(), mount.shard_traffic());
        let now = Activity { is_renewing, traffic, ..totals.borrow().clone() };
        std::future::ready((from.role == Role::Admin).then_some(now))
    });
    client.rpc().serve(move |from, ask: GetWaits| {
        std::future::ready(if from.role == Role::Admin { waits.list(ask) } else { Vec::new() })
    });
    activity
}

/// `None` for what no program waits for, and for locks, whose time is another program's.
pub(super) fn work(op: &Op) -> Option<Work> {
    match op {
        Op::Lookup(..) | Op::GetAttr(..) | Op::ReadLink | Op::Open(..) => Some(Work::Look),
        Op::ReadDir { .. } | Op::GetXattr { .. } | Op::ListXattr { .. } => Some(Work::Look),
        Op::Read(..) | Op::Seek(..) => Some(Work::Read),
        Op::Write(..) | Op::Fallocate(..) => Some(Work::Write),
        Op::Create(..) | Op::Mknod(..) | Op::Symlink { .. } | Op::Link(..) => Some(Work::Change),
        Op::Remove { .. } | Op::Rename(..) | Op::SetAttr(..) | Op::SetXattr { .. } => {
            Some(Work::Change)
        }
        Op::Flush(..) | Op::Fsync { .. } => Some(Work::Sync),
        _ => None,
    }
}
