# A fair lock queue can deadlock a correct program

**Problem.** Locks are to be fair, so that readers cannot starve a writer. But Linux has no queue: a shared request is granted
whenever no *held* lock conflicts. Programs rely on that without knowing. If A holds a shared lock, B queues for an exclusive
one, and A waits for C, then C must not queue behind B.

**Options.** No queue, and starvation. Or deadlock detection, which needs every shard's locks, and still cannot see that A
waits for C through a pipe. Or a queue with exceptions, which we chose:

- An owner that holds any lock on the file ignores the queue. That covers every cycle within one file, such as an upgrade.
- A request that does not wait ignores the queue, so it fails only for what `F_GETLK` would report.
- A waiter that nothing but the queue has held up for ten seconds passes. That covers all other cycles.

**Wrong guess.** The last was a quarter of a second at first, because that fitted inside one request and needed no memory.
But readers that each hold the lock for longer than that then starve a writer just as with no queue. Cycles through other
files are rare and may cost ten seconds; readers that hold for a second are common.

We never give `EDEADLK`. FUSE does not say whether a lock belongs to a process or to an open file, and Linux detects
deadlock only for the first kind.
