//! A node that has only read a file takes no write with it.

use crate::common::Cluster;

#[test]
fn the_death_of_a_node_that_read_by_sendfile_fails_no_fsync() {
    let complaint =
        Cluster::up_with(&["--mounts", "6"]).sh(r#"head -c 8192 /dev/urandom >mnt/0/cache
        timeout 150 python3 -c 'import os, subprocess, time
survivor, reader = (os.open(f"mnt/{node}/cache", os.O_RDWR) for node in (1, 5))
assert os.sendfile(os.memfd_create("sink"), reader, 0, 8192) == 8192
time.sleep(2); os.kill(int(open("pid/node-5.pid").read()), 9)
subprocess.run(["baton", "dev", "restart", ".", "5"], check=True, stdout=2)
os.ftruncate(survivor, 9000)
try: os.fsync(survivor)
except OSError as error: print(error)'"#);
    assert!(complaint.is_empty(), "a loss was reported, though nothing was lost: {complaint}");
}
