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
under `/run`. Its device number may have been reused, so a mapping counts only while the superblock's entry in `/sys/class/bdi` is the one on record.
The mount's unique id, tried first, missed bind mounts and needed Linux 6.8. The tests are `nor_if_…` and `nor_through_…`.

**What it does not reach.** While both processes are dead, nothing of ours is there to act. And a daemon cannot end a process that it cannot see or name.
Linux takes a mapped page away only for the connection, which has gone: `POSIX_FADV_DONTNEED` and `drop_caches` pass over mapped pages.
What is left is to make Linux drop the page on a file's behalf. `fuse_finish_open` and a truncation do, but only after the daemon's reply, and a dead connection fails each request.
Tried against a dead mount, from another process: `open`, with `O_DIRECT` and by handle, `truncate` and `stat` gave `ENOTCONN`; a read-only remount and `umount -fl` succeeded. The mapping
was still old after each. Refusing to mount until the dead file system has gone would not change what the mapping shows, and would let any working directory keep the node out.
`nor_by_a_process_that_is_hidden_from_the_daemon` shows it, and is expected to fail.

**Under systemd the connection no longer goes.** The daemon puts it in the service's store of descriptors, with the gate, the door and the table that it shares with its supervisor
(`fuse-coherence/src/shared/kept.rs`). A successor that finds no supervisor starts one on those. That does what the dead one would have done: it purges, and passes the mount on as after a crash, or ends it.
Nobody need be seen or killed. A table that another binary wrote, or whose mount has been passed on already, is not used, and then the killing above applies.
The tests are `deposits::*` in `restart`, with a stand-in that speaks `FDSTORE` and `LISTEN_FDS`. It has not been run under systemd itself.

The last purge used to stick at a page whose read the dead daemon had in hand, and then programs were killed though the supervisor lived. It now refuses every request until the purge has ended (`supervisor/ending.rs`).

**The fault trials had to learn of the kill.** Their recorder maps a file for a moment at a time. On a busy machine a restart once caught it so and killed it, and the trial failed waiting for it.
The nemesis now runs it again, but only after a fault that ends that node's mount, and if it died of `SIGKILL` and the node's log names its pid as killed for a mapping. The new recorder must meet the same deadline.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
