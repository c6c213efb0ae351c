//! A gateway's mount, which the kernel's NFS server can export. A node has it in place of the usual one.
//!
//! The kernel's id for an inode is the inode's number, so a file handle is the same on every gateway and for ever.
//! No name or attribute has a lifetime, and each write is committed before it is answered. So a recall takes nothing
//! from the kernel, and the end of a daemon or of its lease loses nothing but locks.
//!
//! - `server` begins each request, and decides which errors a client is to wait out.
//! - `fence` keeps what the NFS server got in one session out of the next.
//! - `names` and `files` answer them, `scope` keeps them inside the exported directory, and `pages` drops old pages.
//! - `ledger` is what the next daemon needs to go on with the same mount, and `keeper` the process that keeps both for it.

mod fence;
mod files;
mod keeper;
mod ledger;
mod names;
mod pages;
mod scope;
mod server;

use std::{
    io,
    os::{fd::AsFd, unix::ffi::OsStrExt},
    path::{Component, Path, PathBuf},
    rc::Rc,
};

use baton_client::{Client, NoKernel};
use baton_fuse_coherence::shared::kept::{CONNECTION, Kept};
use baton_fuse_proto::request::Request;
use baton_fuse_sys::{connection::Connection, device::Device, mount, nfsd};
use baton_host::{Either, Host, race};
use baton_wire::{Errno, Ino, SessionId, fs::Name, timing::RENEW_EVERY};
use bytes::Bytes;
use futures::channel::mpsc::Receiver;
pub use keeper::{KEEPER_COMMAND, keep_export};
use serde::{Deserialize, Serialize};

use self::{keeper::Keeper, ledger::Ledger, scope::Scope, server::Server};
use crate::{
    Options, Order,
    life::{HANDOVER_LIMIT, LEAVE_LIMIT, announce_stops, await_ending, halt, next},
};

/// What makes a node a gateway.
#[derive(Clone, Debug)]
pub struct Export {
    /// From the tree's root.
    pub directory: PathBuf,
    /// All gateways have the same, and no NFS client has it.
    pub secret: Vec<u8>,
}

/// What a daemon that ends on purpose leaves, besides the ledger. Without it, the next starts a new session.
#[derive(Serialize, Deserialize)]
struct Handover {
    client: baton_client::Handover,
    session: Option<SessionId>,
    /// Those that have been read and not answered, as the kernel wrote them.
    requests: Vec<Bytes>,
}

/// For the other mounts. An export of one would seem to work, until the kernel had dropped an inode.
pub(crate) fn refuse_nfsd(request: &Request) -> Result<(), Errno> {
    if nfsd::is_thread(request.pid) {
        tracing::error!(
            "refusing the NFS server, since this mount's file handles do not last. Only a node \
             that has `export` in its settings can be a gateway; see docs/nfs.md"
        );
        return Err(Errno::ACCES);
    }
    Ok(())
}

