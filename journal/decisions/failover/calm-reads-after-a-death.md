# A new leader shows calm things at once

**Problem.** A node that dies is both a shard's leader and a mount. The election takes milliseconds after a crash, but the
notice of the new term cannot settle until the dead mount's window is over, 2.1 s later, and we had chosen to answer nothing
until then (`reads-without-a-quorum.md`). A `shot` task touches every shard, so every task on the farm stalled.

**Options.**

1. Answer all reads at once, after a quorum round. Wrong: the old leader may still show a mount the state before its last
   entries, and a sender's kernel may still be behind its own change.
2. Work out from the duplicate table which changes may be in that state. Its entries go too early, and it knows nothing of
   transactions' other shards.
3. Let the serving leader log an index up to which everything is applied and nobody is ahead, and keep in each inode the
   index of its last change. The next leader shows and grants at once whatever has not changed since.

**Choice.** 3. Old tokens and old leaders can only show that same value. The rule holds in the exhaustive model. The mark was
first an entry of its own twice a second; it now rides on changes, and costs a commit only when a shard falls quiet.

`shot --fsync` at 4 tasks a second for 14 s, on five mounts of ten nodes, 12 cores of an overloaded machine. A node that ran
no tasks and led asset directories was killed. One run each:

| | median | longest task |
|---|---|---|
| `baseline` | 178 ms | 2,096 ms |
| calm reads | 203 ms | 624 ms |
| calm reads, and an election as soon as a connection breaks | 195 ms | 390 ms |

**What still waited 2.1 s:** every change on the dead leader's shards, and reads of what had just changed. So when that node
led the output directory or the manifest, about one death in four on eight nodes, every task still stalled once. We thought that
closing this needed a logged promise that *nobody* has a token, and a lease on the old leader's clock.
[It needed less](the-mount-that-died-with-the-leader.md).
