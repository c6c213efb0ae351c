//! `--user`: the tasks' threads act as somebody who owns none of the files that were set up, as render jobs do.
//!
//! The kernel then checks access control lists at each step of a path, which an owner is spared.

use std::{io, thread};

use anyhow::Context;
use rustix::fs::{Gid, Uid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use crate::Args;

const NOBODY: u32 = 65534;

/// Whom the tasks are to run as, if not as the owner. [`become_user`] will work for that user.
pub fn choose(args: &Args) -> anyhow::Result<Option<u32>> {
    let id = match args.user {
        None if rustix::process::geteuid().is_root() => NOBODY,
        None | Some(0) => return Ok(None),
        Some(id) => id,
    };
    let try_out = || {
        become_user(id).with_context(|| format!("only root can act as user {id}"))?;
        args.mounts.iter().try_for_each(|mount| {
            let found = mount.join(".").metadata().map(drop);
            found.with_context(|| format!("user {id} cannot enter {}", mount.display()))
        })
    };
    match thread::scope(|scope| scope.spawn(try_out).join().expect("it does not panic")) {
        Ok(()) => Ok(Some(id)),
        Err(error) if args.user.is_some() => Err(error),
        Err(error) => {
            eprintln!("The tasks run as the files' owner, since {error:#}");
            Ok(None)
        }
    }
}

/// Changes only the calling thread.
pub fn become_user(id: u32) -> io::Result<()> {
    let (uid, gid) = (Uid::from_raw(id), Gid::from_raw(id));
    set_thread_groups(&[])?;
    set_thread_res_gid(gid, gid, gid)?;
    Ok(set_thread_res_uid(uid, uid, uid)?)
}
