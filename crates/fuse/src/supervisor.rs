//! A second process, which looks after the kernel's end of the mount when the daemon cannot.
//!
//! The kernel never checks a lifetime before it serves a mapping or a splice, so a stopped or
//! cut-off daemon would leave old bytes readable for ever. The daemon therefore publishes, in
//! shared memory, the end of its window and the files that are open. Just before the window
//! ends the supervisor shuts the [gate](baton_fuse_sys::gate), so that no file seems to end early. As it
//! ends it drops their pages, and the next touch waits for the daemon. It drops all attributes too, so
//! that the kernel discards the replies that callers have yet to act on. It also ends the purges that the
//! daemon has begun for a notice and not finished by the end of that window, though another has followed.
//!
//! When the daemon has gone, the supervisor holds the connection, so calls wait. If the daemon left a
//! handover, or a ledger to make one from, both go to its successor. Otherwise the connection is aborted,
//! and calls fail.

mod alarm;
mod appenders;
mod ending;
mod purger;
mod report;
mod sentry;
mod succession;
mod warden;

use std::{
    io,
    os::fd::OwnedFd,
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::Ordering::SeqCst},
    thread,
    time::Duration,
};

pub use appenders::HOLD_APPENDS;
use baton_fuse_coherence::{
    WAKE_MARGIN,
    shared::{
        MOUNTPOINT_VARIABLE,
        kept::{self, Kept},
        ledger::{Entry, Pages},
        now,
        table::{Shared, Table},
    },
};
use baton_fuse_sys::{device::Device, mount};
use baton_host::Time;
use baton_wire::{Ino, fs::Kind, timing::WINDOW};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
pub use sentry::stand_sentry;
pub use succession::{Inheritance, accept, inherit, is_kept, vet_inheritance};

use self::{alarm::Alarm, purger::Purger, succession::Keeper, warden::Warden};
use crate::{crash, dead_mounts::Estate};

/// How often pages are dropped again while the daemon stays outside its window.
const REPEAT_EVERY: Duration = Duration::from_millis(500);
/// How often we look for a new window meanwhile. One whose renewal was slow can be very short.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long before other nodes may go on the gate is shut, and appends are held. A call that meets the gate
/// in that time goes on at once.
pub const LEAD: Duration = Duration::from_millis(100);

/// The body of the supervisor process. Call it before starting any thread. `stand_in` runs a
/// daemon that is known to work, in case the intended successor does not. `reporter` tells the council of
/// a crash, given the session's incarnation as one more argument.
pub fn supervise(stand_in: Command, reporter: Command) -> io::Result<()> {
    let stranger = |_| io::Error::other("only a BatonFS node can start its supervisor");
    let mut warden = Warden::default();
    warden.keep(Kept::receive(io::stdin()).map_err(stranger)?);
    let shared: &Shared = Box::leak(Shared::open(warden.kept.copy_of(kept::TABLE)?)?.into());
    let table = shared.table();
    table.supervisor.store(std::process::id().into(), SeqCst);
    let mountpoint = mountpoint();
    let connection = table.connection.load(SeqCst) as u32;
    let device = Arc::new(Device::new(warden.kept.copy_of(kept::CONNECTION)?));
    let daemon = table.daemon.load(SeqCst) as u32;
    // Opened first: if the daemon is still our parent afterwards, this is the right process.
    let process =
        Pid::from_raw(daemon as i32).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
    let alarm = Alarm::new(table)?;
    let purger = Purger::new(device.clone());
    succession::accept_offer(&mut warden.kept)?;
    table.is_accepted.store(true.into(), SeqCst);
    let keeper = Keeper::listen(table.owner.load(SeqCst), connection)
        .inspect(|_| table.can_keep.store(true.into(), SeqCst))
        .inspect_err(|error| tracing::warn!(%error, "the mount cannot be kept through a restart"))
        .ok();

    watch_over(table, &device, &purger, &mut warden, &alarm);

    let was_gate_clear = warden.is_open() && warden.gate().is_some_and(|it| !it.has_waiters());
    if device.is_connected() {
        warden.set_open(false);
        warden.allow_exemptions(table, 0);
    }
    purger.purge(table.read_files());
    drop_attributes(&table.ledger, &device);
    table.watched_until.store(u64::MAX, SeqCst);
    alarm.relax();
    let is_in_place =
        || mount::connection_at(&mountpoint).map_or(true, |it| it == Some(connection));
    let cannot_keep = |error: &_| tracing::error!(%error, "cannot keep the mount");
    if let Some(listening) = &keeper
        && device.is_connected()
        && let Some((handover, ready_at)) =
            legacy(shared, &device, process.as_ref().map(|it| (daemon, it)))
        && warden
            .hold_appends_for_successor(shared, was_gate_clear)
            .inspect_err(cannot_keep)
            .is_ok()
    {
        warden.fail_its_waiters(table);
        if matches!(shared.handover(), Ok(None)) && warden.is_shut() {
            report::report_crash(table, &device, &purger, reporter, ready_at);
        }
        thread::sleep(ready_at - now());
        if let Some(successor) =
            listening.pass_on(&device, is_in_place, (&handover, &warden.kept), stand_in)
        {
            table.is_sentry_relieved.store(true.into(), SeqCst);
            table.is_spent.store(true.into(), SeqCst);
            // The successor does nothing until we hang up, and its own supervisor will want the name.
            drop((keeper, successor));
            warden.retire();
            return Ok(());
        }
    }
    // A successor waits for us meanwhile, as long as we listen.
    end_mount(table, &device, purger, warden)
}

