# Two cliffs for small writes

**Problem.** Writes of 8 KiB were over 20 times slower beside an unrelated writable mapping, and under the writer's own `flock`. In both cases each write was a commit.

`scripts/compare --quick`, three alternating rounds of dev builds, nine daemons on four cores of a loaded machine. Writes a second: the median, and the range.

| | be9afbc | Now |
|---|---|---|
| `small-writes` | 12,070 (10,392-12,580) | 10,685 (8,466-10,763) |
| `small-writes-mapped` | 518 (432-592) | **12,749** (12,393-14,775) |
| `small-writes-locked` | 492 (423-537) | 531 (455-615) |

## Beside a mapping: gone, but for jobs under a limit of cgroup v1

A buffered write needs a [barrier](../../bugs/caches/l1-syncfs-saves-nothing.md), and a flusher that sleeps on one starts no other write-back. That once had a job killed, so no barrier went up while over 4 MiB of pages could be dirtied.
But only reclaim under a memory limit of cgroup v1 kills for it. Everywhere else the job is throttled until the barrier lifts.

| Option | |
|---|---|
| Write the mappings back ourselves while a barrier is up | That takes an `open`, which breaks leases, and a timer that races the killer. Not built. |
| Lift the barrier when the flusher reaches it | It cannot be lifted before the commits, and the job was killed in a pause of those. |
| Keep the rule if any group on the machine has such a limit | One limited service would bring the cliff back for all. |
| **Keep it if a group that these pages count against has one** | |

The mount notes each thread for which it fills such pages (`fuse/src/barrier/limits.rs`). Another thread looks its group up, since that takes a lock whose holder can be waiting for a fault of ours. Limits are read again after 250 ms.
What it cannot tell counts as a limit, on a machine with that controller: a thread that has gone, a hierarchy that it cannot see, or pages from before a reload.

**Cost.** A job that has dirtied its share of pages can wait for another program's barrier, as one with a smaller mapping could before. Storing twice into 200 MiB beside a program that logs took 1.9 to 2.1 s, against 1.9 to 2.2 s before, in three runs each.

## A first write's wait for its barrier

A barrier takes over a millisecond to go up, and lasts 250 ms, so every paced task waited for one. So did an append or a locked write, though those are committed at once. They now ask for none.
And a create starts one while it is committed, if a write needed the last: a program that makes empty files wastes one barrier. Medians of 12 calls 0.35 s apart, in ms, in three alternating runs of dev builds on an overloaded machine:

| | Before | After |
|---|---|---|
| a new file's first write | 1.9, 1.6, 1.8 | 0.22, 0.28, 0.25 |
| one append | 8.6, 6.4, 4.0 | 5.3, 4.3, 2.6 |

## Under a lock: it cannot go

A write inside a lock is linearizable: once it has returned, every later read sees it. Suppose that it were only buffered, and its node died. The lock passes on after the lease, and the next holder reads the bytes from before it.
That is [F12](../../bugs/fencing-and-locks/f12-a-write-under-flock-was-buffered.md), which the checker caught when `flock` did buffer. The lock cannot wait for the dead node instead, since its files must be back within 30 s.
So the bytes must outlive their node before `write` returns, and one thread's writes cannot share a commit. The floor is one commit for each, and only cheaper commits help.

A program that does not need that can write more at once, or lock another file. For HDF5, `HDF5_USE_FILE_LOCKING=FALSE` takes no lock.
