# CROWD-8: news of names and owners costs a message for each change and mount

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each node renamed its own file, which all had open. That took N(N−1) pushes, and 10 s for 50 mounts with a sixteenth of a core for each shard thread. `chown` grows alike.

**Cause.** Renames were pushed one by one. Each mount then asked for each file's attributes, to answer the lookup of its own thread's rename, or to give its kernel the new owner.
A directory that is older than its leader's term is pushed to every mount, which cost three messages for each move and mount.

**Fix.** All pushes go in batches. That lookup gets the attributes that the kernel was last told, and the kernel is made to discard them (`peek_at_open_file`).
A batch of new owners costs one request (`client/src/stats.rs`). [The decision](../../decisions/speed/news-of-names.md) has the numbers.

**What is left.** An old inode's news still goes to every mount, since only a mount knows what its kernel has kept.

**Tests.** `crowds::each_renames_its_file_which_all_have_open` in the suite `calls`, which was expected to fail. The simulator's `name_crowds::each_announces_*` and `a_batch_of_new_owners_*`.
