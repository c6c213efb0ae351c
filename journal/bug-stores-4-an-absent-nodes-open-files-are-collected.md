# stores-4: a node that is away for nine minutes loses the replaced files that it has open (open)

**Found by** an outside tester of stores and collection (a model).

**How it showed.** After the node had rejoined, a read through the descriptor gave `ESTALE`. It showed in 2 runs of 2 with a cut, and once with the daemon stopped for 14 minutes.

**To repeat it.** Open a file on a workstation, and rename another over it on node 0. After 90 s cut the workstation off for 540 s. Heal it, wait 15 s, and read. If it stays in touch, the read works.

**Cause.** `reap_orphans` (`shard/src/leader/orphans.rs`) goes by `ORPHAN_GRACE` alone, though `possible_users` knows of the absent mount.

**Not fixed yet.** The fix to try: wait much longer while a mount that did not leave is away and there is room.

**Test.** The simulator's `cluster`: `names::an_open_file_with_no_name_outlasts_a_long_absence_of_its_node`, which is expected to fail.
