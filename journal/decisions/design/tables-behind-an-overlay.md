# Apply writes to memory, and checkpoints write to redb

**Problem.** The design applies each batch to redb without a sync, and syncs now and then. It notes that redb has one
writer, so that sync would stall every group's apply. Apply is on the path of every create, close and rename.

**Choice.** A table is three layers: recent writes, writes being saved, and a read transaction on the last checkpoint.
Apply touches only the first. We did not build the design's version, so there is no comparison; what decided it is that a
role's one thread may not block on a sync at all. Three things came free:

- A file that is made, renamed and unlinked between two checkpoints never reaches redb.
- A clone of the layers is a consistent view, which is all that a snapshot or a digest needs.
- A checkpoint is every replica at one instant, unapplied entries included, so it frees the whole log before it.

A read that misses redb's cache still blocks the role's thread for a disk read. That is the price of a synchronous apply.

**Where the design was wrong.**

- *redb does not verify checksums on ordinary reads*, only during repair. So the file beneath it keeps a CRC for each
  page (`store/pages.rs`). A test flips bytes at a stride through both files, and every byte of redb's header: each is
  either reported or changes nothing.
- *redb's file does not shrink.* We put 36 MB in a table, which made a file of 143 MB, deleted it all, and ten checkpoints
  later the file was as large: a few surviving pages pin its end, and `compact` refuses while anything is being read. Now
  a file that is sixteen times its contents is copied to a new one. The log file does stay at its largest size.
- *raft-rs 0.7 applies nothing that the leader has not synced itself*, even once three followers have. One slow disk
  would slow its whole group. We read committed entries from our own log instead. In the simulator, with the leader's
  disk and one follower's taking 5 s a sync, the slowest of 50 commits stays under 5 ms.
- *raft-rs has one period for two purposes*: how long a follower stays loyal, and how soon a leader without a majority
  steps down. The first should be short and the second long, so leaders tick at half speed.
- *A rolled-back follower need not have a shorter log.* It may have older entries at the same indexes, and a heartbeat
  would make it commit those. Our heartbeats carry the term of the commit index, and the follower checks it.
- *"A wiped node gets new replica ids" is not enough.* A seat could leave the map and come back in a late report, and
  the node would have erased the replica and started it afresh. Erased ids are now remembered, and stay stopped.

**Found by testing.** A test that feeds replicas plausible lies found one panic: a snapshot that makes its receiver the
only voter trips an assertion in raft-rs. Such memberships are now refused. The fault test (power cuts in the middle of
disk work, partitions, reordering, lost disks, membership churn) passed its first 2,000 seeds, and found nothing. It
missed a bug that the whole-cluster simulator then found, because it never erases a removed replica: the end of a swap is
committed some time before any disk says so, and a group that lost power in between needed the erased voter again. That
is the price of not syncing for a commit index. Removed voters now stay listed until one more entry has committed.
