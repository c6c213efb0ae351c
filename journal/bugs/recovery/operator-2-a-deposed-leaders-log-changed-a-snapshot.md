# operator-2: a deposed leader's log changed a snapshot

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

A shard's leader and one follower were paused, a file was saved as `final`, and a snapshot was taken. The other three disks were destroyed. After the recovery, `baton restore` gave `draft` and exited with 0.

## Cause

The resumed leader got the new map before it knew that it was deposed, and appended a fence with the snapshot to its old log. A recovery applies the longest log, committed or not, since a survivor may not know that a saved change was committed.
The fix of [runbook-7](runbook-7-a-recovery-changed-a-snapshot.md) took any logged snapshot for one that the shard had shown.

## Fix

A leader draws each fence up only once it has applied the one before, so a later fence in a log proves that the earlier one was committed. From level 10, a fence that takes up a snapshot leaves the record `FenceInDoubt`, and the leader logs a second fence at once, which removes it.
A refounded shard drops a snapshot that is still in doubt, so that part gives `ESTALE`. No snapshot is read, and `snapshot create` does not return, before the second fence.

| Option | Why it lost |
|---|---|
| Confirm the leadership before the fence, as the tester proposed | A leader that is deposed just after that still has uncommitted changes before its fence, which its successor logs after its own. |
| Also wait until those are committed | Every snapshot would pause the writers. |
| Go by the survivors' commit index | It lags, above all after a power cut, so sound snapshots would be dropped. |
| Take `Settle` for the proof | It comes seconds later, and an idle shard logs none. |

## Cost and test

Each shard logs one more small entry for each snapshot, and `create` waits for one more commit. Below level 10 the bug remains, because the record would make replicas differ.

`recoveries::snapshots::a_snapshot_that_only_a_deposed_leader_has_logged_gives_an_error_and_not_older_contents`, in the simulator.
