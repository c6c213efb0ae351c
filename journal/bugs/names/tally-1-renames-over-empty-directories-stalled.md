# tally-1: renames over empty directories waited for each other

**Found by** an outside tester of waits (a model), who also traced it. The fix of [names-2](names-2-getcwd-in-a-removed-directory.md) caused it.

**How it showed.** Eight nodes renamed directories over empty ones that all had looked at. 48 renames took 27 s, where 0.3.0 took 0.3 s.

**Cause.** To drop the replaced directory's name, a thread of ours looks it up, and finds the moved one. On a mount that has a turn itself, such a lookup waits for the mover's notice to end. That mover was waiting for this thread.

**Fix.** The thread is told that the name is absent, with no lifetime. That drops the old name, and gives the kernel no rival's directory.

**Test.** `coherence`: `crossings::two_mounts_that_rename_over_empty_directories_do_not_wait_for_each_other`, which failed before.
It judges time, and fails if 4 rounds of 10 take 1.5 s. It passed 36 runs of 36, six at a time on four cores, and none took over 5.2 s in all.

**A lead that did not repeat.** At b8dc7211 the same tester saw about 35 waits of 2 s in 20 s, for `chown` of directories that others were exchanging. With the same load script, one `chown` of 1,951 now took over 1.5 s, and it was waiting for a parent's lock.
Three more mixes had none over 0.5 s in 9,608. The likely cure is 75367b7d, since which a new owner is fetched by the directory's id, with no walk. We did not run the old build to confirm that.
