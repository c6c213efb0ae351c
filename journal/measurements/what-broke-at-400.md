# What broke at 400 nodes

**Problem.** No loaded cluster had had more than 40 nodes. [A later entry](the-farm-again.md#before-the-fixes) has the results at 400. This
is what had to change to get them. Each figure is one run, on virtual machines whose speeds differ by a factor of two.

**We expected the wrong things to break.** Our list began with 160,000 pairs of nodes shaking hands, the size of the map, and joining.
None needed work at 400: they enrol in 2 to 7 s and are ready as soon again. What broke were rules that look harmless at eight.

## A new scene made one node send 62 times its size

On 25 machines, 400 nodes read a 64 MB file that had just been replaced. One node sent 4 GB, and one fell silent. The writer is
in every trio of its own file, so its store is asked for every piece. Stores already sent crowds to each other, but:

- each served eight readers of a piece first, which is already twice the limit;
- each forgot the crowd 2 s after its *first* reader, and served eight more;
- a borrower gave up after 0.3 s and insisted on the store. On full links every loan is that slow, so load bred load.

A piece of half a MiB or more is now served once by each store. Later readers form a binary tree, each is remembered for its own 2 s, and a loan may
take 2 s, with no hedging meanwhile. Small pieces keep the eight, since for them the extra trip costs more than the bytes. So do clusters of up to 24.

| | Most sent by one node | Fetched by the median node | Slowest reader |
|---|---|---|---|
| before, 25 machines | 3,995 MB | 88 MB | 8.3 s |
| after, 80 machines | 201 MB | 64 MB | 2.1 s |

The times cannot be compared, as the machines differ. **The price:** a lender that dies silently holds a large read for 2 s. And in three of
the runs of cold reads, all with 40 nodes or more, the slowest read took 2.1 to 2.3 s with nothing dead. Those readers had been
[sent to each other](../decisions/speed/circles-of-borrowers.md).

## The council moved 50 trios a second, for ever

Two minutes into `shot`, the median task stopped getting faster. The council had found some node 8% from the mean and begun to even out. But the
disks were nearly empty, frames came and went, and among 400 nodes one is always 8% off. It never stopped, and every move is a change to the map
that all nodes fetch. Unless the cluster has just grown, skew must now also be half a percent of the disk. The next run had no moves at all.

We thought that this was the long tail of the p99. It was not: 2,245 ms before, 1,991 after. So we added each machine's own p99 and stolen
time to the report, and found the median machine at 1,081 ms and the worst at 3,523.

## A recall cost the square of its holders

Every answer to a recall woke all the others that were over 50 ms old, and made the waiting change count its holders again. Recalls now wait on a
signal of their own, and a change with many holders waits for the last before it counts. A write to a file that 400 nodes held took a median
60 ms and at most 132; afterwards 35 and 54. Other changes landed between those runs, and the second cluster was fresher, so not all of that is shown
to be this. Plain sockets take 18.5 and 32 ms for the same round.

## A mount's memory had no bound

Five nodes with five million files held 1.9 GB each, and we suspected the shards. After a restart they held 150 MB. Each mount had *written* a
million files, its kernel had forgotten none, and the daemon keeps a record for each inode that the kernel has. Beyond `cached_files` it now asks
the kernel to drop the idlest. Dropping names one by one would need every name and a directory lock; `FUSE_NOTIFY_PRUNE` takes inode numbers in
bulk, and does only what a shortage of memory would. It needs Linux 6.18. A test on a real mount shows that the count falls to the limit. [Measured later](what-grows.md),
the memory seems to level off, but higher than the settings say.

## Fetching ahead filled the network

With the first version of [fetching in pauses](../decisions/speed/fetching-in-pauses.md), 1,040 cold nodes fetched 1,052 GB to give their kernels 81. It was paid
for by programs' waits, and a full network makes those longer. It now stops when fetches queue. After that, 400 nodes fetched 0.94 times what they used,
so on those machines it did next to nothing, and 200 quieter ones fetched 3.3 times.

## Measuring

Percentiles from 400 processes cannot be averaged, so the benchmark's processes meet over TCP and add up histograms. Meeting through the file
system would have put the thing under test in charge of the test. The same connection tells each machine when a version has been published, so
freshness is checked everywhere without trusting clocks.

**A false alarm.** The first trial of the checker had a shard unavailable with two nodes down. There were three: our script had restarted a
killed node while its last thread still held the data directory, and the new process had exited. The script now waits.
