//! The node's side of an enquiry. It plays the onlooker, so whatever a user sends can change nothing.

use std::{
    cell::RefCell,
    io,
    os::fd::{AsFd, AsRawFd},
    path::{Path, PathBuf},
    rc::Rc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use baton_host::{Either, race};
use baton_os::Machine;
use baton_rpc::{Rpc, Seed};
use baton_wire::{Level, Role};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, unix::AsyncFd},
    net::{UnixListener, UnixStream},
    time::{sleep, timeout},
};

use super::{Enquiry, RELEASE, Request, encode, socket_name};
use crate::{admin::Admin, du, explain, status, top, viewer::Viewer};

/// More are turned away, so that users cannot flood the council or fill the memory of the node.
/// Root has its own share besides.
const AT_ONCE_MAX: usize = 8;
const AT_ONCE_PER_USER: usize = 4;
const REQUEST_MAX: usize = 16 * 1024;
/// For a request to arrive, and for an answer to be taken.
const TRANSFER_LIMIT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);
/// `NGROUPS_MAX`.
const GROUPS_MAX: usize = 65536;

/// The node's last process may still have the socket's name, so this keeps trying.
pub async fn run(machine: Machine, config: PathBuf, seeds: Vec<Seed>) {
    loop {
        if let Err(error) = listen(&machine, &config, seeds.clone()).await {
            tracing::debug!(%error, "cannot serve users' commands yet");
        }
        sleep(PAUSE_AFTER_ERROR).await;
    }
}

/// Most nodes are never asked, so the onlooker's thread starts only with the first connection.
async fn listen(machine: &Machine, config: &Path, seeds: Vec<Seed>) -> io::Result<()> {
    let listener = baton_os::local::listen(&socket_name(config)?)?;
    listener.set_nonblocking(true)?;
    // SAFETY: the registration is dropped within this statement, while the listener is still open.
    unsafe { AsyncFd::register(listener.as_fd()) }?.readable().await?.retain_ready();
    let role = machine.spawn(Role::Onlooker, async move |host| {
        accept(UnixListener::from_std(listener)?, Admin::new(Rpc::new(host), &seeds)).await;
        Ok(())
    });
    role?.join().await?
}

async fn accept(listener: UnixListener, admin: Admin) {
    let being_served = Rc::new(RefCell::new(Vec::new()));
    loop {
        let Ok((mut peer, _)) = listener.accept().await else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let Ok(uid) = peer.peer_cred().map(|it| it.uid()) else { continue };
        let mut users = being_served.borrow_mut();
        let theirs = users.iter().filter(|it| **it == uid).count();
        if users.len() >= AT_ONCE_MAX && uid != 0 || theirs >= AT_ONCE_PER_USER {
            let busy = refusal("this node is busy with other such commands; try again");
            let _ = peer.into_std().and_then(|mut peer| io::Write::write(&mut peer, &busy));
            continue;
        }
        users.push(uid);
        let (users, admin) = (being_served.clone(), admin.clone());
        tokio::task::spawn_local(async move {
            let reply = serve(&mut peer, &admin).await;
            let reply = reply.unwrap_or_else(|error| refusal(&format!("{error:#}")));
            let _ = timeout(TRANSFER_LIMIT, peer.write_all(&reply)).await;
            let at = users.borrow().iter().position(|it| *it == uid);
            users.borrow_mut().swap_remove(at.expect("the user was entered"));
        });
    }
}

fn refusal(why: &str) -> Vec<u8> {
    encode(&Err::<(), _>(why))
}

async fn serve(peer: &mut UnixStream, admin: &Admin) -> Result<Vec<u8>> {
    let (viewer, request) = (viewer_of(peer)?, timeout(TRANSFER_LIMIT, receive(peer)).await??);
    match race(dispatch(&request, admin, &viewer), peer.read_u8()).await {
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
    ensure!(release == RELEASE, "this machine's node runs release {RELEASE}, not {release}");
    match name.as_str() {
        status::Survey::NAME => answer::<status::Survey>(enquiry, admin, viewer).await,
        top::Sample::NAME => answer::<top::Sample>(enquiry, admin, viewer).await,
        explain::Subject::NAME => answer::<explain::Subject>(enquiry, admin, viewer).await,
        du::Subtree::NAME => answer::<du::Subtree>(enquiry, admin, viewer).await,
        _ => bail!("only root on a storage node can run that"),
    }
}

async fn answer<E: Enquiry>(enquiry: &[u8], admin: &Admin, viewer: &Viewer) -> Result<Vec<u8>> {
    let answer = Level::decode::<E>(enquiry)?.answer(admin, viewer).await?;
    Ok(encode(&Ok::<_, String>(answer)))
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
    Ok(Viewer::User { uid: who.uid(), groups })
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
            drop(Level::decode::<explain::Subject>(bytes));
        });
    }
}
