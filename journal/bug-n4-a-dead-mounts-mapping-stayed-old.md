# N4: a mapping of a dead mount stayed old after the node was back

**How it showed.** A daemon and its supervisor were killed together, and the node was started again. A program from before still loaded
the old bytes long after another node had changed the file, with no error.

**Cause.** Linux keeps a mount's pages when its connection ends. Only the supervisor dropped them, and only the connection can.

**Fix.** A supervisor or a stopping daemon that has finished its last purge says so under `/run/baton/mounts`. If a new daemon finds a
dead mount without that mark, it kills each process that maps one of its files, before it mounts (`fuse/src/dead_mounts.rs`). It uses `SIGKILL`,
since a program can catch `SIGBUS` and read on. A process whose `/proc/PID/maps` is stuck holds the mount up for 2 s at most, and is dealt with later.

**Tests.** `fencing`: `no_page_of_a_dead_mount_is_read_once_the_node_is_back`, `a_program_whose_pages_the_supervisor_has_dropped_is_left_alone`.

**Cost.** Those programs die even if they would never have touched the mapping again, as do programs that were run from the mount.

**Found in review.** `sendfile` still gave the old pages of a file that was open but not mapped. They are now dropped with `posix_fadvise`
on a copy of the descriptor, which costs such a start a second search of `/proc`. And after `umount -l` nobody was killed. Such a mount is now found
under `/run`, and a mapping counts only if it has the mount's unique id (Linux 6.8), since the device number may have been reused. The tests are the two after the first.

**What it does not reach.** A mapping made through a bind mount or another namespace's copy, once the dead mount has been unmounted. While both processes are dead, nothing of ours is there to act. And a daemon cannot end a process that it cannot see.
