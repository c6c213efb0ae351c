# host-11: full disks dropped snapshots though the schedule was off

**Found by** an outside tester of the programs around BatonFS (a model).

**Seen.** After an accident, the runbook's first step is `baton snapshot schedule --off`. A job then filled the cluster, and every snapshot was dropped, with the only copy of the deleted file.

**Cause.** Only taking and ageing looked at the switch. Dropping for room did not.

**Fix.** While the schedule is off, the council drops nothing.

**Cost.** A full cluster then stays full until snapshots are deleted, or the schedule is turned on.

**Test.** `full_disks_cost_no_snapshot_while_the_schedule_is_off`.

## With the schedule on

A job that filled the cluster cost every scheduled snapshot that kept a single byte, though dropping them made no room. Now they are dropped only while they take over an eighth of the disks' margin,
which is 133 GiB of files at 400 nodes. So the latest ones stay. The test is `a_job_that_fills_the_disks_costs_no_snapshot_that_keeps_little`. The cost is that deleting less than that of old files frees nothing.

A floor was built too ("Never drop the latest scheduled snapshot for room"), and taken out. Any one snapshot has all the old files, so deleting those freed nothing:
in the simulator's `full_disks_cost_the_scheduled_snapshots_and_never_a_named_one` the cluster stayed full. A farm that cannot write until an operator comes is the worse bug.

The same threshold was tried for shards that small files have filled ("Try sparing snapshots that keep little when the shards are full"), and taken out.
On a simulated cluster the snapshot stayed, but deleting any file that it had gave `ENOSPC`. `a_job_that_fills_the_shards_with_small_files_costs_no_snapshot` demands both, and is expected to fail.
Not tried: to let such a deletion wait while only the snapshots that have its file are dropped. Deleting one old file would still cost them all.

## None is dropped for room

Snapshots that kept more than that were still dropped, and all were once small files had filled most shards. So any user could destroy the only copy of another's deleted file.
The earlier judgement was wrong: a full cluster costs time, and a dropped snapshot costs data that cannot be replaced. The commit "Never drop a snapshot for room" removes the dropping, and its threshold.
Keeping fewer used to wait for room too, and now works while the disks are full.

**Cost.** A full cluster stays full until an operator deletes newer files, keeps fewer snapshots or adds nodes. Time does not help, since snapshots are counted and none is taken meanwhile.

A reviewer who had not written it (a model) checked the tests that it changed, and ran them.

| Test | Verdict |
|---|---|
| `full_disks_cost_no_snapshot_until_an_operator_keeps_fewer` | Right to differ. It pinned the dropping, and now asserts that both snapshots stay, and that the room comes back afterwards. |
| `a_job_that_fills_the_shards_with_small_files_costs_no_snapshot` | Right to differ. It also demanded that a file of the snapshot's can be deleted from exhausted shards. Its old version needs room, so that gives `ENOSPC`, as it always has for a named snapshot. `full_shards_whose_every_file_*` shows the way out. |
| `shards_with_no_room_for_old_versions_*` | As strict: it deletes the scheduled snapshots itself. |
| `a_full_cluster_deletes_what_a_named_snapshot_has_*`, on real mounts | As strict: only the wording of the advice differs. The advice had lost its warning that a deletion may be refused, and has it again. |
