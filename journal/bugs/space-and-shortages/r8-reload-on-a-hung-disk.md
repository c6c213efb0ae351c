# R8: a reload while the disk hung ended a working mount

**How it showed.** A node's disk hung, and its mount went on working. After `baton reload`, calls waited for 60 s and then gave `ENOTCONN`.

**Cause.** `exec` waits for every thread, including those that are stuck in the disk. The supervisor gave up on the successor.

**Fix.** A reload first writes and syncs a byte in the data directory, and is refused if that has not returned in 20 s. Programs do not wait meanwhile.

**Test.** `shortages`: `disks::a_hung_disk_shows_in_the_status_and_its_node_refuses_a_reload`.

Trying the new binary and waiting for other voters can take half a minute, so the probe is made again after those (`disks::a_reload_is_refused_if_the_disk_hangs_while_the_new_binary_is_tried`).

**Cost.** Two syncs for each reload.

**A restart** cannot be refused, and ended the mount too: a thread of the old process kept the data directory's lock and the port. Now a daemon that leaves makes its port a placeholder.
If it is still there after 2 s, the next one binds beside it, takes the mount over, and does without the disk (`node/tenancy.rs`). The test is `disks::a_mount_outlasts_a_restart_on_a_hung_disk`.

**What remains.** A disk may begin to hang during the handover itself. A stand-in that does without the disk might serve then, but the stuck process keeps the socket by which it is told to give way, so that was not built. The test freezes a file system, which stops only writes: if reads hang too, and the directory is not cached, so does the start.
A node that has started beside a stuck one does not hear `baton reload` until its next restart.
