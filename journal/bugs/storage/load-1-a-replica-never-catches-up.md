# load-1: under a steady load, a large shard's replica never caught up

**Found by** a tester (a model), on 0.4.0.

**Seen.** A shard of about 1 GB took 600 to 1,000 small files a second. A node that returned was sent the whole shard again and again until the load stopped. When two others then died, changes waited up to 12 s.

**Cause.** The leader kept 256 MiB of log only while a snapshot was on its way. At the next tick it cut that to 32 MiB, before the follower had had the rest. And a snapshot during which more than 256 MiB were logged could never serve.

**Fix** (`consensus/src/node/catch_up.rs`), in three parts, each with a test in `catching_up` of `baton-consensus`:

| Part | It serves while the log grows, during the snapshot, by |
|---|---|
| The entries are kept until the follower keeps up. | under 256 MiB |
| An eighth of what has been sent is added to that allowance. | under that and an eighth of the table |
| Within 64 MiB of its end, proposals are slowed to what the follower's progress frees. That lasts until it has the log as it was when the snapshot arrived. | any amount |

Proposals are never slowed below 2.6 MB/s, or for a follower that does not answer. One that is too slow even then runs out of log, and holds nobody up until its next snapshot has used its allowance.

| Not chosen | Why |
|---|---|
| Slow the proposers with no floor | One bad link would set the whole shard's pace, for good. |
| Keep all the entries in memory | The case's load is 16 MB/s, and a node that fetches five shards of 2.5 GB needs two minutes. |
| Keep them on the disk | It would slow nobody, and is the better end. But raft-rs reads its log without waiting, so it takes a second way of sending entries, and room on disks that may be full. Not built. |

**The outside case** takes 12 GB of disk, so it was run with 5,000 files from each mount, not 12,000. The old code passed that. With the returning node also stopped for 50 ms in every 90, as a slower machine, it showed the bug again.
The verdict was unchanged, and each ran once, on four busy cores:

| | After the node's return with an empty disk |
|---|---|
| Before (release build) | not safe after 90 s, and 9 snapshots |
| After (debug build) | safe after 25 s, and 6 snapshots: one for each group |

The same tester suspected that a follower applies a backlog with no bound on memory. `holds_commands_back` now has one. In that case, the node that had missed the deletion of 457 MiB peaked at 380 MiB, and those that stayed up at 476 to 526.

**Cost.** The leader of a shard of 2.5 GB can keep 0.6 GB of log, against 0.3. A shard that logs more than an eighth of what its snapshot sends is slowed to that.

## What is left

A follower that gets a table of 2.5 GB at under about 17 MB/s still never catches up, if the shard logs far more than 2.6 MB/s all the while. Each attempt then slows the shard to that rate for 25 s or more. That is by arithmetic.
A change of leader starts a snapshot again.
