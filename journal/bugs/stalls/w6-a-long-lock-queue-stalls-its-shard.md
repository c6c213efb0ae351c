# W6: a long queue for one lock failed its waiters, and stalled the shard

**How it showed.** Of 3,200 waiters for one `flock`, about half got `EIO`, and other files of the shard waited 17 s. No fault was needed.

**Cause.** Each waiter asks again every 300 ms, and the leader decoded the file's whole record of locks for each question. The work grew
with the square of the queue.

**Fix.** The leader keeps the decoded record until its next tick (`leader/lock_queues.rs`). It uses that copy only to tell a waiter to go on
waiting. A ticket that the log has served, that may be granted early, or that the copy lacks is always looked up in the table.

**Test.** `the_work_for_a_queue_grows_only_with_its_length`, in `baton-shard`. It counts allocated bytes, which no other load disturbs.
Before the fix, four times the waiters took nine times the work.

**Cost.** One copy of each awaited record, for half a second. Joining a queue and passing a lock on still rewrite the whole record.
