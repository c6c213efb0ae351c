# L5: `fsync` saved nothing of another node's writes (partly open)

**How it showed.** Found by a tester of the core. Node 1 wrote 100 KB and kept the file open. Node 2 then called `fsync` on a descriptor that it had open already, and got 0. `stat` on node 3 gave
size 0, and once node 1 was killed the file was empty for good. A supervisor that syncs its workers' log does that, and so does a job whose ranks each write a stripe before one of them syncs.

**Cause.** `fsync` drained only its own mount's buffer. `open` and `read` recall another node's write token, but it did not.

**Fix.** After its own writes, `fsync` recalls the write token as a read does (`Client::save_others`). It asks nobody if its mount has the file's token, or its write token and a session that cannot have expired.
Then it waits until every kernel, its own included, shows the version that it has learnt, since the writer may never settle that. A mount counts the versions that its own changes have made, so those cost its kernel no pages.
`close`, `fallocate` and synchronous writes still answer only for their own node.

The kernel holds the file's lock during `FSYNC`. So an `fsync` that waits for a dead node gives the file's name the same treatment as a write that does ([W8](bug-w8-waiting-for-a-dead-nodes-file.md)).

**Cost.**
- Without a token, `fsync` is one more request, and up to two more and a refresh of its own kernel if another node has written. That is the case for each `fsync` of a shared manifest.
- It takes the write token from another node, which then writes through for a while. It waits about 10 s for a dead holder.
- On a node that is cut off it waits and gives `EIO`, even with nothing of its own to save, unless that node has both the write token and a lock on the whole file. Writers that honour the lock buffer nothing.

**Tests.** `syncs`, in the simulator's `cluster` suite. In the `calls` suite, `an_fsync_saves_another_nodes_writes_and_has_mappings_show_them` and `dead_writers::an_fsync_of_a_dead_writers_file_leaves_the_directory_free`.

**Two bugs in that fix,** both found by its tester.

- *An `fsync` or `msync` purged the writer's own mapping,* though no other node had changed the file, and direct I/O into it was lost [as in K4](bug-k4-read-into-a-mapping.md). A mount took its own truncations
  and holes for another node's changes, forgot its count at a reload, and gave itself no credit when another node's `fsync` had the leader ask for a refresh. Now it counts every change of content that it makes, and
  refreshes, for an `fsync` here or elsewhere, only if some version is neither its own nor shown already. A change counts as its own only if the answer's version exceeds one that was known beforehand by exactly what the
  change adds. An append that lands elsewhere than the kernel thinks still takes a refresh. This costs one `stat` at a reload for each file that is open for writing.
  The tests are `syncs::truncations_and_holes_*`, `an_fsync_elsewhere_*` and `a_reload_costs_*`.
- *A node whose lease was over trusted its write token under any lock,* so its `fsync` gave 0 and fetched nothing of a living writer of other bytes. Now only a lock on the whole file will do, and under a
  smaller one `fsync` waits and gives `EIO`. The test is `syncs::a_write_token_that_has_passed_on_vouches_for_nothing_under_a_lock_on_other_bytes`.

**What that broke in turn,** as the next tester found.
- An `fallocate` that changed nothing took another node's write for its own, if the write token was on its way back. The refresh was skipped, so a mapping stayed old in 7 rounds of 40, and a store beyond the old size was lost.
  It now counts only if the same token has lasted until the answer (`refreshes::an_fallocate_that_changes_nothing_is_not_taken_for_another_nodes_write`).
- If a mount's first opens overlapped, none vouched for its version, and the next `msync` purged. The first to end now does (`syncs::first_opens_that_overlap_leave_no_refresh_owed`).
- An `fallocate` that lengthens a file with no write token still passes for another node's change, and costs one purge. That is one more trigger of [K4](bug-k4-read-into-a-mapping.md), and has an expected failure. The mount cannot tell it
  from a call that changed nothing beside another's write. The shard could say, but it keeps its answers in a replicated table, where replicas that replay an older log would then differ. That was not tried.

**Still open.** If the writer's node dies or loses its token first, its buffered writes are lost, and `fsync` on another node still succeeds. `an_fsync_fails_if_another_nodes_writes_have_died_with_it` shows it, and is expected to fail.
The writer's own descriptor fails, if it lives. We have written no fix, for these reasons:
- Nobody can tell whether a dead holder had anything buffered, since a token is kept after its writes have been saved. So `fsync` would have to fail after the death of any holder.
- A healthy node that appends to a shared manifest and syncs would then get `EIO` for a record that is saved, and would append it again. The fault trials do just that, and count any error on a healthy node as a breach of promise 5.
  Sparing a descriptor that has writes of its own would leave out the job whose ranks each write a stripe.
- The shard forgets how a token ended once it grants the next. Telling each descriptor once, as Linux does, takes a count in the inode's record and in its view, and so a new disk format and wire version.
- Committing every write leaves nothing to lose, and [failed for L1](bug-l1-syncfs-saves-nothing.md).

Locks are advisory, so a cut-off node that has the token and a lock on the whole file still misses the writes of a node that ignores the lock. `syncs::a_write_token_that_has_passed_on_vouches_for_nothing_under_an_ignored_lock` is expected to fail.
The fault trials' sentry calls `fsync` in just that state, and takes any error for a lost lease, so an `fsync` that gave up waiting for the council would be a false alarm.

A holder whose token has been seized, because the leader could not reach it for 12 s, likewise asks nobody until it hears of that. Nor does `fsync` fetch stores into a mapping on another node.