fn mountpoint() -> PathBuf {
    std::env::var_os(MOUNTPOINT_VARIABLE).unwrap_or_default().into()
}

/// If a supervisor is killed in the middle of this, the sentry does all of it again.
fn end_mount(
    table: &'static Table,
    device: &Arc<Device>,
    purger: Purger,
    warden: Warden,
) -> io::Result<()> {
    table.is_spent.store(true.into(), SeqCst);
    let is_purged = ending::wind_up(table, device, purger, warden);
    let connection = table.connection.load(SeqCst) as u32;
    // While we hold a live connection, its number cannot have passed to another mount.
    if device.is_connected() {
        if is_purged {
            Estate::of(connection).note_purged();
        }
        mount::abort_connection(&mountpoint(), connection)?;
    }
    table.is_sentry_relieved.store(true.into(), SeqCst);
    Ok(())
}

/// It returns once the daemon has gone.
fn watch_over(
    table: &'static Table,
    device: &Device,
    purger: &Purger,
    warden: &mut Warden,
    alarm: &Alarm,
) {
    let (mut held_for, mut purged_for, mut purged_at) = (None, None, Time(0));
    loop {
        while let Ok(kept) = Kept::receive(io::stdin()) {
            warden.keep(kept);
        }
        // In this order, since the daemon tells of a doubt before the window that follows it.
        let heard_until = Time(table.heard_until.load(SeqCst));
        let sure_until = table.doubts_due().map_or(heard_until, |due| due.min(heard_until));
        let purges_due = table.purges_due().unwrap_or(heard_until);
        let now = now();
        let is_sure = now + LEAD < sure_until;
        let next_look = if is_sure { sure_until - LEAD } else { now + LOOK_EVERY };
        // Before any work, so that a stop in the middle of that is ended too.
        let ends = [sure_until, purges_due, heard_until - LEAD, heard_until];
        alarm.set(ends.into_iter().filter(|end| *end > now).fold(next_look, Time::min));
        if table.has_sentry_shut_gate.swap(0, SeqCst) != 0 {
            warden.set_open(false);
            warden.allow_exemptions(table, 0);
        }
        let may_open = is_sure && table.daemon.load(SeqCst) != 0;
        let loss = table.gate_stays_shut.load(SeqCst);
        warden.set_open(may_open && loss == 0);
        warden.allow_exemptions(table, if may_open { loss } else { 0 });
        table.is_gate_open.store(warden.is_open().into(), SeqCst);
        let has_just_lapsed =
            heard_until <= now && purged_for.replace(heard_until) != Some(heard_until);
        let overdue = table.overdue_files(now);
        if has_just_lapsed {
            purger.purge(table.read_files());
            purged_at = now;
        } else if !overdue.is_empty() {
            purger.purge(overdue.into_iter());
        } else if heard_until <= now && now - purged_at >= REPEAT_EVERY {
            purger.purge_again(table.read_files());
            purged_at = now;
        }
        if has_just_lapsed {
            drop_attributes(&table.ledger, device);
        }
        table.watched_until.store(now.0, SeqCst);
        // Ahead of time, since each file takes a thread, and then again for those that have been opened since.
        // While one file's doubt stands, the others are let go, and must be held again before the window ends.
        let ending = (heard_until <= now + LEAD).then_some(heard_until);
        let stage = (sure_until, sure_until <= now, ending);
        if !is_sure && held_for.replace(stage) != Some(stage) || has_just_lapsed {
            // Neither the gate nor the purge must wait for them.
            let until = [heard_until - LEAD, heard_until].into_iter().find(|it| *it > now);
            warden.hold_appends(table, until);
        }
        if !alarm.wait() {
            break;
        }
    }
    while let Ok(kept) = Kept::receive(io::stdin()) {
        warden.keep(kept);
    }
}

/// This also voids the replies that callers have yet to act on. And it puts every cached name out of
/// reach, since a walk checks a directory's permissions before it uses a name there.
fn drop_attributes(ledger: &Pages, device: &Device) {
    device.drop_attr(Ino::ROOT.into());
    for are_directories in [true, false] {
        for entry in ledger.entries() {
            if let Entry::References { node, kind, .. } = entry
                && (kind == Kind::Dir) == are_directories
            {
                device.drop_attr(node);
            }
        }
    }
}

/// The handover that the daemon left, or else one that is made from its ledger, and when it may be passed on.
fn legacy(
    shared: &Shared,
    device: &Device,
    daemon: Option<(u32, &OwnedFd)>,
) -> Option<(Vec<u8>, Time)> {
    if let Some(handover) = shared.handover().ok()? {
        return Some((handover, Time(0)));
    }
    let salvaged = crash::salvage(&shared.table().ledger, device, daemon, now());
    let failed = |error: &_| tracing::error!(%error, "cannot keep the mount through this crash");
    let handover = salvaged.inspect_err(failed).ok()??;
    tracing::warn!("the daemon has crashed; its mount is being kept for the next");
    // The successor cannot take back lifetimes that it does not know of, so they must be over.
    // One may have begun only just now.
    let over = Time(shared.table().window_end.load(SeqCst)).max(now() + WINDOW - WAKE_MARGIN);
    Some((handover.encode(), over))
}
