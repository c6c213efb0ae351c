# CROWD-8: news of names and owners costs a message for each change and mount (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Each node renamed its own file, which all had open. That took N(N−1) pushes, and 10 s for 50 mounts with a sixteenth of a core for each shard thread. `chown` grows alike.

**Cause,** by reading. Renames are pushed one by one, and each mount then asks about each. A directory that is older than its leader's term is pushed to every mount (`shard/src/leader/pushes.rs`).

**Fix to try.** The batches of [CROWD-3](crowd-3-removals-of-directories-flood-the-council.md), with the new attributes in them.

**Test,** which is expected to fail: `crowds::each_renames_its_file_which_all_have_open`, in the suite `calls`.
