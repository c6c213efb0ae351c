# holders-6: a program with an interval timer never got a busy lock

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** It got no turn in 20 s, while eight others had hundreds each. On a local disk it gets about 400. In a second form it had not passed a stuck queue after 45 s, where the manual says 10 s. Each showed in 3 runs of 3.

**To repeat it.** Give the waiter a `SIGALRM` handler with `SA_RESTART`, and then do either of these:

- Nine programs take turns with an exclusive lock, hold it for 5 ms, and rest for 20 ms. One has a timer of 10 ms.
- One node holds a shared lock, and a second waits for an exclusive one. A program on a third, with a timer of 1 s, asks for a shared one.

**Cause.** Each signal cancels the ticket (`client/src/locks.rs`). The kernel restarts the call, which joins at the back, with a new clock for passing the queue (`shard/src/leader/query.rs`).

**Fix.** From level 8 a waiter's place is the log index at which it joined. The mount remembers an interrupted waiter's place for 5 s, and sends it with the same owner's next request for that lock (`client/src/lock_waits.rs`).
The clock for passing the queue goes by the place too (`shard/src/leader/lock_queues.rs`).

Leaving the ticket in the queue was the other option. But the daemon cannot tell a call that will be restarted from one that has been given up, and that one must not get the lock.

**What failed.** The first form let a waiter come back ahead of one that had been [granted the lock early](../../decisions/speed/passing-a-lock-early.md). Both then had it, and the tester's first case deadlocked.
The leader now keeps it behind any waiter that it, or an earlier leader, may have told so. Keeping it behind every first waiter would starve a program whose timer is shorter than a turn.

**Cost.** A number in each such request. No lock of the file is passed on early while one is being logged.

**Tests.** `calls`: `lock_waits::a_waiter_with_an_interval_timer_passes_a_stuck_queue` has the second form, and failed before. `a_waiter_that_comes_back_has_its_old_place`, in `baton-shard`, has the order.
The simulator's `waiters_that_keep_being_interrupted_get_their_turns_and_nobody_elses` failed with the first form.
