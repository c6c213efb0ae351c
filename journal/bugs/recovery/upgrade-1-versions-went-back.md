# upgrade-1 to upgrade-4: a recovery took inodes' versions back

**Found by** an outside tester of upgrades and recovery (a model).

**How it showed.** A shard was refounded on survivors that lacked its last changes. Mounts that had seen those changes then kept an old mode after a `chmod` (upgrade-1), gave `EIO` for good (upgrade-2),
hung in `open` (upgrade-3), or kept old bytes in a mapping (upgrade-4).

**Cause.** `version` and `content_version` are counters in the inode. They went back with it, and were used again. A mount takes a lower version for a late reply, and an equal one for what it has.

**Fix** (`shard/src/state/eras.rs`). The top 16 bits of both count refoundings. A survivor sets them in every inode before it passes its table on. Unchanged inodes need that too: nobody knows which ones the lost nodes changed.
Snapshots show versions without those bits, so they stay as they were, and `snapshot diff` lists nothing more.

| Option | Verdict |
|---|---|
| Mounts forget a refounded shard's inodes | Versions are kept in many places, and in a handover. Older mounts would stay wrong. |
| One record for the shard, applied as each inode is read | It costs every read a lookup, and needs every replica to know it. So it would wait for `baton upgrade finish`. |
| One pass, in one checkpoint | It would hold the whole table in memory, and stop the node's other shards meanwhile. |
| One pass, with a checkpoint for each MiB | Chosen. No format changes, since the other founders copy the best survivor's table. The old log is first marked as applied, so after a crash the pass only begins again. |

An outside tester of the operator's tools (a model) then found the same in a root whose shard had no replica left (admin-4). It is made anew with the same number, and began at version 1.
From format level 8 it begins in its shard's era.

**Cost.** A refounding rewrites every inode of the shard, before the table is copied to the other founders as before. That was not timed.

**Tests.** `sim/tests/cluster/recoveries/versions.rs`. Before the fix the root's version went from 7 to 2. Another test there cuts the power during the pass.
