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
| Polling for up to 2 ms while a commit is in flight; syncing on a follower's own thread (neither is in that commit) | No verdict: the host was taking up to a third of our CPU time, and a lone commit took 3 to 18 ms. Polling cost `locks` 26 to 68% more CPU. [Earlier trials](wake-ups.md) stand. |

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
