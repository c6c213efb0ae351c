//! The daemon's end of the supervision. Keeping it up to date takes no system call.

use std::{
    fs, io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::{net::UnixDatagram, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, atomic::Ordering::SeqCst},
    thread,
    time::Duration,
};

use baton_fuse_sys::{aside, device::Device, mount};
use baton_host::Time;
use baton_wire::{Ino, SessionId};
use rustix::{
    process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, kill_process, pidfd_open, waitid},
    thread::gettid,
};

use super::{
    MOUNTPOINT_VARIABLE, SENTRY_COMMAND, Supervisor,
    holders::{Holder, Holders},
    kept::{CONNECTION, Kept, OFFER, SENTRY, TABLE},
    ledger::{Ledger, Pages},
    table::{Shared, THIS_BINARY, Uses},
};

const ACCEPTANCE_POLL: Duration = Duration::from_millis(1);

pub struct Watch {
    how: Supervisor,
    device: Arc<Device>,
    mountpoint: PathBuf,
    shared: Shared,
    kept: Kept,
    free: Vec<u32>,
    ledger: Ledger,
    inherited: Holders,
    process: Option<Process>,
    sentry: Option<Process>,
}

/// A supervisor or a sentry, and the socket through which it gets descriptors.
pub struct Process(pub Child, UnixDatagram);

impl Process {
    pub fn start(how: &Supervisor, mountpoint: &Path, kept: &Kept) -> io::Result<Self> {
        let mut command = Command::new(THIS_BINARY);
        command.arg0(std::env::args_os().next().unwrap_or_default()).args(&how.args);
        Self::spawn(command.envs(how.env.iter().cloned()), mountpoint, kept).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot start the mount's supervisor: {error}"))
        })
    }

    fn spawn(command: &mut Command, mountpoint: &Path, kept: &Kept) -> io::Result<Self> {
        let (ours, theirs) = UnixDatagram::pair()?;
        [&ours, &theirs].into_iter().try_for_each(|end| end.set_nonblocking(true))?;
        kept.send(&ours)?;
        command.env(MOUNTPOINT_VARIABLE, mountpoint);
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).current_dir("/");
        Ok(Self(aside::for_spawn(|| command.spawn())?, ours))
    }

    fn tell(&self, kept: &Kept) {
        // One that cannot be told must be replaced.
        let signal = if kept.send(&self.1).is_ok() { Signal::CONT } else { Signal::KILL };
        let _ = kill_process(Pid::from_child(&self.0), signal);
    }
}

impl Watch {
    /// `kept` has what the last daemon kept, if the mount was its. Nothing watches before [`Self::start`].
    pub fn new(
        how: Supervisor,
        device: Arc<Device>,
        mountpoint: &Path,
        mut kept: Kept,
    ) -> io::Result<Self> {
        let last_table = kept.get(TABLE).map(|it| Holders::read(&it.try_clone_to_owned()?.into()));
        let inherited = last_table.transpose()?.unwrap_or_default();
        if let Ok(last) = kept.copy_of(SENTRY) {
            let reap = move || _ = waitid(WaitId::PidFd(last.as_fd()), WaitIdOptions::EXITED);
            drop(thread::Builder::new().spawn(reap));
            kept.set(SENTRY, None);
        }
        let shared = Shared::create()?;
        let connection = mount::connection_at(mountpoint)?.unwrap_or(0);
        shared.table().connection.store(connection.into(), SeqCst);
        shared.table().daemon.store(std::process::id().into(), SeqCst);
        shared.table().mount_thread.store(gettid().as_raw_pid() as u64, SeqCst);
        shared.table().owner.store(how.owner, SeqCst);
        kept.set(CONNECTION, Some(device.as_fd().try_clone_to_owned()?));
        kept.set(TABLE, Some(shared.file.try_clone()?.into()));
        let mountpoint = mountpoint.to_owned();
        let (ledger, free) = (Ledger::default(), Vec::new());
        Ok(Self {
            how,
            device,
            mountpoint,
            shared,
            kept,
            free,
            ledger,
            inherited,
            process: None,
            sentry: None,
        })
    }

