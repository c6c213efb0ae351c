# allowances-1 to -5: gaps in the promise of room

An outside tester (a model) found these in the fixes for [buffered writes](user-2-accepted-writes-are-refused-for-room.md) and [moves](../snapshots/snapshots-3-quotas-are-judged-by-old-figures.md), before they were released.

| | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | With three small disks and two large ones, a full cluster dropped 15 MB of returned writes. | The mounts shared the sum of the free space, though two stores cannot hold three copies. | The council works out what is sure to fit, and renewals carry that. |
| 2 | Two disks were full, and a third node was down for 30 s. A healthy node dropped its buffer. | The share counted on the silent store, and the upload did not wait for it. | The upload waits while three stores have room, silent or not. |
| 3 | Eight files, opened together and written in turn, put 128 MiB under a quota of 24. The first fix had caused this. | Each file was allowed nearly all the room. | What the mount writes to other files is taken off each allowance. |
| 4 | A file that was renamed before its `close` entered a quota that it did not fit. | Only committed bytes were weighed. | The mount first commits the file, and returns its token with the old allowance. |
| 5 | A move was judged by one file, and moved another. | The name was read once. | The move starts again if its name has changed. The simulator had found that meanwhile. |

For 3, a mount does not know which files share a quota. So it takes off all that may, and some writes go through needlessly.
For 4, the leader could recall the token, but a rename would then hold two directories for a dead writer's lease. So what another node has buffered is still not weighed.
No cost was measured.

The tests are `two_large_disks_*` and `buffered_writes_wait_*` in `crates/baton/tests/room`, and three of the simulator's `reservations::*`. Each failed without its fix.
A first test of 2, in the simulator, passed without the fix, and was replaced.
