# stores-4: a node that is away for nine minutes loses the replaced files that it has open

**Found by** an outside tester of stores and collection (a model).

**How it showed.** After the node had rejoined, a read through the descriptor gave `ESTALE`. It showed in 2 runs of 2 with a cut, and once with the daemon stopped for 14 minutes.

**To repeat it.** Open a file on a workstation, and rename another over it on node 0. After 90 s cut the workstation off for 540 s. Heal it, wait 15 s, and read. If it stays in touch, the read works.

**Cause.** `reap_orphans` (`shard/src/leader/orphans.rs`) goes by `ORPHAN_GRACE` alone, though `possible_users` knows of the absent mount.

**Fix.** An orphan that was born before a mount was fenced is kept while that mount is away, and for four minutes after its return (`shard/src/leader/absentees.rs`).
From level 8 the map says whether a mount left by its own wish, and such a one keeps nothing.

**Limits.** Nobody can tell a sleeping mount from a dead one. So the wait ends after three days, or as soon as a disk is full.

**Cost.** While a mounted node is dead and not drained, deleting older files frees no space until a disk is full.

**Tests.** The simulator's `cluster`: `names::an_open_file_with_no_name_outlasts_a_long_absence_of_its_node`, which failed before, and `a_mount_that_has_left_keeps_no_orphan`.
