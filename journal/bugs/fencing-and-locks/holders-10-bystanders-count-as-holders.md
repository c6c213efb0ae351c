# holders-10: programs that lost no lock were treated as if they had

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** They got `EIO` for reading or creating any other file. Each form showed in 3 runs of 3. This is not [F2](f2-a-job-went-on-after-losing-its-lock.md): they are older than any holder on their node, or there is none.

**To repeat it.** Either of these; with a pause in place of the fault there is no error.

- (a) With `--survive-crashes`, a program takes a shared lock, gives it up, and keeps the file open, as an idle SQLite connection does. Another program there takes one. 5 s later the daemon is killed and started again.
- (c) A program waits for a lock that another node holds throughout. Its node is cut off for 20 s, which ends the wait with `EIO`. It keeps the file open, and still gets `EIO` 31 s after the heal.

**Cause.** (a) `has_locked` is never cleared (`fuse/src/ops/locks.rs`, `fuse/src/crash.rs`). (c) A failed wait is recorded as held (`client/src/locks.rs`), and so as lost.

**Fix.** (a) The flag is set when a lock is granted, and cleared when the stakes are reviewed (`review_locked_handles`). So a crash just after an unlock still counts it as lost, as it does the file's stake.
(c) A failed wait is not recorded, but [taken back](holders-11-a-failed-wait-is-granted.md).

**Cost.** One pass over the open handles at each review.

**Tests.** `fencing`: `holders::a_job_that_had_given_its_lock_up_before_a_crash_goes_on` and `holders::a_job_whose_wait_for_a_lock_failed_in_a_cut_goes_on`. Both failed before.
