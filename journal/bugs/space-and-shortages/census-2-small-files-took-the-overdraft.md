# census-2: small files took the stores' overdraft

**Found by** an outside tester of full disks (a model), on disks of 128 and 200 MiB.

**How it showed.** A write was buffered while there was room. Another node then filled the cluster with small files. The write was dropped, and `close` gave `ENOSPC`.

**Cause.** Chunks leave 4/80 of a disk free, and buffered writes could go on to 3/80. But the shards, which hold small files, grow until 2/80 is free.
So they took the [overdraft](user-2-accepted-writes-are-refused-for-room.md) that the mounts were counting on.

It took 1/80 of a disk in small files, 512 MiB at most, between a write and its upload. So it needed small disks, or a stalled writer.

**Fix.** Free space that is merely left alone is anybody's. So once fewer than eight reserves are free, a store holds its overdraft in the file `store/overdraft`, and shrinks that only for a promised chunk
(`store/src/shelf/overdraft.rs`). That keeps it from other programs too.

**Cost.** 1/80 of a disk that is getting full, 512 MiB at most, which is not given back. It is written at 16 MiB a second, so on a large disk it is whole after 32 s. Whatever takes the last 16 GiB faster than that still wins.
Holding it always would cover that, but each of a trial's nodes would then write 512 MiB to one disk. A file system that compresses holds next to nothing.

**A flaw in that fix,** found by a reviewer who had not written it (a model). The file grew only while two reserves were free. But a store says that it has room from one reserve and a chunk on, and mounts then count on the overdraft.
So a store in between held too little, or nothing, and that is where a cluster is after it has been full. Now the file grows out of whatever chunks could take, so a store stays full until the overdraft is whole.
`the_read_cache_gives_its_space_up_*` left a disk just the reserve and a chunk, and now leaves it the overdraft too. That is still less than the cache wants free.

The same review checked two changes to tests. `full` measures `store/segments` in place of `store`, which is still all that it is about. The tests in `room/bystanders.rs` need a lost write, and delete the file to get one. They assert what they did, and a new one shows that the write is saved otherwise.

## What was tried first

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

**Tests.** In the simulator, `full_disks::a_write_that_has_returned_is_saved_though_small_files_then_fill_the_cluster` and `a_store_that_has_only_just_enough_room_holds_its_whole_overdraft`.
