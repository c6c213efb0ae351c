# stress-1: a few thousand waiters for one lock jam their shard (open)

**Found by** an outside tester of stress and shortages (a model).

**How it showed.** Of 6,000 tasks, 5,997 got `EIO`. In the next run 4,967 did, and 1,032 made no progress for 70 s. Saving another file on a fourth node took 13 to 16 s, and daemons grew from 50 to 900 MiB.
Of 3,000 tasks, 1,952 failed on busy cores, and none on quieter ones.

**To repeat it.** On five storage nodes and four cores, have 6,000 threads on three mounts each `flock` one file once, all at the same time. At 150 a time they all succeed, within 30 s.

**Cause,** by reading.

1. A file's locks and queue are one record, which `edit` (`shard/src/state/locks.rs`) decodes, scans and encodes for every request. So N requests cost N squared on the shard's only thread. Each is sent again within 0.9 s, and given up after 15 s.
2. A request that gives up abandons all older ones of its mount and shard (`Pending::abandon`, `client/src/request.rs`).
3. Each failure leaves a stray ticket. Every release and every later lock runs `cancel_strays` (`client/src/locks.rs`), which commits a `CancelLock` for each ticket in a copy of the file's whole list. So 2,000 failures make up to four million commits.

**Not fixed yet.** The fix to try: store each waiter under its own key. Let a mount have only a few lock requests for a file in flight. Have one task cancel strays, from the live list or in one entry.

**Test.** The simulator's `cluster`: `lock_waits::a_turn_costs_about_as_much_in_a_long_queue_as_in_a_short_one`, which is expected to fail. It shows only the first cause: 2,000 turns in one queue took 9 to 11 s of real time, and 1.2 s in queues of 100.
