# holders-12: a query for one's own lock answered backwards

An outside tester of lock holders (a model) found it. `F_OFD_GETLK` with `F_UNLCK` asks for the description's own lock. The holder was told that it had none, and another description that it had one.

**Cause.** The shard served every query as a test for conflicts.

**Fix.** For that mode it gives the owner's own overlapping lock. No format changes, and it costs nothing.

**Test.** `lock_queries::a_query_for_ones_own_lock_gives_that_and_no_other` in `calls` failed before. The tester's case passes.
