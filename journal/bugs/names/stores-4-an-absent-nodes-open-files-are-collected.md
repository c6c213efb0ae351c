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

**Tests.** The simulator's `cluster`: `names::an_open_file_with_no_name_outlasts_a_long_absence_of_its_node`, which failed before, `an_open_file_outlasts_an_absence…` and `a_mount_that_has_left_keeps_no_orphan`.

## Gaps in that fix

| Gap | Fix | Test in `names` |
|---|---|---|
| A file that was opened since the last keep-alive was unknown | A mount names each file that stays open for reading through two renewals, and a leader remembers a silent mount's watches | `a_file_that_was_opened_just_before_an_absence_outlasts_it`, which failed before |
| A new leader knew none | What an absent mount has is logged, from level 8 | `…_during_which_its_shard_changes_its_leader`, which failed before |
| A file that had been closed for up to five minutes kept its room for three days | A leader forgets it at the next sweep of its watches, within 10 s | `a_dead_mount_keeps_no_room_for_a_file_that_it_had_closed` |

This costs a message to the shard when a file has been open for 0.4 to 0.8 s, and one every 10 s while any is. `open` itself does nothing more.

**What is left.** A file that was opened under a token in the last 0.8 s is unknown: `a_file_that_was_opened_as_an_absence_began_outlasts_it` is expected to fail. So are all, if the leader fails before it has logged the absence.
Keeping whatever is unknown is the design that failed above. The only other is a commit for each `open`.

## Ten minutes, or an open file

The manual of 0.3.0 said both that an open file stays usable after an unlink, and that a dead node's unlinked files keep their space for ten minutes. No design keeps both for a file that the node has open.
Take two runs in which a node opens a file too large for it to copy, and falls silent. In one it is dead, and in the other it wakes after an hour and reads. For that hour the other nodes get the same messages in both, so they free the file in both or in neither.
We keep the file, since unused room harms nobody. It counts under no quota, and goes as soon as any disk is full. Every other file goes after ten minutes, as before.
