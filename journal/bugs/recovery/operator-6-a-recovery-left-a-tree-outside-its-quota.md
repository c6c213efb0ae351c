# operator-6: a recovery left a tree outside its quota

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

A shard was refounded on survivors that had missed a directory's move under a quota of 1 MiB. After the repair, a program saved 30 MiB there, and `fsck` found nothing wrong.

## Cause

The repair gave the directory its new place, and left it its old project. Passing the project in that fix would not be enough: a shard that has forgotten a step of a recount leaves no flaw at all.

## Fix

From level 10, the entry that ends a recovery gives every quota a new project. The shards hand that down to all that is below its top, as for a new quota. What is left in a former project is not below that top, so it is counted under no outer quota either.

A recount of each directory by the repair would have needed a new message, and a commit for each one in turn. Removing and setting the quotas from the command could have lost one in a crash.

## Cost and test

A quota can be exceeded until its recount is done. The repair [waits for that](salvor-4-a-repair-lifts-the-quotas.md).
 Below level 10, the operator must still remove each quota and set it again.

`recoveries::quotas::a_repair_counts_a_directory_under_the_quotas_that_it_was_last_moved_to`, in the simulator, has moves into, between and out of nested quotas.
