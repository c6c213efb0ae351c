# Keeping the log busy, and what else did not shorten a commit

**Problem.** `append` was only just at its target, and `render --fsync` and `stream` writes just short of theirs. All three wait for the disk,
so we traced system calls, FUSE requests and block requests with `perf` to see how.

Everything here ran on eight nodes confined to 14 cores of a 32-core VM, with one virtual disk and ext4 without a journal. Other work used the
remaining cores and the same disk, and a lone commit took 1.8 ms instead of the usual 1. So the variants were put in one build and took turns
of 0.3 to 1 s in random order, and a figure is the median of the ratios within a round. Most of the code is in the commit "Experiment:
switches for pacing chunk writes, overlapping and chaining log syncs, and the order of a flush".

## Where the time goes

One commit and one frame's `fsync`, each alone, in µs. Tracing slows them.

| A write under a lock | | The `fsync` of 1 MiB | |
|---|---|---|---|
| the program, its mount, to the leader | 280 | checksums, and the copy into an image | 290 |
| the leader rehearses and proposes | 350 | encrypting and sending two copies | 1,720 |
| to a follower, and on to its disk thread | 300 | the last store catches up, verifies and writes | 1,350 |
| the slower follower's `fdatasync` | 370 | its `fdatasync`, behind the other two | 1,840 |
| back to the leader | 170 | dropping the pages, and the answers | 350 |
| the leader applies it | 220 | the commit | 2,050 |
| to the mount, and the program | 230 | to the mount, and the program | 250 |

Under `render --fsync`, half of a task's 116 ms went on its create, rename and unlink. The kernel lets a mount make one at a time in a
directory, so a mount's rate is a third of its commits'. And a commit took 5 to 6 ms, because a sync of the log is two or three requests to
the disk in a row, and each waits behind the chunks: 0.11 ms in the median, but 0.59 on average.

## Kept

**The disk's thread goes straight on to the next batch** (`consensus/src/store/scribe.rs`). It used to wake the role's thread, and wait to be
woken with what had gathered. We also built two syncs at once, which needs a new rule for recovery, since two frames can then be torn.

| | `append`, per second | ratio | daemons' CPU, ms each | `hotdir` ratio | `render --fsync` ratio |
|---|---|---|---|---|---|
| as before | 3,405 to 4,148 | | 1.2 | | |
| two syncs at once | 3,629 to 4,604 | 1.07 | 1.3 | 1.01 | 0.99, 0.93 |
| **straight on** | 3,640 to 4,576 | **1.11** | 1.1 | 1.13 | not run |

It won 13 of 16 rounds of `append` and 4 of 5 of `hotdir`. The simulator at first ran a whole chain of syncs in no time, which a test of slow
disks noticed; each step now waits for the simulated disk.

**A chunk's last page is written whole.** Six chunk writes in ten first *read* a page, for 1.1 ms, because the image ended in the middle of one in
a reused place. And a store now answers before it drops a chunk's pages from the cache. Together they gave `render --fsync` ratios of 1.11, 1.01
and 1.04, and a lone `fsync` 2% less time. That is within the noise; we keep them because the reads are gone from the trace.

**A leader stays awake for 1.5 ms after a write that a lock's queue is waiting for** (`os/src/vigil.rs`). [Polling had shown no gain](wake-ups.md)
on a busy machine, and our trials while the host was starving us showed no steady one. With a quiet host it was plain:

| Who polls during every commit | a lone commit, µs | `locks`, per second | CPU, ms each | `locks` with every core busy |
|---|---|---|---|---|
| nobody | 1,227 | 503, 542, 427, 515, 552 | 2.5 | 367, 456, 424 |
| the leader | 1,166 | 634, 539, 666, 786, 677 | 2.5 | |
| and the mount | 969 | 628, 700, 588, 704, 691 | 3.5 | 221, 358, 169 |
| and the followers | 881 | 604, 747, 756, 797, 712 | 3.5 | 233, 235, 369 |

