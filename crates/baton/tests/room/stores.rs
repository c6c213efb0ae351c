//! Programs use mappings as room runs out. No fault is refused, and stores that cannot be saved are reported.

use crate::{common::small::Small, nearly_full, with_quota};

const FILL: &str = "ulimit -c 0
fill() { dd if=/dev/urandom of=mnt/0/filler bs=64K || true; }";

#[test]
fn a_few_stores_are_saved_in_a_full_cluster() {
    Small::with_room(8).sh(&format!(
        r#"{FILL}
        truncate -s 128K mnt/0/frame; head -c 128K /dev/urandom > expected
        fill
        python3 -c 'import mmap, os
pages = mmap.mmap(os.open("mnt/0/frame", os.O_RDWR), 0)
pages[:] = open("expected", "rb").read(); pages.flush()'
        cmp expected mnt/1/frame"#
    ));
}

/// The whole overdraft would hold these stores, but most of it is promised to buffered writes.
#[test]
fn stores_beyond_a_mounts_share_are_reported_and_loads_go_on() {
    nearly_full().sh(&format!(
        r#"{FILL}
        truncate -s 8M mnt/0/frame; head -c 1M /dev/urandom | tee scene > mnt/0/scene
        fill
        timeout -s KILL 120 python3 -c 'import errno, mmap, os
pages = mmap.mmap(os.open("mnt/0/frame", os.O_RDWR), 0)
try:
    for at in range(0, len(pages), 1 << 16):
        pages[at : at + (1 << 16)] = os.urandom(1 << 16); pages.flush()
except OSError as error: assert error.errno == errno.ENOSPC, error
else: raise AssertionError("the stores took the room of buffered writes")
scene = os.open("mnt/0/scene", os.O_RDWR)
assert mmap.mmap(scene, 0, mmap.MAP_PRIVATE | mmap.MAP_POPULATE, mmap.PROT_READ)[:] == open("scene", "rb").read()'"#
    ));
}

#[test]
fn another_nodes_fsync_fails_once_for_stores_that_found_no_room() {
    nearly_full().sh(&format!(
        r#"{FILL}
        truncate -s 8M mnt/0/frame
        fill
        timeout -s KILL 120 python3 -c 'import errno, mmap, os
peer, pages = os.open("mnt/1/frame", os.O_RDONLY), mmap.mmap(os.open("mnt/0/frame", os.O_RDWR), 0)
try:
    for at in range(0, len(pages), 1 << 16):
        pages[at : at + (1 << 16)] = os.urandom(1 << 16); pages.flush()
except OSError as error: assert error.errno == errno.ENOSPC, error
else: raise AssertionError("no store was dropped")
try: os.fsync(peer)
except OSError as error: assert error.errno == errno.EIO, error
else: raise AssertionError("fsync succeeded without the stores")
os.fsync(peer)'"#
    ));
}

/// If a fault is refused, `mmap` tries it again for ever.
#[test]
fn a_sparse_file_can_be_populated_at_a_full_quota() {
    with_quota(4).sh(r#"timeout -s KILL 120 python3 -c 'import mmap, os
table = os.open("mnt/0/show/table", os.O_RDWR | os.O_CREAT); os.ftruncate(table, 64 << 20)
with mmap.mmap(table, 0) as pages: pages[: 1 << 20] = b"x" * (1 << 20); pages.flush()
assert os.system("dd if=/dev/urandom of=mnt/1/show/filler bs=64K") != 0
pages = mmap.mmap(table, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)
assert pages[:] == b"x" * (1 << 20) + bytes(63 << 20)'"#);
}

/// As SQLite does with its index in WAL mode.
#[test]
fn shared_memory_that_is_rebuilt_in_a_full_cluster_can_be_loaded_from() {
    Small::with_room(8).sh(&format!(
        r#"{FILL}
        truncate -s 32K mnt/0/shm
        fill
        python3 -c 'import mmap, os
pages = mmap.mmap(os.open("mnt/0/shm", os.O_RDWR), 0)
for _ in range(3):
    pages[:] = index = os.urandom(len(pages)); pages.flush()
    assert open("mnt/1/shm", "rb").read() == index == pages[:]'"#
    ));
}

#[test]
fn a_program_that_only_loads_keeps_its_pages_in_a_nearly_full_cluster() {
    nearly_full().sh(r#"head -c 24M /dev/urandom > mnt/0/db
        python3 -c 'import mmap, os, resource
pages = mmap.mmap(os.open("mnt/0/db", os.O_RDWR), 0, prot=mmap.PROT_READ)
faults = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_majflt
def faults_of_a_pass():
    before = faults(); pages[::4096]
    return faults() - before
assert any(faults_of_a_pass() == 0 for _ in range(10))'"#);
}

#[test]
fn a_database_keeps_its_shared_memory_in_a_full_cluster() {
    Small::with_room(8).sh(&format!(
        r#"{FILL}
        truncate -s 32K mnt/0/shm
        fill
        python3 -c 'import mmap, os
pages = mmap.mmap(os.open("mnt/0/shm", os.O_RDWR), 0)
for count in range(1, 101):
    pages[:4] = b"%4d" % count; pages.flush()
    assert open("mnt/1/shm", "rb").read(4) == b"%4d" % count'"#
    ));
}

#[test]
fn a_copy_between_mappings_succeeds_in_a_nearly_full_cluster() {
    nearly_full().sh(
        r#"head -c 12M /dev/urandom | tee expected > mnt/0/from; truncate -s 12M mnt/0/to
        python3 -c 'import mmap, os
source, target = (mmap.mmap(os.open(it, os.O_RDWR), 0) for it in ["mnt/0/from", "mnt/0/to"])
target[:] = source; target.flush()'
        cmp expected mnt/1/to"#,
    );
}
