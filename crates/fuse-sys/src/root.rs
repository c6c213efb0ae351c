//! Mounting the tree from below the file system's root, so that the kernel can cache its top's ACL.
//!
//! FUSE makes its root inode before `INIT` has enabled ACLs, and so never caches that inode's. Everyone
//! but the owner would pay a `GETXATTR` for each path that passes it. So that root holds one directory,
//! [`NAME`], and only that is attached, as a bind mount.
//!
//! The rest of the crate knows the tree's root as [`Ino::ROOT`], on either kind of mount. Its id is
//! translated where requests are decoded, and by [`Device::id_of`].

use std::{io, os::fd::OwnedFd, thread, time::Duration};

use baton_fuse_proto::{
    abi, convert,
    request::{Op, TREE_ID},
};
use baton_wire::{Errno, Ino};
use rustix::mount::{OpenTreeFlags, open_tree};
use zerocopy::IntoBytes;

use crate::device::Device;

/// The mount table shows it.
const NAME: &str = "tree";
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Gives what to attach in place of a new mount. Before Linux 6.15 that is the mount itself, since nothing
/// can be bound from one that is attached nowhere.
pub(crate) fn descend(device: &Device, mount: OwnedFd) -> io::Result<OwnedFd> {
    let binder = thread::Builder::new().name("fuse-root".into()).spawn(move || {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        // Find out with no lookup: an inode that has the id must mean that it is the one attached.
        match open_tree(&mount, "", flags | OpenTreeFlags::AT_EMPTY_PATH) {
            Ok(_) => open_tree(&mount, NAME, flags),
            Err(_) => Ok(mount),
        }
    })?;
    // They get no lifetime, so the kernel asks for the true ones before it uses any.
    let attr =
        abi::Attr { ino: Ino::ROOT.0, mode: libc::S_IFDIR | 0o700, nlink: 1, ..Default::default() };
    while !binder.is_finished() {
        let Some((request, op)) = device.receive(LOOK_EVERY)? else { continue };
        let reply = |body: &[u8]| device.reply(request.unique, body);
        match op {
            Op::GetAttr(_) => reply(convert::attr_out(attr, Duration::ZERO).as_bytes()),
            Op::Lookup(_) => {
                reply(convert::entry_out(TREE_ID, attr, Duration::ZERO, Duration::ZERO).as_bytes())
            }
            // A security module may ask for a label.
            _ => device.fail(request.unique, Errno::NODATA),
        }
    }
    Ok(binder.join().map_err(|_| io::Error::other("a thread panicked"))??)
}
