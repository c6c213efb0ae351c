//! What `F_OFD_GETLK` answers.

use crate::{Cluster, common::is_linux_before};

#[test]
fn a_query_for_ones_own_lock_gives_that_and_no_other() {
    if is_linux_before([6, 6]) {
        return eprintln!("skipped, since this kernel has no such query");
    }
    Cluster::up().sh(r#"python3 -c 'import fcntl, os, struct
lock = lambda kind, start, len: struct.pack("hhqqq", kind, 0, start, len, 0)
own = lambda fd, start: fcntl.fcntl(fd, fcntl.F_OFD_GETLK, lock(fcntl.F_UNLCK, start, 100))[:24]
holder, other = (os.open("mnt/1/table", os.O_RDWR | os.O_CREAT) for _ in range(2))
fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock(fcntl.F_WRLCK, 10, 5))
assert own(holder, 0) == lock(fcntl.F_WRLCK, 10, 5)[:24]
assert own(holder, 15) == lock(fcntl.F_UNLCK, 15, 100)[:24]
assert own(other, 0) == lock(fcntl.F_UNLCK, 0, 100)[:24]'"#);
}
