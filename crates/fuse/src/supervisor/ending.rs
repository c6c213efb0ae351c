//! The end of a mount that no daemon has taken over.
//!
//! Once the connection has been aborted, Linux takes no more notifications, and the gate goes with this
//! process. So first the pages are dropped, and then the files are [poisoned](Device::poison). Meanwhile
//! every request is refused, since a purge waits for each page that is being read or written back.

use std::{
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use baton_fuse_coherence::shared::{now, table::Table};
use baton_fuse_proto::request::{self, Op};
use baton_fuse_sys::{call::Call, caller, connection::BUFFER_LEN, device::Device, gate::Gate};
use baton_wire::Errno;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno as OsError,
};

use super::{Warden, purger::Purger};
use crate::{barrier::Barriers, debts::Debts};

/// A purge sticks for good at a page whose request the daemon had read, before Linux 6.9.
const PURGE_LIMIT: Duration = Duration::from_secs(1);
/// This is for a thread that is stuck, and not for one that is slow.
const LIMIT: Duration = Duration::from_secs(4);
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// True if no page is left, nor any end that `sendfile` could report.
pub fn wind_up(
    table: &'static Table,
    device: &Arc<Device>,
    purger: Purger,
    mut warden: Warden,
) -> bool {
    let (poisoner, is_poisoned) = (device.clone(), Arc::new(AtomicBool::new(false)));
    let has_poisoned = is_poisoned.clone();
    let work = thread::Builder::new().spawn(move || {
        if purger.wait(PURGE_LIMIT) {
            table.read_files().for_each(|ino| poisoner.poison(ino));
            has_poisoned.store(true, SeqCst);
            warden.set_open(true);
        }
        warden.fail_its_waiters(table);
        warden.gate().inspect(|gate| answer_waiters(gate, has_poisoned.load(SeqCst)));
    });
    let debts = open_debts(table, device);
    let (mut buffer, give_up) = (vec![0; BUFFER_LEN], now() + LIMIT);
    while work.as_ref().is_ok_and(|work| !work.is_finished()) && now() < give_up {
        match rustix::io::read(&**device, &mut buffer[..])
            .map(|len| request::decode(&buffer[..len]))
        {
            Ok(Some((request, Op::Open(_))))
                if caller::is_from_process(&request, process::id()) =>
            {
                Gate::answer_open(device, request.unique);
            }
            Ok(Some((_, Op::Forget(_) | Op::Interrupt { .. })) | None) => {}
            Ok(Some((request, op))) if Barriers::is_trip(&request, &op) => {}
            Ok(Some((request, op))) => {
                // First, since whoever may have to finish this in our place will not see a request that has failed.
                if let (Op::Write(..), Some(debts)) = (op, &debts) {
                    debts.note_stores(request.ino);
                }
                device.fail(request.unique, Errno(libc::ENOTCONN));
            }
            Err(OsError::AGAIN) => {
                let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&LOOK_EVERY));
            }
            Err(OsError::NOENT | OsError::INTR) => {}
            // The kernel now refuses the gate's waiters by itself, as they are taken.
            Err(_) => thread::sleep(Duration::from_millis(1)),
        }
    }
    let is_purged = is_poisoned.load(SeqCst) && device.is_connected();
    if is_purged && let Some(debts) = debts {
        // This spares the files that were only read through a mapping an error at their next `fsync`.
        // The next mount, which lists files anew, comes only after the end of this connection.
        let files = table.read_files().take_while(|_| device.is_connected());
        files.for_each(|ino| debts.note_no_more_stores(ino));
    }
    is_purged
}

/// Has the kernel send its unanswered requests again. `None` unless every write-back will then be seen.
fn open_debts(table: &Table, device: &Device) -> Option<Debts> {
    // An attempt to keep the mount through a crash fails some write-backs, which have not been seen here.
    let was_salvaged =
        table.ledger.heading().is_some() && table.watched_until.load(SeqCst) == u64::MAX;
    let names = table.debts.each_ref().map(|it| it.load(SeqCst));
    let sees_all = device.resend().is_ok() && !was_salvaged && !names.contains(&0);
    let debts = sees_all.then(|| Debts::of(names).ok()).flatten();
    if debts.is_none() {
        table.debts.iter().for_each(|name| name.store(0, SeqCst));
    }
    debts
}

/// A call that is let go asks for a poisoned file's pages, and fails like any other. But
/// `copy_file_range` has cut its length to the old size already.
fn answer_waiters(gate: &Gate, is_poisoned: bool) {
    while let taken @ [_, ..] = &gate.take(usize::MAX)[..] {
        for waiter in taken {
            let may_go =
                is_poisoned && Call::if_asleep(waiter.thread).is_some_and(|it| !it.is_copy());
            gate.answer(waiter, if may_go { Ok(()) } else { Err(Errno::IO) });
        }
    }
}
