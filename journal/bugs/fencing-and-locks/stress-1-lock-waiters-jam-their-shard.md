# stress-1: a few thousand waiters for one lock jammed their shard

**Found by** an outside tester of stress and shortages (a model).

**How it showed.** Of 6,000 tasks, 5,997 got `EIO`. In the next run 4,967 did, and 1,032 made no progress for 70 s. Saving another file on a fourth node took 13 to 16 s, and daemons grew from 50 to 900 MiB.
Of 3,000 tasks, 1,952 failed on busy cores, and none on quieter ones.

**To repeat it.** On five storage nodes and four cores, have 6,000 threads on three mounts each `flock` one file once, all at the same time. At 150 a time they all succeed, within 30 s.

**Cause,** by reading.

1. A file's locks and queue are one record, which `edit` (`shard/src/state/locks.rs`) decodes, scans and encodes for every request. So N requests cost N squared on the shard's only thread. Each is sent again within 0.9 s, and given up after 15 s.
2. A request that gives up abandons all older ones of its mount and shard (`Pending::abandon`, `client/src/request.rs`).
3. Each failure leaves a stray ticket. Every release and every later lock runs `cancel_strays` (`client/src/locks.rs`), which commits a `CancelLock` for each ticket in a copy of the file's whole list. So 2,000 failures make up to four million commits.

**Fix.**

- From level 8, a waiter that wants just the same lock as an earlier one is stored under keys of its own (`shard/src/state/backlog.rs`). It comes into the file's record when that one leaves, or when its own owner gets a lock.
- Only the first four such waiters of a mount ask whether their turn has come (`client/src/lock_waits.rs`). Each asks three times a second, which was another cost of N squared.
- The leader carries out 32 lock requests of one file at a time, so other files' requests come between.
- A failed wait cancels only its own ticket: see [holders-11](holders-11-a-failed-wait-is-granted.md). The second cause is unchanged, and now takes an outage.

| Option | Why not |
|---|---|
| Queue on the mount, with a few requests in the shard | 400 nodes with a few each are still over a thousand, and the order across nodes is lost. |
| Every lock and waiter under its own key | Finding conflicts needs an index of intervals, and entries below level 8 would need the old logic beside it. |

**Measured** with the tester's case: a debug build, five nodes on four cores of a busy machine, one run each. No call failed.

| Tasks | Time for all | For each turn | Longest save of another file |
|---|---|---|---|
| 639 | 1.2 s | 1.9 ms | under 0.1 s |
| 6,399 | 29 s | 4.6 ms | under 0.1 s |
| 16,380 | 44 s | 2.7 ms | 1.0 s |
| 6,399 that wait for a shared lock, and hold it together | 10 to 15 s | | 1.2 s |

**What is left.** Locks that are held, and waiters for different ranges, are still one record. A request costs in proportion to their number.

**Cost.** Three small records for each waiter beyond the fourth. Until `baton upgrade finish`, queues are stored as before.

**Tests.** The simulator's `lock_waits::a_turn_costs_about_as_much_in_a_long_queue_as_in_a_short_one` failed before: 2,000 turns in one queue took 9 to 11 s, against 1.2 s in queues of 100.
`a_backlog_changes_nobodys_turn`, in `baton-shard`, applies random requests at levels 7 and 8, and compares who is served.

**The limit.** Two testers' leads were mended with it. A full file refused even a lock that would merge its ranges, and an unlock that split a range passed the limit.
From level 8 a request is refused only if it would add to a full file (`the_limit_on_locks_refuses_just_what_would_exceed_it`).
That first refused a splitting unlock too, which was a regression: other programs' waiters could keep a holder from giving bytes up. Unlocks now have a limit of their own, eight times as high, which only 114,688 such splits
on a full file can reach. With none, one user could grow the record beyond a packet. Linux too gives `ENOLCK` for a split that it has no memory for. That test failed before, and `unlocks_cannot_split_ranges_without_end` shows the bound.
