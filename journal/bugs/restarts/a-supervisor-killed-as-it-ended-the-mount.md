# Nobody finished the work of a supervisor that was killed as it ended the mount

**How it showed.** `losses`' `nothing_is_owed_for_a_file_that_was_only_read_through_a_mapping` failed once in CI, with the false `EIO` of [owed-3](owed-3-false-errors-after-a-restart.md).

**Cause.** The test kills the daemon, and then runs `baton dev restart`. If the daemon is still exiting, that kills its supervisor too, which by then is purging the mount.
The supervisor had relieved the sentry as it *began*. So nobody finished the purge, voided the debt or aborted the connection. Killing both processes by name can do the same.
The logs of the failed run do not show the supervisor's fate, so this is inferred: killing it at that point gave the same failure in 9 runs of 10.

**Fix.** The sentry is relieved only when the mount has been ended or passed on, and otherwise does all of it again. It cannot see the write-backs that the supervisor has refused,
so each is now entered in the list of debts before it is refused. `baton dev kill` looks for the sentry first, so that it never kills a supervisor without waiting for its sentry.

**What failed.** One flag for any refused write-back, after which the sentry voided nothing. One run in eight still failed, since the mount writes back a page of a hidden file of its own.

**Tests.** `fsyncs::nor_if_the_supervisor_is_killed_as_it_ends_the_mount` and `a_store_that_such_a_supervisor_has_refused_is_owed`. They and the first test passed 30 runs each.
