# stores-4: a node that is away for nine minutes loses the replaced files that it has open

**Found by** an outside tester of stores and collection (a model).

**How it showed.** After the node had rejoined, a read through the descriptor gave `ESTALE`. It showed in 2 runs of 2 with a cut, and once with the daemon stopped for 14 minutes.

**To repeat it.** Open a file on a workstation, and rename another over it on node 0. After 90 s cut the workstation off for 540 s. Heal it, wait 15 s, and read. If it stays in touch, the read works.

**Cause.** `reap_orphans` (`shard/src/leader/orphans.rs`) goes by `ORPHAN_GRACE` alone, though `possible_users` knows of the absent mount.

**Fix.** A leader remembers what each mount has lately named in a census or a keep-alive. It keeps those orphans while the mount is away, and until its next keep-alive (`shard/src/leader/absentees.rs`).
From level 8 the map says whether a mount left by its own wish, and such a one keeps nothing. Nobody can tell a sleeping mount from a dead one, so the wait ends after three days, or as soon as a disk is full.

**What failed.** Keeping every orphan that was born before the mount was fenced, in the commit "Keep orphans that an absent mount or an open directory may still use". That has no gaps. But while any node was dead, deleting
freed no space, and deleting a file whose copies were out of reach no longer made `status` safe. Two existing tests showed that.

**Cost.** Up to 16,384 numbers for each mount in a leader's memory. A dead node's files keep their space for longer.

**What is left.** A file that was opened in the two minutes before the absence, and unlinked during it, is unknown. A new leader knows none.

**Tests.** The simulator's `cluster`: `names::an_open_file_with_no_name_outlasts_a_long_absence_of_its_node`, which failed before, `an_open_file_outlasts_an_absence…` and `a_mount_that_has_left_keeps_no_orphan`.
`a_file_that_was_opened_just_before_an_absence_outlasts_it` is expected to fail.
