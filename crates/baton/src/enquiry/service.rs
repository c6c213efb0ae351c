//! The node's side of an enquiry. It plays the onlooker, so whatever a user sends can change nothing.

use std::{
    cell::RefCell,
    io,
    os::fd::{AsFd, AsRawFd},
    path::{Path, PathBuf},
    rc::Rc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use baton_client::Exclusion;
use baton_host::{Either, race};
use baton_os::Machine;
use baton_rpc::{Rpc, Seed};
use baton_wire::{Level, Role, rights::User};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, unix::AsyncFd},
    net::{UnixListener, UnixStream},
    time::{sleep, timeout},
};

use super::{
    Enquiry, Final, MOUNT_POINT, PART, PLACES, RELEASE, Request, Subscription, encode, socket_name,
    with_length,
};
use crate::{
    admin::Admin,
    du,
    explain::{self, recent},
    quota, snapshot, status, top,
    viewer::Viewer,
    watch::reading::Reading,
};

/// More are turned away, so that users cannot flood the council or fill the memory of the node.
/// Root has its own share besides.
const AT_ONCE_MAX: usize = 8;
const AT_ONCE_PER_USER: usize = 4;
/// Subscriptions mostly wait, and have seats of their own.
const SUBSCRIPTIONS_MAX: usize = 256;
const SUBSCRIPTIONS_PER_USER: usize = 64;
const BUSY: &str = "this node is busy with other such commands; try again";
const REQUEST_MAX: usize = 16 * 1024;
/// For a request to arrive, and for an answer to be taken.
const TRANSFER_LIMIT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);
/// `NGROUPS_MAX`.
const GROUPS_MAX: usize = 65536;
const SHUT_OUT: &str = "this machine is shut out of the cluster, by a recovery or because it was removed. \
                        Run `baton status` on a storage node. After a recovery, `baton readmit` there \
                        lets it in again";

#[derive(Clone)]
pub struct ThisNode {
    pub exclusion: Exclusion,
    pub mount_point: Option<PathBuf>,
    /// Where it mounts the tree and the snapshots, if it does both.
    pub places: Option<[PathBuf; 2]>,
}

/// The node's last process may still have the socket's name, so this keeps trying.
pub async fn run(machine: Machine, config: PathBuf, seeds: Vec<Seed>, node: ThisNode) {
    loop {
        if let Err(error) = listen(&machine, &config, seeds.clone(), node.clone()).await {
            tracing::debug!(%error, "cannot serve users' commands yet");
        }
        sleep(PAUSE_AFTER_ERROR).await;
    }
}

/// Most nodes are never asked, so the onlooker's thread starts only with the first connection.
async fn listen(
    machine: &Machine,
    config: &Path,
    seeds: Vec<Seed>,
    node: ThisNode,
) -> io::Result<()> {
    let listener = baton_os::local::listen(&socket_name(config)?)?;
    listener.set_nonblocking(true)?;
    // SAFETY: the registration is dropped within this statement, while the listener is still open.
    unsafe { AsyncFd::register(listener.as_fd()) }?.readable().await?.retain_ready();
    let level = machine.level();
    let role = machine.spawn(Role::Onlooker, async move |host| {
        // It takes no mount's word for the level, and must be able to ask its own without the council.
        host.spawn(crate::node::follow_level(level, host.level().clone()));
        let admin = Admin::new(Rpc::new(host), &seeds);
        accept(UnixListener::from_std(listener)?, admin, node).await;
        Ok(())
    });
    role?.join().await?
}

/// The users who are being served, once for each command.
#[derive(Clone)]
struct Seats {
    taken: Rc<RefCell<Vec<u32>>>,
    max: usize,
    per_user: usize,
}

struct Seat(Seats, u32);

impl Seats {
    fn take(&self, uid: u32) -> Option<Seat> {
        let mut users = self.taken.borrow_mut();
        let theirs = users.iter().filter(|it| **it == uid).count();
        ((users.len() < self.max || uid == 0) && theirs < self.per_user).then(|| {
            users.push(uid);
            Seat(self.clone(), uid)
        })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut users = self.0.taken.borrow_mut();
        let at = users.iter().position(|it| *it == self.1);
        users.swap_remove(at.expect("the user was entered"));
    }
}

async fn accept(listener: UnixListener, admin: Admin, node: ThisNode) {
    let seats = |max, per_user| Seats { taken: Rc::default(), max, per_user };
    let (enquirers, subscribers) =
        (seats(AT_ONCE_MAX, AT_ONCE_PER_USER), seats(SUBSCRIPTIONS_MAX, SUBSCRIPTIONS_PER_USER));
    loop {
        let Ok((mut peer, _)) = listener.accept().await else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let Ok(uid) = peer.peer_cred().map(|it| it.uid()) else { continue };
        // Until its request has come, it may be either.
        let Some(seat) = subscribers.take(uid) else {
            let _ =
                peer.into_std().and_then(|mut peer| io::Write::write(&mut peer, &refusal(BUSY)));
            continue;
        };
        let (enquirers, admin, node) = (enquirers.clone(), admin.clone(), node.clone());
        tokio::task::spawn_local(async move {
            let mut seat = seat;
            let reply = serve(&mut peer, (&mut seat, &enquirers), &admin, &node).await;
            let reply = reply.unwrap_or_else(|error| refusal(&format!("{error:#}")));
            let _ = timeout(TRANSFER_LIMIT, peer.write_all(&reply)).await;
        });
    }
}

fn refusal(why: &str) -> Vec<u8> {
    encode(&Err::<(), _>(why))
}