A thread that polls waits its turn behind programs that compute, where one that sleeps is woken ahead of them. And four polling threads would
buy the main job under 2 ms of its 80, with CPU that belongs to the renderer. So only the leader polls, only when a whole queue is asleep behind
one write, and it rests for 250 ms whenever another thread has kept its CPU for 1 ms. An idle node never polls.

| | `locks`, per second | CPU, ms each | with every core busy |
|---|---|---|---|
| without | 544, 557, 580, 534, 555, 520 | 2.2 | 299, 294, 408, 340, 400, 451 |
| **as shipped** | 667, 616, 671, 715, 702, 721 | 2.8 | 333, 350, 469, 364, 453, 481 |

## Dropped

| | Result |
|---|---|
| Writing chunks out in pieces of 128 to 512 KiB, so that the log's requests can get between them | `render --fsync` 0.83 to 0.95 of the same without, in runs of 14 and 20 rounds (0.75 to 1.16 in one of four); a lone `fsync` 8 to 22% slower. Other users of the disk did not pace their writes, so this test was unkind. |
| `O_DIRECT` for the two copies that are not cached | `stream` writes 392, 415, 398 MB/s against 557, 540, 549. |
| One lane instead of four; entries to all four followers | No gain for `render --fsync`. |
| Sending to the followers before waking the leader's own disk thread; yielding to that thread | A lone commit: 1.00 and 0.96 of the time. |
| Followers apply entries 32 at a time | The same time, and 3% less CPU. |
| Sending a chunk to one store after the other | A lone `fsync` 5% faster, but only because the stores share a disk here. |
| Leaving the caller's CPU at `fsync` | No change. |
| Syncing on a follower's own thread (not in that commit) | A lone commit: 1.02 of the time. |

## Not built

*Asynchronous syncs.* Linux hands an `fsync` from `io_uring` or AIO to a worker thread of its own, so the two wake-ups would only move into the kernel.

*Sending a frame while it is being written.* The mount's thread is busy with the writes themselves for that millisecond, so there is nothing to
overlap unless the program is slow, and then files over 4 MiB already go out as they grow. Sealing smaller batches would multiply chunks and syncs.

*Committing while the chunk is being synced* would save 0.7 ms of a 90 ms task. The log would name a chunk that may never arrive, and a new leader
could not tell that from one whose store is down.

## `stream` is at the disk's limit

Within two minutes of the 557, 540 and 549 MB/s above, 24 bare threads wrote and synced 1,975 and 1,925 MB/s, keeping a third of their pages as we
do. Three copies of ours are 84% of that. `fallocate` made no difference to the bare threads. `O_DIRECT` gave 1,200 from ordinary memory and 2,050
from huge pages, so the most that it could gain is 5%.

## Before and after

The commit "Benchmarks: the minute after a death at full size" against the code just before the leader polled, alternately on fresh clusters,
for 2 or 3 s each with a quiet host. The later code also has [overlapping creates](overlapping-creates.md) and a cheaper leader, which
probably account for most of the gain in `render`. Something else used the disk in the third round.

| | before | after |
|---|---|---|
| `locks`, per second | 438, 309, 357 | 531, 476, 376 |
| `append`, per second | 5,174, 4,507, 1,805 | 5,197, 4,744, 3,284 |
| `render --fsync` with 300 assets, tasks/s | 340, 355, 321 | 429, 457, 440 |
| the `fsync` of a lone 1 MiB frame, ms | 7.6, 7.1, 6.4 | 6.8, 6.2, 5.0 |
| its create, writes, `fsync`, close and rename, ms | 14.5, 12.5, 10.3 | 12.3, 11.9, 9.9 |

So `append` gained less here than its 11% above. Three earlier rounds, while the host took a tenth to a fifth of our CPU time, were up to six times
slower for both. In those `locks` gained 18 to 77%, and `append` and `render` won some and lost some.