    /// Starts the supervisor. It is the one to accept an `offer`, so that whenever this process dies,
    /// just one of the two supervisors has the mount.
    pub fn start(&mut self, offer: Option<OwnedFd>) -> io::Result<()> {
        self.kept.iter().for_each(|(name, fd)| Kept::deposit(name, Some(fd)));
        let (is_offered, mut kept) = (offer.is_some(), self.kept.clone());
        kept.set(OFFER, offer);
        let mut process = Process::start(&self.how, &self.mountpoint, &kept)?;
        let is_ours = || !is_offered || self.shared.table().is_accepted.load(SeqCst) != 0;
        while !is_ours() && process.0.try_wait()?.is_none() {
            thread::sleep(ACCEPTANCE_POLL);
        }
        if !is_ours() {
            return Err(io::Error::other("the new supervisor could not take the mount over"));
        }
        self.employ(process)?;
        self.ensure_sentry();
        Ok(())
    }

    /// Has a descriptor outlive this process, in place of any other of that name. The next daemon of
    /// the same mount finds it with [`Self::kept`].
    pub fn keep(&mut self, name: &str, fd: Option<OwnedFd>) {
        Kept::deposit(name, fd.as_ref().map(AsFd::as_fd));
        self.keep_for_handover(name, fd);
    }

    /// The same for one that must not outlive the supervisor.
    pub fn keep_for_handover(&mut self, name: &str, fd: Option<OwnedFd>) {
        self.kept.set(name, fd);
        self.process.iter().chain(&self.sentry).for_each(|it| it.tell(&self.kept));
    }