async fn serve(
    peer: &mut UnixStream,
    (seat, enquirers): (&mut Seat, &Seats),
    admin: &Admin,
    node: &ThisNode,
) -> Result<Vec<u8>> {
    let (viewer, request) = (viewer_of(peer)?, timeout(TRANSFER_LIMIT, receive(peer)).await??);
    if request.name == MOUNT_POINT {
        return Ok(encode(&Ok::<_, String>(node.mount_point.as_ref().map(|it| it.as_os_str()))));
    }
    if request.name == PLACES {
        let places = node.places.as_ref().map(|it| it.each_ref().map(|path| path.as_os_str()));
        return Ok(encode(&Ok::<_, String>(places)));
    }
    // The cluster drops the calls of a machine that is shut out, so it would seem to be down.
    let is_unheard = || node.exclusion.is_shut_out() && request.name != recent::OfThisMount::NAME;
    ensure!(!is_unheard(), SHUT_OUT);
    if request.name == Reading::NAME {
        return subscribe::<Reading>(&request, peer, admin, &viewer).await;
    }
    *seat = enquirers.take(seat.1).context(BUSY)?;
    match race(dispatch(&request, admin, &viewer), peer.read_u8()).await {
        Either::Left(_) if is_unheard() => bail!(SHUT_OUT),
        Either::Left(reply) => reply,
        Either::Right(_) => bail!("the command was interrupted"),
    }
}

async fn receive(peer: &mut UnixStream) -> Result<Request> {
    let len = peer.read_u32().await? as usize;
    ensure!(len <= REQUEST_MAX, "the request is too long");
    let mut bytes = vec![0; len];
    peer.read_exact(&mut bytes).await?;
    Ok(Level::decode(&bytes)?)
}

async fn dispatch(request: &Request, admin: &Admin, viewer: &Viewer) -> Result<Vec<u8>> {
    let Request { release, name, enquiry } = request;
    check_release(release)?;
    match name.as_str() {
        status::Survey::NAME => answer::<status::Survey>(enquiry, admin, viewer).await,
        top::Sample::NAME => answer::<top::Sample>(enquiry, admin, viewer).await,
        explain::Subject::NAME => answer::<explain::Subject>(enquiry, admin, viewer).await,
        recent::OfThisMount::NAME => answer::<recent::OfThisMount>(enquiry, admin, viewer).await,
        recent::OfFile::NAME => answer::<recent::OfFile>(enquiry, admin, viewer).await,
        du::Subtree::NAME => answer::<du::Subtree>(enquiry, admin, viewer).await,
        quota::Quotas::NAME => answer::<quota::Quotas>(enquiry, admin, viewer).await,
        snapshot::Snapshots::NAME => answer::<snapshot::Snapshots>(enquiry, admin, viewer).await,
        _ => bail!("only root on a storage node can run that"),
    }
}

async fn answer<E: Enquiry>(enquiry: &[u8], admin: &Admin, viewer: &Viewer) -> Result<Vec<u8>> {
    let answer = Level::decode::<E>(enquiry)?.answer(admin, viewer).await?;
    Ok(encode(&Ok::<_, String>(answer)))
}

fn check_release(release: &str) -> Result<(), Final> {
    let other = || Final(format!("this machine's node runs release {RELEASE}, not {release}"));
    (release == RELEASE).then_some(()).ok_or_else(other)
}

/// A subscriber may take its time over each part, since nothing piles up meanwhile.
async fn subscribe<S: Subscription>(
    request: &Request,
    peer: &mut UnixStream,
    admin: &Admin,
    viewer: &Viewer,
) -> Result<Vec<u8>> {
    let (mut incoming, mut outgoing) = peer.split();
    let serving = async {
        check_release(&request.release)?;
        let send = async |part: S::Part| {
            Ok(outgoing.write_all(&[&[PART], &with_length(&part)[..]].concat()).await?)
        };
        Level::decode::<S>(&request.enquiry)?.serve(admin, viewer, send).await
    };
    let outcome = match race(serving, incoming.read_u8()).await {
        Either::Left(Ok(())) => Ok(()),
        Either::Left(Err(error)) => Err(error.downcast::<Final>()?),
        Either::Right(_) => bail!("the command was interrupted"),
    };
    Ok(encode(&Ok::<_, String>(outcome)))
}

/// Who the peer was when it connected.
fn viewer_of(peer: &UnixStream) -> io::Result<Viewer> {
    let who = peer.peer_cred()?;
    if who.uid() == 0 {
        return Ok(Viewer::Operator);
    }
    let mut groups = vec![0u32; GROUPS_MAX];
    let (socket, mut len) = (peer.as_raw_fd(), size_of_val(&groups[..]) as libc::socklen_t);
    let buffer = groups.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `len` bytes, which is the buffer's size.
    if unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, buffer, &mut len) }
        != 0
    {
        return Err(io::Error::last_os_error());
    }
    let groups = [&groups[..len as usize / size_of::<u32>()], &[who.gid()]].concat();
    Ok(Viewer::User(User { uid: who.uid(), groups }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_enquiries() {
        let request = Request { release: RELEASE.into(), name: "top".into(), enquiry: vec![1] };
        baton_fuzz::fuzz(&[encode(&request), baton_fuzz::zeros()], 5_000, |bytes| {
            drop(Level::decode::<Request>(bytes));
            drop(Level::decode::<du::Subtree>(bytes));
            drop(Level::decode::<top::Sample>(bytes));
            drop(Level::decode::<Reading>(bytes));
            drop(Level::decode::<explain::Subject>(bytes));
        });
    }
}
