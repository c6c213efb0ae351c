//! The daemon's end of the supervision. Keeping it up to date takes no system call.

use std::{
    fs, io,
    os::{fd::AsFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::{Arc, atomic::Ordering::SeqCst},
};

use baton_host::Time;
use baton_wire::Ino;

use super::{Latch, MOUNTPOINT_VARIABLE, Supervisor, table::Shared};
use crate::{
    crash::{Ledger, Pages},
    kernel::{device::Device, mount},
};

/// It works even when an upgrade has replaced the file that this process was started from.
const THIS_BINARY: &str = "/proc/self/exe";

pub struct Watch {
    how: Supervisor,
    device: Arc<Device>,
    mountpoint: PathBuf,
    shared: Shared,
    free: Vec<u32>,
    ledger: Ledger,
    process: Option<Child>,
}

impl Watch {
    pub fn start(how: Supervisor, device: Arc<Device>, mountpoint: &Path) -> io::Result<Self> {
        let shared = Shared::create()?;
        let connection = mount::connection_at(mountpoint)?.unwrap_or(0);
        shared.table().connection.store(connection.into(), SeqCst);
        shared.table().daemon.store(std::process::id().into(), SeqCst);
        shared.table().owner.store(how.owner, SeqCst);
        let mountpoint = mountpoint.to_owned();
        let (ledger, free) = (Ledger::default(), Vec::new());
        let mut watch = Self { how, device, mountpoint, shared, free, ledger, process: None };
        watch.ensure_supervisor()?;
        Ok(watch)
    }

    pub fn window_moved(&self, until: Time) {
        self.shared.table().window_end.store(until.0, SeqCst);
    }

    pub fn renewed(&self, until: Time) {
        self.shared.table().heard_until.store(until.0, SeqCst);
    }

    pub fn heard_until(&self) -> Time {
        Time(self.shared.table().heard_until.load(SeqCst))
    }

    pub fn latch(&self, slot: u32) -> &Latch {
        &self.shared.table().latches[slot as usize]
    }

    /// Whether any size has been inflated since the last call.
    pub fn has_inflated(&self) -> bool {
        self.shared.table().has_inflated.swap(0, SeqCst) != 0
    }

    /// Gives the slot to pass to [`Self::remove`], unless all are taken.
    pub fn add(&mut self, ino: Ino) -> Option<u32> {
        let table = self.shared.table();
        let slot = self.free.pop().map_or(table.slots_used.load(SeqCst), u64::from);
        table.slots.get(slot as usize)?.store(ino.0, SeqCst);
        table.slots_used.fetch_max(slot + 1, SeqCst);
        Some(slot as u32)
    }

    pub fn has_files(&self) -> bool {
        self.shared.table().slots_used() > self.free.len()
    }

    /// Touch the slot's latch first.
    pub fn remove(&mut self, slot: u32) {
        self.latch(slot).set_floor(None);
        self.latch(slot).clear_due();
        self.shared.table().slots[slot as usize].store(0, SeqCst);
        self.free.push(slot);
    }

    pub fn with_ledger(&mut self, write: impl FnOnce(&mut Ledger, &Pages)) {
        write(&mut self.ledger, &self.shared.table().ledger);
    }

    pub fn connection(&self) -> u32 {
        self.shared.table().connection.load(SeqCst) as u32
    }

    pub fn survives_crashes(&self) -> bool {
        self.how.survives_crashes
    }

    /// Call it regularly. It replaces a supervisor that has ended, but gives whoever killed it one
    /// round in which to kill this process too, unless the window has ended.
    pub fn tend(&mut self, now: Time) {
        let was_missing = self.process.is_none();
        self.check();
        let is_needed = self.shared.table().window_end.load(SeqCst) <= now.0;
        if (was_missing || is_needed)
            && self.device.is_connected()
            && let Err(error) = self.ensure_supervisor()
        {
            tracing::error!(%error, "mapped files could become stale if this node lost touch");
        }
    }

    /// Says so, once, if the supervisor has ended.
    fn check(&mut self) {
        if let Some(Ok(Some(status))) = self.process.as_mut().map(Child::try_wait) {
            tracing::warn!(%status, "the mount's supervisor has ended; starting another");
            self.process = None;
            let table = self.shared.table();
            table.can_keep.store(false.into(), SeqCst);
            table.latches.iter().take(table.slots_used()).for_each(Latch::end_inflation);
        }
    }

    pub fn ensure_supervisor(&mut self) -> io::Result<()> {
        self.check();
        if self.process.is_some() {
            return Ok(());
        }
        let mut command = Command::new(THIS_BINARY);
        command.arg0(std::env::args_os().next().unwrap_or_default()).args(&self.how.args);
        command.envs(self.how.env.iter().cloned()).env(MOUNTPOINT_VARIABLE, &self.mountpoint);
        command.stdin(self.shared.file.try_clone()?);
        command.stdout(self.device.as_fd().try_clone_to_owned()?).current_dir("/");
        let child = command.spawn().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot start the mount's supervisor: {error}"))
        })?;
        let pid = self.process.insert(child).id();
        self.how.pid_file.iter().try_for_each(|file| fs::write(file, format!("{pid}\n")))
    }

    pub fn can_keep(&self) -> bool {
        self.shared.table().can_keep.load(SeqCst) != 0
    }

    /// The supervisor will give this to the next daemon, once this one has gone.
    pub fn leave_behind(&mut self, handover: &[u8]) -> io::Result<()> {
        self.check();
        if !self.can_keep() {
            return Err(io::Error::other("the mount's supervisor is not there to keep it"));
        }
        self.shared.put_handover(handover)
    }
}
