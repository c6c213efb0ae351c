# holders-11: a lock wait that failed is granted afterwards (open)

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** Programs whose `flock` had given `EIO` had the lock without knowing, and kept every other node out until they closed the file. It showed for 8 and 10 locks of 20, in two runs.

**To repeat it.** Programs on node 0 lock 20 files in 20 directories, and others on node 1 wait for them. Pause nodes 2, 3 and 4 of five for 28 s, which ends no lease. End one holder every 0.7 s from the start of the pause.
The waiters get `EIO`, and keep their files open. 32 s after the outage, try each lock from node 2. If the holders end after the outage, all are free.

**Cause.** `cancel_later` (`client/src/locks.rs`) ignores that `CancelLock` found the ticket granted already (`shard/src/state/locks.rs`).

**Not fixed yet.** The fix to try: if a stray ticket was granted, unlock what its owner did not hold before.

**Test.** The simulator's `cluster`: `lock_waits::a_wait_that_failed_in_an_outage_does_not_get_the_lock_afterwards`, which is expected to fail.
