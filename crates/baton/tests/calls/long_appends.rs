//! Appends that the daemon makes whole at their first piece, beside a quota, a reload and a dead writer.

use std::{
    fs::{self, File},
    io::{IoSlice, Write},
    os::fd::AsRawFd,
    ptr, thread,
    time::Duration,
};

use rustix::{
    fs::OFlags,
    io::ReadWriteFlags,
    mm::{MapFlags, ProtFlags, mmap, mmap_anonymous},
};

use crate::{Cluster, aio_write, aio_writes, common::signals::signal, rings::Ring, save};

#[test]
fn one_that_meets_a_quota_counts_all_that_it_has_appended() {
    Cluster::up().sh(r#"mkdir mnt/0/q; baton quota set mnt/0/q --bytes 10M
timeout --verbose 45 python3 -c 'import os
parts = [os.urandom(700001) for _ in range(60)]
out = os.open("mnt/0/q/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
count, record = os.writev(out, parts), b"".join(parts)
os.close(out)
assert count < len(record) and open("mnt/1/q/log", "rb").read() == record[:count]'"#);
}

#[test]
fn a_node_can_be_reloaded_amid_appends_from_a_mapping() {
    Cluster::up().sh(r#"head -c 48M /dev/urandom >mnt/1/frame
python3 -c 'import mmap, os
out = os.open("mnt/0/reel", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
frame = mmap.mmap(os.open("mnt/0/frame", os.O_RDONLY), 0, prot=mmap.PROT_READ)
reloader = open("begun", "w")
assert os.write(out, frame) == len(frame)' &
until test -e begun; do kill -0 $!; done
baton dev reload . 0
wait $!"#);
}

#[test]
fn one_that_stalls_is_whole_after_an_append_of_just_one_full_piece() {
    Cluster::up_with(&["--mounts", "6"]).sh(r#"head -c 4M /dev/urandom >mnt/5/source
timeout --verbose 55 python3 -c 'import mmap, os, threading
frame = mmap.mmap(os.open("mnt/0/source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
out = os.open("mnt/0/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(os.open("mnt/5/source", os.O_WRONLY), b"x" * 9000)
os.kill(int(open("pid/node-5.pid").read()), 9)
for _ in range(4): os.write(out, mmap.mmap(-1, 1 << 20))
threading.Timer(1, lambda: open("mnt/1/log", "a").write("line")).start()
assert os.writev(out, [b"h" * (2 << 20), frame]) == 6 << 20'"#);
}

/// The record's last part is a mapping of a file whose writer stays stopped for longer than a token is kept.
fn assert_whole_after_a_stall(append: impl FnOnce(&File, &[u8]) -> std::io::Result<usize>) {
    const PART: usize = 2 << 20;
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    let path = |node, name| cluster.mount(node).join(name);
    fs::write(path(5, "source"), vec![b'x'; PART]).unwrap();
    let (source, log) =
        (File::open(path(0, "source")).unwrap(), File::create(path(0, "log")).unwrap());
    // SAFETY: the second mapping lies within the first, and neither is ever unmapped.
    let record = unsafe {
        let head =
            mmap_anonymous(ptr::null_mut(), 2 * PART, ProtFlags::READ, MapFlags::PRIVATE).unwrap();
        let flags = MapFlags::SHARED | MapFlags::FIXED;
        mmap(head.add(PART), PART, ProtFlags::READ, flags, &source, 0).unwrap();
        std::slice::from_raw_parts(head.cast(), 2 * PART)
    };
    let mut writer = File::options().write(true).open(path(5, "source")).unwrap();
    writer.write_all(&[b'x'; 9000]).unwrap();
    (&log).write_all(b"head").unwrap();
    signal(cluster.pid(5), libc::SIGSTOP);
    let count = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(500));
            save(&path(1, "log"), b"line");
        });
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(7));
            signal(cluster.pid(5), libc::SIGCONT);
        });
        append(&log, record)
    });
    assert_eq!(count.unwrap(), record.len());
    let saved = fs::read(path(2, "log")).unwrap();
    assert!([[b"head", record, b"line"].concat(), [b"headline", record].concat()].contains(&saved));
}

