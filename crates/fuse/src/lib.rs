//! The adapter between the Linux kernel and a BatonFS client.
//!
//! - `kernel` speaks the `/dev/fuse` protocol and knows nothing of tokens.
//! - `cache` knows what the kernel has cached, and takes it back when a token is recalled.
//! - `ops` turns each request into calls on the client.
//! - `session` reads requests, on the mount role's own thread.
//! - `follow` moves that thread to a busy caller's CPU.
//! - `supervisor` is a second process, which drops mapped pages when this one goes silent.
//!
//! `docs/semantics.md` says what programs may rely on.

mod cache;
mod follow;
mod kernel;
mod ops;
mod session;
mod supervisor;

use std::{io, path::PathBuf, rc::Rc};

use baton_client::Client;
use baton_host::Host;
use baton_wire::{Errno, Ino, fs::SetAttr};
use rustix::process::{getegid, geteuid};

pub use kernel::mount::{abort, unmount};
pub use supervisor::{Supervisor, supervise};

use crate::{cache::Caches, kernel::mount, ops::Filesystem, session::Session};

/// The version of an inode that has never changed.
const FIRST_VERSION: u64 = 1;

#[derive(Clone, Debug)]
pub struct Options {
    pub mountpoint: PathBuf,
    /// Without one, mapped pages stay readable for as long as the daemon is stopped or cut off.
    pub supervisor: Option<Supervisor>,
}

impl Options {
    pub fn new(mountpoint: impl Into<PathBuf>) -> Self {
        Self { mountpoint: mountpoint.into(), supervisor: None }
    }
}

/// Joins the cluster, mounts it in place of any dead mount, and serves until it is unmounted.
///
/// It must run inside a current-thread tokio runtime, on the thread that `host` belongs to.
pub async fn serve(host: Host, config: baton_client::Config, options: Options) -> io::Result<()> {
    let link = Rc::new(cache::Link::default());
    let client = Client::start(host.clone(), config, link.clone());
    client.ready().await;
    if let Err(error) = adopt_new_tree(&client).await {
        tracing::warn!(%error, "cannot tell whether the tree is new; its root may belong to root");
    }

    let mountpoint = mount::resolve(&options.mountpoint)?;
    let (session, features) = Session::begin(mount::mount(&mountpoint)?).await?;
    let device = session.device();
    let watch = supervisor::Watch::start(options.supervisor.as_ref(), &device, &mountpoint)?;
    let caches = Rc::new(Caches::new(host, device, features, &mountpoint, watch)?);
    link.attach(&caches);
    tracing::info!(mountpoint = %mountpoint.display(), ?features, "mounted");
    session.run(Filesystem::new(client, caches)).await
}

/// A new tree belongs to root, so any other user who starts a cluster could put nothing in it.
async fn adopt_new_tree(client: &Client) -> Result<(), Errno> {
    if geteuid().is_root() {
        return Ok(());
    }
    if client.stat(Ino::ROOT).await?.version == FIRST_VERSION {
        let (uid, gid) = (Some(geteuid().as_raw()), Some(getegid().as_raw()));
        client.set_attr(Ino::ROOT, SetAttr { uid, gid, ..Default::default() }).await?;
    }
    Ok(())
}
