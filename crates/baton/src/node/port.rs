//! Keeps the node's port through a reload. Any user could take it if it were free for a moment.
//!
//! The old listener is left to the new daemon as a *placeholder*: still bound, but not listening.
//! Only the same user can bind beside it. So if the new daemon hangs, a stand-in still gets the port.

use std::{
    env, fs, io,
    net::{SocketAddr, TcpListener},
    os::fd::{AsRawFd, FromRawFd, RawFd},
    process::Command,
};

use rustix::{
    io::{FdFlags, fcntl_setfd},
    net::{
        AddressFamily, Shutdown, SocketFlags, SocketType, bind, shutdown, socket_with,
        sockopt::{set_socket_reuseaddr, set_socket_reuseport},
    },
};

/// The placeholder's number, and what `/proc` calls it.
const VARIABLE: &str = "BATON_PORT";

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
