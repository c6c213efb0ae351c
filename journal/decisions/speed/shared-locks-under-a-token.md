# Shared locks under a token, and writes under `flock`

**Problem.** SQLite makes four lock calls for each query, and each was a commit. A cached query took 2.1 to 2.8 ms, against 5 µs on a local disk.

| Option | Outcome |
|---|---|
| Grant shared locks under the file's read token | Not built. That ends with a window or a leader, and a paused reader's lock must last as long as its lease. |
| A logged token, and a rival is refused if its holder does not answer | Not built. `F_SETLK` would report a lock that nobody has. |
| **A logged token, and a rival waits for its recall** | Chosen. The token is a shared lock on the whole file, so the log needed no new record, and a reload no new state. |

A mount asks at its ninth shared lock in a row. To give the token back it logs the locks that are held just then, and unlocks it. A request that only tokens are in the way of is refused with `EBUSY`, and its mount [tests for the lock](../../bugs/fencing-and-locks/scribe-6-no-signal-ended-a-recall.md), which recalls them, and asks again.
No token is granted while there is a queue, or for 5 s after a recall.

**Cost.** An exclusive lock waits for a dead reader's lease even if that reader was between two queries. So a mount keeps the token only while the file is open, and for at most 4 s without a call.

In the simulator, 100 shared locks and unlocks went from 200 commits to 18. On a real mount a query went from 4 shard requests to none.

## Writes under `flock`

HDF5 holds an `flock` while it writes a whole file, and each write was a commit. The promise is for byte-range locks, which still write through.
Buffering every write under an `flock` would make a counter's increment dearer, since getting the token is a commit too, and would lose it with its node.
So the first 16 after each grant go through. 100 writes take 21 commits with the lock and the unlock, where they took 102.
That narrowed a promise, and was [taken back](../../bugs/fencing-and-locks/tokens-4-writes-under-flock-were-buffered-again.md).
