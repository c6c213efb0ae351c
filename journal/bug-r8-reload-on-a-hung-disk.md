# R8: a reload while the disk hung ended a working mount

**How it showed.** A node's disk hung, and its mount went on working. After `baton reload`, calls waited for 60 s and then gave `ENOTCONN`.

**Cause.** `exec` waits for every thread, including those that are stuck in the disk. The supervisor gave up on the successor.

**Fix.** A reload first writes and syncs a byte in the data directory, and is refused if that has not returned in 20 s. Programs do not wait meanwhile.

**Test.** `shortages`: `disks::a_hung_disk_shows_in_the_status_and_its_node_refuses_a_reload`.

**Cost.** One sync for each reload.

**What remains.** A disk may begin to hang just after the probe. And `systemctl restart` cannot be refused, so on a hung disk it still ends the mount.
