//! Keeping the mount through a crash of the daemon.
//!
//! A daemon that crashes leaves no handover. So it keeps a *ledger* in the memory that it shares
//! with its supervisor: which ids, handles and lasting absences the kernel has, and which files have something to
//! lose. From that the supervisor makes a handover that assumes the worst of everything else. The
//! session is not passed on, since nobody knows which of its changes were made.

mod queue;

use std::{io, os::fd::OwnedFd};

use baton_client::{Handle, OpenHandle, Stake};
use baton_fuse_coherence::{
    self,
    shared::ledger::{Entry, Pages, absences_in},
};
use baton_fuse_proto::request;
use baton_fuse_sys::{
    device::Device,
    look,
    stack::{self, Progress},
};
use baton_host::{Map, Set, Time};
use baton_wire::Ino;

use crate::{
    handover::Handover,
    ops::{self, Listings},
};

/// Run it in the supervisor, once the daemon's mount thread has gone. `daemon` is its process id
/// and a descriptor for it, unless all of it has gone. `None` if the daemon kept no ledger.
pub fn salvage(
    pages: &Pages,
    device: &Device,
    daemon: Option<(u32, &OwnedFd)>,
    now: Time,
) -> io::Result<Option<Handover>> {
    let Some((features, door)) = pages.heading() else { return Ok(None) };
    let queue = queue::take_over(device, daemon)?;
    let last_try = |entry| match entry {
        Entry::SentBack { thread } if !queue.failed.contains(&thread) => {
            let seen = look::at_blocking(thread, stack::is_changing_name);
            matches!(seen, Ok(true) | Err(look::Unseen::CannotTell)).then_some(thread)
        }
        _ => None,
    };
    let last_tries = Vec::from_iter(pages.entries().filter_map(last_try));
    let requests = Vec::from(queue.kept);
    // No release would ever come for such a handle.
    let is_unborn = |entry: &Entry| matches!(entry, Entry::Handle { opened_by, .. } if queue.unanswered.contains(opened_by));
    let entries: Vec<_> = pages.entries().filter(|entry| !is_unborn(entry)).collect();
    let stake = |entry: &Entry| match *entry {
        Entry::Stake { ino, stake } => Some((ino, stake)),
        _ => None,
    };
    let mut stakes: Set<(Ino, Stake)> = entries.iter().filter_map(stake).collect();
    for entry in &entries {
        if let Entry::Handle { handle, ino, .. } = entry
            && queue.lost_pages.contains(handle)
        {
            stakes.insert((*ino, Stake::Writes));
        }
    }
    let has_lost_locks = stakes.iter().any(|(_, stake)| *stake == Stake::Locks);

    let (mut files, mut handles) = (Map::default(), Vec::new());
    for entry in &entries {
        if let Entry::Handle { handle, ino, file, .. } = *entry {
            let access = file.flags().access();
            let was_locked = stakes.contains(&(ino, Stake::Locks));
            let has_lost_lock = was_locked && file.has_locked;
            let fails_writers =
                [Stake::Writes, Stake::Fence].iter().any(|it| stakes.contains(&(ino, *it)));
            let has_failed =
                file.is_fenced || was_locked || access.write && (has_lost_locks || fails_writers);
            handles.push(OpenHandle {
                handle: Handle(handle),
                ino,
                access,
                has_failed,
                has_lost_lock,
            });
            files.insert(handle, (&file).into());
        }
    }
    let callers = requests.iter().filter_map(|it| Some(request::decode(it)?.0.pid)).collect();
    // No counter has risen faster than once a nanosecond.
    let unused_number = now.0;
    let late_caller = |entry: &Entry| match *entry {
        Entry::InHand { thread, dir }
            if Progress::at_worst(look::at_blocking(thread, stack::progress))
                == Progress::MayBeWaking =>
        {
            Some((thread, dir))
        }
        _ => None,
    };
    let late_callers = Vec::from_iter(entries.iter().filter_map(late_caller));
    let told = |entry: &Entry| match *entry {
        Entry::Forfeits { ino, told } => Some((ino, told)),
        _ => None,
    };
    let forfeits = Map::from_iter(entries.iter().filter_map(told));
    Ok(Some(Handover {
        features: features.into(),
        caches: baton_fuse_coherence::Handover::after_crash(
            door,
            &entries,
            callers,
            &last_tries,
            unused_number,
        ),
        handles: ops::Handover {
            files,
            listings: (&Listings::after_crash(unused_number)).into(),
            lock_ranges: Map::default(),
            notices: Vec::new(),
        },
        client: baton_client::Handover::after_crash(handles, &stakes, &forfeits, unused_number),
        requests,
        is_after_crash: true,
        // The daemon may have known a higher one, but any successor reads this.
        level: baton_wire::Level::SERVED,
        late_callers,
        absences: absences_in(&entries),
        snapshots: None,
    }))
}
