# F7: in a restart, files landed on the local disk beneath the mount

**How it showed.** A node and its supervisor were killed, and the node was started again, under programs that kept writing. Some files
whose `close` had succeeded were not in the tree, and `stat` of a saved file gave `ENOENT`.

**Cause.** The new daemon unmounted the dead mount, and then mounted. In between the mount point was a plain directory.

**Fix.** The new mount is slipped beneath the dead one (`MOVE_MOUNT_BENEATH`), which is only then unmounted. Before Linux 6.5 it goes on
top, and one dead mount stays beneath it until the node stops. That fallback has not been run on such a kernel.

**Test.** `fencing`: `no_call_finds_the_bare_mount_point_and_no_dead_mount_is_left`.

**Without root.** Such a node mounts through `fusermount3`, which calls `lstat` and `statfs` on the mount point first, and so refuses a dead mount. Nor can the
bare directory be closed for the gap: the helper demands that its user can enter and write to it. So the node no longer removes a dead mount. It
logs an error, goes on storing, and mounts once its owner has unmounted. Its record of locks has moved from `/run/user`, which many users lack, to `/dev/shm`,
so holders of lost locks are refused afterwards. The test is `a_node_that_is_not_root_leaves_its_dead_mount_to_its_owner_and_remembers_its_locks`.

`baton dev` still unmounted as the owner would, so that a trial cluster could be restarted with one command. But although a mount point cannot be renamed, its parent can.
If a mount point is alone in a directory named `*.baton-mount`, the node mounts in a spare one and exchanges the two with `RENAME_EXCHANGE` (`fuse-sys/src/sleeve.rs`).
The directory beneath gets mode 0, for a call that is already past the parent. `baton dev` lays a cluster out in that way, and unmounts no dead mount any more.
The tests are `no_call_finds_the_bare_mount_point_of_a_node_that_is_not_root` and `a_node_that_is_not_root_remembers_its_locks_as_it_replaces_a_dead_mount`.

**Cost.** None for root. Another user's mount on a plain directory, as in a trial cluster from an earlier release, stays dead after a crash until somebody acts. Its locks give `EIO`
if it can keep no record. In such a user's new trial cluster `mnt/N` is a symbolic link, and a restart needs a file system that has `RENAME_EXCHANGE`.

**A hang without root or `fusectl`.** A killed daemon's thread that waits for its own mount keeps the connection open, so somebody must abort it. A forced unmount needs root,
and so does mounting the control file system, whose `abort` file belongs to the mount's user. Failing both, the next daemon or `baton dev kill` now copies the dead one's descriptor with `pidfd_getfd`, has the kernel
send its unanswered requests again, and fails every request until the threads have gone (`fuse-sys/src/remains.rs`). The test is `a_killed_node_that_is_not_root_ends_though_there_is_no_control_file_system`.

**Still open.** That needs Linux 6.9, and the right to trace the dead daemon, which Yama can deny. `and_though_its_killer_may_not_trace_it` shows it, and is expected to fail. `PR_SET_PTRACER_ANY` would let every
program of that user read a live node's keys from memory, so we did not try it. Nor can `/dev/fuse` be kept from the stuck threads: those that drop pages or names wait inside a write to it.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
