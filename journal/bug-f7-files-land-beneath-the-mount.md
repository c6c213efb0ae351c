# F7: in a restart, files landed on the local disk beneath the mount

**How it showed.** A node and its supervisor were killed, and the node was started again, under programs that kept writing. Some files
whose `close` had succeeded were not in the tree, and `stat` of a saved file gave `ENOENT`.

**Cause.** The new daemon unmounted the dead mount, and then mounted. In between the mount point was a plain directory.

**Fix.** The new mount is slipped beneath the dead one (`MOVE_MOUNT_BENEATH`), which is only then unmounted. Before Linux 6.5 it goes on
top, and one dead mount stays beneath it until the node stops. That fallback has not been run on such a kernel.

**Test.** `fencing`: `no_call_finds_the_bare_mount_point_and_no_dead_mount_is_left`.

**Cost.** None.

**Not fixed without root.** Such a node mounts through `fusermount3`, which calls `stat` on the mount point first, and so refuses a dead mount.
`no_call_finds_the_bare_mount_point_of_a_node_that_is_not_root` shows it, and is expected to fail.
