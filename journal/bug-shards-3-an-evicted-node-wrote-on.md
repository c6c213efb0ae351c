# shards-3: an evicted node's later change was applied

An outside tester of the core (a model) found it.

**How it showed.** Three of seven nodes were cut off, with the majority of one shard. `baton evict` of one of them returned, and its lock passed on. Its next unlink in that shard succeeded, and stayed.

**Cause.** A lease lasts 10 s, and mounts and shards stop 8 s after they last heard from the council. An eviction cut the lease short, so both were still at work, and neither had heard.

**Fix.** An eviction takes effect at the session's next renewal, whose answer tells it. A silent session uses up its lease, as if nobody had asked.

Having the command wait for every shard to log the fence was not enough: the lock would still have passed on.

**What is left,** by reading: a cut that begins between that renewal's arrival and its answer, and takes a shard's majority with it. Its tester adds a one-way cut of those nodes, which lets the renewal through and not the answer.

**Cost.** An eviction takes up to 0.4 s longer, and up to 10 s longer for a silent node.

**Test.** The simulator's `leases::an_evicted_mount_changes_nothing_though_neither_it_nor_the_shard_has_heard` had its unlink succeed before. Its first form passed without the fix, because the unlink waited for another mount's token.
