//! Abstract Unix sockets, whose names any user can take while they are free.
//!
//! A listener that finds a stranger on its name takes an *alias*: the name with a suffix that nobody can guess.
//! A caller finds the aliases in the kernel's list of sockets. Both go by the user that the kernel reports.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
    time::Duration,
};

use rustix::{
    net::{
        AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with,
        sockopt::{Timeout, set_socket_timeout, socket_peercred},
    },
    process::geteuid,
};

const SOCKETS: &str = "/proc/thread-self/net/unix";

/// Fails with `AddrInUse` only if root, or our own user, listens under this name already.
pub fn listen(name: &str) -> io::Result<UnixListener> {
    let bind = |name: &str| UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?);
    match bind(name) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse && find(name, None).is_none() => {
            bind(&format!("{name}/{:016x}", RandomState::new().hash_one(())))
        }
        outcome => outcome,
    }
}

/// Reaches a listener of root's, of our own user's, or of `user`'s. Fails with `PermissionDenied` if there
/// is only a stranger's, and with `WouldBlock` if the queue stays full, where a plain `connect` would
/// wait for ever. The limit also applies to writes.
pub fn connect_within(name: &str, user: Option<u32>, limit: Duration) -> io::Result<UnixStream> {
    let peer = find(name, user).map_or_else(|| reach(name.as_bytes(), user, Some(limit)), Ok)?;
    peer.set_nonblocking(false)?;
    peer.set_write_timeout(Some(limit))?;
    Ok(peer)
}

/// It waits for nobody.
fn find(name: &str, user: Option<u32>) -> Option<UnixStream> {
    reach(name.as_bytes(), user, None).ok().or_else(|| {
        let (sockets, prefix) = (fs::read(SOCKETS).ok()?, format!("@{name}/"));
        let words = sockets.split(u8::is_ascii_whitespace);
        let mut aliases = words.filter(|word| word.starts_with(prefix.as_bytes()));
        aliases.find_map(|alias| reach(&alias[1..], user, None).ok())
    })
}

fn reach(name: &[u8], user: Option<u32>, wait: Option<Duration>) -> io::Result<UnixStream> {
    let mut flags = SocketFlags::CLOEXEC;
    flags.set(SocketFlags::NONBLOCK, wait.is_none());
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    set_socket_timeout(&socket, Timeout::Send, wait)?;
    let address = SocketAddrUnix::new_abstract_name(name)?;
    rustix::io::retry_on_intr(|| connect(&socket, &address))?;
    let peer = socket_peercred(&socket)?;
    let (uid, pid) = (peer.uid.as_raw(), peer.pid.as_raw_nonzero());
    if [Some(0), Some(geteuid().as_raw()), user].contains(&Some(uid)) {
        return Ok(socket.into());
    }
    let why = format!("process {pid} of user {uid} has the node's socket, and is not believed");
    Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
}
