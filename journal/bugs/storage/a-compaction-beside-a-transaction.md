# A compaction could keep a committed link from being counted

**Found by** an outside tester of snapshots (a model), by reading.

**Cause.** A compaction ignored a prepared transaction's claim on the file. If it left a cut, the transaction's step did not apply.
A node's own settings seem to rule that out: a tail has about 256 extents, and a cut takes over 2,048. The simulator's do not.

**Fix.** From level 8 a claimed file refuses it. That tail then stays in the shard, as after any other refusal.

**Test.** `a_compaction_does_not_keep_a_prepared_link_from_being_counted`, in the shard, failed before. A first version passed, since its short appends were merged.
