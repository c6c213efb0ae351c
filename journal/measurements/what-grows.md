# What grows with the cluster and the tree

**Problem.** The first runs at 400 nodes left four things missed or unexplained. `shot`'s p99 was three times that of eight nodes. Cold operations
per node fell by 56% from 10 machines to 200. With 30 million files a failover took 4.1 s and a lookup 3.6 requests. And `fsck` could not finish.
[Another entry](0-3-0-at-400-nodes.md#what-it-ran-on) describes the machines. *Local* figures are from a 32-core machine that was busy with other work, so trust their counts
more than their times.

## The comparison was not like for like

The eight nodes had had five cores each, and the 400 one. Eight nodes on two machines would be no fairer, since they would talk over loopback. So we ran
five clusters of eight on the same eight machines at once. We also found that the benchmark started a machine's five tasks within 50 ms of each other,
because its mounts have neighbouring numbers, and then left it idle for 4 s. Arrivals are now shuffled.

The p99 was then 709 ms at 400 nodes and 705 to 889 at eight; for the median machine, 508 against 364. The code, the hosts and the arrivals had all changed
since the 2,245 ms, and we cannot say which mattered how much.

## A request costs the same at any size

We had suspected that messages to many peers cannot share packets and syncs. Counts for one cold operation, locally, at 50 a second on each node and with
1,000 files for each node, one run each:

| Nodes | Requests | Syncs | TCP segments | Wake-ups of the shard | of the mount | of the renewer |
|---|---|---|---|---|---|---|
| 8, before | 0.98 | 0.58 | 7.1 | 4.7 | 4.7 | 0.8 |
| 100, before | 1.45 | 0.48 | 8.6 | 5.3 | 8.9 | 3.9 |
| 8, after | 0.99 | 0.52 | 7.0 | 4.6 | 4.5 | 0.6 |
| 100, after | 1.45 | 0.49 | 8.8 | 4.9 | 5.8 | 1.0 |

Syncs do not grow. Two things do.

**The renewer**, which [keeps lifetimes running](../decisions/design/kernel-lifetimes.md) in directories that are revisited. In a directory too large to be cached whole it renews only
names that are sought twice. Cold lookups have none, yet it asked about each such directory every 1.6 s for half a minute, and a larger tree has more of them. It now
skips those. The profile also showed each leader sweeping its tokens for void ones twice a second, for ever. It now rests until some are.

**Requests for each operation.** Flat out on five-core machines with five nodes each, afterwards, for one *request*:

| Nodes | The daemons' CPU | The machines' CPU | TCP segments | Context switches | Requests for an operation |
|---|---|---|---|---|---|
| 10 | 304 µs | 538 µs | 8.3 | 13.0 | 0.86 |
| 400 | 305 µs | 609 µs | 12.7 | 15.0 | 1.34 |

So our suspicion about packets is worth 13%. The rest of the fall of 44% is caching: in a cluster of ten, a mount has written a tenth of the tree and soon
knows every directory. With its directories cached, the large cluster needed 1.2. A change is followed by a request that says the mount's caches have caught up,
unless another request to that shard carries the news within 50 ms, and with 400 shards none does. That would be the last 0.1. We left it, since sending it later makes other
readers wait for a recall.

## A cold directory took two requests

A directory is usually on another shard than its parent. The walk asked that shard for its attributes, so that the kernel could check permissions, and then asked it
again for the next name. The first answer now brings the whole listing of a small directory (`Query::Enter`), and the simulator's table of costs holds that to one round trip.
A large directory still takes two, and those are what the benchmark's files are in. With 18 million files a lookup took 2.8 requests; we have no figure for that size from before.

We did not build the alternatives. Fetching the attributes of all subdirectories with their parent would multiply the requests by ten to save one. Keeping a directory's
attributes with its name would make every `chmod` of a directory a transaction.

## The slow failover was probably none

The report of that run shows one machine with a p99 of 1.3 s among 79 at about 11 ms, and tasks still queued at the end. One mount had received 28 MB where the median had 0.05,
and had grown by 500 MB. It looks as if something was walking the tree there; we do not know what. A local failover with 190,000 files on each shard, against 75,000 in that run,
took 0.4 s. At 400 nodes it has since taken 2.0 s with 4 million files and 1.8 with 18.

But why would a walk stall a mount? We ran `du` on one, locally, and with the machine overloaded other calls waited up to 1.3 s. Once a second the mount dropped all its tokens over the limit in one go,
and the faster the walk the more there were. They now go 1,024 at a time, with a turn for everything else between. In 23 s of `du`, one run each:

| | The twelve longest waits of a `statfs`, in ms | Resident |
|---|---|---|
| all at once | 81 to 96, and one of 205 | 560 MB |
| in batches | 30 to 51, one of 101 and one of 206 | 582 MB |

We take the 206 to be a hash table doubling, and the rest to be the search for the oldest tokens. Before this change, a node that had written 190,000 files had 1.28 GB after 45 s of `du`, and 1.29 GB after a minute.

## `fsck` remembered every file

It needs a file only to compare its link count with its names, and nearly all of those are on the file's own shard. So the first survey keeps a counter for each file of the shards
that it is reading, and forgets those that reach zero. The later surveys, which it needed anyway to tell damage from change, keep the rest with their names.

| | Files | Seconds | Memory |
|---|---|---|---|
| before, local | 1.5 million | 26 | 279 MB |
| after, local | 1.5 million | 22 and 23 | 14 MB |
| after, 400 nodes, `--quick` | 18.3 million | 37 | 70 MB |

Summing hashes of names and of link counts would need even less, but could not find the extents of a file that is gone. Chunks are still all held, at 41 bytes each, because stores list
them by trio and shards by file.
