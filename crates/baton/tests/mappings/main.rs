//! The calls that use a file's cached pages and size without asking the daemon: mappings, `sendfile`
//! and read-ahead.

#[path = "../common/mod.rs"]
mod common;
mod sizes;

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::mpsc, thread, time::Duration};

use rustix::fs::MemfdFlags;

/// No call takes this long unless it is stuck.
const PATIENT: Duration = Duration::from_secs(60);

fn writer(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

/// What `sendfile` gives.
fn sent(file: &File, mut offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let sink = File::from(rustix::fs::memfd_create("sink", MemfdFlags::CLOEXEC)?);
    let mut bytes = vec![0; rustix::fs::sendfile(&sink, file, Some(&mut offset), len)?];
    sink.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Runs calls that may hang. Taking the cluster down then ends them.
#[track_caller]
fn finishes(calls: impl FnOnce() + Send + 'static) {
    let (done, ended) = mpsc::channel();
    thread::spawn(move || {
        calls();
        done.send(())
    });
    ended.recv_timeout(PATIENT).expect("the calls failed, or hang");
}
