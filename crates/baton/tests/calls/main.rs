//! System calls whose requests do not say what the caller meant: asynchronous writes, `pwritev2`,
//! writes that the kernel cuts into pieces, `syncfs`, and an `fsync` of other nodes' writes.

mod appends;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod credentials;
mod crowds;
mod dead_writers;
mod fsyncs;
mod lock_queries;
mod lock_waits;
mod locked_writes;
mod long_appends;
mod memory_limits;
mod opens;
mod pins;
mod programs;
mod renames;
mod rings;
mod rollbacks;
mod root;
mod scripts;
mod syncfs;
mod whole_calls;

use std::{
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::Path,
    process::{Child, Command, Stdio},
    ptr,
    time::Duration,
};

use common::{BATON, Cluster, within};

fn appender(path: &Path) -> File {
    File::options().append(true).create(true).open(path).unwrap()
}

/// Appends, syncs and closes.
fn save(path: &Path, record: &[u8]) {
    let file = appender(path);
    common::write_once(&file, record).and_then(|()| file.sync_all()).unwrap();
}

/// One write through Linux AIO, with the flags of `pwritev2`. The address need not be valid.
fn aio_write(file: &File, bytes: *const [u8], offset: u64, flags: i32) -> io::Result<usize> {
    aio_writes(&[(file, bytes)], offset, flags).map(|counts| counts[0])
}

/// The same for one batch of several.
fn aio_writes(writes: &[(&File, *const [u8])], offset: u64, flags: i32) -> io::Result<Vec<usize>> {
    const PWRITE: u64 = 1;
    // `struct iocb` and `struct io_event`, on a little-endian machine.
    let block = |(number, (file, bytes)): (u64, &(&File, *const [u8]))| {
        let (kind, place) = (PWRITE | (file.as_raw_fd() as u64) << 32, bytes.addr() as u64);
        [number, (flags as u64) << 32, kind, place, bytes.len() as u64, offset, 0, 0]
    };
    let blocks = Vec::from_iter((0..).zip(writes).map(block));
    let (batch, count) = (Vec::from_iter(blocks.iter().map(|it| it.as_ptr())), blocks.len());
    let (mut context, mut events, none) = (0usize, vec![[0i64; 4]; count], ptr::null::<u8>());
    // SAFETY: the kernel only reads the bytes, and is done with everything when the context ends.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, count, &raw mut context), 0);
        // It refuses a flag that it does not know.
        if libc::syscall(libc::SYS_io_submit, context, count, batch.as_ptr()) != count as i64 {
            return Err(io::Error::last_os_error());
        }
        let events = events.as_mut_ptr();
        let got = libc::syscall(libc::SYS_io_getevents, context, count, count, events, none);
        assert_eq!(got, count as i64);
        libc::syscall(libc::SYS_io_destroy, context);
    }
    events.sort();
    let result = |it: &[i64; 4]| {
        usize::try_from(it[2]).map_err(|_| io::Error::from_raw_os_error(-it[2] as i32))
    };
    events.iter().map(result).collect()
}

/// A node that runs in a pid namespace of its own, so that it sees nothing of its callers.
struct Blind(Child);

impl Blind {
    fn restart(cluster: &Cluster, node: usize) -> Self {
        let mark = format!("mark-{node}");
        fs::write(cluster.mount(node).join(&mark), "").unwrap();
        cluster.dev("kill", &[&node.to_string()]);
        let mut command = Command::new("unshare");
        command.args(["--pid", "--kill-child", BATON, "node", "--config"]);
        command.arg(cluster.dir().join(format!("conf/{node}/node.toml"))).env("BATON_TRIAL", "1");
        let log = appender(&cluster.dir().join(format!("log/{node}.log")));
        let blind = Self(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
        within(Duration::from_secs(60), || File::open(cluster.mount(node).join(&mark)).ok());
        blind
    }
}

impl Drop for Blind {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
