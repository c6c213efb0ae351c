//! A clean stop or a reload loses nothing, and so owes nothing.

use crate::farm::Farm;

/// Each job counts in its mapping until `SIGBUS` ends it, and keeps a copy of the count on the local disk. The large
/// one makes the stop take a while.
#[test]
fn a_stop_saves_every_store_that_is_made_during_it() {
    Farm::up().run(
        r#"job='import itertools, mmap, os, sys, time
def mapped(path, size):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, size)
    return mmap.mmap(fd, 0)
size = int(sys.argv[1])
canvas = mapped(f"mnt/0/{size}", size)
canvas[8:] = b"x" * (size - 8)
copy = mapped(f"count-{size}", 8)
for count in itertools.count(1):
    canvas[:8] = copy[:] = count.to_bytes(8, "big")
    time.sleep(0.001)'
        sizes='8 16000000'
        ulimit -c 0
        for size in $sizes; do timeout 60 python3 -c "$job" $size & done
        for size in $sizes; do until [ -e count-$size ]; do kill -0 $!; sleep 0.1; done; done
        daemon=$(cat pid/node-0.pid)
        kill $daemon
        wait
        while grep -qs '^State:.[^Z]' /proc/$daemon/status; do sleep 0.1; done
        baton dev restart . 0
        for size in $sizes; do cmp -n 8 count-$size mnt/1/$size; sync mnt/0/$size; done"#,
    );
}

/// The stop keeps the other threads' faults waiting, with their pages locked.
#[test]
fn a_stop_leaves_no_page_and_no_end_though_many_faults_are_under_way() {
    Farm::up().run(
        r#"for n in {0..19}; do echo old >mnt/1/$n; done
        truncate -s 1G mnt/1/large{0..99}
        python3 - $(cat pid/node-0.pid) <<'END'
import mmap, os, select, signal, sys, threading, time
def opened(name):
    fd = os.open(f"mnt/0/{name}", os.O_RDONLY)
    pages = mmap.mmap(fd, 0, prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM)
    return fd, memoryview(pages)
def succeeds(call, *args):
    try:
        return call(*args) >= 0
    except OSError:
        return False
def touch(places):
    sink = os.memfd_create("sink")
    for place in places:
        succeeds(os.write, sink, place)
        time.sleep(0.02)
small, large = [opened(n) for n in range(20)], [opened(f"large{n}") for n in range(100)]
each_page = lambda pages: (pages[at % len(pages) :][:1] for at in range(0, 1 << 30, 4096))
for _, pages in small + large:
    threading.Thread(target=touch, args=[each_page(pages)], daemon=True).start()
time.sleep(1)
os.write(os.open("mnt/0/frame", os.O_WRONLY | os.O_CREAT), os.urandom(20 << 20))
daemon = os.pidfd_open(int(sys.argv[1]))
signal.pidfd_send_signal(daemon, signal.SIGTERM)
assert select.select([daemon], [], [], 60)[0]
sink = os.memfd_create("sink")
for fd, pages in small + large:
    assert not succeeds(os.write, sink, pages[:1]), "a page is left"
    assert not succeeds(os.sendfile, sink, fd, len(pages), 1), "an end is left"
os._exit(0)
END"#,
    );
}

#[test]
fn a_stop_of_a_node_that_has_a_file_mapped_fails_no_fsync_elsewhere() {
    Farm::up().run(
        r#"echo old >mnt/1/canvas
        python3 - $(cat pid/node-0.pid) <<'END'
import mmap, os, select, signal, sys
other = os.open("mnt/1/canvas", os.O_RDONLY)
canvas = mmap.mmap(os.open("mnt/0/canvas", os.O_RDWR), 0)
canvas[:3] = b"new"
daemon = os.pidfd_open(int(sys.argv[1]))
signal.pidfd_send_signal(daemon, signal.SIGTERM)
assert select.select([daemon], [], [], 60)[0]
os.fsync(other)
assert os.read(other, 3) == b"new"
END"#,
    );
}

/// Under a lock each page takes a commit of its own, so these take far longer than a call's patience.
#[test]
fn a_stop_goes_on_for_as_long_as_stores_are_being_saved() {
    Farm::up().run(
        r#"head -c $((120 * 4096)) /dev/zero >mnt/1/canvas
        python3 - $(cat pid/node-0.pid) <<'END'
import fcntl, mmap, os, select, signal, subprocess, sys
subprocess.run("baton dev delay . --round-trip-ms 50".split(), check=True)
fd = os.open("mnt/0/canvas", os.O_RDWR)
fcntl.flock(fd, fcntl.LOCK_EX)
canvas = mmap.mmap(fd, 0)
canvas[::4096] = b"x" * 120
daemon = os.pidfd_open(int(sys.argv[1]))
signal.pidfd_send_signal(daemon, signal.SIGTERM)
assert select.select([daemon], [], [], 200)[0]
os._exit(0)
END
        saved=$(tr -cd x <mnt/1/canvas | wc -c)
        [ $saved = 120 ] || { echo "only $saved pages were saved" >&2; false; }"#,
    );
}

/// Those with nothing to save would otherwise be gone at once, and the majority with them.
#[test]
fn nodes_that_are_stopped_together_save_every_write() {
    stop_all_with_a_stall_of(0.0);
}

#[test]
fn nodes_that_are_stopped_together_wait_for_one_that_has_stalled() {
    stop_all_with_a_stall_of(4.0);
}

fn stop_all_with_a_stall_of(seconds: f32) {
    Farm::up().run(&format!(
        r#"head -c 24M /dev/urandom >frame
        python3 - $(cat pid/node-*.pid) <<'END'
import mmap, os, select, signal, sys
frame, daemons = open("frame", "rb").read(), [os.pidfd_open(int(it)) for it in sys.argv[1:]]
mapped, written = [os.open("mnt/" + it, os.O_RDWR | os.O_CREAT) for it in ["0/mapped", "1/written"]]
os.ftruncate(mapped, len(frame))
canvas = mmap.mmap(mapped, 0)
canvas[:] = frame
for at in range(0, len(frame), 1 << 19):
    os.write(written, frame[at:][: 1 << 19])
signal.pidfd_send_signal(daemons[1], signal.SIGSTOP)
for daemon in daemons:
    signal.pidfd_send_signal(daemon, signal.SIGTERM)
select.select([], [], [], {seconds})
signal.pidfd_send_signal(daemons[1], signal.SIGCONT)
assert all(select.select([it], [], [], 120)[0] for it in daemons)
os._exit(0)
END
        baton dev up .
        cmp frame mnt/2/written
        cmp frame mnt/2/mapped"#,
    ));
}
