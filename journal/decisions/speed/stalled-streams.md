# Why large writes stalled after a render

**Problem.** `stream` wrote 46 to 252 MB/s on a cluster that had just run `render --fsync`, and 640 to 790 on a fresh one. We suspected
the reuse of deleted chunks' places, hedges feeding on themselves, and the first touch of memory. All figures here are from a quiet
32-core virtual machine, with eight nodes on its one disk and files of 256 MiB, which make 6.4 GB of copies.

## Mostly it is the disk

With no BatonFS running, 24 threads that each write and sync 4 MiB at a time got this, in steps of 2 GB:

| | MB/s, step by step |
|---|---|
| a fresh machine | 2,184, 3,961, 2,259, 3,899, 2,320, 4,004, 987, **473, 416, 471, 424, 470, 448, 444** |
| after deleting those files | 2,596, 4,079, 4,132, 4,149, 4,057, 4,111, 1,359, **473** |
| ten seconds later | **509, 459, 471**, 3,615, 2,914, 3,768 |

So the virtual disk takes about 13 GB quickly and then 450 MB/s. A third of that is 150, and our median had been 161. A render writes
12 GB. The "2.7 GB/s" that we had taken for this disk's speed is only its burst, and no design that syncs three copies to it can pass
150 MB/s once the burst is spent. We do not know how it refills.

I found this last. I had already blamed our own code, changed it, and measured 171, 177 and 315 MB/s against the old code's 72, 556 and
604. The old code had twice finished just inside the burst. Measure the bare disk first, and for as long as the benchmark runs.

## What was ours

The runs far below 150 had two more things in common, which `/sys/block/*/stat` showed.

| After a render | MB/s | discards, and their time | GB written |
|---|---|---|---|
| one run | 216 | 1,157, 18 s | 9 |
| another | 76 | 1,259, 30 s | 10 |
| another | 72 | 1,428, 29 s | 10 |

- **Discards.** The places of the render's last frames were given back ten seconds later, in the middle of the stream, and every sync
  waited behind them. Space now goes back in a lull of the writes, a few places at a time, or after two minutes, or when the disk is
  nine-tenths full (`store/src/shelf/reap.rs`). Chunks under 256 KiB are still punched out at once.
- **Hedges.** A budget of 64 hedges was 768 MB of copies for each mount, and any write that was a second old was hedged whatever the
  budget. On a slow disk that is every write. Hedges are now paid for by the MiB and refunded only when they win, a second counts as
  overdue only if that is unusual, and a store does not write an image again because it was sent again.

The code before these changes and the next section's, and that of an hour later, alternately. Other changes came in between.

| | before | after |
|---|---|---|
| `stream` writes after a render, MB/s | 335, 69, 68 | 1,112, 192, 176 |
| the same: p99 of a write, ms | 250, 1,560, 1,661 | 68, 449, 432 |
| the same: GB written, rounded down | 7, 10, 9 | 6, 6, 5 |
| the same: time in discards, s | 11, 36, 31 | 0.1, 0.9, 1.0 |
| `stream` writes on a fresh cluster | 748, 912, 835 | 1,022, 879, 806 |
| `stream` reads after a render | 3,156, 3,845, 3,683 | 3,313, 3,634, 3,510 |
| `render --fsync` with 500 assets, tasks/s | 395, 410, 427 | 467, 425, 433 |

The run at 1,112 stayed within the burst, and is 83% of a third of the bare disk's 4,000. The other two ran at what the disk then allows.
A fresh cluster is no faster than it was. The 171 to 315 above came from a first version, which still hedged every write that was a second
old; in that comparison the old code won, and we cannot rule out that keeping space longer spends the burst sooner.

## The page cache

A profile put 37% of the daemons' CPU in the copy into new pages of the page cache. In the bare test above, the steps of about 4,000 MB/s
on the fresh machine dropped their pages after each sync, and those of 2,200 kept them. One or two runs of each, with a build that could switch between them:

| Large chunks are | written, MB/s | read, MB/s | CPU ms a call |
|---|---|---|---|
| kept by all three stores | 443 | 3,323 | 7, or 14 on untouched memory |
| dropped by all | (the burst was spent) | 655 | |
| written with `O_DIRECT` by all | 1,081 | 589 | 9 |
| written with `O_DIRECT` by two | 692 | 1,491, 3,203 | 9 |
| **dropped by two** | 562 | 2,980, 2,993 | 6, 7 |

The writes say little, since the disk's state differed. The reads say that one copy must stay. So a chunk of 1 MiB or more has one
*keeper*, which follows from its name; the other two drop it, and readers ask the keeper first. The cluster's memory then holds three
times as many large chunks. `O_DIRECT` was not clearly better, and Linux fails a sync when it cannot drop a cached page that a direct
write covers, which we would take for a failed disk.

## A frame's `fsync`

A chunk costs each store one open, two writes and one sync. Three threads that each write 1 MiB and a slot, and sync, on the bare disk:

| | median ms, until all three are done |
|---|---|
| appending, as we do | 2.2 |
| into space from `fallocate` | 2.1 |
| with `O_DIRECT` | 2.0 |
| starting the write-back every 256 KiB | 2.0 |
| into a sparse file of full size | 4.8 |
| over old bytes, as in a vacancy | 1.6 |

The whole `fsync` takes 6.5 ms, with two copies encrypted and a commit. Only overwriting would gain much, and writing zeros ahead to get
it would double what a disk is written. We changed nothing.
