# scribe-6: no signal ended the wait for a lock token

**Found by** an outside tester (a model), before the shortcut had been released.

**How it showed.** A node with a [lock token](../../decisions/speed/shared-locks-under-a-token.md) was paused. A program in `flock(LOCK_EX | LOCK_NB)` on another outlived `SIGKILL` by 9.3 s.

**Cause.** The leader waited for the recall inside the change, and a mount heeds a signal only while a request is queued.

| Option | Outcome |
|---|---|
| Give the change up, and undo it later | It could still be applied after the undoing. Abandoning its number prevents that, but fails other programs' older changes too. |
| Answer the caller, and let the call finish unseen | A late `flock` would take away the mode that its owner had got since. |
| **Refuse the change with `EBUSY`, and wait in a test for the lock** | Chosen. A question can be dropped at any moment, and the refusal has changed nothing. |

A signal counts only after a second, so that programs with timers get no `EINTR` from `F_SETLK` in a healthy cluster.

**Cost.** The exclusive lock that recalls the tokens takes two more requests.

**What is left.** `F_GETLK` still waits out the lease, as the manual says. Linux does not restart it after `EINTR`, so ending it would give an error to programs whose handlers have `SA_RESTART`.

**Tests.** In the simulator's `lock_tokens`: `a_signal_ends_the_wait_for_a_silent_holder_and_changes_no_lock` and `a_signal_does_not_end_the_wait_for_a_holder_that_answers`.
