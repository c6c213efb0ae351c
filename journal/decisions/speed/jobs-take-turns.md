# Jobs take turns at a mount

**Problem.** The kernel's queue is first in, first out, so a job's share of a mount was its number of threads. Beside 4,000 threads that opened and closed a file, another job's 100 small reads took seconds.
The daemon's own requests waited there too, which carried the delay to other nodes' writers.

**Choice.** Read the kernel's queue empty into a queue for each job and process, and serve those in turn (`fuse/src/session/backlog.rs`).

- **A lone thread pays nothing.** Always reading ahead would cost each request a second `read`. So that begins only once the caller has changed 16 times without the queue running empty, or 64 requests are under way.
- **`/proc` is asked by another thread,** since `cgroup` there takes a lock that a migration can hold for long. Until it answers, a thread counts for its user.
- **A job with rivals has 64 requests under way.** A strict bound could deadlock, since a request can wait for a lock in the kernel whose holder's request is queued. So the count starts afresh every 100 ms.

## Orders that had to be kept

| Who relies on it | Order | How |
|---|---|---|
| `caught_up`, `pass_queue` | releases, reads of pages and write-backs before the daemon's own mark | Those are never queued. |
| `lookups_answered`, before a directory's move | lookups before that mark | The mark waits for the lookups that are queued. The first design missed this one. |
| a signal | a lock's request before its interrupt | Waits for locks are never queued. |
| asynchronous writes | one thread's pieces | A thread changes queues only while it has none queued. |
| a reload | all that was read is finished or handed over | A wind-down first begins all that is queued. |

A crash fails the changes that were queued, as it does those under way, since the kernel says only that they had been read.

## Gain

Debug builds on four cores of a saturated machine, 15 s a run. The loop has a CPU control group of its own.

| Median / longest, s | Another job's task | Another node's append |
|---|---|---|
| Beside one thread | 0.013 / 0.08 | 0.006 / 0.04 |
| Beside 4,000, before | 0.022 / 9.0, with 11 tasks done | 0.086 / 2.1 |
| After | 0.021 / 0.09, with 53 done | 0.007 / 0.02 |

A lone thread's `open` and `close` cost the mount's thread 29 to 32 µs before and 28 to 39 after, in three alternating runs: the machine's noise hides any difference.

Beside 2,000 creating threads of the same user and control group, where only processes take turns, `shot`'s longest task fell from 17 s to 1.8, against 0.44 with no fault.

**Not built.** Shards still take requests as they come. Beside 2,000 creating threads, `baton bench failures runaway` gave appends from all mounts a p99 of 0.13 s, against 0.05 with no fault.
Reads into the page cache are not queued, so a job with thousands of those still gets more than its share.
