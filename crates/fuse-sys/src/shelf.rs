//! A changing set of descriptors, kept open by one that does not change.
//!
//! They lie in a message that a socket has sent to itself. So whoever has a copy of the socket, as
//! the supervisor has, keeps them alive without hearing of each change.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, bind, connect,
    getsockname, recv, recvmsg, sendmsg, socket_with,
};

const DESCRIPTORS_MAX: usize = 32;

pub struct Shelf {
    socket: OwnedFd,
    /// There are two if a process has died as it replaced one.
    messages: usize,
}

impl Shelf {
    pub fn new() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::DGRAM, flags, None)?;
        bind(&socket, &SocketAddrUnix::new_unnamed())?;
        connect(&socket, &getsockname(&socket)?)?;
        // From now on nobody else can send to it. This drops whatever came before.
        while receive(&socket, RecvFlags::empty()).is_some() {}
        Ok(Self { socket, messages: 0 })
    }

    /// Gives copies of what another process has left. It stays there, in case this one dies too.
    pub fn inherit(socket: OwnedFd) -> io::Result<(Self, Vec<OwnedFd>)> {
        rewind(&socket)?;
        let mut all = Vec::from_iter(std::iter::from_fn(|| receive(&socket, RecvFlags::PEEK)));
        Ok((Self { socket, messages: all.len() }, all.pop().unwrap_or_default()))
    }

    /// Replaces what is there, with no moment at which there is nothing.
    pub fn keep(&mut self, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)));
        sendmsg(&self.socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        for _ in 0..std::mem::replace(&mut self.messages, 1) {
            recv(&self.socket, &mut [0], RecvFlags::empty())?;
        }
        Ok(())
    }
}

impl AsFd for Shelf {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Has peeks go through the messages from the first on.
fn rewind(socket: &OwnedFd) -> io::Result<()> {
    let (socket, offset) = (socket.as_raw_fd(), 0 as libc::c_int);
    let (value, len) = ((&raw const offset).cast(), size_of_val(&offset) as u32);
    // SAFETY: the call only reads the number, whose size it is given.
    match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_PEEK_OFF, value, len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn receive(socket: &OwnedFd, flags: RecvFlags) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags).ok()?;
    let descriptors = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors.collect()),
        _ => None,
    });
    Some(descriptors.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        io::{Read, Write},
    };

    use super::*;

    #[test]
    fn a_copy_of_a_shelf_keeps_what_was_put_on_it_last() {
        let mut shelf = Shelf::new().unwrap();
        let copy = shelf.as_fd().try_clone_to_owned().unwrap();
        let [(mut first, old), (mut second, new)] = [(); 2].map(|()| io::pipe().unwrap());
        [old, new].into_iter().for_each(|end| shelf.keep(&[end.as_fd()]).unwrap());
        drop(shelf);
        assert_eq!(first.read(&mut [0]).unwrap(), 0);
        drop(Shelf::inherit(copy.try_clone().unwrap()));
        let [kept] = Shelf::inherit(copy).unwrap().1.try_into().unwrap();
        File::from(kept).write_all(b"x").unwrap();
        assert_eq!(second.read(&mut [0]).unwrap(), 1);
    }
}
