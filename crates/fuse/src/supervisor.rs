//! A second process, which looks after the kernel's end of the mount when the daemon cannot.
//!
//! The kernel never checks a lifetime before it serves a mapping or a splice, so a stopped or
//! cut-off daemon would leave old bytes readable for ever. The daemon therefore publishes, in
//! shared memory, the end of its window and the files that are open for reading. Once the window
//! has ended the supervisor drops their pages, and the next touch waits for the daemon. It drops all
//! attributes too, so that the kernel discards the replies that callers have yet to act on.
//! And it makes their [sizes] too large, so that no file seems to end early.
//!
//! When the daemon has gone, the supervisor holds the last descriptor of the connection, so calls
//! wait. If the daemon left a handover, or a ledger to make one from, both go to its successor.
//! Otherwise the connection is aborted, and calls fail.

mod purger;
mod sizes;
mod succession;
mod table;
mod watch;

use std::{
    ffi::OsString,
    io, mem,
    os::fd::{AsFd, OwnedFd},
    path::PathBuf,
    process::Command,
    ptr,
    sync::{Arc, atomic::Ordering::SeqCst},
    thread,
    time::Duration,
};

use baton_host::Time;
use baton_wire::{Ino, fs::Kind};
use rustix::{
    process::{Pid, PidfdFlags, Signal, pidfd_open},
    time::{ClockId, clock_gettime},
};
pub use sizes::{Latch, Seeker, is_inflated};
pub use succession::inherit;
pub use watch::Watch;

use self::{purger::Purger, sizes::Inflater, succession::Keeper, table::Shared};
use crate::{
    crash,
    dead_mounts::Estate,
    kernel::{device::Device, mount},
};

/// How often pages are dropped again while the daemon stays outside its window.
const REPEAT_EVERY: Duration = Duration::from_millis(500);
/// How often we look for a new window meanwhile. One whose renewal was slow can be very short.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long a dead daemon's callers wait for the last purge before they get their error.
const LAST_PURGE_LIMIT: Duration = Duration::from_millis(200);
const MOUNTPOINT_VARIABLE: &str = "BATON_SUPERVISED_MOUNT";

