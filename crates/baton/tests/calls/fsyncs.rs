//! `fsync` on one node, of what has been written on another.

use std::{
    fs::{self, File},
    io::{IoSlice, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Cluster, appender,
    common::{SHARD_REQUESTS, rise_of, within},
};

const RECORD: [u8; 600] = [b'x'; 600];

/// A record of many pieces takes the write token, even of a file that others have opened.
fn leave_in_buffer(mut file: &File) {
    let pieces: Vec<_> = RECORD.chunks(1).map(IoSlice::new).collect();
    assert_eq!(file.write_vectored(&pieces).unwrap(), RECORD.len());
}

#[test]
fn an_fsync_saves_another_nodes_writes_and_has_mappings_show_them() {
    let cluster = Cluster::up();
    let (path, daemon) = (|node| cluster.mount(node).join("log"), cluster.pid(1) as i32);
    fs::write(path(0), "a").unwrap();
    let (writer, files) = (appender(&path(1)), [2, 3].map(|node| File::open(path(node)).unwrap()));
    // SAFETY: the mappings are new, and the file has its first page.
    let pages = files.each_ref().map(|file| unsafe {
        let (rights, fd) = (libc::PROT_READ, file.as_raw_fd());
        let page = libc::mmap(ptr::null_mut(), RECORD.len() + 1, rights, libc::MAP_SHARED, fd, 0);
        assert_ne!(page, libc::MAP_FAILED);
        assert_eq!(page.cast::<u8>().read_volatile(), b'a');
        page
    });
    leave_in_buffer(&writer);
    files[0].sync_all().unwrap();
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    // SAFETY: the byte is within each mapping, which is not used again.
    let last_bytes = pages.map(|page| unsafe {
        let byte = page.cast::<u8>().add(RECORD.len()).read_volatile();
        libc::munmap(page, RECORD.len() + 1);
        byte
    });
    assert_eq!(last_bytes, [b'x'; 2]);
    assert_eq!(fs::read(path(4)).unwrap()[1..], RECORD);
}

#[test]
fn an_fsync_fails_if_another_nodes_writes_have_died_with_it() {
    let cluster = Cluster::up();
    let (path, daemon) = (|node| cluster.mount(node).join("log"), cluster.pid(1) as i32);
    let (writer, file) = (appender(&path(1)), appender(&path(2)));
    leave_in_buffer(&writer);
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    if file.sync_all().is_ok() {
        assert_eq!(fs::read(path(3)).unwrap().len(), RECORD.len());
    }
}

/// A file of one byte, "a", into whose mapping node 1 has stored "b".
pub struct Word {
    _file: File,
    page: *mut libc::c_void,
}

impl Word {
    /// Also gives a reader on node 2.
    pub fn store(cluster: &Cluster) -> (Self, File) {
        let path = |node| cluster.mount(node).join("word");
        fs::write(path(2), "a").unwrap();
        let other = File::open(path(2)).unwrap();
        let file = File::options().read(true).write(true).open(path(1)).unwrap();
        let (rights, fd) = (libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the mapping is new.
        let page = unsafe { libc::mmap(ptr::null_mut(), 1, rights, libc::MAP_SHARED, fd, 0) };
        assert_ne!(page, libc::MAP_FAILED);
        let word = Self { _file: file, page };
        word.set(b'b');
        (word, other)
    }

    pub fn set(&self, byte: u8) {
        // SAFETY: the file has its first byte.
        unsafe { self.page.cast::<u8>().write_volatile(byte) }
    }
}

impl Drop for Word {
    fn drop(&mut self) {
        // SAFETY: it is not used again.
        unsafe { libc::munmap(self.page, 1) };
    }
}

#[test]
fn an_fsync_saves_stores_into_another_nodes_mapping() {
    let cluster = Cluster::up();
    let daemon = cluster.pid(1) as i32;
    let (word, other) = Word::store(&cluster);
    other.sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(3).join("word")).unwrap(), b"b");
    word.set(b'c');
    other.sync_all().unwrap();
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    assert_eq!(fs::read(cluster.mount(3).join("word")).unwrap(), b"c");
}

#[test]
fn an_fsync_fails_once_if_another_nodes_stores_have_died_with_it() {
    let cluster = Cluster::up();
    let daemon = cluster.pid(1) as i32;
    let (_word, other) = Word::store(&cluster);
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    assert_eq!(other.sync_all().unwrap_err().raw_os_error(), Some(libc::EIO));
    other.sync_all().unwrap();
}

#[test]
fn a_writer_is_told_once_of_another_nodes_lost_stores_unless_it_appends() {
    let cluster = Cluster::up();
    let (path, daemon) = (cluster.mount(2).join("word"), cluster.pid(1) as i32);
    let (word, _reader) = Word::store(&cluster);
    let (writer, mut log) = (File::options().write(true).open(&path).unwrap(), appender(&path));
    writer.write_all_at(b"w", 1).unwrap();
    log.write_all(b"l").and_then(|()| log.sync_all()).unwrap();
    word.set(b'c');
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    log.sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(3).join("word")).unwrap(), b"bwl");
    cluster.dev("reload", &["2"]);
    assert_eq!(writer.sync_all().unwrap_err().raw_os_error(), Some(libc::EIO));
    writer.sync_all().unwrap();
}

/// The end of the other node's session recalls nothing that this one has cached.
#[test]
fn a_writer_that_opens_a_file_after_taking_a_dead_nodes_lock_is_told_of_no_lost_stores() {
    let cluster = Cluster::up();
    let (path, daemon) = (cluster.mount(0).join("word"), cluster.pid(1) as i32);
    let [theirs, ours] = [1, 0].map(|node| File::create(cluster.mount(node).join("lock")).unwrap());
    theirs.lock().unwrap();
    let (_word, reader) = Word::store(&cluster);
    reader.sync_all().unwrap();
    within(Duration::from_secs(60), || {
        (rise_of(&cluster, SHARD_REQUESTS, || drop(File::open(&path).unwrap())) == 0).then_some(())
    });
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    ours.lock().unwrap();
    let writer = File::options().write(true).open(&path).unwrap();
    writer.write_all_at(b"w", 1).unwrap();
    writer.sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(3).join("word")).unwrap(), b"bw");
}

#[test]
fn a_long_append_beside_another_nodes_writer_outlives_its_node() {
    let cluster = Cluster::up();
    let (path, daemon) = (|node| cluster.mount(node).join("log"), cluster.pid(1) as i32);
    let (writer, mut other) = (appender(&path(1)), appender(&path(2)));
    other.write_all(b"a").unwrap();
    leave_in_buffer(&writer);
    kill_process(Pid::from_raw(daemon).unwrap(), Signal::KILL).unwrap();
    other.sync_all().unwrap();
    assert_eq!(fs::read(path(3)).unwrap()[1..], RECORD);
}
