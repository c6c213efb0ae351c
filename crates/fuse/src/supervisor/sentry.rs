//! A third process, which drops the mount's pages when neither the daemon nor the supervisor can.
//!
//! Those two often share a fate: they are killed by name, or killed or frozen as a service. So this one has another
//! name, session and control group. It serves nothing and starts no daemon, and it ends with the mount.

use std::{
    fs, io,
    sync::{Arc, atomic::Ordering::SeqCst},
    thread,
    time::Duration,
};

use baton_fuse_coherence::shared::{
    kept::{self, Kept},
    now,
    table::{Shared, Table},
};
use baton_fuse_sys::{device::Device, gate::Gate};
use baton_host::Time;
use rustix::process::{Pid, test_kill_process};

use super::{
    LOOK_EVERY, REPEAT_EVERY, alarm::Alarm, drop_attributes, end_mount, purger::Purger,
    succession::KEEP_LIMIT, warden::Warden,
};

/// How long after the window's end the supervisor is taken to be missing. Other nodes wait for 100 ms.
const GRACE: Duration = Duration::from_millis(20);
/// How often we look for the supervisor's end, once the daemon has gone.
const ORPHAN_POLL: Duration = Duration::from_millis(5);

/// The body of the process. Call it before starting any thread.
pub fn stand_sentry() -> io::Result<()> {
    let stranger = |_| io::Error::other("only a BatonFS node can start its sentry");
    let kept = Kept::receive(io::stdin()).map_err(stranger)?;
    let shared: &Shared = Box::leak(Shared::open(kept.copy_of(kept::TABLE)?)?.into());
    let device = Arc::new(Device::new(kept.copy_of(kept::CONNECTION)?));
    let alarm = Alarm::new(shared.table())?;
    let purger = Purger::new(device.clone());
    let mut sentry = Sentry { table: shared.table(), device, purger, kept };
    if sentry.await_being_alone(&alarm) && sentry.must_end_mount() {
        let mut warden = Warden::default();
        warden.keep(sentry.kept);
        end_mount(sentry.table, &sentry.device, sentry.purger, warden)?;
    }
    Ok(())
}

struct Sentry {
    table: &'static Table,
    device: Arc<Device>,
    purger: Purger,
    kept: Kept,
}

impl Sentry {
    /// False if the mount is passed on, or ends, first.
    fn await_being_alone(&mut self, alarm: &Alarm) -> bool {
        let (mut has_daemon, mut acted_at) = (true, Time(0));
        loop {
            // In this order, since a supervisor marks the table before it exits.
            let is_alone = !has_daemon && !self.has_supervisor();
            while let Ok(kept) = Kept::receive(io::stdin()) {
                self.kept = kept;
            }
            if self.is_relieved() {
                return false;
            }
            if is_alone {
                return true;
            }
            let (heard_until, now) = (Time(self.table.heard_until.load(SeqCst)), now());
            let due = heard_until + GRACE;
            let is_unwatched = now >= due && self.table.watched_until.load(SeqCst) < heard_until.0;
            if is_unwatched && (acted_at < due || now - acted_at >= REPEAT_EVERY) {
                self.hide_pages();
                acted_at = now;
            }
            self.purger.purge(self.table.overdue_files(now - GRACE).into_iter());
            if has_daemon {
                let due = self.table.purges_due().map_or(due, |it| due.min(it + GRACE));
                alarm.set(if now < due { due } else { now + LOOK_EVERY });
                has_daemon = alarm.wait();
            } else {
                thread::sleep(ORPHAN_POLL);
            }
        }
    }

    /// A service manager has copies of the descriptors, with which the next daemon takes the mount over. But a
    /// thread of ours that is stuck in a purge would keep the connection, and so its callers, for ever.
    fn must_end_mount(&self) -> bool {
        self.hide_pages();
        let give_up = now() + KEEP_LIMIT;
        let can_be_taken_over = || Kept::is_deposited() && self.table.is_spent.load(SeqCst) == 0;
        while can_be_taken_over() && now() < give_up || self.has_supervisor() {
            if self.purger.wait(LOOK_EVERY) || self.is_relieved() {
                return false;
            }
        }
        !self.is_relieved()
    }

    fn hide_pages(&self) {
        self.table.round_of_exemptions.store(0, SeqCst);
        if let Some((gate, door)) = self.kept.get(kept::GATE).zip(self.kept.get(kept::DOOR))
            && let Err(error) =
                Gate::of(gate).inspect(Gate::end_exemptions).and_then(|gate| gate.shut(door))
        {
            tracing::error!(%error, "cannot shut the gate");
        }
        self.table.has_sentry_shut_gate.store(true.into(), SeqCst);
        self.purger.purge_again(self.table.read_files());
        drop_attributes(&self.table.ledger, &self.device);
    }

    fn is_relieved(&self) -> bool {
        self.table.is_sentry_relieved.load(SeqCst) != 0 || !self.device.is_connected()
    }

    /// One that has been killed stays a zombie for as long as any thread of its is stuck in the mount.
    fn has_supervisor(&self) -> bool {
        let pid = self.table.supervisor.load(SeqCst);
        let status = fs::read_to_string(format!("/proc/{pid}/status"));
        !status.is_ok_and(|it| it.contains("\nState:\tZ"))
            && Pid::from_raw(pid as i32).is_some_and(|it| test_kill_process(it).is_ok())
    }
}
