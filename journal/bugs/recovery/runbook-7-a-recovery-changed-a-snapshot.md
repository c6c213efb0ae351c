# runbook-7, runbook-8: a recovery changed a snapshot, or left one incomplete

**Found by** an outside tester of the runbook (a model).

## runbook-7: older contents, with no error

A snapshot was taken while two replicas of a shard lagged, and the shard was refounded on those. One file of that snapshot read `final` before, and `draft` after.
The shard had never logged the snapshot's number, and logged it now, over its old state.

A refounded shard now takes up no snapshot that the refounding marked as suspect (`snapshots_to_keep`), so that part gives `ESTALE`. Those that it had logged are kept.
A number in the origin would have been more exact, but only from the next format level.

## runbook-8: a snapshot before the repair

A file that was moved into such a shard has no name until `fsck --repair`. A snapshot from that time lacked it, and was not marked.

`snapshot create` is now refused until the repair, and the schedule waits. Marking them instead would let the schedule push whole snapshots out with partial ones.
`recovery_keeps_a_snapshot_and_marks_it_as_suspect` had expected such a snapshot to be taken unmarked. It now repairs first.

## Cost and tests

No snapshots are taken between the two commands. Both tests are in `sim/tests/cluster/recoveries/versions.rs`. Before the fixes, one listed an empty root, and the other took its snapshot.
