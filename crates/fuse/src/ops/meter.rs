//! Counts and times requests.

use std::{cell::RefCell, rc::Rc};

use baton_client::Client;
use baton_fuse_coherence::Waits;
use baton_fuse_proto::request::{Op, Request};
use baton_wire::{
    Role,
    activity::{Activity, GetActivity, GetWaits, Work},
    recent::{Details, GetRecent, Origin, Recent},
};

/// Starts answering questions about the waits and the last requests, and about the totals, which the caller keeps up.
pub fn publish(client: &Client, waits: Waits) -> Rc<RefCell<Activity>> {
    let activity = Rc::<RefCell<Activity>>::default();
    let (totals, mount) = (activity.clone(), client.clone());
    client.rpc().serve(move |from, GetActivity| {
        let (is_renewing, traffic) = (mount.is_renewing(), mount.shard_traffic());
        let now = Activity { is_renewing, traffic, ..totals.borrow().clone() };
        std::future::ready((from.role == Role::Admin).then_some(now))
    });
    let ring = waits.ring.clone();
    client.rpc().serve(move |from, ask: GetRecent| {
        std::future::ready(if from.role == Role::Admin {
            ring.list(ask)
        } else {
            Recent::default()
        })
    });
    client.rpc().serve(move |from, ask: GetWaits| {
        std::future::ready(if from.role == Role::Admin { waits.list(ask) } else { Vec::new() })
    });
    activity
}

/// `None` for what no program waits for, and for locks, whose time is another program's.
pub fn work(op: &Op) -> Option<Work> {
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

/// FUSE's name for the request.
pub fn kind(op: &Op) -> &'static str {
    match op {
        Op::Init { .. } => "INIT",
        Op::Lookup(_) => "LOOKUP",
        Op::Forget(_) => "FORGET",
        Op::GetAttr(_) => "GETATTR",
        Op::SetAttr(_) => "SETATTR",
        Op::ReadLink => "READLINK",
        Op::Symlink { .. } => "SYMLINK",
        Op::Mknod(args, _) if args.mode & libc::S_IFMT == libc::S_IFDIR => "MKDIR",
        Op::Mknod(..) => "MKNOD",
        Op::Link(..) => "LINK",
        Op::Remove { directory: true, .. } => "RMDIR",
        Op::Remove { .. } => "UNLINK",
        Op::Rename(..) => "RENAME",
        Op::Open(_) => "OPEN",
        Op::Create(..) => "CREATE",
        Op::Read(_) => "READ",
        Op::Write(..) => "WRITE",
        Op::Fallocate(_) => "FALLOCATE",
        Op::Seek(_) => "LSEEK",
        Op::Fsync { .. } => "FSYNC",
        Op::Flush(_) => "FLUSH",
        Op::Release { .. } => "RELEASE",
        Op::OpenDir => "OPENDIR",
        Op::ReadDir { plus: true, .. } => "READDIRPLUS",
        Op::ReadDir { .. } => "READDIR",
        Op::ReleaseDir { .. } => "RELEASEDIR",
        Op::SetXattr { value: None, .. } => "REMOVEXATTR",
        Op::SetXattr { .. } => "SETXATTR",
        Op::GetXattr { .. } => "GETXATTR",
        Op::ListXattr { .. } => "LISTXATTR",
        Op::TestLock(_) => "GETLK",
        Op::Lock { wait: true, .. } => "SETLKW",
        Op::Lock { .. } => "SETLK",
        Op::Interrupt { .. } => "INTERRUPT",
        Op::Statfs => "STATFS",
        Op::SyncAll => "SYNCFS",
        Op::Nothing | Op::Refused(_) => "OTHER",
    }
}

pub fn details(request: &Request, op: &Op, is_ours: bool) -> Details {
    let bytes = match op {
        Op::Read(io) | Op::Write(io, _) => Some((io.offset, io.size)),
        _ => None,
    };
    let origin = if is_ours { Origin::Daemon } else { Origin::User(request.caller.uid) };
    Details { ino: Some(request.ino), thread: Some(request.pid), origin, bytes, error: None }
}
