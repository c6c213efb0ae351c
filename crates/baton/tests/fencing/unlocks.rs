//! A lock library, such as Python's `filelock`, closes a descriptor only after an unlock that succeeds.

use crate::common::Cluster;

#[test]
fn a_worker_that_releases_a_lost_lock_as_a_library_does_can_go_on() {
    let read = Cluster::up().sh(r#"echo texture >mnt/0/texture
        timeout 150 python3 -c 'import contextlib, fcntl, os, time
lock = os.open("mnt/0/lock", os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX)
os.mkdir("held")
while not os.path.exists("lost"): time.sleep(.05)
with contextlib.suppress(OSError): fcntl.flock(lock, fcntl.LOCK_UN); os.close(lock)
try: print(open("mnt/0/texture").read(), end="")
except OSError as error: print(error)' &
        until [ -e held ]; do kill -0 $!; sleep .05; done
        baton evict 0 >&2
        timeout 60 sh -c 'until grep -q "the lease ran out" log/0.log && touch mnt/0/back; do sleep .1; done'
        touch lost; wait $!"#);
    assert!(read == "texture\n", "the worker is shut out of other files: {read}");
}
