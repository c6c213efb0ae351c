# F14: a `close` that is told of somebody's failed write-back leaves its caller's `fcntl` locks held

Found by a tester who followed other testers' leads.

**How it shows.** A mapped page could not be saved during an outage, and its program exited. Later another program on that node locked the file, and closed a second descriptor of it. That gave `EIO`,
and other nodes were still refused the lock. It stayed held until the last descriptor or mapping of the locking `open` had gone, even after its owner had exited. Nothing is lost, and no lock has two holders.

**Cause.** The kernel keeps a failed write-back's error for the file's next `close`, [whoever's that is](f6-a-failed-write-back-was-not-reported.md). As far as we can tell it then returns without sending `FLUSH`, which is all that tells the daemon to end such locks.

**What we first thought.** The daemon reports such a loss by itself, so it could answer the write-back with success. But then `sync_file_range` would no longer report it, nor `syncfs` always, and hiding a loss is worse than a wait.

**Test.** `fencing`: `write_back::a_close_that_is_given_such_a_failure_still_ends_its_callers_locks`.

**Fix.** That, after all. A write-back is never answered with an error (`ops/fence.rs`). The daemon records the loss first, and `msync`, `fsync`, `close` and a barrier report it. Only `sync_file_range`, which promises no durability, no longer does.

## Reporting to `sync_file_range` again

That call sends no request, and hears of a loss only by a failed write-back. "Try failing a lost write-back while its file has no lock here" did that, and then had the daemon take the error from the next `close` by a call of its own.
On a node that was cut off, `sync_file_range` then failed, as it should. But so did the `close` of a read-only descriptor, which had succeeded before: any `close` writes the file's pages back, and returns that error before the daemon can take it.
And a file that is locked gained nothing. So it was removed. `write_back::sync_file_range_reports_a_store_that_has_been_lost` is expected to fail.
