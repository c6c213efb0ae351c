# census-3: replicas that were set aside left no room for new ones (open)

**Found by** an outside tester of every promise (a model).

**How it showed.** Small files filled 60% of each disk, and one node came back with an older copy of its own. The data never became safe again, and `status` said only that replicas were being moved. Deleting `set-aside/` cured it within 20 s.
The runbook said to delete that only once the data was safe.

**Cause.** The old replicas are moved to `set-aside/` on the same disk, so the metadata has to fit twice.

**What was done.** The runbook now says to move the directory to another disk. That is no fix.

**Options, none built.** The node could delete the directory when it is short of room and its groups are whole without it. But nothing proves that they have all that the old replicas had, as after [a blackout with old disks](../recovery/o10-o5-a-loss-went-unseen.md),
and a wrong deletion is worse than this wait. `status` could name the directory, which takes one more field in each node's report.

**Tests.** `an_old_disk_that_is_over_half_full_is_rebuilt` is expected to fail. `an_old_disk_with_room_for_its_replicas_twice_is_rebuilt` is its control.
