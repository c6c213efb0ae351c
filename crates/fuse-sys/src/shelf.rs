//! A changing set of descriptors, kept open by one that does not change.
//!
//! They lie in a message that a socket has sent to itself. So whoever has a copy of the socket, as
//! the supervisor has, keeps them alive without hearing of each change.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, bind, connect,
    getsockname, recv, recvmsg, sendmsg, socket_with,
};

const DESCRIPTORS_MAX: usize = 32;

pub struct Shelf {
    socket: OwnedFd,
    is_stocked: bool,
}

impl Shelf {
    pub fn new() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::DGRAM, flags, None)?;
        bind(&socket, &SocketAddrUnix::new_unnamed())?;
        connect(&socket, &getsockname(&socket)?)?;
        // From now on nobody else can send to it. This drops whatever came before.
        Ok(Self::clear(socket).0)
    }

    /// Takes what another process has left. Put it back before anything else is done.
    pub fn clear(socket: OwnedFd) -> (Self, Vec<OwnedFd>) {
        let newest = std::iter::from_fn(|| receive(&socket)).last().unwrap_or_default();
        (Self { socket, is_stocked: false }, newest)
    }

    /// Replaces what is there, with no moment at which there is nothing.
    pub fn keep(&mut self, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)));
        sendmsg(&self.socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        if std::mem::replace(&mut self.is_stocked, true) {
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

fn receive(socket: &OwnedFd) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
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
        let [kept] = Shelf::clear(copy).1.try_into().unwrap();
        File::from(kept).write_all(b"x").unwrap();
        assert_eq!(second.read(&mut [0]).unwrap(), 1);
    }
}
