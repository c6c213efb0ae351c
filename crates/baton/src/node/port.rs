//! Keeps the node's port through a reload, a restart or a crash. Any user could take it if it were free for a moment.
//!
//! The old listener is left to the new daemon as a *placeholder*: still bound, but not listening.
//! Only the same user can bind beside it. So if the new daemon hangs, a stand-in still gets the port.
//! The service manager keeps another placeholder, for the times at which no daemon runs.

use std::{
    env, fs, io,
    net::{SocketAddr, TcpListener},
    os::fd::{AsFd, AsRawFd, FromRawFd, RawFd},
    process::Command,
    sync::Weak,
};

use baton_fuse::Kept;
use baton_wire::Level;
use rustix::{
    io::{FdFlags, fcntl_setfd},
    net::{
        AddressFamily, Shutdown, SocketFlags, SocketType, bind, shutdown, socket_with,
        sockopt::{set_socket_reuseaddr, set_socket_reuseport},
    },
};
use tokio::sync::watch;

/// The placeholder's number, and what `/proc` calls it.
const VARIABLE: &str = "BATON_PORT";

/// Gives the service manager, if there is one, a placeholder for the listener's port.
pub async fn deposit(listener: Weak<TcpListener>, mut level: watch::Receiver<Level>) {
    // Until then the machine may go back to a release that could not start beside it.
    if env::var_os("NOTIFY_SOCKET").is_some()
        && level.wait_for(|level| *level >= Level::SERVED).await.is_ok()
        && let Some(listener) = listener.upgrade()
    {
        match placeholder_beside(&listener) {
            Ok(placeholder) => Kept::deposit(Kept::PORT, Some(placeholder.as_fd())),
            Err(error) => tracing::warn!(%error, "nothing will hold the port between two daemons"),
        }
    }
}

fn placeholder_beside(listener: &TcpListener) -> io::Result<TcpListener> {
    set_socket_reuseport(listener, true)?;
    let placeholder = bind_beside_placeholder(listener.local_addr()?)?;
    set_socket_reuseaddr(&placeholder, false)?;
    Ok(placeholder)
}

/// Takes that placeholder out of what the service manager has given back.
pub fn withdraw(deposited: &mut Kept) -> Option<TcpListener> {
    let placeholder = deposited.copy_of(Kept::PORT).ok()?;
    deposited.set(Kept::PORT, None);
    Some(placeholder.into())
}

/// Makes the listener a placeholder, for the program that this process is about to become.
pub fn bequeath(socket: &TcpListener, successor: &mut Command) -> io::Result<()> {
    let number = socket.as_raw_fd();
    successor.env(VARIABLE, format!("{number} {}", describe(number)?));
    make_placeholder(socket)?;
    Ok(fcntl_setfd(socket, FdFlags::empty())?)
}

pub fn make_placeholder(socket: &TcpListener) -> io::Result<()> {
    // `SO_REUSEADDR` would let anyone bind once it has stopped listening, so that goes first.
    set_socket_reuseport(socket, true)?;
    set_socket_reuseaddr(socket, false)?;
    Ok(shutdown(socket, Shutdown::Read)?)
}

/// Gives the placeholder, if there is one. Call it once, before any child is started.
pub fn inherit() -> Option<TcpListener> {
    let variable = env::var(VARIABLE).ok()?;
    let (number, description) = variable.split_once(' ')?;
    // Children get the variable but not the socket, and use its number for something else.
    let number =
        number.parse().ok().filter(|it| describe(*it).is_ok_and(|it| it == description))?;
    // SAFETY: the descriptor is open, and is the one that was left to us, so nothing else owns it.
    let socket = unsafe { TcpListener::from_raw_fd(number) };
    let _ = fcntl_setfd(&socket, FdFlags::CLOEXEC);
    Some(socket)
}

/// Takes the port even if a placeholder has it. Use it only for the address that this node had,
/// since it would also share the port of another node that was reloaded.
pub fn bind_beside_placeholder(address: SocketAddr) -> io::Result<TcpListener> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    set_socket_reuseaddr(&socket, true)?;
    set_socket_reuseport(&socket, true)?;
    bind(&socket, &address)?;
    Ok(socket.into())
}

/// For a socket, this has its inode's number in it.
fn describe(number: RawFd) -> io::Result<String> {
    Ok(fs::read_link(format!("/proc/self/fd/{number}"))?.display().to_string())
}
