# holders-6: a program with an interval timer never gets a busy lock (open)

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** It got no turn in 20 s, while eight others had hundreds each. On a local disk it gets about 400. In a second form it had not passed a stuck queue after 45 s, where the manual says 10 s. Each showed in 3 runs of 3.

**To repeat it.** Give the waiter a `SIGALRM` handler with `SA_RESTART`, and then do either of these:

- Nine programs take turns with an exclusive lock, hold it for 5 ms, and rest for 20 ms. One has a timer of 10 ms.
- One node holds a shared lock, and a second waits for an exclusive one. A program on a third, with a timer of 1 s, asks for a shared one.

**Cause.** Each signal cancels the ticket (`client/src/locks.rs`). The kernel restarts the call, which joins at the back, with a new clock for passing the queue (`shard/src/leader/query.rs`).

**Not fixed yet.** The fix to try: remember a cancelled waiter's age for a second, and give it to the same owner's next request for the same lock.

**Test.** `calls`: `lock_waits::a_waiter_with_an_interval_timer_passes_a_stuck_queue`, which is expected to fail. It has the second form.
