# Hedging without doubling the load, and what to cache

## Hedging

A fixed delay either waits too long for a dead store or repeats every write when the cluster is busy. The delay here is twice the
recent mean plus four deviations, scaled by size, with floors of 25 ms for writes and 10 ms for reads. Hedges also come out of a budget
that finished requests refill: one read in ten, and one write in forty plus those that win ([why](stalled-streams.md)). A late store is pinged in the background and avoided, for twice as long each time.

On simulated machines (`crates/store/tests/data_path`), and asserted there:

| | result |
|---|---|
| one of six stores vanishes | one write of 100 is delayed, by under 50 ms |
| one disk takes 200 to 300 ms, though its node answers pings | 5 writes of 2,000 took 26 ms or more; the rest 1.5 ms or less |
| every disk takes 20 to 200 ms | under 10% more images are sent |

The second test failed at first, with one write at 69 ms: I had started the mean at the floor, so a new mount's first hedge came
three floors late. On real mounts at a load average of 100, `stream` left 3,078 MiB on the disks for 3,072 MiB of copies.

## One slow node, on real mounts

Fourteen two-core machines ran `shot --fsync` at 7 tasks a second. In every other run of 20 s, one node's daemon was stopped for 9 ms of every
10. The figures are those of the other thirteen mounts, about 130 tasks a run.

| p50 / p99, ms | all well | one node slow |
|---|---|---|
| first pair | 247 / 455 | 245 / 512 |
| second pair | 230 / 533 | 244 / 494 |

A first try warmed up for only 3 s, and then the tasks of the first second took 4 s in all four runs, slow node or not.

## Block size

Checksums follow each 32 KiB block inside the chunk, rather than sitting in a header, so any range is one read and one buffer from
the disk to the reader's cache. The main job's 32 and 64 KiB reads fetch nothing extra.

A program's `pread` of a tile that no cache on its node has, 500 at random from a 256 MiB file, in three runs on a quiet 32-core
virtual machine with 8 nodes on loopback:

| | p50, µs | p99, µs |
|---|---|---|
| 32 KiB, on the node that wrote it | 428, 344, 347 | 827, 618, 654 |
| 64 KiB, on the node that wrote it | 307, 234, 245 | 1,180, 597, 515 |
| 32 KiB, on another node | 316, 281, 205 | 3,338, 4,194, 3,185 |
| 64 KiB, on another node | 408, 414, 335 | 4,239, 3,574, 3,065 |

The store's own part is about 20 µs (`chunk-layout.md`), so the size and the network matter less than waking threads. The remote
p99 is probably the first connection to each store, which these 500 reads include; I did not confirm that.

## Fetching the rest of a texture: not worth it

About 80 of a `shot` task's 200 tile reads miss every cache. Fetching the rest of a small file along with a tile looked like the
obvious cure. A model of the workload (Zipf over 5,000 files, one mount, tasks 6 to 20 of a paced run) says otherwise:

| fetch the whole file | misses a task | MiB fetched a task |
|---|---|---|
| never | 80 | 5.0 |
| at its third miss | 73 | 6.1 |
| at its second | 67 | 8.0 |
| at its first | 54 | 16.6 |

Most misses are first touches, which no such rule avoids, and the extra bytes would be decrypted on the thread that answers the
kernel. It was not built then. [Doing it in pauses](fetching-in-pauses.md) later proved worth while.

## The disk cache

It is written behind the readers, a synced megabyte at a time, for at most an eighth of the time. Left to the kernel's write-back,
its pages would go out in large bursts in front of programs' syncs. With it on, `stream` read 3,574 and 3,532 MB/s; with it off,
3,621 and 2,629 (8 nodes, 12 cores of a busy machine). The price is that a fast first pass over a large tree is only partly kept.

At first its queue held only weak references into the memory cache. When that began to drop blocks that were wanted only once
([first-touch-of-memory.md](first-touch-of-memory.md)), they were gone before they were written, and the restart test caught it. The
queue now keeps up to 16 MiB itself.

The design forgot that a cache of immutable chunks keeps deleted ones until the disk fills. Each minute a mount asks the stores about
eight chunks of each cache file, and removes the file if six are gone. And a cache can outlive its cluster, where session numbers
would start again, so chunk numbers start at random.

## Crowds

In simulation, 150 nodes that read one chunk at once get at most 30 copies from the stores, and the rest from each other. A store
serves eight readers before it sends any elsewhere, so an eight-node benchmark never gets there. It has not been timed on a real network.
