# shards-3: an evicted node's later change was applied

An outside tester of the core (a model) found it.

**How it showed.** Three of seven nodes were cut off, with the majority of one shard. `baton evict` of one of them returned, and its lock passed on. Its next unlink in that shard succeeded, and stayed.

**Cause.** A lease lasts 10 s, and mounts and shards stop 8 s after they last heard from the council. An eviction cut the lease short, so both were still at work, and neither had heard.

**Fix.** The council stops renewing the session, and tells its mount (`Forfeit`). That fences itself and joins again, which ends the session and is proof that it has stopped. One that does not hear uses up its lease.

**Wrong turns.** Having the command wait for every shard to log the fence was not enough: the lock would still have passed on.
The first fix ended the session when its next renewal arrived. A tester pointed out that a one-way cut lets the renewal through, and not the answer.

**Cost.** An eviction takes up to 10 s for a node that is out of touch, or that runs 0.3.0.

**Tests.** The simulator's two `leases::an_evicted_mount_changes_nothing_though_*` had their unlink succeed before. An early form passed without the fix, because the unlink waited for another mount's token.
