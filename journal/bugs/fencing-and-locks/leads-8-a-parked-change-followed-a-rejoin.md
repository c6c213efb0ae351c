# leads-8: a change that was waiting at a shard was applied after its lock had passed on

A tester (a model) found it in 0.4.0, from a lead in a review of the design.

**How it showed.** A lock holder's write waited for a paused reader, at a shard that was then cut off from the council. The holder was evicted or restarted, and joined again. Its lock passed on. When the reader woke, the write was applied.

**Cause.** A new session expires the last at once. The fix of shards-3 took a rejoin as proof that the mount had stopped, but a change that it had sent was still in the leader's hands.

**Fix.** [An expiry waits for the shards](../../decisions/correctness/an-expiry-waits-for-the-shards.md). A leader also looks at its map after every wait, and not only as a request arrives.
The same mistake was in a clean leave, in a recovery and in plain silence. Removing a node now returns only once its expiry has settled.

**Cost.** Beside such a shard the lock passes on after 9 s.

**Tests.** The simulator's `endings::` has one for each way in which a session ends, and all failed before.
