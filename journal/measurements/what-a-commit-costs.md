# What a commit costs, and keeping others out of its way

**Problem.** A commit takes about 1 ms, and `locks` did 329 increments a second against MooseFS's 440. Each increment is a read and
two commits, one after another in the whole cluster.

Unless it says otherwise, everything here ran on eight nodes of a quiet 32-core VM with one virtual disk (ext4 without a journal). All
variants were in one build, the commit "Experiment: switches for each way of making a commit cheaper", and took turns in random order,
1 or 2 s each. There were three rounds; the host was slower in the third.

## The sync is not ours to speed up

A C loop overwrote 512 bytes of a zero-filled file. Median µs until the slowest was done, in the first round:

| | one file | three at once |
|---|---|---|
| `write` and `fdatasync`, then the seal, as our log does | 242 | 377 |
| the same without the seal | 238 | 367 |
| `O_DSYNC` | 232 | 366 |
| `O_DIRECT` and `fdatasync` | 239 | 385 |
| `O_DIRECT` and `O_DSYNC` | 231 | 389 |
| the same through `io_submit` | 243 | 370 |

The other rounds differed more from this one (178 and 281 for the first cell) than any row did from another. So the disk is under 0.4 ms
of a commit. The rest is eight wake-ups in a row, two of them to and from a follower's disk thread.

| Per second | `locks` | one appender | 32 appenders | `render --fsync`, 100 assets |
|---|---|---|---|---|
| as shipped | 461, 458, 394 | 948, 881, 765 | 3,510, 4,187, 3,248 | 353, 324, 296 |
| entries go to all four followers at once | 430, 434, 369 | 898, 901, 660 | 3,772, 3,764, 3,054 | 387, 374, 268 |
| the log is synced on the shard's own thread | 486, 466, 491 | 1,066, 912, 1,161 | 2,608, 2,532, 2,526 | 284, 284, 220 |

Syncing in place wins when one caller waits and loses a quarter under load. Choosing between the two as the load changes would let one
stall of the disk silence a leader, so we left it. [Two followers first](../decisions/speed/three-syncs-a-commit.md) stays, mainly for its CPU: 2.8 ms an
increment against 4.0.

## A third sync that nobody needed

We had counted two commits for an increment, but there were three. The last holder asks for the lock again at once, and a log syncs one
batch at a time, so the new holder's write waited behind an entry that only joined a queue. Likewise a rename waited behind the return of
the write token, when the file had been synced before it was closed.

- A request that can only queue behind other waiters waits up to 2 ms to share the next entry's sync.
- The token of a file that is saved and closed is returned 10 ms later, unless it is recalled.
- A lock that is passed on brings the file's read token, so the read is local. The last holder's is recalled while its unlock commits.
  For that a recall had to spare grants with a later stamp, as the design had said all along.

| | `locks` per second | an increment in the simulator, ms |
|---|---|---|
| neither change to locks | 412, 370, 408 | 2.00 |
| the token travels | 471, 418, 362 | 2.00 |
| queueing shares a sync | 454, 463, 372 | 1.81 |
| **both** | **461, 458, 394** | **1.63** |

The simulator had 0.1 ms hops and 0.4 ms syncs. It shows why the token alone does nothing: the time that the read saves is spent waiting
for the third sync. On the real machine the two together gained 12% and 24% in two rounds and lost 3% in the third, and the token's own
share is within the noise. We keep it for the round trip, which matters more on a real network. Closing and renaming went from 1.20 to
0.85 ms in the simulator; we could not tell that from noise on real mounts. MooseFS did not run beside these figures.

## Not built

*The write and the unlock in one entry* would halve an increment. But the write has returned by then, and would be lost with its holder,
which breaks promise 2. *Granting the lock before the unlock has committed* would do as much. But if the leader then died, the log would
still name the old holder, and `F_GETLK` would say so while the new one was at work. So we took the floor to be two commits, about 500 a second.
That was wrong: see [passing a lock early](../decisions/speed/passing-a-lock-early.md).
