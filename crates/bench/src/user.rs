//! `--user`: the tasks' threads act as somebody who owns none of the files that were set up.
//!
//! The kernel then checks access control lists at each step of a path, which an owner is spared.

use std::{io, thread};

use anyhow::Context;
use rustix::fs::{Gid, Mode, Uid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// Checks that [`become_user`] will work, and lets the user write to what is set up from now on.
/// Returns the former umask.
pub fn prepare(id: u32) -> anyhow::Result<Mode> {
    let tried = thread::spawn(move || become_user(id)).join().expect("it does not panic");
    tried.context("--user needs root")?;
    Ok(rustix::process::umask(Mode::empty()))
}

/// Changes only the calling thread.
pub fn become_user(id: u32) -> io::Result<()> {
    let (uid, gid) = (Uid::from_raw(id), Gid::from_raw(id));
    set_thread_groups(&[])?;
    set_thread_res_gid(gid, gid, gid)?;
    Ok(set_thread_res_uid(uid, uid, uid)?)
}