/// How to start the supervisor: this same program, in a way that makes it call [`supervise`].
#[derive(Clone, Debug)]
pub struct Supervisor {
    pub args: Vec<OsString>,
    pub env: Vec<(&'static str, OsString)>,
    /// Where to record its process id.
    pub pid_file: Option<PathBuf>,
    /// Tells this node from every other, of any cluster. Only a daemon with the same number can
    /// take the mount over.
    pub owner: u64,
    /// Keep the mount for a successor even if this daemon crashes.
    pub survives_crashes: bool,
}

/// The body of the supervisor process. Call it before starting any thread. `stand_in` runs a
/// daemon that is known to work, in case the intended successor does not.
pub fn supervise(stand_in: Command) -> io::Result<()> {
    let shared: &Shared =
        Box::leak(Shared::open(io::stdin().as_fd().try_clone_to_owned()?)?.into());
    let table = shared.table();
    let mountpoint = PathBuf::from(std::env::var_os(MOUNTPOINT_VARIABLE).unwrap_or_default());
    let connection = table.connection.load(SeqCst) as u32;
    let device = Arc::new(Device::new(io::stdout().as_fd().try_clone_to_owned()?));
    let daemon = table.daemon.load(SeqCst) as u32;
    // Opened first: if the daemon is still our parent afterwards, this is the right process.
    let process =
        Pid::from_raw(daemon as i32).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
    let death = Death::watch(daemon.into())?;
    // Its threads must inherit the mask that `Death` has just set.
    let purger = Purger::new(device.clone());
    let inflater = Inflater::start(table, device.clone())?;
    let keeper = Keeper::listen(table.owner.load(SeqCst), connection)
        .inspect(|_| table.can_keep.store(true.into(), SeqCst))
        .inspect_err(|error| tracing::warn!(%error, "the mount cannot be kept through a restart"));

    let (mut pause, mut purged_for, mut purged_at) = (Duration::ZERO, None, Time(0));
    while !death.happens_within(pause) {
        let heard_until = Time(table.heard_until.load(SeqCst));
        pause = heard_until - now();
        if pause.is_zero() {
            if purged_for.replace(heard_until) != Some(heard_until) {
                purger.purge(table.open_files());
                drop_attributes(&table.ledger, &device);
                purged_at = now();
            } else if now() - purged_at >= REPEAT_EVERY {
                purger.purge_again(table.open_files());
                purged_at = now();
            }
            pause = LOOK_EVERY;
        }
    }

    inflater.free_latches();
    purger.purge(table.open_files());
    drop_attributes(&table.ledger, &device);
    let is_in_place =
        || mount::connection_at(&mountpoint).map_or(true, |it| it == Some(connection));
    if let Ok(keeper) = keeper
        && device.is_connected()
        && let Some(handover) = legacy(shared, &device, process.as_ref().map(|it| (daemon, it)))
        && keeper.pass_on(&device, is_in_place, &handover, stand_in, || inflater.stop())
    {
        return Ok(());
    }
    inflater.finish();
    let give_up = now() + LAST_PURGE_LIMIT;
    let is_purged = purger.wait(LAST_PURGE_LIMIT);
    while inflater.is_busy() && now() < give_up {
        thread::sleep(Duration::from_millis(1));
    }
    // While we hold a live connection, its number cannot have passed to another mount.
    if device.is_connected() {
        if is_purged {
            Estate::of(connection).note_purged();
        }
        mount::abort_connection(&mountpoint, connection)?;
    }
    Ok(())
}

/// This also voids the replies that callers have yet to act on. And it puts every cached name out of
/// reach, since a walk checks a directory's permissions before it uses a name there.
fn drop_attributes(ledger: &crash::Pages, device: &Device) {
    device.drop_attr(Ino::ROOT.into());
    for are_directories in [true, false] {
        for entry in ledger.entries() {
            if let crash::Entry::References { node, kind, .. } = entry
                && (kind == Kind::Dir) == are_directories
            {
                device.drop_attr(node);
            }
        }
    }
}

/// The handover that the daemon left, or else one that is made from its ledger.
fn legacy(shared: &Shared, device: &Device, daemon: Option<(u32, &OwnedFd)>) -> Option<Vec<u8>> {
    if let Some(handover) = shared.handover().ok()? {
        return Some(handover);
    }
    let salvaged = crash::salvage(&shared.table().ledger, device, daemon?, now());
    let failed = |error: &_| tracing::error!(%error, "cannot keep the mount through this crash");
    let handover = salvaged.inspect_err(failed).ok()??;
    tracing::warn!("the daemon has crashed; its mount is being kept for the next");
    // The successor cannot take back lifetimes that it does not know of, so they must be over.
    thread::sleep(Time(shared.table().window_end.load(SeqCst)) - now());
    Some(handover.encode())
}

/// The end of the daemon's mount thread. That thread exits even when others, stuck in the kernel
/// behind requests that it will never answer, keep the process and its descriptors alive.
struct Death {
    signals: libc::sigset_t,
    already: bool,
}

impl Death {
    fn watch(daemon: u64) -> io::Result<Self> {
        // SAFETY: a signal set is valid when zeroed, and the calls only touch it.
        let signals = unsafe {
            let mut signals = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGUSR1);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
            signals
        };
        rustix::process::set_parent_process_death_signal(Some(Signal::USR1))?;
        Ok(Self { signals, already: u64::from(std::os::unix::process::parent_id()) != daemon })
    }

    fn happens_within(&self, limit: Duration) -> bool {
        let limit =
            libc::timespec { tv_sec: limit.as_secs() as _, tv_nsec: limit.subsec_nanos().into() };
        // SAFETY: both pointers are valid for the call.
        self.already || unsafe { libc::sigtimedwait(&self.signals, ptr::null_mut(), &limit) } > 0
    }
}

fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
