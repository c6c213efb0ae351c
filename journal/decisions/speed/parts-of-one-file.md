# Two nodes that write separate parts of one file

**Problem.** Each such write is a commit: 400 µs against 1.7 on a local disk, and 23 with both writers on one node. `baton bench stripes` has the pattern. Nothing has been built for it.

A write takes effect during its call, for every node's later `read` and `write`. So before it returns, its mount must either have told the leader, or know that no other node can touch those bytes unasked.

| Option | Least cost of a write | What stands in the way |
|---|---|---|
| Keep the whole file's token for some milliseconds at a time | a share of two commits for each turn | The writers run one at a time. And a dead holder would lose writes that the others' `fsync` must then report, which is why [none is buffered beside another writer](../../bugs/caches/l5-fsync-left-another-nodes-writes.md#a-first-write-after-the-death). |
| Let all writers buffer, and have a reader recall them all | none | Not exact. Two nodes' buffered writes to the same bytes would land in the order of their commits, not of their calls. |
| Return once the leader has ordered the write, and leave the commit to `fsync` | one round trip, not two and a sync | A new leader may lack it, and would have to wait for every writer to send its writes again, in their old order. |
| Write tokens for ranges, as in GPFS | none, in a range that is large and contiguous | The size, the times and the content's version all assume one buffering mount. Interleaved records gain nothing, since each needs a range of its own. |

So an exact design can make contiguous parts as fast as one writer, by tokens for ranges, and interleaved records about twice as fast as now. Until then, have each rank write in calls of 1 MiB or more, or write a file of its own.
