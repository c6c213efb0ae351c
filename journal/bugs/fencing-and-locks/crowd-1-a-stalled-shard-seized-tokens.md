# CROWD-1: a stalled shard made another drop a healthy writer's files

**Found by** an outside tester of crowds (a model).

**How it showed.** Frames were being written and read, and hard-linked from a directory whose shard then stalled for 16 s. Seven of 32 were lost, and their `fsync` gave `EIO`.

**Cause.** The link claimed the inode, and the writer's commit waited for that claim. The leader took the wait that it was itself causing for the holder's fault, and seized the token after 12 s.
`fsync` would also have given up after 15 s, although other calls wait for a minute while a leader says that it is working.

**Fix.** [A holder that answers keeps its token](../../decisions/correctness/only-the-holder-gives-up-its-writes.md). A leader's word that it is working counts as progress for `fsync` too.

The timer had hidden another bug. A mount that was asked for a token that it did not know first waited for all its changes under way, afresh at each recall. A busy mount would never have returned it. It now waits once.

**Test.** `writers::a_commit_that_waits_for_a_transaction_with_a_stalled_shard_keeps_its_token`, in the simulator.
