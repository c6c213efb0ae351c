# holders-11: a lock wait that failed was granted afterwards

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** Programs whose `flock` had given `EIO` had the lock without knowing, and kept every other node out until they closed the file. It showed for 8 and 10 locks of 20, in two runs.

**To repeat it.** Programs on node 0 lock 20 files in 20 directories, and others on node 1 wait for them. Pause nodes 2, 3 and 4 of five for 28 s, which ends no lease. End one holder every 0.7 s from the start of the pause.
The waiters get `EIO`, and keep their files open. 32 s after the outage, try each lock from node 2. If the holders end after the outage, all are free.

**Cause.** `cancel_later` (`client/src/locks.rs`) ignores that `CancelLock` found the ticket granted already (`shard/src/state/locks.rs`).

**Fix.** The mount records a lock only as it tells the program. After any failure that may have left a grant, it cancels the ticket and then makes the log agree with that record (`undo_later`).
It unlocks what the owner did not have, and makes shared again what it had shared. The owner's next call waits for that.

The same mistake was in two other places, which testers had noted as leads: the lock stayed granted if the file could not be refreshed after the grant, or if `/run` had no room for the claim. Both steps are now inside the call.

Unlocking the whole range would have been simpler, but would take away locks that the program still believes in.

**Cost.** Two or more commits for each failed call. A reload waits for them, as it does for an unlock. Below level 8 a reload forgets which ranges are shared, so an upgrade of one that then fails stays exclusive until it is unlocked.

**Tests.** The simulator's `lock_waits::a_wait_that_failed_in_an_outage_does_not_get_the_lock_afterwards`, which failed before, and `a_wait_that_failed_leaves_its_owner_just_what_it_had`.
