# load-1: under a steady load, a large shard's replica never catches up (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A shard of about 1 GB took 600 to 1,000 small files a second. A node that returned was sent the whole shard again and again until the load stopped. When two others then died, changes waited up to 12 s.

**Cause,** by reading. The leader keeps 256 MiB of log only while a snapshot is on its way, and cuts it to 32 MiB before the follower has had the rest (`Node::trim` in `consensus/src/node.rs`).

**Fix to try.** Keep the larger allowance until the follower has caught up. Beyond that, slow the proposers.

**Test.** None yet.
