# F12: a write under `flock` was only buffered

**How it showed.** The checker's programs ran while three to five disks were filled and freed again and again. A write under `flock` succeeded, the unlock gave `ENOSPC`,
and the next holder read the value from before it: twice in 23,645 locked calls. The checker takes a write under any lock as done once it has returned, even if its holder
then dies. So a kill between such a write and its unlock would have failed any fault trial.

**Cause.** Only `fcntl` and open-file-description locks made a write go straight through. The trials seldom noticed, since a file that many nodes write gets no write token.

**Fix.** An `flock` counts as a lock on the whole file (`HeldLocks::covers_any`).

**Cost.** Each write to a file on which its node holds an `flock` is a commit, as under the other locks. Other files that the lock guards are buffered as before.

**Test.** `a_write_under_flock_is_saved_when_it_returns`, in the `calls` suite.