    pub fn kept(&self, name: &str) -> Option<BorrowedFd<'_>> {
        self.kept.get(name)
    }

    pub fn name_debts(&self, names: [u64; 2]) {
        self.shared.table().debts.iter().zip(names).for_each(|(it, name)| it.store(name, SeqCst));
    }

    pub fn window_moved(&self, until: Time) {
        self.shared.table().window_end.store(until.0, SeqCst);
    }

    pub fn renewed(&self, until: Time) {
        self.shared.table().heard_until.store(until.0, SeqCst);
    }

    pub fn name_session(&self, session: Option<SessionId>) {
        self.shared
            .table()
            .incarnation
            .store(session.map_or(0, |it| it.incarnation.into()), SeqCst);
    }

    pub fn heard_until(&self) -> Time {
        Time(self.shared.table().heard_until.load(SeqCst))
    }

    /// From then on the kernel's size for some open file may be old, however many windows follow.
    pub fn doubt_from(&self, due: Option<Time>) {
        self.shared.table().set_doubts_due(due);
    }

    pub fn has_waiters_in_hand(&self, has_any: bool) {
        self.shared.table().has_waiters_in_hand.store(has_any.into(), SeqCst);
    }

    /// `loss` tells the latest loss of locks from earlier ones.
    pub fn keep_gate_shut(&self, loss: Option<u64>) {
        let cause = loss.map_or(0, |loss| loss + 1);
        if self.shared.table().gate_stays_shut.swap(cause, SeqCst) != cause
            && let Some(Process(child, _)) = &self.process
        {
            let _ = kill_process(Pid::from_child(child), Signal::CONT);
        }
    }

    pub fn round_of_exemptions(&self) -> Option<u64> {
        Some(self.shared.table().round_of_exemptions.load(SeqCst)).filter(|round| *round != 0)
    }

    pub fn is_gate_open(&self) -> bool {
        self.shared.table().is_gate_open.load(SeqCst) != 0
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

    pub fn set_uses(&self, slot: u32, uses: Uses) {
        self.shared.table().set_uses(slot, uses);
    }

    pub fn set_due(&self, slot: u32, due: Option<Time>) {
        self.shared.table().set_due(slot, due);
    }

    pub fn begin_purge(&self, slot: u32) {
        self.shared.table().begin_purge(slot);
    }

    pub fn end_purge(&self, slot: u32) {
        self.shared.table().end_purge(slot);
    }

    pub fn timely_holder(&self, slot: u32) -> Option<Holder> {
        self.shared.table().timely_holder(slot)
    }

    pub fn forget_holder(&self, slot: u32) {
        self.shared.table().forget_holder(slot);
    }

    pub fn take_inherited_holders(&mut self) -> Holders {
        std::mem::take(&mut self.inherited)
    }

    pub fn inherited_clear_gate(&self) -> bool {
        self.inherited.was_gate_clear()
    }

    pub fn remove(&mut self, slot: u32) {
        self.set_uses(slot, Uses::default());
        self.shared.table().slots[slot as usize].store(0, SeqCst);
        self.forget_holder(slot);
        self.end_purge(slot);
        self.free.push(slot);
    }

    pub fn with_ledger<T>(&mut self, write: impl FnOnce(&mut Ledger, &Pages) -> T) -> T {
        write(&mut self.ledger, &self.shared.table().ledger)
    }

    pub fn connection(&self) -> u32 {
        self.shared.table().connection.load(SeqCst) as u32
    }

    pub fn survives_crashes(&self) -> bool {
        self.how.survives_crashes
    }

    /// Call it regularly. It replaces a supervisor that has ended, but gives whoever killed it one
    /// round in which to kill this process too, unless the window ends before the next round.
    pub fn tend(&mut self, next_round: Time) {
        let was_missing = self.process.is_none();
        self.check();
        let is_needed = self.shared.table().window_end.load(SeqCst) <= next_round.0;
        if (was_missing || is_needed)
            && self.device.is_connected()
            && let Err(error) = self.ensure_supervisor()
        {
            tracing::error!(%error, "mapped files could become stale if this node lost touch");
        }
        if self.process.is_some() && self.device.is_connected() {
            self.ensure_sentry();
        }
    }

    fn ensure_sentry(&mut self) {
        self.sentry.take_if(|it| matches!(it.0.try_wait(), Ok(Some(_))));
        if self.sentry.is_none()
            && let Err(error) = self.start_sentry()
        {
            tracing::warn!(%error, "cannot start the mount's sentry");
        }
    }

    fn start_sentry(&mut self) -> io::Result<()> {
        let mut command = Command::new(THIS_BINARY);
        command.arg0(SENTRY_COMMAND).arg(SENTRY_COMMAND);
        let sentry = Process::spawn(&mut command, &self.mountpoint, &self.kept)?;
        let Process(child, _) = self.sentry.insert(sentry);
        self.kept.set(SENTRY, Some(pidfd_open(Pid::from_child(child), PidfdFlags::empty())?));
        self.process.iter().for_each(|it| it.tell(&self.kept));
        let pid_file = self.how.pid_file.as_ref().map(|it| it.with_extension(SENTRY_COMMAND));
        pid_file.map_or(Ok(()), |file| fs::write(file, format!("{}\n", child.id())))
    }

    /// Says so, once, if the supervisor has ended.
    fn check(&mut self) {
        if let Some(Ok(Some(status))) = self.process.as_mut().map(|it| it.0.try_wait()) {
            tracing::warn!(%status, "the mount's supervisor has ended; starting another");
            self.process = None;
            self.shared.table().can_keep.store(false.into(), SeqCst);
        }
    }

    pub fn ensure_supervisor(&mut self) -> io::Result<()> {
        self.check();
        if self.process.is_some() {
            return Ok(());
        }
        self.employ(Process::start(&self.how, &self.mountpoint, &self.kept)?)
    }

    fn employ(&mut self, process: Process) -> io::Result<()> {
        let pid = self.process.insert(process).0.id();
        self.shared.table().supervisor.store(pid.into(), SeqCst);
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
