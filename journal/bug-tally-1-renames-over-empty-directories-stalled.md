# tally-1: renames over empty directories waited for each other

**Found by** an outside tester of waits (a model), who also traced it. The fix of [names-2](bug-names-2-getcwd-in-a-removed-directory.md) caused it.

**How it showed.** Eight nodes renamed directories over empty ones that all had looked at. 48 renames took 27 s, where 0.3.0 took 0.3 s.

**Cause.** To drop the replaced directory's name, a thread of ours looks it up, and finds the moved one. On a mount that has a turn itself, such a lookup waits for the mover's notice to end. That mover was waiting for this thread.

**Fix.** The thread is told that the name is absent, with no lifetime. That drops the old name, and gives the kernel no rival's directory.

**Test.** `coherence`: `crossings::two_mounts_that_rename_over_empty_directories_do_not_wait_for_each_other`, which failed before.
