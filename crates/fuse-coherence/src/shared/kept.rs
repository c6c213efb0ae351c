//! The descriptors that must outlive a daemon, by name.
//!
//! The daemon sends them to its supervisor, and that to the next daemon. The service manager has copies
//! too, so that killing both processes ends neither the connection nor the gate.

use std::{
    collections::BTreeMap,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd},
    sync::Arc,
};

use rustix::{
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags,
    },
};
use sd_notify::NotifyState;

pub const CONNECTION: &str = "connection";
pub const TABLE: &str = "table";
pub const GATE: &str = "gate";
/// It is there once the gate is up, and until the mount is attached nowhere.
pub const DOOR: &str = "door";
/// What the open files held when a lock was lost, until that has been closed.
pub const LOSSES: &str = "losses";
/// The socket of the last daemon's supervisor, until the next one has accepted the mount from it.
pub const OFFER: &str = "offer";
/// That process, which a daemon must reap if it has come by `exec`. The service manager has no copy.
pub const SENTRY: &str = "sentry";
/// The connection of the snapshots' mount, during a handover.
pub const SNAPSHOTS: &str = "snapshots";

/// The unit's `FileDescriptorStoreMax` is the same.
const KEPT_MAX: usize = 32;
/// A message has the names, a line for each, and is padded to this length.
const MESSAGE_LEN: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Kept(BTreeMap<String, Arc<OwnedFd>>);

impl Kept {
    /// Only the service manager keeps this one, which holds the node's port.
    pub const PORT: &str = "port";

    /// Those that the service manager has started this process with.
    ///
    /// # Safety
    ///
    /// It changes the environment, so no other thread may have been started. Nor may any file have been
    /// closed that the process was started with.
    pub unsafe fn from_service_manager() -> io::Result<Self> {
        // SAFETY: as above. The variables must go, since a reload keeps the process's number.
        let given = unsafe { sd_notify::listen_fds_with_names_and_unset_env() }?;
        // SAFETY: nothing else in the process knows of these.
        Ok(Self(
            given.map(|(fd, name)| (name, unsafe { OwnedFd::from_raw_fd(fd) }.into())).collect(),
        ))
    }

    /// Gives the service manager, if there is one, this in place of what it has under that name.
    pub fn deposit(name: &str, fd: Option<BorrowedFd>) {
        // systemd refuses an `O_PATH` descriptor if it is to watch that, and drops a socket that does not listen.
        let unwatched =
            matches!(name, DOOR | Self::PORT).then_some(NotifyState::Custom("FDPOLL=0"));
        let name = NotifyState::FdName(name);
        let how = Vec::from_iter([NotifyState::FdStore, name.clone()].into_iter().chain(unwatched));
        let store = |fd| sd_notify::notify_with_fds(&how, &[fd]);
        let outcome = sd_notify::notify(&[NotifyState::FdStoreRemove, name.clone()])
            .and_then(|()| fd.map_or(Ok(()), store));
        if let Err(error) = outcome {
            tracing::warn!(%error, "the service manager cannot keep the mount's descriptors");
        }
    }

    /// Whether there is a service manager to take deposits.
    pub fn is_deposited() -> bool {
        std::env::var_os("NOTIFY_SOCKET").is_some()
    }

    pub fn get(&self, name: &str) -> Option<BorrowedFd<'_>> {
        self.0.get(name).map(|fd| fd.as_fd())
    }

    pub fn copy_of(&self, name: &str) -> io::Result<OwnedFd> {
        self.get(name).ok_or(io::ErrorKind::NotFound)?.try_clone_to_owned()
    }

    pub fn set(&mut self, name: &str, fd: Option<OwnedFd>) {
        match fd {
            Some(fd) => self.0.insert(name.to_owned(), fd.into()),
            None => self.0.remove(name),
        };
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, BorrowedFd<'_>)> {
        self.0.iter().map(|(name, fd)| (name.as_str(), fd.as_fd()))
    }

    pub fn send(&self, socket: impl AsFd) -> io::Result<()> {
        let (names, fds): (Vec<_>, Vec<_>) = self.iter().unzip();
        let mut text = names.join("\n").into_bytes();
        assert!(
            fds.len() <= KEPT_MAX && text.len() <= MESSAGE_LEN,
            "too many descriptors are kept"
        );
        text.resize(MESSAGE_LEN, 0);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(KEPT_MAX))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&fds));
        let parts = [IoSlice::new(&text)];
        retry_on_intr(|| rustix::net::sendmsg(&socket, &parts, &mut control, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    pub fn receive(socket: impl AsFd) -> io::Result<Self> {
        let mut text = [0; MESSAGE_LEN];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(KEPT_MAX))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::WAITALL;
        let mut parts = [IoSliceMut::new(&mut text)];
        retry_on_intr(|| rustix::net::recvmsg(&socket, &mut parts, &mut control, flags))?;
        let fds = Vec::from_iter(control.drain().flat_map(|message| match message {
            RecvAncillaryMessage::ScmRights(fds) => fds.collect(),
            _ => Vec::new(),
        }));
        let text = String::from_utf8_lossy(&text);
        let names = Vec::from_iter(text.trim_end_matches('\0').split('\n').map(str::to_owned));
        if names.len() != fds.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Self(names.into_iter().zip(fds.into_iter().map(Arc::new)).collect()))
    }
}