/// As [`crate::serve`].
pub(crate) async fn serve(
    host: Host,
    config: baton_client::Config,
    (options, export): (Options, Export),
    mut orders: Receiver<Order>,
) -> io::Result<()> {
    let mountpoint = mount::resolve(&options.mountpoint)?;
    let path = names_in(&export.directory)?;
    let mut keeper = Keeper::new(&options, &mountpoint, &export.directory);
    let client = Client::start(host.clone(), config, Rc::new(NoKernel));
    let (kept, is_inherited) = match keeper.inherit() {
        Some(kept) => (kept, true),
        None if options.only_inherit => return Err(io::Error::other("the mount has gone")),
        None => {
            match race(find(&client, &export.directory, &path), await_ending(&mut orders)).await {
                Either::Left(top) => (mount_afresh(&client, &options, &mountpoint, top?)?, false),
                Either::Right(done) => halt(done, Ok(())),
            }
        }
    };
    keeper.keep(&kept)?;
    let (ledger, mut connection) =
        (Ledger::open(&kept)?, Connection::new(Device::new(kept.copy_of(CONNECTION)?))?);
    let scope = Scope::new(client.clone(), path, ledger.top(), &export.secret);
    let server = Server::new(client.clone(), connection.device(), scope, ledger, keeper);
    match is_inherited {
        true => server.take_over()?,
        // Then no server has been started, and none is to be restarted.
        false if !nfsd::is_within_reach() => server.fence.session.set(client.session().await.ok()),
        false => {}
    }
    tracing::info!(mountpoint = %mountpoint.display(), directory = %export.directory.display(), is_inherited, "exporting");
    (options.on_mounted)();

    let _tending = host.spawn_owned(server.clone().tend(kept));
    let _fencing =
        host.spawn_owned(server.clone().restart_nfsd_in_each_session(mountpoint.clone()));
    let _reviewing = host.spawn_owned(server.clone().find_threads_past_grace());
    let is_stopping = announce_stops(&client);
    loop {
        match race(server.run(&mut connection), next(&mut orders)).await {
            Either::Left(unmounted) => {
                let _ = host.timeout(LEAVE_LIMIT, client.leave(true)).await;
                return unmounted;
            }
            Either::Right(Order::Ping(done)) => drop(done.send(Ok(()))),
            Either::Right(Order::ExpectStop(done)) => {
                is_stopping.set(true);
                let _ = done.send(Ok(()));
            }
            Either::Right(Order::HandOver(done)) => match hand_over(&server).await {
                Ok(()) => halt(done, Ok(())),
                Err(error) => {
                    client.resume_caching();
                    let _ = done.send(Err(error));
                }
            },
            Either::Right(Order::Stop(done)) => {
                // The locks go last: until the unmount, clients may believe that they hold them.
                let unmounted = mount::unmount(&mountpoint);
                if unmounted.is_ok() {
                    let _ = host.timeout(LEAVE_LIMIT, client.leave(true)).await;
                }
                halt(done, unmounted)
            }
            Either::Right(Order::Quit(done)) => halt(done, Ok(())),
        }
    }
}

fn refusal(directory: &Path, why: &dyn std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot export {} of the tree: {why}", directory.display()))
}

fn names_in(directory: &Path) -> io::Result<Vec<Name>> {
    let parts = directory.components().filter(|it| *it != Component::RootDir);
    parts
        .map(|it| Name::new(it.as_os_str().as_bytes()).map_err(|why| refusal(directory, &why)))
        .collect()
}

/// Waits for the cluster.
async fn find(client: &Client, directory: &Path, path: &[Name]) -> io::Result<Ino> {
    let refuse = |why: &dyn std::fmt::Display| Err(refusal(directory, why));
    client.ready().await;
    if client.is_forgotten() {
        return refuse(&"this node has been forgotten; run `baton join` again");
    }
    loop {
        match scope::walk(client, path).await {
            Ok(top) => return Ok(top),
            Err((Errno::NOTDIR, name)) => return refuse(&format!("{name:?} is no directory")),
            Err((Errno::NOENT, name)) => return refuse(&format!("there is no {name:?}")),
            Err((Errno::IO | Errno::STALE, _)) => client.rpc().host().sleep(RENEW_EVERY).await,
            Err((error, _)) => return refuse(&error),
        }
    }
}

fn mount_afresh(client: &Client, options: &Options, path: &Path, top: Ino) -> io::Result<Kept> {
    let restrictions = match client.limits().is_read_only {
        true => options.restrictions.and_read_only(),
        false => options.restrictions,
    };
    let mut kept = Ledger::create(top)?;
    let device = mount::mount_export(path, restrictions)?;
    kept.set(CONNECTION, Some(device.as_fd().try_clone_to_owned()?));
    Ok(kept)
}

/// No request is read meanwhile. After `Ok`, no task may run.
async fn hand_over(server: &Server) -> io::Result<()> {
    let (client, host) = (&server.client, server.host());
    let at_rest = async {
        client.stop_caching().await;
        let mut looks = crate::looks::Looks::new(host);
        while !looks.look(|| server.is_at_rest() && client.save_all()) {
            looks.pause().await;
        }
    };
    host.timeout(HANDOVER_LIMIT, at_rest).await.map_err(|_| {
        io::Error::other(format!("after {HANDOVER_LIMIT:?}, changes are still under way"))
    })?;
    server.keeper.await_successor()?;
    let (session, requests) = (server.fence.session.get(), server.unanswered());
    let handover = Handover { client: client.hand_over(), session, requests };
    server.ledger.leave(host.level().get(), &handover)
}