fn in_many_buffers(record: &[u8]) -> Vec<IoSlice<'_>> {
    record[..4000].chunks(10).chain([&record[4000..]]).map(IoSlice::new).collect()
}

#[test]
fn one_of_hundreds_of_buffers_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|mut log, record| {
        rustix::fs::fcntl_setfl(log, OFlags::APPEND)?;
        log.write_vectored(&in_many_buffers(record))
    });
}

#[test]
fn one_by_its_own_flag_after_plain_writes_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| {
        Ok(rustix::io::pwritev2(log, &[IoSlice::new(record)], 0, ReadWriteFlags::APPEND)?)
    });
}

#[test]
fn an_asynchronous_one_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| aio_write(log, record, 0, libc::RWF_APPEND));
}

#[test]
fn one_in_a_batch_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| {
        let other = tempfile::tempfile()?;
        let batch = [(&other, &raw const record[..9]), (log, record), (&other, &record[..9])];
        Ok(aio_writes(&batch, 0, libc::RWF_APPEND)?[1])
    });
}

#[test]
fn a_descriptors_first_by_its_own_flag_is_whole_after_a_stall_though_it_has_hundreds_of_buffers() {
    assert_whole_after_a_stall(|log, record| {
        // Another node's read takes the write token back.
        let path = fs::read_link(format!("/proc/self/fd/{}", log.as_raw_fd()))?;
        fs::read(path.parent().unwrap().with_file_name("2").join("log"))?;
        Ok(rustix::io::pwritev2(log, &in_many_buffers(record), 0, ReadWriteFlags::APPEND)?)
    });
}

/// An open bug: to tell its first piece from a plain write, each of those would need a look at `/proc`.
#[test]
fn one_by_its_own_flag_of_hundreds_of_buffers_after_plain_writes_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| {
        Ok(rustix::io::pwritev2(log, &in_many_buffers(record), 0, ReadWriteFlags::APPEND)?)
    });
}

#[test]
fn a_rings_of_hundreds_of_buffers_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| {
        rustix::fs::fcntl_setfl(log, OFlags::APPEND)?;
        Ring::holding(log)?.write_vectored(&in_many_buffers(record), 0)
    });
}

/// One worker makes them all, and each begins where the last has ended.
#[test]
fn rings_and_batches_append_each_byte_once_wherever_the_kernel_cuts_them() {
    const MIB: usize = 1 << 20;
    let cluster = Cluster::up();
    let bytes = Vec::from_iter((0..MIB as u32).flat_map(u32::to_le_bytes));
    let records =
        [MIB, 2 * MIB, 2 * MIB, 5000, MIB + 1, 3 * MIB + 77].map(|len| &bytes[len % 9..][..len]);
    for flags in [OFlags::APPEND, OFlags::APPEND | OFlags::DIRECT] {
        let log = File::create(cluster.mount(0).join("log")).unwrap();
        rustix::fs::fcntl_setfl(&log, flags).unwrap();
        let ring = Ring::holding(&log).unwrap();
        for record in records {
            let buffers = Vec::from_iter(record.chunks(7001).map(IoSlice::new));
            assert_eq!(ring.write(record, 0, 0).unwrap(), record.len());
            assert_eq!(ring.write_vectored(&buffers, 0).unwrap(), record.len());
        }
        let counts = aio_writes(&records.map(|it| (&log, &raw const *it)), 0, 0).unwrap();
        assert_eq!(counts, records.map(<[u8]>::len));
        log.sync_all().unwrap();
        let all = [records.map(|it| it.repeat(2)).concat(), records.concat()].concat();
        assert!(fs::read(cluster.mount(1).join("log")).unwrap() == all, "{flags:?}");
    }
}

#[test]
fn a_rings_is_whole_after_a_stall() {
    assert_whole_after_a_stall(|log, record| {
        Ring::holding(log)?.write(record, 0, libc::RWF_APPEND)
    });
}
