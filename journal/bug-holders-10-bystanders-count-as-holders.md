# holders-10: programs that lost no lock are treated as if they had (open)

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** They got `EIO` for reading or creating any other file. Each form showed in 3 runs of 3. This is not [F2](bug-f2-a-job-went-on-after-losing-its-lock.md): they are older than any holder on their node, or there is none.

**To repeat it.** Either of these; with a pause in place of the fault there is no error.

- (a) With `--survive-crashes`, a program takes a shared lock, gives it up, and keeps the file open, as an idle SQLite connection does. Another program there takes one. 5 s later the daemon is killed and started again.
- (c) A program waits for a lock that another node holds throughout. Its node is cut off for 20 s, which ends the wait with `EIO`. It keeps the file open, and still gets `EIO` 31 s after the heal.

**Cause.** (a) `has_locked` is never cleared (`fuse/src/ops/locks.rs`, `fuse/src/crash.rs`). (c) A failed wait is recorded as held (`client/src/locks.rs`), and so as lost.

**Not fixed yet.** The fix to try: (a) clear the flag when stakes are reviewed; (c) mark such records as only to be released.

**Test.** `fencing`: `holders::a_job_that_had_given_its_lock_up_before_a_crash_goes_on` and `holders::a_job_whose_wait_for_a_lock_failed_in_a_cut_goes_on`, which are expected to fail.
