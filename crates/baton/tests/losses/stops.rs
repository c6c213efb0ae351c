//! A clean stop loses nothing, and so owes nothing.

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
