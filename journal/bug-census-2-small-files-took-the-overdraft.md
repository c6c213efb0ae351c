# census-2: small files took the stores' overdraft

**Found by** an outside tester of full disks (a model), on disks of 128 and 200 MiB.

**How it showed.** A write was buffered while there was room. Another node then filled the cluster with small files. The write was dropped, and `close` gave `ENOSPC`.

**Cause.** Chunks leave 4/80 of a disk free, and buffered writes could go on to 3/80. But the shards, which hold small files, grow until 2/80 is free.
So they took the [overdraft](bug-user-2-accepted-writes-are-refused-for-room.md) that the mounts were counting on.

**It is open.** It takes 1/80 of a disk in small files, 512 MiB at most, between a write and its upload. So it needs small disks, or a stalled writer.

## What was tried

The commit "Try an overdraft that small files cannot use up" has a store count what buffered writes have taken since it last had room.
While that is within the overdraft, they may go down to 1/80, which is the shards' floor.

The simulator's test passed with it, and the tester's case saved its write on a real cluster, in one run. It was removed for two reasons.

- Four tests in `room/bystanders.rs` failed. They need a lost write, and get one by having another program leave between 2/80 and 3/80 free. That write was now saved.
  Losing one would take less than 1/80, where the shards are in trouble too. No dependable replacement for these tests has been written.
- It can leave the shards 1/80 of a disk for deletions, instead of 2/80. Emptying a cluster from there was not tested.

Nor was it whole. The shards overshoot their limit, which still came out of the overdraft: about half of it, on the simulator's disks of 48 MiB.
And a node whose groups can do without it lets them grow down to the floor.

These options were judged by reading, and not built:

| Option | Why not |
|---|---|
| Stop the shards where the overdraft begins | A cluster that is full of large files could then not even make a directory. |
| Let buffered writes go to 1/80, with no count | Stores into mappings are not bounded by a mount's share, so they alone could take the shards' room. |

**Test.** `full_disks::a_write_that_has_returned_is_saved_though_small_files_then_fill_the_cluster`, in the simulator, is expected to fail.
