//! A read-only mount of one snapshot, or of a directory of them all.
//!
//! Nothing in a snapshot changes, so the kernel may keep all that it is given, and none of the live
//! tree's coherence is needed. It checks permissions itself, by the owners, modes and lists of the time.

mod deletions;
mod nodes;
mod ops;

use std::{
    io,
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

use self::ops::Server;

/// It is unmounted when dropped.
pub struct SnapshotMount {
    path: PathBuf,
    device: Arc<Device>,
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
        let connection = Connection::new(mount::mount_snapshots(&path, restrictions)?)?;
        let (end, ended) = oneshot::channel();
        let mount = Self { path, device: connection.device(), ended };
        // Locks on what cannot change are left to each kernel.
        init::answer(&mount.device, POSIX_LOCKS | FLOCK_LOCKS)?;
        let server = Rc::new(Server::new(reader.clone(), only, connection.device(), files_max));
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
