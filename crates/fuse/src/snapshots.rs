//! A read-only mount of one snapshot, or of a directory of them all.
//!
//! Nothing in a snapshot changes, so the kernel may keep all that it is given until the snapshot is deleted,
//! and none of the live tree's tokens are needed. It checks permissions itself, by the owners, modes and lists of the time.

mod deletions;
mod nodes;
mod ops;

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    rc::Rc,
    sync::Arc,
};

use baton_fuse_proto::{
    abi::feature::{FLOCK_LOCKS, POSIX_LOCKS},
    request,
};
use baton_fuse_sys::{
    connection::Connection, device::Device, init, mount, restrictions::Restrictions,
};
use baton_host::race;
use baton_snapshot::Reader;
use futures::{FutureExt, channel::oneshot};
use serde::{Deserialize, Serialize};

use self::{nodes::SnapshotNodes, ops::Server};

/// What a daemon leaves of this mount to the next, besides the connection.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename = "Snapshots")]
pub struct Handover {
    path: Vec<u8>,
    nodes: SnapshotNodes,
}

/// It is unmounted when dropped.
pub struct SnapshotMount {
    path: PathBuf,
    device: Arc<Device>,
    server: Rc<Server>,
    ended: oneshot::Receiver<io::Result<()>>,
}

impl SnapshotMount {
    /// Shows the snapshot with the number `only`, or else each in a directory of its name. The kernel
    /// is asked to cache no more than `files_max` of their files.
    pub async fn new(
        reader: Reader,
        only: Option<u64>,
        path: &Path,
        restrictions: Restrictions,
        files_max: usize,
    ) -> io::Result<Self> {
        let path = mount::resolve(path)?;
        let device = mount::mount_snapshots(&path, restrictions)?;
        let mount = Self::serve(reader, only, path, device, files_max)?;
        // Locks on what cannot change are left to each kernel.
        init::answer(&mount.device, POSIX_LOCKS | FLOCK_LOCKS)?;
        Ok(mount)
    }

    /// `None` if the mount must end instead. The requests under way go back into the queue, so that nothing may
    /// be answered afterwards: a lookup would be counted twice.
    pub(crate) fn hand_over(&self) -> Option<(Handover, OwnedFd)> {
        let connection = self.device.as_fd().try_clone_to_owned().ok()?;
        self.device.resend().ok()?;
        let path = self.path.as_os_str().as_encoded_bytes().into();
        Some((Handover { path, nodes: self.server.nodes.borrow().hand_over() }, connection))
    }

    /// `None` if that mount is no longer at this path.
    pub(crate) fn take_over(
        reader: Reader,
        path: &Path,
        (handover, connection): (Handover, OwnedFd),
        files_max: usize,
    ) -> Option<Self> {
        let (path, device) = (mount::resolve(path).ok()?, Device::new(connection));
        let is_there = path.as_os_str().as_encoded_bytes() == handover.path
            && mount::has_snapshots(&path).ok()?;
        let mount = Self::serve(reader, None, is_there.then_some(path)?, device, files_max).ok()?;
        mount.server.nodes.borrow_mut().take_over(handover.nodes);
        Some(mount)
    }

    /// No request is read before the caller's next await.
    fn serve(
        reader: Reader,
        only: Option<u64>,
        path: PathBuf,
        device: Device,
        files_max: usize,
    ) -> io::Result<Self> {
        let (connection, (end, ended)) = (Connection::new(device)?, oneshot::channel());
        let server = Rc::new(Server::new(reader.clone(), only, connection.device(), files_max));
        let mount = Self { path, device: connection.device(), server: server.clone(), ended };
        reader.host().clone().spawn(async move {
            let following = deletions::follow(&reader, &server, connection.device());
            let serving = serve(connection, server.clone()).map(|outcome| drop(end.send(outcome)));
            race(serving, following).await;
        });
        Ok(mount)
    }

    /// Waits until somebody else has unmounted it.
    pub async fn unmounted(mut self) -> io::Result<()> {
        (&mut self.ended).await.unwrap_or(Ok(()))
    }
}

async fn serve(mut connection: Connection, server: Rc<Server>) -> io::Result<()> {
    while let Some((message, _)) = connection.next().await? {
        if let Some((request, op)) = request::decode(message) {
            server.begin(request, op);
        }
        // The thread may also be serving the live tree.
        tokio::task::yield_now().await;
    }
    Ok(())
}

impl Drop for SnapshotMount {
    fn drop(&mut self) {
        if self.device.is_connected()
            && let Err(error) = mount::unmount_snapshots(&self.path)
        {
            tracing::warn!(%error, "leaving a dead mount of snapshots behind");
        }
    }
}
