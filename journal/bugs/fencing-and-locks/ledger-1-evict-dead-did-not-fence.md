# ledger-1 and FLEET-7: `evict --dead` did not fence a node that was only cut off

Two outside testers (models) found it in 0.4.0.

**How it showed.** A rack was cut off with the majority of some shard. `baton evict --dead` said "fenced" after 2 s, and another node got the lock. For 5 s more the old holder's `unlink`, `mkdir` and `symlink` succeeded, and stayed.

**Cause.** The word expired the session at once, and its lock passed on after the cache lease. The mount and the shard on its side went on until `CUT_OFF`. It was [shards-3](shards-3-an-evicted-node-wrote-on.md) again, by way of a new flag. Two comments said that an expiry is "safe whenever it comes".

**Fix.** [An expiry waits for the shards](../../decisions/correctness/an-expiry-waits-for-the-shards.md), which has the options that lost.

**Cost.** If a shard's leader is cut off too, the command takes up to 9 s longer.

**Tests.** In the simulator, `endings::no_change_follows_the_handover_after_a_word_of_death` and the same at level 9. In the models, `handover`.
